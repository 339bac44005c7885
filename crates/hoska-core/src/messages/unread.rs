//! Finding unread messages, and marking them as read on all devices of the user.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{GroupId, Sequence, UnreadMessages};
use hoska_wire::{Epoch, EventId, Topic};

use crate::events::records::Position;
use crate::history::stored::StoredMessage;
use crate::history::{positions, read_sharing, read_state, stored};
use crate::transaction::Transaction;

/// See [`crate::Engine::count_unread`].
pub fn count_unread(
    transaction: &mut Transaction,
    group_id: GroupId,
    before: Option<EventId>,
) -> Result<UnreadMessages, Error> {
    let end = positions::find_position(transaction, group_id, before)?;
    let mut unread = UnreadMessages { count: 0, first_event_id: None };
    for totals in
        transaction.buckets.list_unread_epochs(group_id, end.map_or(Epoch::MAX, |end| end.epoch))?
    {
        if unread.first_event_id.is_some() && totals.precedes(end) {
            unread.count += totals.unread_count;
            continue;
        }
        visit_unread(transaction, group_id, totals.epoch, end, |_, message| {
            unread.count += 1;
            unread.first_event_id.get_or_insert(message.envelope.id());
            Ok(())
        })?;
    }
    Ok(unread)
}

/// See [`crate::Engine::mark_range_read`].
pub fn mark_range_read(
    transaction: &mut Transaction,
    group_id: GroupId,
    before: Option<EventId>,
    max_sequence: Sequence,
) -> Result<(), Error> {
    let (_, last_sequence) = read_state::get_read_totals(transaction, group_id)?;
    let end = before.map(|id| positions::find_position(transaction, group_id, Some(id)));
    let end = end.transpose()?.flatten();
    share_range(transaction, group_id, end, max_sequence)?;
    if before.is_none() && last_sequence <= max_sequence {
        return read_state::mark_group_read(transaction, group_id, last_sequence);
    }
    let mut partial_epochs = Vec::new();
    for totals in
        transaction.buckets.list_unread_epochs(group_id, end.map_or(Epoch::MAX, |end| end.epoch))?
    {
        if totals.precedes(end) && totals.last_sequence <= max_sequence {
            read_state::mark_epoch_read(transaction, group_id, totals.epoch)?;
            continue;
        }
        visit_unread(transaction, group_id, totals.epoch, end, |transaction, message| {
            if message.sequence <= max_sequence {
                read_state::mark_message_read(transaction, &message)?;
            }
            Ok(())
        })?;
        partial_epochs.push(totals.epoch);
    }
    read_state::merge_read_ranges(transaction, group_id, partial_epochs)
}

/// Tells the siblings of the unread messages that precede `end` and have at most `max_sequence`.
fn share_range(
    transaction: &mut Transaction,
    topic: Topic,
    end: Option<Position>,
    max_sequence: Sequence,
) -> Result<(), Error> {
    let (siblings, mut ids) = (read_sharing::list_siblings(transaction), Vec::new());
    if siblings.is_empty() {
        return Ok(());
    }
    for totals in
        transaction.buckets.list_unread_epochs(topic, end.map_or(Epoch::MAX, |end| end.epoch))?
    {
        for position in positions::list_positions(transaction, topic, totals.epoch)? {
            if end.is_none_or(|end| position < end)
                && let Some(sequence) = transaction.gate.find_sequence(position.id)?
                && sequence <= max_sequence
                && !read_state::is_marked_read(transaction, topic, totals.epoch, sequence)?
            {
                ids.push(position.id.to_short());
            }
        }
    }
    read_sharing::share_read_marks(transaction, &siblings, topic, &ids)
}

/// See [`crate::Engine::mark_messages_read`].
pub fn mark_messages_read(
    transaction: &mut Transaction,
    group_id: GroupId,
    event_ids: &[EventId],
) -> Result<(), Error> {
    let (mut epochs, mut marked_ids) = (BTreeSet::new(), Vec::new());
    for &id in event_ids {
        let message = stored::get_stored_message(transaction, group_id, id)?;
        if read_state::is_incoming_and_unmarked(transaction, &message)? {
            read_state::mark_message_read(transaction, &message)?;
            epochs.insert(message.envelope.header().epoch);
            marked_ids.push(id.to_short());
        }
    }
    let siblings = read_sharing::list_siblings(transaction);
    read_sharing::share_read_marks(transaction, &siblings, group_id, &marked_ids)?;
    read_state::merge_read_ranges(transaction, group_id, epochs)
}

/// Calls `visit` with the unread messages of `epoch` that precede `end`, in display order.
fn visit_unread(
    transaction: &mut Transaction,
    topic: Topic,
    epoch: Epoch,
    end: Option<Position>,
    mut visit: impl FnMut(&mut Transaction, StoredMessage) -> Result<(), Error>,
) -> Result<(), Error> {
    let positions = positions::list_positions(transaction, topic, epoch)?.into_iter();
    for position in positions.take_while(|&position| end.is_none_or(|end| position < end)) {
        if let Some(message) = positions::find_shown_message(transaction, topic, position)?
            && read_state::is_unread(transaction, &message)?
        {
            visit(transaction, message)?;
        }
    }
    Ok(())
}
