//! Holds back a query for control events until this replica has those of a read quorum.
//!
//! Each other replica of the topic is asked for a [`Watermark`]. It usually says that this replica
//! has confirmed all of the sender's control events, and otherwise the topic is pulled. One request
//! per link serves all queries that have arrived since the last one.
//!
//! No clock is evidence: a watermark counts only for the queries that preceded its request.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::coverage::{Coverage, ReplicaMask};
use hoska_wire::placement::get_partition;
use hoska_wire::query::Query;
use hoska_wire::{Class, Topic, WrapHint};

use crate::endpoint::Time;
use crate::message::{Peer, PeerRequest, ReadJob, ReplicaInput};
use crate::peers::Peers;
use crate::protocol::{PeerFrame, Watermark};
use crate::shares::Requester;
use crate::workers::{Io, Workers};

/// After this long, a query is answered with the replicas that it has. The edge waits longer.
const QUORUM_TIMEOUT: Duration = Duration::from_secs(1);
/// Under pressure, reads wait to share their requests. At half utilization, each link that was asked
/// adds this much to the time until the next ones.
const REQUEST_INTERVAL_PER_LINK: Duration = Duration::from_micros(100);
const MAX_REQUEST_INTERVAL: Duration = Duration::from_millis(50);

/// An admitted query.
pub(super) struct Read {
    pub request: PeerRequest,
    pub requester: Requester,
    pub wrap_hint: WrapHint,
    pub query: Query,
    pub coverage: Coverage,
    pub is_for_draft: bool,
}

#[derive(Default)]
pub(crate) struct QuorumReads {
    /// By serial number. The admission of reads bounds them.
    pending: BTreeMap<u64, PendingRead>,
    last_serial: u64,
    /// The reads that wait for the watermark of each replica.
    awaiting_watermark: BTreeSet<(Peer, u64)>,
    /// The reads that wait for a pull of their topic from each replica.
    awaiting_pull: BTreeSet<(Peer, Topic, u64)>,
    /// The replicas whose last request precedes a read that needs them.
    due_requests: BTreeSet<Peer>,
    next_request_time: Time,
    delays: BTreeMap<Peer, ResponseDelay>,
}

/// How long one replica takes to answer, which includes the queues of its link.
#[derive(Default)]
struct ResponseDelay {
    /// The serial number and time of the unanswered request that is being measured.
    sample: Option<(u64, Time)>,
    last_delay: Duration,
    measured_at: Time,
}

struct PendingRead {
    read: Read,
    /// The replicas that may still be added to the coverage, with their ranks.
    awaited: Vec<(Peer, usize)>,
    deadline: Time,
}

impl Read {
    pub fn has_control_range(&self) -> bool {
        match &self.query {
            Query::Compare(ranges) => ranges.iter().any(|(range, _)| range.class == Class::Control),
            Query::Read { range, .. } => range.class == Class::Control,
            _ => false,
        }
    }

    pub fn submit(self, workers: &mut Workers) {
        let Self { request, requester, wrap_hint, query, coverage, is_for_draft } = self;
        workers.send_to_readers(ReadJob::Query {
            request,
            requester,
            wrap_hint,
            query,
            coverage,
            is_for_draft,
        });
    }

    fn add_replica(&mut self, rank: usize) {
        self.coverage.replicas = self.coverage.replicas | ReplicaMask::from_iter([rank]);
    }
}

impl ResponseDelay {
    fn record_response(&mut self, serial: u64, now: Time) {
        if let Some((_, sent_at)) = self.sample.take_if(|(sampled, _)| *sampled <= serial) {
            (self.last_delay, self.measured_at) = (now - sent_at, now);
        }
    }

    /// Returns the least time that a response would take. A measurement is valid for its own length.
    fn estimate(&self, now: Time) -> Duration {
        let sample_age = self.sample.map_or(Duration::ZERO, |(_, sent_at)| now - sent_at);
        let is_recent = now < self.measured_at + self.last_delay;
        sample_age.max(if is_recent { self.last_delay } else { Duration::ZERO })
    }
}

impl PendingRead {
    fn is_finished(
        &self,
        peers: &Peers,
        delays: &BTreeMap<Peer, ResponseDelay>,
        now: Time,
    ) -> bool {
        let (topology, count) = (peers.topology(), self.read.coverage.replicas.len());
        // Only in a set of three is a majority less than the read quorum. A device then does without
        // the third replica, so its deliveries need not wait for one that is as slow as a silent one.
        let has_majority = 2 * count > topology.get_replica_count();
        let max_delay = if has_majority { QUORUM_TIMEOUT / 2 } else { QUORUM_TIMEOUT };
        let allowance = peers.get_timeout_allowance(now);
        let is_late = |(peer, _): &(Peer, usize)| {
            peers.is_silent(*peer, now)
                || delays.get(peer).is_some_and(|delay| delay.estimate(now) > max_delay + allowance)
        };
        count >= topology.get_quorums().read
            || self.awaited.iter().all(is_late)
            || now >= self.deadline + allowance
    }
}

