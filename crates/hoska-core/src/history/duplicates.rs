//! A device that is restored from a backup can seal one draft twice. Every device applies both
//! events and shows one: the first in display order that is not marked `after_removal`, or else the
//! first. A reader of the feed cannot retract what it has shown, so the feed instead marks the copy
//! that was applied later, for good. The reader acts on the earlier one, which is therefore reported as
//! `after_removal` only if all copies are marked.
//!
//! Messages are copies only if their contents are equal too, because a cancellation frees an
//! idempotency key, and so an operation ID.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_group::{Author, OperationId};
use hoska_wire::{EventId, Topic};

use crate::events::draft_blocks::BlockKey;
use crate::events::records::parse_envelope;
use crate::history::draft_identity::DraftIdentity;
use crate::history::stored::StoredMessage;
use crate::history::{marks, read_state, stored, unread_counts, urgent_marks};
use crate::transaction::Transaction;

/// Each restore adds at most one copy, and a dishonest author must not multiply a download.
const MAX_LISTED_COPY_COUNT: usize = 8;

/// Records the message at `sequence`. If it is a further copy of a draft, this hides it or the
/// copy that was shown before.
pub fn deduplicate_draft(
    transaction: &mut Transaction,
    topic: Topic,
    author: Author,
    operation_id: OperationId,
    sequence: Sequence,
) -> Result<(), Error> {
    let (key, index) = BlockKey::locate_draft(topic, author, operation_id);
    let first = &mut transaction.draft_blocks.edit_row(&transaction.gate, key)?[index];
    if *first == 0 {
        *first = sequence;
    } else if let Some(message) = find_message_at(transaction, topic, sequence)? {
        add_later_copy(transaction, &message, true)?;
    }
    Ok(())
}

/// Selects the shown copy again after the `after_removal` mark of the message `id` has changed.
pub(super) fn update_marked_copy(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    is_marked: bool,
) -> Result<(), Error> {
    let query = "SELECT draft FROM draft_copies WHERE id = ?";
    let Some(draft) = transaction.gate.query_optional(query, [id.0], |row| row.get(0))? else {
        return Ok(());
    };
    let previous = list_copy_ids(transaction, draft)?.first().copied();
    let marked = list_reported_marks(transaction, draft)?;
    transaction
        .gate
        .execute("UPDATE draft_copies SET is_marked = ? WHERE id = ?", (is_marked, id.0))?;
    flag_other_copies(transaction, draft, id, &marked)?;
    previous.map_or(Ok(()), |previous| show_first_copy(transaction, topic, draft, previous))
}

/// Returns the `after_removal` of the message `id`: it is marked, and so are its duplicates. Two
/// copies that store version 4 has both shown without `is_duplicate` keep their own marks.
pub fn is_after_removal(transaction: &Transaction, id: EventId) -> Result<bool, Error> {
    let query = "SELECT 1 FROM draft_copies AS own JOIN draft_copies AS other USING (draft)
        WHERE own.id = ? AND other.is_marked = 0 AND EXISTS
        (SELECT 1 FROM gate_log CROSS JOIN duplicate_entries USING (sequence)
         WHERE gate_log.id IN (own.id, other.id) AND change < 3)";
    Ok(marks::is_marked_late(transaction, id)? && !transaction.gate.has_row(query, [id.0])?)
}

/// Compares the contents of the copies that a store version before 4 has hidden.
pub fn reevaluate_hidden_copies(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "SELECT id FROM hidden_duplicates WHERE id NOT IN (SELECT id FROM draft_copies)";
    for id in transaction.gate.query_all(query, [], |row| row.get(0).map(EventId))? {
        let Some(payload) = transaction.gate.find_payload(id)? else { continue };
        let topic = parse_envelope(id, payload)?.topic();
        set_copy_hidden(transaction, topic, id, false)?;
        if let Some(message) = stored::find_message(transaction, topic, id)? {
            add_later_copy(transaction, &message, false)?;
        }
    }
    Ok(())
}

/// Lists the applied copies of a draft that the user has not deleted, the shown one first.
pub fn list_copies(
    transaction: &mut Transaction,
    draft: &DraftIdentity<'_>,
) -> Result<Vec<StoredMessage>, Error> {
    let Some(first) = find_first_message(transaction, draft)? else { return Ok(Vec::new()) };
    let ids = list_copy_ids(transaction, draft.compute_hash())?;
    if ids.is_empty() {
        return Ok(Vec::from_iter(first.filter(|first| draft.is_sealed_in(first))));
    }
    ids.into_iter()
        .filter_map(|id| stored::find_message(transaction, draft.topic, id).transpose())
        .collect()
}

/// Lists the feed sequences above `after` and up to `last` that apply a draft again, ascending.
pub fn list_duplicate_entries(
    transaction: &Transaction,
    after: Sequence,
    last: Sequence,
) -> Result<Vec<Sequence>, Error> {
    let query =
        "SELECT sequence FROM duplicate_entries WHERE sequence > ? AND sequence <= ? ORDER BY 1";
    Ok(transaction.gate.query_all(query, [after, last], |row| row.get(0))?)
}

