//! Which events of a group are due.

use std::collections::BTreeMap;
use std::time::Duration;

use super::backlog::has_backlog_after;
use super::storage::{can_publish, has_stored, is_stored};
use crate::Simulation;
use crate::check::dependencies::is_entitled;
use crate::check::reachability::Side;
use crate::check::saved::list_required_events;
use crate::model::{Body, Event, EventSet, Id, Notice};

/// What the members of one group on one side have between them.
pub struct Sources<'a> {
    simulation: &'a Simulation,
    side: &'a Side,
    /// The connected devices that are live, except those that lack an invitation.
    members: Vec<usize>,
}

/// Returns the key that `event` names, if it invites `device` to the group `topic`.
fn get_invited_key(event: &Event, device: Id, topic: Id) -> Option<Id> {
    let Body::Notice { recipient, notice: Notice::Invitation { group, key } } = event.body else {
        return None;
    };
    (recipient == device && group == topic).then_some(key)
}

impl<'a> Sources<'a> {
    pub fn new(simulation: &'a Simulation, side: &'a Side, topic: Id) -> Self {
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

    pub fn list_due_events(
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
        let events = events.filter(|event| !self.was_only_at_unreliable_relay(event, cutoff));
        let pairs = events.flat_map(|event| members.iter().map(move |&device| (device, event)));
        let pairs = pairs.filter(|&(device, event)| {
            is_selected(device, event)
                && is_entitled(simulation, device, event)
                && self.is_reachable(device, event)
        });
        pairs.map(|(device, event)| (device, event.id)).collect()
    }

    /// Returns whether `event` is a message that no backlog can have kept from `device` since `cutoff`:
    /// `device` had its key event, a member had the message, and there was no backlog between them.
    pub fn avoids_backlog(&self, device: usize, event: &Event, cutoff: Duration) -> bool {
        let Self { simulation, members, .. } = self;
        let had_applied = |device: usize, id: Id| {
            simulation.records[device].apply_times.get(&id).is_some_and(|time| *time <= cutoff)
        };
        matches!(event.body, Body::Message { key, .. } if had_applied(device, key))
            && members.iter().any(|&member| {
                had_applied(member, event.id)
                    && !has_backlog_after(simulation, self.side, [member, device], cutoff)
            })
    }

    /// Returns whether the members have obtained `event` only after `cutoff`, from an unreliable relay.
    fn was_only_at_unreliable_relay(&self, event: &Event, cutoff: Duration) -> bool {
        let Self { simulation, side, members } = self;
        let start = cutoff.max(simulation.seals[&event.id].time);
        let mut apply_times = members
            .iter()
            .filter_map(|&it| simulation.records[it].apply_times.get(&event.id))
            .peekable();
        let has_event = |relays: &[usize]| {
            relays.iter().any(|&it| has_stored(&simulation.world.relays[it], event))
        };
        apply_times.peek().is_some()
            && apply_times.all(|time| *time > start)
            && has_event(&side.unreliable_relays)
            && !has_event(&side.relays)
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
