//! Stored events. Only envelopes are stored, so reading a message decrypts it again.

use std::sync::Arc;

use bytes::Bytes;
use hoska_gate::{Change, Entry};
use hoska_group::{ControlKey, Message, RosterEntry, open_message};
use hoska_wire::{Envelope, Epoch, EventId, Topic};
use serde::{Deserialize, Serialize};

use super::damage::is_damaged;
use crate::groups::keyring::{KeyAccess, ReadKey};
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_store::decode;

/// What the feed entry of an applied event stores beside the envelope.
#[derive(Debug, Serialize, Deserialize)]
pub enum Annotation {
    Notice,
    Control { control_key: ControlKey },
    Message { counter: u32, grant: EventId },
    Chunk { grant: EventId },
}

/// The position of a message in display order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Position {
    pub epoch: Epoch,
    pub counter: u32,
    pub id: EventId,
}

/// An applied message or chunk, decrypted.
pub struct StoredMessage {
    pub sequence: u64,
    pub envelope: Envelope,
    pub key: Arc<ReadKey>,
    pub author: RosterEntry,
    pub body: Message,
}

pub fn parse_envelope(id: EventId, payload: Bytes) -> Result<Envelope, Error> {
    Envelope::parse_stored(id, payload).map_err(|_| Error::DamagedEvent(id))
}

impl Transaction<'_> {
    /// Returns a settled or held event, which may be [pruned](Envelope::is_pruned).
    pub fn find_envelope(&self, id: EventId) -> Result<Option<Envelope>, Error> {
        self.gate.find_payload(id)?.map(|payload| parse_envelope(id, payload)).transpose()
    }

    /// Returns the event `id` if it is an applied message or chunk of the group `topic`, and
    /// the user has not deleted it.
    pub fn find_message(
        &mut self,
        topic: Topic,
        id: EventId,
    ) -> Result<Option<StoredMessage>, Error> {
        match self.open_stored_message(topic, id) {
            Err(error @ Error::Corrupt(_)) => Err(self.diagnose_event(id, error)),
            result => result,
        }
    }

    fn open_stored_message(
        &mut self,
        topic: Topic,
        id: EventId,
    ) -> Result<Option<StoredMessage>, Error> {
        let Some(Entry { change: Change::Applied, sequence, annotation, payload, .. }) =
            self.gate.find_entry(id)?
        else {
            return Ok(None);
        };
        let envelope = parse_envelope(id, payload)?;
        let (Annotation::Message { .. } | Annotation::Chunk { .. }, Some(key_id), true) = (
            decode(&annotation)?,
            envelope.header().key_id(),
            envelope.topic() == topic && !envelope.is_pruned(),
        ) else {
            return match is_damaged(id, envelope.bytes().clone()) {
                true => Err(Error::DamagedEvent(id)),
                false => Ok(None),
            };
        };
        let build_error = || Error::Corrupt(format!("applied message {id} is unreadable"));
        let KeyAccess::Readable(key) = self.get_key_access(topic, key_id)? else {
            return Err(build_error());
        };
        let body = open_message(&envelope, &key.content_key).map_err(|_| build_error())?;
        let author = key.view.get_author(body.author_index).ok_or_else(build_error)?;
        Ok(Some(StoredMessage { sequence, envelope, key, author, body }))
    }
}
