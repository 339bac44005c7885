//! The sending side of anti-entropy: tells each home what this relay stores in its partitions.
//!
//! A new link or directory starts a scan of all topics, since the peer may have lost its disk.
//! After that only changed buckets are offered, so idle topics cost nothing. Stand-ins and former
//! homes offer like any other relay, which is all that handover takes. While no home of a partition
//! is reachable, its stand-ins get offers too, so that each has what any relay of their side stores.

use std::collections::BTreeMap;

use hoska_wire::placement::{PARTITION_COUNT, Partition, get_partition};
use hoska_wire::{RelayId, Topic};

use super::{Holder, Result};
use crate::message::Peer;
use crate::protocol::{Lane, OfferItem, PeerFrame, ReplicationFrame, ScanProgress};
use crate::store::{Bucket, FIRST_TOPIC, TopicCursor};
use crate::topology::{Substitutes, iter_partitions};

pub(super) const MAX_OFFER_ITEMS: usize = 1024;
/// A peer that falls further behind gets a new scan, which needs no memory.
const MAX_CHANGES: usize = 65_536;

/// A bucket with new events, or with `None` a whole topic that a peer failed to pull.
pub(super) type Change = (Topic, Option<Bucket>);
/// The position of the first new event of each change.
pub(super) type Changes = BTreeMap<Change, u64>;

pub(super) fn record_change(changes: &mut Changes, change: Change, position: u64) {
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
}

impl Offers {
    pub fn new(peer: Peer) -> Self {
        Self {
            peer,
            scan_cursor: Some((0, FIRST_TOPIC)),
            is_scan_offer_outstanding: false,
            scanned_partitions: 0,
            changes: Changes::new(),
            last_change: (FIRST_TOPIC, None),
            outstanding_changes: Vec::new(),
        }
    }

    pub fn peer(&self) -> Peer {
        self.peer
    }

    pub fn is_scanned(&self, partition: Partition) -> bool {
        partition < self.scanned_partitions
    }

    pub fn iter_unconfirmed(&self) -> impl Iterator<Item = &Change> {
        self.changes.keys().chain(self.outstanding_changes.iter().map(|(change, _)| change))
    }

    fn reset_scan(&mut self) {
        (self.scan_cursor, self.scanned_partitions) = (Some((0, FIRST_TOPIC)), 0);
        self.changes.clear();
    }

    fn take_changes(&mut self) {
        let later = self.changes.extract_if(self.last_change.., |_, _| true);
        self.outstanding_changes.extend(later.take(MAX_OFFER_ITEMS));
        let earlier = self.changes.extract_if(.., |_, _| true);
        self.outstanding_changes
            .extend(earlier.take(MAX_OFFER_ITEMS - self.outstanding_changes.len()));
        self.last_change =
            self.outstanding_changes.last().map_or(self.last_change, |entry| entry.0);
    }
}

impl Holder {
    pub(super) fn note_change(&mut self, change: Change, position: u64) {
        let partition = get_partition(&change.0);
        let substitutes = self.substitutes.iter().filter(|entry| entry.1.contains(partition));
        for id in self.topology.get_homes(partition).iter().chain(substitutes.map(|entry| entry.0))
        {
            if let Some(offers) = self.peers.get_mut(id) {
                record_change(&mut offers.changes, change, position);
            }
        }
    }

    /// Offers each stand-in the topics of the partitions that it has gained. A new scan would also
    /// cover every topic that it is home to.
    pub(super) fn set_substitutes(&mut self, substitutes: Substitutes) -> Result<()> {
        for (id, partitions) in &substitutes {
            let Some(offers) = self.peers.get_mut(id) else { continue };
            let previous = self.substitutes.get(id).copied().unwrap_or_default();
            let is_gained = |&partition: &Partition| {
                partitions.contains(partition)
                    && !previous.contains(partition)
                    && self.progress.has_events(partition)
            };
            for partition in iter_partitions().filter(is_gained) {
                let limit = (MAX_CHANGES + 1).saturating_sub(offers.changes.len());
                let topics = self.writer.store().list_topics((partition, FIRST_TOPIC), limit)?;
                offers.changes.extend(topics.into_iter().map(|(topic, _)| ((topic, None), 0)));
            }
        }
        self.substitutes = substitutes;
        self.offer_changes()
    }

