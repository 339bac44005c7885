//! Finding unread messages, and marking them as read.

use std::collections::BTreeSet;

use hoska_wire::{Epoch, EventId, Topic};

use crate::events::buckets::UnreadEpoch;
use crate::events::records::Position;
use crate::messages::stored::StoredMessage;
use crate::transaction::Transaction;
use crate::{Engine, check_length};
use hoska_base::Error;
use hoska_base::model::{GroupId, MAX_PAGE_LENGTH, Sequence, UnreadMessages};

impl Engine {
    /// Counts the unread messages that precede the message `before` in display order, or all.
    pub fn count_unread(
        &mut self,
        group_id: GroupId,
        before: Option<EventId>,
    ) -> Result<UnreadMessages, Error> {
        self.transact(|transaction| {
            let end = transaction.find_position(group_id, before)?;
            let mut unread = UnreadMessages { count: 0, first_event_id: None };
            for totals in transaction
                .buckets
                .list_unread_epochs(group_id, end.map_or(Epoch::MAX, |end| end.epoch))?
            {
                if unread.first_event_id.is_some() && totals.precedes(end) {
                    unread.count += totals.unread_count;
                    continue;
                }
                transaction.visit_unread(group_id, totals.epoch, end, |_, message| {
                    unread.count += 1;
                    unread.first_event_id.get_or_insert(message.envelope.id());
                    Ok(())
                })?;
            }
            Ok(unread)
        })
    }

    /// Marks all messages of a group as read.
    pub fn mark_read(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.mark_range_read(group_id, None, None)
    }

    /// Marks as read the messages that precede the message `before` in display order and whose
    /// sequence is at most `max_sequence`. `None` sets no bound.
    pub fn mark_range_read(
        &mut self,
        group_id: GroupId,
        before: Option<EventId>,
        max_sequence: Option<Sequence>,
    ) -> Result<(), Error> {
        let max_sequence = max_sequence.unwrap_or(Sequence::MAX);
        self.memory.changes.has_user_activity = true;
        self.transact(|transaction| {
            let last_sequence = transaction.get_summary(group_id)?.last_sequence;
            if before.is_none() && last_sequence <= max_sequence {
                return transaction.mark_group_read(group_id, last_sequence);
            }
            let end = transaction.find_position(group_id, before)?;
            let mut partial_epochs = Vec::new();
            for totals in transaction
                .buckets
                .list_unread_epochs(group_id, end.map_or(Epoch::MAX, |end| end.epoch))?
            {
                if totals.precedes(end) && totals.last_sequence <= max_sequence {
                    transaction.mark_epoch_read(group_id, totals.epoch)?;
                    continue;
                }
                transaction.visit_unread(group_id, totals.epoch, end, |transaction, message| {
                    if message.sequence <= max_sequence {
                        transaction.mark_message_read(&message)?;
                    }
                    Ok(())
                })?;
                partial_epochs.push(totals.epoch);
            }
            transaction.merge_read_ranges(group_id, partial_epochs)
        })
    }

    /// Marks exactly these messages as read.
    pub fn mark_messages_read(
        &mut self,
        group_id: GroupId,
        event_ids: &[EventId],
    ) -> Result<(), Error> {
        check_length("event_ids", event_ids.len(), MAX_PAGE_LENGTH)?;
        self.transact(|transaction| {
            let mut epochs = BTreeSet::new();
            for &id in event_ids {
                let message = transaction.get_stored_message(group_id, id)?;
                if transaction.is_incoming_and_unmarked(&message)? {
                    transaction.mark_message_read(&message)?;
                    epochs.insert(message.envelope.header().epoch);
                }
            }
            transaction.merge_read_ranges(group_id, epochs)
        })
    }
}

impl UnreadEpoch {
    fn precedes(&self, end: Option<Position>) -> bool {
        end.is_none_or(|end| self.epoch < end.epoch)
    }
}

impl Transaction<'_> {
    /// Calls `visit` with the unread messages of `epoch` that precede `end`, in display order.
    fn visit_unread(
        &mut self,
        topic: Topic,
        epoch: Epoch,
        end: Option<Position>,
        mut visit: impl FnMut(&mut Self, StoredMessage) -> Result<(), Error>,
    ) -> Result<(), Error> {
        let positions = self.list_positions(topic, epoch)?.into_iter();
        for position in positions.take_while(|&position| end.is_none_or(|end| position < end)) {
            if let Some(message) = self.find_shown_message(topic, position)?
                && self.is_unread(&message)?
            {
                visit(self, message)?;
            }
        }
        Ok(())
    }
}
