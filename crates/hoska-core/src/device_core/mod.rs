//! A whole device as one state machine. See `journal/device-core.md`.

mod clock;
mod delayed_replies;
mod idle_schedule;
mod interface;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_sync::lan::Peers;
use hoska_sync::store::SyncStore;
use hoska_sync::{Client, ConnectionId, Connectivity, StepPhase, Time};
use hoska_wire::Topic;

use self::clock::Clock;
use self::delayed_replies::DelayedReplies;
use self::idle_schedule::IdleSchedule;
use self::interface::OutputQueue;
pub use self::interface::{Call, Command, CoreOptions, Input, Output, Remote, Reply, WorkBudget};
use crate::engine::Engine;
use crate::engine::group_commit::WORK_RETRY_DELAY;
use crate::suspensions::SuspensionDetector;

/// Calls, and then pending work, may run this long before the network gets its turn.
const MIN_BUDGET: Duration = Duration::from_millis(20);
/// Every kind of work is meant to be bounded far below this.
const SLOW_ITERATION: Duration = Duration::from_secs(1);
/// A driver that is this much later than its timeout was suspended, so its connections may be dead.
const MAX_TIMEOUT_LATENESS: Duration = Duration::from_secs(3);

/// An [`Engine`] with its relay and LAN protocols. It has no thread or socket, and reaches clocks and
/// files through the platform of its [`Environment`](crate::Environment).
///
/// A driver repeats one iteration, which does a bounded amount of each kind of work:
///
/// 1. [`Self::handle_command`] for each queued command, while [`Self::has_call_budget`].
/// 2. [`Self::handle_timeout`].
/// 3. [`Self::poll_output`] until it returns `None`, with [`Self::handle_input`] where it asks.
/// 4. It sleeps until a command or input arrives, or for [`Self::get_timeout`].
///
/// What arrives during an iteration waits for the next one, which commits it together.
pub struct DeviceCore {
    engine: Engine,
    client: Client,
    peers: Option<Peers>,
    clock: Clock,
    detector: SuspensionDetector,
    /// The detector's time after which the driver has missed its timeout.
    overdue_time: Option<Duration>,
    iteration: Option<Iteration>,
    /// The calls that share the next fsync.
    group: Option<Group>,
    /// What [`Self::poll_output`] runs next, after any `group`.
    phase: Option<Phase>,
    outputs: VecDeque<Output>,
    delayed_replies: DelayedReplies,
    idle_schedule: IdleSchedule,
    /// What the last iteration spent outside calls. Calls get as much, so a backlog or a slow disk
    /// cannot starve them.
    call_budget: Duration,
    work_budget: WorkBudget,
    work_retry_time: Time,
    audit_retry_time: Time,
    reported_sequence: Sequence,
    /// When the next iteration is due, unless a command or input precedes it.
    deadline: Option<Time>,
}

struct Iteration {
    /// By the platform's clock.
    start_time: Duration,
    call_time: Duration,
}

struct Group {
    start_time: Time,
    start_sequence: Sequence,
    /// Each with the topics for which the work of its call lacks only a recent round.
    replies: Vec<(Reply, BTreeSet<Topic>)>,
}

/// The parts of an iteration, in order. The driver acts on the outputs of each before the next runs.
#[derive(Clone, Copy)]
enum Phase {
    Work,
    ReadPeers,
    StepPeers,
    ReadRelays,
    StartRelays,
    StepRelays { phase: StepPhase, now: Time, start_sequence: Sequence },
    Checkpoint { start_sequence: Sequence },
    Finish { start_sequence: Sequence },
}

impl DeviceCore {
    /// Creates a device that resumes its pending work and connects in its first iteration.
    pub fn new(mut engine: Engine, options: CoreOptions) -> Self {
        let platform = engine.get_platform();
        let detector = SuspensionDetector::new(platform.clone());
        engine.set_suspension_detector(detector.clone());
        let mut client = Client::new(&engine, options.seed);
        client.set_offline(options.is_offline);
        client.set_low_power(options.is_low_power);
        client.set_thread_pool(platform.get_thread_pool());
        engine.set_relays_unreachable(options.is_offline);
        Self {
            client,
            peers: options.lan_seed.map(Peers::new),
            clock: Clock::new(platform),
            detector,
            overdue_time: None,
            iteration: None,
            group: None,
            phase: None,
            outputs: VecDeque::new(),
            delayed_replies: DelayedReplies::default(),
            idle_schedule: IdleSchedule::default(),
            call_budget: Duration::ZERO,
            work_budget: options.work_budget,
            work_retry_time: Time::ZERO,
            audit_retry_time: Time::ZERO,
            reported_sequence: engine.get_feed_sequence(),
            deadline: Some(Time::ZERO),
            engine,
        }
    }

