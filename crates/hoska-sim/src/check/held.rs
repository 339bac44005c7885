//! Promise 3. Every event that exists is looked up, and the states must add up to the status.

use hoska_device::ErrorCategory;
use hoska_device::model::{Change, EventState, Status};
use hoska_wire::EventId;

use super::ensure;
use crate::model::Id;
use crate::{Simulation, Violation};

/// Checks the state of every event on a device, and remembers which ones it has received.
pub fn check_states(simulation: &mut Simulation, device: usize) -> Result<(), Violation> {
    let relays = simulation.world.relays.iter();
    let mut ids: Vec<_> =
        simulation.history.iter_events().map(|event| EventId(event.id.0)).collect();
    ids.extend(relays.flat_map(|relay| &relay.forged_ids).chain(&simulation.forged_ids));
    ids.sort_unstable();
    ids.dedup();

    let (engine, record) =
        (simulation.world.devices[device].engine(), &mut simulation.records[device]);
    let status = engine.get_status()?;
    let mut counted = Status { applied: 0, opaque: 0, held: 0, rejected: 0, expired: 0, ..status };
    for event_id in ids {
        let id = Id(event_id.0);
        let state = match engine.get_event_state(event_id) {
            Err(error) if error.category() == ErrorCategory::NotFound => None,
            result => Some(result?),
        };
        let (count, outcome) = match state {
            Some(EventState::Applied) => (&mut counted.applied, Some(Change::Applied)),
            Some(EventState::Opaque) => (&mut counted.opaque, Some(Change::Opaque)),
            Some(EventState::Rejected) => (&mut counted.rejected, Some(Change::Rejected)),
            Some(EventState::Held) => (&mut counted.held, None),
            Some(EventState::Expired) => (&mut counted.expired, None),
            None => {
                let was_received =
                    record.received_ids.contains(&id) || record.outcomes.contains_key(&id);
                ensure!(!was_received, Held, "device {device} has dropped {id:?}");
                continue;
            }
        };
        *count += 1;
        record.received_ids.insert(id);
        let reported = record.outcomes.get(&id).copied();
        let history = &simulation.history;
        let opaque_event = history.find_event(id).filter(|_| reported == Some(Change::Opaque));
        let is_restored = opaque_event.is_some_and(|event| {
            event.key.is_some_and(|key| record.is_entitled(history, event.topic, key))
        });
        ensure!(
            !is_restored || outcome.is_none(),
            Held,
            "{id:?} is still opaque on device {device}, which a restoration has entitled to it"
        );
        // A restoration holds an opaque message again. It stays held if the restoration is voided.
        let was_reopened = outcome.is_none()
            && reported == Some(Change::Opaque)
            && record.was_restored(history, id);
        ensure!(
            outcome == reported || was_reopened,
            Held,
            "{id:?} is {state:?} on device {device}, whose feed has {reported:?}"
        );
        if state == Some(EventState::Expired) {
            let is_in_feed = record.feed.iter().rev().any(|entry| entry.event_id == event_id);
            ensure!(is_in_feed, Held, "{id:?} has expired on device {device} without a feed entry");
        }
    }
    ensure!(
        counted == status,
        Held,
        "device {device} reports {status:?}, but its events give {counted:?}"
    );
    let is_explained =
        status.held == 0 || status.pending > 0 || !engine.list_missing(1)?.is_empty();
    ensure!(is_explained, Held, "device {device} holds {} events and misses nothing", status.held);
    Ok(())
}
