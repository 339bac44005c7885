//! A relay's machine: the production relay core on storage in memory.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use hoska_relay::storage::{MemoryStorage, Storage};
use hoska_relay::{Action, Connection, Limits, OutputState, Relay, RelayOptions, Topology};
use hoska_wire::signature::SigningKey;
use hoska_wire::{EventId, RelayId};
use rand::RngExt;

use super::network::{Network, Segment, Socket};
use super::operator::Operator;
use super::overload::OverloadLog;
use super::tamper::{Proxy, Tamperer};
use super::{MIN_RUN_INTERVAL, ProcessState};
use crate::model::Id;
use crate::scenario::{CrashKind, Misbehavior, Node, RelayLimits};

pub struct RelayNode {
    pub id: RelayId,
    pub state: ProcessState,
    pub storage: Arc<MemoryStorage>,
    pub backup: Option<MemoryStorage>,
    pub is_full: bool,
    /// The events that a fault has ever removed from its log, or damaged there.
    pub damaged_ids: BTreeSet<Id>,
    /// Whether it has ever signed receipts without storing the events.
    pub has_discarded: bool,
    /// When a commit last failed and stopped the relay.
    pub failure_time: Option<Duration>,
    /// Whether the relay is the one that may misbehave. Only its connections have proxies.
    pub is_untrusted: bool,
    pub misbehavior: Option<Misbehavior>,
    pub forged_ids: BTreeSet<EventId>,
    pub limits: RelayLimits,
    pub commit_duration: Duration,
    pub overload_log: OverloadLog,
    node: Node,
    options: RelayOptions,
    is_discarding: Arc<AtomicBool>,
    process: Option<Process>,
}

struct Process {
    relay: Relay,
    connections: BTreeMap<Socket, Connection>,
    sockets: BTreeMap<Connection, Socket>,
    proxies: BTreeMap<Socket, Proxy>,
    /// The connections whose output waits for a full socket.
    blocked_connections: BTreeSet<Connection>,
}

impl RelayNode {
    pub fn new(index: usize, key: SigningKey, topology: Arc<Topology>, is_untrusted: bool) -> Self {
        let is_discarding = Arc::new(AtomicBool::new(false));
        Self {
            id: key.public_key(),
            state: ProcessState::Stopped(CrashKind::Kill),
            storage: Arc::default(),
            backup: None,
            is_full: false,
            damaged_ids: BTreeSet::new(),
            has_discarded: false,
            failure_time: None,
            is_untrusted,
            misbehavior: None,
            forged_ids: BTreeSet::new(),
            limits: RelayLimits::default(),
            commit_duration: Duration::ZERO,
            overload_log: OverloadLog::default(),
            node: Node::Relay(index),
            options: RelayOptions { key, topology, limits: build_limits(RelayLimits::default()) },
            is_discarding,
            process: None,
        }
    }

    pub fn get_core(&self) -> Option<&Relay> {
        self.process.as_ref().map(|process| &process.relay)
    }

    pub fn read_log(&self) -> Bytes {
        self.storage.read_log(0, self.storage.get_log_length() as usize).unwrap_or_default()
    }

    pub fn set_misbehavior(&mut self, misbehavior: Option<Misbehavior>) {
        self.misbehavior = misbehavior;
        self.has_discarded |= misbehavior == Some(Misbehavior::Discard);
        self.is_discarding.store(misbehavior == Some(Misbehavior::Discard), Ordering::Relaxed);
    }

    /// Leaves `free_bytes` of space, or lifts the limit.
    pub fn set_free_space(&mut self, free_bytes: Option<u64>) {
        self.is_full = free_bytes.is_some();
        self.storage.set_capacity(free_bytes.map(|bytes| self.storage.get_log_length() + bytes));
    }

    /// Changes the configuration, and restarts the relay if it is running.
    pub fn set_limits(&mut self, limits: RelayLimits, network: &mut Network) {
        (self.limits, self.options.limits) = (limits, build_limits(limits));
        self.overload_log.refused_devices.clear();
        let was_running = self.state == ProcessState::Running;
        self.crash(CrashKind::Kill, network);
        if was_running {
            self.start(network);
        }
    }

    /// Hands the relay a directory, as the operator does by replacing its file.
    pub fn set_topology(&mut self, topology: &Arc<Topology>, now: Duration) {
        match &mut self.process {
            Some(process) => process.relay.publish_directory(topology.signed().clone(), now),
            None => self.options.topology = topology.clone(),
        }
    }

    pub fn start(&mut self, network: &mut Network) {
        self.state = ProcessState::Running;
        if self.process.is_none() {
            let relay = Relay::start(self.options.clone(), self.storage.clone(), network.now);
            let mut relay = relay.expect("a relay starts on any log");
            let is_discarding = self.is_discarding.clone();
            relay.set_omission_filter(move |_| is_discarding.load(Ordering::Relaxed));
            let (connections, sockets, proxies, blocked_connections) = Default::default();
            self.process =
                Some(Process { relay, connections, sockets, proxies, blocked_connections });
        }
        network.schedule_run(self.node, network.now);
    }

