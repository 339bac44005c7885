//! Which devices and relays can reach each other well enough for the ten-second promise.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_device::replica::Replica;
use hoska_wire::Topic;
use hoska_wire::placement::{HOME_COUNT, get_partition, rank_relays};

use crate::Simulation;
use crate::model::Id;
use crate::scenario::Node;
use crate::world::ProcessState;

/// A relay with slower commits counts as overloaded.
const MAX_WORKING_COMMIT_DURATION: Duration = Duration::from_millis(200);

/// One side of the partition, or the whole network if there is none.
pub struct Side {
    /// The running, online devices that have space, and know and reach one of `relays`.
    pub devices: Vec<usize>,
    /// The working relays: running, in service and not unreliable.
    pub relays: Vec<usize>,
    /// The running relays that are dishonest, full, overloaded, or cut off from only some nodes.
    pub unreliable_relays: Vec<usize>,
    /// Until this time, `relays` acknowledged events without storing them.
    pub discard_end_time: Option<Duration>,
}

impl Side {
    /// Returns whether a home of `topic` is among the working relays.
    pub fn has_home(&self, simulation: &Simulation, topic: Id) -> bool {
        let world = &simulation.world;
        let mut homes = rank_relays(&world.operator.directory, get_partition(&Topic(topic.0)));
        homes.truncate(HOME_COUNT);
        self.relays.iter().any(|&relay| homes.contains(&world.relays[relay].id))
    }
}

/// Lists the sides on which delivery is promised: those with a working relay.
///
/// A relay that has discarded events still claims to be complete without them. It and the devices
/// that reach it therefore form a further side, on which it need not obtain those events.
pub fn list_sides(simulation: &mut Simulation) -> Vec<Side> {
    let world = &mut simulation.world;
    let listed =
        world.network.partition.as_ref().map_or_else(BTreeSet::new, |(side, _)| side.clone());
    let cut_node = world.network.cut.as_ref().map(|(node, _)| *node);
    let is_unreliable = |index: usize| {
        let relay = &world.relays[index];
        let is_overloaded = (relay.limits.max_connections.is_some()
            && relay.overload_log.has_refused_connection)
            || relay.commit_duration > MAX_WORKING_COMMIT_DURATION
            || world.network.links.contains_key(&Node::Relay(index));
        relay.misbehavior.is_some()
            || relay.is_full
            || is_overloaded
            || cut_node == Some(Node::Relay(index))
    };
    let mut sides = Vec::new();
    for (is_listed, has_discarded) in [(false, false), (true, false), (false, true), (true, true)] {
        let is_present = |node| listed.contains(&node) == is_listed;
        let (unreliable_relays, mut relays): (Vec<_>, Vec<_>) = (0..world.relays.len())
            .filter(|&index| {
                is_present(Node::Relay(index)) && world.relays[index].state == ProcessState::Running
            })
            .partition(|&index| is_unreliable(index));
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
        let discard_end_time = has_discarded.then_some(simulation.discard_end_time);
        sides.push(Side { devices, relays, unreliable_relays, discard_end_time });
    }
    sides
}
