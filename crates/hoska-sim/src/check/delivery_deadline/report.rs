//! Describes late deliveries, and the faults during which they were due.

use std::fmt;
use std::time::Duration;

use hoska_device::model::EventId;
use serde::{Deserialize, Serialize};

use super::{Deadline, Item};
use crate::Simulation;
use crate::model::{Event, Id};
use crate::scenario::{Node, RelayLimits};
use crate::world::{ProcessState, World};

/// The late deliveries of one run.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateDeliveries {
    /// The number of pairs of an event or draft and a device that were late.
    pub count: usize,
    /// How many of those are drafts.
    pub draft_count: usize,
    /// The one with the greatest lateness.
    pub worst: LateDelivery,
}

/// An event that a device did not apply by its deadline, or a draft that it did not seal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LateDelivery {
    /// The index of the device.
    pub recipient: usize,
    /// The event or draft, and its state at the deadline.
    pub description: String,
    /// Since when it had been reachable.
    pub start_time: Duration,
    /// Ten seconds after `start_time`, plus the time for a backlog.
    pub deadline: Duration,
    /// How long it was overdue.
    pub lateness: Duration,
    /// False if a fault or the end of the run came first, so that `lateness` is a lower bound.
    pub is_complete: bool,
    /// The faults of the network, a relay, the recipient or the author that were in force at some
    /// time from `start_time` to `deadline`.
    pub faults: Vec<String>,
}

#[derive(PartialEq)]
pub struct Fault {
    /// `None` for a fault of several nodes.
    pub node: Option<Node>,
    pub description: String,
}

/// Describes `item`, which has just passed `deadline`.
pub fn describe_late_delivery(
    simulation: &mut Simulation,
    device: usize,
    item: Item,
    deadline: Deadline,
) -> LateDelivery {
    let description = match item {
        Item::Draft(index) => format!("the draft of message {index}"),
        Item::Event(id) | Item::ContentKey(id) | Item::ControlKey(id) => {
            let state = simulation.engine(device).get_event_state(EventId(id.0)).ok();
            let roots = simulation.engine(device).list_missing(4).unwrap_or_default();
            let roots: Vec<_> =
                roots.iter().map(|root| (Id(root.event_id.0), root.reason)).collect();
            let event = simulation.history.find_event(id).map(Event::describe).unwrap_or_default();
            format!("{event} in state {state:?}, missing {roots:?}")
        }
    };
    let periods = simulation.deadlines.faults.iter_from(deadline.start_time);
    let author = match item {
        Item::Event(id) => simulation.history.find_event(id).map(|event| event.device),
        _ => None,
    };
    let is_involved = |fault: &Fault| match fault.node {
        // A fork has the ID of an earlier device, and is always offline.
        Some(Node::Device(index)) => {
            let mut devices = simulation.records.iter().map(|record| Some(record.author.device));
            index == device || devices.position(|id| id == author) == Some(index)
        }
        _ => true,
    };
    let periods =
        periods.filter(|period| period.start_time <= deadline.time && is_involved(&period.value));
    LateDelivery {
        recipient: device,
        description,
        start_time: deadline.start_time,
        deadline: deadline.time,
        lateness: Duration::ZERO,
        is_complete: false,
        faults: periods.map(|period| period.value.description.clone()).collect(),
    }
}

/// Lists the faults that are in force. Equal quotas count as one, since they are one configuration.
pub fn list_faults(world: &World) -> Vec<Fault> {
    let network = &world.network;
    let mut shared_faults = Vec::new();
    shared_faults
        .extend(network.partition.iter().map(|partition| format!("Partition{partition:?}")));
    shared_faults.extend(network.cut.iter().map(|cut| format!("CutLinks{cut:?}")));
    let mut faults = Vec::new();
    let mut add_fault = |node: Node, is_in_force: bool, text: fmt::Arguments| {
        faults.extend(
            is_in_force
                .then(|| Fault { node: Some(node), description: format!("{node:?} {text}") }),
        );
    };
    for (&node, link) in &network.links {
        let rates = [&link.downlink, &link.uplink].map(|direction| direction.bytes_per_second);
        add_fault(node, true, format_args!("limited to {}/{} B/s", rates[0], rates[1]));
    }
    for (index, device) in world.devices.iter().enumerate() {
        let (node, state) = (Node::Device(index), device.state);
        add_fault(node, state != ProcessState::Running, format_args!("{state:?}"));
        add_fault(node, device.is_offline, format_args!("offline"));
        add_fault(node, device.disk.is_limited(), format_args!("full"));
    }
    let mut quotas = Vec::new();
    for (index, relay) in world.relays.iter().enumerate() {
        if world.operator.directory.find_relay(&relay.id).is_none() {
            continue;
        }
        let (node, state, duration) = (Node::Relay(index), relay.state, relay.commit_duration);
        add_fault(node, state != ProcessState::Running, format_args!("{state:?}"));
        add_fault(node, relay.is_full, format_args!("full"));
        add_fault(node, !duration.is_zero(), format_args!("commits in {duration:?}"));
        if let Some(misbehavior) = relay.misbehavior {
            add_fault(node, true, format_args!("dishonest: {misbehavior:?}"));
        }
        let RelayLimits { max_connections, publish_bytes_per_second } = relay.limits;
        if let Some(count) = max_connections {
            add_fault(node, true, format_args!("accepts {count} connections"));
        }
        quotas.extend(publish_bytes_per_second.filter(|rate| !quotas.contains(rate)));
    }
    shared_faults.extend(quotas.iter().map(|rate| format!("publish quota of {rate} B/s")));
    faults.extend(shared_faults.into_iter().map(|description| Fault { node: None, description }));
    faults
}

impl fmt::Display for LateDeliveries {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let LateDelivery { recipient, description, start_time, deadline, lateness, faults, .. } =
            &self.worst;
        let bound = if self.worst.is_complete { "" } else { "at least " };
        write!(
            formatter,
            "device {recipient} is {bound}{lateness:.1?} late for {description}; reachable at \
             {start_time:.1?}, due at {deadline:.1?}; faults: {faults:?}; late deliveries: {}",
            self.count
        )
    }
}
