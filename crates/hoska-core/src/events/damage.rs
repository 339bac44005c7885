//! Stored events that no longer match their IDs. They are fetched again, and never judged.

use hoska_gate::{Batch, Outcome, State};
use hoska_wire::{Envelope, EventId};

use super::buckets::{Buckets, MESSAGE_CLASSES};
use super::records::{Records, is_damaged};
use hoska_base::Error;

/// Requests the stored event `id` again.
pub fn request_damaged(gate: &mut Batch, buckets: &mut Buckets, id: EventId) -> Result<(), Error> {
    tracing::warn!(%id, "a stored event is damaged and is fetched again");
    // An expired event is requested when its condition is satisfied.
    if gate.get_state(id)? == Some(State::Held) {
        return Ok(gate.discard_held(id)?);
    }
    // The damage may be in the topic. Its bucket has the prefix of the ID.
    buckets.find_topic(id)?.map_or(Ok(()), |topic| Ok(gate.request_payload(id, topic)?))
}

/// Replaces the stored copy of the duplicate `envelope` if that is damaged, and returns whether it was.
pub fn repair_duplicate(
    gate: &mut Batch,
    records: &Records,
    envelope: &Envelope,
) -> Result<bool, Error> {
    let id = envelope.id();
    let stored = gate.find_payload(id)?.filter(|it| it != envelope.bytes());
    if !stored.is_some_and(|payload| is_damaged(id, payload)) {
        return Ok(false);
    }
    gate.restore_payload(id, envelope.bytes())?;
    records.record_completion(gate, id)?;
    // The feed may have been read without the message.
    if MESSAGE_CLASSES.contains(&envelope.header().class)
        && gate.get_state(id)? == Some(State::Settled(Outcome::Applied))
    {
        gate.record_flag(id)?;
    }
    Ok(true)
}
