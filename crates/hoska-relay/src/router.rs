//! Runs the components that use the links to other relays on one thread, and passes each
//! frame and message to the one that it concerns.

use std::collections::BTreeSet;
use std::sync::Arc;

use hoska_wire::placement::get_partition;
use hoska_wire::signature::PublicKey;
use hoska_wire::{RelayId, Topic};

use crate::context::Context;
use crate::edge::Coordinator;
use crate::edge::merger::MergerInput;
use crate::endpoint::{
    ConnectionKey, Endpoint, OutputState, TICK_INTERVAL, Time, Traffic, UplinkDelays,
};
use crate::event_batch::Arena;
use crate::leases::Leases;
use crate::message::{Message, Peer, PeerRequest, ReplicaInput, RouterInput, ShardInput};
use crate::peers::{PeerEvent, Peers, Received};
use crate::pressure::Pressure;
use crate::protocol::{PeerFrame, Transfer};
use crate::replication::ReplicaServer;
use crate::topology::Topology;
use crate::workers::{Io, Workers};

pub(crate) struct Router {
    context: Arc<Context>,
    io: Io,
    edge: Coordinator,
    replica: ReplicaServer,
    leases: Leases,
    arena: Arena,
    next_tick: Time,
}

impl Router {
    /// `transfer` is the one that the store has recorded.
    pub fn new(
        context: Arc<Context>,
        topology: Arc<Topology>,
        transfer: Transfer,
        now: Time,
    ) -> Self {
        let mut router = Self {
            io: Io {
                peers: Peers::new(context.clone(), topology.clone(), now),
                workers: Workers::new(context.shard_count, context.get_merger_count()),
            },
            edge: Coordinator::new(context.clone()),
            leases: Leases::new(topology.clone()),
            replica: ReplicaServer::new(context.clone(), topology, transfer, now),
            arena: Arena::default(),
            next_tick: now,
            context,
        };
        router.finish_step(now);
        router
    }

    pub fn suspected_relays(&self) -> &BTreeSet<RelayId> {
        self.io.peers.suspected_relays()
    }

    /// Applies what the last input left to do: events of the links, changes of the replica's state
    /// and of routes, and frames to this relay.
    fn finish_step(&mut self, now: Time) {
        loop {
            while let Some(event) = self.io.peers.poll_event() {
                self.handle_peer_event(event, now);
            }
            let has_new_status = self.replica.update_status(&mut self.io, now);
            let has_new_routes = self.io.peers.take_change(now);
            if has_new_routes {
                self.edge.update_routes(&mut self.io, now);
            }
            if has_new_status || has_new_routes {
                self.report_readiness();
            }
            let Some(frame) = self.io.peers.poll_local_frame() else { return };
            self.handle_frame(self.io.peers.get_local_peer(), frame, now);
        }
    }

    fn report_readiness(&self) {
        let Context { id, metrics, .. } = &*self.context;
        let is_ready = self.io.peers.state().is_available
            && self.context.is_directory_confirmed()
            && metrics.damaged_events.get() == 0
            && self.replica.is_caught_up()
            && self.edge.can_save_events(&self.io);
        let entry = self.io.peers.topology().directory().find_relay(id);
        metrics.ready.set(is_ready.into());
        metrics.draining.set(entry.is_none_or(|relay| relay.is_draining).into());
    }

