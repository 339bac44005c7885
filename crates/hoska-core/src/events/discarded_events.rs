//! Control events that expired before their group's create event was applied, so that their author
//! proofs are unread. Any of them may be an exclusion, so the group's sync is not confirmed until they
//! have been fetched again. See `journal/bugs/flood-hides-a-removal-from-a-joiner.md`.

use hoska_base::Error;
use hoska_gate::Batch;
use hoska_wire::envelope::Preamble;
use hoska_wire::{Class, Epoch, EventId, Topic};

use super::buckets::Buckets;

/// Requests the expired control events of `topic`, whose create event has just been applied. Later
/// events are judged on arrival, so a flood cannot extend this set.
pub fn request_events(gate: &mut Batch, buckets: &mut Buckets, topic: Topic) -> Result<(), Error> {
    let deadline_ms = gate.compute_orphan_deadline_ms();
    for prefix in buckets.list_control_prefixes(topic)? {
        for (id, head) in gate.list_expired(&prefix.0, i64::MAX as usize)? {
            if find_control_epoch(topic, id, &head).is_some() {
                let insert = "INSERT OR IGNORE INTO discarded_events VALUES (?, ?, ?)";
                gate.execute(insert, (topic.0, id.0, deadline_ms))?;
                gate.refetch_expired(id)?;
            }
        }
    }
    Ok(())
}

/// Records that the control event `id` has arrived again. One arrival suffices, even if it expires
/// again, because its proof is stored then.
pub fn record_arrival(gate: &mut Batch, topic: Topic, id: EventId) -> Result<(), Error> {
    let delete = "DELETE FROM discarded_events WHERE topic = ? AND id = ?";
    if gate.execute(delete, (topic.0, id.0))? > 0 {
        gate.cancel_request(id)?;
    }
    Ok(())
}

/// Deletes the rows of the events that nobody has supplied within the orphan lifetime.
pub fn delete_overdue_events(gate: &Batch) -> Result<(), Error> {
    let delete = "DELETE FROM discarded_events WHERE deadline_ms <= ?";
    Ok(gate.execute(delete, [gate.get_connected_ms()]).map(drop)?)
}

/// Returns true if an event of [`request_events`] has not arrived again.
pub fn has_events(gate: &Batch, topic: Topic) -> Result<bool, Error> {
    Ok(gate.has_row("SELECT 1 FROM discarded_events WHERE topic = ?", [topic.0])?)
}

/// Returns the epoch of an event that starts with `head`, if it is a control event of `topic`.
pub fn find_control_epoch(topic: Topic, id: EventId, head: &[u8]) -> Option<Epoch> {
    let preamble = Preamble::parse(id, head).ok()?;
    ((preamble.topic, preamble.class) == (topic, Class::Control)).then_some(preamble.epoch)
}