    /// Returns the engine, for a checker's queries between iterations. Applications use [`Command::Call`].
    pub fn engine_mut(&mut self) -> &mut Engine {
        &mut self.engine
    }

    /// Returns the state of the connections and of the catch-up.
    pub fn get_connectivity(&self) -> Connectivity {
        let mut connectivity = self.client.get_connectivity();
        connectivity.lan_peer_count = self.peers.as_ref().map_or(0, Peers::count_peers);
        connectivity
    }

    /// Returns the longest time until the next iteration, or `None` if only a command or input needs one.
    pub fn get_timeout(&self) -> Option<Duration> {
        self.deadline.map(|deadline| deadline.saturating_sub(self.clock.get_time()))
    }

    /// Returns whether this iteration has time for another command.
    pub fn has_call_budget(&self) -> bool {
        self.iteration.as_ref().is_none_or(|it| it.call_time < self.call_budget.max(MIN_BUDGET))
    }

    /// Runs a command. Consecutive calls share one fsync, which [`Self::poll_output`] makes.
    pub fn handle_command(&mut self, command: Command<'_>) {
        self.start_iteration();
        match command {
            Command::Call(call) => {
                let mut group = self.group.take().unwrap_or_else(|| self.start_group());
                self.engine.take_outdated_topics();
                let reply = call(&mut self.engine);
                group.replies.extend(reply.map(|it| (it, self.engine.take_outdated_topics())));
                self.group = Some(group);
            }
            Command::Wait(precondition, callback) => {
                self.client.start_wait(precondition, callback, self.clock.get_time());
            }
            Command::SetOffline(is_offline) => self.client.set_offline(is_offline),
            Command::SetLowPower(is_low_power) => self.client.set_low_power(is_low_power),
            Command::RegisterPush(subscription) => self.client.register_push(*subscription),
        }
        if let Some(iteration) = &mut self.iteration {
            iteration.call_time = self.clock.read_platform_time() - iteration.start_time;
        }
    }

    /// Records `input` for the next network step. The driver bounds the bytes between two steps.
    pub fn handle_input(&mut self, input: Input<'_>) {
        self.follow_suspension();
        let now = self.clock.get_time();
        match (input, &mut self.peers) {
            (Input::RelayConnected(id), _) => self.client.handle_connected(id, now),
            (Input::Bytes(Remote::Relay, id, bytes), _) => self.client.handle_bytes(id, bytes, now),
            (Input::Closed(Remote::Relay, id, reason), _) => {
                self.client.handle_closed(id, reason, now)
            }
            (_, None) => {}
            (Input::PeerConnected(id, identity), Some(peers)) => {
                peers.handle_connected(id, identity, &self.engine);
            }
            (Input::Bytes(Remote::Peer, id, bytes), Some(peers)) => {
                peers.handle_bytes(id, bytes, now)
            }
            (Input::Closed(Remote::Peer, id, reason), Some(peers)) => {
                peers.handle_closed(id, reason, now)
            }
            (Input::PeerAddressAdded(address), Some(peers)) => {
                peers.add_address(address.to_owned())
            }
            (Input::PeerAddressRemoved(address), Some(peers)) => peers.remove_address(address),
        }
    }

    /// Registers an incoming LAN connection, unless too many handshakes are running.
    pub fn accept_peer(&mut self) -> Option<ConnectionId> {
        self.peers.as_mut()?.accept_connection(self.clock.get_time())
    }

    /// Makes [`Self::poll_output`] run the pending work, commit the input and check the timeouts.
    /// Call it after commands or input too.
    pub fn handle_timeout(&mut self) {
        self.start_iteration();
        // The commit of a group includes the pending work.
        self.phase.get_or_insert(if self.group.is_some() { Phase::ReadPeers } else { Phase::Work });
    }

