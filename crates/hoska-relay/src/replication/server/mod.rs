//! The part of a replica that runs with the links. It bounds the work that peers request of the
//! store, and decides what each answer may claim.

mod announcements;
mod catch_up;
mod eligibility;
mod fallback_receipts;
mod pull_queue;
mod quorum_reads;
mod subscriptions;

use std::collections::BTreeMap;
use std::sync::Arc;

use hoska_wire::coverage::{Completeness, Coverage};
use hoska_wire::frame::{EnvelopeBatch, Refusal};
use hoska_wire::placement::get_partition;
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Class, Topic, WrapHint};

use self::catch_up::CatchUp;
use self::fallback_receipts::FallbackReceipts;
use self::pull_queue::PullQueue;
use self::quorum_reads::{QuorumReads, Read};
use self::subscriptions::Subscriptions;
use crate::admission::{Admission, REPLICA_CAPACITY};
use crate::context::Context;
use crate::cost::{get_publish_cost, get_query_cost};
use crate::endpoint::Time;
use crate::message::{Eligibility, Peer, PeerRequest, ReplicaInput};
use crate::partition_set::PartitionSet;
use crate::protocol::{
    CopyReport, PeerFrame, ReplicationFrame, Transfer, UnconfirmedControl, Watermark,
};
use crate::refusal::OVERLOADED;
use crate::shares::{Requester, Shares};
use crate::topology::Topology;
use crate::workers::Io;

/// The most memory that the answers of queued reads may need.
const MAX_READ_COST: usize = 64 << 20;

pub(crate) struct ReplicaServer {
    context: Arc<Context>,
    pub subscriptions: Subscriptions,
    pub fallback_receipts: FallbackReceipts,
    pub quorum_reads: QuorumReads,
    admission: Admission<REPLICA_CAPACITY>,
    reads: Shares<MAX_READ_COST>,
    pulls: BTreeMap<Peer, PullQueue>,
    catch_up: CatchUp,
    is_status_stale: bool,
    /// What the store's writer was last told.
    eligibility: Eligibility,
    /// For each link, the last [`crate::message::RouterInput::UnconfirmedControl`].
    unconfirmed_control: BTreeMap<Peer, UnconfirmedControl>,
}

impl ReplicaServer {
    /// `transfer` is the one that the store has recorded.
    pub fn new(
        context: Arc<Context>,
        topology: Arc<Topology>,
        transfer: Transfer,
        now: Time,
    ) -> Self {
        Self {
            subscriptions: Subscriptions::new(&context.metrics),
            fallback_receipts: FallbackReceipts::default(),
            quorum_reads: QuorumReads::default(),
            admission: Admission::default(),
            reads: Shares::default(),
            pulls: BTreeMap::new(),
            catch_up: CatchUp::new(context.id, topology, transfer, now),
            is_status_stale: true,
            eligibility: Eligibility { transfer, ..Eligibility::default() },
            unconfirmed_control: BTreeMap::new(),
            context,
        }
    }

    /// Runs the timers. Call it once per tick.
    pub fn advance(&mut self, io: &mut Io, now: Time) {
        self.advance_all_pulls(io, now);
        self.subscriptions.announcements.remove_expired(now);
        self.fallback_receipts.release_receipts(&mut io.peers, now);
        self.quorum_reads.advance(io, now);
    }

    /// Returns true if every admitted publish has been answered.
    pub fn is_idle(&self) -> bool {
        self.admission.is_empty() && self.fallback_receipts.is_empty()
    }

    pub fn is_caught_up(&self) -> bool {
        self.catch_up.count_lagging_partitions() == 0
    }

    /// Returns the partitions in which this replica counts toward quorums.
    pub fn counting_partitions(&self) -> PartitionSet {
        self.eligibility.counting
    }

