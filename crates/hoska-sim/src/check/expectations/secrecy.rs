//! A saved removal binds a sender that reconnects, and a grant exposes no earlier draft.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_device::sync::store::SyncStore;

use super::calls::{get_author, iter_grants, list_saved_events};
use crate::Simulation;
use crate::Violation;
use crate::check::ensure;
use crate::model::{Author, Body, Event, Id, Log};

#[derive(Default)]
pub struct Reconnections {
    /// The latest one of each device.
    latest: BTreeMap<usize, Reconnection>,
    /// By message, the control events that bind it.
    bindings: BTreeMap<Id, Vec<Id>>,
}

struct Reconnection {
    time: Duration,
    /// The control events that were saved by then, each with those of its replicas that the device
    /// knew.
    saved_events: Vec<(Id, Vec<usize>)>,
}

impl Reconnections {
    /// Returns when `device` last started or came online.
    pub fn find_time(&self, device: usize) -> Option<Duration> {
        self.latest.get(&device).map(|reconnection| reconnection.time)
    }
}

/// Call it when `device`, which is stopped or offline, is about to connect.
pub fn record_reconnection(simulation: &mut Simulation, device: usize) {
    let network = simulation.engine(device).get_network();
    let directory = network.verify_directory().cloned().unwrap_or_default();
    let list_replicas = |id| {
        let relays = simulation.world.relays.iter().enumerate();
        let known_relays = relays.filter(|(_, relay)| directory.find_relay(&relay.id).is_some());
        let indexes = known_relays.map(|(index, _)| index);
        (id, indexes.filter(|&index| simulation.deadlines.is_stored(index, id)).collect())
    };
    let is_control = |&id: &Id| {
        simulation
            .history
            .find_event(id)
            .is_some_and(|event| matches!(event.body, Body::Control(_)))
    };
    let ids = list_saved_events(simulation).into_iter().filter(is_control);
    let (time, saved_events) = (simulation.get_time(), ids.map(list_replicas).collect());
    simulation
        .expectations
        .reconnections
        .latest
        .insert(device, Reconnection { time, saved_events });
}

/// Records which control events bind the message `id`, which `device` has just sealed.
pub fn record_message(simulation: &mut Simulation, device: usize, id: Id) {
    let Simulation { expectations, world, seals, .. } = simulation;
    let reconnection = expectations.reconnections.latest.get(&device);
    let Some(Reconnection { time, saved_events }) =
        reconnection.filter(|_| expectations.exporting_device != Some(device))
    else {
        return;
    };
    let faults = &expectations.relay_faults;
    // In a partition, an event binds the devices that reach a working relay which has it.
    let is_binding = |(id, replicas): &&(Id, Vec<usize>)| {
        let seal_time = seals[id].time;
        let is_source = |&relay: &usize| {
            !faults.was_faulty_since(world, relay, seal_time)
                && faults.was_reachable_since(world, (device, relay), *time)
        };
        faults.is_tolerated_since(world, seal_time)
            && (!faults.was_partitioned_since(world, seal_time) || replicas.iter().any(is_source))
    };
    let ids = saved_events.iter().filter(is_binding).map(|(id, _)| *id).collect();
    expectations.reconnections.bindings.insert(id, ids);
}

/// Checks the messages among `decrypted`, which are all that `reader` can decrypt.
pub fn check_secrecy(
    simulation: &Simulation,
    reader: Author,
    decrypted: &BTreeSet<Id>,
) -> Result<u64, Violation> {
    let Simulation { history, expectations, .. } = simulation;
    let mut check_count = 0;
    for (id, control_ids) in &expectations.reconnections.bindings {
        let Some(message) = history.find_event(*id) else { continue };
        let controls = control_ids.iter().filter_map(|&id| history.find_event(id));
        for control in controls.filter(|control| excludes(simulation, control, message, reader)) {
            ensure!(
                !decrypted.contains(id),
                SavedRemovalBinds,
                "{reader:?} can decrypt {}, whose sender reconnected after this was saved: {}",
                message.describe(),
                control.describe()
            );
            check_count += 1;
        }
    }
    for id in list_earlier_drafts(simulation, reader.user) {
        ensure!(
            !decrypted.contains(&id),
            DraftBeforeGrant,
            "{reader:?} can decrypt {id:?}, which its author wrote before it added that user"
        );
        check_count += 1;
    }
    Ok(check_count)
}

/// Returns whether `control` is for the sender of `message`, and excludes `reader` for good.
pub(super) fn excludes(
    simulation: &Simulation,
    control: &Event,
    message: &Event,
    reader: Author,
) -> bool {
    let (history, body) = (&simulation.history, simulation.history.get_control(control.id));
    let is_removed = || {
        // Only a creator can be a member despite a removal. Its own messages are no secret from it.
        let creator = history.get_control(control.topic).author.user;
        let is_own = [get_author(simulation, message).user, reader.user] == [creator; 2];
        // The user may have revoked the device that has left in its name.
        body.removes(reader.user)
            && !is_own
            && !(body.author.user == reader.user && history.was_ever_cut_off(body.author))
            && iter_grants(history, control.topic, reader.user)
                .all(|grant| body.past.contains(&grant.id))
    };
    let is_revoked_by = |log: &Log| {
        let is_revoked = log.is_revoked(reader.device);
        // A later reset can keep the device, and so can a recovery in the same generation.
        let is_reactivated = |union: &Log| match union.get_generation().cmp(&log.get_generation()) {
            Ordering::Less => false,
            Ordering::Equal if is_revoked => union.is_live(reader.device),
            _ => union.has_link(reader.device),
        };
        log.user == reader.user
            && (is_revoked || log.get_generation() > 0)
            && !history.list_generations(reader.user).iter().any(is_reactivated)
    };
    // An admin may dismiss what a device cannot open, and former members must not stop a group.
    let binds_unopened = || {
        let events = history.list_control_events(control.topic);
        let view = history.evaluate_view(&events);
        !history.is_dismissed(control, &events) && !body.past.iter().any(|&id| view.is_void(id))
    };
    control.topic == message.topic
        && (is_removed() || body.operation.list_logs().into_iter().any(is_revoked_by))
        && (history.has_wrap(control.key.unwrap_or(control.id), get_author(simulation, message))
            || binds_unopened())
}

/// Lists the messages that a device had accepted before it made the only grants of `user`.
fn list_earlier_drafts(simulation: &Simulation, user: Id) -> Vec<Id> {
    let Simulation { history, expectations, records, .. } = simulation;
    let mut ids = Vec::new();
    for (index, send) in simulation.sends.iter().enumerate() {
        let calls = expectations.grant_calls.iter();
        let mut calls =
            calls.filter(|call| call.group == send.group && call.user == user).peekable();
        // A restore from a backup discards the call, and the device then cannot know the order.
        let is_later = calls.peek().is_some()
            && calls.all(|call| {
                call.device == send.device
                    && call.message_indexes.contains(&index)
                    && records[send.device].grant_calls.contains(call)
            });
        if is_later && iter_grants(history, send.group, user).all(|grant| grant.key.is_some()) {
            // A second event is from a copy of the device, which may also have sealed the grant.
            ids.extend(send.events.first().filter(|_| send.events.len() == 1));
        }
    }
    ids
}
