//! Decides which partitions this relay has caught up on.
//!
//! The only evidence is the [`CopyReport`] of each other relay, since any of them may hold a copy as
//! a fallback replica or a former primary replica. A report stays valid while this relay hears that
//! one and stores what is published. After any gap it requests a new one. Nothing here is stored,
//! because a stored claim would be rolled back along with the disk.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::placement::{PARTITION_COUNT, PRIMARY_COUNT};

use super::Router;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::{CopyReport, PeerFrame, PeerRequestId, ReplicaState};
use crate::topology::{PartitionSet, Topology};

/// A longer silence of a link is a gap. It is below the time after which an edge turns to fallback
/// replicas, so a relay notices a partition before the other side can save without its side.
pub(super) const GAP_TIMEOUT: Duration = Duration::from_secs(1);
/// How long a relay waits for all other links before it first does without one.
const LINK_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct Completeness {
    /// The partitions that this relay is primary replica to.
    primaries: PartitionSet,
    /// The relays that have had a link since the start.
    sources: BTreeMap<RelayId, Source>,
    links_expected_until: Time,
    /// The partitions that have been complete since the start.
    established: PartitionSet,
    /// Those of them of which every relay that is heard has nothing more.
    caught_up: PartitionSet,
    /// The partitions whose answers are complete. It can change with every event, so peers are told
    /// only of [`ReplicaState::complete`], which includes it.
    pub verified: PartitionSet,
}

/// What this relay has copied from one other.
#[derive(Default)]
struct Source {
    request_id: PeerRequestId,
    /// The last response to it, which may be about a directory that is still in transit.
    report: Option<CopyReport>,
    /// The partitions that a scan on the current link has covered.
    scanned: PartitionSet,
    /// The partitions that are copied according to the response to `request_id`.
    current: PartitionSet,
    /// The partitions that have been current since the start.
    copied: PartitionSet,
    /// The partitions that are not copied although there has been a link. The other copy of a saved
    /// event may have been on a disk that this relay has lost, so no further relay can replace this
    /// one, even after the end of the link.
    required: PartitionSet,
    /// Those of `copied` that were current while the relay could read its whole log. The others may
    /// lack a saved event, but nothing more can be copied, so they do not delay readiness.
    verified: PartitionSet,
    /// That of the last report, whichever request it answers.
    stood_in: PartitionSet,
}

impl Source {
    fn apply_report(&mut self, primaries: PartitionSet, directory_version: u64) {
        let Some(CopyReport { scan, pending, has_unread_range, .. }) = self.report else { return };
        if scan.directory_version == directory_version {
            let scanned = (0..scan.next_partition.min(PARTITION_COUNT)).collect();
            self.scanned = (self.scanned | scanned) & primaries;
        }
        self.current = self.scanned - pending;
        self.copied = self.copied | self.current;
        self.required = self.required - self.current;
        if !has_unread_range {
            self.verified = self.verified | self.current;
        }
    }
}

impl Completeness {
    pub fn new(id: &RelayId, topology: &Topology, now: Time) -> Self {
        Self {
            primaries: topology.list_primary_partitions(id),
            sources: BTreeMap::new(),
            links_expected_until: now + LINK_TIMEOUT,
            established: PartitionSet::default(),
            caught_up: PartitionSet::default(),
            verified: PartitionSet::default(),
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.caught_up == self.primaries
    }
}

impl Router {
    /// Starts to catch up with a relay whose link has just been admitted.
    pub(super) fn add_source(&mut self, peer: Peer, now: Time) {
        let completeness = &mut self.completeness;
        if self.peers.len() == 1 {
            completeness.links_expected_until = now + LINK_TIMEOUT;
        }
        let source = completeness.sources.entry(peer.id).or_default();
        (source.scanned, source.stood_in) = Default::default();
        source.required = completeness.primaries - source.copied;
        self.request_copy_report(peer);
    }

    /// Discards the evidence of `peer`, which may have stored events that this relay has missed.
    pub(super) fn request_copy_report(&mut self, peer: Peer) {
        let request_id = self.allocate_request_id();
        if let Some(source) = self.completeness.sources.get_mut(&peer.id) {
            (source.request_id, source.report) = (request_id, None);
            source.current = PartitionSet::default();
            self.send_frame(peer, PeerFrame::RequestCopyReport(request_id));
            self.is_completeness_stale = true;
        }
    }

    pub(super) fn request_copy_reports(&mut self) {
        for (id, connection) in self.peers.clone() {
            self.request_copy_report(Peer { id, link: Some(connection) });
        }
    }

    pub(super) fn send_copy_report(&mut self, peer: Peer, report: CopyReport) {
        if let Some(link) = peer.link.and_then(|connection| self.links.get_mut(connection)) {
            link.sent_report_count += u64::from(!report.stood_in.is_empty());
        }
        self.send_frame(peer, PeerFrame::CopyReport(report));
    }

    pub(super) fn record_copy_report(&mut self, peer: Peer, report: CopyReport) {
        if !report.stood_in.is_empty() {
            self.send_frame(peer, PeerFrame::CopyReportReceived);
        }
        let Some(source) = self.completeness.sources.get_mut(&peer.id) else { return };
        (source.stood_in, self.is_completeness_stale) = (report.stood_in, true);
        if source.request_id == report.request_id {
            source.report = Some(report);
            source.apply_report(self.completeness.primaries, self.topology.directory().version);
        }
    }

