//! The side of a relay that serves devices. Each [`Shard`] has a share of their connections, and
//! shares only quotas and fragments, so it runs on a thread. The [`Coordinator`] connects all
//! shards to the replicas, whose pushes reach them through the [mergers](merger).

mod applicants;
mod capacity;
mod coordinator;
mod fan_out;
mod fragments;
mod leases;
pub(crate) mod merger;
mod outbox;
mod output;
mod page_queue;
mod push;
mod queries;
mod quota;
mod request_window;
mod requests;
mod scheduler;
mod session;
mod takeover;
mod turns;
mod unreachable;

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::frame::{Refusal, RelayFrame};
use hoska_wire::signature::PublicKey;
use hoska_wire::{ShortId, Topic};

use self::capacity::Candidates;
pub(crate) use self::coordinator::Coordinator;
use self::fan_out::TopicState;
use self::page_queue::PageQueue;
use self::queries::MAX_QUERY_MEMORY;
pub(crate) use self::quota::Quotas;
use self::request_window::RequestWindow;
use self::scheduler::{Scheduler, WriteState};
use self::session::{Phase, Session};
use self::takeover::Takeovers;
use self::turns::Turns;
use self::unreachable::UnreachableReports;
use crate::context::Context;
use crate::endpoint::{
    ConnectionKey, ConnectionTable, Endpoint, OutputState, TICK_INTERVAL, Time, Traffic,
    UplinkDelays,
};
use crate::message::{LeaseBasis, Message, RouterInput, ShardInput};
use crate::pressure::Pressure;
use crate::recent_map::RecentMap;
use crate::shares::Shares;
use crate::topology::Topology;

/// A topic is announced at most once in this many ticks, and each connection is written twice as
/// rarely. The first event after a pause is announced at once, which reveals a silent edge.
const ANNOUNCE_TICKS: u64 = 20;
/// This much waiting for the uplink does not count as lag. Where packets are the bottleneck, it is
/// what makes deliveries share one, and refusals would only add the packets of their retries.
const TOLERATED_LIVE_DELAY: Duration = Duration::from_secs(1);
/// Covers the queue of a slow uplink, which an event passes after its `SkipEvents`.
const PUBLISHER_RETENTION: Duration = Duration::from_secs(10);
const QUOTA_EXPIRY_TICKS: u64 = 200;
const TOO_MANY_CONNECTIONS: Refusal = Refusal::Overloaded { retry_after_ms: 5000 };

pub(crate) struct Shard {
    context: Arc<Context>,
    index: usize,
    topology: Arc<Topology>,
    is_directory_confirmed: bool,
    unreachable_reports: UnreachableReports,
    takeovers: Takeovers,
    sessions: ConnectionTable<Session>,
    topics: HashMap<Topic, TopicState>,
    lease_basis: LeaseBasis,
    /// The connection whose device has published each recent event. A delivery would delay its receipts.
    publishers: RecentMap<ShortId, ConnectionKey>,
    /// The topics with events that their auditors have not been told of.
    unannounced_topics: Vec<Topic>,
    scheduler: Scheduler,
    /// The bytes reserved for queries in flight, and held by answers that wait for a socket.
    query_memory: Shares<MAX_QUERY_MEMORY>,
    candidates: Candidates,
    window: RequestWindow,
    turns: Turns,
    page_queue: PageQueue,
    pressure: Pressure,
    /// See [`UplinkDelays::live`].
    live_delay: Option<Duration>,
    last_tick: Time,
    tick_count: u64,
    /// Writes since the last tick. Threads would contend if each updated the shared counter.
    write_count: u64,
    is_shutting_down: bool,
    messages: Vec<Message>,
}

impl Shard {
    pub fn new(context: Arc<Context>, index: usize, topology: Arc<Topology>, now: Time) -> Self {
        let max_delay = Duration::from_millis(context.limits.max_coalescing_delay_ms.into());
        Self {
            is_directory_confirmed: context.is_directory_confirmed(),
            context,
            index,
            topology,
            unreachable_reports: UnreachableReports::default(),
            takeovers: Takeovers::default(),
            sessions: ConnectionTable::default(),
            topics: HashMap::default(),
            lease_basis: LeaseBasis::default(),
            publishers: RecentMap::default(),
            unannounced_topics: Vec::new(),
            scheduler: Scheduler::new(max_delay),
            query_memory: Shares::default(),
            candidates: Candidates::default(),
            window: RequestWindow::default(),
            turns: Turns::default(),
            page_queue: PageQueue::default(),
            pressure: Pressure::default(),
            live_delay: None,
            last_tick: now,
            tick_count: 0,
            write_count: 0,
            is_shutting_down: false,
            messages: Vec::new(),
        }
    }

