//! Each send, from its draft until two relays have its events. Positions follow the order of the calls.

mod reads;
mod restored;

use std::collections::BTreeSet;

use const_format::formatcp;
use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_gate::Tables;
use hoska_wire::{EventId, RelayId, Topic, codec};

pub use self::reads::AWAITS_USER;
use super::draft::Draft;
use super::operation_states::{FAILED, IS_QUEUED, QUEUED, SAVED, SEALED};

/// The table `operations`, and those that mark some of its rows.
pub struct Operations<'a> {
    tables: Tables<'a>,
}

impl<'a> Operations<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    /// Queues a send and returns its position. Without a `draft`, this transaction must seal it.
    /// `message_id` is the operation ID in its message, if that is not `id`.
    pub fn insert_operation(
        &self,
        id: OperationId,
        topic: Topic,
        draft: Option<&Draft>,
        message_id: Option<OperationId>,
    ) -> Result<i64, Error> {
        let insert = formatcp!(
            "INSERT INTO operations (id, topic, state, draft, message_id) VALUES (?, ?, {QUEUED}, ?, ?)"
        );
        Ok(self
            .tables
            .insert(insert, (id.0, topic.0, draft.map(codec::encode), message_id.map(|id| id.0)))?)
    }

    /// Replaces the draft at `position` with its message.
    pub fn record_sealed_operation(&self, position: i64, event_id: EventId) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {SEALED}, event_id = ?, draft = NULL, error = NULL
             WHERE position = ?"
        );
        let row_count = self.tables.execute(update, (event_id.0, position))?;
        debug_assert_eq!(row_count, 1, "message {event_id} has no operation at {position}");
        Ok(())
    }

    /// Records that the message `id` was sealed without evidence, and the last sync before that.
    pub fn mark_unsynced(&self, id: EventId, last_sync_ms: Option<u64>) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO unsynced_operations VALUES (?, ?)";
        Ok(self.tables.execute(insert, (id.0, last_sync_ms)).map(drop)?)
    }

    /// Fails the group's queued drafts, which keep their content.
    pub fn fail_drafts(&self, topic: Topic, cause: &str) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {FAILED}, error = ? WHERE topic = ? AND {IS_QUEUED}"
        );
        Ok(self.tables.execute(update, (cause, topic.0)).map(drop)?)
    }

    /// Fails the draft `id`, even if a removal of the user becomes void.
    pub fn fail_permanently(&self, id: OperationId, cause: &str) -> Result<(), Error> {
        let update = formatcp!("UPDATE operations SET state = {FAILED}, error = ? WHERE id = ?");
        self.tables.execute(update, (cause, id.0))?;
        self.prevent_reactivation(id).map(drop)
    }

    /// Deletes an unsealed operation, and returns whether it could still have been sealed.
    pub fn delete_operation(&self, id: OperationId) -> Result<bool, Error> {
        let delete = "DELETE FROM operations WHERE id = ? RETURNING state";
        let states = self.tables.query_all(delete, [id.0], |row| row.get::<_, i8>(0))?;
        debug_assert!(!states.contains(&SEALED), "operation {id} may have left the device");
        Ok(self.prevent_reactivation(id)? || states == [QUEUED])
    }

    /// Call it before a removal of the user, who has `grant_count` plain grants, fails the drafts.
    pub fn mark_drafts_revivable(&self, topic: Topic, grant_count: u32) -> Result<(), Error> {
        let insert = formatcp!(
            "REPLACE INTO revivable_drafts SELECT topic, id, ? FROM operations WHERE topic = ? AND {IS_QUEUED}"
        );
        Ok(self.tables.execute(insert, (grant_count, topic.0)).map(drop)?)
    }

    /// Queues those drafts again unless the user has had a further plain grant.
    pub fn requeue_revivable_drafts(&self, topic: Topic, grant_count: u32) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {QUEUED}, error = NULL WHERE state = {FAILED}
             AND id IN (SELECT id FROM revivable_drafts WHERE topic = ? AND grant_count >= ?)"
        );
        self.tables.execute(update, (topic.0, grant_count))?;
        Ok(self
            .tables
            .execute("DELETE FROM revivable_drafts WHERE topic = ?", [topic.0])
            .map(drop)?)
    }

    /// Returns whether the draft `id` was revivable.
    fn prevent_reactivation(&self, id: OperationId) -> Result<bool, Error> {
        Ok(self.tables.execute("DELETE FROM revivable_drafts WHERE id = ?", [id.0])? > 0)
    }

    /// Moves the group's drafts above the position `after` and up to `last` behind all operations.
    /// Unless it has none above `after`, it returns the position before them and by how much they moved.
    pub fn move_drafts_to_end(
        &self,
        topic: Topic,
        after: i64,
        last: i64,
    ) -> Result<Option<(i64, i64)>, Error> {
        let query = formatcp!(
            "SELECT position - 1 FROM operations WHERE topic = ? AND {IS_QUEUED} AND position > ?
             ORDER BY position"
        );
        let base: Option<i64> =
            self.tables.query_optional(query, (topic.0, after), |row| row.get(0))?;
        let Some(base) = base else { return Ok(None) };
        let offset = self.get_last_operation_position()? - base;
        let update = formatcp!(
            "UPDATE operations SET position = position + ?1
             WHERE topic = ?2 AND {IS_QUEUED} AND position > ?3 AND position <= ?4"
        );
        self.tables.execute(update, (offset, topic.0, base, last))?;
        Ok(Some((base, offset)))
    }

    /// Records the `relays` that have signed for `upload`, or why one has refused it. A relay that has
    /// one event of a file is not listed, because it may lack the others.
    pub(super) fn record_receipts(
        &self,
        position: i64,
        upload: u64,
        relays: &BTreeSet<&RelayId>,
        has_receipts: bool,
        refusal: Option<String>,
    ) -> Result<(), Error> {
        self.tables.execute(
            "UPDATE operations SET error = CASE WHEN ?4 THEN NULL ELSE ifnull(?5, error) END,
             relays = (SELECT ?3 WHERE NOT EXISTS
                 (SELECT 1 FROM uploads WHERE operation = ?1 AND position != ?2))
             WHERE position = ?1",
            (position, upload, codec::encode(relays), has_receipts, refusal),
        )?;
        Ok(())
    }

    /// Records that `relays` have all its events. Unless `is_saved`, it still waits for other events.
    pub(super) fn record_replicas(
        &self,
        position: i64,
        relays: &BTreeSet<RelayId>,
        is_saved: bool,
    ) -> Result<(), Error> {
        debug_assert!(
            relays.len() >= hoska_wire::placement::SAVED_RECEIPT_COUNT,
            "only {relays:?} have signed"
        );
        let update = "UPDATE operations SET state = ?, relays = ?, error = NULL WHERE position = ?";
        let state = if is_saved { SAVED } else { SEALED };
        Ok(self.tables.execute(update, (state, codec::encode(relays), position)).map(drop)?)
    }

    /// Forgets the relays of the operation to which `upload` belongs.
    pub(super) fn clear_relays(&self, upload: u64) -> Result<(), Error> {
        let update = "UPDATE operations SET relays = NULL
                      WHERE position = (SELECT operation FROM uploads WHERE position = ?)";
        Ok(self.tables.execute(update, [upload]).map(drop)?)
    }

    /// Shows `error` for the operation to which `upload` belongs.
    pub fn report_upload_error(&self, upload: u64, error: &str) -> Result<(), Error> {
        let update = "UPDATE operations SET error = ?1 WHERE error IS NOT ?1
                      AND position = (SELECT operation FROM uploads WHERE position = ?2)";
        Ok(self.tables.execute(update, (error, upload)).map(drop)?)
    }

    /// Returns the position, group and message of each unsaved file that a migration has marked, once.
    pub fn take_migrated_files(&self) -> Result<Vec<(i64, Topic, EventId)>, Error> {
        let query = "SELECT position, topic, event_id FROM migrated_operations CROSS JOIN operations USING (position)";
        let rows = self.tables.query_all(query, [], |row| {
            Ok((row.get(0)?, Topic(row.get(1)?), EventId(row.get(2)?)))
        })?;
        for (position, ..) in &rows {
            self.tables
                .execute("DELETE FROM migrated_operations WHERE position = ?", [position])?;
        }
        Ok(rows)
    }
}
