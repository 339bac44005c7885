//! The links to other relays, and everything that travels over them.
//!
//! As an edge, the router sends devices' requests to the replicas of their topics and merges what
//! those push. As a replica, it passes requests on to the store and pushes new events to edges. It
//! treats its own relay as one more peer, whose link is a queue.

mod admission;
mod checkpoints;
mod completeness;
mod delivery;
mod digest_tracker;
mod directories;
mod fallback_receipts;
mod link;
mod link_output;
mod outages;
mod probe;
mod publish;
mod pull_queue;
mod query;
mod reports;
mod root_cache;
mod routes;
mod serving;
mod subscriptions;
mod uploads;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::signature::PublicKey;

use self::checkpoints::DigestTrackers;
use self::completeness::Completeness;
use self::delivery::Deliveries;
use self::link::Link;
use self::probe::Probes;
use self::publish::Publishes;
use self::query::PendingQuery;
use self::reports::Reports;
use self::root_cache::RootCache;
use self::routes::Route;
use self::serving::Serving;
use self::uploads::PendingCopy;
use crate::context::Context;
use crate::endpoint::{
    ConnectionKey, ConnectionTable, Endpoint, OutputState, TICK_INTERVAL, Time, Traffic,
    UplinkDelays,
};
use crate::message::{Message, Peer, PeerRequest, ReplicaInput, RouterInput, ShardInput};
use crate::protocol::{PeerFrame, PeerRequestId, ReplicaState};
use crate::router::fallback_receipts::WithheldReceipt;
use crate::topology::{Topology, iter_partitions};

/// For this long after a start, a missing link is more likely late than failed.
const STARTUP_GRACE_PERIOD: Duration = Duration::from_millis(1500);

pub(crate) struct Router {
    context: Arc<Context>,
    topology: Arc<Topology>,
    links: ConnectionTable<Link>,
    /// The admitted link of each relay.
    peers: BTreeMap<RelayId, ConnectionKey>,
    /// The relays that have had a link since this one adopted its directory.
    informed_relays: BTreeSet<RelayId>,
    /// See [`RouterInput::OperatorConfirmation`].
    is_confirmed_by_operator: bool,
    writable_links: VecDeque<ConnectionKey>,
    /// Whether events wait for the window of [`Traffic::Live`].
    is_live_paced: bool,
    has_deferred_pushes: bool,
    next_push: Time,
    /// The frames that this relay has sent to itself.
    local_frames: VecDeque<PeerFrame>,
    /// The state of this relay as a replica.
    state: ReplicaState,
    /// What peers were last told.
    advertised_state: ReplicaState,
    completeness: Completeness,
    is_completeness_stale: bool,
    routes: Vec<Route>,
    are_routes_stale: bool,
    reports: Reports,
    deliveries: Deliveries,
    trackers: DigestTrackers,
    publishes: Publishes,
    queries: BTreeMap<PeerRequestId, PendingQuery>,
    upload_copies: BTreeMap<PeerRequestId, PendingCopy>,
    root_cache: RootCache,
    next_request_id: PeerRequestId,
    serving: Serving,
    withheld_receipts: Vec<WithheldReceipt>,
    probes: Probes,
    started_at: Time,
    is_starting: bool,
    next_tick: Time,
    next_dial: Time,
    next_introduction: Time,
    next_reintroduction: Time,
    is_shutting_down: bool,
    messages: Vec<Message>,
}

impl Router {
    pub fn new(context: Arc<Context>, topology: Arc<Topology>, now: Time) -> Self {
        let mut router = Self {
            probes: Probes::new(context.shard_count),
            completeness: Completeness::new(&context.id, &topology, now),
            is_completeness_stale: true,
            context,
            topology,
            links: ConnectionTable::default(),
            peers: BTreeMap::new(),
            informed_relays: BTreeSet::new(),
            is_confirmed_by_operator: false,
            writable_links: VecDeque::new(),
            is_live_paced: false,
            has_deferred_pushes: false,
            next_push: now,
            local_frames: VecDeque::new(),
            state: ReplicaState { is_available: true, ..ReplicaState::default() },
            advertised_state: ReplicaState { is_available: true, ..ReplicaState::default() },
            routes: iter_partitions().map(|_| Route::default()).collect(),
            are_routes_stale: true,
            reports: Reports::default(),
            deliveries: Deliveries::default(),
            trackers: DigestTrackers::default(),
            publishes: Publishes::default(),
            queries: BTreeMap::new(),
            upload_copies: BTreeMap::new(),
            root_cache: RootCache::default(),
            next_request_id: 0,
            serving: Serving::default(),
            withheld_receipts: Vec::new(),
            started_at: now,
            is_starting: true,
            next_tick: now,
            next_dial: now,
            next_introduction: now + link::INTRODUCTION_INTERVAL,
            next_reintroduction: now,
            is_shutting_down: false,
            messages: Vec::new(),
        };
        router.finish_step(now);
        router
    }

    fn get_local_peer(&self) -> Peer {
        Peer { id: self.context.id, link: None }
    }

    fn is_listed(&self, id: &RelayId) -> bool {
        self.topology.directory().find_relay(id).is_some()
    }

