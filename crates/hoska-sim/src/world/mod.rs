//! The simulated machines and their network. Nothing here checks a promise.

mod device;
mod disk;
mod frames;
mod link;
mod network;
mod operator;
mod overload;
mod platform;
mod relay;
mod tamper;
mod vfs;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::BytesMut;
pub use device::{Committed, DeviceNode, Settings};
pub use disk::Disk;
use hoska_device::Error;
use hoska_wire::RelayId;
use hoska_wire::signature::SigningKey;
pub use link::{Link, count_wire_bytes};
use network::{Network, Socket, Timer};
use operator::Operator;
use rand::SeedableRng;
use rand::rngs::StdRng;
pub use relay::RelayNode;
pub use tamper::corrupt_envelope;

use crate::scenario::{CrashKind, Node, Setup};
use crate::trace::{Trace, Verbosity};

/// A node that is always due still lets virtual time advance.
const MIN_RUN_INTERVAL: Duration = Duration::from_micros(200);
/// Input waits up to this long for its node to run, so that nodes see batches of varying size.
const MAX_INPUT_DELAY: Duration = Duration::from_millis(2);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProcessState {
    Running,
    Paused,
    Stopped(CrashKind),
}

pub struct World {
    pub network: Network,
    pub operator: Operator,
    pub devices: Vec<DeviceNode>,
    pub relays: Vec<RelayNode>,
    pub trace: Trace,
    pub setup: Setup,
    relay_ids: Vec<RelayId>,
    /// Incomplete frames, for [`Verbosity::Frames`].
    traced_input: BTreeMap<Socket, BytesMut>,
}

impl World {
    pub fn new(setup: &Setup, verbosity: Verbosity) -> Self {
        let mut rng = StdRng::seed_from_u64(setup.seed);
        let mut world = Self {
            operator: Operator::new(&mut rng),
            network: Network::new(rng),
            devices: Vec::new(),
            relays: Vec::new(),
            trace: Trace::new(verbosity),
            setup: setup.clone(),
            relay_ids: Vec::new(),
            traced_input: BTreeMap::new(),
        };
        world.add_relays(setup.relay_count);
        world
    }

    /// Starts relays with a new directory that lists them.
    pub fn add_relays(&mut self, count: usize) {
        let keys: Vec<_> =
            (0..count).map(|_| SigningKey::generate(&mut self.network.rng)).collect();
        for (index, key) in (self.relays.len()..).zip(&keys) {
            self.operator.add_relay(key.public_key(), index % self.setup.zone_count);
        }
        let topology = self.operator.sign_directory();
        for key in keys {
            let index = self.relays.len();
            let is_untrusted = self.setup.untrusted_relay == Some(index);
            let mut relay = RelayNode::new(index, key, topology.clone(), is_untrusted);
            let delay = self.network.draw_delay(Duration::from_millis(5));
            self.network.delays.insert(Node::Relay(index), delay);
            relay.start(&mut self.network);
            self.relay_ids.push(relay.id);
            self.relays.push(relay);
        }
    }

    /// Starts the device with the next index.
    pub fn add_device(&mut self, mut device: DeviceNode) {
        let delay = self.network.draw_delay(Duration::from_millis(self.setup.max_delay_ms));
        self.network.delays.insert(Node::Device(self.devices.len()), delay);
        device.start(&mut self.network);
        self.devices.push(device);
    }

    /// Returns a directory that no disk of this process has. It exists only in the simulator's VFS.
    pub fn allocate_directory(&self) -> PathBuf {
        static DISK_COUNT: AtomicU64 = AtomicU64::new(0);
        format!("/hoska-sim/{}", DISK_COUNT.fetch_add(1, Ordering::Relaxed)).into()
    }

    pub fn get_state(&self, node: Node) -> ProcessState {
        match node {
            Node::Device(index) => self.devices[index].state,
            Node::Relay(index) => self.relays[index].state,
        }
    }

    /// Runs until a device has run, and returns it with the result of its pending work. Returns
    /// `None` when the clock reaches `limit`.
    pub fn advance(&mut self, limit: Duration) -> Option<(usize, Result<Committed<()>, Error>)> {
        loop {
            match self.network.pop_timer(limit)? {
                Timer::Departure(socket) => self.network.forward_packet(socket),
                Timer::Arrival(socket) => self.deliver_segments(socket),
                Timer::Run(node) if self.get_state(node) != ProcessState::Running => {}
                Timer::Run(Node::Relay(index)) => {
                    for peer in self.relays[index].run(&mut self.network) {
                        self.link_relays(index, peer);
                    }
                }
                Timer::Run(Node::Device(index)) => {
                    return Some((
                        index,
                        self.devices[index].run(&mut self.network, &self.relay_ids),
                    ));
                }
            }
        }
    }

    fn deliver_segments(&mut self, socket: Socket) {
        let node = self.network.get_node(socket);
        if let ProcessState::Paused | ProcessState::Stopped(CrashKind::PowerLoss) =
            self.get_state(node)
        {
            return;
        }
        while let Some(segment) = self.network.receive(socket) {
            self.trace_segment(socket, &segment);
            match node {
                Node::Device(index) => {
                    self.devices[index].receive(socket, segment, self.network.now)
                }
                Node::Relay(index) => {
                    self.relays[index].receive(socket, segment, &self.operator, &mut self.network);
                }
            }
            let time = self.network.now + self.network.draw_delay(MAX_INPUT_DELAY);
            self.network.schedule_run(node, time);
        }
    }

    /// A dial that fails is not reported, because the relay repeats it.
    fn link_relays(&mut self, index: usize, peer_id: RelayId) {
        let Some(peer) = self.relay_ids.iter().position(|id| *id == peer_id) else { return };
        let (initiator, acceptor) = (Node::Relay(index), Node::Relay(peer));
        if self.get_state(acceptor) == ProcessState::Running
            && self.network.is_reachable(initiator, acceptor)
            && self.network.is_reachable(acceptor, initiator)
        {
            let socket = self.network.open_stream(initiator, acceptor);
            self.relays[index].open_link(socket, peer_id, &mut self.network);
            self.relays[peer].open_link(
                socket.get_peer(),
                self.relay_ids[index],
                &mut self.network,
            );
        }
    }
}

/// The kernel closes the sockets of a killed process. A power loss closes nothing.
fn end_streams(sockets: impl Iterator<Item = Socket>, kind: CrashKind, network: &mut Network) {
    for socket in sockets {
        match kind {
            CrashKind::Kill => network.close(socket),
            CrashKind::PowerLoss => network.abandon(socket),
        }
    }
}