    pub(super) fn offer_changes(&mut self) -> Result<()> {
        for id in self.peers.keys().copied().collect::<Vec<_>>() {
            self.offer_changes_to(id)?;
        }
        Ok(())
    }

    fn offer_changes_to(&mut self, id: RelayId) -> Result<()> {
        let Some(offers) = self.peers.get_mut(&id) else { return Ok(()) };
        if offers.changes.len() > MAX_CHANGES {
            return self.restart_scan(id);
        }
        if offers.changes.is_empty() || !offers.outstanding_changes.is_empty() {
            return Ok(());
        }
        offers.take_changes();
        let store = self.writer.store();
        let to_item = |&((topic, bucket), skip): &(Change, u64)| {
            let fingerprint = store.get_digest(topic, bucket)?.to_fingerprint();
            Ok(OfferItem { topic, bucket, skip, fingerprint, horizon: 0 })
        };
        let items = offers.outstanding_changes.iter().map(to_item).collect::<Result<_>>()?;
        let peer = offers.peer;
        self.send(
            peer,
            PeerFrame::Replication(ReplicationFrame::Offer { lane: Lane::Recent, items }),
        );
        Ok(())
    }

    pub(super) fn restart_scan(&mut self, id: RelayId) -> Result<()> {
        if let Some(offers) = self.peers.get_mut(&id) {
            offers.reset_scan();
        }
        self.continue_scan(id)
    }

    pub(super) fn continue_scan(&mut self, id: RelayId) -> Result<()> {
        let offers = self.peers.get_mut(&id).filter(|offers| !offers.is_scan_offer_outstanding);
        let Some(offers) = offers else { return Ok(()) };
        let Some(mut cursor) = offers.scan_cursor else { return Ok(()) };
        let substituted = self.substitutes.get(&id).copied().unwrap_or_default();
        let mut items = Vec::new();
        while cursor.0 < PARTITION_COUNT && items.len() < MAX_OFFER_ITEMS {
            let room = MAX_OFFER_ITEMS - items.len();
            let is_offered = self.progress.has_events(cursor.0)
                && (self.topology.is_home(&id, cursor.0) || substituted.contains(cursor.0));
            let topics = if is_offered {
                self.writer.store().list_topics(cursor, room + 1)?
            } else {
                Vec::new()
            };
            cursor =
                topics.get(room).map_or((cursor.0 + 1, FIRST_TOPIC), |next| (cursor.0, next.0));
            items.extend(topics.iter().take(room).map(|&(topic, digest)| OfferItem {
                topic,
                bucket: None,
                skip: 0,
                horizon: 0,
                fingerprint: digest.to_fingerprint(),
            }));
        }
        offers.scan_cursor = Some(cursor).filter(|cursor| cursor.0 < PARTITION_COUNT);
        offers.is_scan_offer_outstanding = true;
        let directory_version = self.topology.directory().version;
        let lane = Lane::Scan(ScanProgress { directory_version, next_partition: cursor.0 });
        let peer = offers.peer;
        for item in &mut items {
            item.horizon = self.get_expiry_filter(&id, &item.topic)?.horizon;
        }
        self.send(peer, PeerFrame::Replication(ReplicationFrame::Offer { lane, items }));
        Ok(())
    }

    pub(super) fn finish_offer(
        &mut self,
        peer: Peer,
        lane: Lane,
        failed_topics: Vec<Topic>,
    ) -> Result<()> {
        let Some(offers) = self.peers.get_mut(&peer.id) else { return Ok(()) };
        let has_failures = !failed_topics.is_empty();
        offers.changes.extend(
            failed_topics.into_iter().take(MAX_OFFER_ITEMS).map(|topic| ((topic, None), 0)),
        );
        match lane {
            Lane::Recent => {
                let was_truncated = offers.outstanding_changes.len() == MAX_OFFER_ITEMS;
                offers.outstanding_changes.clear();
                if was_truncated && !has_failures { self.offer_changes_to(peer.id) } else { Ok(()) }
            }
            Lane::Scan(progress) => {
                offers.is_scan_offer_outstanding = false;
                // After a reset, this confirms an offer of the previous scan.
                if offers.scan_cursor != Some((0, FIRST_TOPIC)) {
                    offers.scanned_partitions = progress.next_partition;
                }
                self.progress.mark_stale();
                self.continue_scan(peer.id)
            }
        }
    }
}
