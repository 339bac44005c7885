//! The sending side of anti-entropy: tells each replica what this relay stores in its partitions.
//!
//! A new link starts a [`Scan`], since the peer may have lost its disk, and so does a new role of the
//! peer. After that only changed buckets are offered, so idle topics cost nothing. Fallback replicas
//! and former replicas offer like any other relay, which is all that handover takes. While no primary
//! replica of a partition is reachable and has space, its fallback replicas get offers too, so that
//! each has what any relay of their side stores.
//!
//! Only the sender knows what it has not offered yet, so it reports to each peer which partitions
//! that peer has copied. What the peer may claim follows from these reports.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{Class, RelayId, Topic};

use super::scan::{Interest, MAX_OFFER_ITEMS, Scan, build_item};
use super::{MAINTENANCE_INTERVAL, Replica};
use crate::endpoint::Time;
use crate::message::{Message, Peer, RouterInput};
use crate::partition_set::{PartitionSet, iter_partitions};
use crate::protocol::{
    CopyReport, OfferItem, OfferScope, PeerFrame, PeerRequestId, ReplicationFrame,
    ReplicationStream, Scanned, UnconfirmedControl,
};
use crate::storage::Result;
use crate::store::{Bucket, FIRST_TOPIC, Store};
use crate::topic_filter::TopicFilter;
use crate::topology::{ActiveFallbackReplicas, Topology};

/// Control events are offered after this long, when their publish has reached the other replicas.
/// An earlier offer would make each of those pull a further copy.
const CONTROL_OFFER_DELAY: Duration = Duration::from_millis(50);
/// A peer that falls further behind gets a new scan, which needs no memory.
pub(super) const MAX_CHANGES: usize = 65_536;
/// A peer that has not confirmed an offer after this many maintenance intervals counts as behind.
const MAX_OFFER_AGE: u32 = 10;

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

    pub fn may_include_control(&self) -> bool {
        self.bucket.is_none_or(|bucket| bucket.class == Class::Control)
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
    interest: Interest,
    scan: Scan,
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
    /// The topics with a change, queued or outstanding, that may include control events.
    changed_control: TopicFilter,
    /// The last [`RouterInput::UnconfirmedControl`].
    reported_control: UnconfirmedControl,
    /// Whether `changes` has a new control event.
    has_new_control: bool,
    /// Whether the next offer does not wait for the maintenance interval.
    is_offer_due: bool,
    /// See [`CopyReport::pending_fallback`].
    pending_fallback: PartitionSet,
    /// The peer's last request for reports.
    request_id: Option<PeerRequestId>,
    last_report: Option<CopyReport>,
}

