//! Summarizes the last keys of concurrent branches, so that a change evaluates only its own branch.

use std::collections::BTreeMap;
use std::sync::{Mutex, PoisonError};

use super::Group;
use super::dag::NodeIndex;
use crate::identity::Author;
use crate::index_set::IndexSet;
use crate::membership::View;

/// What the rules for concurrent branches need of a view.
#[derive(Clone, Debug)]
pub(super) struct ViewSummary {
    pub(super) state_hash: [u8; 32],
    /// The live devices, as their numbers in the [`BranchCache`].
    pub(super) roster: IndexSet,
}

/// The summaries of the frontier's last keys.
#[derive(Debug, Default)]
pub(super) struct BranchCache(Mutex<CachedBranches>);

#[derive(Clone, Debug, Default)]
struct CachedBranches {
    /// In the order of first appearance, so that a roster is a few ranges.
    device_numbers: BTreeMap<Author, usize>,
    summaries: BTreeMap<NodeIndex, ViewSummary>,
}

impl Clone for BranchCache {
    fn clone(&self) -> Self {
        Self(Mutex::new(self.0.lock().unwrap_or_else(PoisonError::into_inner).clone()))
    }
}

impl CachedBranches {
    fn summarize(&mut self, view: &View) -> ViewSummary {
        let numbers = view.iter_roster().map(|entry| {
            let next_number = self.device_numbers.len();
            *self.device_numbers.entry(entry.author).or_insert(next_number)
        });
        ViewSummary { state_hash: view.state_hash, roster: numbers.collect() }
    }
}

impl Group {
    /// Returns the summaries of the current view and of `keys`, and forgets those of other keys.
    pub(super) fn summarize_branches(&self, keys: &[NodeIndex]) -> (ViewSummary, Vec<ViewSummary>) {
        let mut cache = self.branches.0.lock().unwrap_or_else(PoisonError::into_inner);
        let mut previous = std::mem::take(&mut cache.summaries);
        let mut summaries = Vec::new();
        for &key in keys {
            let summary = (previous.remove(&key))
                .unwrap_or_else(|| cache.summarize(&self.evaluate_view(&self.dag[key].changes)));
            cache.summaries.insert(key, summary.clone());
            summaries.push(summary);
        }
        (cache.summarize(self.get_current_view()), summaries)
    }
}
