//! Finds for each followed topic the control events on which enough replicas agree.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hoska_wire::coverage::ReplicaMask;
use hoska_wire::lease::get_agreement_size;
use hoska_wire::placement::{Partition, REPLICA_COUNT, get_partition};
use hoska_wire::{Fingerprint, RelayId, Topic};

use crate::partition_set::{PartitionSet, iter_partitions};
use crate::store::{FIRST_TOPIC, LAST_TOPIC, TopicCursor, to_topic_cursor};
use crate::topology::Topology;

/// The relays with a recent watermark, each with the partitions in which it may count.
pub(super) type Voters = Vec<(RelayId, PartitionSet)>;

pub(super) struct Agreements {
    topology: Arc<Topology>,
    topics: BTreeMap<TopicCursor, TopicState>,
    /// The topics whose replicas or voters have changed since [`Self::update_fingerprints`].
    changed_topics: BTreeSet<TopicCursor>,
    voters: Voters,
    /// The ranks of the voters, indexed by partition.
    voter_masks: Vec<ReplicaMask>,
    excluded_partitions: PartitionSet,
}

#[derive(Default)]
struct TopicState {
    /// One bit for each shard with a subscriber.
    shards: u64,
    /// Indexed by rank.
    replica_fingerprints: [Option<Fingerprint>; REPLICA_COUNT],
    /// What the shards were last told. It is left unchanged while the partition is excluded.
    fingerprint: Option<Fingerprint>,
}

impl TopicState {
    fn find_agreement(&self, voters: ReplicaMask, set_size: usize) -> Option<Fingerprint> {
        let ranks = (0..REPLICA_COUNT).filter(|rank| voters.contains(*rank));
        let votes = ranks.filter_map(|rank| self.replica_fingerprints[rank]);
        let min_count = get_agreement_size(set_size, voters.len());
        votes.clone().find(|vote| votes.clone().filter(|it| it == vote).count() >= min_count)
    }
}

impl Agreements {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            topology,
            topics: BTreeMap::new(),
            changed_topics: BTreeSet::new(),
            voters: Voters::new(),
            voter_masks: iter_partitions().map(|_| ReplicaMask::default()).collect(),
            excluded_partitions: PartitionSet::ALL,
        }
    }

    /// Returns the partitions with too few voters.
    pub fn excluded_partitions(&self) -> PartitionSet {
        self.excluded_partitions
    }

    pub fn get_partitions(&self, replica: &RelayId) -> PartitionSet {
        self.topology.get_roles(replica).replica
    }

    pub fn find_fingerprint(&self, topic: Topic) -> Option<Fingerprint> {
        self.topics.get(&to_topic_cursor(topic))?.fingerprint
    }

    pub fn list_topics(&self, partitions: PartitionSet) -> Vec<Topic> {
        let partitions = iter_partitions().filter(|partition| partitions.contains(*partition));
        let ranges = partitions.map(|it| self.topics.range((it, FIRST_TOPIC)..=(it, LAST_TOPIC)));
        ranges.flatten().map(|((_, topic), _)| *topic).collect()
    }

    /// Returns true if `shard` is the first with a subscriber of `topic`.
    pub fn add_shard(&mut self, topic: Topic, shard: usize) -> bool {
        let state = self.topics.entry(to_topic_cursor(topic)).or_default();
        let is_first = state.shards == 0;
        state.shards |= 1 << shard;
        is_first
    }

    /// Returns true if `shard` was the last with a subscriber of `topic`.
    pub fn remove_shard(&mut self, topic: Topic, shard: usize) -> bool {
        let Some(state) = self.topics.get_mut(&to_topic_cursor(topic)) else { return false };
        state.shards &= !(1 << shard);
        state.shards == 0 && self.topics.remove(&to_topic_cursor(topic)).is_some()
    }

    pub fn record_fingerprints(
        &mut self,
        replica: &RelayId,
        fingerprints: impl IntoIterator<Item = (Topic, Option<Fingerprint>)>,
    ) {
        for (topic, fingerprint) in fingerprints {
            if let Some(rank) = find_rank(&self.topology, get_partition(&topic), replica)
                && let Some(state) = self.topics.get_mut(&to_topic_cursor(topic))
            {
                state.replica_fingerprints[rank] = fingerprint;
                self.changed_topics.insert(to_topic_cursor(topic));
            }
        }
    }

    /// Forgets what a link has supplied, so that the watermarks of the next one do not cover it.
    pub fn remove_replica(&mut self, replica: &RelayId) {
        let topics = self.list_topics(self.get_partitions(replica));
        self.record_fingerprints(replica, topics.into_iter().map(|topic| (topic, None)));
    }

    /// Keeps the fingerprints of the replicas that remain in each set.
    pub fn set_topology(&mut self, topology: Arc<Topology>) {
        let old_topology = std::mem::replace(&mut self.topology, topology);
        if old_topology.settings_id() == self.topology.settings_id() {
            return;
        }
        for (&cursor @ (partition, _), state) in &mut self.topics {
            let (old, replicas) =
                (state.replica_fingerprints, self.topology.get_placement(partition).replicas());
            state.replica_fingerprints = std::array::from_fn(|rank| {
                old[find_rank(&old_topology, partition, replicas.get(rank)?)?]
            });
            self.changed_topics.insert(cursor);
        }
        // The masks refer to the old ranks.
        self.voters.clear();
    }

    pub fn set_voters(&mut self, voters: Voters) {
        if voters == self.voters {
            return;
        }
        self.voters = voters;
        let (voters, set_size) =
            (BTreeMap::from_iter(self.voters.iter().copied()), self.topology.get_replica_count());
        let (mut changed, mut excluded) = (PartitionSet::default(), PartitionSet::default());
        for (partition, old_mask) in iter_partitions().zip(&mut self.voter_masks) {
            let replicas = self.topology.get_placement(partition).replicas();
            let is_voter = |rank: &usize| {
                voters.get(&replicas[*rank]).is_some_and(|counting| counting.contains(partition))
            };
            let mask = ReplicaMask::from_iter((0..replicas.len()).filter(is_voter));
            if std::mem::replace(old_mask, mask) != mask {
                changed.insert(partition);
            }
            if mask.len() < get_agreement_size(set_size, mask.len()) {
                excluded.insert(partition);
            }
        }
        self.excluded_partitions = excluded;
        self.changed_topics.extend(self.list_topics(changed).into_iter().map(to_topic_cursor));
    }

    /// Applies the changes, and passes each new fingerprint to `report` for each subscribed shard.
    pub fn update_fingerprints(
        &mut self,
        mut report: impl FnMut(usize, (Topic, Option<Fingerprint>)),
    ) {
        let set_size = self.topology.get_replica_count();
        for cursor @ (partition, topic) in std::mem::take(&mut self.changed_topics) {
            let is_excluded = self.excluded_partitions.contains(partition);
            let Some(state) = self.topics.get_mut(&cursor).filter(|_| !is_excluded) else {
                continue;
            };
            let agreed = state.find_agreement(self.voter_masks[usize::from(partition)], set_size);
            if std::mem::replace(&mut state.fingerprint, agreed) != agreed {
                let shards = (0..u64::BITS as usize).filter(|it| state.shards >> it & 1 == 1);
                shards.for_each(|shard| report(shard, (topic, agreed)));
            }
        }
    }
}

fn find_rank(topology: &Topology, partition: Partition, replica: &RelayId) -> Option<usize> {
    topology.get_placement(partition).replicas().iter().position(|id| id == replica)
}
