//! When the creator's original grant, on which every other depends, ends.

use super::ledger::{ChangeIndex, Ledger, RemovalRecord};
use crate::index_set::IndexSet;

impl Ledger {
    /// Returns true if `change` is or follows a leave or demotion by the creator that counts.
    ///
    /// One without the recovery key does not count if the creator has revoked its device without
    /// knowing of it. A stolen phone could otherwise backdate one, and void every later grant.
    pub(super) fn has_creator_resigned(&self, change: ChangeIndex, past: &IndexSet) -> bool {
        let creator = self.get_creator();
        self.get_record(creator).removals.iter().any(|removal| {
            self.changes[removal.change].author.user == creator
                && self.precedes(removal.change, change)
                && (removal.is_irrevocable || !self.is_disowned(removal, past))
        })
    }

    fn is_disowned(&self, removal: &RemovalRecord, past: &IndexSet) -> bool {
        let change = &self.changes[removal.change];
        let user = change.author.user;
        let mut concurrent = self.iter_logs(user, past).filter(|&&(carrier, _)| {
            self.changes[carrier].author.user == user
                && !self.precedes(carrier, removal.change)
                && !self.precedes(removal.change, carrier)
        });
        concurrent.any(|(_, log)| {
            let known = self.iter_logs(user, &change.past);
            !known
                .fold(log.clone(), |union, (_, log)| union.to_union(log))
                .is_live(change.author.device)
        })
    }
}
