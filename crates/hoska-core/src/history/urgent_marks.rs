//! Each urgent message of another user has a mark until the user dismisses it.
//!
//! So has an urgent edit. Its mark shows on its target, while that edit supplies the text.

use std::collections::BTreeSet;

use const_format::formatcp;
use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::history::correction_table::Corrections;
use crate::history::{corrections, marks, stored};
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

fn delete_urgent_mark(transaction: &Transaction, id: EventId) -> Result<(), Error> {
    Ok(transaction.gate.execute("DELETE FROM urgent_marks WHERE id = ?", [id.0]).map(drop)?)
}

/// Removes the mark of the message `id`, and those of its edits up to `max_sequence`.
pub fn dismiss_message(
    transaction: &Transaction,
    id: EventId,
    max_sequence: Sequence,
) -> Result<(), Error> {
    let delete =
        "DELETE FROM urgent_marks WHERE id IN (SELECT id FROM corrections WHERE sequence <= ?2
        AND target IN (SELECT ?1 UNION SELECT other.id FROM draft_copies AS own
                       JOIN draft_copies AS other USING (draft) WHERE own.id = ?1))";
    transaction.gate.execute(delete, (id.0, max_sequence.min(i64::MAX as u64)))?;
    delete_urgent_mark(transaction, id)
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

/// Lists the messages that show a mark in one group or in all, latest arrival first.
pub fn list_urgent_marks(
    transaction: &mut Transaction,
    group_id: Option<Topic>,
) -> Result<Vec<(Topic, EventId)>, Error> {
    const MARKS: &str = formatcp!(
        "SELECT topic, id, id IN (SELECT id FROM corrections) OR id IN (SELECT target FROM corrections)
         OR id IN (SELECT id FROM draft_copies) FROM {SHOWN_MARKS}"
    );
    let query = match group_id {
        Some(_) => formatcp!("{MARKS} AND topic = ? ORDER BY sequence DESC"),
        None => formatcp!("{MARKS} AND ? IS NULL ORDER BY sequence DESC"),
    };
    let rows = transaction.gate.query_all(query, [group_id.map(|topic| topic.0)], |row| {
        Ok((Topic(row.get(0)?), EventId(row.get(1)?), row.get::<_, bool>(2)?))
    })?;
    let (mut shown, mut corrected_ids) = (Vec::with_capacity(rows.len()), BTreeSet::new());
    for (topic, id, may_be_corrected) in rows {
        if !may_be_corrected {
            shown.push((topic, id));
            continue;
        }
        let result = find_marked_message(transaction, topic, id);
        let found = stored::skip_damaged(transaction, result)?.flatten();
        shown.extend(found.filter(|&id| corrected_ids.insert(id)).map(|id| (topic, id)));
    }
    Ok(shown)
}

/// Returns the message on which the mark of the message or edit `id` shows.
fn find_marked_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<Option<EventId>, Error> {
    let Some(target) = Corrections::new(*transaction.gate).find_target(id)? else {
        let Some(message) = stored::find_message(transaction, topic, id)? else { return Ok(None) };
        let is_hidden =
            message.is_correction() || corrections::is_retracted(transaction, &message)?;
        return Ok((!is_hidden).then_some(id));
    };
    let Some((message, _)) = corrections::find_edited_message(transaction, topic, (id, target))?
    else {
        return Ok(None);
    };
    let (shown_id, is_urgent) =
        (message.envelope.id(), message.envelope.header().class == Class::Urgent);
    Ok((is_urgent && !marks::is_marked_late(transaction, shown_id)?).then_some(shown_id))
}

pub fn delete_group_marks(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM urgent_marks WHERE topic = ?", [topic.0])?;
    Ok(())
}
