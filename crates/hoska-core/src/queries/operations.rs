//! The progress of sends, and the drafts of those that are not sealed.

use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use crate::Engine;
use crate::outbox::operations::AWAITS_USER;
use crate::paging::check_limit;
use crate::sealing::blocker_reports::report_outbox_blocker;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{
    BlockerKind, GroupId, Operation, OperationId, OperationState, SealingBlocker,
};
use hoska_input::NewFile;

const AWAITS_UPLOADS: &str =
    "the group's membership changes or invitations from this device are not on two relays yet";

impl Engine {
    /// Returns a send.
    pub fn get_operation(&mut self, operation_id: OperationId) -> Result<Operation, Error> {
        let mut operations = self.transact(|transaction| {
            transaction.explain_operations(Vec::from_iter(
                transaction.operations.find_operation(operation_id)?,
            ))
        })?;
        operations.pop().ok_or_else(|| Error::from_unknown_id("operation", operation_id))
    }

    /// Lists a group's queued, sealed and failed sends, oldest first.
    pub fn list_unsaved_operations(
        &mut self,
        group_id: GroupId,
        limit: usize,
    ) -> Result<Vec<Operation>, Error> {
        check_limit(limit)?;
        self.transact(|transaction| {
            transaction.groups.get_joined_group(group_id)?;
            transaction.explain_operations(transaction.operations.list_unsaved(group_id, limit)?)
        })
    }

    /// Returns the file of a queued or failed send.
    pub fn read_operation_file(&mut self, operation_id: OperationId) -> Result<NewFile, Error> {
        let (_, draft) =
            self.transact(|transaction| transaction.operations.get_draft(operation_id))?;
        draft.file.ok_or_else(|| Error::from_unknown_id("file of operation", operation_id))
    }

    /// Deletes a queued or failed send with its content. A sealed one may have left the device.
    pub fn discard_operation(&mut self, operation_id: OperationId) -> Result<(), Error> {
        self.transact(|transaction| {
            let (_, draft) = transaction.operations.get_draft(operation_id)?;
            transaction.cancel_draft(operation_id, &draft)
        })
    }
}

impl Transaction<'_> {
    /// Adds why each of `operations`, which must be of one group, is not saved yet.
    fn explain_operations(
        &mut self,
        mut operations: Vec<Operation>,
    ) -> Result<Vec<Operation>, Error> {
        for operation in &mut operations {
            if operation.state == OperationState::Sealed && operation.error.is_none() {
                let refusal = self.uploads.find_blocking_refusal(operation.operation_id)?;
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
