//! Decides which partitions this relay has caught up on.
//!
//! The only evidence is the [`CopyReport`] of each other relay. A report stays valid while this relay
//! reaches that one and stores what is published. After any gap it requests a new one. An unreachable
//! relay matters only in the partitions that it is a candidate of, and in those whose saved events
//! have not been transferred since the directory last changed. Nothing here is stored, because a
//! stored claim would be rolled back along with the disk.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::coverage::Completeness;
use hoska_wire::placement::{PRIMARY_COUNT, Partition};

use super::eligibility::{EligibilityTracker, MIN_WITNESS_COUNT};
use crate::context::DirectoryAgreement;
use crate::endpoint::Time;
use crate::message::Eligibility;
use crate::partition_set::{PartitionCounts, PartitionSet};
use crate::peers::{GAP_TIMEOUT, Peers};
use crate::protocol::{CopyReport, PeerRequestId, Transfer};
use crate::topology::{Roles, Topology};

/// How long a relay waits for all other links before it first does without one.
const LINK_TIMEOUT: Duration = Duration::from_millis(1500);

pub(super) struct CatchUp {
    id: RelayId,
    topology: Arc<Topology>,
    roles: Roles,
    /// The relays that have had a link since the start.
    sources: BTreeMap<RelayId, Source>,
    last_request_id: PeerRequestId,
    links_expected_until: Time,
    tracker: EligibilityTracker,
    /// The partitions that have been complete since the start.
    established: PartitionSet,
    /// The partitions that are covered by the reports of all candidates but one.
    complete: PartitionSet,
    /// Those of them whose answers are [`Completeness::Complete`]. It can change with every event.
    verified: PartitionSet,
    /// The partitions in which this relay counts, and of which no reachable relay has more.
    caught_up: PartitionSet,
    /// The partitions in which a reachable relay may have saved further events just now, or in which
    /// this relay is cut off from the other primary replicas.
    unverified: PartitionSet,
    /// The primary partitions in which this relay reaches another primary replica, and is level with none.
    stale: PartitionSet,
}

/// What this relay has copied from one other.
#[derive(Default)]
struct Source {
    request_id: PeerRequestId,
    /// The last response to it, which may be about a directory that is still in transit.
    report: Option<CopyReport>,
    /// The partitions that are copied according to `report`, as far as this relay's roles require.
    current: PartitionSet,
    /// The partitions that have been current since the start.
    copied: PartitionSet,
    /// The primary partitions that are not copied although there has been a link. The other copy of a
    /// saved event may have been on a disk that this relay has lost, so no further relay can replace
    /// this one, even after the end of the link.
    required: PartitionSet,
    /// Those of `copied` that were current while the relay could read its whole log. The others may
    /// lack a saved event, but nothing more can be copied, so they do not delay readiness.
    verified: PartitionSet,
    /// That of the last report, whichever request it answers.
    pending_fallback: PartitionSet,
}

impl Source {
    fn apply_report(&mut self, id: RelayId, roles: &Roles, tracker: &mut EligibilityTracker) {
        let Some(CopyReport { scanned, pending, has_unread_range, transfer, .. }) = &self.report
        else {
            return;
        };
        let control = (scanned.control - *pending) & roles.replica;
        tracker.record_copy(id, control, transfer);
        self.current = control - (roles.primary - scanned.all);
        self.copied = self.copied | self.current;
        self.required = self.required - self.current;
        if !has_unread_range {
            self.verified = self.verified | self.current;
        }
    }
}

/// The evidence of all other relays, for each partition.
#[derive(Default)]
struct Evidence {
    /// The relays that may have saved events and whose reports do not cover the partition.
    missing: PartitionCounts,
    /// The same where a relay counts as missing while it has an unread range or has signed as a fallback.
    unverified: PartitionCounts,
    /// A reachable relay is missing.
    lagging: PartitionSet,
    /// A reachable relay is unverified.
    changing: PartitionSet,
    /// A candidate is [`Source::required`].
    interrupted: PartitionSet,
    /// A relay that may have been a candidate under earlier settings is required.
    interrupted_transfer: PartitionSet,
    /// The other primary replicas that have [`Transfer::saved`] and are copied.
    witnesses: PartitionCounts,
    /// A relay was copied only while it had an unread range.
    unread: PartitionSet,
    /// Another primary replica is reachable.
    replicating: PartitionSet,
    /// The report of a reachable primary replica covers the partition.
    replicated: PartitionSet,
    /// Another primary replica has been copied.
    restored: PartitionSet,
}

