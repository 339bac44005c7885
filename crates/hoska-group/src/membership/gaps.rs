//! The changes after which a member was dropped, and may have missed keys. Only an admin's call restores
//! those: a grant can be younger than the messages under them, and nothing in the history shows that.

use std::collections::BTreeSet;

use hoska_wire::EventId;

use super::Evaluation;
use super::change_log::{Change, ChangeIndex, Grant};
use super::objection::Exclusion;
use crate::identity::UserId;
use crate::index_set::IndexSet;

/// The changes after which a member may have missed keys.
pub(crate) struct GapStart {
    pub(crate) user: UserId,
    changes: BTreeSet<ChangeIndex>,
    /// A past with all of these has the user as a member, as the current one does.
    ends: Vec<ChangeIndex>,
}

impl GapStart {
    /// Returns false if a key whose past is `key_past` cannot be in the gap.
    pub(crate) fn may_contain(&self, key_past: &IndexSet) -> bool {
        self.changes.iter().any(|&change| key_past.contains(change))
            && !self.ends.iter().all(|&change| key_past.contains(change))
    }
}

impl Evaluation<'_> {
    /// Returns what has dropped the member `user`. A later valid removal ends its earlier grants too, so
    /// a gap never spans one.
    pub(crate) fn find_gap_start(&mut self, user: UserId) -> Option<GapStart> {
        let (change_log, mut changes) = (self.change_log, BTreeSet::new());
        if change_log.count_grants(user) == 1 && change_log.ratifying_changes.is_empty() {
            return None;
        }
        let live_grants = self.list_live_grants(user);
        for grant in self.iter_grants(user) {
            let removals = Vec::from_iter(self.iter_ending_removals(user, grant.change));
            if !removals.iter().all(|removal| self.is_backdated(user, removal)) {
                continue;
            }
            let ends = removals.iter().map(|removal| removal.change);
            changes.extend(ends.filter(|&removal| change_log.precedes(grant.change, removal)));
            if self.is_accepted(grant, &live_grants) {
                let causes = self.list_objecting_changes(grant, Self::list_all_objections);
                changes.extend(causes.into_iter().map(|cause| change_log.to_start(grant, cause)));
            } else if removals.is_empty() {
                // An admin who does not know that a grant is void can promote its user.
                let causes = self.list_voiding_changes(grant);
                let is_unaware = |live: &&Grant| {
                    change_log.precedes(grant.change, live.change)
                        && causes.iter().all(|&cause| !change_log.precedes(cause, live.change))
                };
                if live_grants.iter().any(is_unaware) {
                    changes.extend(causes);
                }
            }
        }
        changes.first()?;
        let grants = live_grants.iter().map(|grant| grant.change);
        let ends = grants.chain(change_log.ratifying_changes.iter().copied()).collect();
        Some(GapStart { user, changes, ends })
    }

    /// Returns the `since` of a restoration of the gap.
    pub(crate) fn list_start_ids(&self, start: &GapStart) -> Vec<EventId> {
        let ids = start.changes.iter().map(|&change| self.change_log.changes[change].id);
        BTreeSet::from_iter(ids).into_iter().collect()
    }

    pub(crate) fn is_member(&mut self, user: UserId) -> bool {
        !self.list_live_grants(user).is_empty()
    }

    /// Returns true if `grant` stands, or an admin who was too junior to ratify it has replaced it by one
    /// of `live_grants`. A backdated grant is neither, so its user gains nothing from a later honest one.
    fn is_accepted(&mut self, grant: &Grant, live_grants: &[&Grant]) -> bool {
        let change_log = self.change_log;
        let is_replacement = |live: &&Grant| {
            let records = change_log.users.values();
            let mut ratifications = records.flat_map(|record| &record.message_ratifications);
            change_log.precedes(grant.change, live.change)
                && ratifications.any(|&change| {
                    let ratification = &change_log.changes[change];
                    // The ratification is its author's next membership event after the new grant.
                    let mut later_events = ratification.past.iter().filter(|&other| {
                        let Change { author, authority, .. } = change_log.changes[other];
                        author == ratification.author
                            && authority.is_some()
                            && !change_log.precedes(other, live.change)
                    });
                    ratification.author == change_log.changes[live.change].author
                        && ratification.past.contains(live.change)
                        && later_events.all(|other| other == change)
                })
        };
        !self.is_void(grant.change) || live_grants.iter().any(is_replacement)
    }

    fn list_all_objections(&mut self, change: ChangeIndex) -> Vec<Exclusion> {
        self.list_objections(change).to_vec()
    }
}
