//! A share of an edge's device connections. Shards share only quotas, so each runs on a thread.

mod fan_out;
mod outbox;
mod page_queue;
mod queries;
mod quota;
mod requests;
mod scheduler;

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::frame::{Handle, Refusal, RelayFrame};
use hoska_wire::signature::PublicKey;
use hoska_wire::{RelayId, Topic, codec};

use self::fan_out::TopicState;
use self::outbox::Outbox;
use self::page_queue::PageQueue;
pub(crate) use self::quota::Quotas;
use self::quota::SharedQuota;
use self::scheduler::{Scheduler, WriteState};
use crate::context::Context;
use crate::endpoint::{
    ConnectionKey, ConnectionTable, Endpoint, OUTPUT_CHUNK_LENGTH, OutputState, TICK_INTERVAL,
    Time, Traffic, UplinkDelays,
};
use crate::message::{DeviceQuery, Message, RouterInput, ShardInput};
use crate::refusal::{OVERLOADED, UNAVAILABLE};
use crate::topology::Topology;

const HELLO_TIMEOUT: Duration = Duration::from_secs(15);
/// Until a device asks for heartbeats, they only serve to make TCP notice that it is gone.
const DEFAULT_HEARTBEAT_INTERVAL: Duration = Duration::from_secs(30);
/// A connection whose socket accepts no chunk for this long is closed.
const WRITE_TIMEOUT: Duration = Duration::from_secs(60);
/// The longest incomplete frame before a device is authorized.
const MAX_HELLO_LENGTH: usize = 1024;
/// A device that sends requests without reading this many bytes of responses is disconnected.
const MAX_RESPONSES_LENGTH: usize = 1 << 20;
/// Announcements are collected for this many ticks, and each connection is written twice as rarely.
const ANNOUNCE_TICKS: u64 = 20;
/// After a refusal for overload, a connection is not read for this long. The requests that it sends
/// meanwhile then share one read, and their refusals one write.
const OVERLOAD_READ_DELAY: Duration = Duration::from_millis(100);
const QUOTA_EXPIRY_TICKS: u64 = 200;
const TOO_MANY_CONNECTIONS: Refusal = Refusal::Overloaded { retry_after_ms: 5000 };

pub(crate) struct Shard {
    context: Arc<Context>,
    index: usize,
    topology: Arc<Topology>,
    unreachable_relays: Vec<RelayId>,
    sessions: ConnectionTable<Session>,
    topics: HashMap<Topic, TopicState>,
    /// The topics with events that their auditors have not been told of.
    unannounced_topics: Vec<Topic>,
    scheduler: Scheduler,
    /// The bytes reserved for queries in flight, and held by answers that wait for a socket.
    query_memory: usize,
    page_queue: PageQueue,
    /// See [`UplinkDelays::live`].
    delivery_delay: Option<Duration>,
    last_tick: Time,
    tick_count: u64,
    /// The relay's delivery counter at the last tick.
    last_delivery_count: u64,
    /// Writes since the last tick. Threads would contend if each updated the shared counter.
    write_count: u64,
    is_shutting_down: bool,
    messages: Vec<Message>,
}

/// One device connection. Fan-out reads only this part, so the rest is behind a pointer.
struct Session {
    outbox: Outbox,
    write_state: WriteState,
    phase: Phase,
    heartbeat_interval: Duration,
    last_write: Time,
    requests: Box<RequestState>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    AwaitingHello,
    Authorized,
    Closing,
}

struct RequestState {
    client_key: PublicKey,
    has_sent_directory: bool,
    input: BytesMut,
    next_read: Time,
    subscriptions: BTreeMap<Handle, Topic>,
    /// When a subscription last changed its mode. The device then abandons its earlier queries.
    resubscribed_at: Time,
    /// That of the credential, once the connection is authorized.
    quota: SharedQuota,
    /// This connection's part of the quota's `publish_cost`.
    publish_cost: usize,
    /// The cost of the queries that the router has.
    query_cost: usize,
    /// Queries that wait for earlier answers to be read, each with the length of its frame.
    queued_queries: VecDeque<(DeviceQuery, usize)>,
    queued_queries_length: usize,
}