impl CatchUp {
    pub fn new(id: RelayId, topology: Arc<Topology>, transfer: Transfer, now: Time) -> Self {
        Self {
            id,
            roles: topology.get_roles(&id),
            sources: BTreeMap::new(),
            last_request_id: 0,
            links_expected_until: now + LINK_TIMEOUT,
            tracker: EligibilityTracker::new(id, &topology, transfer, now),
            established: PartitionSet::default(),
            complete: PartitionSet::default(),
            verified: PartitionSet::default(),
            caught_up: PartitionSet::default(),
            unverified: PartitionSet::default(),
            stale: PartitionSet::default(),
            topology,
        }
    }

    pub fn eligibility(&self) -> Eligibility {
        self.tracker.eligibility()
    }

    pub fn stale_partitions(&self) -> PartitionSet {
        self.stale
    }

    pub fn count_lagging_partitions(&self) -> usize {
        (self.roles.replica - self.caught_up).len()
    }

    /// Returns true if no further evidence could add to what this relay claims.
    pub fn has_highest_status(&self) -> bool {
        (self.caught_up, self.verified) == (self.roles.replica, self.roles.primary)
    }

    /// Returns the value of [`crate::protocol::ReplicaState::complete`], which changes less often
    /// than [`Self::get_completeness`].
    pub fn list_current_primary_partitions(&self) -> PartitionSet {
        self.complete | (self.caught_up & self.roles.primary)
    }

    pub fn get_completeness(&self, partition: Partition) -> Completeness {
        if self.verified.contains(partition) {
            Completeness::Complete
        } else if self.roles.primary.contains(partition)
            && self.caught_up.contains(partition)
            && !self.unverified.contains(partition)
        {
            Completeness::CaughtUp
        } else {
            Completeness::Partial
        }
    }

    /// Starts to catch up with a relay whose link has just been admitted.
    pub fn add_source(&mut self, id: RelayId, is_only_link: bool, now: Time) {
        if is_only_link {
            self.links_expected_until = now + LINK_TIMEOUT;
            self.tracker.record_first_link(now);
        }
        let source = self.sources.entry(id).or_default();
        (source.pending_fallback, source.required) =
            (PartitionSet::default(), self.roles.primary - source.copied);
    }

    /// Discards the report of the relay `id`, and returns the request ID that the next one must have.
    pub fn discard_report(&mut self, id: &RelayId) -> Option<PeerRequestId> {
        let source = self.sources.get_mut(id)?;
        self.last_request_id += 1;
        (source.request_id, source.report) = (self.last_request_id, None);
        source.current = PartitionSet::default();
        Some(source.request_id)
    }

    pub fn record_report(&mut self, id: &RelayId, report: &CopyReport) {
        let Some(source) = self.sources.get_mut(id) else { return };
        source.pending_fallback = report.pending_fallback;
        if source.request_id == report.request_id {
            source.report = Some(*report);
            source.apply_report(*id, &self.roles, &mut self.tracker);
        }
    }

    /// Keeps the evidence only for the partitions in which this relay has gained no role.
    pub fn set_topology(&mut self, topology: Arc<Topology>, peers: &Peers, now: Time) {
        let roles = topology.get_roles(&self.id);
        let kept = roles.replica - (roles.primary - self.roles.primary);
        // A relay that has never had a link was complete only as the single one of its directory.
        let primary = if self.sources.is_empty() { PartitionSet::default() } else { roles.primary };
        self.established = self.established & primary;
        self.links_expected_until = now + LINK_TIMEOUT;
        self.tracker.set_topology(&topology);
        self.sources.retain(|id, source| {
            for set in [&mut source.current, &mut source.copied, &mut source.verified] {
                *set = *set & kept;
            }
            source.required = source.required & roles.primary;
            if peers.find_peer(id).is_some() {
                source.required = roles.primary - source.copied;
                source.apply_report(*id, &roles, &mut self.tracker);
            }
            topology.directory().find_relay(id).is_some()
        });
        (self.topology, self.roles) = (topology, roles);
    }

    /// Lists the partitions whose replicas all have this directory. A report shows that the
    /// announcement is not from before a gap, as the buffered input of a paused process would be.
    pub fn find_directory_agreement(&self, peers: &Peers, now: Time) -> DirectoryAgreement {
        let (version, mut partitions) = (self.topology.directory().version, PartitionSet::ALL);
        for (id, roles) in self.topology.iter_other_relays(self.id) {
            let report = self.sources.get(id).and_then(|source| source.report.as_ref());
            let has_directory = peers.is_reachable_without_gap(id, now)
                && report.is_some_and(|report| report.directory_version == version)
                && peers.has_same_directory(id);
            if !has_directory {
                partitions = partitions - roles.replica;
            }
        }
        DirectoryAgreement { version, partitions, expires_at: now + GAP_TIMEOUT }
    }

