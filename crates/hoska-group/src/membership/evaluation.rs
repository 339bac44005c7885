//! Answers questions about one causal past, touching only the changes that each answer needs.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use hoska_wire::EventId;

use super::coverage::Coverage;
use super::objection::{Exclusion, Leniency};
use crate::control::Role;
use crate::identity::{Author, DeviceKeys, Generation, UserId, UserLog};
use crate::index_set::IndexSet;
use crate::membership::change_log::{CREATE_INDEX, ChangeIndex, ChangeLog, Grant, RemovalRecord};

/// The state that a causally closed set of changes gives, computed on demand.
pub(crate) struct Evaluation<'a> {
    pub(super) change_log: &'a ChangeLog,
    pub(super) past: &'a IndexSet,
    /// The logs of an event that the change log has not recorded.
    extra_logs: &'a [UserLog],
    pub(super) leniency: Leniency,
    generations: BTreeMap<UserId, Rc<[UserLog]>>,
    resignations: OnceCell<Rc<[ChangeIndex]>>,
    pub(super) void_flags: BTreeMap<ChangeIndex, bool>,
    pub(super) objections: BTreeMap<ChangeIndex, Rc<[Exclusion]>>,
    pub(super) valid_ratifications: Option<BTreeSet<ChangeIndex>>,
    /// By a user, the change that holds its grant, and a generation of its log.
    pub(super) coverages: BTreeMap<(UserId, ChangeIndex, Generation), Coverage<'a>>,
}

impl<'a> Evaluation<'a> {
    pub(crate) fn new(
        change_log: &'a ChangeLog,
        past: &'a IndexSet,
        extra_logs: &'a [UserLog],
    ) -> Self {
        Self {
            change_log,
            past,
            extra_logs,
            leniency: Leniency::default(),
            generations: BTreeMap::new(),
            resignations: OnceCell::new(),
            void_flags: BTreeMap::new(),
            objections: BTreeMap::new(),
            valid_ratifications: None,
            coverages: BTreeMap::new(),
        }
    }

    /// Returns an evaluation of the same past with `leniency`.
    pub(super) fn to_lenient(&self, leniency: Leniency) -> Self {
        Self { leniency, ..Self::new(self.change_log, self.past, self.extra_logs) }
    }

    /// Returns the union of the logs of `user`.
    pub(crate) fn merge_logs(&mut self, user: UserId) -> Option<UserLog> {
        self.list_generations(user).last().cloned()
    }

    /// Returns, for each generation of the logs of `user`, their union up to that one. A reset
    /// discards earlier revocations, but the changes that those have voided must stay void.
    pub(super) fn list_generations(&mut self, user: UserId) -> Rc<[UserLog]> {
        let merge = || {
            let recorded = self.change_log.iter_logs(user, self.past).map(|(_, log)| log);
            let extra = self.extra_logs.iter().filter(|log| log.user_id() == user);
            let mut logs = Vec::from_iter(recorded.chain(extra));
            logs.sort_by_key(|log| log.generation());
            let mut unions = Vec::<UserLog>::new();
            for log in logs {
                let union = unions.last().map_or_else(|| log.clone(), |last| last.to_union(log));
                unions.pop_if(|last| last.generation() == union.generation());
                unions.push(union);
            }
            unions.into()
        };
        self.generations.entry(user).or_insert_with(merge).clone()
    }

    /// Returns the keys that the `DismissKeys` items which are not void name.
    pub(crate) fn collect_dismissed_keys(&mut self) -> BTreeSet<EventId> {
        let (dismissals, past) = (self.change_log.key_dismissals.iter(), self.past);
        let counted =
            dismissals.filter(|(change, _)| past.contains(*change) && !self.is_void(*change));
        counted.flat_map(|(_, keys)| keys).copied().collect()
    }

    /// Returns the keys of a live device, even if its user is no member.
    pub(super) fn find_live_device(&mut self, author: Author) -> Option<DeviceKeys> {
        self.merge_logs(author.user)?.find_live_keys(author.device)
    }

