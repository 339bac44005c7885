//! Derives from anti-entropy which partitions this relay holds events of that another primary
//! replica may lack.

use hoska_wire::RelayId;
use hoska_wire::placement::{Partition, get_partition};

use super::Replica;
use crate::storage::Result;
use crate::store::Store;
use crate::topology::{PartitionSet, iter_partitions};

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
        // A primary replica's recent changes were published to the other primary replicas too, so
        // they do not count.
        let mut unconfirmed = PartitionSet::default();
        for offers in self.peers.values() {
            for change in offers.iter_unconfirmed() {
                let partition = get_partition(&change.topic);
                let is_recent = change.bucket.is_some() && self.topology.is_primary(&id, partition);
                if !is_recent {
                    unconfirmed.insert(partition);
                }
            }
        }
        let is_under_replicated = |&partition: &Partition| {
            let has_confirmed = |primary: &RelayId| {
                *primary == id
                    || self.peers.get(primary).is_some_and(|offers| offers.is_scanned(partition))
            };
            self.progress.has_events(partition)
                && (unconfirmed.contains(partition)
                    || !self.topology.get_primaries(partition).iter().all(has_confirmed))
        };
        iter_partitions()
            .filter(|partition| self.progress.has_unread_range || is_under_replicated(partition))
            .count()
    }
}