impl Shard {
    pub fn new(context: Arc<Context>, index: usize, topology: Arc<Topology>, now: Time) -> Self {
        let max_delay = Duration::from_millis(context.limits.max_coalescing_delay_ms.into());
        Self {
            context,
            index,
            topology,
            unreachable_relays: Vec::new(),
            sessions: ConnectionTable::default(),
            topics: HashMap::new(),
            unannounced_topics: Vec::new(),
            scheduler: Scheduler::new(max_delay),
            query_memory: 0,
            page_queue: PageQueue::default(),
            delivery_delay: None,
            last_tick: now,
            tick_count: 0,
            last_delivery_count: 0,
            write_count: 0,
            is_shutting_down: false,
            messages: Vec::new(),
        }
    }

    fn send_to_router(&mut self, input: RouterInput) {
        self.messages.push(Message::Router(input));
    }

    fn respond(&mut self, connection: ConnectionKey, frame: &RelayFrame, now: Time) {
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            return;
        };
        if session.outbox.responses_length() > MAX_RESPONSES_LENGTH {
            return self.begin_close(connection, OVERLOADED, now);
        }
        if let RelayFrame::Refused { refusal, .. } = frame {
            self.context.metrics.count_refusal(refusal);
            if let Refusal::Overloaded { .. } = refusal {
                session.requests.next_read = now + OVERLOAD_READ_DELAY;
            }
        }
        session.outbox.push_response(frame);
        self.scheduler.write_now(connection, &mut session.write_state, now);
    }

    /// Makes `refusal` the last frame of a connection.
    fn begin_close(&mut self, connection: ConnectionKey, refusal: Refusal, now: Time) {
        self.remove_subscriptions(connection);
        let session = self.sessions.get_mut(connection);
        let Some(session) = session.filter(|session| session.phase != Phase::Closing) else {
            return;
        };
        tracing::debug!(%refusal, "closing a device connection");
        self.context.metrics.count_refusal(&refusal);
        self.query_memory -= session.outbox.answers_length();
        session.outbox.discard_events();
        session.outbox.push_response(&RelayFrame::Close(refusal));
        session.phase = Phase::Closing;
        // A blocked connection is due already, but has left the queue.
        session.write_state = WriteState::Idle;
        self.scheduler.write_now(connection, &mut session.write_state, now);
    }

    fn list_authorized(&mut self) -> Vec<(ConnectionKey, PublicKey)> {
        let authorized =
            self.sessions.iter_mut().filter(|entry| entry.1.phase == Phase::Authorized);
        authorized.map(|(key, session)| (key, session.requests.client_key)).collect()
    }

    fn send_to_all(&mut self, frame: &RelayFrame, now: Time) {
        for (connection, _) in self.list_authorized() {
            self.respond(connection, frame, now);
        }
    }

    fn adopt_topology(&mut self, topology: Arc<Topology>, now: Time) {
        for (connection, client_key) in self.list_authorized() {
            if topology.is_revoked(&client_key) {
                self.begin_close(connection, Refusal::Unauthorized, now);
            }
        }
        // Devices have no use for revocations, which can be long.
        let (new, old) = (topology.directory(), self.topology.directory());
        if new.relays != old.relays || new.retention_seconds != old.retention_seconds {
            self.send_to_all(&RelayFrame::Directory(topology.signed().clone()), now);
        }
        self.topology = topology;
    }

    /// Sends heartbeats and announcements, and closes the connections that have timed out.
    fn sweep_sessions(&mut self, now: Time) {
        let mut closing = Vec::new();
        for (connection, session) in self.sessions.iter_mut() {
            let is_announce_turn =
                (self.tick_count + u64::from(connection.index)).is_multiple_of(2 * ANNOUNCE_TICKS);
            match (session.phase, session.write_state) {
                (Phase::Closing, _) => {}
                _ if self.is_shutting_down && session.requests.publish_cost == 0 => {
                    closing.push((connection, UNAVAILABLE));
                }
                (Phase::AwaitingHello, _) if now > session.last_write + HELLO_TIMEOUT => {
                    closing.push((connection, UNAVAILABLE));
                }
                (_, WriteState::Due(since)) if now > since + WRITE_TIMEOUT => {
                    closing.push((connection, OVERLOADED));
                }
                (Phase::Authorized, WriteState::Idle) => {
                    let is_silent =
                        now + TICK_INTERVAL > session.last_write + session.heartbeat_interval;
                    if is_silent && (session.outbox.is_empty() || self.delivery_delay.is_some()) {
                        session.outbox.push_response(&RelayFrame::Heartbeat);
                    }
                    if is_silent || (is_announce_turn && !session.outbox.is_empty()) {
                        self.scheduler.write_now(connection, &mut session.write_state, now);
                    }
                }
                _ => {}
            }
        }
        for (connection, refusal) in closing {
            self.begin_close(connection, refusal, now);
        }
    }

    fn receive_frames(
        &mut self,
        connection: ConnectionKey,
        input: &mut BytesMut,
        now: Time,
    ) -> Result<(), Refusal> {
        let to_refusal = |error: codec::DecodeError| Refusal::Invalid(error.to_string());
        while let Some(payload) = codec::split_frame(input).map_err(to_refusal)? {
            let frame = codec::decode(&payload).map_err(to_refusal)?;
            self.handle_frame(connection, frame, payload.len(), now)?;
        }
        match self.sessions.get(connection).map(|session| session.phase) {
            Some(Phase::AwaitingHello) if input.len() > MAX_HELLO_LENGTH => {
                Err(Refusal::Unauthorized)
            }
            _ => Ok(()),
        }
    }
}

