//! The changes after which a member was dropped, and may have missed keys. Only an admin's call restores
//! those: a grant can be younger than the messages under them, and nothing in the history shows that.

use std::collections::{BTreeMap, BTreeSet};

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
                let starts = causes.iter().map(|&cause| change_log.to_start(grant, cause));
                changes.extend(starts.filter(|&start| self.has_objected_restoration(user, start)));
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

    /// Returns true if an admin who was excluded concurrently has restored `user` since `start`. Its
    /// grant makes a member, and no device shares a key for it.
    fn has_objected_restoration(&mut self, user: UserId, start: ChangeIndex) -> bool {
        let change_log = self.change_log;
        change_log.get_record(user).restorations.iter().any(|&(change, ref since)| {
            self.past.contains(change)
                && since.contains(&start)
                && !self.list_objections(change).is_empty()
                && !self.is_void(change)
        })
    }

    /// Returns the `since` of a restoration of the gap.
    pub(crate) fn list_start_ids(&self, start: &GapStart) -> Vec<EventId> {
        let ids = start.changes.iter().map(|&change| self.change_log.changes[change].id);
        BTreeSet::from_iter(ids).into_iter().collect()
    }

    pub(crate) fn is_member(&mut self, user: UserId) -> bool {
        !self.list_live_grants(user).is_empty()
    }

    /// Like [`Self::is_restored`], by a restoration for which devices share the key's secret. An admin
    /// whose own addition was in doubt under that key may be an accomplice, and so may those it has added.
    pub(crate) fn is_restored_independently(&mut self, user: UserId, key_past: &IndexSet) -> bool {
        self.has_independent_restoration(user, key_past, &mut BTreeMap::new())
    }

    /// Returns false if a restoration by the admin `user` would not be independent for a key.
    pub(crate) fn can_restore(&mut self, user: UserId, key_past: &IndexSet) -> bool {
        let (change_log, grant) = (self.change_log, self.find_admin_grant(user));
        let chain = grant.into_iter().flat_map(|it| change_log.iter_authority_chain(it.change));
        let granters = chain.map(|change| change_log.changes[change].author.user);
        self.are_independent([user].into_iter().chain(granters), key_past, &mut BTreeMap::new())
    }

    /// `results` has false for the users that are being evaluated, so none supports its own restoration.
    fn has_independent_restoration(
        &mut self,
        user: UserId,
        key_past: &IndexSet,
        results: &mut BTreeMap<UserId, bool>,
    ) -> bool {
        if let Some(&result) = results.get(&user) {
            return result;
        }
        results.insert(user, false);
        let change_log = self.change_log;
        let result = self.list_restorations(user, key_past).into_iter().any(|restoration| {
            let chain = change_log.iter_authority_chain(restoration);
            let authors = chain.map(|change| change_log.changes[change].author.user);
            // Its author may have lost the role before, and no ratification judges missed keys.
            self.list_objections(restoration).is_empty()
                && self.are_independent(authors, key_past, results)
        });
        results.insert(user, result);
        result
    }

    /// `admins` are an admin, its granter and so on. The first who may read under the key vouches.
    fn are_independent(
        &mut self,
        admins: impl Iterator<Item = UserId>,
        key_past: &IndexSet,
        results: &mut BTreeMap<UserId, bool>,
    ) -> bool {
        let mut earlier = Evaluation::new(self.change_log, key_past, &[]);
        for admin in admins {
            if earlier.is_member(admin) {
                return true;
            }
            let was_in_doubt = self.iter_grants(admin).any(|grant| {
                let causes = self.list_objecting_changes(grant, Self::list_all_objections);
                causes.into_iter().any(|cause| key_past.contains(cause))
            });
            if was_in_doubt {
                return self.has_independent_restoration(admin, key_past, results);
            }
        }
        true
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
