//! Promise 6. Ten seconds after the last fault or repair, every connected member has every event
//! that is at least that old and that it could get from a connected member or from its relays.
//! The time that a link needs for a backlog does not count.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_device::Limits;
use hoska_device::model::{EventId, EventState, OperationState};
use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use super::backlog::{extend_cutoff, has_backlog_after};
use super::dependencies::is_entitled;
use super::ensure;
use super::reachability::{Side, list_sides};
use super::saved::{contains_event, list_required_events};
use crate::model::{Body, Event, EventSet, Id, Notice};
use crate::world::RelayNode;
use crate::{Promise, Simulation, Violation};

pub const DELIVERY_TIMEOUT: Duration = Duration::from_secs(10);

/// What the members of one group on one side have between them.
struct Sources<'a> {
    simulation: &'a Simulation,
    side: &'a Side,
    /// The connected devices that are live, except those that lack an invitation.
    members: Vec<usize>,
}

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

/// Returns whether `relay` has `event`, or had it before a fault.
fn has_stored(relay: &RelayNode, event: &Event) -> bool {
    relay.damaged_ids.contains(&event.id) || contains_event(&relay.read_log(), event)
}

/// Returns whether one working relay of `side` has intact copies of all `events`.
fn is_stored(simulation: &Simulation, side: &Side, events: &[&Event]) -> bool {
    side.relays.iter().map(|&relay| &simulation.world.relays[relay]).any(|relay| {
        let log = relay.read_log();
        events
            .iter()
            .all(|event| !relay.damaged_ids.contains(&event.id) && contains_event(&log, event))
    })
}

/// Returns whether a publish of `event` must reach a working relay. An unreliable relay can keep
/// it from a stand-in by refusing or acknowledging it, but not from a home.
fn can_publish(simulation: &Simulation, side: &Side, event: &Event) -> bool {
    side.discard_end_time.is_none_or(|time| simulation.seals[&event.id].time > time)
        && (side.unreliable_relays.is_empty() || side.has_home(simulation, event.topic))
}

/// Returns whether a connected sender must still publish the notice `event`, because fewer than
/// two relays can have acknowledged it.
fn is_unacknowledged(simulation: &Simulation, side: &Side, event: &Event) -> bool {
    let acknowledgers = simulation
        .world
        .relays
        .iter()
        .filter(|relay| relay.has_discarded || has_stored(relay, event));
    side.devices.iter().any(|&sender| simulation.records[sender].is_applied(event.id))
        && can_publish(simulation, side, event)
        && acknowledgers.count() < SAVED_RECEIPT_COUNT
        && !is_invitation_of_revoked_device(simulation, event)
}

/// The sender of such an invitation may have found the revocation, and then must not publish it.
fn is_invitation_of_revoked_device(simulation: &Simulation, event: &Event) -> bool {
    let Body::Notice { recipient, notice: Notice::Invitation { .. } } = event.body else {
        return false;
    };
    let mut authors = simulation.records.iter().map(|record| record.author);
    authors.any(|it| {
        it.device == recipient && !simulation.history.merge_all_logs(it.user).is_live(recipient)
    })
}

/// Lists the notices that relays or senders have for connected recipients, with those recipients.
fn list_due_notices(simulation: &Simulation, side: &Side, cutoff: Duration) -> Vec<(usize, Id)> {
    let mut due = Vec::new();
    for event in
        simulation.history.iter_events().filter(|event| simulation.seals[&event.id].time <= cutoff)
    {
        let Body::Notice { recipient, notice } = &event.body else { continue };
        // Once a notice is saved, only relays have it for the recipient.
        if !is_stored(simulation, side, &[event]) && !is_unacknowledged(simulation, side, event) {
            continue;
        }
        let recipients = side.devices.iter().filter(|&&device| {
            let record = &simulation.records[device];
            // A log waits for the link.
            let can_apply = !matches!(notice, Notice::UserLog(_)) || record.has_user;
            record.author.device == *recipient && can_apply
        });
        due.extend(recipients.map(|&device| (device, event.id)));
    }
    due
}

/// Returns the key that `event` names, if it invites `device` to the group `topic`.
fn get_invited_key(event: &Event, device: Id, topic: Id) -> Option<Id> {
    let Body::Notice { recipient, notice: Notice::Invitation { group, key } } = event.body else {
        return None;
    };
    (recipient == device && group == topic).then_some(key)
}

