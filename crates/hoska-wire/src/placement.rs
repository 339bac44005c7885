//! Assigns topics to relays by rendezvous hashing, so that every party computes the same replicas.

use std::cmp::Reverse;

use crate::directory::{Directory, RelayEntry, RelayId};
use crate::id::Topic;

/// The number of partitions. Changing it moves every topic.
pub const PARTITION_COUNT: u16 = 1024;
/// The number of relays that store all events of a topic.
pub const PRIMARY_COUNT: usize = 3;
/// The number of relays that store a topic's control events, including its primary replicas.
pub const REPLICA_COUNT: usize = 6;
/// The number of relays after the replica set whose failure leaves a partition's saved events in
/// doubt. Later ones store events too, but only while nearly all earlier ones are unavailable.
pub const FALLBACK_COUNT: usize = 3;
/// The number of receipts from distinct relays that make an event saved.
pub const SAVED_RECEIPT_COUNT: usize = 2;

const SCORE_CONTEXT: &str = "hoska v1 placement score";

/// A set of topics that share their replicas, below [`PARTITION_COUNT`].
pub type Partition = u16;

/// Returns the partition of `topic`.
pub fn get_partition(topic: &Topic) -> Partition {
    u16::from_be_bytes([topic.0[30], topic.0[31]]) % PARTITION_COUNT
}

/// The numbers of replicas that a write and a read of control events need.
///
/// In a set of two or more they add up to its size plus two, so they share two replicas, of which
/// one is honest. Majorities could share only a dishonest one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Quorums {
    /// The receipts under one directory version that make an event binding.
    pub write: usize,
    /// The replicas whose control events together include every binding one.
    pub read: usize,
}

impl Quorums {
    /// Returns the quorums of a set of `replica_count` replicas.
    pub fn for_set_size(replica_count: usize) -> Self {
        let (write, read) = match replica_count {
            0 | 1 => (1, 1),
            2 => (2, 2),
            3 => (2, 3),
            4 => (3, 3),
            5 => (4, 3),
            _ => (4, 4),
        };
        Self { write, read }
    }
}

/// The roles of the relays in one partition.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Placement {
    ranking: Vec<RelayId>,
}

impl Placement {
    /// Ranks the relays of `directory` for `partition`.
    pub fn new(directory: &Directory, partition: Partition) -> Self {
        Self { ranking: rank_relays(directory, partition) }
    }

    /// `ranking` must be a result of [`rank_relays`].
    pub fn from_ranking(ranking: Vec<RelayId>) -> Self {
        Self { ranking }
    }

    /// Returns every relay that is not draining, by rank.
    pub fn ranking(&self) -> &[RelayId] {
        &self.ranking
    }

    /// Returns the relays that store all events.
    pub fn primaries(&self) -> &[RelayId] {
        &self.ranking[..PRIMARY_COUNT.min(self.ranking.len())]
    }

    /// Returns the replica set, which stores the control events. It starts with the primaries.
    pub fn replicas(&self) -> &[RelayId] {
        &self.ranking[..REPLICA_COUNT.min(self.ranking.len())]
    }

    /// Returns the relays that replace unavailable primaries, in order. The first three belong to
    /// the replica set, so they have the keys that a message depends on.
    pub fn fallbacks(&self) -> &[RelayId] {
        &self.ranking[self.primaries().len()..]
    }

    /// Returns the quorums of the replica set.
    pub fn quorums(&self) -> Quorums {
        Quorums::for_set_size(self.replicas().len())
    }
}