    fn allocate_request_id(&mut self) -> PeerRequestId {
        self.next_request_id += 1;
        self.next_request_id
    }

    fn send_to_shard(&mut self, shard: usize, input: ShardInput) {
        self.probes.record_shard_input(shard);
        self.messages.push(Message::Shard(shard, input));
    }

    fn send_to_replica(&mut self, input: ReplicaInput) {
        self.probes.record_replica_input();
        self.messages.push(Message::Replica(input));
    }

    /// Applies what the last input left to do: changes of routes, and frames to this relay.
    fn finish_step(&mut self, now: Time) {
        loop {
            let is_readiness_stale = self.is_completeness_stale || self.are_routes_stale;
            if std::mem::take(&mut self.is_completeness_stale) {
                self.update_completeness(now);
            }
            if std::mem::take(&mut self.are_routes_stale) {
                self.update_routes(now);
            }
            if is_readiness_stale {
                self.report_readiness();
            }
            let Some(frame) = self.local_frames.pop_front() else { return };
            self.handle_frame(self.get_local_peer(), frame, now);
        }
    }

    fn handle_frame(&mut self, peer: Peer, frame: PeerFrame, now: Time) {
        match frame {
            PeerFrame::Directory { page, confirmation } => {
                self.receive_directory(peer, page, confirmation, now)
            }
            PeerFrame::DirectoryRequest(first_index) => self.serve_directory(peer, first_index),
            PeerFrame::State(state) => self.set_peer_state(peer, state),
            PeerFrame::Heartbeat => {}
            PeerFrame::Subscribe(topics) => self.serve_subscriptions(peer, topics),
            PeerFrame::Unsubscribe(topics) => self.serving.unsubscribe(peer, topics),
            PeerFrame::Publish {
                request_id,
                topic,
                class,
                envelopes,
                has_fallback_replica,
                is_repair,
            } => {
                self.serve_publish(
                    PeerRequest { peer, request_id, topic },
                    class,
                    &envelopes,
                    has_fallback_replica,
                    is_repair,
                );
            }
            PeerFrame::Query { request_id, topic, wrap_hint, query, requester } => {
                self.serve_query(
                    PeerRequest { peer, request_id, topic },
                    requester,
                    wrap_hint,
                    query,
                    now,
                );
            }
            PeerFrame::Broadcast { topic, payload } => {
                self.send_to_subscribers(&topic, PeerFrame::PushBroadcast { topic, payload });
            }
            PeerFrame::Published { request_id, result } => {
                self.handle_publish_result(peer, request_id, result, now);
            }
            PeerFrame::Answer { request_id, result } => {
                self.handle_answer(peer, request_id, result, now);
            }
            PeerFrame::Push { topic, events } => self.handle_push(peer, topic, events, now),
            PeerFrame::Digest { topic, digest } => {
                self.trackers.edit(topic, |tracker| tracker.record_digest(peer, digest, now));
            }
            PeerFrame::RequestUpload { request_id, key } => {
                self.serve_upload(peer, request_id, key, now)
            }
            PeerFrame::Upload { request_id, prefix } => {
                self.finish_upload_copy(peer, request_id, prefix)
            }
            PeerFrame::PushBroadcast { topic, payload } => {
                self.fan_out_broadcast(topic, payload, now)
            }
            PeerFrame::Pull { request_id, topic, request, is_scan } => {
                self.serve_pull(PeerRequest { peer, request_id, topic }, request, is_scan, now);
            }
            PeerFrame::RequestCopyReport(request_id) => {
                self.send_to_replica(ReplicaInput::RequestCopyReport(peer, request_id));
            }
            PeerFrame::CopyReport(report) => self.record_copy_report(peer, report),
            PeerFrame::CopyReportReceived => self.record_report_acknowledgment(peer, now),
            PeerFrame::Replication(frame) => {
                self.send_to_replica(ReplicaInput::Replication(peer, frame));
            }
        }
    }
}

impl Endpoint for Router {
    type Input = RouterInput;

