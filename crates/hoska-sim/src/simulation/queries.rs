//! What tests and the generator can ask about a simulation.

use std::rc::Rc;
use std::time::Duration;

use hoska_device::model::{GroupId, Operation};
use hoska_device::sync::Connectivity;
use hoska_device::{Engine, Error};
use hoska_wire::{Envelope, EventId, Topic, placement};

use super::Simulation;
use crate::check;
use crate::model::{Id, View};
use crate::world::ProcessState;

impl Simulation {
    /// Returns the virtual time since the start.
    pub fn get_time(&self) -> Duration {
        self.world.network.now
    }

    /// Returns a device's engine, for queries.
    pub fn engine(&mut self, device: usize) -> &mut Engine {
        self.world.devices[device].engine()
    }

    /// Returns the state of a device's connections.
    pub fn get_connectivity(&self, device: usize) -> Connectivity {
        self.world.devices[device].get_connectivity()
    }

    /// Returns how many requests and connections of a device were refused with `Overloaded`.
    pub fn count_overload_refusals(&self, device: usize) -> u64 {
        self.world.relays.iter().filter_map(|it| it.overload_log.refusal_counts.get(&device)).sum()
    }

    /// Returns the number of `Skipped` frames that relays have sent to a device.
    pub fn count_resyncs(&self, device: usize) -> u64 {
        self.world.relays.iter().filter_map(|it| it.overload_log.resync_counts.get(&device)).sum()
    }

    /// Returns the most bytes that a relay has queued for one device while a socket was full.
    pub fn get_max_queue_length(&self) -> usize {
        self.world.relays.iter().map(|it| it.overload_log.max_queue_length).max().unwrap_or(0)
    }

    /// Returns the index of the relay to which a device is connected as its edge.
    pub fn find_edge(&self, device: usize) -> Option<usize> {
        let edge = self.get_connectivity(device).edge?;
        self.world.relays.iter().position(|relay| relay.id == edge)
    }

    /// Returns the relays in the order in which they store a group: primary replicas, then fallback
    /// replicas.
    pub fn rank_relays(&self, group: usize) -> Vec<usize> {
        let partition = placement::get_partition(&self.get_group_id(group));
        let ids = placement::rank_relays(&self.world.operator.directory, partition);
        ids.iter()
            .filter_map(|id| self.world.relays.iter().position(|relay| relay.id == *id))
            .collect()
    }

    /// Returns the ID of a group.
    pub fn get_group_id(&self, group: usize) -> GroupId {
        Topic(self.groups[group].0)
    }

    /// Returns the first event that carries a message, once there is one.
    pub fn find_message_id(&self, message: usize) -> Option<EventId> {
        self.sends.get(message)?.events.first().map(|id| EventId(id.0))
    }

    /// Returns the time from the send of a message until `device` applied it, once it has.
    pub fn find_latency(&self, device: usize, message: usize) -> Option<Duration> {
        let call = self.sends.get(message)?;
        self.records[device].apply_times.get(call.events.first()?)?.checked_sub(call.time)
    }

    /// Returns what a member can make of another's message: its body and signature in a new event.
    pub fn reencrypt_message(&self, message: usize) -> Option<Envelope> {
        let bytes = self.history.reencrypt_message(*self.sends.get(message)?.events.first()?)?;
        Envelope::parse(bytes.into()).ok()
    }

    /// Returns the operation of a message, unless the send was refused.
    pub fn find_operation(&mut self, message: usize) -> Option<Operation> {
        let device = self.sends.get(message)?.device;
        let (id, _) = *self.records[device].operations.get(&message)?;
        self.engine(device).get_operation(id).ok()
    }

    /// Returns the number of messages that devices have tried to send.
    pub fn count_messages(&self) -> usize {
        self.sends.len()
    }

    /// Opens a device's store once more, as a second process would.
    pub fn open_second_engine(&self, device: usize) -> Result<Engine, Error> {
        let node = &self.world.devices[device];
        Engine::open(node.disk.directory(), node.settings.build_environment(rand::make_rng()))
    }

    /// Returns whether a device is neither stopped nor paused.
    pub fn is_running(&self, device: usize) -> bool {
        self.world.devices.get(device).is_some_and(|node| node.state == ProcessState::Running)
    }

    /// Returns whether a relay's log has a message.
    pub fn is_stored(&self, message: usize, relay: usize) -> bool {
        let event = self.find_message_id(message).and_then(|id| self.history.find_event(Id(id.0)));
        event.is_some_and(|event| {
            check::saved::contains_event(&self.world.relays[relay].read_log(), event)
        })
    }

    /// Returns what the model makes of the control events that a device has applied.
    pub(crate) fn find_view(&self, device: usize, group: usize) -> Option<Rc<View>> {
        let events = self.records.get(device)?.control_events.get(self.groups.get(group)?)?;
        Some(self.history.evaluate_view(events))
    }

    /// Lists the messages of a group to which a device can reply.
    pub(crate) fn list_settled_messages(&self, device: usize, group: usize) -> Vec<usize> {
        let is_settled = |id: &Id| self.records[device].is_settled(*id);
        let calls =
            self.sends.iter().enumerate().filter(|(_, call)| call.group == self.groups[group]);
        calls
            .filter(|(_, call)| call.events.first().is_some_and(is_settled))
            .map(|(index, _)| index)
            .collect()
    }

    pub(crate) fn iter_running_devices(&self) -> impl Iterator<Item = usize> {
        (0..self.records.len()).filter(|&device| self.is_running(device))
    }
}
