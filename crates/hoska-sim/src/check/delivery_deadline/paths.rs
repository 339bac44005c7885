//! The paths on which an event can physically reach a device, whichever the product chooses.

use std::time::Duration;

use hoska_device::sync::store::SyncStore;

use super::start_times::StartTimes;
use crate::scenario::Node;
use crate::world::{ProcessState, World};

/// What paths consist of.
#[derive(Default)]
pub struct Topology {
    /// The pairs of a node and a relay that can exchange frames.
    connections: StartTimes<(Node, usize)>,
    /// The relays that store new events.
    writable_relays: StartTimes<usize>,
}

#[derive(Clone, Debug)]
pub struct Path {
    /// Every part of the path has worked since this time.
    pub start_time: Duration,
    /// The source, then the relays that forward or store the event. The recipient is not listed.
    pub nodes: Vec<Node>,
    /// The relay that stores the event.
    pub replica: usize,
}

impl Topology {
    /// Returns whether anything has changed.
    pub fn update(&mut self, world: &mut World) -> bool {
        let mut relays = Vec::from_iter(0..world.relays.len());
        relays.retain(|&index| {
            let relay = &world.relays[index];
            relay.state == ProcessState::Running && relay.misbehavior.is_none()
        });
        let devices = (0..world.devices.len()).map(Node::Device);
        let mut connections = Vec::new();
        for node in devices.chain(relays.iter().copied().map(Node::Relay)) {
            let pairs = relays.iter().map(|&relay| (node, relay));
            connections.extend(pairs.filter(|&pair| self.can_connect(world, pair)));
        }
        relays.retain(|&index| {
            !world.relays[index].is_full && world.operator.is_in_service(world.relays[index].id)
        });
        let now = world.network.now;
        self.connections.update(connections, now) | self.writable_relays.update(relays, now)
    }

    /// Restarts the paths through `node`, which has lost its connections.
    pub fn interrupt(&mut self, node: Node) {
        self.connections.interrupt(|&(peer, relay)| peer == node || Node::Relay(relay) == node);
    }

    /// Lists the paths from each relay to `device`: direct, or through one other relay.
    pub fn list_relay_paths(&self, device: usize, relay_count: usize) -> Vec<Path> {
        let get_start_time = |node, relay| self.connections.get(&(node, relay));
        let mut paths = Vec::new();
        for replica in 0..relay_count {
            let direct_time = get_start_time(Node::Device(device), replica);
            let source = Node::Relay(replica);
            paths.extend(direct_time.map(|start_time| Path {
                start_time,
                nodes: vec![source],
                replica,
            }));
            paths.extend((0..relay_count).filter_map(|edge| {
                let start_time =
                    get_start_time(Node::Device(device), edge)?.max(get_start_time(source, edge)?);
                // A detour has every bottleneck of the direct path, so only its age can matter.
                let is_useful = direct_time.is_none_or(|time| start_time < time);
                is_useful.then(|| Path {
                    start_time,
                    nodes: vec![source, Node::Relay(edge)],
                    replica,
                })
            }));
        }
        paths
    }

    /// Lists the paths from `source` through a relay that stores the event. The slices are the
    /// results of [`Self::list_relay_paths`] for `source` and for the recipient.
    pub fn list_device_paths(
        &self,
        source: usize,
        uploads: &[Path],
        downloads: &[Path],
    ) -> Vec<Path> {
        let mut paths = Vec::new();
        for upload in uploads {
            let Some(writable_time) = self.writable_relays.get(&upload.replica) else { continue };
            for download in downloads.iter().filter(|path| path.replica == upload.replica) {
                let mut nodes = vec![Node::Device(source)];
                nodes.extend(upload.nodes[1..].iter().chain(&download.nodes));
                let start_time = writable_time.max(upload.start_time).max(download.start_time);
                paths.push(Path { start_time, nodes, replica: upload.replica });
            }
        }
        paths
    }

    fn can_connect(&self, world: &mut World, (node, relay): (Node, usize)) -> bool {
        let (network, peer) = (&world.network, Node::Relay(relay));
        if node == peer || !network.is_reachable(node, peer) || !network.is_reachable(peer, node) {
            return false;
        }
        let Node::Device(device) = node else { return true };
        let relay_node = &world.relays[relay];
        let is_refused = relay_node.limits.max_connections.is_some()
            && relay_node.overload_log.refused_devices.contains(&device);
        let device = &mut world.devices[device];
        let is_working =
            device.state == ProcessState::Running && !device.is_offline && !device.disk.is_full();
        // Verifying a directory is slow, and only a relay that was added later can be unknown.
        is_working
            && world.operator.is_in_service(relay_node.id)
            && !is_refused
            && (relay < world.setup.relay_count
                || self.connections.get(&(node, relay)).is_some()
                || (device.engine().get_network().verify_directory())
                    .is_ok_and(|directory| directory.find_relay(&relay_node.id).is_some()))
    }
}
