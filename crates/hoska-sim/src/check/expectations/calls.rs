//! The calls by which users admit and exclude others.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use crate::Simulation;
use crate::check::saved::contains_event;
use crate::model::{Author, Body, Event, History, Id};

/// A removal, leave, demotion, revocation or reset.
pub struct Exclusion {
    pub kind: ExclusionKind,
    /// The index of the calling device.
    pub device: usize,
    pub user: Id,
    pub time: Duration,
    /// The group events that were saved when the call began.
    pub saved_ids: BTreeSet<Id>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ExclusionKind {
    /// A removal, leave or demotion in this group.
    Group(Id),
    /// A revocation or reset, which applies in every group.
    Devices,
}

/// A call that adds `user` to `group`.
#[derive(Clone, PartialEq, Eq)]
pub struct GrantCall {
    pub device: usize,
    pub group: Id,
    pub user: Id,
    /// The messages that the device had accepted before.
    pub message_indexes: BTreeSet<usize>,
}

impl Exclusion {
    /// Describes a call that begins now.
    pub fn new(simulation: &Simulation, kind: ExclusionKind, device: usize, user: Id) -> Self {
        let (time, saved_ids) = (simulation.get_time(), list_saved_events(simulation));
        Self { kind, device, user, time, saved_ids }
    }

    /// Returns whether the call may have excluded `author` from `topic`. A revocation also excludes
    /// the devices that its target links afterwards.
    pub(super) fn affects(&self, history: &History, topic: Id, author: Author) -> bool {
        self.user == author.user
            && match self.kind {
                ExclusionKind::Group(group) => group == topic,
                ExclusionKind::Devices => history.was_ever_cut_off(author),
            }
    }
}

/// Lists the group events that are in two relays' logs, or that a device has reported as saved.
pub(super) fn list_saved_events(simulation: &Simulation) -> BTreeSet<Id> {
    let relays = simulation.world.relays.iter();
    let logs = Vec::from_iter(relays.map(|relay| (relay.read_log(), &relay.damaged_ids)));
    let is_saved = |event: &&Event| {
        let replicas = logs.iter().filter(|(log, damaged_ids)| {
            !damaged_ids.contains(&event.id) && contains_event(log, event)
        });
        simulation.saved_ids.contains(&event.id) || replicas.count() >= SAVED_RECEIPT_COUNT
    };
    let events = simulation.history.iter_events();
    let events = events.filter(|event| !matches!(event.body, Body::Notice { .. }));
    events.filter(is_saved).map(|event| event.id).collect()
}

/// Returns the user and device that have sealed `event`.
pub(super) fn get_author(simulation: &Simulation, event: &Event) -> Author {
    let mut authors = simulation.records.iter().map(|record| record.author);
    authors.find(|author| author.device == event.device).expect("every event has a known author")
}

/// Iterates over the create and grant events that name `user` in `topic`.
pub(super) fn iter_grants(history: &History, topic: Id, user: Id) -> impl Iterator<Item = &Event> {
    history.iter_events().filter(move |event| {
        event.topic == topic
            && matches!(&event.body, Body::Control(control)
                if control.grants(user))
    })
}
