//! The progress of sends, and the drafts of those that are not sealed.

use const_format::formatcp;
use hoska_wire::placement::SAVED_RECEIPT_COUNT;
use hoska_wire::{EventId, Topic};
use rusqlite::Params;

use super::blocker_reports::report_outbox_blocker;
use super::evidence::find_unsynced_mark;
use crate::Engine;
use crate::outbox::drafts::Draft;
use crate::outbox::operation_states::{IS_UNSAVED, RESTORED, decode_state};
use crate::paging::check_limit;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{
    BlockerKind, GroupId, Operation, OperationId, OperationState, SealingBlocker,
};
use hoska_input::NewFile;
use hoska_store::decode;

const AWAITS_USER: &str = "it is from a backup or a copy, and may have been sent or cancelled \
    since; it is not sent unless you send it again";
const AWAITS_UPLOADS: &str =
    "the group's membership changes or invitations from this device are not on two relays yet";

impl Engine {
    /// Returns a send.
    pub fn get_operation(&mut self, operation_id: OperationId) -> Result<Operation, Error> {
        let query = "SELECT * FROM operations WHERE id = ?";
        let mut operations =
            self.transact(|transaction| transaction.read_operations(query, [operation_id.0]))?;
        operations.pop().ok_or_else(|| Error::from_unknown_id("operation", operation_id))
    }

    /// Lists a group's queued, sealed and failed sends, oldest first.
    pub fn list_unsaved_operations(
        &mut self,
        group_id: GroupId,
        limit: usize,
    ) -> Result<Vec<Operation>, Error> {
        check_limit(limit)?;
        let query = formatcp!(
            "SELECT * FROM operations WHERE position IN (SELECT position FROM operations
             WHERE topic = ? AND {IS_UNSAVED} ORDER BY position LIMIT ?)"
        );
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            transaction.read_operations(query, (group_id.0, limit))
        })
    }

    /// Returns the file of a queued or failed send.
    pub fn read_operation_file(&mut self, operation_id: OperationId) -> Result<NewFile, Error> {
        let (_, draft) = self.transact(|transaction| transaction.get_draft(operation_id))?;
        draft.file.ok_or_else(|| Error::from_unknown_id("file of operation", operation_id))
    }

    /// Deletes a queued or failed send with its content. A sealed one may have left the device.
    pub fn discard_operation(&mut self, operation_id: OperationId) -> Result<(), Error> {
        self.transact(|transaction| {
            let (_, draft) = transaction.get_draft(operation_id)?;
            transaction.cancel_draft(operation_id, &draft)
        })
    }
}

impl Transaction<'_> {
    /// Returns the group and the content of a queued or failed send.
    pub fn get_draft(&self, id: OperationId) -> Result<(Topic, Draft), Error> {
        let query = "SELECT topic, draft FROM operations WHERE id = ?";
        let row = self.gate.query_optional(query, [id.0], |row| {
            Ok((Topic(row.get(0)?), row.get_ref(1)?.as_blob_or_null()?.map(decode)))
        })?;
        match row.ok_or_else(|| Error::from_unknown_id("operation", id))? {
            (topic, Some(draft)) => Ok((topic, draft?)),
            (_, None) => Err(Error::AlreadySealed),
        }
    }

    /// The rows must be of one group.
    fn read_operations(
        &mut self,
        query: &str,
        parameters: impl Params,
    ) -> Result<Vec<Operation>, Error> {
        let operations = self.gate.query_all(query, parameters, |row| {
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
            };
            let relays = row.get_ref("relays")?.as_blob_or_null()?.map(decode).transpose();
            let draft = row.get_ref("draft")?.as_blob_or_null()?.map(decode::<Draft>).transpose();
            Ok(relays.and_then(|relays| {
                let operation = Operation { relays: relays.unwrap_or_default(), ..operation };
                let Some(draft) = draft? else { return Ok(operation) };
                Ok(Operation {
                    parent: draft.get_parent(),
                    urgent: draft.is_urgent(),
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
                && let Some(last_sync_ms) = find_unsynced_mark(&self.gate, id)?
            {
                (operation.sealed_unsynced, operation.last_sync_ms) = (true, last_sync_ms);
            }
            if operation.state == OperationState::Sealed && operation.error.is_none() {
                let refusal = self.find_blocking_refusal(operation.operation_id)?;
                let has_receipts = operation.relays.len() >= SAVED_RECEIPT_COUNT;
                operation.error = match refusal {
                    _ if has_receipts => Some(AWAITS_UPLOADS.to_owned()),
                    refusal => {
                        refusal.map(ToString::to_string).map(hoska_input::text::describe_error)
                    }
                };
            }
        }
        // A block can begin or end after a draft is queued.
        let is_queued = |operation: &&mut Operation| {
            operation.state == OperationState::Queued
                && operation.error.as_deref() != Some(AWAITS_USER)
        };
        let mut queued = operations.iter_mut().filter(is_queued).peekable();
        if let Some(first) = queued.peek() {
            // A draft with a permit is sealed by the next step of work.
            let blocker = report_outbox_blocker(self, first.group_id)?;
            let blocker = blocker.unwrap_or_else(|| {
                SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new())
            });
            for operation in queued {
                operation.error = blocker.to_warning().or(operation.error.take());
                operation.blocker = Some(blocker.clone());
            }
        }
        Ok(operations)
    }
}
