//! The queries of sends.

use const_format::formatcp;
use hoska_base::Error;
use hoska_base::model::{Operation, OperationId, OutboxCounts};
use hoska_input::NewFile;
use hoska_store::decode;
use hoska_wire::{EventId, Topic};
use rusqlite::Params;

use crate::outbox::draft::Draft;
use crate::outbox::operation_states::{
    FAILED, IS_QUEUED, IS_UNSAVED, QUEUED, RESTORED, SEALED, decode_state,
};
use crate::rows::query_decoded;

use super::Operations;

/// The error of a restored draft.
pub const AWAITS_USER: &str = "it is from a backup or a copy, and may have been sent or cancelled \
    since; it is not sent unless you send it again";

impl Operations<'_> {
    pub fn has_operation(&self, id: OperationId) -> Result<bool, Error> {
        Ok(self.tables.has_row("SELECT 1 FROM operations WHERE id = ?", [id.0])?)
    }

    pub fn has_drafts(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.tables.has_row(
            formatcp!("SELECT 1 FROM operations WHERE topic = ? AND {IS_QUEUED}"),
            [topic.0],
        )?)
    }

    /// Returns whether the group has a queued, restored or failed send.
    pub fn has_unsent_operations(&self, topic: Topic) -> Result<bool, Error> {
        let query = formatcp!(
            "SELECT 1 FROM operations WHERE topic = ? AND {IS_UNSAVED} AND state != {SEALED}"
        );
        Ok(self.tables.has_row(query, [topic.0])?)
    }

    /// Counts the queued and restored drafts of all groups.
    pub fn count_drafts(&self) -> Result<u64, Error> {
        let query =
            formatcp!("SELECT count(*) FROM operations WHERE {IS_UNSAVED} AND state <= {QUEUED}");
        Ok(self.tables.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    /// Counts the group's unsaved sends.
    pub fn count_states(&self, topic: Topic) -> Result<OutboxCounts, Error> {
        let query = formatcp!(
            "SELECT count(*) FILTER (WHERE state IN ({RESTORED}, {QUEUED})),
                    count(*) FILTER (WHERE state = {SEALED}), count(*) FILTER (WHERE state = {FAILED})
             FROM operations WHERE topic = ? AND {IS_UNSAVED}"
        );
        let counts = self.tables.query_optional(query, [topic.0], |row| row.try_into())?;
        let (queued_count, sealed_count, failed_count) = counts.unwrap_or_default();
        Ok(OutboxCounts { queued_count, sealed_count, failed_count, ..OutboxCounts::default() })
    }

    pub fn get_last_operation_position(&self) -> Result<i64, Error> {
        let query = "SELECT ifnull(max(position), 0) FROM operations";
        Ok(self.tables.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
    }

    pub fn find_queued_position(&self, id: OperationId) -> Result<Option<i64>, Error> {
        let query = formatcp!("SELECT position FROM operations WHERE id = ? AND {IS_QUEUED}");
        Ok(self.tables.query_optional(query, [id.0], |row| row.get(0))?)
    }

    pub fn find_first_draft_position(&self, topic: Topic) -> Result<Option<i64>, Error> {
        let query =
            formatcp!("SELECT min(position) FROM operations WHERE topic = ? AND {IS_QUEUED}");
        Ok(self.tables.query_optional(query, [topic.0], |row| row.get(0))?.flatten())
    }

    pub fn find_last_draft_position(&self, topic: Topic) -> Result<Option<i64>, Error> {
        let query =
            formatcp!("SELECT max(position) FROM operations WHERE topic = ? AND {IS_QUEUED}");
        Ok(self.tables.query_optional(query, [topic.0], |row| row.get(0))?.flatten())
    }

    /// Returns the position of the group's first queued draft, the ID for its message, and its encoding.
    pub fn find_first_draft(
        &self,
        topic: Topic,
    ) -> Result<Option<(i64, OperationId, Vec<u8>)>, Error> {
        let query = formatcp!(
            "SELECT position, ifnull(message_id, id), draft FROM operations
             WHERE topic = ? AND {IS_QUEUED} ORDER BY position"
        );
        Ok(self.tables.query_optional(query, [topic.0], |row| {
            Ok((row.get(0)?, OperationId(row.get(1)?), row.get(2)?))
        })?)
    }

    /// Returns the group and the content of a queued or failed send.
    pub fn get_draft(&self, id: OperationId) -> Result<(Topic, Draft), Error> {
        let query = "SELECT topic, draft FROM operations WHERE id = ?";
        let row = self.tables.query_optional(query, [id.0], |row| {
            Ok((Topic(row.get(0)?), row.get_ref(1)?.as_blob_or_null()?.map(decode)))
        })?;
        match row.ok_or_else(|| Error::from_unknown_id("operation", id))? {
            (topic, Some(draft)) => Ok((topic, draft?)),
            (_, None) => Err(Error::AlreadySealed),
        }
    }

    pub fn find_draft(&self, id: OperationId) -> Result<Option<Draft>, Error> {
        query_decoded(
            &self.tables,
            "SELECT draft FROM operations WHERE id = ? AND draft IS NOT NULL",
            [id.0],
        )
    }

    /// Returns the position and content of the unsealed send whose message would have the operation ID `id`.
    pub fn find_draft_of_message(
        &self,
        topic: Topic,
        id: OperationId,
    ) -> Result<Option<(i64, Draft)>, Error> {
        let query = "SELECT position, draft FROM operations
                     WHERE (id = ?1 OR message_id = ?1) AND topic = ?2 AND draft IS NOT NULL";
        let row: Option<(i64, Vec<u8>)> =
            self.tables.query_optional(query, (id.0, topic.0), |row| row.try_into())?;
        row.map(|(position, draft)| Ok((position, decode(&draft)?))).transpose()
    }

    /// Returns the message of the send `id` if it is sealed, and whether it has a draft.
    pub fn find_content(
        &self,
        id: OperationId,
        message_id: Option<OperationId>,
    ) -> Result<Option<(Option<EventId>, bool)>, Error> {
        let query =
            "SELECT event_id, draft IS NOT NULL FROM operations WHERE id = ? AND message_id IS ?";
        Ok(self.tables.query_optional(query, (id.0, message_id.map(|id| id.0)), |row| {
            Ok((row.get::<_, Option<_>>(0)?.map(EventId), row.get(1)?))
        })?)
    }

    /// A restored device can receive a message of its own for which it has no operation.
    pub fn find_event_operation(&self, id: EventId) -> Result<Option<OperationId>, Error> {
        let query = "SELECT id FROM operations WHERE event_id = ?";
        Ok(self.tables.query_optional(query, [id.0], |row| row.get(0).map(OperationId))?)
    }

    /// Lists the positions of the group's sealed sends that are not saved.
    pub fn list_sealed_positions(&self, topic: Topic) -> Result<Vec<i64>, Error> {
        let query = formatcp!(
            "SELECT position FROM operations WHERE topic = ? AND {IS_UNSAVED} AND state = {SEALED}"
        );
        Ok(self.tables.query_all(query, [topic.0], |row| row.get(0))?)
    }

    /// Lists up to `max_count` sends, from the oldest queued draft or else the newest send backwards.
    pub fn list_sends_up_to_first_draft(
        &self,
        max_count: usize,
    ) -> Result<Vec<(OperationId, Topic, Option<EventId>)>, Error> {
        let query = formatcp!(
            "SELECT id, topic, event_id FROM operations WHERE (event_id IS NOT NULL OR draft IS NOT NULL)
             AND position <= ifnull((SELECT min(position) FROM operations WHERE {IS_QUEUED}), position)
             ORDER BY position DESC LIMIT ?"
        );
        Ok(self.tables.query_all(query, [max_count], |row| {
            Ok((
                OperationId(row.get(0)?),
                Topic(row.get(1)?),
                row.get::<_, Option<_>>(2)?.map(EventId),
            ))
        })?)
    }

    pub fn find_operation(&self, id: OperationId) -> Result<Option<Operation>, Error> {
        Ok(self.read_operations("SELECT * FROM operations WHERE id = ?", [id.0])?.pop())
    }

    /// Lists up to `limit` of the group's unsaved sends, oldest first.
    pub fn list_unsaved(&self, topic: Topic, limit: usize) -> Result<Vec<Operation>, Error> {
        let query = formatcp!(
            "SELECT * FROM operations WHERE position IN (SELECT position FROM operations
             WHERE topic = ? AND {IS_UNSAVED} ORDER BY position LIMIT ?)"
        );
        self.read_operations(query, (topic.0, limit))
    }

    fn read_operations(
        &self,
        query: &str,
        parameters: impl Params,
    ) -> Result<Vec<Operation>, Error> {
        let operations = self.tables.query_all(query, parameters, |row| {
            let group_id = Topic(row.get("topic")?);
            let error = match row.get("state")? {
                RESTORED => Some(AWAITS_USER.to_owned()),
                _ => row.get::<_, Option<String>>("error")?.map(hoska_input::text::describe_error),
            };
            let operation = Operation {
                operation_id: OperationId(row.get("id")?),
                group_id,
                state: decode_state(row.get("state")?),
                event_id: row.get::<_, Option<_>>("event_id")?.map(EventId),
                relays: Vec::new(),
                error,
                text: None,
                parent: None,
                urgent: false,
                location: None,
                attachment: None,
                sent_at_ms: None,
                blocker: None,
                sealed_unsynced: false,
                last_sync_ms: None,
                correction: None,
            };
            let relays = row.get_ref("relays")?.as_blob_or_null()?.map(decode).transpose();
            let draft = row.get_ref("draft")?.as_blob_or_null()?.map(decode::<Draft>).transpose();
            Ok(relays.and_then(|relays| {
                let operation = Operation { relays: relays.unwrap_or_default(), ..operation };
                let Some(draft) = draft? else { return Ok(operation) };
                Ok(Operation {
                    parent: draft.get_parent(),
                    urgent: draft.is_urgent(),
                    correction: draft.describe_correction(),
                    location: draft.get_location(),
                    attachment: draft.file.as_ref().map(NewFile::to_attachment),
                    sent_at_ms: Some(draft.sent_at_seconds.saturating_mul(1000)),
                    text: Some(draft.text),
                    ..operation
                })
            }))
        })?;
        let mut operations: Vec<Operation> = operations.into_iter().collect::<Result<_, _>>()?;
        for operation in &mut operations {
            if let Some(id) = operation.event_id
                && let Some(last_sync_ms) = self.find_unsynced_mark(id)?
            {
                (operation.sealed_unsynced, operation.last_sync_ms) = (true, last_sync_ms);
            }
        }
        Ok(operations)
    }

    /// Returns `None` unless [`Self::mark_unsynced`] has marked the message `id`.
    pub fn find_unsynced_mark(&self, id: EventId) -> Result<Option<Option<u64>>, Error> {
        let query = "SELECT last_sync_ms FROM unsynced_operations WHERE event_id = ?";
        Ok(self.tables.query_optional(query, [id.0], |row| row.get(0))?)
    }
}