/// Returns the first applied message with the operation ID of `draft`, if there was any. The
/// inner value is `None` if the user has deleted it.
fn find_first_message(
    transaction: &mut Transaction,
    draft: &DraftIdentity<'_>,
) -> Result<Option<Option<StoredMessage>>, Error> {
    let (key, index) = BlockKey::locate_draft(draft.topic, draft.author, draft.operation_id);
    match transaction.draft_blocks.get_row(&transaction.gate, key)?[index] {
        0 => Ok(None),
        sequence => find_message_at(transaction, draft.topic, sequence).map(Some),
    }
}

fn find_message_at(
    transaction: &mut Transaction,
    topic: Topic,
    sequence: Sequence,
) -> Result<Option<StoredMessage>, Error> {
    transaction
        .gate
        .get_entry(sequence)?
        .map_or(Ok(None), |entry| stored::find_message(transaction, topic, entry.id))
}

/// Records a message whose operation ID an earlier one has. Its feed entry can become a duplicate
/// only if it `is_new_entry`.
fn add_later_copy(
    transaction: &mut Transaction,
    message: &StoredMessage,
    is_new_entry: bool,
) -> Result<(), Error> {
    let Some(draft) = DraftIdentity::from_message(message) else { return Ok(()) };
    if let Some(first) = find_first_message(transaction, &draft)?.flatten() {
        add_copy(transaction, &first, false)?;
    }
    add_copy(transaction, message, is_new_entry)
}

fn add_copy(
    transaction: &mut Transaction,
    message: &StoredMessage,
    is_new_entry: bool,
) -> Result<(), Error> {
    let Some(draft) = DraftIdentity::from_message(message) else { return Ok(()) };
    let (topic, hash, id) = (draft.topic, draft.compute_hash(), message.envelope.id());
    let previous = list_copy_ids(transaction, hash)?.first().copied();
    let marked = list_reported_marks(transaction, hash)?;
    let epoch = message.envelope.header().epoch;
    let row = (hash, marks::is_marked_late(transaction, id)?, epoch, message.body.counter, id.0);
    let insert = "INSERT OR IGNORE INTO draft_copies VALUES (?, ?, ?, ?, ?)";
    let (1, Some(previous)) = (transaction.gate.execute(insert, row)?, previous) else {
        return Ok(());
    };
    if is_new_entry {
        transaction.gate.execute("INSERT INTO duplicate_entries VALUES (?)", [message.sequence])?;
    }
    flag_other_copies(transaction, hash, id, &marked)?;
    set_copy_hidden(transaction, topic, id, true)?;
    show_first_copy(transaction, topic, hash, previous)
}

/// Lists the first applied copies of `draft` that are reported as `after_removal`.
fn list_reported_marks(
    transaction: &Transaction,
    draft: [u8; 32],
) -> Result<BTreeSet<EventId>, Error> {
    let query = "SELECT id FROM draft_copies CROSS JOIN gate_log USING (id)
                 WHERE draft = ? AND change < 3 ORDER BY sequence LIMIT ?";
    let parameters = (draft, MAX_LISTED_COPY_COUNT);
    let mut marked = BTreeSet::new();
    for id in transaction.gate.query_all(query, parameters, |row| row.get(0).map(EventId))? {
        marked.extend(is_after_removal(transaction, id)?.then_some(id));
    }
    Ok(marked)
}

/// Adds a feed entry for each copy whose `after_removal` the copy `changed_id` has changed.
fn flag_other_copies(
    transaction: &mut Transaction,
    draft: [u8; 32],
    changed_id: EventId,
    previous_marks: &BTreeSet<EventId>,
) -> Result<(), Error> {
    let marks = list_reported_marks(transaction, draft)?;
    let mut ids = marks.symmetric_difference(previous_marks).filter(|&&id| id != changed_id);
    Ok(ids.try_for_each(|&id| transaction.gate.record_flag(id))?)
}

fn list_copy_ids(transaction: &Transaction, draft: [u8; 32]) -> Result<Vec<EventId>, Error> {
    let query = "SELECT id FROM draft_copies WHERE draft = ?
                 ORDER BY is_marked, epoch, counter, id LIMIT ?";
    let parameters = (draft, MAX_LISTED_COPY_COUNT);
    Ok(transaction.gate.query_all(query, parameters, |row| row.get(0).map(EventId))?)
}

/// Shows the first copy of `draft` instead of `previous`, with the read state and the dismissal
/// of that one.
fn show_first_copy(
    transaction: &mut Transaction,
    topic: Topic,
    draft: [u8; 32],
    previous: EventId,
) -> Result<(), Error> {
    let first = list_copy_ids(transaction, draft)?.first().copied();
    let Some(first) = first.filter(|&first| first != previous) else { return Ok(()) };
    set_copy_hidden(transaction, topic, previous, true)?;
    set_copy_hidden(transaction, topic, first, false)?;
    let messages = (
        stored::find_message(transaction, topic, previous)?,
        stored::find_message(transaction, topic, first)?,
    );
    let (Some(hidden), Some(shown)) = messages else { return Ok(()) };
    if !read_state::is_incoming_and_unmarked(transaction, &hidden)? {
        read_state::mark_message_read(transaction, &shown)?;
    }
    urgent_marks::inherit_dismissal(transaction, first, previous)
}

fn set_copy_hidden(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    is_hidden: bool,
) -> Result<(), Error> {
    if marks::set_hidden_mark(transaction, id, is_hidden)?
        && !marks::is_marked_late(transaction, id)?
    {
        unread_counts::adjust_unread_count(transaction, topic, id, if is_hidden { -1 } else { 1 })?;
    }
    Ok(())
}
