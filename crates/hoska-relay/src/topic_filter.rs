//! A Bloom filter of topics, with one hash function.

use hoska_wire::Topic;
use hoska_wire::placement::PARTITION_COUNT;
use serde::{Deserialize, Serialize};

use crate::partition_set::PartitionSet;

/// Its bits are independent of the partitions, of which two relays of a large network share few.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct TopicFilter(PartitionSet);

impl TopicFilter {
    pub fn insert(&mut self, topic: &Topic) {
        self.0.insert(compute_bit_index(topic));
    }

    /// Returns true for every inserted topic, and for a few others.
    pub fn may_contain(&self, topic: &Topic) -> bool {
        self.0.contains(compute_bit_index(topic))
    }
}

fn compute_bit_index(topic: &Topic) -> u16 {
    u16::from_be_bytes([topic.0[28], topic.0[29]]) % PARTITION_COUNT
}
