//! The drafts of a restored or copied store, which are never sealed. See `authoring/restored_drafts.rs`.

use const_format::formatcp;
use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_wire::Topic;
use rusqlite::Params;

use super::Operations;
use crate::outbox::operation_states::{FAILED, IS_QUEUED, IS_RESTORED, IS_UNSAVED, RESTORED};

/// Starts the error of such a draft once it has failed.
const MAY_BE_SENT: &str =
    "it is from a backup or a copy, and may have been sent or cancelled since";

/// The position of a draft, the operation ID in its message, and its own ID.
type DraftIds = (i64, OperationId, OperationId);

impl Operations<'_> {
    /// Takes all queued drafts out of their outboxes.
    pub fn mark_drafts_restored(&self) -> Result<(), Error> {
        let insert = formatcp!(
            "INSERT OR IGNORE INTO restored_outboxes SELECT topic FROM operations WHERE {IS_QUEUED}"
        );
        self.tables.execute(insert, [])?;
        // The original may have cancelled these too.
        self.tables.execute("DELETE FROM revivable_drafts", [])?;
        let update = formatcp!("UPDATE operations SET state = {RESTORED} WHERE {IS_QUEUED}");
        Ok(self.tables.execute(update, []).map(drop)?)
    }

    /// A draft that fails is still completed if its message arrives later.
    pub fn fail_restored_drafts(&self, topic: Topic, cause: &str) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {FAILED}, error = ? WHERE topic = ? AND {IS_RESTORED}"
        );
        self.tables.execute(update, (format!("{MAY_BE_SENT}: {cause}"), topic.0))?;
        Ok(self
            .tables
            .execute("DELETE FROM restored_outboxes WHERE topic = ?", [topic.0])
            .map(drop)?)
    }

    pub fn fail_restored_draft(&self, position: i64, cause: &str) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {FAILED}, error = ?1 WHERE position = ?2 AND error IS NOT ?1"
        );
        Ok(self.tables.execute(update, (format!("{MAY_BE_SENT}: {cause}"), position)).map(drop)?)
    }

    /// Lists the groups that await [`Self::fail_restored_drafts`].
    pub fn list_restored_topics(&self) -> Result<Vec<Topic>, Error> {
        Ok(self
            .tables
            .query_all("SELECT topic FROM restored_outboxes", [], |row| row.get(0).map(Topic))?)
    }

    pub fn is_restored_outbox(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM restored_outboxes WHERE topic = ?", [topic.0])?)
    }

    /// Returns whether the group has a restored draft that has not failed.
    pub fn has_restored_drafts(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.tables.has_row(
            formatcp!("SELECT 1 FROM operations WHERE topic = ? AND {IS_RESTORED}"),
            [topic.0],
        )?)
    }

    /// Returns whether the draft at `position` is a restored one, failed or not.
    pub fn is_restored_draft(&self, position: i64) -> Result<bool, Error> {
        let query = formatcp!(
            "SELECT 1 FROM operations WHERE position = ? AND (state = {RESTORED} OR instr(error, ?) = 1)"
        );
        Ok(self.tables.has_row(query, (position, MAY_BE_SENT))?)
    }

    /// Counts those of the group.
    pub fn count_restored_drafts(&self, topic: Topic) -> Result<u64, Error> {
        let query = formatcp!(
            "SELECT count(*) FROM operations WHERE topic = ? AND {IS_UNSAVED}
             AND state IN ({RESTORED}, {FAILED}) AND (state = {RESTORED} OR instr(error, ?) = 1)"
        );
        Ok(self
            .tables
            .query_optional(query, (topic.0, MAY_BE_SENT), |row| row.get(0))?
            .unwrap_or(0))
    }

    /// Lists the group's restored drafts that have not failed.
    pub fn list_restored_drafts(&self, topic: Topic) -> Result<Vec<DraftIds>, Error> {
        let query = formatcp!(
            "SELECT position, ifnull(message_id, id), id FROM operations WHERE topic = ? AND {IS_RESTORED}"
        );
        self.list_draft_ids(query, [topic.0])
    }

    /// Lists the group's drafts that have failed with `cause`.
    pub fn list_failed_drafts(&self, topic: Topic, cause: &str) -> Result<Vec<DraftIds>, Error> {
        let query = formatcp!(
            "SELECT position, ifnull(message_id, id), id FROM operations
             WHERE topic = ? AND {IS_UNSAVED} AND state = {FAILED} AND instr(error, ?)"
        );
        self.list_draft_ids(query, (topic.0, cause))
    }

    fn list_draft_ids(&self, query: &str, parameters: impl Params) -> Result<Vec<DraftIds>, Error> {
        Ok(self.tables.query_all(query, parameters, |row| {
            Ok((row.get(0)?, OperationId(row.get(1)?), OperationId(row.get(2)?)))
        })?)
    }
}
