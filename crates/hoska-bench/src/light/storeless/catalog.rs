//! The events of a node's groups, which its storeless clients share instead of storing them.

use std::collections::{HashMap, HashSet};

use hoska_wire::{Envelope, ShortId};
use rayon::prelude::*;

use crate::light::workload::Workload;
use crate::schedule::{DeviceIndex, GroupIndex, SendIndex};

/// A group, and an index into [`Catalog::list_events`].
pub type EventLocation = (GroupIndex, usize);

pub struct Event {
    pub envelope: Envelope,
    /// `None` for a control event.
    pub send: Option<SendIndex>,
}

pub struct Catalog {
    /// By the index of the group.
    events: Vec<Vec<Event>>,
    locations: HashMap<ShortId, EventLocation>,
}

impl Catalog {
    /// Builds the events of the groups that any of `devices` is in.
    pub fn new(workload: &Workload, devices: &[DeviceIndex]) -> Self {
        let memberships = devices.iter().flat_map(|&it| workload.schedule.list_memberships(it));
        let local_groups: HashSet<_> = memberships.map(|membership| membership.group).collect();
        let build_events = |group: GroupIndex| {
            if !local_groups.contains(&group) {
                return Vec::new();
            }
            let control_events = workload.list_control_events(group).iter();
            let sends = workload.schedule.get_group(group).sends.iter();
            (control_events.map(|envelope| Event { envelope: envelope.clone(), send: None }))
                .chain(
                    sends.map(|&it| Event { envelope: workload.build_message(it), send: Some(it) }),
                )
                .collect()
        };
        let groups = 0..workload.schedule.groups.len() as GroupIndex;
        let events: Vec<Vec<_>> = groups.into_par_iter().map(build_events).collect();
        let locations = (0..).zip(&events).flat_map(|(group, events)| {
            let ids = events.iter().map(|event| event.envelope.id().to_short());
            ids.enumerate().map(move |(index, id)| (id, (group, index)))
        });
        Self { locations: locations.collect(), events }
    }

    /// Lists a group's control events, then its messages.
    pub fn list_events(&self, group: GroupIndex) -> &[Event] {
        &self.events[group as usize]
    }

    pub fn find_location(&self, id: ShortId) -> Option<EventLocation> {
        self.locations.get(&id).copied()
    }

    pub fn get_event(&self, (group, index): EventLocation) -> &Event {
        &self.list_events(group)[index]
    }
}