    fn handle_peer_event(&mut self, event: PeerEvent, now: Time) {
        let Self { io, replica, leases, .. } = self;
        leases.handle_peer_event(&mut io.peers, &event);
        match event {
            PeerEvent::LinkUp(peer) => replica.add_peer(io, peer, now),
            PeerEvent::LinkDown(peer) => replica.remove_peer(io, peer),
            PeerEvent::Gap(peer) => replica.request_copy_report(io, peer),
            PeerEvent::Suspicion { id, is_suspected } => {
                tracing::debug!(relay = %id, is_suspected, "suspicion changed");
                let relays = io.peers.list_bypassed_relays(now);
                io.workers.send_to_shards(|| ShardInput::Suspected(relays.clone()));
            }
            PeerEvent::StorageChanged => replica.handle_storage_change(io),
            PeerEvent::Topology(topology) => {
                io.workers.send_to_shards(|| ShardInput::Topology(topology.clone()));
                replica.set_topology(io, topology.clone(), now);
                io.workers.messages().push(Message::Topology(topology));
            }
            PeerEvent::DirectoryConfirmed => {
                io.workers.send_to_shards(|| ShardInput::DirectoryConfirmed);
                io.workers.messages().push(Message::Topology(io.peers.topology().clone()));
            }
            PeerEvent::Dial(id) => io.workers.messages().push(Message::Dial(id)),
        }
    }

    fn handle_frame(&mut self, peer: Peer, frame: PeerFrame, now: Time) {
        let Self { io, edge, replica, .. } = self;
        let merge = |io: &mut Io, topic: Topic, input| {
            io.workers.send_to_merger(get_partition(&topic), input, now)
        };
        match frame {
            // `Peers` handles these itself.
            PeerFrame::Directory { .. }
            | PeerFrame::DirectoryRequest(_)
            | PeerFrame::State(_)
            | PeerFrame::Heartbeat
            | PeerFrame::Probe(_)
            | PeerFrame::ProbeResponse(_)
            | PeerFrame::Alarm(_) => {}

            PeerFrame::Published { request_id, result } => {
                edge.handle_publish_result(io, peer, request_id, result, now)
            }
            PeerFrame::Answer { request_id, result } => {
                edge.handle_answer(io, peer, request_id, result, now)
            }
            PeerFrame::Push { topic, events } => {
                for (id, envelope) in events {
                    let envelope = self.arena.store(envelope);
                    merge(io, topic, MergerInput::Push { replica: peer, topic, id, envelope });
                }
            }
            PeerFrame::Announce(events) => {
                for (topic, id) in events {
                    merge(io, topic, MergerInput::Announce { replica: peer, topic, id });
                }
            }
            PeerFrame::Resend { topic, id, envelope } => {
                merge(io, topic, MergerInput::Resend { replica: peer, topic, id, envelope })
            }
            PeerFrame::Digest { topic, digest } => {
                merge(io, topic, MergerInput::Digest { replica: peer, topic, digest })
            }
            PeerFrame::PushBroadcast { topic, payload } => {
                merge(io, topic, MergerInput::Broadcast { topic, payload })
            }
            PeerFrame::RequestUpload { request_id, key } => {
                edge.serve_upload(io, peer, request_id, key, now)
            }
            PeerFrame::Upload { request_id, prefix } => {
                edge.finish_upload_copy(io, peer, request_id, prefix)
            }

            PeerFrame::Subscribe(topics) => replica.subscriptions.subscribe(io, peer, topics),
            PeerFrame::Unsubscribe(topics) => replica.subscriptions.unsubscribe(peer, topics),
            PeerFrame::AnnounceOnly(partitions) => {
                replica.subscriptions.announcements.set_partitions(&mut io.peers, peer, partitions)
            }
            PeerFrame::RequestResend(events) => {
                replica.subscriptions.resend_messages(&mut io.peers, peer, events)
            }
            PeerFrame::Broadcast { topic, payload } => {
                let frame = PeerFrame::PushBroadcast { topic, payload };
                replica.subscriptions.send_to_subscribers(&mut io.peers, &topic, frame)
            }
            PeerFrame::Publish {
                request_id,
                topic,
                class,
                envelopes,
                has_fallback_replica,
                is_repair,
            } => {
                let request = PeerRequest { peer, request_id, topic };
                replica.serve_publish(
                    io,
                    request,
                    class,
                    &envelopes,
                    has_fallback_replica,
                    is_repair,
                )
            }
            PeerFrame::Query { request_id, topic, wrap_hint, query, requester, is_for_draft } => {
                // After a pause of the process, a query can precede the tick that notices silent links.
                if now >= self.next_tick {
                    replica.apply_time(io, now);
                    replica.update_status(io, now);
                }
                let request = PeerRequest { peer, request_id, topic };
                replica.serve_query(io, request, (requester, is_for_draft), wrap_hint, query, now)
            }
            PeerFrame::Pull { request_id, topic, request, priority } => replica.serve_pull(
                io,
                PeerRequest { peer, request_id, topic },
                request,
                priority,
                now,
            ),
            PeerFrame::Replication(frame) => {
                io.workers.send_to_replica(ReplicaInput::Replication(peer, frame))
            }
            PeerFrame::RequestCopyReport(request_id) => {
                io.workers.send_to_replica(ReplicaInput::RequestCopyReport(peer, request_id))
            }
            PeerFrame::CopyReport(report) => replica.record_copy_report(io, peer, &report),
            PeerFrame::CopyReportReceived => {
                replica.fallback_receipts.record_acknowledgment(&mut io.peers, peer, now)
            }
            PeerFrame::Lease(frame) => self.leases.handle_frame(io, peer, frame, now),
            PeerFrame::RequestWatermark(serial) => replica.serve_watermark(io, peer, serial),
            PeerFrame::Watermark(watermark) => {
                replica.quorum_reads.record_watermark(io, peer, &watermark, now)
            }
        }
    }
}