    fn send_to_router(&mut self, input: RouterInput) {
        self.messages.push(Message::Router(input));
    }

    fn remove_session(&mut self, connection: ConnectionKey) {
        self.clear_subscriptions(connection);
        self.candidates.remove(connection);
        if let Some(session) = self.sessions.remove(connection) {
            self.query_memory.release(session.get_requester(), session.outbox.answers_length());
            self.turns.remove_connection(connection, &session.requests.turn);
            session.requests.quota.lock().publish_cost -= session.requests.publish_cost;
            self.context.metrics.device_connections.dec();
        }
    }

    fn list_authorized_connections(&mut self) -> Vec<ConnectionKey> {
        let authorized =
            self.sessions.iter_mut().filter(|entry| entry.1.phase == Phase::Authorized);
        authorized.map(|(key, _)| key).collect()
    }

    fn send_to_all(&mut self, frame: &RelayFrame, now: Time) {
        for connection in self.list_authorized_connections() {
            self.send_response(connection, frame, now);
        }
    }

    fn adopt_topology(&mut self, topology: Arc<Topology>, now: Time) {
        for connection in self.list_authorized_connections() {
            let session = self.sessions.get_mut(connection);
            let authorization = session.and_then(|it| it.requests.authorization.as_ref());
            if authorization.is_some_and(|it| topology.is_revoked(&it.revocation_ids)) {
                self.begin_close(connection, Refusal::Unauthorized, now);
            }
        }
        // Devices need the revocations too, for their LAN peers.
        self.send_to_all(&RelayFrame::Directory(topology.signed().build_announcement()), now);
        self.topology = topology;
    }
}

impl Endpoint for Shard {
    type Input = ShardInput;

    const HAS_SLOW_PEERS: bool = true;

    fn handle_input(&mut self, input: ShardInput, now: Time) {
        match input {
            ShardInput::Deliver(batch) => {
                let events = batch.iter_events(self.index);
                let count = events.map(|it| self.deliver_event(it, batch.arrived_at, now)).sum();
                self.context.metrics.deliveries.inc_by(count);
                self.takeovers.cache_batch(batch, now);
            }
            ShardInput::Broadcast { topic, payload } => {
                self.deliver_broadcast(&topic, payload, now)
            }
            ShardInput::DigestChanged { topic, connection, ids, versions } => {
                self.send_checkpoint(&topic, connection, &ids, &versions, now);
            }
            ShardInput::Response(connection, frame) => self.send_response(connection, &frame, now),
            ShardInput::WatchTopics { topics, is_watched } => self.watch_topics(topics, is_watched),
            ShardInput::Skipped(topics) => self.report_skipped_topics(&topics, now),
            ShardInput::PublishResponse { connection, frame, released_cost } => {
                self.forward_publish_response(connection, &frame, released_cost, now);
                // Without saturation, a second receipt is late only if replicas have failed.
                if released_cost > 0 || !self.window.is_saturated {
                    self.finish_request(connection, &frame, now);
                }
            }
            ShardInput::QueryResponse { connection, requester, frame, released_cost } => {
                self.query_memory.release(requester, released_cost);
                self.finish_request(connection, &frame, now);
                self.finish_query(connection, frame, released_cost, now);
            }
            ShardInput::Topology(topology) => self.adopt_topology(topology, now),
            ShardInput::DirectoryConfirmed => self.is_directory_confirmed = true,
            ShardInput::Unreachable(relays) => self.set_unreachable_relays(relays, now),
            ShardInput::LeaseBasis(basis, fingerprints) => {
                self.update_lease_basis(*basis, fingerprints, now)
            }
            ShardInput::Suspected(relays) => self.set_suspected_relays(relays, now),
            ShardInput::Probe => {
                let write_lag = now.saturating_sub(self.scheduler.get_deadline())
                    + self.live_delay.unwrap_or_default().saturating_sub(TOLERATED_LIVE_DELAY);
                self.send_to_router(RouterInput::ShardProbed { shard: self.index, write_lag });
            }
        }
    }

