//! Derives from anti-entropy which partitions this relay holds events of that a replica may lack.

use hoska_wire::placement::{Partition, get_partition};
use hoska_wire::{Class, RelayId};

use super::Replica;
use super::offer::{Change, Offers, collect_partitions};
use crate::partition_set::{PartitionSet, iter_partitions};
use crate::storage::Result;
use crate::store::Store;

pub(super) struct Progress {
    nonempty: PartitionSet,
    /// An unread part of the log may have the only copy of an event of any partition.
    pub has_unread_range: bool,
    is_stale: bool,
}

impl Progress {
    pub fn load(store: &Store) -> Result<Self> {
        let mut nonempty = PartitionSet::default();
        for partition in iter_partitions() {
            if store.has_events(partition)? {
                nonempty.insert(partition);
            }
        }
        Ok(Self { nonempty, has_unread_range: false, is_stale: true })
    }

    /// Returns the partitions with events.
    pub fn nonempty(&self) -> PartitionSet {
        self.nonempty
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
}

impl Replica {
    pub(super) fn update_progress(&mut self) {
        self.progress.is_stale = false;
        let metrics = &self.context.metrics;
        metrics.under_replicated_partitions.set(self.count_under_replicated_partitions() as i64);
        // Set last: a status that shows this version has been computed for it.
        metrics.directory_version.set(self.topology.directory().version as i64);
    }

    fn count_under_replicated_partitions(&self) -> usize {
        let id = self.context.id;
        // A replica's recent changes were published to the other replicas too, so they do not count.
        let roles = self.topology.get_roles(&id);
        let is_recent = |change: &&Change| {
            change.bucket.is_some_and(|bucket| {
                let role =
                    if bucket.class == Class::Control { &roles.replica } else { &roles.primary };
                role.contains(get_partition(&change.topic))
            })
        };
        let changes = self.peers.values().flat_map(Offers::iter_unconfirmed);
        let unconfirmed = collect_partitions(changes.filter(|change| !is_recent(change)));
        let is_under_replicated = |&partition: &Partition| {
            let has_confirmed = |replica: &RelayId| {
                *replica == id
                    || self.peers.get(replica).is_some_and(|offers| offers.is_scanned(partition))
            };
            self.progress.nonempty.contains(partition)
                && (unconfirmed.contains(partition)
                    || !self.topology.get_placement(partition).replicas().iter().all(has_confirmed))
        };
        iter_partitions()
            .filter(|partition| self.progress.has_unread_range || is_under_replicated(partition))
            .count()
    }
}
