//! What a replica's answer is known to include.

use std::ops::{BitAnd, BitOr};

use serde::{Deserialize, Serialize};

use crate::placement::REPLICA_COUNT;

/// The events that an answer is known to include. The default claims nothing.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Coverage {
    /// The version of the directory that ranks `replicas`.
    pub directory_version: u64,
    /// The replicas that count toward a quorum, and whose control events of the topic the answer
    /// includes, as they stored them at some time after the query arrived. With a read quorum of
    /// them, an honest answer includes every event that a write quorum had signed by then.
    pub replicas: ReplicaMask,
    /// Which of the events with two receipts it includes.
    pub completeness: Completeness,
}

/// Which of a topic's saved events a relay stores, from the weakest claim to the strongest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Completeness {
    /// It is no primary replica, or a reachable relay may have events that it lacks.
    #[default]
    Partial,
    /// It has copied from every reachable relay. Unreachable ones may have further events.
    CaughtUp,
    /// It has copied from all but one of the replicas and their first fallbacks, so from at least
    /// one of any two that have saved an event.
    Complete,
}

/// A subset of a replica set, with one bit for each rank below [`REPLICA_COUNT`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplicaMask(u8);

impl ReplicaMask {
    /// No replica.
    pub const NONE: Self = Self(0);
    /// Every rank.
    pub const ALL: Self = Self((1 << REPLICA_COUNT) - 1);

    /// Returns true if the mask has the replica at `rank`.
    pub fn contains(self, rank: usize) -> bool {
        rank < REPLICA_COUNT && self.0 >> rank & 1 == 1
    }

    /// Returns the number of replicas.
    pub fn len(self) -> usize {
        (0..REPLICA_COUNT).filter(|rank| self.contains(*rank)).count()
    }

    /// Returns true if the mask has no replica.
    pub fn is_empty(self) -> bool {
        self.len() == 0
    }
}

impl BitAnd for ReplicaMask {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(self.0 & other.0)
    }
}

impl BitOr for ReplicaMask {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(self.0 | other.0)
    }
}

impl FromIterator<usize> for ReplicaMask {
    /// Collects ranks, and ignores those outside a replica set.
    fn from_iter<I: IntoIterator<Item = usize>>(ranks: I) -> Self {
        let ranks = ranks.into_iter().filter(|rank| *rank < REPLICA_COUNT);
        Self(ranks.fold(0, |bits, rank| bits | 1 << rank))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn mask_ignores_ranks_outside_a_replica_set() {
        assert_eq!(ReplicaMask::from_iter([0, 5, 6, 200]), ReplicaMask(0b10_0001));
        assert_eq!(ReplicaMask(u8::MAX).len(), REPLICA_COUNT);
    }
}
