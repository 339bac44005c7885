//! Keeps the unread counts and the urgent marks current as messages are applied.
//!
//! Each message of another user is counted when it is applied, unless its content type is unknown.
//! The count is corrected when an `after_removal` mark changes or a duplicate is hidden, so it does
//! not depend on arrival order.

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_group::Content;
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::history::{read_state, stored, urgent_marks};
use crate::transaction::Transaction;

/// Records another user's message, which was applied at `sequence`. It `is_read` if a sibling has read it.
pub fn record_incoming_message(
    transaction: &mut Transaction,
    envelope: &Envelope,
    content: &Content,
    sequence: Sequence,
    is_read: bool,
) -> Result<(), Error> {
    if is_read {
        read_state::insert_read_mark(transaction, envelope, sequence)?;
    } else {
        transaction.buckets.edit_bucket(envelope)?.unread_count += u64::from(content.is_shown());
    }
    let is_retraction = matches!(content, Content::Correction(it) if it.replacement.is_none());
    if envelope.header().class == Class::Urgent && !is_retraction {
        urgent_marks::add_urgent_mark(transaction, envelope, sequence)?;
    }
    Ok(())
}

/// Adds `delta` to the unread count if the message `id` is another user's and has not been read.
pub(super) fn adjust_unread_count(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    delta: i64,
) -> Result<(), Error> {
    let Some(message) = stored::find_message(transaction, topic, id)? else { return Ok(()) };
    if message.body.content.is_shown()
        && read_state::is_incoming_and_unmarked(transaction, &message)?
    {
        let bucket = transaction.buckets.edit_bucket(&message.envelope)?;
        bucket.unread_count = bucket.unread_count.saturating_add_signed(delta);
    }
    Ok(())
}
