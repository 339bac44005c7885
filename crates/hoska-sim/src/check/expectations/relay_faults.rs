//! How many relays have been faulty since a given time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::check::reachability::{has_slow_disk, is_refusing_connections};
use crate::scenario::{Node, Step};
use crate::world::{ProcessState, World};

#[derive(Default)]
pub struct RelayFaults {
    /// When each relay was last faulty.
    fault_times: BTreeMap<usize, Duration>,
    /// When each relay was last dishonest, or lost data.
    untrusted_times: BTreeMap<usize, Duration>,
    /// When a partition was last in force.
    partition_time: Option<Duration>,
    /// When a device and a relay last failed to reach each other.
    separation_times: BTreeMap<(usize, usize), Duration>,
}

impl RelayFaults {
    pub fn record_step(&mut self, world: &World, step: &Step) {
        let relay = match *step {
            Step::WipeRelay(relay)
            | Step::CorruptLog(relay)
            | Step::SetRelayLimits(relay, _)
            | Step::RemoveRelay(relay)
            | Step::RollBack(Node::Relay(relay))
            | Step::ResetConnections(Node::Relay(relay)) => Some(relay),
            _ => None,
        };
        let relays = (0..world.relays.len()).filter(|&index| is_faulty(world, index));
        let now = world.network.now;
        self.fault_times.extend(relays.chain(relay).map(|relay| (relay, now)));
        let has_lost_data =
            matches!(step, Step::WipeRelay(_) | Step::CorruptLog(_) | Step::RollBack(_));
        let untrusted = (0..world.relays.len()).filter(|&index| is_dishonest(world, index));
        self.untrusted_times
            .extend(untrusted.chain(relay.filter(|_| has_lost_data)).map(|relay| (relay, now)));
        self.partition_time = world.network.partition.as_ref().map(|_| now).or(self.partition_time);
        for device in 0..world.devices.len() {
            let relays = (0..world.relays.len()).filter(|&it| is_separated(world, device, it));
            self.separation_times.extend(relays.map(|relay| ((device, relay), now)));
        }
    }

    /// Returns whether at most one relay has been faulty from `start_time` until now.
    pub fn is_tolerated_since(&self, world: &World, start_time: Duration) -> bool {
        let relays = 0..world.relays.len();
        relays.filter(|&relay| self.was_faulty_since(world, relay, start_time)).count() <= 1
    }

    /// Returns whether every read quorum has met every write quorum in an honest relay with its data
    /// since `start_time`. Outages do not matter for that, except among three relays.
    pub fn has_quorums_since(&self, world: &World, start_time: Duration) -> bool {
        let is_untrusted = |&relay: &usize| {
            is_dishonest(world, relay) || self.untrusted_times.get(&relay) >= Some(&start_time)
        };
        let relay_count = world.setup.relay_count.min(world.operator.count_relays_in_service());
        (0..world.relays.len()).filter(is_untrusted).count() <= usize::from(relay_count > 3)
    }

    pub fn was_faulty_since(&self, world: &World, relay: usize, start_time: Duration) -> bool {
        is_faulty(world, relay) || self.fault_times.get(&relay) >= Some(&start_time)
    }

    pub fn was_partitioned_since(&self, world: &World, start_time: Duration) -> bool {
        world.network.partition.is_some() || self.partition_time >= Some(start_time)
    }

    /// Returns whether `device` and `relay` have reached each other from `start_time` until now.
    pub fn was_reachable_since(
        &self,
        world: &World,
        (device, relay): (usize, usize),
        start_time: Duration,
    ) -> bool {
        !is_separated(world, device, relay)
            && self.separation_times.get(&(device, relay)) < Some(&start_time)
    }
}

fn is_separated(world: &World, device: usize, relay: usize) -> bool {
    let (device, relay) = (Node::Device(device), Node::Relay(relay));
    !world.network.is_reachable(device, relay) || !world.network.is_reachable(relay, device)
}

fn is_faulty(world: &World, index: usize) -> bool {
    let (relay, node, network) = (&world.relays[index], Node::Relay(index), &world.network);
    let is_cut_off = network.cut.as_ref().is_some_and(|(cut_node, peers)| match cut_node {
        Node::Relay(_) => *cut_node == node,
        Node::Device(_) => peers.contains(&node),
    });
    let is_stopped = relay.state != ProcessState::Running
        && world.operator.directory.find_relay(&relay.id).is_some();
    is_stopped
        || is_cut_off
        || network.links.contains_key(&node)
        || is_dishonest(world, index)
        || relay.is_full
        || has_slow_disk(relay)
        || is_refusing_connections(relay)
}

fn is_dishonest(world: &World, index: usize) -> bool {
    world.relays[index].misbehavior.is_some() || world.relays[index].has_discarded
}
