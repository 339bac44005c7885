//! When the creator's original grant, on which every other depends, ends.

use super::ledger::{ChangeIndex, Ledger};
use crate::index_set::IndexSet;

impl Ledger {
    /// Lists the creator's leaves and demotions of itself that count in `past`.
    ///
    /// One without the recovery key does not count if the creator has acted on a revocation of its
    /// device without knowing of it. A stolen phone could otherwise backdate one, and void every
    /// later grant.
    pub(super) fn list_resignations(&self, past: &IndexSet) -> Vec<ChangeIndex> {
        let creator = self.get_creator();
        let removals = self.get_record(creator).removals.iter().filter(|removal| {
            past.contains(removal.change)
                && self.changes[removal.change].author.user == creator
                && (removal.is_irrevocable || !self.is_disowned(removal.change, past))
        });
        removals.map(|removal| removal.change).collect()
    }

    fn is_disowned(&self, resignation: ChangeIndex, past: &IndexSet) -> bool {
        let (author, known) = (self.changes[resignation].author, &*self.changes[resignation].past);
        if !self.iter_logs(author.user, past).any(|(_, log)| log.has_exclusions()) {
            return false;
        }
        let mut concurrent = past.iter().filter(|&change| {
            self.changes[change].author.user == author.user
                && !known.contains(change)
                && !self.precedes(resignation, change)
        });
        concurrent.any(|change| {
            let combined = IndexSet::from_union([known, &self.changes[change].past]);
            let logs = self.iter_logs(author.user, &combined).map(|(_, log)| log.clone());
            logs.reduce(|union, log| union.to_union(&log))
                .is_some_and(|log| !log.is_live(author.device))
        })
    }
}
