//! Each urgent message of another user has a mark until the user dismisses it.

use std::collections::BTreeSet;

use const_format::formatcp;
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::history::stored;
use crate::transaction::Transaction;

/// A mark is hidden while its message is marked `after_removal`, so that a removed member or a
/// stolen device cannot raise an alarm.
const SHOWN_MARKS: &str = "urgent_marks WHERE id NOT IN (SELECT id FROM late_messages)
                           AND id NOT IN hidden_duplicates";

pub fn list_dismissed_ids(transaction: &mut Transaction) -> Result<BTreeSet<EventId>, Error> {
    let query = "SELECT id FROM sibling_dismissals";
    let mut ids =
        BTreeSet::from_iter(transaction.gate.query_all(query, [], |row| row.get(0).map(EventId))?);
    let own_user = transaction.profile.get_user_id()?;
    for (topic, epoch) in transaction.buckets.list_class_epochs(Class::Urgent)? {
        for id in transaction.buckets.list_ids(topic, Class::Urgent, epoch)? {
            if !transaction.gate.has_row("SELECT 1 FROM urgent_marks WHERE id = ?", [id.0])?
                && let Some(message) = stored::find_message(transaction, topic, id)?
                && message.author.author.user != own_user
            {
                ids.insert(id);
            }
        }
    }
    Ok(ids)
}

/// Removes the mark of `id`, or prevents it.
pub fn record_sibling_dismissal(transaction: &Transaction, id: EventId) -> Result<(), Error> {
    transaction.gate.execute("INSERT OR IGNORE INTO sibling_dismissals VALUES (?)", [id.0])?;
    delete_urgent_mark(transaction, id)
}

pub fn delete_urgent_mark(transaction: &Transaction, id: EventId) -> Result<(), Error> {
    Ok(transaction.gate.execute("DELETE FROM urgent_marks WHERE id = ?", [id.0]).map(drop)?)
}

/// Removes the mark of the copy `first` if the copy `previous` has none.
pub(super) fn inherit_dismissal(
    transaction: &Transaction,
    first: EventId,
    previous: EventId,
) -> Result<(), Error> {
    let delete = "DELETE FROM urgent_marks
                  WHERE id = ? AND NOT EXISTS (SELECT 1 FROM urgent_marks WHERE id = ?)";
    Ok(transaction.gate.execute(delete, (first.0, previous.0)).map(drop)?)
}

pub(super) fn add_urgent_mark(
    transaction: &Transaction,
    envelope: &Envelope,
    sequence: Sequence,
) -> Result<(), Error> {
    transaction.gate.execute(
        "INSERT OR IGNORE INTO urgent_marks SELECT ?1, ?2, ?3 WHERE ?1 NOT IN sibling_dismissals",
        (envelope.id().0, envelope.topic().0, sequence),
    )?;
    Ok(())
}

pub fn has_urgent_mark(transaction: &Transaction, id: EventId) -> Result<bool, Error> {
    Ok(transaction.gate.has_row(formatcp!("SELECT 1 FROM {SHOWN_MARKS} AND id = ?"), [id.0])?)
}

pub fn count_urgent_marks(transaction: &Transaction, topic: Topic) -> Result<u64, Error> {
    let query = formatcp!("SELECT count(*) FROM {SHOWN_MARKS} AND topic = ?");
    Ok(transaction.gate.query_optional(query, [topic.0], |row| row.get(0))?.unwrap_or(0))
}

/// Lists the shown marks of one group or of all, latest arrival first.
pub fn list_urgent_marks(
    transaction: &Transaction,
    group_id: Option<Topic>,
) -> Result<Vec<(Topic, EventId)>, Error> {
    Ok(transaction.gate.query_all(
        formatcp!(
            "SELECT topic, id FROM {SHOWN_MARKS} AND topic = ifnull(?, topic)
                 ORDER BY sequence DESC"
        ),
        [group_id.map(|topic| topic.0)],
        |row| Ok((Topic(row.get(0)?), EventId(row.get(1)?))),
    )?)
}

pub fn delete_group_marks(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM urgent_marks WHERE topic = ?", [topic.0])?;
    Ok(())
}