    /// Keeps the evidence only for the partitions that this relay remains primary replica to.
    pub(super) fn update_primary_partitions(&mut self, now: Time) {
        let (completeness, directory) = (&mut self.completeness, self.topology.directory());
        let primaries = self.topology.list_primary_partitions(&self.context.id);
        completeness.primaries = primaries;
        // A relay that has never had a link was complete only as the single one of its directory.
        let kept =
            if completeness.sources.is_empty() { PartitionSet::default() } else { primaries };
        completeness.established = completeness.established & kept;
        completeness.links_expected_until = now + LINK_TIMEOUT;
        completeness.sources.retain(|id, source| {
            let Source { scanned, current, copied, required, verified, .. } = source;
            [scanned, current, copied, required, verified]
                .into_iter()
                .for_each(|set| *set = *set & primaries);
            if self.peers.contains_key(id) {
                source.required = primaries - source.copied;
                source.apply_report(primaries, directory.version);
            }
            directory.find_relay(id).is_some()
        });
        self.is_completeness_stale = true;
    }

    /// Tells the replica whether every other relay has this directory. A report shows that the
    /// announcement is not from before a gap, as the buffered input of a paused process would be.
    fn update_unanimous_directory(&self, now: Time) {
        let directory = self.topology.directory();
        let has_directory = |id: &RelayId| {
            let report = self.completeness.sources.get(id).and_then(|source| source.report);
            let link = self.peers.get(id).and_then(|connection| self.links.get(*connection));
            let announcement = link.and_then(|link| link.announcement.as_ref());
            self.is_reachable_without_gap(id, now)
                && report.is_some_and(|report| report.scan.directory_version == directory.version)
                && announcement.is_some_and(|(page, _)| page.is_page_of(self.topology.signed()))
        };
        let mut ids = directory.relays.iter().map(|relay| &relay.id);
        let is_unanimous = ids.all(|id| *id == self.context.id || has_directory(id));
        *self.context.unanimous_directory.lock() =
            is_unanimous.then_some((directory.version, now + GAP_TIMEOUT));
    }

    pub(super) fn update_completeness(&mut self, now: Time) {
        self.update_unanimous_directory(now);
        let Completeness { primaries, established, links_expected_until, .. } = self.completeness;
        // The partitions that lack the evidence of one relay, of two, and of one that is required.
        let [mut lack_one, mut lack_two, mut lack_required] = [PartitionSet::default(); 3];
        // The same where a relay counts as absent while it has an unread range or has stood in.
        let [mut unverified_once, mut unverified] = [PartitionSet::default(); 2];
        let (mut lack_heard, mut lacking) = (PartitionSet::default(), Vec::new());
        let relays = self.topology.directory().relays.iter().map(|relay| relay.id);
        for id in relays.filter(|id| *id != self.context.id) {
            let source = self.completeness.sources.get(&id);
            let heard_source = source.filter(|_| self.is_reachable_without_gap(&id, now));
            let missing = heard_source.map_or(primaries, |source| primaries - source.current);
            let required = source.map(|source| source.required).unwrap_or_default();
            (lack_one, lack_two) = (lack_one | missing, lack_two | (lack_one & missing));
            lack_required = lack_required | required;
            let has_unread_range =
                source.and_then(|it| it.report).is_some_and(|it| it.has_unread_range);
            let stood_in = source.map(|source| source.stood_in).unwrap_or_default();
            let unverified_by_source =
                if has_unread_range { primaries } else { missing | stood_in };
            let never_verified = source.map(|it| it.copied - it.verified).unwrap_or_default();
            unverified = unverified | (unverified_once & unverified_by_source) | never_verified;
            unverified_once = unverified_once | unverified_by_source;
            if heard_source.is_some() {
                lack_heard = lack_heard | missing;
            }
            lacking.push((id, if heard_source.is_some() { missing } else { required }, missing));
        }
        // A saved event is on two relays, so the evidence of all others but one covers it.
        let dispensable = if self.topology.get_primaries(0).len() < PRIMARY_COUNT {
            PartitionSet::default()
        } else if now < links_expected_until {
            established
        } else {
            PartitionSet::ALL
        };
        let stored = if self.state.can_store() { primaries } else { PartitionSet::default() };
        let complete = stored - lack_required - lack_two - (lack_one - dispensable);
        let established = established | complete;
        let caught_up = (established & stored) - lack_required - lack_heard;
        self.set_state(ReplicaState { complete, ..self.state });
        self.completeness.verified = complete - unverified;
        self.completeness.established = established;
        self.completeness.caught_up = caught_up;

        let awaited = lacking.into_iter().filter_map(|(id, awaited, missing)| {
            (!(awaited | (missing - established)).is_empty()).then_some(id)
        });
        *self.context.awaited_relays.lock() = awaited.collect();
        self.context.metrics.catching_up_partitions.set((primaries - caught_up).len() as i64);
    }
}
