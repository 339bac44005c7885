//! A device's machine: the production engine and sync client on a simulated disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hoska_device::sync::{Client, ConnectionId, Precondition, Transport, WaitCallback};
use hoska_device::{Committed, Engine, Environment, Error, GroupCommitter, Limits};
use hoska_wire::{RelayEntry, RelayId};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::disk::Disk;
use super::network::{Network, Segment, Socket};
use super::{MIN_RUN_INTERVAL, ProcessState};
use crate::scenario::{CrashKind, Node};

/// The writer's time budget for pending work, in batches and in feed entries.
const MAX_BATCHES_PER_GROUP: u32 = 4;
const MAX_ENTRIES_PER_GROUP: u64 = 2000;
/// The runtime reports a suspension when its process has not run for about this long.
const MIN_SUSPENSION: Duration = Duration::from_secs(3);
/// The wall time at which every simulation starts.
const START_TIME: Duration = Duration::from_secs(1_800_000_000);

pub struct DeviceNode {
    pub state: ProcessState,
    pub is_offline: bool,
    /// A crash that happens when the disk halts.
    pub pending_crash: Option<CrashKind>,
    /// When the process last ended.
    pub crash_time: Duration,
    pub settings: Settings,
    /// A stopped device has one too, so that checkers can query it. It precedes `disk`, because
    /// closing it writes there.
    engine: Option<Engine>,
    pub disk: Disk,
    node: Node,
    client: Option<Client>,
    sockets: BTreeMap<Socket, ConnectionId>,
    last_run_time: Duration,
    committer: GroupCommitter,
}

/// What a device's engine gets from outside, besides randomness.
#[derive(Clone)]
pub struct Settings {
    pub limits: Limits,
    pub clock_offset_days: i32,
    wall_time: Arc<Mutex<SystemTime>>,
}

struct Connector<'a> {
    node: Node,
    disk: &'a Disk,
    sockets: &'a mut BTreeMap<Socket, ConnectionId>,
    network: &'a mut Network,
    relays: &'a [RelayId],
}

impl Settings {
    pub fn new(limits: Limits) -> Self {
        Self { limits, clock_offset_days: 0, wall_time: Arc::new(SystemTime::UNIX_EPOCH.into()) }
    }

    pub fn build_environment(&self, rng: StdRng) -> Environment {
        let wall_time = self.wall_time.clone();
        Environment { rng, clock: Box::new(move || *wall_time.lock()), limits: self.limits }
    }

    fn set_time(&self, now: Duration) {
        let time = SystemTime::UNIX_EPOCH + START_TIME + now;
        let offset = Duration::from_hours(24) * self.clock_offset_days.unsigned_abs();
        *self.wall_time.lock() =
            if self.clock_offset_days < 0 { time - offset } else { time + offset };
    }
}

impl DeviceNode {
    /// Creates a stopped device. Without an `engine`, call [`Self::open_store`] next.
    pub fn new(index: usize, disk: Disk, engine: Option<Engine>, settings: Settings) -> Self {
        Self {
            state: ProcessState::Stopped(CrashKind::Kill),
            is_offline: false,
            pending_crash: None,
            crash_time: Duration::ZERO,
            settings,
            engine,
            disk,
            node: Node::Device(index),
            client: None,
            sockets: BTreeMap::new(),
            last_run_time: Duration::ZERO,
            committer: GroupCommitter::default(),
        }
    }

    pub fn engine(&mut self) -> &mut Engine {
        self.engine.as_mut().expect("the store is open between steps")
    }

    pub fn client(&self) -> Option<&Client> {
        self.client.as_ref()
    }

    /// Commits `calls` and the pending work as one group, and lets the client follow up on it.
    pub fn call<T>(
        &mut self,
        network: &mut Network,
        calls: impl FnOnce(&mut Engine) -> T,
    ) -> Result<Committed<T>, Error> {
        self.settings.set_time(network.now);
        network.schedule_run(self.node, network.now);
        self.commit_group(network.now, calls)
    }

    pub fn start_wait(
        &mut self,
        precondition: Precondition,
        callback: WaitCallback,
        network: &mut Network,
    ) {
        if let Some(client) = &mut self.client {
            client.start_wait(precondition, callback, network.now);
            network.schedule_run(self.node, network.now);
        }
    }

    pub fn start(&mut self, network: &mut Network) {
        let engine = self.engine.as_mut().expect("the store is open between steps");
        match &mut self.client {
            None => self.client = Some(Client::new(engine, network.rng.random())),
            Some(client) if network.now >= self.last_run_time + MIN_SUSPENSION => {
                client.handle_suspension(engine);
            }
            Some(_) => {}
        }
        self.state = ProcessState::Running;
        network.schedule_run(self.node, network.now);
    }