    pub fn add_peer(&mut self, io: &mut Io, peer: Peer, now: Time) {
        io.workers.send_to_replica(ReplicaInput::LinkUp(peer));
        self.fallback_receipts.add_peer(peer);
        self.unconfirmed_control.insert(peer, UnconfirmedControl::for_new_link());
        self.catch_up.add_source(peer.id, io.peers.iter_linked().count() == 1, now);
        self.request_copy_report(io, peer);
    }

    pub fn remove_peer(&mut self, io: &mut Io, peer: Peer) {
        io.workers.send_to_replica(ReplicaInput::LinkDown(peer.id));
        self.subscriptions.remove_edge(peer);
        self.fallback_receipts.remove_peer(peer);
        self.unconfirmed_control.remove(&peer);
        self.quorum_reads.remove_peer(peer);
        self.pulls.remove(&peer);
        self.is_status_stale = true;
    }

    pub fn set_topology(&mut self, io: &mut Io, topology: Arc<Topology>, now: Time) {
        io.workers.send_to_replica(ReplicaInput::Topology(topology.clone()));
        self.catch_up.set_topology(topology, &io.peers, now);
        self.is_status_stale = true;
    }

    pub fn handle_storage_change(&mut self, io: &mut Io) {
        self.is_status_stale = true;
        if io.peers.state().can_store() {
            // The others have saved events without this relay.
            for peer in Vec::from_iter(io.peers.iter_linked()) {
                self.request_copy_report(io, peer);
            }
        }
    }

    /// Discards the evidence of `peer`, which may have stored events that this relay has missed.
    pub fn request_copy_report(&mut self, io: &mut Io, peer: Peer) {
        if let Some(request_id) = self.catch_up.discard_report(&peer.id) {
            io.peers.send_frame(peer, PeerFrame::RequestCopyReport(request_id));
            self.is_status_stale = true;
        }
    }

    pub fn record_copy_report(&mut self, io: &mut Io, peer: Peer, report: &CopyReport) {
        if !report.pending_fallback.is_empty() {
            io.peers.send_frame(peer, PeerFrame::CopyReportReceived);
        }
        self.catch_up.record_report(&peer.id, report);
        self.is_status_stale = true;
    }

    /// Makes [`Self::update_status`] apply the passage of time.
    pub fn apply_time(&mut self, io: &Io, now: Time) {
        // Only a gap can then change the status, and only retention needs a recent agreement.
        let is_constant = self.catch_up.has_highest_status()
            && io.peers.reaches_all_without_gap(now)
            && io.peers.topology().directory().retention_seconds.is_none();
        self.is_status_stale |= !is_constant;
    }

    /// Derives what this replica may claim from its evidence, and returns false if that is unchanged.
    pub fn update_status(&mut self, io: &mut Io, now: Time) -> bool {
        if !std::mem::take(&mut self.is_status_stale) {
            return false;
        }
        let Self { catch_up, context, .. } = self;
        let stale_partitions = catch_up.stale_partitions();
        *context.awaited_relays.lock() = catch_up.update(&io.peers, now);
        if catch_up.stale_partitions() != stale_partitions {
            io.workers
                .send_to_replica(ReplicaInput::StalePartitions(catch_up.stale_partitions().into()));
        }
        *context.directory_agreement.lock() = catch_up.find_directory_agreement(&io.peers, now);
        context.metrics.catching_up_partitions.set(catch_up.count_lagging_partitions() as i64);
        io.peers.edit_state(|state| state.complete = catch_up.list_current_primary_partitions());
        let eligibility = catch_up.eligibility();
        if std::mem::replace(&mut self.eligibility, eligibility) != eligibility {
            io.workers.send_to_replica(ReplicaInput::Eligibility(eligibility.into()));
        }
        true
    }

