//! Users who have lost their membership although nobody with the right to do so removed them.

use std::collections::BTreeSet;

use hoska_wire::{Epoch, EventId};

use super::Evaluation;
use super::objection::{Exclusion, Origin};
use crate::control::Role;
use crate::identity::{Author, Contact, UserId};
use crate::index_set::IndexSet;
use crate::membership::change_log::{ChangeIndex, ChangeLog, Grant, RemovalRecord};

/// A user whose grant is void, or whose removal is.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct DroppedUser {
    /// The user's name and devices.
    pub contact: Contact,
    /// The role of its last grant.
    pub role: Role,
    /// The event that holds that grant.
    pub grant: EventId,
    pub(crate) is_grant_void: bool,
    /// Whether a removal or leave of the user is void only by exclusions that nobody has decided.
    pub(crate) has_undecided_removal: bool,
    /// The author of that grant. An accomplice of a stolen device looks like any dropped user.
    pub granted_by: Author,
    /// The changes that have dropped it.
    pub causes: Vec<EventId>,
    /// The changes after which it has missed keys. None precedes `grant`.
    pub(crate) missed_since: Vec<EventId>,
}

impl ChangeLog {
    /// Returns the change after which `cause` makes the user of `grant` miss keys. A cause further up
    /// the authorities can be older than that grant.
    pub(super) fn to_start(&self, grant: &Grant, cause: ChangeIndex) -> ChangeIndex {
        if self.precedes(cause, grant.change) { grant.change } else { cause }
    }

    pub(crate) fn count_removals(&self, user: UserId) -> usize {
        self.get_record(user).removals.iter().filter(|removal| !removal.is_demotion).count()
    }

    /// Returns true if the event `id` has a grant of `user`.
    pub(crate) fn is_granted_by(&self, user: UserId, id: EventId) -> bool {
        self.get_record(user).grants.iter().any(|grant| self.changes[grant.change].id == id)
    }

    pub(crate) fn count_grants(&self, user: UserId) -> usize {
        self.get_record(user).grants.len()
    }

    pub(crate) fn count_plain_grants(&self, user: UserId) -> usize {
        let record = self.get_record(user);
        record.grants.len().saturating_sub(record.restorations.len())
    }

    /// Lists up to `max_count` events that grant `user`, the deepest first.
    pub(crate) fn list_last_grants(&self, user: UserId, max_count: usize) -> Vec<EventId> {
        let ranks =
            BTreeSet::from_iter(self.get_record(user).grants.iter().map(|it| self.get_rank(it)));
        ranks.into_iter().rev().take(max_count).map(|(_, id, _)| id).collect()
    }
}

