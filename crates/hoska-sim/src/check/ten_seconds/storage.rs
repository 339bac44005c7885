//! What the relays of a side store, and what they must accept.

use crate::Simulation;
use crate::check::reachability::Side;
use crate::check::saved::contains_event;
use crate::model::Event;
use crate::world::RelayNode;

/// Returns whether `relay` has `event`, or had it before a fault.
pub fn has_stored(relay: &RelayNode, event: &Event) -> bool {
    relay.damaged_ids.contains(&event.id) || contains_event(&relay.read_log(), event)
}

/// Returns whether one working relay of `side` has intact copies of all `events`.
pub fn is_stored(simulation: &Simulation, side: &Side, events: &[&Event]) -> bool {
    side.relays.iter().map(|&relay| &simulation.world.relays[relay]).any(|relay| {
        let log = relay.read_log();
        events
            .iter()
            .all(|event| !relay.damaged_ids.contains(&event.id) && contains_event(&log, event))
    })
}

/// Returns whether a publish of `event` must reach a working relay. An unreliable relay can keep
/// it from a stand-in by refusing or acknowledging it, but not from a home.
pub fn can_publish(simulation: &Simulation, side: &Side, event: &Event) -> bool {
    side.discard_end_time.is_none_or(|time| simulation.seals[&event.id].time > time)
        && (side.unreliable_relays.is_empty() || side.has_home(simulation, event.topic))
}
