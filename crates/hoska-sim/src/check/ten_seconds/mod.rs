//! Promise 6. Ten seconds after the last fault or repair, every connected member has every event
//! that is at least that old and that it could get from a connected member or from its relays.
//! The time that a link needs for a backlog does not count.

mod backlog;
mod notices;
mod sources;
mod storage;

use std::time::Duration;

use hoska_device::Limits;
use hoska_device::model::{EventId, EventState, OperationState};

use self::backlog::extend_cutoff;
use self::notices::list_due_notices;
use self::sources::Sources;
use super::ensure;
use super::reachability::{Side, list_sides};
use crate::model::{Event, Id};
use crate::{Promise, Simulation, Violation};

pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// Checks every delivery whose deadline has passed.
pub fn check_deadlines(simulation: &mut Simulation) -> Result<(), Violation> {
    let world = &simulation.world;
    let failure_times = world.relays.iter().filter_map(|relay| relay.failure_time);
    let crash_times = failure_times.chain(world.devices.iter().map(|device| device.crash_time));
    let last_change_time = crash_times.fold(simulation.last_change_time, Duration::max);
    let Some(cutoff) = simulation
        .get_time()
        .checked_sub(DELIVERY_TIMEOUT)
        .filter(|time| *time >= last_change_time)
    else {
        return Ok(());
    };
    for side in list_sides(simulation) {
        let extended_cutoff = extend_cutoff(simulation, &side, cutoff);
        let mut due = Vec::new();
        if extended_cutoff >= last_change_time {
            check_drafts(simulation, &side, extended_cutoff)?;
            due = list_due_notices(simulation, &side, extended_cutoff);
        }
        for &topic in &simulation.groups {
            let sources = Sources::new(simulation, &side, topic);
            if extended_cutoff >= last_change_time {
                due.extend(sources.list_due_events(topic, extended_cutoff, |_, _| true));
            }
            if extended_cutoff < cutoff {
                due.extend(sources.list_due_events(topic, cutoff, |device, event| {
                    sources.avoids_backlog(device, event, cutoff)
                }));
            }
        }
        simulation
            .summary
            .count("deadline checks with a backlog", (extended_cutoff < cutoff).into());
        simulation.summary.count("deliveries checked at their deadline", due.len() as u64);
        for (device, id) in due {
            check_delivery(simulation, device, id)?;
        }
    }
    Ok(())
}

fn check_drafts(simulation: &Simulation, side: &Side, cutoff: Duration) -> Result<(), Violation> {
    for &device in &side.devices {
        for (&index, (_, state)) in &simulation.records[device].operations {
            let is_late =
                *state == OperationState::Queued && simulation.sends[index].time <= cutoff;
            ensure!(!is_late, TenSeconds, "device {device} has not sealed message {index}");
        }
    }
    Ok(())
}

fn check_delivery(simulation: &mut Simulation, device: usize, id: Id) -> Result<(), Violation> {
    if simulation.records[device].is_applied(id) {
        return Ok(());
    }
    let state = simulation.engine(device).get_event_state(EventId(id.0)).ok();
    // A device has stopped asking for what has outlived a shortened orphan lifetime.
    if state == Some(EventState::Expired)
        && simulation.limits.orphan_lifetime < Limits::default().orphan_lifetime
    {
        return Ok(());
    }
    let missing = simulation.engine(device).list_missing(4)?;
    let missing: Vec<_> =
        missing.iter().map(|root| (Id(root.event_id.0), root.reason, root.request_count)).collect();
    let event = simulation.history.find_event(id).map(Event::describe).unwrap_or_default();
    Err(Promise::TenSeconds
        .report(format!("device {device} has state {state:?} for {event}, and misses {missing:?}")))
}