impl Evaluation<'_> {
    /// Returns `user` if it is dropped.
    pub(crate) fn find_dropped_user(&mut self, user: UserId) -> Option<DroppedUser> {
        if !self.list_live_grants(user).is_empty() {
            return None;
        }
        let change_log = self.change_log;
        let (mut grants, mut causes) = (Vec::new(), BTreeSet::new());
        for grant in self.iter_grants(user) {
            let removals = Vec::from_iter(self.iter_ending_removals(user, grant.change));
            if removals.iter().all(|removal| self.is_backdated(user, removal)) {
                grants.push(grant);
            }
        }
        // An earlier grant may have been void through a membership gap that a later one has not
        // restored.
        let grant = grants.iter().copied().max_by_key(|grant| change_log.get_rank(grant))?;
        causes.extend(self.iter_ending_removals(user, grant.change).map(|removal| removal.change));
        let has_undecided_removal = !causes.iter().all(|&removal| self.is_rejected(removal));
        causes.extend(self.list_voiding_changes(grant));
        let mut starts =
            Vec::from_iter(causes.iter().map(|&cause| change_log.to_start(grant, cause)));
        if self.is_void(grant.change) {
            starts.extend(self.list_readmitted_starts(user, grant, &grants));
        }
        let missed_since = BTreeSet::from_iter(starts.iter().map(|&it| change_log.changes[it].id));
        let mut causes =
            Vec::from_iter(causes.into_iter().map(|cause| change_log.changes[cause].id));
        causes.sort_unstable();
        Some(DroppedUser {
            contact: Contact { name: grant.name.to_string(), log: self.merge_logs(user)? },
            role: self.get_role(user, grant),
            grant: change_log.changes[grant.change].id,
            is_grant_void: self.is_void(grant.change),
            has_undecided_removal,
            granted_by: change_log.changes[grant.change].author,
            causes,
            missed_since: missed_since.into_iter().collect(),
        })
    }

    /// Lists the carriers of the sustained objections to `grant` and its authorities.
    pub(super) fn list_voiding_changes(&mut self, grant: &Grant) -> Vec<ChangeIndex> {
        self.list_objecting_changes(grant, Self::list_sustained_objections)
    }

    /// Lists the carriers of the objections that `list_objections` has for `grant` and its authorities.
    pub(super) fn list_objecting_changes(
        &mut self,
        grant: &Grant,
        list_objections: fn(&mut Self, ChangeIndex) -> Vec<Exclusion>,
    ) -> Vec<ChangeIndex> {
        let (change_log, mut causes) = (self.change_log, Vec::new());
        for change in change_log.iter_authority_chain(grant.change) {
            let objections = list_objections(self, change).into_iter();
            let carriers = objections.flat_map(|objection| objection.carriers);
            causes.extend(carriers.filter(|&carrier| !change_log.precedes(change, carrier)));
        }
        causes
    }

    /// Lists the starts of the drops from `grants` that the void `readmission` was to restore. Its
    /// author may have backdated it, so its `since` alone is not believed.
    fn list_readmitted_starts(
        &mut self,
        user: UserId,
        readmission: &Grant,
        grants: &[&Grant],
    ) -> Vec<ChangeIndex> {
        let (change_log, mut starts) = (self.change_log, Vec::new());
        for &grant in grants {
            let removals = self.iter_ending_removals(user, grant.change).map(|it| it.change);
            let causes = removals.chain(self.list_voiding_changes(grant));
            starts.extend(causes.map(|cause| change_log.to_start(grant, cause)));
        }
        starts.retain(|start| {
            change_log.get_record(user).restorations.iter().any(|(change, since)| {
                self.past.contains(*change)
                    && (change_log.precedes(readmission.change, *change)
                        || change_log.precedes(*change, readmission.change))
                    && since.contains(start)
                    && self.is_void(*change)
            })
        });
        starts
    }

    /// Returns true if a restoration entitles `user` to a key whose past is `key_past`.
    pub(crate) fn is_restored(&mut self, user: UserId, key_past: &IndexSet) -> bool {
        !self.list_restorations(user, key_past).is_empty()
    }

    /// Lists the restorations that entitle `user` to a key whose past is `key_past`.
    pub(super) fn list_restorations(
        &mut self,
        user: UserId,
        key_past: &IndexSet,
    ) -> Vec<ChangeIndex> {
        let (change_log, record) = (self.change_log, self.change_log.get_record(user));
        let restorations = record.restorations.iter().filter(|(change, since)| {
            // The restoring admin has not judged a removal that it did not know.
            let is_unknown = |removal: &RemovalRecord| {
                !removal.is_demotion
                    && key_past.contains(removal.change)
                    && !change_log.precedes(removal.change, *change)
            };
            self.past.contains(*change)
                && !key_past.contains(*change)
                && since.iter().any(|&cause| key_past.contains(cause))
                && !record.removals.iter().any(is_unknown)
                && !self.is_void(*change)
        });
        restorations.map(|(change, _)| *change).collect()
    }

    /// Returns the epoch below which `user` is entitled to no key.
    pub(crate) fn find_first_epoch(&self, user: UserId) -> Option<Epoch> {
        let epoch = |change: ChangeIndex| self.change_log.changes[change].epoch;
        let restored =
            self.change_log.get_record(user).restorations.iter().flat_map(|(_, since)| since);
        let granted = self.iter_grants(user).map(|grant| epoch(grant.change) + 1);
        granted.chain(restored.map(|&cause| epoch(cause))).min()
    }

    /// Two leaves of one user do not cover each other, so only its device can discredit a leave.
    pub(super) fn is_backdated(&mut self, user: UserId, removal: &RemovalRecord) -> bool {
        if self.change_log.changes[removal.change].author.user != user {
            return self.is_void(removal.change);
        }
        let objections = self.list_sustained_objections(removal.change);
        objections.iter().any(|objection| matches!(objection.origin, Origin::Log(_)))
    }
}
