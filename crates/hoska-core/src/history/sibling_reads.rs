//! The read marks of the user's other devices. One can arrive before its message.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_wire::{ShortId, Topic};

use crate::history::early_marks::{self, EarlyMark};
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
            early_marks::insert_early_mark(transaction, *short_id, EarlyMark::Read)?;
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