    /// Applies the reports and the state of the links. Returns the relays from which this one must
    /// copy before it has caught up.
    pub fn update(&mut self, peers: &Peers, now: Time) -> Vec<RelayId> {
        let evidence = self.collect_evidence(peers, now);
        let (has_three_primaries, are_links_late) =
            (self.topology.get_replica_count() >= PRIMARY_COUNT, now >= self.links_expected_until);
        self.tracker.update(
            &self.topology,
            has_three_primaries && are_links_late,
            evidence.interrupted,
            evidence.lagging,
            now,
        );
        let Eligibility { counting, .. } = self.tracker.eligibility();
        // A saved event is on two relays, so the evidence of all others but one covers it.
        let dispensable = match (has_three_primaries, are_links_late) {
            (false, _) => PartitionSet::default(),
            (true, false) => self.established,
            (true, true) => PartitionSet::ALL,
        };
        let stored =
            if peers.state().can_store() { self.roles.replica } else { PartitionSet::default() };
        let available = stored - evidence.interrupted;
        self.complete = (available & self.roles.primary & (counting | self.established))
            - evidence.interrupted_transfer
            - evidence.missing.select_at_least(2)
            - (evidence.missing.select_at_least(1) - dispensable);
        self.established = self.established | self.complete;
        self.verified = self.complete - evidence.unverified.select_at_least(2) - evidence.unread;
        let witnessed = evidence.witnesses.select_at_least(MIN_WITNESS_COUNT) & self.roles.primary;
        self.tracker.record_saved_transfer(self.verified | witnessed);
        // Only the other primary replicas can restore the messages of a lost disk.
        let recovered = counting - (self.roles.primary - self.established - evidence.restored);
        self.caught_up = (available & recovered) - evidence.lagging;
        self.unverified =
            evidence.changing | evidence.unread | (self.roles.primary - evidence.replicating);
        self.stale = (self.roles.primary & evidence.replicating) - evidence.replicated;
        self.list_awaited_relays(self.roles.replica - recovered, peers, now)
    }

    fn collect_evidence(&self, peers: &Peers, now: Time) -> Evidence {
        let (mut evidence, absent) = (Evidence::default(), Source::default());
        let untransferred = self.roles.primary - self.tracker.eligibility().transfer.saved;
        for (id, roles) in self.topology.iter_other_relays(self.id) {
            let source = self.sources.get(id).unwrap_or(&absent);
            // A change of the directory can move the only copies of an event to any rank.
            let candidate = roles.candidate | untransferred;
            let transfer = source.report.as_ref().map(|report| &report.transfer);
            let transfer =
                transfer.filter(|it| it.current.settings_id == self.topology.settings_id());
            let (missing, unverified) = if peers.is_reachable_without_gap(id, now) {
                // Under its earlier directory, a relay may still save events where nobody would look.
                let outdated = if transfer.is_some() {
                    PartitionSet::default()
                } else {
                    untransferred - roles.candidate
                };
                let missing = (self.roles.replica - source.current) | outdated;
                let has_unread_range = source.report.as_ref().is_some_and(|it| it.has_unread_range);
                let unverified = if has_unread_range {
                    PartitionSet::ALL
                } else {
                    missing | source.pending_fallback
                };
                evidence.lagging = evidence.lagging | missing;
                evidence.replicating = evidence.replicating | roles.primary;
                evidence.replicated = evidence.replicated | (roles.primary & source.current);
                evidence.changing = evidence.changing | unverified;
                (missing, unverified)
            } else {
                (candidate, candidate | source.pending_fallback)
            };
            evidence.missing.add(missing);
            evidence.unverified.add(unverified);
            evidence.witnesses.add(
                transfer.map(|it| it.saved).unwrap_or_default() & source.current & roles.primary,
            );
            evidence.interrupted_transfer =
                evidence.interrupted_transfer | (source.required & untransferred);
            evidence.interrupted = evidence.interrupted | (source.required & roles.candidate);
            evidence.unread = evidence.unread | ((source.copied - source.verified) & candidate);
            evidence.restored = evidence.restored | (source.copied & roles.primary);
        }
        evidence
    }

    fn list_awaited_relays(
        &self,
        unrecovered: PartitionSet,
        peers: &Peers,
        now: Time,
    ) -> Vec<RelayId> {
        // Until the transfer, any relay may be a member of an earlier set.
        let untransferred =
            self.roles.replica - self.tracker.eligibility().transfer.current.partitions;
        let absent = Source::default();
        let is_awaited = |(id, roles): &(&RelayId, &Roles)| {
            let source = self.sources.get(id).unwrap_or(&absent);
            let awaited = match peers.is_reachable_without_gap(id, now) {
                true => self.roles.replica - source.current,
                false => ((source.required | unrecovered) & roles.candidate) | untransferred,
            };
            !awaited.is_empty()
        };
        self.topology.iter_other_relays(self.id).filter(is_awaited).map(|(id, _)| *id).collect()
    }
}
