//! The sending side of anti-entropy: tells each primary replica what this relay stores in its
//! partitions.
//!
//! A new link or directory starts a scan of all topics, since the peer may have lost its disk.
//! After that only changed buckets are offered, so idle topics cost nothing. Fallback replicas and
//! former primary replicas offer like any other relay, which is all that handover takes. While no
//! primary replica of a partition is reachable and has space, its fallback replicas get offers too,
//! so that each has what any relay of their side stores.
//!
//! Only the sender knows what it has not offered yet, so it reports to each peer which partitions
//! that peer has copied. The peer's completeness follows from these reports.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::placement::{PARTITION_COUNT, Partition, get_partition};
use hoska_wire::{RelayId, Topic};

use super::Replica;
use crate::message::{Peer, RouterInput};
use crate::protocol::{
    CopyReport, OfferItem, PeerFrame, PeerRequestId, ReplicationFrame, ReplicationStream,
    ScanProgress,
};
use crate::storage::Result;
use crate::store::{Bucket, FIRST_TOPIC, TopicCursor};
use crate::topology::{ActiveFallbackReplicas, PartitionSet, iter_partitions};

pub(super) const MAX_OFFER_ITEMS: usize = 1024;
/// A peer that falls further behind gets a new scan, which needs no memory.
const MAX_CHANGES: usize = 65_536;
/// A peer that has not confirmed an offer after this many maintenance intervals counts as behind.
const MAX_OFFER_AGE: u32 = 10;
const SCAN_START: TopicCursor = (0, FIRST_TOPIC);

/// Events that a peer may lack.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Change {
    pub topic: Topic,
    /// The bucket with new events, or `None` for the whole topic.
    pub bucket: Option<Bucket>,
}

impl Change {
    fn for_topic(topic: Topic) -> Self {
        Self { topic, bucket: None }
    }
}

/// The position of the first new event of each change.
pub(super) type Changes = BTreeMap<Change, u64>;

pub(super) fn merge_change(changes: &mut Changes, change: Change, position: u64) {
    let first_position = changes.entry(change).or_insert(position);
    *first_position = position.min(*first_position);
}

/// What one peer has not confirmed yet.
pub(super) struct Offers {
    peer: Peer,
    /// The first topic that the scan has not offered, or `None` at its end.
    scan_cursor: Option<TopicCursor>,
    is_scan_offer_outstanding: bool,
    /// The peer has processed the scan of every lower partition.
    scanned_partitions: Partition,
    changes: Changes,
    /// The last change offered. The next offer starts after it, so that every topic gets a turn.
    last_change: Change,
    outstanding_changes: Vec<(Change, u64)>,
    /// The maintenance intervals since `outstanding_changes` were offered.
    outstanding_age: u32,
    /// The keys of `changes` that the peer must confirm before it counts as having copied their partitions.
    awaited_changes: BTreeSet<Change>,
    /// The partitions of such changes among `outstanding_changes`.
    awaited_outstanding: PartitionSet,
    /// The partitions whose changes were dropped in favor of the scan.
    awaited_scan: PartitionSet,
    /// See [`CopyReport::stood_in`].
    stood_in: PartitionSet,
    /// The peer's last request for reports.
    request_id: Option<PeerRequestId>,
    last_report: Option<CopyReport>,
}

