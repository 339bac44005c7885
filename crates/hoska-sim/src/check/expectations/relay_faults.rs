//! How many relays have been faulty since a given time.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::check::reachability::{has_slow_disk, is_refusing_connections};
use crate::scenario::{Node, Step};
use crate::world::{ProcessState, World};

/// When each relay was last faulty.
#[derive(Default)]
pub struct RelayFaults(BTreeMap<usize, Duration>);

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
        self.0.extend(relays.chain(relay).map(|relay| (relay, world.network.now)));
    }

    /// Returns whether at most one relay has been faulty from `start_time` until now.
    pub fn is_tolerated_since(&self, world: &World, start_time: Duration) -> bool {
        let was_faulty = |&relay: &usize| {
            is_faulty(world, relay) || self.0.get(&relay).is_some_and(|&time| time >= start_time)
        };
        (0..world.relays.len()).filter(was_faulty).count() <= 1
    }
}

/// A partition makes every relay faulty for the nodes on its other side.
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
        || network.partition.is_some()
        || network.links.contains_key(&node)
        || relay.misbehavior.is_some()
        || relay.has_discarded
        || relay.is_full
        || has_slow_disk(relay)
        || is_refusing_connections(relay)
}
