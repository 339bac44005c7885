//! The tables of the two marks that hide a message: `after_removal`, and being a duplicate.

use std::collections::BTreeSet;

use foldhash::HashSet;
use hoska_base::Error;
use hoska_gate::Batch;
use hoska_group::{Author, DeviceId, UserId};
use hoska_wire::{EventId, Topic};

use crate::transaction::Transaction;

pub(super) fn list_marked_authors(batch: &Batch<'_>, topic: Topic) -> Result<Vec<Author>, Error> {
    let query = "SELECT DISTINCT user, device FROM late_messages WHERE topic = ?";
    Ok(batch.query_all(query, [topic.0], |row| {
        Ok(Author { user: UserId(row.get(0)?), device: DeviceId(row.get(1)?) })
    })?)
}

pub fn is_marked_late(transaction: &Transaction, id: EventId) -> Result<bool, Error> {
    let query = "SELECT 1 FROM late_messages WHERE id = ?";
    Ok(transaction.gate.has_row(query, [id.0])?)
}

/// Counts the marked messages under the key `key_id`.
pub fn count_late_messages(transaction: &Transaction, key_id: EventId) -> Result<u32, Error> {
    let query = "SELECT count(*) FROM late_messages WHERE id BETWEEN ? AND ?";
    let prefix = key_id.key_prefix().0;
    let range = (prefix, [&prefix[..], &[u8::MAX; size_of::<EventId>()]].concat());
    Ok(transaction.gate.query_optional(query, range, |row| row.get(0))?.unwrap_or(0))
}

pub(super) fn insert_late_mark(
    transaction: &Transaction,
    topic: Topic,
    author: Author,
    id: EventId,
) -> Result<(), Error> {
    let insert = "INSERT INTO late_messages VALUES (?, ?, ?, ?)";
    transaction.gate.execute(insert, (id.0, topic.0, author.user.0, author.device.0))?;
    Ok(())
}

pub(super) fn delete_late_mark(transaction: &Transaction, id: EventId) -> Result<(), Error> {
    let row_count = transaction.gate.execute("DELETE FROM late_messages WHERE id = ?", [id.0])?;
    debug_assert_eq!(row_count, 1, "message {id} has no mark to delete");
    Ok(())
}

pub fn is_hidden_duplicate(transaction: &Transaction, id: EventId) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM hidden_duplicates WHERE id = ?", [id.0])?)
}

/// Returns whether the mark of the duplicate `id` has changed.
pub(super) fn set_hidden_mark(
    transaction: &Transaction,
    id: EventId,
    is_hidden: bool,
) -> Result<bool, Error> {
    let statement = match is_hidden {
        true => "INSERT OR IGNORE INTO hidden_duplicates VALUES (?)",
        false => "DELETE FROM hidden_duplicates WHERE id = ?",
    };
    Ok(transaction.gate.execute(statement, [id.0])? > 0)
}

/// Lists the late messages, the duplicates and the targets of corrections under the keys of `event_ids`.
pub fn list_marked_ids(
    transaction: &Transaction,
    event_ids: impl Iterator<Item = EventId>,
) -> Result<HashSet<EventId>, Error> {
    let query = "SELECT id FROM late_messages WHERE id BETWEEN ?1 AND ?2
                 UNION ALL SELECT id FROM hidden_duplicates WHERE id BETWEEN ?1 AND ?2
                 UNION ALL SELECT id FROM draft_copies WHERE id BETWEEN ?1 AND ?2
                 UNION ALL SELECT target FROM corrections WHERE target BETWEEN ?1 AND ?2";
    let mut ids = HashSet::default();
    for prefix in BTreeSet::from_iter(event_ids.map(|id| id.key_prefix())) {
        let (first, last) = EventId::bound_prefix(&prefix.0);
        ids.extend(
            transaction.gate.query_all(query, (first.0, last.0), |row| row.get(0).map(EventId))?,
        );
    }
    Ok(ids)
}