impl Offers {
    pub fn new(peer: Peer) -> Self {
        Self {
            peer,
            scan_cursor: Some(SCAN_START),
            is_scan_offer_outstanding: false,
            scanned_partitions: 0,
            changes: Changes::new(),
            last_change: Change::for_topic(FIRST_TOPIC),
            outstanding_changes: Vec::new(),
            outstanding_age: 0,
            awaited_changes: BTreeSet::new(),
            awaited_outstanding: PartitionSet::default(),
            awaited_scan: PartitionSet::default(),
            stood_in: PartitionSet::default(),
            request_id: None,
            last_report: None,
        }
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    pub fn is_scanned(&self, partition: Partition) -> bool {
        partition < self.scanned_partitions
    }

    /// Returns true if the peer has confirmed everything that is committed of `topic`.
    pub fn is_confirmed(&self, topic: Topic) -> bool {
        let next_change = self.changes.range(Change::for_topic(topic)..).next();
        self.is_scanned(get_partition(&topic))
            && next_change.is_none_or(|(change, _)| change.topic != topic)
            && self.outstanding_changes.iter().all(|(change, _)| change.topic != topic)
    }

    pub fn iter_unconfirmed(&self) -> impl Iterator<Item = &Change> {
        self.changes.keys().chain(self.outstanding_changes.iter().map(|(change, _)| change))
    }

    /// Restarts the scan, and forgets the changes outside `partitions`.
    fn reset_scan(&mut self, partitions: PartitionSet) {
        (self.scan_cursor, self.scanned_partitions) = (Some(SCAN_START), 0);
        if self.changes.len() > MAX_CHANGES {
            self.awaited_scan = self.awaited_scan | collect_partitions(self.changes.keys());
            self.changes.clear();
        }
        self.changes.retain(|change, _| partitions.contains(get_partition(&change.topic)));
        self.awaited_changes.retain(|change| self.changes.contains_key(change));
    }

    /// Reports `partitions` as pending until the peer has confirmed their current changes.
    fn await_changes(&mut self, partitions: PartitionSet) {
        let is_selected = |change: &&Change| partitions.contains(get_partition(&change.topic));
        self.awaited_changes.extend(self.changes.keys().filter(is_selected));
        let outstanding = self.outstanding_changes.iter().map(|(change, _)| change);
        self.awaited_outstanding =
            self.awaited_outstanding | (collect_partitions(outstanding) & partitions);
    }

    /// Returns the peer's report if it has changed.
    fn update_report(
        &mut self,
        directory_version: u64,
        has_unread_range: bool,
    ) -> Option<CopyReport> {
        let report = CopyReport {
            request_id: self.request_id?,
            scan: ScanProgress { directory_version, next_partition: self.scanned_partitions },
            pending: collect_partitions(&self.awaited_changes)
                | self.awaited_outstanding
                | self.awaited_scan,
            stood_in: self.stood_in,
            has_unread_range,
        };
        (self.last_report.replace(report) != Some(report)).then_some(report)
    }

    /// Removes from `stood_in` the partitions of which the peer has copied all that it can.
    fn update_stood_in(&mut self) {
        if !self.stood_in.is_empty() {
            let new_changes = self.changes.keys().filter(|change| change.bucket.is_some());
            let outstanding = self.outstanding_changes.iter().map(|(change, _)| change);
            let unconfirmed =
                collect_partitions(new_changes.chain(outstanding).chain(&self.awaited_changes));
            let unscanned: PartitionSet = (self.scanned_partitions..PARTITION_COUNT).collect();
            self.stood_in = self.stood_in & (unconfirmed | unscanned);
        }
    }

    fn add_topics(&mut self, topics: impl Iterator<Item = Topic>) {
        self.changes.extend(topics.map(|topic| (Change::for_topic(topic), 0)));
    }

    /// Moves the changes of the next offer to `outstanding_changes`.
    fn select_changes(&mut self) {
        for start in [self.last_change, Change::for_topic(FIRST_TOPIC)] {
            let free_count = MAX_OFFER_ITEMS - self.outstanding_changes.len();
            let changes = self.changes.extract_if(start.., |_, _| true);
            self.outstanding_changes.extend(changes.take(free_count));
        }
        if let Some(&(change, _)) = self.outstanding_changes.last() {
            self.last_change = change;
        }
        let outstanding = self.outstanding_changes.iter().map(|(change, _)| change);
        let awaited = outstanding.filter(|change| self.awaited_changes.remove(change));
        (self.awaited_outstanding, self.outstanding_age) = (collect_partitions(awaited), 0);
    }
}

fn collect_partitions<'a>(changes: impl IntoIterator<Item = &'a Change>) -> PartitionSet {
    changes.into_iter().map(|change| get_partition(&change.topic)).collect()
}

impl Replica {
    pub(super) fn queue_change(&mut self, change: Change, position: u64) {
        let partition = get_partition(&change.topic);
        let active_fallback_replicas =
            self.active_fallback_replicas.iter().filter(|(_, set)| set.contains(partition));
        for id in self
            .topology
            .get_primaries(partition)
            .iter()
            .chain(active_fallback_replicas.map(|(id, _)| id))
        {
            if let Some(offers) = self.peers.get_mut(id) {
                merge_change(&mut offers.changes, change, position);
            }
        }
    }

    /// Offers each fallback replica the topics of the partitions that it has gained. A new scan
    /// would also cover every topic that it is primary replica to.
    pub(super) fn set_active_fallback_replicas(
        &mut self,
        active_fallback_replicas: ActiveFallbackReplicas,
    ) -> Result<()> {
        for (id, partitions) in &active_fallback_replicas {
            let Some(offers) = self.peers.get_mut(id) else { continue };
            let previous = self.active_fallback_replicas.get(id).copied().unwrap_or_default();
            let is_gained = |&partition: &Partition| {
                partitions.contains(partition)
                    && !previous.contains(partition)
                    && self.progress.has_events(partition)
            };
            for partition in iter_partitions().filter(is_gained) {
                let limit = (MAX_CHANGES + 1).saturating_sub(offers.changes.len());
                let (topics, _) =
                    self.writer.store().list_topics((partition, FIRST_TOPIC), limit)?;
                offers.add_topics(topics.into_iter().map(|(topic, _)| topic));
            }
        }
        self.active_fallback_replicas = active_fallback_replicas;
        self.offer_changes()
    }