/// Orders the relays that are not draining for `partition`. [`Placement`] names the roles.
pub fn rank_relays(directory: &Directory, partition: Partition) -> Vec<RelayId> {
    let mut relays: Vec<&RelayEntry> =
        directory.relays.iter().filter(|relay| !relay.is_draining).collect();
    relays.sort_by_cached_key(|relay| {
        let mut hasher = blake3::Hasher::new_derive_key(SCORE_CONTEXT);
        Reverse(*hasher.update(&partition.to_be_bytes()).update(&relay.id.0).finalize().as_bytes())
    });
    // Each replica is the highest-scoring relay among the zones with the fewest earlier replicas.
    for rank in 1..REPLICA_COUNT.min(relays.len()) {
        let (replicas, candidates) = relays.split_at_mut(rank);
        let count_zone_replicas = |index: &usize| {
            replicas.iter().filter(|replica| replica.zone == candidates[*index].zone).count()
        };
        if let Some(index) = (0..candidates.len()).min_by_key(count_zone_replicas) {
            candidates[..=index].rotate_right(1);
        }
    }
    relays.into_iter().map(|relay| relay.id).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::signature::PublicKey;

    fn build_directory(relay_count: u8, zone_count: u8) -> Directory {
        let build_entry = |index| RelayEntry {
            id: PublicKey([index; 32]),
            address: String::new(),
            zone: (index % zone_count).to_string(),
            is_draining: false,
            websocket_url: None,
        };
        let relays = (0..relay_count).map(build_entry).collect();
        Directory { version: 1, relays, ..Directory::default() }
    }

    #[test]
    fn primaries_are_in_distinct_zones() {
        let directory = build_directory(12, 3);
        for partition in 0..PARTITION_COUNT {
            let ranking = rank_relays(&directory, partition);
            let zones: BTreeSet<u8> =
                ranking[..PRIMARY_COUNT].iter().map(|id| id.0[0] % 3).collect();
            assert_eq!((ranking.len(), zones.len()), (12, PRIMARY_COUNT));
        }
    }

    #[test]
    fn replicas_are_spread_evenly_over_zones() {
        for (relay_count, zone_count) in [(12, 3), (7, 3), (12, 2), (20, 4), (20, 7)] {
            let directory = build_directory(relay_count, zone_count);
            for partition in 0..PARTITION_COUNT {
                let mut counts = vec![0; usize::from(zone_count)];
                for id in Placement::new(&directory, partition).replicas() {
                    counts[usize::from(id.0[0] % zone_count)] += 1;
                }
                counts.sort();
                assert_eq!(counts.iter().sum::<usize>(), REPLICA_COUNT);
                assert!(counts[counts.len() - 1] - counts[0] <= 1, "{counts:?}");
            }
        }
    }

    #[test]
    fn quorums_share_two_replicas() {
        for replica_count in 2..=REPLICA_COUNT {
            let Quorums { write, read } = Quorums::for_set_size(replica_count);
            assert_eq!(write + read, replica_count + 2);
            assert!(write.max(read) <= replica_count);
        }
    }

    /// Stored messages stay on their relays only while this hash is constant.
    #[test]
    fn primaries_are_those_of_earlier_releases() {
        let mut hasher = blake3::Hasher::new();
        for (relay_count, zone_count) in [(4, 3), (7, 2), (12, 1), (12, 3), (20, 7)] {
            let directory = build_directory(relay_count, zone_count);
            for partition in 0..PARTITION_COUNT {
                for id in &rank_relays(&directory, partition)[..PRIMARY_COUNT] {
                    hasher.update(&id.0);
                }
            }
        }
        assert_eq!(&hasher.finalize().to_hex()[..16], "58f9b7e1c7ce1fba");
    }

    #[test]
    fn adding_a_relay_replaces_at_most_one_primary() {
        let (before, after) = (build_directory(11, 1), build_directory(12, 1));
        for partition in 0..PARTITION_COUNT {
            let old_primaries = &rank_relays(&before, partition)[..PRIMARY_COUNT];
            let new_primaries = &rank_relays(&after, partition)[..PRIMARY_COUNT];
            assert!(new_primaries.iter().all(|id| old_primaries.contains(id) || id.0[0] == 11));
        }
    }
}