impl<'a> Sources<'a> {
    fn new(simulation: &'a Simulation, side: &'a Side, topic: Id) -> Self {
        let (records, history) = (&simulation.records, &simulation.history);
        let is_live = |device: usize, events: &EventSet| {
            history.evaluate_view(events).roster.contains(&records[device].author)
        };
        let is_aware = |&device: &usize| {
            let record = &records[device];
            let is_open_invitation = |event: &Event| {
                get_invited_key(event, record.author.device, topic)
                    .is_some_and(|key| !record.is_applied(key))
                    && record.is_applied(event.id)
            };
            record.has_user
                && !record.is_cut_off()
                && (record.control_events.get(&topic).is_some_and(|events| is_live(device, events))
                    || history.iter_events().any(is_open_invitation))
        };

        // Only the lack of an invitation to an unknown key excuses a live device from knowing it.
        // `list_due_notices` decides whether that invitation is late.
        let has_all_invitations = |&device: &usize| {
            let record = &records[device];
            let is_missing_invitation = |event: &Event| {
                get_invited_key(event, record.author.device, topic)
                    .is_some_and(|key| !record.is_applied(key) && !record.is_applied(event.id))
            };
            record.has_user
                && !record.is_cut_off()
                && !history.iter_events().any(is_missing_invitation)
        };
        let mut members = side.devices.clone();
        members.retain(|device| is_aware(device) || has_all_invitations(device));
        let events =
            members.iter().filter_map(|&device| records[device].control_events.get(&topic));
        let events = events.flatten().copied().collect();
        members.retain(|&device| is_live(device, &events));
        Self { simulation, side, members }
    }

    fn list_due_events(
        &self,
        topic: Id,
        cutoff: Duration,
        is_selected: impl Fn(usize, &Event) -> bool,
    ) -> Vec<(usize, Id)> {
        let Self { simulation, members, .. } = self;
        // A connected member's message is due ten seconds after the call, however late it is sealed.
        let calls = simulation.sends.iter().filter(|call| members.contains(&call.device));
        let call_times: BTreeMap<_, _> =
            calls.filter_map(|call| Some((*call.events.last()?, call.time))).collect();
        let is_old = |id| {
            simulation.seals[&id].time <= cutoff
                || call_times.get(&id).is_some_and(|time| *time <= cutoff)
        };
        let events = simulation
            .history
            .iter_events()
            .filter(|event| event.topic == topic && is_old(event.id));
        let events = events.filter(|event| {
            can_publish(simulation, self.side, event) || is_stored(simulation, self.side, &[event])
        });
        let pairs = events.flat_map(|event| members.iter().map(move |&device| (device, event)));
        let pairs = pairs.filter(|&(device, event)| {
            is_selected(device, event)
                && is_entitled(simulation, device, event)
                && self.is_reachable(device, event)
        });
        pairs.map(|(device, event)| (device, event.id)).collect()
    }

    /// Returns whether `event` is a message that no backlog can have kept from `device` since `cutoff`:
    /// `device` had its key event, a member had the message, and neither has had a backlog.
    fn avoids_backlog(&self, device: usize, event: &Event, cutoff: Duration) -> bool {
        let Self { simulation, members, .. } = self;
        let is_ready = |device: usize, id: Id| {
            simulation.records[device].apply_times.get(&id).is_some_and(|time| *time <= cutoff)
                && !has_backlog_after(simulation, self.side, device, cutoff)
        };
        matches!(event.body, Body::Message { key, .. } if is_ready(device, key))
            && members.iter().any(|&member| is_ready(member, event.id))
    }

    /// Returns whether `device` can get `event` with everything that it needs to apply it.
    fn is_reachable(&self, device: usize, mut event: &'a Event) -> bool {
        let Self { simulation, members, .. } = self;
        let (records, history) = (&simulation.records, &simulation.history);
        let is_saved = !records[device].is_settled(event.id) && self.is_saved(event);
        // A member supplies a message that it cannot read only until relays have it, and from then on
        // as the missing parent of a reply.
        let is_supplied = |&member: &usize| {
            records[member].is_applied(event.id)
                || (records[member].is_settled(event.id)
                    && !simulation.world.relays.iter().any(|relay| has_stored(relay, event)))
        };
        if !is_saved && !members.iter().any(is_supplied) {
            return false;
        }
        while !records[device].is_settled(event.id) {
            let is_available =
                is_saved || members.iter().any(|&member| records[member].is_settled(event.id));
            let Body::Message { key, parent, .. } = event.body else { return is_available };
            let has_secret = |member: usize| {
                history.get_view(key).roster.contains(&records[member].author)
                    || records[member].message_counts.contains_key(&key)
            };
            if !is_available || !is_entitled(simulation, device, event) {
                return is_available;
            }
            if !members.iter().any(|&member| has_secret(member)) {
                return false;
            }
            match parent.and_then(|parent| history.find_event(parent)) {
                Some(parent) => event = parent,
                None => break,
            }
        }
        true
    }

    /// Returns whether `event` is saved, and a relay of the side has it with all its dependencies.
    fn is_saved(&self, event: &Event) -> bool {
        let Self { simulation, side, .. } = self;
        simulation.saved_ids.contains(&event.id)
            && is_stored(simulation, side, &list_required_events(simulation, event.id))
    }
}