    fn handle_input(&mut self, input: RouterInput, now: Time) {
        match input {
            RouterInput::Subscribe { shard, topics } => self.subscribe_shard(shard, topics, now),
            RouterInput::Unsubscribe { shard, topics } => self.unsubscribe_shard(shard, topics),
            RouterInput::Publish(publish) => self.start_publish(publish, now),
            RouterInput::Query(query) => self.start_query(query, now),
            RouterInput::ResumeUpload { client, key, source } => {
                self.start_upload_copy(client, key, source, now)
            }
            RouterInput::Broadcast { topic, payload } => {
                let replicas = Vec::from_iter(self.get_route(&topic).iter_peers());
                self.send_to_all(replicas, PeerFrame::Broadcast { topic, payload });
            }
            RouterInput::ShardProbed { shard, write_lag } => {
                self.finish_shard_probe(shard, write_lag, now);
            }
            RouterInput::Send(peer, frame) => self.send_frame(peer, frame),
            RouterInput::SendCopyReport(peer, report) => self.send_copy_report(peer, report),
            RouterInput::FallbackReplicaReceipt { request, receipt, primaries } => {
                self.withhold_receipt(request, receipt, primaries, now)
            }
            RouterInput::ReadDone { peer, frame, requester, cost } => {
                self.serving.reads.release(requester, cost);
                self.finish_read(peer, frame, cost, now);
            }
            RouterInput::Committed { pushes, digest_changes } => {
                self.push_commit(&pushes, digest_changes)
            }
            RouterInput::Digests(digests) => {
                digests.into_iter().for_each(|(topic, digest)| self.push_digest(topic, digest));
            }
            RouterInput::Full(is_full) => self.set_state(ReplicaState { is_full, ..self.state }),
            RouterInput::Ingested { topic, cost } => self.serving.release_publish(&topic, cost),
            RouterInput::ReplicaProbed => self.probes.finish_replica_probe(),
            RouterInput::DeviceDirectory(page) => self.receive_device_directory(page, now),
            RouterInput::Directory(signed) => {
                self.update_directory(self.topology.try_update(signed), now)
            }
            RouterInput::OperatorConfirmation => {
                self.is_confirmed_by_operator = true;
                self.confirm_directory();
            }
        }
        self.finish_step(now);
    }

    fn open(&mut self, peer_key: PublicKey, now: Time) -> ConnectionKey {
        self.open_link(peer_key, now)
    }

    fn receive(&mut self, connection: ConnectionKey, bytes: &[u8], now: Time) {
        let Some(link) = self.links.get_mut(connection) else { return };
        if let Some(id) = link.buffer_input(bytes, now) {
            self.request_copy_report(Peer { id, link: Some(connection) });
            self.finish_step(now);
        }
        while let Some(link) = self.links.get_mut(connection).filter(|link| !link.is_closing()) {
            match link.decode_frame() {
                Ok(Some(frame)) => self.receive_frame(connection, frame, now),
                Ok(None) => break,
                Err(error) => self.begin_close(connection, &error.to_string()),
            }
            self.finish_step(now);
        }
    }

    fn close(&mut self, connection: ConnectionKey, now: Time) {
        self.begin_close(connection, "the connection has ended");
        self.links.remove(connection);
        self.finish_step(now);
    }

    fn advance(&mut self, now: Time) {
        if now < self.next_tick {
            return;
        }
        self.next_tick = now + TICK_INTERVAL;
        if self.is_starting && now >= self.started_at + STARTUP_GRACE_PERIOD {
            (self.is_starting, self.are_routes_stale) = (false, true);
        }
        self.maintain_links(now);
        self.send_probes(now);
        let is_available = !self.is_shutting_down && !self.probes.is_replica_stalled(now);
        self.set_state(ReplicaState { is_available, ..self.state });
        self.is_completeness_stale = true;
        self.finish_step(now);
        self.advance_all_pulls(now);
        self.report_unreachable_relays(now);
        self.update_degradation(now);
        self.deliveries.remove_expired(now);
        self.send_checkpoints(now);
        self.expire_upload_copies(now);
        self.release_receipts(now);
        self.advance_publishes(now);
        self.advance_queries(now);
        self.finish_step(now);
    }

    fn get_deadline(&self) -> Time {
        match (self.writable_links.is_empty(), self.has_deferred_pushes) {
            (false, _) => Time::ZERO,
            (true, true) => self.next_tick.min(self.next_push),
            (true, false) => self.next_tick,
        }
    }

    fn poll_output(&mut self, now: Time) -> Option<ConnectionKey> {
        self.release_pushes(now);
        std::iter::from_fn(|| self.writable_links.pop_front())
            .find(|connection| self.links.get(*connection).is_some())
    }

    fn take_output(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) -> OutputState {
        match self.links.get_mut(connection) {
            Some(link) if !link.is_closing() => {
                link.take_output(buffer, max_length, self.is_live_paced, now)
            }
            _ => {
                self.links.remove(connection);
                OutputState::Closed
            }
        }
    }

    fn has_paced_output(&self, connection: ConnectionKey, traffic: Traffic) -> bool {
        (traffic == Traffic::Backlog || self.is_live_paced)
            && self.links.get(connection).is_some_and(|link| link.has_frames(traffic))
    }

    fn take_paced_output(
        &mut self,
        connection: ConnectionKey,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) {
        if let Some(link) = self.links.get_mut(connection) {
            link.take_frames(traffic, buffer, max_length, now);
        }
    }

    fn set_uplink_delays(&mut self, delays: UplinkDelays) {
        self.is_live_paced = delays.live.is_some();
    }

    fn is_closing(&self, connection: ConnectionKey) -> bool {
        self.links.get(connection).is_none_or(Link::is_closing)
    }

    fn begin_shutdown(&mut self, now: Time) {
        self.is_shutting_down = true;
        self.set_state(ReplicaState { is_available: false, ..self.state });
        self.finish_step(now);
    }

    fn is_finished(&self) -> bool {
        self.is_shutting_down
            && self.publishes.is_idle()
            && self.serving.is_idle()
            && self.withheld_receipts.is_empty()
    }

    fn messages(&mut self) -> &mut Vec<Message> {
        &mut self.messages
    }
}
