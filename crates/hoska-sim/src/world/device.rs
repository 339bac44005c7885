//! A device's machine: the production [`DeviceCore`] on a simulated disk and network.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hoska_device::driver::{Command, CoreOptions, DeviceCore, Input, Output, Remote, WorkBudget};
use hoska_device::sync::{ConnectionId, Connectivity, Precondition, WaitCallback};
use hoska_device::{Engine, Environment, Error, Limits};
use hoska_wire::RelayId;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::disk::Disk;
use super::network::{Network, Segment, Socket};
use super::platform::VirtualPlatform;
use super::{MIN_RUN_INTERVAL, ProcessState};
use crate::scenario::{CrashKind, Node};

/// Work takes no virtual time, so counts bound it.
const WORK_BUDGET: WorkBudget =
    WorkBudget { duration: Duration::from_millis(20), batch_count: 4, entry_count: 2000 };

pub struct DeviceNode {
    pub state: ProcessState,
    pub is_offline: bool,
    /// A crash that happens when the disk halts.
    pub pending_crash: Option<CrashKind>,
    /// When the process last ended.
    pub crash_time: Duration,
    pub settings: Settings,
    /// That of a stopped device, so that checkers can query it. It and `core` precede `disk`, because
    /// closing them writes there.
    engine: Option<Engine>,
    core: Option<DeviceCore>,
    pub disk: Disk,
    node: Node,
    sockets: BTreeMap<Socket, ConnectionId>,
}

/// What a device's engine gets from outside, besides randomness.
#[derive(Clone)]
pub struct Settings {
    pub limits: Limits,
    pub clock_offset_days: i32,
    platform: Arc<VirtualPlatform>,
}

/// The results of calls and pending work whose transactions are durable.
pub struct Committed<T> {
    pub value: T,
    pub work_error: Option<Error>,
}

impl Settings {
    pub fn new(limits: Limits) -> Self {
        Self { limits, clock_offset_days: 0, platform: Arc::default() }
    }

    pub fn build_environment(&self, rng: StdRng) -> Environment {
        Environment { limits: self.limits, ..Environment::new(self.platform.clone(), rng) }
    }

    fn set_time(&self, now: Duration) {
        self.platform.set_time(now, self.clock_offset_days);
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
            core: None,
            sockets: BTreeMap::new(),
        }
    }

    pub fn engine(&mut self) -> &mut Engine {
        let engine = self.core.as_mut().map(DeviceCore::engine_mut).or(self.engine.as_mut());
        engine.expect("the store is open between steps")
    }

    pub fn get_connectivity(&self) -> Connectivity {
        self.core.as_ref().map(DeviceCore::get_connectivity).unwrap_or_default()
    }

    /// Commits `calls` and the pending work as one group, and schedules the network step after it.
    pub fn call<T: Send>(
        &mut self,
        network: &mut Network,
        calls: impl FnOnce(&mut Engine) -> T + Send,
    ) -> Result<Committed<T>, Error> {
        let mut value = None;
        let call = |engine: &mut Engine| {
            value = Some(calls(engine));
            None
        };
        self.get_core(network.now).handle_command(Command::Call(Box::new(call)));
        network.schedule_run(self.node, network.now);
        let work_error = self.serve_outputs(network, &[])?;
        Ok(Committed { value: value.expect("a call runs at once"), work_error })
    }

    pub fn start_wait(
        &mut self,
        precondition: Precondition,
        callback: WaitCallback,
        network: &mut Network,
    ) {
        self.get_core(network.now).handle_command(Command::Wait(precondition, callback));
        // Ends the iteration. The run reports any error again.
        _ = self.serve_outputs(network, &[]);
        network.schedule_run(self.node, network.now);
    }

    /// Stops the whole process, including its periodic tasks, until [`Self::start`].
    pub fn pause(&mut self, now: Duration) {
        self.settings.set_time(now);
        self.state = ProcessState::Paused;
    }

    pub fn start(&mut self, network: &mut Network) {
        if self.state != ProcessState::Running {
            self.settings.platform.postpone_tasks(network.now);
        }
        self.settings.set_time(network.now);
        if let Some(engine) = self.engine.take() {
            let options = CoreOptions {
                seed: network.rng.random(),
                work_budget: WORK_BUDGET,
                ..CoreOptions::default()
            };
            self.core = Some(DeviceCore::new(engine, options));
        }
        self.state = ProcessState::Running;
        network.schedule_run(self.node, network.now);
    }

    /// Ends the process without letting it write again. Call [`Self::open_store`] next.
    pub fn crash(&mut self, kind: CrashKind, network: &mut Network) {
        self.disk.halt_after(Some(0));
        (self.engine, self.core, self.pending_crash) = (None, None, None);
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
        let Some(&id) = self.sockets.get(&socket) else { return };
        let input = match &segment {
            Segment::Accept => Input::RelayConnected(id),
            Segment::Data(bytes) => Input::Bytes(Remote::Relay, id, bytes),
            Segment::Connect | Segment::Close => {
                self.sockets.remove(&socket);
                Input::Closed(Remote::Relay, id, "connection reset")
            }
        };
        self.get_core(now).handle_input(input);
    }

    /// Runs one iteration.
    pub fn run(
        &mut self,
        network: &mut Network,
        relays: &[RelayId],
    ) -> Result<Committed<()>, Error> {
        let (now, is_offline) = (network.now, self.is_offline);
        let core = self.get_core(now);
        core.handle_command(Command::SetOffline(is_offline));
        core.handle_timeout();
        let result = self.serve_outputs(network, relays);
        if let Some(timeout) = self.get_core(now).get_timeout() {
            network.schedule_run(self.node, now + timeout.max(MIN_RUN_INTERVAL));
        }
        Ok(Committed { value: (), work_error: result? })
    }

    /// Advances the device's clocks to `now`.
    fn get_core(&mut self, now: Duration) -> &mut DeviceCore {
        self.settings.set_time(now);
        self.core.as_mut().expect("the device has started")
    }

    /// Returns why pending work has failed, if it has.
    fn serve_outputs(
        &mut self,
        network: &mut Network,
        relays: &[RelayId],
    ) -> Result<Option<Error>, Error> {
        let mut error = None;
        while let Some(output) = self.get_core(network.now).poll_output()? {
            match output {
                Output::ConnectRelay(id, relay) => {
                    let index = relays.iter().position(|id| *id == relay.id);
                    let index = index.expect("the operator lists only relays that exist");
                    let socket = network.open_stream(self.node, Node::Relay(index));
                    self.sockets.insert(socket, id);
                    network.send(socket, Segment::Connect);
                }
                Output::Send(_, id, bytes) => {
                    // The process is dead from the operation at which its disk has halted.
                    if let Some(socket) = self.find_socket(id).filter(|_| !self.disk.has_halted()) {
                        network.send_bytes(socket, &bytes);
                    }
                }
                Output::Close(_, id) => {
                    if let Some(socket) = self.find_socket(id) {
                        self.sockets.remove(&socket);
                        network.close(socket);
                    }
                }
                Output::Committed { work_error } => error = work_error,
                Output::Reply(reply) => reply(),
                Output::ReadInput(_) | Output::FeedSequence(_) => {}
                Output::ConnectPeer(..) => unreachable!("a simulated device has no LAN"),
            }
        }
        Ok(error)
    }

    fn find_socket(&self, connection: ConnectionId) -> Option<Socket> {
        self.sockets.iter().find(|(_, id)| **id == connection).map(|(socket, _)| *socket)
    }
}
