//! Derives from anti-entropy which partitions this relay has caught up on, and which it holds
//! events of that another home may lack.
//!
//! Nothing here is stored, because a stored claim would be rolled back along with the disk. Every
//! start begins with no complete partition.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{RelayId, Topic};

use super::Holder;
use super::offer::Offers;
use crate::endpoint::Time;
use crate::message::RouterInput;
use crate::protocol::ScanProgress;
use crate::storage::Result;
use crate::store::Store;
use crate::topology::{PartitionSet, iter_partitions};

/// How long catching up waits for the relays that have no link yet.
const LINK_TIMEOUT: Duration = Duration::from_millis(1500);
/// How long catching up waits for a peer that stops its scan, or from which pulls keep failing.
const PEER_TIMEOUT: Duration = Duration::from_secs(10);

pub(super) struct Progress {
    nonempty: PartitionSet,
    complete: PartitionSet,
    /// As last reported to the router.
    is_full: bool,
    scans: BTreeMap<RelayId, Scan>,
    links_expected_until: Time,
    is_stale: bool,
}

/// One peer's scan, as far as this relay has processed it.
struct Scan {
    progress: ScanProgress,
    last_progress: Time,
    interrupted_topics: BTreeMap<Topic, Time>,
}

impl Progress {
    pub fn load(store: &Store, now: Time) -> Result<Self> {
        let mut nonempty = PartitionSet::default();
        for partition in iter_partitions() {
            if store.has_events(partition)? {
                nonempty.insert(partition);
            }
        }
        Ok(Self {
            nonempty,
            complete: PartitionSet::default(),
            is_full: false,
            scans: BTreeMap::new(),
            links_expected_until: now + LINK_TIMEOUT,
            is_stale: true,
        })
    }

    pub fn has_events(&self, partition: Partition) -> bool {
        self.nonempty.contains(partition)
    }

    pub fn is_stale(&self) -> bool {
        self.is_stale
    }

    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    pub fn mark_nonempty(&mut self, partition: Partition) {
        self.nonempty.insert(partition);
    }

    pub fn add_peer(&mut self, id: RelayId, now: Time) {
        if self.scans.is_empty() {
            self.links_expected_until = now + LINK_TIMEOUT;
        }
        let (progress, interrupted_topics) = Default::default();
        self.scans.insert(id, Scan { progress, last_progress: now, interrupted_topics });
    }

    pub fn remove_peer(&mut self, id: RelayId) {
        self.scans.remove(&id);
    }

    pub fn expect_new_scans(&mut self, now: Time) {
        self.links_expected_until = now + LINK_TIMEOUT;
        self.scans.values_mut().for_each(|scan| scan.last_progress = now);
    }

    pub fn record_scan(
        &mut self,
        id: RelayId,
        progress: ScanProgress,
        interrupted_topics: &[Topic],
        now: Time,
    ) {
        if let Some(scan) = self.scans.get_mut(&id) {
            (scan.progress, scan.last_progress) = (progress, now);
            scan.interrupted_topics.extend(interrupted_topics.iter().map(|topic| (*topic, now)));
            self.is_stale = true;
        }
    }

    /// Notes that this relay has everything of `topic` that a peer offered.
    pub fn record_pull(&mut self, id: RelayId, topic: Topic) {
        if let Some(scan) = self.scans.get_mut(&id) {
            self.is_stale |= scan.interrupted_topics.remove(&topic).is_some();
        }
    }
}

impl Holder {
    pub(super) fn update_progress(&mut self, now: Time) {
        self.progress.is_stale = false;
        for scan in self.progress.scans.values_mut() {
            scan.interrupted_topics.retain(|_, failed_at| now < *failed_at + PEER_TIMEOUT);
        }
        let pulled = self.find_pulled_partitions(now);
        let is_complete = |&partition: &Partition| {
            let homes = self.topology.get_homes(partition);
            // Cut off from the other homes, or full, a relay misses events that are being saved.
            !self.is_full()
                && (homes.len() == 1 || homes.iter().any(|home| self.peers.contains_key(home)))
                && (self.progress.complete.contains(partition) || pulled.contains(partition))
        };
        let is_home = |&partition: &Partition| self.topology.is_home(&self.context.id, partition);
        let (complete, incomplete): (Vec<_>, Vec<_>) =
            iter_partitions().filter(is_home).partition(is_complete);
        let (complete, is_full) = (PartitionSet::from_iter(complete), self.is_full());
        if (self.progress.complete, self.progress.is_full) != (complete, is_full) {
            (self.progress.complete, self.progress.is_full) = (complete, is_full);
            self.send_to_router(RouterInput::Progress { complete, is_full });
        }
        let metrics = &self.context.metrics;
        metrics.catching_up_partitions.set(incomplete.len() as i64);
        metrics.under_replicated_partitions.set(self.count_under_replicated_partitions() as i64);
        // Set last: a status that shows this version has been computed for it.
        metrics.directory_version.set(self.topology.directory().version as i64);
    }

    /// Returns the partitions of which this relay has pulled what every reachable relay offers.
    /// Any relay may hold a copy, as a stand-in or a former home.
    fn find_pulled_partitions(&self, now: Time) -> PartitionSet {
        let directory = self.topology.directory();
        let (mut end, mut failed) = (Partition::MAX, PartitionSet::default());
        for id in directory.relays.iter().map(|relay| relay.id).filter(|id| *id != self.context.id)
        {
            let Some(scan) = self.progress.scans.get(&id) else {
                if now < self.progress.links_expected_until {
                    end = 0;
                }
                continue;
            };
            if self.accepted.has_scan(id) || now < scan.last_progress + PEER_TIMEOUT {
                let is_current = scan.progress.directory_version == directory.version;
                end = end.min(if is_current { scan.progress.next_partition } else { 0 });
            }
            scan.interrupted_topics.keys().for_each(|topic| failed.insert(get_partition(topic)));
        }
        iter_partitions()
            .filter(|partition| *partition < end && !failed.contains(*partition))
            .collect()
    }

    fn count_under_replicated_partitions(&self) -> usize {
        let id = self.context.id;
        // A home's recent changes were published to the other homes too, so they do not count.
        let unconfirmed: PartitionSet = (self.peers.values().flat_map(Offers::iter_unconfirmed))
            .filter_map(|change| {
                let partition = get_partition(&change.topic);
                let is_recent = change.bucket.is_some() && self.topology.is_home(&id, partition);
                (!is_recent).then_some(partition)
            })
            .collect();
        let is_under_replicated = |&partition: &Partition| {
            let has_confirmed = |home: &RelayId| {
                *home == id
                    || self.peers.get(home).is_some_and(|offers| offers.is_scanned(partition))
            };
            self.progress.has_events(partition)
                && (unconfirmed.contains(partition)
                    || !self.topology.get_homes(partition).iter().all(has_confirmed))
        };
        iter_partitions().filter(is_under_replicated).count()
    }
}