    /// Ends the process without letting it write again. Call [`Self::open_store`] next.
    pub fn crash(&mut self, kind: CrashKind, network: &mut Network) {
        self.disk.halt_after(Some(0));
        (self.engine, self.client, self.pending_crash) = (None, None, None);
        self.committer = GroupCommitter::default();
        self.disk.halt_after(None);
        if kind == CrashKind::PowerLoss {
            self.disk.lose_unsynced_writes(&mut network.rng);
        }
        super::end_streams(std::mem::take(&mut self.sockets).into_keys(), kind, network);
        (self.state, self.crash_time) = (ProcessState::Stopped(kind), network.now);
    }

    /// Opens the store. If a full disk prevents that, the user frees space first.
    pub fn open_store(&mut self, rng: &mut StdRng) -> Result<(), Error> {
        let mut open = || {
            Engine::open(
                self.disk.directory(),
                self.settings.build_environment(StdRng::from_rng(rng)),
            )
        };
        self.engine = Some(match open() {
            Err(_) if self.disk.is_limited() => {
                self.disk.set_free_space(None);
                open()?
            }
            result => result?,
        });
        Ok(())
    }

    pub fn receive(&mut self, socket: Socket, segment: Segment, now: Duration) {
        let (Some(client), Some(&connection)) = (&mut self.client, self.sockets.get(&socket))
        else {
            return;
        };
        match segment {
            Segment::Accept => client.handle_connected(connection, now),
            Segment::Data(bytes) => client.handle_bytes(connection, &bytes, now),
            Segment::Connect | Segment::Close => {
                self.sockets.remove(&socket);
                client.handle_closed(connection, "connection reset", now);
            }
        }
    }

    /// Does what one iteration of the runtime's writer thread does.
    pub fn run(
        &mut self,
        network: &mut Network,
        relays: &[RelayId],
    ) -> Result<Committed<()>, Error> {
        let now = network.now;
        self.settings.set_time(now);
        self.last_run_time = now;
        let committed = match &self.engine {
            Some(engine) if self.committer.is_work_due(engine, now) => {
                self.commit_group(now, |_| ())?
            }
            _ => Committed { value: (), work_error: None },
        };
        if let (Some(client), Some(engine)) = (&mut self.client, &mut self.engine) {
            client.set_offline(self.is_offline);
            let (node, disk, sockets) = (self.node, &self.disk, &mut self.sockets);
            client.step(engine, &mut Connector { node, disk, sockets, network, relays }, now);
            let deadlines = [client.get_deadline(), self.committer.get_work_time(engine)];
            if let Some(deadline) = deadlines.into_iter().flatten().min() {
                network.schedule_run(node, deadline.max(now + MIN_RUN_INTERVAL));
            }
        }
        Ok(committed)
    }

    fn commit_group<T>(
        &mut self,
        now: Duration,
        calls: impl FnOnce(&mut Engine) -> T,
    ) -> Result<Committed<T>, Error> {
        let engine = self.engine.as_mut().expect("the store is open between steps");
        let end_sequence = engine.get_feed_sequence() + MAX_ENTRIES_PER_GROUP;
        let mut batches = 0..MAX_BATCHES_PER_GROUP;
        self.committer.commit(engine, now, calls, |engine| {
            batches.next().is_some() && engine.get_feed_sequence() < end_sequence
        })
    }
}

impl Transport for Connector<'_> {
    fn connect(&mut self, connection: ConnectionId, relay: &RelayEntry) {
        let index = self.relays.iter().position(|id| *id == relay.id);
        let relay = Node::Relay(index.expect("the operator lists only relays that exist"));
        let socket = self.network.open_stream(self.node, relay);
        self.sockets.insert(socket, connection);
        self.network.send(socket, Segment::Connect);
    }

    fn send(&mut self, connection: ConnectionId, bytes: &[u8]) {
        // The process is dead from the operation at which its disk has halted.
        if let Some(socket) = self.find_socket(connection).filter(|_| !self.disk.has_halted()) {
            self.network.send_bytes(socket, bytes);
        }
    }

    fn close(&mut self, connection: ConnectionId) {
        if let Some(socket) = self.find_socket(connection) {
            self.sockets.remove(&socket);
            self.network.close(socket);
        }
    }
}

impl Connector<'_> {
    fn find_socket(&self, connection: ConnectionId) -> Option<Socket> {
        self.sockets.iter().find(|(_, id)| **id == connection).map(|(socket, _)| *socket)
    }
}