impl Endpoint for Shard {
    type Input = ShardInput;

    fn handle_input(&mut self, input: ShardInput, now: Time) {
        match input {
            ShardInput::Deliver { envelope, arrived_at } => {
                self.deliver(&envelope, arrived_at, now)
            }
            ShardInput::Redeliver(connection, envelope) => {
                self.redeliver(connection, &envelope, now);
            }
            ShardInput::Broadcast { topic, payload } => self.broadcast(&topic, payload, now),
            ShardInput::Resync(topics) => self.resync(&topics, None, now),
            ShardInput::ResyncConnection(connection, topic) => {
                self.resync(&[topic], Some(connection), now);
            }
            ShardInput::PublishResponse { connection, frame, released_cost } => {
                self.forward_publish_response(connection, &frame, released_cost, now);
            }
            ShardInput::QueryResponse { connection, frame, released_cost } => {
                self.finish_query(connection, &frame, released_cost, now);
            }
            ShardInput::Topology(topology) => self.adopt_topology(topology, now),
            ShardInput::Unreachable(relays) => {
                self.send_to_all(&RelayFrame::Unreachable(relays.clone()), now);
                self.unreachable_relays = relays;
            }
            ShardInput::Probe => {
                let write_lag = now.saturating_sub(self.scheduler.get_deadline())
                    + self.delivery_delay.unwrap_or_default();
                self.send_to_router(RouterInput::ShardProbed { shard: self.index, write_lag });
            }
        }
    }

    fn open(&mut self, client_key: PublicKey, now: Time) -> ConnectionKey {
        let requests = Box::new(RequestState {
            client_key,
            has_sent_directory: false,
            input: BytesMut::new(),
            next_read: now,
            subscriptions: BTreeMap::new(),
            resubscribed_at: now,
            quota: SharedQuota::default(),
            publish_cost: 0,
            query_cost: 0,
            queued_queries: VecDeque::new(),
            queued_queries_length: 0,
        });
        let connection = self.sessions.insert(Session {
            outbox: Outbox::default(),
            write_state: WriteState::Idle,
            phase: Phase::AwaitingHello,
            heartbeat_interval: DEFAULT_HEARTBEAT_INTERVAL,
            last_write: now,
            requests,
        });
        let previous_count = self.context.metrics.device_connections.inc() as usize;
        if previous_count >= self.context.limits.max_connections {
            self.begin_close(connection, TOO_MANY_CONNECTIONS, now);
        }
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
        self.remove_subscriptions(connection);
        if let Some(session) = self.sessions.remove(connection) {
            self.query_memory -= session.outbox.answers_length();
            session.requests.quota.lock().publish_cost -= session.requests.publish_cost;
            self.context.metrics.device_connections.dec();
        }
    }