impl Endpoint for Router {
    type Input = RouterInput;

    fn handle_input(&mut self, input: RouterInput, now: Time) {
        let Self { io, edge, replica, .. } = self;
        match input {
            RouterInput::Subscribe { shard, topics } => {
                self.leases.subscribe_shard(io, shard, &topics);
                edge.set_subscribed(io, shard, topics, true, now)
            }
            RouterInput::Unsubscribe { shard, topics } => {
                self.leases.unsubscribe_shard(io, shard, &topics);
                edge.set_subscribed(io, shard, topics, false, now)
            }
            RouterInput::Publish(publish) => edge.start_publish(io, publish, now),
            RouterInput::Query(query) => edge.start_query(io, query, now),
            RouterInput::ResumeUpload { client, key, source } => {
                edge.start_upload_copy(io, client, key, source, now)
            }
            RouterInput::Broadcast { topic, payload } => edge.send_broadcast(io, topic, payload),
            RouterInput::ShardProbed { shard, write_lag } => {
                edge.finish_shard_probe(io, shard, write_lag, now)
            }

            RouterInput::LatePushers(relays) => edge.update_penalties(io, &relays, now),

            RouterInput::Send(peer, frame) => io.peers.send_frame(peer, frame),
            RouterInput::SendCopyReport(peer, report) => {
                replica.fallback_receipts.send_copy_report(&mut io.peers, peer, report)
            }
            RouterInput::FallbackReplicaReceipt { request, receipt, primaries } => {
                replica.fallback_receipts.withhold(&mut io.peers, request, receipt, primaries, now)
            }
            RouterInput::UnconfirmedControl(peer, unconfirmed) => {
                replica.set_unconfirmed_control(peer, *unconfirmed)
            }
            RouterInput::ControlPulled { peer, topic, serial, is_complete } => {
                replica.quorum_reads.finish_pull(io, peer, topic, serial, is_complete, now)
            }
            RouterInput::ReadDone { peer, frame, requester, cost } => {
                replica.finish_read(io, peer, frame, requester, cost, now)
            }
            RouterInput::Committed { pushes, digest_changes } => {
                replica.subscriptions.push_commit(&mut io.peers, &pushes, digest_changes, now)
            }
            RouterInput::Digests(digests) => {
                for (topic, digest) in digests {
                    replica.subscriptions.push_digest(&mut io.peers, topic, digest);
                }
            }
            RouterInput::ControlFingerprints(fingerprints) => {
                self.leases.followers.push_fingerprints(&mut io.peers, fingerprints)
            }
            RouterInput::Ingested { topic, cost } => replica.release_publish(&topic, cost),
            RouterInput::Full(is_full) => io.peers.edit_state(|state| state.is_full = is_full),
            RouterInput::ReplicaProbed => io.workers.finish_replica_probe(),

            RouterInput::DeviceDirectory(page) => io.peers.receive_device_directory(page),
            RouterInput::Directory(signed) => io.peers.publish_directory(signed),
            RouterInput::OperatorConfirmation => io.peers.confirm_by_operator(),
        }
        self.finish_step(now);
    }