impl Offers {
    fn new(peer: Peer, fallback: PartitionSet) -> Self {
        Self {
            peer,
            interest: Interest { fallback, ..Interest::default() },
            scan: Scan::new(),
            changes: Changes::new(),
            last_change: Change::for_topic(FIRST_TOPIC),
            outstanding_changes: Vec::new(),
            outstanding_age: 0,
            awaited_changes: BTreeSet::new(),
            awaited_outstanding: PartitionSet::default(),
            changed_control: TopicFilter::default(),
            reported_control: UnconfirmedControl::for_new_link(),
            has_new_control: false,
            is_offer_due: false,
            pending_fallback: PartitionSet::default(),
            request_id: None,
            last_report: None,
        }
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    /// Returns true if the peer has confirmed the scan of what it stores of `partition`.
    pub fn is_scanned(&self, partition: Partition) -> bool {
        let Scanned { control, all } = self.scan.scanned();
        control.contains(partition)
            && (all.contains(partition) || !self.interest.primary.contains(partition))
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

    pub fn build_change_item(&self, store: &Store, change: Change, skip: u64) -> Result<OfferItem> {
        let scope = match change.bucket {
            Some(bucket) => OfferScope::Bucket(bucket),
            None if self.interest.includes_content(get_partition(&change.topic)) => {
                OfferScope::Topic
            }
            None => OfferScope::Control,
        };
        build_item(store, change.topic, scope, skip)
    }

    pub fn is_interested(&self, change: &Change) -> bool {
        let partition = get_partition(&change.topic);
        match change.may_include_control() {
            true => self.interest.includes_control(partition),
            false => self.interest.includes_content(partition),
        }
    }

    /// Applies the peer's roles in `topology`, and scans the partitions that it has gained.
    fn set_topology(&mut self, topology: &Topology) {
        let roles = topology.get_roles(&self.peer.id);
        (self.interest.replica, self.interest.primary) = (roles.replica, roles.primary);
        self.scan.restart(Scanned { control: roles.replica, all: roles.primary });
        let mut changes = std::mem::take(&mut self.changes);
        changes.retain(|change, _| self.is_interested(change));
        self.awaited_changes.retain(|change| changes.contains_key(change));
        self.changes = changes;
    }

    /// Replaces the queued changes with a scan of their partitions.
    fn drop_changes(&mut self) {
        let changes = std::mem::take(&mut self.changes);
        let control = changes.keys().filter(|change| change.may_include_control());
        self.scan.restart(Scanned {
            control: PartitionSet::ALL - collect_partitions(control),
            all: PartitionSet::ALL - collect_partitions(changes.keys()),
        });
        self.awaited_changes.clear();
    }

    fn add_change(&mut self, change: Change, position: u64) {
        merge_change(&mut self.changes, change, position);
        if change.may_include_control() {
            self.changed_control.insert(&change.topic);
            self.has_new_control = true;
        }
    }

    fn update_changed_control(&mut self) {
        let changes = self.iter_unconfirmed().filter(|change| change.may_include_control());
        let mut topics = TopicFilter::default();
        changes.for_each(|change| topics.insert(&change.topic));
        self.changed_control = topics;
    }

    /// Returns the message for the router if the unconfirmed control events have changed.
    fn update_control_report(&mut self) -> Option<RouterInput> {
        let partitions = PartitionSet::ALL - self.scan.scanned().control;
        let unconfirmed = UnconfirmedControl { partitions, topics: self.changed_control };
        (std::mem::replace(&mut self.reported_control, unconfirmed) != unconfirmed)
            .then(|| RouterInput::UnconfirmedControl(self.peer, unconfirmed.into()))
    }

    /// Reports `partitions` as pending until the peer has confirmed their current changes.
    fn await_changes(&mut self, partitions: PartitionSet) {
        let is_selected = |change: &&Change| partitions.contains(get_partition(&change.topic));
        self.awaited_changes.extend(self.changes.keys().filter(is_selected));
        let outstanding = self.outstanding_changes.iter().map(|(change, _)| change);
        self.awaited_outstanding =
            self.awaited_outstanding | (collect_partitions(outstanding) & partitions);
    }

    /// Removes from `pending_fallback` the partitions of which the peer has copied all that it can.
    fn update_pending_fallback(&mut self) {
        if !self.pending_fallback.is_empty() {
            let new_changes = self.changes.keys().filter(|change| change.bucket.is_some());
            let outstanding = self.outstanding_changes.iter().map(|(change, _)| change);
            let unconfirmed =
                collect_partitions(new_changes.chain(outstanding).chain(&self.awaited_changes));
            let unscanned =
                self.interest.primary - (self.scan.scanned().control & self.scan.scanned().all);
            self.pending_fallback = self.pending_fallback & (unconfirmed | unscanned);
        }
    }

    fn add_topics(&mut self, topics: impl Iterator<Item = Topic>) {
        self.changes.extend(topics.map(|topic| (Change::for_topic(topic), 0)));
    }

    /// Moves the changes of the next offer to `outstanding_changes`.
    fn select_changes(&mut self) {
        (self.has_new_control, self.is_offer_due) = (false, false);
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

pub(super) fn collect_partitions<'a>(
    changes: impl IntoIterator<Item = &'a Change>,
) -> PartitionSet {
    changes.into_iter().map(|change| get_partition(&change.topic)).collect()
}

impl Replica {
    /// Queues the changes of a commit for the peers that store them.
    pub(super) fn queue_changes(&mut self, changes: Changes, now: Time) {
        let has_control = changes.keys().any(Change::may_include_control);
        for (change, position) in changes {
            let partition = get_partition(&change.topic);
            self.progress.mark_nonempty(partition);
            let fallback_replicas = self.active_fallback_replicas.keys();
            for id in
                self.topology.get_placement(partition).replicas().iter().chain(fallback_replicas)
            {
                if let Some(offers) = self.peers.get_mut(id).filter(|it| it.is_interested(&change))
                {
                    offers.add_change(change, position);
                } else if !self.peers.contains_key(id)
                    && *id != self.context.id
                    && (change.may_include_control() || self.topology.is_primary(id, partition))
                {
                    self.missed.add_change(*id, change, position);
                }
            }
        }
        if has_control {
            // A publish takes longer then, and each offer costs two frames on every link of the set.
            let is_saturated = self.context.load.has_saturated_thread();
            let delay = if is_saturated { MAINTENANCE_INTERVAL } else { CONTROL_OFFER_DELAY };
            self.control_offer_time.get_or_insert(now + delay);
            let reports = self.peers.values_mut().filter_map(Offers::update_control_report);
            self.messages.extend(reports.map(Message::Router));
        }
    }

    /// Passes on new control events without waiting for the maintenance interval.
    pub(super) fn offer_control_changes(&mut self, now: Time) -> Result<()> {
        if self.control_offer_time.take_if(|time| *time <= now).is_none() {
            return Ok(());
        }
        for id in self.list_peer_ids() {
            if let Some(offers) = self.peers.get_mut(&id).filter(|it| it.has_new_control) {
                offers.is_offer_due = true;
                self.offer_changes_to(id)?;
            }
        }
        Ok(())
    }

    pub(super) fn add_peer(&mut self, peer: Peer) -> Result<()> {
        let fallback = self.active_fallback_replicas.get(&peer.id).copied().unwrap_or_default();
        self.peers.insert(peer.id, Offers::new(peer, fallback));
        self.apply_topology(peer.id)?;
        self.offer_missed_changes(peer.id)
    }

    /// Ends the offers to the relay `id`, and keeps the unconfirmed changes for its next link.
    pub(super) fn remove_offers(&mut self, id: RelayId) {
        let Some(Offers { changes, outstanding_changes, .. }) = self.peers.remove(&id) else {
            return;
        };
        for (change, position) in changes.into_iter().chain(outstanding_changes) {
            self.missed.add_change(id, change, position);
        }
        self.missed.remove_unlisted_relays(&self.topology);
    }

    /// Starts the scan of the partitions in which the relay `id` has a new role.
    pub(super) fn apply_topology(&mut self, id: RelayId) -> Result<()> {
        self.peers.entry(id).and_modify(|offers| offers.set_topology(&self.topology));
        self.send_copy_report(id);
        self.continue_scan(id)
    }

    /// Offers each fallback replica the topics of the partitions that it has gained.
    pub(super) fn set_active_fallback_replicas(
        &mut self,
        active_fallback_replicas: ActiveFallbackReplicas,
    ) -> Result<()> {
        for (id, offers) in &mut self.peers {
            let partitions = active_fallback_replicas.get(id).copied().unwrap_or_default();
            let previous = std::mem::replace(&mut offers.interest.fallback, partitions);
            let gained = (partitions - previous) & self.progress.nonempty();
            let is_gained = |partition: &Partition| gained.contains(*partition);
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
            offers.drop_changes();
            self.send_copy_report(id);
            return self.continue_scan(id);
        }
        if offers.changes.is_empty() || !offers.outstanding_changes.is_empty() {
            return Ok(());
        }
        offers.select_changes();
        let to_item =
            |&(change, skip): &_| offers.build_change_item(self.writer.store(), change, skip);
        let items = offers.outstanding_changes.iter().map(to_item).collect::<Result<_>>()?;
        let peer = offers.peer;
        self.send_offer(peer, ReplicationStream::Recent, items);
        Ok(())
    }

    fn continue_scan(&mut self, id: RelayId) -> Result<()> {
        let Some(Offers { peer, interest, scan, .. }) = self.peers.get_mut(&id) else {
            return Ok(());
        };
        let own_partitions = self.topology.get_roles(&self.context.id).replica;
        if let Some(items) = scan.build_offer(
            self.writer.store(),
            interest,
            self.progress.nonempty(),
            own_partitions,
        )? {
            let peer = *peer;
            self.send_offer(peer, ReplicationStream::Scan, items);
        }
        Ok(())
    }

    pub(super) fn send_offer(
        &mut self,
        peer: Peer,
        stream: ReplicationStream,
        items: Vec<OfferItem>,
    ) {
        self.send_frame(peer, PeerFrame::Replication(ReplicationFrame::Offer { stream, items }));
    }

    pub(super) fn finish_offer(
        &mut self,
        peer: Peer,
        stream: ReplicationStream,
        failed_topics: Vec<Topic>,
        interrupted_topics: Vec<Topic>,
    ) -> Result<()> {
        if stream == ReplicationStream::Missed {
            return self.offer_missed_changes(peer.id);
        }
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
        if stream == ReplicationStream::Recent {
            offers.is_offer_due |= offers.outstanding_changes.len() == MAX_OFFER_ITEMS;
            offers.outstanding_changes.clear();
            offers.awaited_outstanding = PartitionSet::default();
        } else {
            let scanned = offers.scan.finish_offer();
            // The peer has refused the publishes whose dependencies it was still copying.
            offers.await_changes(scanned);
            self.progress.mark_stale();
        }
        offers.update_pending_fallback();
        offers.update_changed_control();
        if (offers.is_offer_due
            || !offers.awaited_changes.is_empty()
            || !offers.pending_fallback.is_empty())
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
            offers.map(|offers| offers.pending_fallback.insert(get_partition(&topic))).is_some()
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
            if let Some(offers) =
                self.peers.get_mut(&id).filter(|it| !it.pending_fallback.is_empty())
            {
                offers.update_pending_fallback();
                self.send_copy_report(id);
            }
        }
    }

    /// Withdraws from every report those of `partitions` with changes that its peer has not confirmed.
    pub(super) fn await_changes(&mut self, partitions: PartitionSet) -> Result<()> {
        for id in self.list_peer_ids() {
            self.peers.entry(id).and_modify(|offers| offers.await_changes(partitions));
            self.send_copy_report(id);
        }
        self.offer_changes()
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

    /// Sends the report for the relay `id`, and its unconfirmed control events, if they have changed.
    fn send_copy_report(&mut self, id: RelayId) {
        let Some(offers) = self.peers.get_mut(&id) else { return };
        self.messages.extend(offers.update_control_report().map(Message::Router));
        let Some(request_id) = offers.request_id else { return };
        let report = CopyReport {
            request_id,
            directory_version: self.topology.directory().version,
            scanned: *offers.scan.scanned(),
            pending: collect_partitions(&offers.awaited_changes) | offers.awaited_outstanding,
            pending_fallback: offers.pending_fallback,
            has_unread_range: self.progress.has_unread_range,
            transfer: self.eligibility.transfer,
        };
        if offers.last_report.replace(report) != Some(report) {
            let input = RouterInput::SendCopyReport(offers.peer, report.into());
            self.send_to_router(input);
        }
    }
}