    /// Runs the iteration up to its next output. Nothing is output before it is durable.
    ///
    /// After an error the device's memory may be ahead of its disk, so it must be dropped.
    pub fn poll_output(&mut self) -> Result<Option<Output>, Error> {
        loop {
            if let Some(output) = self.outputs.pop_front() {
                return Ok(Some(output));
            } else if let Some(group) = self.group.take() {
                self.commit_group(group)?;
            } else if let Some(phase) = self.phase.take() {
                self.phase = self.run_phase(phase);
            } else {
                self.iteration = None;
                return self.engine.check_fsync_status().map(|()| None);
            }
        }
    }

    fn start_iteration(&mut self) {
        if self.iteration.is_none() {
            self.follow_suspension();
            let start_time = self.clock.read_platform_time();
            self.iteration = Some(Iteration { start_time, call_time: Duration::ZERO });
        }
    }

    /// The time within an iteration is the device's own work.
    fn follow_suspension(&mut self) {
        let is_overdue = |time: &mut Duration| self.detector.take_reading().time > *time;
        if self.iteration.is_none() && self.overdue_time.take_if(is_overdue).is_some() {
            self.client.handle_suspension(&mut self.engine);
        }
    }

    fn start_group(&mut self) -> Group {
        self.engine.start_group_commit();
        let (start_time, start_sequence) = (self.clock.get_time(), self.engine.get_feed_sequence());
        Group { start_time, start_sequence, replies: Vec::new() }
    }

    /// Runs batches of pending work within their budget, and syncs them together with the calls.
    fn commit_group(&mut self, group: Group) -> Result<(), Error> {
        let (now, budget, mut work_error) = (group.start_time, self.work_budget, None);
        let end_time = self.clock.read_platform_time() + budget.duration;
        let end_sequence = group.start_sequence.saturating_add(budget.entry_count);
        for batch_index in 0..budget.batch_count {
            if !self.is_work_due(now)
                || self.engine.get_feed_sequence() >= end_sequence
                || (batch_index > 0 && self.clock.read_platform_time() >= end_time)
            {
                break;
            }
            if let Err(error) = self.engine.run_pending_work() {
                (self.work_retry_time, work_error) = (now + WORK_RETRY_DELAY, Some(error));
            }
        }
        self.engine.finish_group_commit()?;
        self.outputs.push_back(Output::Committed { work_error });
        self.report_progress(now);
        for (reply, topics) in group.replies {
            let reply = self.delayed_replies.delay_reply(&self.engine, reply, topics, now);
            self.outputs.extend(reply.map(Output::Reply));
        }
        Ok(())
    }

    fn get_work_time(&self) -> Option<Time> {
        self.engine.has_pending_batches().then_some(self.work_retry_time)
    }

    fn get_audit_time(&self) -> Option<Time> {
        self.engine.has_wrap_audits().then_some(self.audit_retry_time)
    }

    /// Runs after the iteration's uploads have left, so an audit overlaps with their round trip.
    /// Returns whether the sync protocols need a step for what it has queued.
    fn advance_wrap_audit(&mut self) -> bool {
        let now = self.clock.get_time();
        let is_due = self.get_audit_time().is_some_and(|time| time <= now);
        if is_due && let Err(error) = self.engine.advance_wrap_audit() {
            tracing::warn!(%error, "an audit of wraps failed and will be retried");
            self.audit_retry_time = now + WORK_RETRY_DELAY;
        }
        is_due
    }

    fn is_work_due(&self, now: Time) -> bool {
        self.get_work_time().is_some_and(|time| time <= now)
    }