    pub(super) fn offer_changes(&mut self) -> Result<()> {
        self.list_peer_ids().into_iter().try_for_each(|id| self.offer_changes_to(id))
    }

    fn offer_changes_to(&mut self, id: RelayId) -> Result<()> {
        let Some(offers) = self.peers.get_mut(&id) else { return Ok(()) };
        if offers.changes.len() > MAX_CHANGES {
            return self.restart_scan(id);
        }
        if offers.changes.is_empty() || !offers.outstanding_changes.is_empty() {
            return Ok(());
        }
        offers.select_changes();
        let store = self.writer.store();
        let to_item = |&(Change { topic, bucket }, skip): &(Change, u64)| {
            let fingerprint = store.get_digest(topic, bucket)?.to_fingerprint();
            let tombstones =
                if bucket.is_none() { store.find_expiry_fingerprint(&topic)? } else { None };
            Ok(OfferItem { topic, bucket, skip, fingerprint, retention_watermark: 0, tombstones })
        };
        let items = offers.outstanding_changes.iter().map(to_item).collect::<Result<_>>()?;
        let peer = offers.peer;
        self.send_offer(peer, ReplicationStream::Recent, items);
        Ok(())
    }

    pub(super) fn restart_scan(&mut self, id: RelayId) -> Result<()> {
        if let Some(offers) = self.peers.get_mut(&id) {
            let fallback_replica_partitions =
                self.active_fallback_replicas.get(&id).copied().unwrap_or_default();
            offers.reset_scan(
                self.topology.list_primary_partitions(&id) | fallback_replica_partitions,
            );
        }
        self.send_copy_report(id);
        self.continue_scan(id)
    }

    pub(super) fn continue_scan(&mut self, id: RelayId) -> Result<()> {
        let offers = self.peers.get(&id).filter(|offers| !offers.is_scan_offer_outstanding);
        let Some(&Offers { peer, scan_cursor: Some(start), .. }) = offers else { return Ok(()) };
        let (items, next @ (next_partition, _)) = self.list_scan_items(&id, start)?;
        self.peers.entry(id).and_modify(|offers| {
            offers.scan_cursor = (next_partition < PARTITION_COUNT).then_some(next);
            offers.is_scan_offer_outstanding = true;
        });
        let directory_version = self.topology.directory().version;
        let stream = ReplicationStream::Scan(ScanProgress { directory_version, next_partition });
        self.send_offer(peer, stream, items);
        Ok(())
    }

    /// Lists one offer's topics for the relay `id` from `cursor` on, and returns where to continue.
    fn list_scan_items(
        &self,
        id: &RelayId,
        mut cursor: TopicCursor,
    ) -> Result<(Vec<OfferItem>, TopicCursor)> {
        let fallback_replica_partitions =
            self.active_fallback_replicas.get(id).copied().unwrap_or_default();
        let mut items = Vec::new();
        while let (partition @ ..PARTITION_COUNT, _) = cursor
            && items.len() < MAX_OFFER_ITEMS
        {
            let is_replica = self.topology.is_primary(id, partition)
                || fallback_replica_partitions.contains(partition);
            if !is_replica || !self.progress.has_events(partition) {
                cursor = (partition + 1, FIRST_TOPIC);
                continue;
            }
            let (topics, next) =
                self.writer.store().list_topics(cursor, MAX_OFFER_ITEMS - items.len())?;
            for (topic, digest) in topics {
                let fingerprint = digest.to_fingerprint();
                let retention_watermark = self.writer.store().get_retention_watermark(&topic)?;
                let tombstones = self.writer.store().find_expiry_fingerprint(&topic)?;
                items.push(OfferItem {
                    topic,
                    bucket: None,
                    skip: 0,
                    fingerprint,
                    retention_watermark,
                    tombstones,
                });
            }
            cursor = next;
        }
        Ok((items, cursor))
    }

    fn send_offer(&mut self, peer: Peer, stream: ReplicationStream, items: Vec<OfferItem>) {
        self.send_frame(peer, PeerFrame::Replication(ReplicationFrame::Offer { stream, items }));
    }