    /// Returns the live grants of `user`, the most senior first.
    pub(super) fn list_live_grants(&mut self, user: UserId) -> Vec<&'a Grant> {
        let mut grants: Vec<_> =
            self.iter_grants(user).filter(|grant| self.is_grant_live(user, grant.change)).collect();
        grants.sort_by_key(|grant| self.change_log.get_rank(grant));
        grants
    }

    /// Iterates over the grants of `user`, ended and void ones included.
    pub(super) fn iter_grants(&self, user: UserId) -> impl Iterator<Item = &'a Grant> + use<'a> {
        let past = self.past;
        self.change_log
            .get_record(user)
            .grants
            .iter()
            .filter(move |grant| past.contains(grant.change))
    }

    /// Returns true if the grant of `user` in the change `grant` is neither ended nor void.
    pub(super) fn is_grant_live(&mut self, user: UserId, grant: ChangeIndex) -> bool {
        self.iter_ending_removals(user, grant).next().is_none() && !self.is_void(grant)
    }

    /// Returns the role that demotions have left to a grant of `user`.
    pub(super) fn get_role(&self, user: UserId, grant: &Grant) -> Role {
        let is_demoted = || self.iter_demotions(user, grant.change).next().is_some();
        if grant.role == Role::Member || is_demoted() { Role::Member } else { Role::Admin }
    }

    /// Iterates over the removals that end the grant of `user` in the change `grant`.
    pub(super) fn iter_ending_removals(
        &self,
        user: UserId,
        grant: ChangeIndex,
    ) -> impl Iterator<Item = &'a RemovalRecord> + use<'a> {
        self.iter_effective_removals(user, grant).filter(|removal| !removal.is_demotion)
    }

    /// Iterates over the demotions of the grant of `user` in the change `grant`.
    pub(super) fn iter_demotions(
        &self,
        user: UserId,
        grant: ChangeIndex,
    ) -> impl Iterator<Item = &'a RemovalRecord> + use<'a> {
        self.iter_effective_removals(user, grant).filter(|removal| removal.is_demotion)
    }

    fn iter_effective_removals(
        &self,
        user: UserId,
        grant: ChangeIndex,
    ) -> impl Iterator<Item = &'a RemovalRecord> + use<'a> {
        let (change_log, past) = (self.change_log, self.past);
        let is_root = grant == CREATE_INDEX && user == change_log.get_creator();
        let resignations = is_root.then(|| {
            self.resignations.get_or_init(|| change_log.list_resignations(past).into()).clone()
        });
        change_log.get_record(user).removals.iter().rev().filter(move |removal| {
            let follows =
                |&resignation: &ChangeIndex| change_log.precedes(resignation, removal.change);
            past.contains(removal.change)
                && change_log.ends_grant(removal.change, grant)
                && resignations.as_ref().is_none_or(|resignations| resignations.iter().any(follows))
        })
    }

    /// Returns the heads with which a revocation of format version 1 voids no grant of `user` in
    /// this past: each device's last grants under each authority, and the heads of earlier ones.
    #[cfg(test)]
    pub(crate) fn list_cutoff_heads(&mut self, user: UserId) -> Vec<EventId> {
        let (change_log, past) = (self.change_log, self.past);
        let mut heads = self.collect_counted_heads(user);
        let mut last_grants = BTreeMap::<_, Vec<_>>::new();
        for (index, change) in change_log.changes.iter().enumerate().rev() {
            let is_own_grant = change.granted_role.is_some() && change.author.user == user;
            if is_own_grant && past.contains(index) && !self.is_void(index) {
                let later = last_grants.entry((change.author, change.authority)).or_default();
                if later.iter().any(|&later| change_log.precedes(index, later)) {
                    heads.remove(&index);
                } else {
                    later.push(index);
                    heads.insert(index);
                }
            }
        }
        heads.into_iter().map(|head| change_log.changes[head].id).collect()
    }

    /// Returns the heads that count for the revocations of `user`. A revoked device can add only
    /// those that its own revocation covers.
    pub(crate) fn list_counted_heads(&mut self, user: UserId) -> Vec<EventId> {
        let heads = self.collect_counted_heads(user);
        heads.into_iter().map(|head| self.change_log.changes[head].id).collect()
    }

    fn collect_counted_heads(&mut self, user: UserId) -> BTreeSet<ChangeIndex> {
        let Some(log) = self.merge_logs(user).filter(UserLog::has_exclusions) else {
            return BTreeSet::new();
        };
        let coverage =
            Coverage::new(self.change_log, self.past, log, |head| self.past.contains(head));
        coverage.iter_heads().collect()
    }
}
