//! Which devices and relays can reach each other well enough for the ten-second promise.

use std::collections::BTreeSet;

use hoska_device::replica::Replica;

use crate::Simulation;
use crate::scenario::Node;
use crate::world::ProcessState;

/// One side of the partition, or the whole network if there is none.
pub struct Side {
    /// The running, online devices that have space, and know and reach one of `relays`.
    pub devices: Vec<usize>,
    /// The running, honest relays that are in service and have space.
    pub relays: Vec<usize>,
    /// Whether at most one relay of the directory is faulty or on the other side.
    pub has_homes: bool,
}

/// Lists the sides on which delivery is promised: those with a working relay and no unreliable
/// one, and those on which an unreliable relay is the only one that does not work. A relay is
/// unreliable if it is dishonest, full, or cut off from some nodes and not from others.
pub fn list_sides(simulation: &mut Simulation) -> Vec<Side> {
    let world = &mut simulation.world;
    let listed =
        world.network.partition.as_ref().map_or_else(BTreeSet::new, |(side, _)| side.clone());
    let cut_node = world.network.cut.as_ref().map(|(node, _)| *node);
    let is_unreliable = |index: usize| {
        let relay = &world.relays[index];
        relay.misbehavior.is_some() || relay.is_full || cut_node == Some(Node::Relay(index))
    };
    let mut sides = Vec::new();
    for is_listed in [false, true] {
        let is_present = |node| listed.contains(&node) == is_listed;
        let (unreliable, mut relays): (Vec<_>, Vec<_>) = (0..world.relays.len())
            .filter(|&index| {
                is_present(Node::Relay(index)) && world.relays[index].state == ProcessState::Running
            })
            .partition(|&index| is_unreliable(index));
        let has_homes = relays.len() + 1 >= world.operator.directory.relays.len();
        relays.retain(|&index| world.operator.is_in_service(world.relays[index].id));
        if relays.is_empty() || !(unreliable.is_empty() || has_homes) {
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
        sides.push(Side { devices, relays, has_homes });
    }
    sides
}
