//! Stored events that no longer match their IDs. They are fetched again, and never judged.

use bytes::Bytes;
use hoska_gate::{Outcome, State};
use hoska_wire::{Envelope, EventId, Topic};

use super::buckets::MESSAGE_CLASSES;
use crate::transaction::Transaction;
use hoska_base::Error;

/// Returns the event `id` if the stored `payload` still is that event.
pub fn parse_intact(id: EventId, payload: Bytes) -> Option<Envelope> {
    Envelope::parse(payload).ok().filter(|envelope| envelope.id() == id)
}

/// Returns whether the stored `payload` is neither the event `id` nor the header of a deleted one.
pub fn is_damaged(id: EventId, payload: Bytes) -> bool {
    !Envelope::parse(payload).is_ok_and(|envelope| envelope.id() == id || envelope.is_pruned())
}

impl Transaction<'_> {
    /// Returns the error for the stored event `id`, whose use has failed with `error`.
    pub fn diagnose_event(&self, id: EventId, error: Error) -> Error {
        match self.gate.find_payload(id).map(|payload| payload.map(|it| is_damaged(id, it))) {
            Ok(Some(true)) => Error::DamagedEvent(id),
            _ => error,
        }
    }

    /// Turns the error for a damaged event into `None` and a request, so that a list shows the others.
    pub fn skip_damaged<T>(&mut self, result: Result<T, Error>) -> Result<Option<T>, Error> {
        let Err(Error::DamagedEvent(id)) = result else { return result.map(Some) };
        self.request_damaged(id).map(|()| None)
    }

    pub fn request_damaged(&mut self, id: EventId) -> Result<(), Error> {
        tracing::warn!(%id, "a stored event is damaged and is fetched again");
        // An expired event is requested when its condition is satisfied.
        if self.gate.get_state(id)? == Some(State::Held) {
            return Ok(self.gate.discard_held(id)?);
        }
        // The damage may be in the topic. Its bucket has the prefix of the ID.
        self.buckets.flush(&self.gate)?;
        let query = "SELECT topic FROM buckets WHERE prefix = ?";
        let topic = self.gate.query_optional(query, [id.key_prefix().0], |row| row.get(0))?;
        topic.map_or(Ok(()), |topic| Ok(self.gate.request_payload(id, Topic(topic))?))
    }

    /// Replaces the stored copy of the duplicate `envelope` if that is damaged.
    pub fn repair_duplicate(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let id = envelope.id();
        let stored = self.gate.find_payload(id)?.filter(|it| it != envelope.bytes());
        if !stored.is_some_and(|payload| is_damaged(id, payload)) {
            return Ok(());
        }
        self.gate.restore_payload(id, envelope.bytes())?;
        self.record_completion(id)?;
        // The feed may have been read without the message.
        if MESSAGE_CLASSES.contains(&envelope.header().class)
            && self.gate.get_state(id)? == Some(State::Settled(Outcome::Applied))
        {
            self.gate.record_flag(id)?;
        }
        self.resume_uploads(id)
    }
}
