//! Answers questions about one causal past, touching only the changes that each answer needs.

use std::collections::BTreeMap;

use super::ledger::{ChangeIndex, Grant, Ledger};
use crate::identity::{Author, DeviceKeys, GroupCutoff, UserId, UserLog};
use crate::index_set::IndexSet;

/// The state that a causally closed set of changes gives, computed on demand.
pub(crate) struct Evaluation<'a> {
    pub(super) ledger: &'a Ledger,
    pub(super) past: &'a IndexSet,
    /// The logs of an event that the ledger has not recorded.
    extra_logs: &'a [UserLog],
    merged_logs: BTreeMap<UserId, Option<UserLog>>,
    void_flags: BTreeMap<ChangeIndex, bool>,
    /// The evaluation of each removal's own past.
    removal_evaluations: BTreeMap<ChangeIndex, Self>,
}

impl<'a> Evaluation<'a> {
    pub(crate) fn new(ledger: &'a Ledger, past: &'a IndexSet, extra_logs: &'a [UserLog]) -> Self {
        Self {
            ledger,
            past,
            extra_logs,
            merged_logs: BTreeMap::new(),
            void_flags: BTreeMap::new(),
            removal_evaluations: BTreeMap::new(),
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

    /// A late head or a second link can make a grant live again. Judging the grant in the past of
    /// each removal too keeps a removed admin from admitting an accomplice that way.
    fn is_after_cutoff(&mut self, grant: ChangeIndex, authority: ChangeIndex) -> bool {
        let ledger = self.ledger;
        let mut removals = self.iter_ending_removals(ledger.changes[grant].author.user, authority);
        let is_cut_off = |removal: ChangeIndex| {
            let evaluate = || Self::new(ledger, &ledger.changes[removal].past, &[]);
            !ledger.precedes(grant, removal)
                || (self.removal_evaluations.entry(removal).or_insert_with(evaluate))
                    .is_after_device_cutoff(grant)
        };
        removals.any(is_cut_off) || self.is_after_device_cutoff(grant)
    }

    fn is_after_device_cutoff(&mut self, grant: ChangeIndex) -> bool {
        let author = self.ledger.changes[grant].author;
        self.merge_logs(author.user).is_none_or(|log| {
            log.find_device(author.device).is_none()
                || log
                    .iter_revocations(author.device)
                    .any(|cutoffs| !self.is_grant_covered(cutoffs, grant))
        })
    }

    /// A listed head counts only inside this past, so one that never arrives blocks nothing.
    fn is_grant_covered(&self, cutoffs: &[GroupCutoff], grant: ChangeIndex) -> bool {
        let cutoffs = cutoffs.iter().filter(|cutoff| cutoff.group == self.ledger.group);
        let heads = cutoffs.flat_map(|cutoff| &cutoff.heads);
        let mut heads = heads.filter_map(|id| self.ledger.change_indices.get(id));
        heads.any(|&head| self.past.contains(head) && self.ledger.precedes(grant, head))
    }
}
