//! The entry of an envelope into the gate. Every stored event is in exactly one digest.

use hoska_gate::{Batch, Candidate, Event};
use hoska_wire::Envelope;

use super::buckets::Buckets;
use hoska_base::Error;

/// Where an envelope comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A relay, which can supply it again.
    Relay,
    /// This device, a file or another device. It may be the only copy, so it never expires.
    Local,
}

/// Returns the gate's candidate for `envelope`, or `None` if it is a duplicate.
pub fn offer_event(
    gate: &mut Batch,
    buckets: &mut Buckets,
    envelope: &Envelope,
    source: Source,
) -> Result<Option<Candidate>, Error> {
    let candidate = gate.offer(Event {
        id: envelope.id(),
        topic: envelope.topic(),
        payload: envelope.bytes().clone(),
        is_pinned: source == Source::Local,
    })?;
    if candidate.as_ref().is_some_and(Candidate::is_new) {
        buckets.edit_bucket(envelope)?.digest += envelope.id();
    }
    Ok(candidate)
}