    fn advance(&mut self, now: Time) {
        if now < self.last_tick + TICK_INTERVAL {
            return;
        }
        let metrics = &self.context.metrics;
        metrics.device_writes.inc_by(std::mem::take(&mut self.write_count));
        let delivery_count = metrics.deliveries.get();
        self.scheduler.adapt_delay(delivery_count - self.last_delivery_count, now - self.last_tick);
        (self.last_tick, self.last_delivery_count) = (now, delivery_count);
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(ANNOUNCE_TICKS) {
            self.queue_announcements(now);
        }
        if self.index == 0 && self.tick_count.is_multiple_of(QUOTA_EXPIRY_TICKS) {
            self.context.quotas.remove_idle(now);
        }
        self.advance_page_queue(now);
        self.sweep_sessions(now);
    }

    fn get_deadline(&self) -> Time {
        self.scheduler.get_deadline().min(self.last_tick + TICK_INTERVAL)
    }

    fn can_defer_input(&self) -> bool {
        self.scheduler.is_coalescing()
    }

    fn poll_output(&mut self, now: Time) -> Option<ConnectionKey> {
        loop {
            let (connection, expected_state) = self.scheduler.pop_due(now)?;
            let session = self.sessions.get_mut(connection);
            if let Some(session) = session.filter(|session| session.write_state == expected_state) {
                session.write_state = WriteState::Due(now);
                return Some(connection);
            }
        }
    }

    fn take_output(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        now: Time,
    ) -> OutputState {
        let Some(session) = self.sessions.get_mut(connection) else {
            return OutputState::Closed;
        };
        if session.outbox.is_empty() {
            session.write_state = WriteState::Idle;
            return OutputState::Drained;
        }
        let (start, answers_length) = (buffer.len(), session.outbox.answers_length());
        let resync_count = session.outbox.take_responses(buffer);
        if self.delivery_delay.is_none() {
            session.outbox.take_live(buffer, OUTPUT_CHUNK_LENGTH);
        }
        session.outbox.take_short_answers(buffer);
        let released_length = answers_length - session.outbox.answers_length();
        if buffer.len() > start {
            session.last_write = now;
            self.write_count += 1;
        }
        if resync_count > 0 {
            self.context.metrics.resyncs.inc_by(resync_count as u64);
        }
        if session.phase == Phase::Closing {
            self.close(connection, now);
            return OutputState::Closed;
        }
        let is_drained = session.outbox.is_empty() || self.delivery_delay.is_some();
        session.write_state = if is_drained { WriteState::Idle } else { WriteState::Due(now) };
        if released_length > 0 {
            self.query_memory -= released_length;
            self.dispatch_queries(connection, now);
        }
        if is_drained { OutputState::Drained } else { OutputState::More }
    }

    fn has_paced_output(&self, connection: ConnectionKey, traffic: Traffic) -> bool {
        self.sessions.get(connection).is_some_and(|session| match traffic {
            Traffic::Live => self.delivery_delay.is_some() && session.outbox.live_length() > 0,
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
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let start = buffer.len();
        match traffic {
            Traffic::Live => session.outbox.take_live(buffer, max_length),
            Traffic::Backlog => {
                self.page_queue.completion_count += session.outbox.take_backlog(buffer, max_length)
            }
        }
        if buffer.len() > start {
            session.last_write = now;
            self.write_count += 1;
            if traffic == Traffic::Backlog {
                self.query_memory -= buffer.len() - start;
                self.dispatch_queries(connection, now);
            }
        }
    }

    fn set_uplink_delays(&mut self, delays: UplinkDelays) {
        (self.delivery_delay, self.page_queue.backlog_delay) = (delays.live, delays.backlog);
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