    pub(super) fn finish_offer(
        &mut self,
        peer: Peer,
        stream: ReplicationStream,
        failed_topics: Vec<Topic>,
        interrupted_topics: Vec<Topic>,
    ) -> Result<()> {
        let Some(offers) = self.peers.get_mut(&peer.id) else { return Ok(()) };
        let has_failures = !failed_topics.is_empty();
        offers.add_topics(failed_topics.iter().copied().take(MAX_OFFER_ITEMS));
        // A record that this relay cannot read may become readable, and may be the only copy.
        let damaged = &self.writer.store().damaged;
        let unread_topics =
            failed_topics.into_iter().filter(|topic| damaged.contains_topic(*topic));
        let interrupted =
            interrupted_topics.into_iter().chain(unread_topics).map(Change::for_topic);
        offers.awaited_changes.extend(interrupted.filter(|key| offers.changes.contains_key(key)));
        let mut is_offer_due = false;
        match stream {
            ReplicationStream::Recent => {
                is_offer_due = offers.outstanding_changes.len() == MAX_OFFER_ITEMS;
                offers.outstanding_changes.clear();
                offers.awaited_outstanding = PartitionSet::default();
            }
            ReplicationStream::Scan(progress) => {
                offers.is_scan_offer_outstanding = false;
                // After a reset, this confirms an offer of the previous scan.
                if offers.scan_cursor != Some(SCAN_START) {
                    let end = progress.next_partition.min(PARTITION_COUNT);
                    let scanned = (offers.scanned_partitions..end).collect();
                    offers.scanned_partitions = end;
                    offers.awaited_scan = offers.awaited_scan - scanned;
                    // The peer has refused the publishes whose dependencies it was still copying.
                    offers.await_changes(scanned);
                }
                self.progress.mark_stale();
            }
        }
        offers.update_stood_in();
        if (is_offer_due || !offers.awaited_changes.is_empty() || !offers.stood_in.is_empty())
            && !has_failures
        {
            self.offer_changes_to(peer.id)?;
        }
        self.send_copy_report(peer.id);
        self.continue_scan(peer.id)
    }

    /// Reports to the relay `id` until it has copied everything that is stored now.
    pub(super) fn start_copy_reports(
        &mut self,
        id: RelayId,
        request_id: PeerRequestId,
    ) -> Result<()> {
        let Some(offers) = self.peers.get_mut(&id) else { return Ok(()) };
        offers.request_id = Some(request_id);
        offers.await_changes(PartitionSet::ALL);
        self.send_copy_report(id);
        self.offer_changes_to(id)
    }

    /// Tells the primary replicas that may lack events of `topic` that this relay signs in their
    /// place, and returns those.
    pub(super) fn report_fallback(
        &mut self,
        topic: Topic,
        is_committed: bool,
    ) -> Result<Vec<Peer>> {
        let mut primaries = self.list_linked_primaries(&topic);
        primaries.retain(|primary| {
            let offers = self
                .peers
                .get_mut(&primary.id)
                .filter(|it| !is_committed || !it.is_confirmed(topic));
            offers.map(|offers| offers.stood_in.insert(get_partition(&topic))).is_some()
        });
        for primary in &primaries {
            self.send_copy_report(primary.id);
            self.offer_changes_to(primary.id)?;
        }
        Ok(primaries)
    }

    /// Ends the reports of [`Self::report_fallback`] that no commit has followed.
    pub(super) fn report_copied_partitions(&mut self) {
        for id in self.list_peer_ids() {
            if let Some(offers) = self.peers.get_mut(&id).filter(|it| !it.stood_in.is_empty()) {
                offers.update_stood_in();
                self.send_copy_report(id);
            }
        }
    }

    /// Withdraws from every report the partitions with changes that its peer has not confirmed.
    pub(super) fn await_all_changes(&mut self) {
        for id in self.list_peer_ids() {
            self.peers.entry(id).and_modify(|offers| offers.await_changes(PartitionSet::ALL));
            self.send_copy_report(id);
        }
    }

    /// Tells the peers whose copying lags that they are behind. Runs once per maintenance interval.
    pub(super) fn report_overdue_offers(&mut self) {
        for id in self.list_peer_ids() {
            let offers = self.peers.get_mut(&id);
            if let Some(offers) = offers.filter(|offers| !offers.outstanding_changes.is_empty()) {
                offers.outstanding_age += 1;
                if offers.outstanding_age >= MAX_OFFER_AGE {
                    offers.await_changes(PartitionSet::ALL);
                    self.send_copy_report(id);
                }
            }
        }
    }

    fn send_copy_report(&mut self, id: RelayId) {
        if let Some(offers) = self.peers.get_mut(&id)
            && let Some(report) = offers
                .update_report(self.topology.directory().version, self.progress.has_unread_range)
        {
            let peer = offers.peer;
            self.send_to_router(RouterInput::SendCopyReport(peer, report));
        }
    }
}
