//! Sets of partitions, with which a rule is evaluated for all partitions at once.

use std::ops::{BitAnd, BitOr, Sub};

use hoska_wire::placement::{PARTITION_COUNT, Partition, REPLICA_COUNT};
use serde::{Deserialize, Serialize};

pub(crate) fn iter_partitions() -> impl Iterator<Item = Partition> {
    0..PARTITION_COUNT
}

/// A set of partitions, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartitionSet([u64; PARTITION_COUNT as usize / 64]);

impl PartitionSet {
    pub const ALL: Self = Self([u64::MAX; _]);

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn contains(&self, partition: Partition) -> bool {
        self.0[usize::from(partition / 64)] >> (partition % 64) & 1 == 1
    }

    /// Iterates in ascending order.
    pub fn iter(self) -> impl Iterator<Item = Partition> {
        let words = (0..).step_by(64).zip(self.0).filter(|(_, word)| *word != 0);
        words.flat_map(|(first, _)| first..first + 64).filter(move |it| self.contains(*it))
    }

    /// Returns the lowest partition from `first` on.
    pub fn find_from(&self, first: Partition) -> Option<Partition> {
        (first..PARTITION_COUNT).find(|partition| self.contains(*partition))
    }

    pub fn insert(&mut self, partition: Partition) {
        self.0[usize::from(partition / 64)] |= 1 << (partition % 64);
    }
}

impl BitOr for PartitionSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

impl BitAnd for PartitionSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

impl Sub for PartitionSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }
}

impl FromIterator<Partition> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = Partition>>(partitions: I) -> Self {
        let mut set = Self::default();
        partitions.into_iter().for_each(|partition| set.insert(partition));
        set
    }
}

/// Counts for each partition the added sets that contain it, up to [`REPLICA_COUNT`].
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PartitionCounts([PartitionSet; REPLICA_COUNT]);

impl PartitionCounts {
    pub fn add(&mut self, set: PartitionSet) {
        let mut carry = set;
        for level in &mut self.0 {
            (*level, carry) = (*level | carry, *level & carry);
        }
    }

    /// Returns the partitions that are in `min_count` or more sets.
    pub fn select_at_least(&self, min_count: usize) -> PartitionSet {
        match min_count.checked_sub(1) {
            Some(index) => self.0.get(index).copied().unwrap_or_default(),
            None => PartitionSet::ALL,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn counts_select_the_partitions_of_enough_sets() {
        let mut counts = PartitionCounts::default();
        (0..8).for_each(|first| counts.add((first..8).map(|index| 100 * index).collect()));
        for min_count in 1..=REPLICA_COUNT as u16 {
            let expected = (min_count - 1..8).map(|index| 100 * index).collect();
            assert_eq!(counts.select_at_least(min_count.into()), expected);
        }
        assert_eq!(counts.select_at_least(0), PartitionSet::ALL);
    }
}
