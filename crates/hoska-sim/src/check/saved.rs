//! Promise 1. The relays' logs are searched for the event, so no relay is taken at its word.

use std::collections::BTreeSet;
use std::ops::Range;

use hoska_device::model::Operation;
use memchr::memmem;

use super::{delivery_deadline, ensure};
use crate::model::{Event, Id};
use crate::{Promise, Simulation, Violation};

/// A length, a marker and a checksum precede each envelope in a log.
const RECORD_HEADER_LENGTH: usize = 16;

pub fn contains_event(log: &[u8], event: &Event) -> bool {
    memmem::find(log, event.core_bytes()).is_some()
}

/// Checks an operation at the moment at which its device first reports it as saved.
pub fn check_receipts(simulation: &mut Simulation, operation: &Operation) -> Result<(), Violation> {
    let id = operation.event_id.map(|id| Id(id.0)).filter(|id| simulation.seals.contains_key(id));
    let (Some(id), 2..) = (id, BTreeSet::from_iter(&operation.relays).len()) else {
        return Err(Promise::Saved.report(format!("{operation:?} lacks an event or a receipt")));
    };
    let required = list_required_events(simulation, id);
    let mut is_stored = false;
    for (index, relay) in simulation.world.relays.iter().enumerate() {
        let is_removed = simulation.world.operator.directory.find_relay(&relay.id).is_none();
        if !operation.relays.contains(&relay.id) || is_removed || relay.has_discarded {
            continue;
        }
        // The receipt may be older than the damage, or the relay may not have noticed it yet.
        let log = relay.read_log();
        for event in required.iter().filter(|event| !relay.damaged_ids.contains(&event.id)) {
            ensure!(
                contains_event(&log, event),
                Saved,
                "relay {index} has acknowledged {id:?} without storing {}",
                event.describe()
            );
            is_stored |= event.id == id;
        }
    }
    simulation.destroyed_ids.extend((!is_stored).then_some(id));
    simulation.saved_ids.insert(id);
    simulation.summary.count("messages saved", 1);
    Ok(())
}

/// Records what a fault has removed from a relay's log, which was `previous_log` before.
pub fn record_damage(simulation: &mut Simulation, relay: usize, previous_log: &[u8]) {
    let log = simulation.world.relays[relay].read_log();
    let is_damaged = |event: &&Event| {
        find_record(previous_log, event)
            .is_some_and(|range| log.get(range.clone()) != Some(&previous_log[range]))
    };
    let damaged: Vec<_> = simulation.history.iter_events().filter(is_damaged).collect();
    let damaged_ids: Vec<_> = damaged.iter().map(|event| event.id).collect();
    simulation.world.relays[relay].damaged_ids.extend(&damaged_ids);
    let logs: Vec<_> =
        simulation.world.relays.iter().map(|node| (node.read_log(), &node.damaged_ids)).collect();
    for event in damaged {
        if !logs.iter().any(|(log, damaged_ids)| {
            !damaged_ids.contains(&event.id) && contains_event(log, event)
        }) {
            simulation.destroyed_ids.insert(event.id);
        }
    }
    delivery_deadline::record_damage(simulation, relay, &damaged_ids);
}

/// Checks that the relays still have every saved event whose copies no fault has destroyed.
pub fn check_survival(simulation: &Simulation) -> Result<(), Violation> {
    let logs: Vec<_> = simulation.world.relays.iter().map(|relay| relay.read_log()).collect();
    let saved_ids = simulation.saved_ids.difference(&simulation.destroyed_ids);
    for event in saved_ids.filter_map(|&id| simulation.history.find_event(id)) {
        ensure!(
            logs.iter().any(|log| contains_event(log, event)),
            Saved,
            "no relay has {}",
            event.describe()
        );
    }
    Ok(())
}

/// Lists `id`, everything that it depends on, and the invitations in the lists of those keys.
fn list_required_events(simulation: &Simulation, id: Id) -> Vec<&Event> {
    let (mut pending, mut visited, mut events) = (vec![id], BTreeSet::new(), Vec::new());
    while let Some(id) = pending.pop() {
        if let Some(event) = simulation.history.find_event(id).filter(|_| visited.insert(id)) {
            pending.extend(&event.dependencies);
            events.push(event);
        }
    }
    events.extend(
        simulation
            .history
            .iter_events()
            .filter(|event| event.find_inviting_key().is_some_and(|key| visited.contains(&key))),
    );
    events
}

/// Returns the bytes of `log` that a relay needs intact to serve `event`.
fn find_record(log: &[u8], event: &Event) -> Option<Range<usize>> {
    let start = memmem::rfind(log, event.core_bytes())?;
    Some(start.saturating_sub(RECORD_HEADER_LENGTH)..log.len().min(start + event.get_length()))
}
