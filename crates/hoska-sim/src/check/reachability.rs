//! Which devices and relays can reach each other without a fault between them.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_device::sync::store::SyncStore;

use crate::Simulation;
use crate::scenario::Node;
use crate::world::{ProcessState, RelayNode};

/// A relay with slower commits counts as overloaded.
const MAX_WORKING_COMMIT_DURATION: Duration = Duration::from_millis(200);

/// One side of the partition, or the whole network if there is none.
pub struct Side {
    /// The running, online devices that have space, and know and reach one of `relays`.
    pub devices: Vec<usize>,
    /// The working relays: running, in service, honest, not full, not overloaded and not cut off.
    pub relays: Vec<usize>,
}

/// Returns whether `relay` is overloaded by its disk.
pub fn has_slow_disk(relay: &RelayNode) -> bool {
    relay.commit_duration > MAX_WORKING_COMMIT_DURATION
}

/// Returns whether `relay` has reached its current connection limit.
pub fn is_refusing_connections(relay: &RelayNode) -> bool {
    relay.limits.max_connections.is_some() && !relay.overload_log.refused_devices.is_empty()
}

/// Lists the sides that have a working relay.
///
/// A relay that has discarded events still claims to be complete without them. It and the devices
/// that reach it therefore form a further side.
pub fn list_sides(simulation: &mut Simulation) -> Vec<Side> {
    let world = &mut simulation.world;
    let listed =
        world.network.partition.as_ref().map_or_else(BTreeSet::new, |(side, _)| side.clone());
    let cut_node = world.network.cut.as_ref().map(|(node, _)| *node);
    let is_unreliable = |index: usize| {
        let relay = &world.relays[index];
        let is_overloaded = is_refusing_connections(relay)
            || has_slow_disk(relay)
            || world.network.links.contains_key(&Node::Relay(index));
        relay.misbehavior.is_some()
            || relay.is_full
            || is_overloaded
            || cut_node == Some(Node::Relay(index))
    };
    let mut sides = Vec::new();
    for (is_listed, has_discarded) in [(false, false), (true, false), (false, true), (true, true)] {
        let is_present = |node| listed.contains(&node) == is_listed;
        let mut relays: Vec<_> = (0..world.relays.len())
            .filter(|&index| {
                is_present(Node::Relay(index)) && world.relays[index].state == ProcessState::Running
            })
            .filter(|&index| !is_unreliable(index))
            .collect();
        relays.retain(|&index| world.operator.is_in_service(world.relays[index].id));
        relays.retain(|&index| world.relays[index].has_discarded == has_discarded);
        if relays.is_empty() {
            continue;
        }
        let mut devices = Vec::new();
        for (index, node) in world.devices.iter_mut().enumerate() {
            let is_working =
                node.state == ProcessState::Running && !node.is_offline && !node.disk.is_limited();
            let knows_relay =
                node.engine().get_network().verify_directory().is_ok_and(|directory| {
                    relays.iter().any(|&relay| {
                        directory.find_relay(&world.relays[relay].id).is_some()
                            && world.network.is_reachable(Node::Device(index), Node::Relay(relay))
                    })
                });
            devices.extend(
                (is_present(Node::Device(index)) && is_working && knows_relay).then_some(index),
            );
        }
        sides.push(Side { devices, relays });
    }
    sides
}