impl QuorumReads {
    /// Starts a read of a partition in which this replica counts.
    pub(super) fn start(&mut self, io: &mut Io, mut read: Read, now: Time) {
        self.last_serial += 1;
        let placement = io.peers.topology().get_placement(get_partition(&read.request.topic));
        let mut awaited = Vec::new();
        for (rank, id) in placement.replicas().iter().enumerate() {
            match io.peers.find_peer(id) {
                Some((Peer { link: None, .. }, _)) => read.add_replica(rank),
                Some((peer, _)) if io.peers.is_responsive(peer) => {
                    awaited.push((peer, rank));
                    self.awaiting_watermark.insert((peer, self.last_serial));
                    self.due_requests.insert(peer);
                }
                _ => {}
            }
        }
        let deadline = now + QUORUM_TIMEOUT;
        self.pending.insert(self.last_serial, PendingRead { read, awaited, deadline });
        self.submit_if_finished(io, self.last_serial, now);
    }

    pub(super) fn remove_peer(&mut self, peer: Peer) {
        self.due_requests.remove(&peer);
        self.delays.remove(&peer);
    }

    /// Returns when [`Self::request_watermarks`] next has work.
    pub fn get_request_time(&self) -> Time {
        if self.due_requests.is_empty() { Time::MAX } else { self.next_request_time }
    }

    /// Requests the watermarks for the reads that have started since the last call.
    pub fn request_watermarks(&mut self, peers: &mut Peers, now: Time) {
        if now >= self.get_request_time() {
            let replicas = std::mem::take(&mut self.due_requests);
            let interval = REQUEST_INTERVAL_PER_LINK * replicas.len() as u32;
            self.next_request_time =
                now + peers.pressure().scale_interval(interval).min(MAX_REQUEST_INTERVAL);
            for &peer in &replicas {
                self.delays.entry(peer).or_default().sample.get_or_insert((self.last_serial, now));
            }
            peers.send_to_all(replicas, PeerFrame::RequestWatermark(self.last_serial));
        }
    }

    pub fn record_watermark(&mut self, io: &mut Io, peer: Peer, watermark: &Watermark, now: Time) {
        self.delays.entry(peer).and_modify(|delay| delay.record_response(watermark.serial, now));
        let answered =
            self.awaiting_watermark.extract_if((peer, 0)..=(peer, watermark.serial), |_| true);
        // One pull serves the reads of a topic, up to the last.
        let mut pulls = BTreeMap::new();
        for (_, serial) in Vec::from_iter(answered) {
            let Some(PendingRead { read, .. }) = self.pending.get(&serial) else { continue };
            let (topic, partition) = (read.request.topic, get_partition(&read.request.topic));
            let is_eligible = watermark.directory_version == read.coverage.directory_version
                && !watermark.ineligible.contains(partition);
            if is_eligible && watermark.unconfirmed.may_contain(&topic) {
                self.awaiting_pull.insert((peer, topic, serial));
                pulls.insert(topic, serial);
            } else {
                self.record_response(io, serial, peer, is_eligible, now);
            }
        }
        for (topic, serial) in pulls {
            io.workers.send_to_replica(ReplicaInput::PullControl { peer, topic, serial });
        }
    }

    /// Handles the end of the pull that has started after the read `last_serial`.
    pub fn finish_pull(
        &mut self,
        io: &mut Io,
        peer: Peer,
        topic: Topic,
        last_serial: u64,
        is_complete: bool,
        now: Time,
    ) {
        let range = (peer, topic, 0)..=(peer, topic, last_serial);
        for (.., serial) in Vec::from_iter(self.awaiting_pull.extract_if(range, |_| true)) {
            self.record_response(io, serial, peer, is_complete, now);
        }
    }

    /// Finishes the reads whose remaining replicas are silent or late.
    pub(super) fn advance(&mut self, io: &mut Io, now: Time) {
        for serial in Vec::from_iter(self.pending.keys().copied()) {
            self.submit_if_finished(io, serial, now);
        }
    }

    fn record_response(
        &mut self,
        io: &mut Io,
        serial: u64,
        peer: Peer,
        is_covered: bool,
        now: Time,
    ) {
        let Some(PendingRead { read, awaited, .. }) = self.pending.get_mut(&serial) else { return };
        for (_, rank) in awaited.extract_if(.., |(other, _)| *other == peer) {
            if is_covered {
                read.add_replica(rank);
            }
        }
        self.submit_if_finished(io, serial, now);
    }

    fn submit_if_finished(&mut self, io: &mut Io, serial: u64, now: Time) {
        let is_finished =
            |_: &u64, pending: &mut PendingRead| pending.is_finished(&io.peers, &self.delays, now);
        let Some((_, pending)) = self.pending.extract_if(serial..=serial, is_finished).next()
        else {
            return;
        };
        for (peer, _) in pending.awaited {
            self.awaiting_watermark.remove(&(peer, serial));
            self.awaiting_pull.remove(&(peer, pending.read.request.topic, serial));
        }
        pending.read.submit(&mut io.workers);
    }
}