    fn open(&mut self, client_key: PublicKey, now: Time) -> ConnectionKey {
        let connection = self.sessions.insert(Session::new(client_key, now));
        self.admit_connection(connection, now);
        connection
    }

    fn receive(&mut self, connection: ConnectionKey, bytes: &[u8], now: Time) {
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            return;
        };
        let mut input = std::mem::take(&mut session.requests.input);
        input.extend_from_slice(bytes);
        if let Err(refusal) = self.receive_frames(connection, &mut input, now) {
            self.begin_close(connection, refusal, now);
        } else if !input.is_empty()
            && let Some(session) = self.sessions.get_mut(connection)
        {
            session.requests.input = input;
        }
    }

    fn get_read_time(&self, connection: ConnectionKey) -> Time {
        self.sessions.get(connection).map_or(Time::ZERO, |session| session.requests.next_read)
    }

    fn close(&mut self, connection: ConnectionKey, _now: Time) {
        self.remove_session(connection);
    }

    fn advance(&mut self, now: Time) {
        if now < self.last_tick + TICK_INTERVAL {
            return;
        }
        self.context.metrics.device_writes.inc_by(std::mem::take(&mut self.write_count));
        self.last_tick = now;
        self.tick_count += 1;
        self.queue_announcements(now);
        self.takeovers.remove_expired(now);
        self.publishers.remove_expired(PUBLISHER_RETENTION, now);
        if self.index == 0 && self.tick_count.is_multiple_of(QUOTA_EXPIRY_TICKS) {
            self.context.quotas.remove_idle(now);
        }
        self.advance_page_queue(now);
        self.advance_turns(now);
        self.close_excess_connections(now);
        self.sweep_sessions(now);
        self.advance_unreachable_reports(now);
    }

    fn get_deadline(&self) -> Time {
        self.scheduler.get_deadline().min(self.last_tick + TICK_INTERVAL)
    }

    fn can_defer_input(&self, now: Time) -> bool {
        self.scheduler.can_defer_deliveries(now)
    }

    fn set_pressure(&mut self, pressure: Pressure) {
        self.pressure = pressure;
        self.scheduler.set_pressure(pressure);
    }

    fn poll_output(&mut self, now: Time) -> Option<ConnectionKey> {
        loop {
            let (connection, expected_state) = self.scheduler.pop_due(now)?;
            let session = self.sessions.get_mut(connection);
            if let Some(session) =
                session.filter(|session| session.schedule.state == expected_state)
            {
                session.schedule.state = WriteState::Due(now);
                return Some(connection);
            }
        }
    }

    fn take_output(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) -> OutputState {
        self.take_unpaced_frames(connection, buffer, max_length, now)
    }

    fn has_paced_output(&self, connection: ConnectionKey, traffic: Traffic) -> bool {
        self.sessions.get(connection).is_some_and(|session| match traffic {
            Traffic::Live => self.live_delay.is_some() && !session.outbox.is_empty(),
            Traffic::Backlog => session.outbox.has_backlog(),
        })
    }

    fn take_paced_output(
        &mut self,
        connection: ConnectionKey,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) {
        self.take_paced_frames(connection, traffic, buffer, max_length, now);
    }

    fn set_uplink_delays(&mut self, delays: UplinkDelays) {
        (self.live_delay, self.page_queue.backlog_delay) = (delays.live, delays.backlog);
    }

    fn is_closing(&self, connection: ConnectionKey) -> bool {
        self.sessions.get(connection).is_none_or(|session| session.phase == Phase::Closing)
    }

    fn begin_shutdown(&mut self, now: Time) {
        self.is_shutting_down = true;
        self.sweep_sessions(now);
    }

    fn is_finished(&self) -> bool {
        self.is_shutting_down && self.sessions.is_empty()
    }

    fn messages(&mut self) -> &mut Vec<Message> {
        &mut self.messages
    }
}
