//! A saved removal binds a sender that reconnects, and a grant exposes no earlier draft.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use super::calls::{get_author, iter_grants, list_saved_events};
use crate::Simulation;
use crate::Violation;
use crate::check::ensure;
use crate::model::{Author, Body, Event, Id, Log};

#[derive(Default)]
pub struct Reconnections {
    /// By device, the control events that were saved when it last reconnected.
    saved_ids: BTreeMap<usize, Vec<Id>>,
    /// By message, the control events that bind it.
    bindings: BTreeMap<Id, Vec<Id>>,
}

/// Call it when `device`, which is stopped or offline, is about to connect.
pub fn record_reconnection(simulation: &mut Simulation, device: usize) {
    let is_control = |&id: &Id| {
        simulation
            .history
            .find_event(id)
            .is_some_and(|event| matches!(event.body, Body::Control(_)))
    };
    let ids = list_saved_events(simulation).into_iter().filter(is_control).collect();
    simulation.expectations.reconnections.saved_ids.insert(device, ids);
}

/// Records which control events bind the message `id`, which `device` has just sealed.
pub fn record_message(simulation: &mut Simulation, device: usize, id: Id) {
    let Simulation { expectations, world, seals, .. } = simulation;
    let saved_ids = expectations.reconnections.saved_ids.get(&device);
    let Some(saved_ids) = saved_ids.filter(|_| expectations.exporting_device != Some(device))
    else {
        return;
    };
    let is_binding = |id: &Id| expectations.relay_faults.is_tolerated_since(world, seals[id].time);
    let ids = saved_ids.iter().copied().filter(is_binding).collect();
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
fn excludes(simulation: &Simulation, control: &Event, message: &Event, reader: Author) -> bool {
    let (history, body) = (&simulation.history, simulation.history.get_control(control.id));
    let is_removed = || {
        // The user may have revoked the device that has left in its name.
        body.removes(reader.user)
            && !(body.author.user == reader.user && history.was_ever_cut_off(body.author))
            && iter_grants(history, control.topic, reader.user)
                .all(|grant| body.past.contains(&grant.id))
    };
    let is_revoked_by = |log: &Log| {
        let is_revoked = log.is_revoked(reader.device);
        // A later reset can keep the device, and so can a recovery in the same generation.
        let is_revived = |union: &Log| match union.get_generation().cmp(&log.get_generation()) {
            Ordering::Less => false,
            Ordering::Equal if is_revoked => union.is_live(reader.device),
            _ => union.has_link(reader.device),
        };
        log.user == reader.user
            && (is_revoked || log.get_generation() > 0)
            && !history.list_generations(reader.user).iter().any(is_revived)
    };
    control.topic == message.topic
        && (is_removed() || body.operation.list_logs().into_iter().any(is_revoked_by))
        && history.has_wrap(control.key.unwrap_or(control.id), get_author(simulation, message))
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
