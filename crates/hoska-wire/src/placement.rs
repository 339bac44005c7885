//! Assigns topics to relays by rendezvous hashing, so that every party computes the same primary
//! replicas.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use crate::directory::{Directory, RelayEntry, RelayId};
use crate::id::Topic;

/// The number of partitions. Changing it moves every topic.
pub const PARTITION_COUNT: u16 = 1024;
/// The number of relays that store each topic.
pub const PRIMARY_COUNT: usize = 3;
/// The number of receipts from distinct relays that make an event saved.
pub const SAVED_RECEIPT_COUNT: usize = 2;

const SCORE_CONTEXT: &str = "hoska v1 placement score";

/// A set of topics that share their primary replicas, below [`PARTITION_COUNT`].
pub type Partition = u16;

/// Returns the partition of `topic`.
pub fn get_partition(topic: &Topic) -> Partition {
    u16::from_be_bytes([topic.0[30], topic.0[31]]) % PARTITION_COUNT
}

/// Orders the relays that are not draining for `partition`: [`PRIMARY_COUNT`] primary replicas,
/// then fallback replicas.
pub fn rank_relays(directory: &Directory, partition: Partition) -> Vec<RelayId> {
    let mut relays: Vec<&RelayEntry> =
        directory.relays.iter().filter(|relay| !relay.is_draining).collect();
    relays.sort_by_cached_key(|relay| {
        let mut hasher = blake3::Hasher::new_derive_key(SCORE_CONTEXT);
        Reverse(*hasher.update(&partition.to_be_bytes()).update(&relay.id.0).finalize().as_bytes())
    });
    // Each primary replica is the highest-scoring relay in a zone that has no primary replica yet,
    // if there is one.
    for primary_index in 1..PRIMARY_COUNT.min(relays.len()) {
        let (primaries, candidates) = relays.split_at_mut(primary_index);
        let is_in_new_zone =
            |relay: &&RelayEntry| primaries.iter().all(|primary| primary.zone != relay.zone);
        if let Some(index) = candidates.iter().position(is_in_new_zone) {
            candidates[..=index].rotate_right(1);
        }
    }
    relays.into_iter().map(|relay| relay.id).collect()
}

/// Selects few partitions whose primary replicas together include every relay that is a primary
/// replica of any.
pub fn list_covering_partitions(directory: &Directory) -> Vec<Partition> {
    let relays = directory.relays.iter().filter(|relay| !relay.is_draining);
    let mut uncovered = BTreeSet::from_iter(relays.map(|relay| relay.id));
    let mut partitions = Vec::new();
    for min_new_count in (1..=PRIMARY_COUNT).rev() {
        for partition in 0..PARTITION_COUNT {
            if uncovered.len() < min_new_count {
                break;
            }
            let primaries = rank_relays(directory, partition).into_iter().take(PRIMARY_COUNT);
            let new_primaries =
                BTreeSet::from_iter(primaries.filter(|primary| uncovered.contains(primary)));
            if new_primaries.len() >= min_new_count {
                uncovered = &uncovered - &new_primaries;
                partitions.push(partition);
            }
        }
    }
    partitions
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::signature::PublicKey;

    fn build_directory(relay_count: u8, zone_count: u8) -> Directory {
        let build_entry = |index| RelayEntry {
            id: PublicKey([index; 32]),
            address: String::new(),
            zone: (index % zone_count).to_string(),
            is_draining: false,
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
    fn covering_partitions_have_every_relay_as_a_primary() {
        for (relay_count, zone_count) in [(1, 1), (3, 3), (4, 3), (7, 2), (12, 3)] {
            let directory = build_directory(relay_count, zone_count);
            let partitions = list_covering_partitions(&directory);
            let list_primaries =
                |&partition| rank_relays(&directory, partition).into_iter().take(PRIMARY_COUNT);
            let primaries = BTreeSet::from_iter(partitions.iter().flat_map(list_primaries));
            assert_eq!(primaries.len(), usize::from(relay_count));
            assert_eq!(partitions.len(), primaries.len().div_ceil(PRIMARY_COUNT));
        }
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
