//! Acknowledgments of urgent and direct messages. One can arrive before its message, or before the
//! key event that admits its device.

use hoska_base::Error;
use hoska_group::{DeviceId, Group, Notice, RosterEntry, UserId};
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::groups::keyring::KeyAccess;
use crate::history::stored::StoredMessage;
use crate::history::{marks, stored};
use crate::notices;
use crate::transaction::Transaction;

const MAX_ACKNOWLEDGED_IDS: usize = 4096;
/// Anyone can send acknowledgments, so only the newest of those that do not count yet are kept.
const MAX_UNRESOLVED_ACKNOWLEDGMENTS: usize = 65_536;

/// Queues the acknowledgment of another user's applied message, or counts the stored
/// acknowledgments of an own one. A revoked `author` gets it too, because a reset can
/// reactivate it.
pub fn update_acknowledgments(
    transaction: &mut Transaction,
    group: &Group,
    author: RosterEntry,
    envelope: &Envelope,
) -> Result<(), Error> {
    let is_acknowledged = envelope.header().class == Class::Urgent || group.info().is_direct;
    let Some(own) = transaction.profile.get_author().filter(|_| is_acknowledged) else {
        return Ok(());
    };
    let (topic, id, RosterEntry { author, keys, .. }) = (group.id(), envelope.id(), author);
    if author == own {
        let query = "SELECT device FROM unresolved_acknowledgments WHERE id = ? AND topic = ?";
        for device in
            transaction.gate.query_all(query, (id.0, topic.0), |row| row.get(0).map(DeviceId))?
        {
            let delete = "DELETE FROM unresolved_acknowledgments WHERE id = ? AND device = ?";
            transaction.gate.execute(delete, (id.0, device.0))?;
            record_acknowledgment(transaction, topic, id, device)?;
        }
    } else if author.user != own.user {
        let entry = transaction.acknowledgments.entry((topic, author.device));
        entry.or_insert((keys, Vec::new())).1.push(id);
    }
    Ok(())
}

/// Queues the acknowledgment that the message `id` did not get while it was marked.
pub(super) fn acknowledge_unmarked_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    match (transaction.groups.find_group(topic)?, stored::find_message(transaction, topic, id)?) {
        (Some(group), Some(message)) => {
            update_acknowledgments(transaction, &group, message.author, &message.envelope)
        }
        _ => Ok(()),
    }
}

/// An acknowledgment goes to the sender alone, so a message costs one per recipient. Call it when
/// the `after_removal` marks are current, because a marked message gets none.
pub fn send_acknowledgments(transaction: &mut Transaction) -> Result<(), Error> {
    while let Some(((group, _), (recipient, queued_ids))) = transaction.acknowledgments.pop_first()
    {
        let mut ids = Vec::new();
        for id in queued_ids {
            ids.extend((!marks::is_marked_late(transaction, id)?).then_some(id));
        }
        for ids in ids.chunks(MAX_ACKNOWLEDGED_IDS) {
            let notice = Notice::Acknowledgment { group, ids: ids.to_vec() };
            notices::send_minor_notice(transaction, &recipient, &notice)?;
        }
    }
    Ok(())
}

/// Counts the acknowledgment of `id` if `device` may read that message, and otherwise stores it.
pub fn record_acknowledgment(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    device: DeviceId,
) -> Result<(), Error> {
    let key_id = transaction.records.find_envelope(id)?.and_then(|found| found.header().key_id());
    let users = match key_id {
        Some(key_id) => list_device_owners(transaction, topic, key_id, device)?,
        None => Vec::new(),
    };
    if !users.is_empty() {
        return insert_acknowledgments(transaction, id, &users);
    }
    let row = (id.0, device.0, topic.0, key_id.map(|key_id| key_id.0));
    transaction.gate.execute("REPLACE INTO unresolved_acknowledgments VALUES (?, ?, ?, ?)", row)?;
    transaction.gate.execute(
        "DELETE FROM unresolved_acknowledgments
         WHERE rowid <= (SELECT max(rowid) FROM unresolved_acknowledgments) - ?",
        [MAX_UNRESOLVED_ACKNOWLEDGMENTS],
    )?;
    Ok(())
}

/// Counts the stored acknowledgments of the devices that the group `topic` has admitted since.
pub fn resolve_acknowledgments(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let query = "SELECT DISTINCT key_id, device FROM unresolved_acknowledgments
                 WHERE topic = ? AND key_id IS NOT NULL";
    for (key_id, device) in transaction.gate.query_all(query, [topic.0], |row| row.try_into())? {
        let users = list_device_owners(transaction, topic, EventId(key_id), DeviceId(device))?;
        if !users.is_empty() {
            let delete = "DELETE FROM unresolved_acknowledgments
                          WHERE topic = ? AND key_id = ? AND device = ? RETURNING id";
            let parameters = (topic.0, key_id, device);
            for id in
                transaction.gate.query_all(delete, parameters, |row| row.get(0).map(EventId))?
            {
                insert_acknowledgments(transaction, id, &users)?;
            }
        }
    }
    Ok(())
}

fn list_device_owners(
    transaction: &mut Transaction,
    topic: Topic,
    key_id: EventId,
    device: DeviceId,
) -> Result<Vec<UserId>, Error> {
    let group = transaction.groups.find_group(topic)?.filter(|group| group.contains(key_id));
    let Some(group) = group else { return Ok(Vec::new()) };
    Ok(match stored::get_key_access(transaction, topic, key_id)? {
        KeyAccess::Readable(key) => group.list_device_owners(&key.view, device),
        _ => Vec::new(),
    })
}

fn insert_acknowledgments(
    transaction: &Transaction,
    id: EventId,
    users: &[UserId],
) -> Result<(), Error> {
    for user in users {
        let insert = "INSERT OR IGNORE INTO acknowledgments VALUES (?, ?)";
        transaction.gate.execute(insert, (id.0, user.0))?;
    }
    Ok(())
}

pub fn expects_acknowledgments(
    transaction: &Transaction,
    message: &StoredMessage,
) -> Result<bool, Error> {
    Ok(Some(message.author.author) == transaction.profile.get_author()
        && (message.envelope.header().class == Class::Urgent
            || transaction
                .groups
                .find_row(message.envelope.topic())?
                .is_some_and(|row| row.is_direct)))
}

pub fn list_acknowledging_users(
    transaction: &Transaction,
    id: EventId,
) -> Result<Vec<UserId>, Error> {
    let query = "SELECT user FROM acknowledgments WHERE id = ?";
    Ok(transaction.gate.query_all(query, [id.0], |row| row.get(0).map(UserId))?)
}