    pub fn serve_publish(
        &mut self,
        io: &mut Io,
        request @ PeerRequest { peer, request_id, topic }: PeerRequest,
        class: Class,
        envelopes: &EnvelopeBatch,
        has_fallback_replica: bool,
        is_repair: bool,
    ) {
        let refusal = match envelopes.expand() {
            Ok(envelopes) => {
                if self.admission.try_admit(topic, class, get_publish_cost(&envelopes)) {
                    let completeness = self.catch_up.get_completeness(get_partition(&topic));
                    let input = ReplicaInput::Publish {
                        is_behind: completeness == Completeness::Partial,
                        request,
                        envelopes,
                        has_fallback_replica,
                        is_repair,
                    };
                    return io.workers.send_to_replica(input);
                }
                OVERLOADED
            }
            Err(error) => Refusal::Invalid(error.to_string()),
        };
        io.peers.send_frame(peer, PeerFrame::Published { request_id, result: Err(refusal) });
    }

    /// Records that a publish has left the writer's queue.
    pub fn release_publish(&mut self, topic: &Topic, cost: usize) {
        self.admission.release(topic, cost);
    }

    pub fn serve_query(
        &mut self,
        io: &mut Io,
        request @ PeerRequest { peer, request_id, topic }: PeerRequest,
        (requester, is_for_draft): (Requester, bool),
        wrap_hint: WrapHint,
        query: Query,
        now: Time,
    ) {
        // Most comparisons have short answers, which do not wait for the backlog.
        let has_capacity = matches!(query, Query::Compare(_)) || !io.peers.is_congested(peer, now);
        if !has_capacity || !self.reads.can_admit(requester) {
            return io
                .peers
                .send_frame(peer, PeerFrame::Answer { request_id, result: Err(OVERLOADED) });
        }
        self.reads.add(requester, get_query_cost(&query));
        let partition = get_partition(&topic);
        let coverage = Coverage {
            directory_version: io.peers.topology().directory().version,
            completeness: self.catch_up.get_completeness(partition),
            ..Coverage::default()
        };
        let read = Read { request, requester, wrap_hint, query, coverage, is_for_draft };
        if read.has_control_range() && self.eligibility.counting.contains(partition) {
            self.quorum_reads.start(io, read, now);
        } else {
            read.submit(&mut io.workers);
        }
    }

    /// Sends the result of a read. A burst of queries can fill the link after they were admitted.
    pub fn finish_read(
        &mut self,
        io: &mut Io,
        peer: Peer,
        mut frame: PeerFrame,
        requester: Requester,
        cost: usize,
        now: Time,
    ) {
        self.reads.release(requester, cost);
        if let PeerFrame::Answer { result, .. } = &mut frame
            && !result.as_ref().is_ok_and(|it| matches!(it.answer, Answer::Compare(_)))
            && io.peers.is_congested(peer, now)
        {
            *result = Err(OVERLOADED);
        }
        match frame {
            PeerFrame::Replication(ReplicationFrame::Pulled { .. }) => {
                self.finish_pull_read(io, peer, frame, cost)
            }
            _ => io.peers.send_frame(peer, frame),
        }
        self.advance_pulls(io, peer, now);
    }

    pub fn set_unconfirmed_control(&mut self, peer: Peer, unconfirmed: UnconfirmedControl) {
        self.unconfirmed_control.entry(peer).and_modify(|current| *current = unconfirmed);
    }

    /// Answers a request for a watermark, without waiting for the disk.
    pub fn serve_watermark(&self, io: &mut Io, peer: Peer, serial: u64) {
        let Some(&unconfirmed) = self.unconfirmed_control.get(&peer) else { return };
        let topology = io.peers.topology();
        let own_partitions = topology.get_roles(&self.context.id).replica;
        let partitions =
            unconfirmed.partitions & own_partitions & topology.get_roles(&peer.id).replica;
        let watermark = Watermark {
            serial,
            directory_version: topology.directory().version,
            ineligible: own_partitions - self.eligibility.counting,
            unconfirmed: UnconfirmedControl { partitions, ..unconfirmed },
        };
        io.peers.send_frame(peer, PeerFrame::Watermark(watermark.into()));
    }
}
