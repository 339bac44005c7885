//! The progress of sends, and the drafts of those that are not sealed.

use hoska_base::Error;
use hoska_base::model::{BlockerKind, Operation, OperationState, SealingBlocker};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use crate::outbox::operations::AWAITS_USER;
use crate::permits::outbox_blockers::report_outbox_blocker;
use crate::transaction::Transaction;

const AWAITS_UPLOADS: &str =
    "the group's membership changes or invitations from this device are not on two relays yet";

/// Adds why each of `operations`, which must be of one group, is not saved yet.
pub fn explain_operations(
    transaction: &mut Transaction,
    mut operations: Vec<Operation>,
) -> Result<Vec<Operation>, Error> {
    for operation in &mut operations {
        if operation.state == OperationState::Sealed && operation.error.is_none() {
            operation.error = if operation.relays.len() >= SAVED_RECEIPT_COUNT {
                // An audit of the key's wraps and an upload in flight end by themselves.
                let is_delayed = transaction.uploads.has_delayed_uploads(operation.group_id)?;
                is_delayed.then(|| AWAITS_UPLOADS.to_owned())
            } else {
                let refusal = transaction.uploads.find_blocking_refusal(operation.operation_id)?;
                refusal.map(ToString::to_string).map(hoska_input::text::describe_error)
            };
        }
    }
    // A block can begin or end after a draft is queued.
    let is_queued = |operation: &&mut Operation| {
        operation.state == OperationState::Queued && operation.error.as_deref() != Some(AWAITS_USER)
    };
    let mut queued = operations.iter_mut().filter(is_queued).peekable();
    if let Some(first) = queued.peek() {
        // A draft with a permit is sealed by the next step of work.
        let blocker = report_outbox_blocker(transaction, first.group_id)?;
        let blocker = blocker
            .unwrap_or_else(|| SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new()));
        for operation in queued {
            operation.error = blocker.to_warning().or(operation.error.take());
            operation.blocker = Some(blocker.clone());
        }
    }
    Ok(operations)
}
