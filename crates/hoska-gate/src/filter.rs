//! Proves that an ID is absent from an index without a query for each event.
//!
//! Almost every lookup for a duplicate or a waiter finds nothing. A large batch has hundreds of
//! events per key prefix, so one range scan per prefix answers all of those lookups.

use const_format::formatcp;
use foldhash::{HashMap, HashSet};
use hoska_wire::{EventId, KeyPrefix};

use crate::feed::IS_OUTCOME;
use crate::{Batch, Error};

/// A prefix is scanned at its lookup with this number, so that small batches scan nothing.
const LOOKUPS_BEFORE_SCAN: u32 = 16;
/// A prefix with more stored IDs than this is looked up one ID at a time.
const MAX_SCANNED_COUNT: usize = 1024;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) enum Index {
    /// Events in any state, and unresolved candidates.
    Events,
    /// Conditions that are not satisfied, of any condition kind.
    Conditions,
}

#[derive(Default)]
pub(crate) struct AbsenceFilter(HashMap<(Index, KeyPrefix), Prefix>);

#[derive(Default)]
struct Prefix {
    lookup_count: u32,
    /// Of the IDs that this batch has inserted, and after a complete scan of all others too.
    fingerprints: HashSet<u64>,
    is_complete: bool,
}

impl AbsenceFilter {
    /// Must accompany every insertion into `index`. Removals need no call.
    pub fn insert(&mut self, index: Index, id: EventId) {
        self.get_prefix(index, id).fingerprints.insert(get_fingerprint(id));
    }

    fn get_prefix(&mut self, index: Index, id: EventId) -> &mut Prefix {
        self.0.entry((index, id.key_prefix())).or_default()
    }
}

/// Returns the bytes that follow the key prefix. A collision costs only a lookup.
fn get_fingerprint(id: EventId) -> u64 {
    u64::from_ne_bytes(std::array::from_fn(|index| id.0[size_of::<KeyPrefix>() + index]))
}

impl Batch<'_> {
    /// Returns false only if `index` does not contain `id`.
    pub(crate) fn may_contain(&mut self, index: Index, id: EventId) -> Result<bool, Error> {
        let prefix = self.filter.get_prefix(index, id);
        prefix.lookup_count = prefix.lookup_count.saturating_add(1);
        if prefix.lookup_count != LOOKUPS_BEFORE_SCAN {
            return Ok(!prefix.is_complete || prefix.fingerprints.contains(&get_fingerprint(id)));
        }
        let query = match index {
            Index::Events => {
                formatcp!(
                    "SELECT id FROM gate_log WHERE id BETWEEN ?1 AND ?2 AND {IS_OUTCOME}
                     UNION ALL SELECT id FROM gate_held WHERE id BETWEEN ?1 AND ?2 LIMIT ?3"
                )
            }
            Index::Conditions => "SELECT id FROM gate_conditions WHERE id BETWEEN ? AND ? LIMIT ?",
        };
        let (first, last) = EventId::bound_prefix(&id.key_prefix().0);
        let ids = self.query_all(query, (first.0, last.0, MAX_SCANNED_COUNT), |row| {
            row.get(0).map(EventId)
        })?;
        let prefix = self.filter.get_prefix(index, id);
        prefix.is_complete = ids.len() < MAX_SCANNED_COUNT;
        prefix.fingerprints.extend(ids.into_iter().map(get_fingerprint));
        Ok(true)
    }
}
