//! Which messages the user has read on this device. See `journal/read-state.md`.
//!
//! A message is unread if it is another user's, has a known content type, is neither marked
//! `after_removal` nor hidden as a duplicate, and its feed sequence is above the group's
//! `read_sequence` and in no read range of its epoch. Each bucket counts its unread messages, so a
//! query decrypts only epochs that have some.

use std::collections::hash_map::Entry;

use foldhash::HashMap;
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};

use crate::events::buckets::MESSAGE_CLASSES;
use crate::history::stored::StoredMessage;
use crate::history::{deletions, marks, positions, stored, urgent_marks};
use crate::transaction::Transaction;

pub fn is_unread(transaction: &Transaction, message: &StoredMessage) -> Result<bool, Error> {
    Ok(is_incoming_and_unmarked(transaction, message)? && is_counted(transaction, message)?)
}

/// The read marks of the epochs of many messages, each epoch loaded once. No mark may change meanwhile.
#[derive(Default)]
pub struct ReadMarks(HashMap<(Topic, Epoch), EpochMarks>);

struct EpochMarks {
    read_sequence: Sequence,
    /// The first and last sequence of each range, ascending by the last.
    ranges: Vec<(Sequence, Sequence)>,
}

impl ReadMarks {
    /// Returns the same as [`is_unread`].
    pub fn is_unread(
        &mut self,
        transaction: &Transaction,
        message: &StoredMessage,
    ) -> Result<bool, Error> {
        if message.author.author.user == transaction.profile.get_user_id()? {
            return Ok(false);
        }
        let (topic, epoch) = (message.envelope.topic(), message.envelope.header().epoch);
        let EpochMarks { read_sequence, ranges } = match self.0.entry((topic, epoch)) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(load_epoch_marks(transaction, topic, epoch)?),
        };
        let range = ranges.get(ranges.partition_point(|&(_, last)| last < message.sequence));
        let is_read = *read_sequence >= message.sequence
            || range.is_some_and(|&(first, _)| first <= message.sequence);
        debug_assert_eq!(is_read, is_marked_read(transaction, topic, epoch, message.sequence)?);
        Ok(!is_read && is_counted(transaction, message)?)
    }
}

fn load_epoch_marks(
    transaction: &Transaction,
    topic: Topic,
    epoch: Epoch,
) -> Result<EpochMarks, Error> {
    let query = "SELECT first_sequence, last_sequence FROM read_ranges
                 WHERE topic = ? AND epoch = ? ORDER BY last_sequence";
    Ok(EpochMarks {
        read_sequence: transaction.groups.find_row(topic)?.map_or(0, |row| row.read_sequence),
        ranges: transaction.gate.query_all(query, (topic.0, epoch), |row| row.try_into())?,
    })
}

/// Returns whether `message` is of a kind that can be unread.
fn is_counted(transaction: &Transaction, message: &StoredMessage) -> Result<bool, Error> {
    let id = message.envelope.id();
    Ok(message.body.content.is_shown()
        && !(message.may_be_marked
            && (marks::is_marked_late(transaction, id)?
                || marks::is_hidden_duplicate(transaction, id)?)))
}

/// Returns whether `message` is another user's and has not been marked as read.
pub fn is_incoming_and_unmarked(
    transaction: &Transaction,
    message: &StoredMessage,
) -> Result<bool, Error> {
    let (topic, epoch) = (message.envelope.topic(), message.envelope.header().epoch);
    Ok(message.author.author.user != transaction.profile.get_user_id()?
        && !is_marked_read(transaction, topic, epoch, message.sequence)?)
}

/// Returns whether a read mark covers the message of `epoch` that was applied at `sequence`.
pub fn is_marked_read(
    transaction: &Transaction,
    topic: Topic,
    epoch: Epoch,
    sequence: Sequence,
) -> Result<bool, Error> {
    let query = "SELECT 1 WHERE ?3 >= (SELECT first_sequence FROM read_ranges
                 WHERE topic = ?1 AND epoch = ?2 AND last_sequence >= ?3 ORDER BY last_sequence LIMIT 1)";
    Ok(transaction.groups.find_row(topic)?.is_some_and(|row| row.read_sequence >= sequence)
        || transaction.gate.has_row(query, (topic.0, epoch, sequence))?)
}

pub(super) fn has_read_marks(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.groups.find_row(topic)?.is_some_and(|row| row.read_sequence > 0)
        || transaction.gate.has_row("SELECT 1 FROM read_ranges WHERE topic = ?", [topic.0])?)
}

pub fn mark_message_read(
    transaction: &mut Transaction,
    message: &StoredMessage,
) -> Result<(), Error> {
    if !is_incoming_and_unmarked(transaction, message)? {
        return Ok(());
    }
    if is_unread(transaction, message)? {
        let bucket = transaction.buckets.edit_bucket(&message.envelope)?;
        bucket.unread_count = bucket.unread_count.saturating_sub(1);
    }
    insert_read_mark(transaction, &message.envelope, message.sequence)
}

