//! The read marks of the user's other devices. One can arrive before its message.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_wire::{ShortId, Topic};

use crate::history::{deletions, read_state, stored};
use crate::transaction::Transaction;

/// Marks the messages `ids` of the group `topic` as read, now or when they are applied.
pub fn record_sibling_reads(
    transaction: &mut Transaction,
    topic: Topic,
    ids: &[ShortId],
) -> Result<(), Error> {
    let mut epochs = BTreeSet::new();
    for short_id in ids {
        let mut is_applied = false;
        for (id, _) in transaction.gate.list_by_prefix(&short_id.0)? {
            let message = stored::find_message(transaction, topic, id);
            if let Some(message) = stored::skip_damaged(transaction, message)?.flatten() {
                read_state::mark_message_read(transaction, &message)?;
                epochs.insert(message.envelope.header().epoch);
                is_applied = true;
            }
        }
        if !is_applied {
            transaction
                .gate
                .execute("INSERT OR IGNORE INTO sibling_reads VALUES (?)", [short_id.0])?;
            transaction.has_sibling_reads = Some(true);
        }
    }
    if epochs.is_empty()
        || transaction.groups.find_row(topic)?.is_none()
        || deletions::is_deleted_group(transaction, topic)?
    {
        return Ok(());
    }
    read_state::merge_read_ranges(transaction, topic, epochs)
}

/// Returns whether a sibling has read the message `id` that is being applied, and forgets that.
pub fn take_sibling_read(transaction: &mut Transaction, id: ShortId) -> Result<bool, Error> {
    // The table is usually empty, and a catch-up then costs one query per transaction.
    let known = transaction.has_sibling_reads;
    let has_rows =
        known.map_or_else(|| transaction.gate.has_row("SELECT 1 FROM sibling_reads", []), Ok)?;
    transaction.has_sibling_reads = Some(has_rows);
    Ok(has_rows && transaction.gate.execute("DELETE FROM sibling_reads WHERE id = ?", [id.0])? > 0)
}