    /// Returns the next phase.
    fn run_phase(&mut self, phase: Phase) -> Option<Phase> {
        Some(match phase {
            Phase::Work => {
                self.group = self.is_work_due(self.clock.get_time()).then(|| self.start_group());
                Phase::ReadPeers
            }
            Phase::ReadPeers => {
                self.clock.start_step();
                if self.peers.is_none() {
                    return Some(Phase::ReadRelays);
                }
                self.outputs.push_back(Output::ReadInput(Remote::Peer));
                Phase::StepPeers
            }
            Phase::StepPeers => {
                self.step_peers();
                Phase::ReadRelays
            }
            Phase::ReadRelays => {
                self.outputs.push_back(Output::ReadInput(Remote::Relay));
                Phase::StartRelays
            }
            Phase::StartRelays => Phase::StepRelays {
                phase: StepPhase::default(),
                now: self.clock.get_time(),
                start_sequence: self.engine.get_feed_sequence(),
            },
            Phase::StepRelays { phase, now, start_sequence } => {
                let transport = &mut OutputQueue(&mut self.outputs);
                match self.client.run_phase(phase, &mut self.engine, transport, now) {
                    Some(phase) => Phase::StepRelays { phase, now, start_sequence },
                    None if self.engine.has_deferred_checkpoint() => {
                        self.report_progress(self.clock.get_time());
                        Phase::Checkpoint { start_sequence }
                    }
                    None => Phase::Finish { start_sequence },
                }
            }
            Phase::Checkpoint { start_sequence } => {
                if let Err(error) = self.engine.run_deferred_checkpoint() {
                    tracing::debug!(%error, "a checkpoint failed, so a later commit makes it");
                }
                Phase::Finish { start_sequence }
            }
            Phase::Finish { start_sequence } => {
                self.finish_iteration(start_sequence);
                return None;
            }
        })
    }

    fn step_peers(&mut self) {
        let Some(peers) = &mut self.peers else { return };
        let (transport, now) = (&mut OutputQueue(&mut self.outputs), self.clock.get_time());
        self.engine.serve_peers(|engine| peers.step(engine, transport, now));
        for (topic, ids) in peers.take_peer_requests() {
            if self.engine.has_space_for_others() {
                self.client.fetch_for_peer(topic, ids, self.clock.get_time());
            }
        }
    }

    /// Passes to the peers what relays have supplied or requested, and returns whether they need a step.
    fn update_peers(&mut self, start_sequence: Sequence) -> bool {
        let requests = self.client.take_member_requests();
        let Some(peers) = &mut self.peers else { return false };
        let mut needs_step = false;
        for (topic, ids) in requests {
            if self.engine.has_space_for_others() {
                needs_step |= peers.fetch_for_member(&mut self.engine, topic, ids);
            }
        }
        needs_step || self.engine.get_feed_sequence() != start_sequence
    }

    /// `start_sequence` is the end of the feed before the step of the relay protocol.
    fn finish_iteration(&mut self, start_sequence: Sequence) {
        let needs_step = self.advance_wrap_audit() | self.update_peers(start_sequence);
        self.engine.set_refused_credential(self.client.find_refused_credential());
        self.report_progress(self.clock.get_time());
        self.idle_schedule.run_step(&mut self.engine, self.clock.get_time());
        let deadlines = [
            needs_step.then_some(Time::ZERO),
            self.client.get_deadline(),
            self.peers.as_ref().and_then(Peers::get_deadline),
            self.get_work_time(),
            self.get_audit_time(),
            self.delayed_replies.get_deadline(),
            self.idle_schedule.get_deadline(),
        ];
        self.deadline = deadlines.into_iter().flatten().min();
        self.clock.finish_step();
        self.overdue_time = self
            .get_timeout()
            .map(|timeout| self.detector.take_reading().time + timeout + MAX_TIMEOUT_LATENESS);

        let Some(Iteration { start_time, call_time }) = self.iteration else { return };
        let total_time = self.clock.read_platform_time() - start_time;
        self.call_budget = total_time.saturating_sub(call_time);
        self.client.record_busy_time(total_time);
        if total_time >= SLOW_ITERATION {
            tracing::warn!(
                ?total_time,
                ?call_time,
                "the writer was blocked, which delays deliveries"
            );
        }
    }

    /// Outputs the new end of the feed, and then the delayed replies that are due.
    fn report_progress(&mut self, now: Time) {
        let sequence = self.engine.get_feed_sequence();
        if std::mem::replace(&mut self.reported_sequence, sequence) != sequence {
            self.outputs.push_back(Output::FeedSequence(sequence));
        }
        let replies = self.delayed_replies.take_due_replies(&self.engine, now);
        self.outputs.extend(replies.into_iter().map(Output::Reply));
    }
}