/// It leaves the unread counts as they are.
pub(super) fn insert_read_mark(
    transaction: &Transaction,
    envelope: &Envelope,
    sequence: Sequence,
) -> Result<(), Error> {
    let row = (envelope.topic().0, envelope.header().epoch, sequence);
    Ok(transaction
        .gate
        .execute("INSERT INTO read_ranges VALUES (?1, ?2, ?3, ?3)", row)
        .map(drop)?)
}

/// Replaces the read ranges of an epoch with one that covers all its messages.
pub fn mark_epoch_read(
    transaction: &mut Transaction,
    topic: Topic,
    epoch: Epoch,
) -> Result<(), Error> {
    transaction.buckets.clear_epoch_unread_counts(topic, epoch)?;
    let last_sequence = transaction.gate.get_counts().last_sequence;
    transaction
        .gate
        .execute("DELETE FROM read_ranges WHERE topic = ? AND epoch = ?", (topic.0, epoch))?;
    transaction
        .gate
        .execute("INSERT INTO read_ranges VALUES (?, ?, ?, 0)", (topic.0, epoch, last_sequence))?;
    Ok(())
}

/// Marks all messages as read. `last_sequence` is that of the group's latest event.
pub fn mark_group_read(
    transaction: &mut Transaction,
    topic: Topic,
    last_sequence: Sequence,
) -> Result<(), Error> {
    transaction.groups.advance_read_sequence(topic, last_sequence)?;
    transaction.buckets.clear_unread_counts(topic)?;
    transaction.gate.execute("DELETE FROM read_ranges WHERE topic = ?", [topic.0])?;
    Ok(())
}

/// Merges the read ranges of those `epochs` that have no unread message, and replaces all ranges
/// with `read_sequence` if the group has none. A message that is marked `after_removal` prevents
/// either, because it becomes unread if it loses the mark.
pub fn merge_read_ranges(
    transaction: &mut Transaction,
    topic: Topic,
    epochs: impl IntoIterator<Item = Epoch>,
) -> Result<(), Error> {
    for epoch in epochs {
        if can_merge_epoch(transaction, topic, epoch)? {
            mark_epoch_read(transaction, topic, epoch)?;
        }
    }
    transaction.buckets.flush()?;
    let (unread_count, last_sequence) = get_read_totals(transaction, topic)?;
    let query = "SELECT 1 FROM late_messages WHERE topic = ?";
    if unread_count == 0 && !transaction.gate.has_row(query, [topic.0])? {
        mark_group_read(transaction, topic, last_sequence)?;
    }
    Ok(())
}

/// Counts the unread messages again. An upgrade changes which content types are known, and a
/// version 1 store has counted unknown types and, in some epochs, read messages.
pub fn recount_unread_messages(transaction: &mut Transaction) -> Result<(), Error> {
    for row in transaction.groups.list_rows()? {
        for epoch in transaction.buckets.list_epochs_after(row.topic, row.read_sequence)? {
            recount_epoch(transaction, row.topic, epoch)?;
        }
    }
    Ok(())
}

/// Completes the migration of a version 1 store: its unread urgent messages get a mark.
pub fn mark_migrated_urgent_messages(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "DELETE FROM unmarked_epochs RETURNING *";
    let epochs: Vec<(_, _)> = transaction.gate.query_all(query, [], |row| row.try_into())?;
    for (topic, epoch) in epochs {
        let topic = Topic(topic);
        for id in transaction.buckets.list_ids(topic, Class::Urgent, epoch)? {
            if let Some(message) = stored::find_message(transaction, topic, id)?
                && is_incoming_and_unmarked(transaction, &message)?
            {
                urgent_marks::add_urgent_mark(transaction, &message.envelope, message.sequence)?;
            }
        }
    }
    Ok(())
}

fn recount_epoch(transaction: &mut Transaction, topic: Topic, epoch: Epoch) -> Result<(), Error> {
    transaction.buckets.clear_epoch_unread_counts(topic, epoch)?;
    for position in positions::list_positions(transaction, topic, epoch)? {
        if let Some(message) = positions::find_shown_message(transaction, topic, position)?
            && is_unread(transaction, &message)?
        {
            transaction.buckets.edit_bucket(&message.envelope)?.unread_count += 1;
        }
    }
    Ok(())
}

fn can_merge_epoch(
    transaction: &mut Transaction,
    topic: Topic,
    epoch: Epoch,
) -> Result<bool, Error> {
    for (prefix, bucket) in transaction.buckets.list_buckets(topic, &MESSAGE_CLASSES, epoch)? {
        let (first, last) = EventId::bound_prefix(&prefix.0);
        let query = "SELECT 1 FROM late_messages WHERE id BETWEEN ? AND ?";
        if bucket.unread_count > 0 || transaction.gate.has_row(query, [first.0, last.0])? {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns the group's unread count and the sequence of its latest event.
pub fn get_read_totals(transaction: &Transaction, topic: Topic) -> Result<(u64, Sequence), Error> {
    let is_shown = transaction.groups.find_row(topic)?.is_some()
        && !deletions::is_deleted_group(transaction, topic)?;
    let totals = transaction.buckets.sum_topic(topic)?.filter(|_| is_shown);
    totals.ok_or_else(|| Error::from_unknown_id("group", topic))
}
