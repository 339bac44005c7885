//! When the creator's original grant, on which every other depends, ends.

use hoska_wire::EventId;

use crate::index_set::IndexSet;
use crate::membership::change_log::{ChangeIndex, ChangeLog};

impl ChangeLog {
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
                && (removal.is_irrevocable
                    || self.iter_disowners(removal.change, past).next().is_none())
        });
        removals.map(|removal| removal.change).collect()
    }

    /// Returns a change that disowns a resignation, if the event `id` is the later applied
    /// of the two and no earlier change has disowned it.
    pub(crate) fn find_new_disowner(&self, id: EventId) -> Option<EventId> {
        let (&index, creator) = (self.change_indices.get(&id)?, self.get_creator());
        let is_by_creator = |change: ChangeIndex| self.changes[change].author.user == creator;
        let past = is_by_creator(index).then(|| IndexSet::from_prefix(index + 1))?;
        let mut resignations = self
            .get_record(creator)
            .removals
            .iter()
            .filter(|removal| !removal.is_irrevocable && is_by_creator(removal.change));
        resignations.find_map(|resignation| {
            let disowner = self.iter_disowners(resignation.change, &past).next()?;
            (disowner.max(resignation.change) == index).then_some(self.changes[disowner].id)
        })
    }

    /// Iterates over the creator's changes in `past` that are concurrent with `resignation` and
    /// exclude its device, in the order of application.
    pub(super) fn iter_disowners<'a>(
        &'a self,
        resignation: ChangeIndex,
        past: &'a IndexSet,
    ) -> impl Iterator<Item = ChangeIndex> {
        let (author, known) = (self.changes[resignation].author, &*self.changes[resignation].past);
        let has_exclusions = self.iter_logs(author.user, past).any(|(_, log)| log.has_exclusions());
        let concurrent = past.iter().take_while(move |_| has_exclusions).filter(move |&change| {
            self.changes[change].author.user == author.user
                && !known.contains(change)
                && !self.precedes(resignation, change)
        });
        concurrent.filter(move |&change| {
            let combined = IndexSet::from_union([known, &self.changes[change].past]);
            let logs = self.iter_logs(author.user, &combined).map(|(_, log)| log.clone());
            logs.reduce(|union, log| union.to_union(&log))
                .is_some_and(|log| !log.is_live(author.device))
        })
    }
}
