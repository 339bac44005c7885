//! Stored messages. Only envelopes are stored, so reading a message decrypts it again.

use std::sync::Arc;

use hoska_base::Error;
use hoska_gate::{Change, Entry};
use hoska_group::{Content, Message, RosterEntry, open_message};
use hoska_store::decode;
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::events::records::{Annotation, is_damaged, parse_envelope};
use crate::groups::keyring::{KeyAccess, ReadKey};
use crate::history::erased::{Erased, ErasedMessages};
use crate::transaction::Transaction;

/// An applied message or chunk, decrypted.
pub struct StoredMessage {
    pub sequence: u64,
    pub envelope: Envelope,
    pub key: Arc<ReadKey>,
    pub author: RosterEntry,
    pub body: Message,
    /// False only if it is not late, corrected or a duplicate, which saves a page those lookups.
    pub may_be_marked: bool,
    /// Set if a retraction has erased the content of `body`.
    pub erased: Option<Erased>,
}

impl StoredMessage {
    /// Returns false for a chunk or a correction, which are shown only as part of another message.
    pub fn is_listed(&self) -> bool {
        self.envelope.header().class != Class::Bulk && !self.is_correction()
    }

    pub fn is_correction(&self) -> bool {
        matches!(self.body.content, Content::Correction(_))
    }
}

/// Returns what this device's user can do with the messages under `key_id`.
pub fn get_key_access(
    transaction: &mut Transaction,
    topic: Topic,
    key_id: EventId,
) -> Result<KeyAccess, Error> {
    let (own_user, has_changed) = (
        transaction.profile.get_author().map(|own| own.user),
        transaction.changed_groups.contains(&topic),
    );
    transaction.keyring.get_access(&mut transaction.groups, own_user, (topic, key_id), has_changed)
}

/// Returns the event `id` if it is an applied message or chunk of the group `topic`, and
/// the user has not deleted it.
pub fn find_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<Option<StoredMessage>, Error> {
    match open_stored_message(transaction, topic, id) {
        Err(error @ Error::Corrupt(_)) => Err(transaction.records.diagnose_event(id, error)),
        result => result,
    }
}

fn open_stored_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<Option<StoredMessage>, Error> {
    let Some(Entry { change: Change::Applied, sequence, annotation, payload, .. }) =
        transaction.gate.find_entry(id)?
    else {
        return Ok(None);
    };
    let envelope = parse_envelope(id, payload)?;
    let remainder = match envelope.is_pruned() {
        true => ErasedMessages::new(*transaction.gate).find_remainder(id)?,
        false => None,
    };
    let (Annotation::Message { .. } | Annotation::Chunk { .. }, Some(key_id), true) = (
        decode(&annotation)?,
        envelope.header().key_id(),
        envelope.topic() == topic && (!envelope.is_pruned() || remainder.is_some()),
    ) else {
        return match is_damaged(id, envelope.bytes().clone()) {
            true => Err(Error::DamagedEvent(id)),
            false => Ok(None),
        };
    };
    let build_error = || Error::Corrupt(format!("applied message {id} is unreadable"));
    let KeyAccess::Readable(key) = get_key_access(transaction, topic, key_id)? else {
        return Err(build_error());
    };
    let (body, erased) = match remainder {
        Some((body, erased)) => (body, Some(erased)),
        None => (open_message(&envelope, &key.content_key).map_err(|_| build_error())?, None),
    };
    let author = key.view.get_author(body.author_index).ok_or_else(build_error)?;
    Ok(Some(StoredMessage { sequence, envelope, key, author, body, may_be_marked: true, erased }))
}

/// Turns the error for a damaged event into `None` and a request, so that a list shows the others.
pub fn skip_damaged<T>(
    transaction: &mut Transaction,
    result: Result<T, Error>,
) -> Result<Option<T>, Error> {
    let Err(Error::DamagedEvent(id)) = result else { return result.map(Some) };
    transaction.damaged_ids.push(id);
    Ok(None)
}

pub fn get_stored_message(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<StoredMessage, Error> {
    transaction.groups.get_joined_group(topic)?;
    let message = find_message(transaction, topic, id)?.filter(StoredMessage::is_listed);
    message.ok_or_else(|| Error::from_unknown_id("message", id))
}
