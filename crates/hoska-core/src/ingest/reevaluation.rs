//! Passes events through the gate again when this device can do more with them than it could.

use hoska_base::Error;
use hoska_group::{EXTENSION_LEVEL, Rejection};

use crate::events::ConditionKind;
use crate::history::{corrections, duplicates, read_state};
use crate::processors::message_events;
use crate::standing::reopened_events;
use crate::transaction::Transaction;

/// Evaluates what an earlier release has held, ignored or rejected because it did not know it.
pub fn reevaluate_after_upgrade(transaction: &mut Transaction) -> Result<(), Error> {
    duplicates::reevaluate_hidden_copies(transaction)?;
    let query = "SELECT level FROM extension_level";
    let level = transaction.gate.query_optional(query, [], |row| row.get::<_, u32>(0))?;
    if level.is_some_and(|level| level >= EXTENSION_LEVEL) {
        return Ok(());
    }
    transaction.gate.execute("UPDATE extension_level SET level = ?", [EXTENSION_LEVEL])?;
    corrections::record_earlier_corrections(transaction)?;
    read_state::recount_unread_messages(transaction)?;
    message_events::request_migrated_threads(transaction)?;
    transaction.gate.satisfy_condition_kind(ConditionKind::UPGRADE)?;
    // Format version 1 rejected an unknown operation as malformed, and all that followed it.
    if level == Some(0) {
        let (rejected, reason) =
            (transaction.gate.list_rejected()?, Rejection::Malformed.to_string());
        if rejected.iter().any(|(_, annotation)| annotation == reason.as_bytes()) {
            for (id, _) in rejected {
                reopened_events::reopen(transaction, id, |_| true)?;
            }
        }
    }
    transaction
        .changed_groups
        .extend(transaction.groups.list_epoch_ranges()?.into_iter().map(|(topic, _)| topic));
    Ok(())
}
