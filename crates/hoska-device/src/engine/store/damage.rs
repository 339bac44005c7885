//! Stored events that no longer match their IDs. They are fetched again, and never judged.

use bytes::Bytes;
use hoska_wire::{Envelope, EventId, Topic};

use crate::Error;
use crate::engine::transaction::Transaction;

/// Returns the event `id` if the stored `payload` still is that event.
pub fn parse_intact(id: EventId, payload: Bytes) -> Option<Envelope> {
    Envelope::parse(payload).ok().filter(|envelope| envelope.id() == id)
}

/// Returns whether the stored `payload` is neither the event `id` nor the header of a deleted one.
pub fn is_damaged(id: EventId, payload: Bytes) -> bool {
    !Envelope::parse(payload).is_ok_and(|envelope| envelope.id() == id || envelope.is_pruned())
}

impl Transaction<'_> {
    /// Returns the error for the stored event `id` of `topic`, whose use has failed with `error`.
    pub fn diagnose_event(&self, topic: Topic, id: EventId, error: Error) -> Error {
        match self.gate.find_payload(id).map(|payload| payload.map(|it| is_damaged(id, it))) {
            Ok(Some(true)) => Error::DamagedEvent { group_id: topic, event_id: id },
            _ => error,
        }
    }

    /// Turns the error for a damaged event into `None` and a request, so that a list shows the others.
    pub fn skip_damaged<T>(&mut self, result: Result<T, Error>) -> Result<Option<T>, Error> {
        let Err(Error::DamagedEvent { group_id, event_id }) = result else {
            return result.map(Some);
        };
        self.request_damaged(group_id, event_id).map(|()| None)
    }

    pub fn request_damaged(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        tracing::warn!(%id, "a stored event is damaged and is fetched again");
        Ok(self.gate.request_payload(id, topic)?)
    }

    /// Replaces the stored copy of the duplicate `envelope` if that is damaged.
    pub fn repair_duplicate(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let stored = self.gate.find_payload(envelope.id())?.filter(|it| it != envelope.bytes());
        if stored.is_some_and(|payload| is_damaged(envelope.id(), payload)) {
            self.gate.restore_payload(envelope.id(), envelope.bytes())?;
            self.record_completion(envelope.id())?;
        }
        Ok(())
    }
}
