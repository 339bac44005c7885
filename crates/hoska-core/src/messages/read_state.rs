//! Which messages the user has read on this device. See `journal/read-state.md`.
//!
//! A message is unread if it is another user's, has a known content type, is neither marked
//! `after_removal` nor hidden as a duplicate, and its feed sequence is above the group's
//! `read_sequence` and in no read range of its epoch. Each bucket counts its unread messages, so a
//! query decrypts only epochs that have some.

use hoska_wire::{Class, Epoch, EventId, Topic};

use crate::events::buckets::MESSAGE_CLASSES;
use crate::messages::stored::StoredMessage;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::Sequence;

impl Transaction<'_> {
    pub fn is_unread(&self, message: &StoredMessage) -> Result<bool, Error> {
        let id = message.envelope.id();
        Ok(message.body.content.is_known()
            && self.is_incoming_and_unmarked(message)?
            && !(message.may_be_marked
                && (self.is_marked_late(id)? || self.is_hidden_duplicate(id)?)))
    }

    /// Returns whether `message` is another user's and has not been marked as read.
    pub fn is_incoming_and_unmarked(&self, message: &StoredMessage) -> Result<bool, Error> {
        let (topic, epoch) = (message.envelope.topic(), message.envelope.header().epoch);
        let query = "SELECT 1 WHERE ?3 >= (SELECT first_sequence FROM read_ranges
                     WHERE topic = ?1 AND epoch = ?2 AND last_sequence >= ?3 ORDER BY last_sequence LIMIT 1)";
        Ok(message.author.author.user != self.get_user_id()?
            && self.groups.find_row(topic)?.is_none_or(|row| row.read_sequence < message.sequence)
            && !self.gate.has_row(query, (topic.0, epoch, message.sequence))?)
    }

    pub fn mark_message_read(&mut self, message: &StoredMessage) -> Result<(), Error> {
        if !self.is_incoming_and_unmarked(message)? {
            return Ok(());
        }
        if self.is_unread(message)? {
            let bucket = self.buckets.edit_bucket(&message.envelope)?;
            bucket.unread_count = bucket.unread_count.saturating_sub(1);
        }
        self.gate.execute(
            "INSERT INTO read_ranges VALUES (?1, ?2, ?3, ?3)",
            (message.envelope.topic().0, message.envelope.header().epoch, message.sequence),
        )?;
        Ok(())
    }

    /// Replaces the read ranges of an epoch with one that covers all its messages.
    pub fn mark_epoch_read(&mut self, topic: Topic, epoch: Epoch) -> Result<(), Error> {
        self.buckets.clear_epoch_unread_counts(topic, epoch)?;
        let last_sequence = self.gate.get_counts().last_sequence;
        self.gate
            .execute("DELETE FROM read_ranges WHERE topic = ? AND epoch = ?", (topic.0, epoch))?;
        self.gate.execute(
            "INSERT INTO read_ranges VALUES (?, ?, ?, 0)",
            (topic.0, epoch, last_sequence),
        )?;
        Ok(())
    }

    /// Marks all messages as read. `last_sequence` is that of the group's latest event.
    pub fn mark_group_read(&mut self, topic: Topic, last_sequence: Sequence) -> Result<(), Error> {
        self.groups.advance_read_sequence(topic, last_sequence)?;
        self.buckets.clear_unread_counts(topic)?;
        self.gate.execute("DELETE FROM read_ranges WHERE topic = ?", [topic.0])?;
        Ok(())
    }

    /// Merges the read ranges of those `epochs` that have no unread message, and replaces all ranges
    /// with `read_sequence` if the group has none. A message that is marked `after_removal` prevents
    /// either, because it becomes unread if it loses the mark.
    pub fn merge_read_ranges(
        &mut self,
        topic: Topic,
        epochs: impl IntoIterator<Item = Epoch>,
    ) -> Result<(), Error> {
        for epoch in epochs {
            if self.can_merge_epoch(topic, epoch)? {
                self.mark_epoch_read(topic, epoch)?;
            }
        }
        self.buckets.flush()?;
        let summary = self.get_summary(topic)?;
        let query = "SELECT 1 FROM late_messages WHERE topic = ?";
        if summary.unread_count == 0 && !self.gate.has_row(query, [topic.0])? {
            self.mark_group_read(topic, summary.last_sequence)?;
        }
        Ok(())
    }

    /// Counts the unread messages again. An upgrade changes which content types are known, and a
    /// version 1 store has counted unknown types and, in some epochs, read messages.
    pub fn recount_unread_messages(&mut self) -> Result<(), Error> {
        for row in self.groups.list_rows()? {
            for epoch in self.buckets.list_epochs_after(row.topic, row.read_sequence)? {
                self.recount_epoch(row.topic, epoch)?;
            }
        }
        Ok(())
    }

    /// Completes the migration of a version 1 store: its unread urgent messages get a mark.
    pub fn mark_migrated_urgent_messages(&mut self) -> Result<(), Error> {
        let query = "DELETE FROM unmarked_epochs RETURNING *";
        let epochs: Vec<(_, _)> = self.gate.query_all(query, [], |row| row.try_into())?;
        for (topic, epoch) in epochs {
            let topic = Topic(topic);
            for id in self.buckets.list_ids(topic, Class::Urgent, epoch)? {
                if let Some(message) = self.find_message(topic, id)?
                    && self.is_incoming_and_unmarked(&message)?
                {
                    self.add_urgent_mark(&message.envelope, message.sequence)?;
                }
            }
        }
        Ok(())
    }

    fn recount_epoch(&mut self, topic: Topic, epoch: Epoch) -> Result<(), Error> {
        self.buckets.clear_epoch_unread_counts(topic, epoch)?;
        for position in self.list_positions(topic, epoch)? {
            if let Some(message) = self.find_shown_message(topic, position)?
                && self.is_unread(&message)?
            {
                self.buckets.edit_bucket(&message.envelope)?.unread_count += 1;
            }
        }
        Ok(())
    }

    fn can_merge_epoch(&mut self, topic: Topic, epoch: Epoch) -> Result<bool, Error> {
        for (prefix, bucket) in self.buckets.list_buckets(topic, &MESSAGE_CLASSES, epoch)? {
            let (first, last) = EventId::bound_prefix(&prefix.0);
            let query = "SELECT 1 FROM late_messages WHERE id BETWEEN ? AND ?";
            if bucket.unread_count > 0 || self.gate.has_row(query, [first.0, last.0])? {
                return Ok(false);
            }
        }
        Ok(true)
    }
}
