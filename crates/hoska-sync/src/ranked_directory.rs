//! A directory that ranks its relays once per partition.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::ops::Deref;

use hoska_wire::Directory;
use hoska_wire::placement::{Partition, Placement, rank_relays};

/// Ranking hashes every relay, and a device needs the placement of all its topics whenever a route or
/// a report of unreachable relays changes.
#[derive(Default)]
pub(crate) struct RankedDirectory {
    directory: Directory,
    /// Indices into the relays of `directory`, which take an eighth of the memory of their IDs.
    rankings: RefCell<BTreeMap<Partition, Box<[u32]>>>,
}

impl RankedDirectory {
    pub fn new(directory: Directory) -> Self {
        Self { directory, rankings: RefCell::default() }
    }

    /// Returns the same as [`Placement::new`].
    pub fn get_placement(&self, partition: Partition) -> Placement {
        let relays = &self.directory.relays;
        let mut rankings = self.rankings.borrow_mut();
        let ranking = rankings.entry(partition).or_insert_with(|| {
            let indices = BTreeMap::from_iter(relays.iter().map(|relay| relay.id).zip(0..));
            rank_relays(&self.directory, partition).iter().map(|id| indices[id]).collect()
        });
        Placement::from_ranking(ranking.iter().map(|&index| relays[index as usize].id).collect())
    }
}

impl Deref for RankedDirectory {
    type Target = Directory;

    fn deref(&self) -> &Directory {
        &self.directory
    }
}

#[cfg(test)]
mod tests {
    use hoska_wire::RelayEntry;
    use hoska_wire::signature::PublicKey;

    use super::*;

    #[test]
    fn cached_placement_equals_the_computed_one() {
        let build_entry = |index: u8| RelayEntry {
            id: PublicKey([index.wrapping_mul(37); 32]),
            address: String::new(),
            zone: (index % 3).to_string(),
            is_draining: index % 7 == 2,
            websocket_url: None,
        };
        let relays = (0..72).map(build_entry).collect();
        let directory = RankedDirectory::new(Directory { relays, ..Directory::default() });
        for partition in (0..20).chain(0..20) {
            assert_eq!(directory.get_placement(partition), Placement::new(&directory, partition));
        }
    }
}