    fn open(&mut self, peer_key: PublicKey, now: Time) -> ConnectionKey {
        self.io.peers.open_link(peer_key, now)
    }

    fn receive(&mut self, connection: ConnectionKey, bytes: &[u8], now: Time) {
        self.io.peers.receive(connection, bytes, now);
        self.finish_step(now);
        while let Some(received) = self.io.peers.receive_frame(connection, now) {
            if let Received::Frame(peer, frame) = received {
                self.handle_frame(peer, frame, now);
            }
            self.finish_step(now);
        }
    }

    fn close(&mut self, connection: ConnectionKey, now: Time) {
        self.io.peers.close(connection);
        self.finish_step(now);
    }

    fn advance(&mut self, now: Time) {
        self.io.peers.detect_failures(now);
        if now < self.next_tick {
            return self.finish_step(now);
        }
        self.next_tick = now + TICK_INTERVAL;
        // A link that carries a watermark needs no heartbeat.
        self.leases.advance(&mut self.io, self.replica.counting_partitions(), now);
        let Io { peers, workers } = &mut self.io;
        peers.advance(now);
        workers.send_probes(now);
        let is_available = !peers.is_shutting_down() && !workers.is_replica_stalled(now);
        peers.edit_state(|state| state.is_available = is_available);
        self.replica.apply_time(&self.io, now);
        self.finish_step(now);
        self.replica.advance(&mut self.io, now);
        self.edge.advance(&mut self.io, now);
        self.finish_step(now);
        // The replica's thread changes the count of damaged events without a message.
        self.report_readiness();
    }

    fn get_deadline(&self) -> Time {
        let deadline = self.next_tick.min(self.io.peers.get_check_time());
        let deadline = deadline.min(self.io.peers.get_change_time());
        let deadline = deadline.min(self.replica.quorum_reads.get_request_time());
        self.io.peers.get_write_time().map_or(deadline, |time| time.min(deadline))
    }

    fn poll_output(&mut self, now: Time) -> Option<ConnectionKey> {
        self.replica.quorum_reads.request_watermarks(&mut self.io.peers, now);
        self.io.peers.poll_output(now)
    }

    fn take_output(
        &mut self,
        connection: ConnectionKey,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) -> OutputState {
        self.replica.subscriptions.announcements.flush(&mut self.io.peers, connection);
        self.io.peers.take_output(connection, buffer, max_length, now)
    }

    fn has_paced_output(&self, connection: ConnectionKey, traffic: Traffic) -> bool {
        self.io.peers.has_paced_output(connection, traffic)
    }

    fn take_paced_output(
        &mut self,
        connection: ConnectionKey,
        traffic: Traffic,
        buffer: &mut Vec<u8>,
        max_length: usize,
        now: Time,
    ) {
        self.io.peers.take_paced_output(connection, traffic, buffer, max_length, now);
    }

    fn set_pressure(&mut self, pressure: Pressure) {
        self.io.peers.set_pressure(pressure);
    }

    fn set_uplink_delays(&mut self, delays: UplinkDelays) {
        self.io.peers.set_live_paced(delays.live.is_some());
    }

    fn is_closing(&self, connection: ConnectionKey) -> bool {
        self.io.peers.is_closing(connection)
    }

    fn begin_shutdown(&mut self, now: Time) {
        self.io.peers.begin_shutdown();
        self.finish_step(now);
    }

    fn is_finished(&self) -> bool {
        self.io.peers.is_shutting_down() && self.edge.is_idle() && self.replica.is_idle()
    }

    fn messages(&mut self) -> &mut Vec<Message> {
        self.io.workers.messages()
    }
}
