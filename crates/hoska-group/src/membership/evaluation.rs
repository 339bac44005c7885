//! Answers questions about one causal past, touching only the changes that each answer needs.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::EventId;

use super::coverage::Coverage;
use super::ledger::{ChangeIndex, Grant, Ledger};
use crate::identity::{Author, DeviceKeys, UserId, UserLog};
use crate::index_set::IndexSet;

/// The state that a causally closed set of changes gives, computed on demand.
pub(crate) struct Evaluation<'a> {
    pub(super) ledger: &'a Ledger,
    pub(super) past: &'a IndexSet,
    /// The logs of an event that the ledger has not recorded.
    extra_logs: &'a [UserLog],
    merged_logs: BTreeMap<UserId, Option<UserLog>>,
    void_flags: BTreeMap<ChangeIndex, bool>,
    /// By a user and the change that holds its grant. `None` if the user has revoked nothing.
    coverages: BTreeMap<(UserId, ChangeIndex), Option<Coverage<'a>>>,
}

impl<'a> Evaluation<'a> {
    pub(crate) fn new(ledger: &'a Ledger, past: &'a IndexSet, extra_logs: &'a [UserLog]) -> Self {
        Self {
            ledger,
            past,
            extra_logs,
            merged_logs: BTreeMap::new(),
            void_flags: BTreeMap::new(),
            coverages: BTreeMap::new(),
        }
    }

    /// Returns the union of the logs of `user`.
    pub(crate) fn merge_logs(&mut self, user: UserId) -> Option<UserLog> {
        let merge = || {
            let recorded = self.ledger.users.get(&user).into_iter().flat_map(|record| &record.logs);
            let recorded = recorded.filter(|(change, _)| self.past.contains(*change));
            let extra = self.extra_logs.iter().filter(|log| log.user_id() == user);
            let logs = recorded.map(|(_, log)| log).chain(extra).cloned();
            logs.reduce(|merged, log| merged.to_union(&log))
        };
        self.merged_logs.entry(user).or_insert_with(merge).clone()
    }

    /// Returns the keys of a live device, even if its user is no member.
    pub(super) fn find_live_device(&mut self, author: Author) -> Option<DeviceKeys> {
        self.merge_logs(author.user)?.find_live_keys(author.device)
    }

    /// Returns the live grants of `user`, the most senior first.
    pub(super) fn list_live_grants(&mut self, user: UserId) -> Vec<&'a Grant> {
        let mut grants: Vec<_> =
            self.iter_grants(user).filter(|grant| self.is_grant_live(user, grant.change)).collect();
        grants.sort_by_key(|grant| self.ledger.get_rank(grant));
        grants
    }

    /// Iterates over the grants of `user`, ended and void ones included.
    pub(super) fn iter_grants(&self, user: UserId) -> impl Iterator<Item = &'a Grant> + use<'a> {
        let past = self.past;
        let grants = self.ledger.users.get(&user).into_iter().flat_map(|record| &record.grants);
        grants.filter(move |grant| past.contains(grant.change))
    }

    /// Returns true if the grant of `user` in the change `grant` is neither ended nor void.
    pub(super) fn is_grant_live(&mut self, user: UserId, grant: ChangeIndex) -> bool {
        self.iter_ending_removals(user, grant).next().is_none() && !self.is_void(grant)
    }

    /// Iterates over the removals that end the grant of `user` in the change `grant`.
    pub(super) fn iter_ending_removals(
        &self,
        user: UserId,
        grant: ChangeIndex,
    ) -> impl Iterator<Item = ChangeIndex> + use<'a> {
        let (ledger, past) = (self.ledger, self.past);
        let removals = ledger.users.get(&user).into_iter().flat_map(|record| &record.removals);
        let removals = removals.rev().map(|(removal, _)| *removal);
        removals.filter(move |&removal| past.contains(removal) && ledger.ends_grant(removal, grant))
    }

    /// Returns true if the grants in the change `grant`, or any that authorize them, were made
    /// after their author's cutoff. Authority chains can be long, so this does not recurse.
    pub(super) fn is_void(&mut self, grant: ChangeIndex) -> bool {
        let mut chain = Vec::new();
        let mut current = grant;
        let is_void = loop {
            if let Some(&is_void) = self.void_flags.get(&current) {
                break is_void;
            }
            let Some(authority) = self.ledger.changes[current].authority else { break false };
            chain.push(current);
            if self.is_after_cutoff(current, authority) {
                break true;
            }
            current = authority;
        };
        self.void_flags.extend(chain.into_iter().map(|change| (change, is_void)));
        is_void
    }

    /// Returns the heads with which a revocation of any device of `user` voids no grant in this
    /// past: each device's last grants under each authority, and the heads of earlier revocations.
    pub(crate) fn list_cutoff_heads(&mut self, user: UserId) -> Vec<EventId> {
        let (ledger, past) = (self.ledger, self.past);
        let mut heads = self.collect_counted_heads(user);
        let mut last_grants = BTreeMap::<_, Vec<_>>::new();
        for (index, change) in ledger.changes.iter().enumerate().rev() {
            let is_own_grant = change.is_grant && change.author.user == user;
            if is_own_grant && past.contains(index) && !self.is_void(index) {
                let later = last_grants.entry((change.author, change.authority)).or_default();
                if later.iter().any(|&later| ledger.precedes(index, later)) {
                    heads.remove(&index);
                } else {
                    later.push(index);
                    heads.insert(index);
                }
            }
        }
        heads.into_iter().map(|head| ledger.changes[head].id).collect()
    }

    /// Returns the heads that count for the revocations of `user`. A revoked device can add only
    /// those that its own revocation covers.
    pub(crate) fn list_counted_heads(&mut self, user: UserId) -> Vec<EventId> {
        let heads = self.collect_counted_heads(user);
        heads.into_iter().map(|head| self.ledger.changes[head].id).collect()
    }

    fn collect_counted_heads(&mut self, user: UserId) -> BTreeSet<ChangeIndex> {
        let log = self.merge_logs(user).filter(|log| log.has_revocation_outside(None));
        let Some(log) = log else { return BTreeSet::new() };
        Coverage::new(self.ledger, log, |head| self.past.contains(head)).iter_heads().collect()
    }

    /// Once `authority` has ended, only heads in the past of each removal count. Otherwise its
    /// user could keep a grant void until an admin has removed all others, and then release a head.
    fn is_after_cutoff(&mut self, grant: ChangeIndex, authority: ChangeIndex) -> bool {
        let (ledger, past) = (self.ledger, self.past);
        let user = ledger.changes[grant].author.user;
        let removals = Vec::from_iter(self.iter_ending_removals(user, authority));
        let is_admissible = |change| {
            past.contains(change)
                && removals.iter().all(|&removal| ledger.precedes(change, removal))
        };
        let Some(log) = self.merge_logs(user).filter(|_| is_admissible(grant)) else { return true };
        let coverage = self.coverages.entry((user, authority)).or_insert_with(|| {
            log.has_revocation_outside(None).then(|| Coverage::new(ledger, log, is_admissible))
        });
        coverage.as_ref().is_some_and(|coverage| !coverage.is_grant_covered(grant))
    }
}
