//! What a run has exercised.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The result of a run without a violation.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// Covers every byte on the network and every feed entry, each with its time.
    pub trace_hash: [u8; 32],
    counts: BTreeMap<String, u64>,
}

impl Summary {
    /// Returns one of the counts that `Display` lists.
    pub fn get_count(&self, name: &str) -> u64 {
        self.counts.get(name).copied().unwrap_or(0)
    }

    /// Adds the counts of another run.
    pub fn add_counts(&mut self, other: &Self) {
        other.counts.iter().for_each(|(name, count)| self.count(name, *count));
    }

    pub(crate) fn count(&mut self, name: &str, count: u64) {
        *self.counts.entry(name.to_owned()).or_default() += count;
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.counts.iter().try_for_each(|(name, count)| writeln!(formatter, "{count:>12} {name}"))
    }
}
