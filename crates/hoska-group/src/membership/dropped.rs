//! Users who have lost their membership although nobody with the right to do so removed them.

use std::collections::BTreeSet;

use hoska_wire::{Epoch, EventId};

use super::Evaluation;
use super::ledger::{ChangeIndex, Grant, Ledger, RemovalRecord};
use super::objection::Origin;
use crate::control::Role;
use crate::identity::{Author, Contact, UserId};
use crate::index_set::IndexSet;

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

/// The keys that a member has missed after a void removal or leave, and that no restoration covers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Absence {
    /// The member.
    pub user: UserId,
    /// Whether its grant has omitted them only for want of a decision, which has rejected the removal since.
    pub is_due: bool,
    /// The removals and leaves.
    pub(crate) since: Vec<EventId>,
}

impl Ledger {
    pub(crate) fn count_removals(&self, user: UserId) -> usize {
        self.get_record(user).removals.iter().filter(|removal| !removal.is_demotion).count()
    }

    /// Returns true if the event `id` has a grant of `user`.
    pub(crate) fn is_granted_by(&self, user: UserId, id: EventId) -> bool {
        self.get_record(user).grants.iter().any(|grant| self.changes[grant.change].id == id)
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
        let ledger = self.ledger;
        let (mut grants, mut causes) = (Vec::new(), BTreeSet::new());
        for grant in self.iter_grants(user) {
            let removals = Vec::from_iter(self.iter_ending_removals(user, grant.change));
            if removals.iter().all(|removal| self.is_backdated(user, removal)) {
                grants.push(grant);
            }
        }
        // An earlier grant may have been void through an absence that a later one has not restored.
        let grant = grants.into_iter().max_by_key(|grant| ledger.get_rank(grant))?;
        causes.extend(self.iter_ending_removals(user, grant.change).map(|removal| removal.change));
        let has_undecided_removal = !causes.iter().all(|&removal| self.is_rejected(removal));
        for change in ledger.iter_authority_chain(grant.change) {
            let objections = self.list_sustained_objections(change).into_iter();
            let carriers = objections.flat_map(|objection| objection.carriers);
            causes.extend(carriers.filter(|&carrier| !ledger.precedes(change, carrier)));
        }
        // A cause further up the authorities can be older than the user's own admission.
        let starts = causes.iter().map(|&cause| match ledger.precedes(cause, grant.change) {
            true => grant.change,
            false => cause,
        });
        let missed_since = BTreeSet::from_iter(starts.map(|start| ledger.changes[start].id));
        let mut causes = Vec::from_iter(causes.into_iter().map(|cause| ledger.changes[cause].id));
        causes.sort_unstable();
        Some(DroppedUser {
            contact: Contact { name: grant.name.to_string(), log: self.merge_logs(user)? },
            role: self.get_role(user, grant),
            grant: ledger.changes[grant.change].id,
            is_grant_void: self.is_void(grant.change),
            has_undecided_removal,
            granted_by: ledger.changes[grant.change].author,
            causes,
            missed_since: missed_since.into_iter().collect(),
        })
    }

    /// Returns the absence of the member `user`. A later valid removal ends its earlier grants too, so
    /// an absence never spans one.
    pub(crate) fn find_absence(&mut self, user: UserId) -> Option<Absence> {
        let (ledger, mut causes, mut has_void_grant) = (self.ledger, BTreeSet::new(), false);
        for grant in self.iter_grants(user) {
            let mut removals = Vec::from_iter(self.iter_ending_removals(user, grant.change));
            if removals.iter().all(|removal| self.is_backdated(user, removal)) {
                removals.retain(|removal| {
                    ledger.precedes(grant.change, removal.change)
                        && !self.is_restored(user, &ledger.changes[removal.change].past)
                });
                has_void_grant |= !removals.is_empty() && self.is_void(grant.change);
                causes.extend(removals.iter().map(|removal| removal.change));
            }
        }
        causes.first()?;
        let was_undecided = |grant: &&Grant| {
            let mut earlier = Evaluation::new(ledger, &ledger.changes[grant.change].past, &[]);
            let mut known = causes.iter().filter(|&&cause| ledger.precedes(cause, grant.change));
            known.any(|&cause| earlier.is_void(cause) && !earlier.is_rejected(cause))
        };
        let is_due = !has_void_grant
            && causes.iter().all(|&cause| self.is_rejected(cause))
            && self.list_live_grants(user).iter().any(was_undecided);
        let since = BTreeSet::from_iter(causes.into_iter().map(|cause| ledger.changes[cause].id));
        Some(Absence { user, is_due, since: since.into_iter().collect() })
    }

    /// Returns true if a restoration entitles `user` to a key whose past is `key_past`.
    pub(crate) fn is_restored(&mut self, user: UserId, key_past: &IndexSet) -> bool {
        let (ledger, record) = (self.ledger, self.ledger.get_record(user));
        record.restorations.iter().any(|(change, since)| {
            // The restoring admin has not judged a removal that it did not know.
            let is_unknown = |removal: &RemovalRecord| {
                !removal.is_demotion
                    && key_past.contains(removal.change)
                    && !ledger.precedes(removal.change, *change)
            };
            self.past.contains(*change)
                && !key_past.contains(*change)
                && since.iter().any(|&cause| key_past.contains(cause))
                && !record.removals.iter().any(is_unknown)
                && !self.is_void(*change)
        })
    }

    /// Returns the epoch below which `user` is entitled to no key.
    pub(crate) fn find_first_epoch(&self, user: UserId) -> Option<Epoch> {
        let epoch = |change: ChangeIndex| self.ledger.changes[change].epoch;
        let restored =
            self.ledger.get_record(user).restorations.iter().flat_map(|(_, since)| since);
        let granted = self.iter_grants(user).map(|grant| epoch(grant.change) + 1);
        granted.chain(restored.map(|&cause| epoch(cause))).min()
    }

    /// Two leaves of one user do not cover each other, so only its device can discredit a leave.
    fn is_backdated(&mut self, user: UserId, removal: &RemovalRecord) -> bool {
        if self.ledger.changes[removal.change].author.user != user {
            return self.is_void(removal.change);
        }
        let objections = self.list_sustained_objections(removal.change);
        objections.iter().any(|objection| matches!(objection.origin, Origin::Log(_)))
    }
}