    pub fn crash(&mut self, kind: CrashKind, network: &mut Network) {
        let Some(process) = self.process.take() else { return };
        self.options.topology = process.relay.topology().clone();
        self.state = ProcessState::Stopped(kind);
        super::end_streams(process.connections.into_keys(), kind, network);
        self.storage.lose_unsynced_writes(network.rng.random_range(0..8));
    }

    /// Accepts the relay `peer` at `socket`.
    pub fn open_link(&mut self, socket: Socket, peer: RelayId, network: &mut Network) {
        if let Some(process) = &mut self.process {
            let connection = process.relay.open_link(peer, network.now);
            process.add_connection(socket, connection);
            network.schedule_run(self.node, network.now);
        }
    }

    pub fn receive(
        &mut self,
        socket: Socket,
        segment: Segment,
        operator: &Operator,
        network: &mut Network,
    ) {
        let Some(process) = &mut self.process else { return network.close(socket) };
        match (segment, process.connections.get(&socket).copied()) {
            (Segment::Connect, _) => {
                let Node::Device(device) = network.get_node(socket.get_peer()) else { return };
                let connection =
                    process.relay.open_device(operator.client_keys[device], network.now);
                process.add_connection(socket, connection);
                process.proxies.extend(self.is_untrusted.then(|| (socket, Proxy::default())));
                network.send(socket, Segment::Accept);
            }
            (Segment::Data(mut bytes), Some(connection)) => {
                if let Some(proxy) = process.proxies.get_mut(&socket) {
                    bytes = proxy.rewrite_input(&bytes, self.misbehavior);
                }
                process.relay.receive(connection, &bytes, network.now);
            }
            (Segment::Close, Some(connection)) => {
                process.relay.close(connection, network.now);
                process.remove_connection(socket, connection);
            }
            _ => {}
        }
    }

    /// Processes the input, sends the output, and returns the relays to dial.
    pub fn run(&mut self, network: &mut Network) -> Vec<RelayId> {
        let (mut dials, now) = (Vec::new(), network.now);
        let Some(process) = &mut self.process else { return dials };
        process.relay.set_commit_duration(self.commit_duration);
        if process.relay.advance(now).is_err() {
            self.crash(CrashKind::PowerLoss, network);
            self.failure_time = Some(now);
            return dials;
        }
        let mut connections = Vec::from_iter(std::mem::take(&mut process.blocked_connections));
        while let Some(action) = process.relay.poll_action(now) {
            match action {
                Action::Write(connection) => connections.push(connection),
                Action::Dial(id) => dials.push(id),
            }
        }
        connections.into_iter().for_each(|connection| self.write_output(connection, network));
        if let Some(relay) = self.get_core() {
            network.schedule_run(self.node, relay.get_deadline().max(now + MIN_RUN_INTERVAL));
        }
        dials
    }

    /// Writes chunks until the output of `connection` is drained or its socket is full.
    fn write_output(&mut self, connection: Connection, network: &mut Network) {
        let Some(process) = &mut self.process else { return };
        let Some(&socket) = process.sockets.get(&connection) else { return };
        let (log, now) = (&mut self.overload_log, network.now);
        while network.is_writable(socket) || process.relay.is_closing(connection) {
            let mut bytes = Vec::new();
            let state = process.relay.take_output(connection, &mut bytes, now);
            if let Node::Device(device) = network.get_node(socket.get_peer()) {
                log.record_output(device, &bytes);
            }
            if let Some(proxy) = process.proxies.get_mut(&socket) {
                let (misbehavior, forged_ids) = (self.misbehavior, &mut self.forged_ids);
                let tamperer = Tamperer { misbehavior, forged_ids, rng: &mut network.rng };
                bytes = proxy.rewrite_output(&bytes, tamperer);
            }
            network.send_bytes(socket, &bytes);
            match state {
                OutputState::More => {}
                OutputState::Drained => return,
                OutputState::Closed => {
                    network.close(socket);
                    return process.remove_connection(socket, connection);
                }
            }
        }
        process.blocked_connections.insert(connection);
        log.max_queue_length = log.max_queue_length.max(process.relay.get_max_queue_length());
    }
}

impl Process {
    fn add_connection(&mut self, socket: Socket, connection: Connection) {
        self.connections.insert(socket, connection);
        self.sockets.insert(connection, socket);
    }

    fn remove_connection(&mut self, socket: Socket, connection: Connection) {
        self.connections.remove(&socket);
        self.sockets.remove(&connection);
        self.proxies.remove(&socket);
    }
}

fn build_limits(limits: RelayLimits) -> Limits {
    let defaults = Limits::default();
    Limits {
        max_connections: limits.max_connections.unwrap_or(defaults.max_connections),
        publish_bytes_per_second: (limits.publish_bytes_per_second)
            .unwrap_or(defaults.publish_bytes_per_second),
        min_free_bytes: 0,
        ..defaults
    }
}
