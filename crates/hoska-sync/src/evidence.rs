//! What answers prove about a topic, judged by the replica set of its partition.
//!
//! Answers are not signed, so a dishonest relay can forge all those that it gives or forwards. Every
//! conclusion therefore needs the same evidence on [independent paths](has_independent_paths).

use hoska_wire::Directory;
use hoska_wire::coverage::{Completeness, Coverage, ReplicaMask};
use hoska_wire::placement::{PRIMARY_COUNT, Quorums, REPLICA_COUNT};

use crate::path::Path;

/// What the answers on one path prove, if its relays are honest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Evidence {
    /// Whether they include every control event that was binding when the query was sent.
    pub has_quorum: bool,
    /// The replicas whose control events they include.
    pub replicas: ReplicaMask,
    pub completeness: Completeness,
}

impl Evidence {
    pub const NONE: Self = Self {
        has_quorum: false,
        replicas: ReplicaMask::NONE,
        completeness: Completeness::Partial,
    };
    pub const FULL: Self =
        Self { has_quorum: true, replicas: ReplicaMask::ALL, completeness: Completeness::Complete };

    pub fn evaluate(coverage: Coverage, directory: &Directory) -> Self {
        let Coverage { directory_version, replicas, completeness } = coverage;
        let set_size = count_replicas(directory);
        // No read quorum of three survives a failure. Two disjoint paths then still reach two of the
        // replicas, and the device dials the third, and listens there if it responds.
        let quorum = match (set_size, completeness) {
            (PRIMARY_COUNT, Completeness::Complete) => 1,
            _ => Quorums::for_set_size(set_size).read,
        };
        let replicas =
            if directory_version == directory.version { replicas } else { ReplicaMask::NONE };
        Self { has_quorum: replicas.len() >= quorum.max(1), replicas, completeness }
    }

    /// Returns what holds for both answers.
    pub fn intersect(self, other: Self) -> Self {
        Self {
            has_quorum: self.has_quorum && other.has_quorum,
            replicas: self.replicas & other.replicas,
            completeness: self.completeness.min(other.completeness),
        }
    }

    /// Returns whether no reachable relay has saved events that the answers lack.
    pub fn is_caught_up(self) -> bool {
        self.completeness >= Completeness::CaughtUp
    }

    /// Returns whether the answers include every saved event.
    pub fn is_complete(self) -> bool {
        self.completeness == Completeness::Complete
    }
}

/// Returns the size of each replica set of `directory`.
pub(super) fn count_replicas(directory: &Directory) -> usize {
    directory.relays.iter().filter(|relay| !relay.is_draining).take(REPLICA_COUNT).count()
}

/// Returns whether no dishonest relay can be on all `paths`. The only replica of a set is trusted.
pub(super) fn has_independent_paths(
    mut paths: impl Iterator<Item = Path> + Clone,
    set_size: usize,
) -> bool {
    if set_size == 1 { paths.next().is_some() } else { has_disjoint_pair(paths) }
}

pub(super) fn has_disjoint_pair(paths: impl Iterator<Item = Path> + Clone) -> bool {
    paths.clone().any(|path| paths.clone().any(|other| other.is_disjoint(path)))
}
