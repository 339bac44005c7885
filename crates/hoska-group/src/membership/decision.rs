//! The open exclusions of a past, and what an honest device decides about them.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::EventId;

use super::Evaluation;
use super::objection::{Exclusion, Leniency, Origin};
use crate::amendment::{Amendment, ExclusionId};
use crate::control::Role;
use crate::identity::UserId;
use crate::index_set::IndexSet;
use crate::membership::change_log::{Change, ChangeIndex, CutoffRecord, Grant};

/// How much of a group a device knows to be current, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SyncProgress {
    /// It exchanges files, and cannot know more than it has.
    FilesOnly,
    /// It has the control events that relays have.
    Control,
    /// It has the messages too.
    Messages,
}

/// What one user may decide now about the open exclusions of another, or of itself.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Decision {
    /// The target of the exclusions.
    pub user: UserId,
    /// Whether the deciding user has made one of them. Others give it time to decide first.
    pub is_own: bool,
    /// Whether an exclusion that it cuts off has no ratification yet. A provisional cutoff then marks
    /// the messages of the users whom the target has added concurrently.
    pub lacks_ratification: bool,
    pub(crate) ratified: Vec<ExclusionId>,
    pub(crate) cut_off: Vec<ExclusionId>,
    /// Whether the ratification accepts an admin grant that it is too junior to reactivate.
    pub(crate) has_senior_grant: bool,
    /// The provisional cutoffs outside the frontier that it replaces, and must therefore follow.
    replaced_cutoffs: Vec<EventId>,
    /// The user's exclusions outside the frontier that await a ratification too, and those of admins whom
    /// this one cannot reactivate. It is final for its own exclusions, so it must not omit a change
    /// for those.
    deferred: Vec<ExclusionId>,
}

impl Decision {
    /// Returns true if it has a ratification, and not only a cutoff.
    pub fn is_ratification(&self) -> bool {
        !self.ratified.is_empty()
    }

    /// Leaves the cutoff to a later event.
    pub(crate) fn defer_cutoff(&mut self) {
        self.cut_off.clear();
        self.replaced_cutoffs.clear();
    }
}

/// The changes that a ratification must follow, and the users whom it readmits.
#[derive(Default)]
pub(crate) struct RatificationPlan {
    pub(crate) required: Vec<EventId>,

    /// The grants of those users.
    pub(crate) reactivated_grants: Vec<EventId>,
    /// The role that each of those users has if every accepted change stands.
    pub(crate) roles: BTreeMap<UserId, Role>,
    rejected: Vec<ChangeIndex>,
}

impl<'a> Evaluation<'a> {
    /// Lists what `decider` should decide at `progress`. It ratifies none of `distrusted`.
    ///
    /// An exclusion outside `frontier` changes nothing, so a removed user cannot force decisions at will.
    pub(crate) fn list_decisions(
        &mut self,
        decider: UserId,
        progress: SyncProgress,
        distrusted: &[EventId],
        frontier: &IndexSet,
    ) -> Vec<Decision> {
        let authority = self.find_admin_grant(decider).map(|grant| grant.change);
        let mut decisions = Vec::new();
        for &user in
            self.change_log.users.keys().filter(|&&user| authority.is_some() || user == decider)
        {
            let mut decision = Decision {
                user,
                is_own: false,
                lacks_ratification: false,
                ratified: Vec::new(),
                cut_off: Vec::new(),
                has_senior_grant: false,
                replaced_cutoffs: Vec::new(),
                deferred: Vec::new(),
            };
            for exclusion in self.list_open_exclusions(user) {
                if !exclusion.carriers.iter().any(|&carrier| frontier.contains(carrier)) {
                    decision
                        .deferred
                        .extend(self.awaits_ratification(&exclusion).then_some(exclusion.id));
                    if progress == SyncProgress::Messages
                        && let Some(cutoff) = self.find_abandoned_cutoff(&exclusion, frontier)
                    {
                        decision.cut_off.push(exclusion.id);
                        decision.replaced_cutoffs.push(self.change_log.changes[cutoff].id);
                    }
                    continue;
                }
                let needs_ratification = progress > SyncProgress::FilesOnly
                    && authority.is_some()
                    && self.awaits_ratification(&exclusion);
                let needs_cutoff = self.awaits_cutoff(&exclusion, progress);
                decision.ratified.extend(needs_ratification.then_some(exclusion.id));
                decision.cut_off.extend(needs_cutoff.then_some(exclusion.id));
                decision.lacks_ratification |= needs_cutoff && self.awaits_ratification(&exclusion);
                decision.is_own |=
                    (needs_ratification || needs_cutoff) && exclusion.get_author() == decider;
            }
            if let Some(authority) = authority.filter(|_| !decision.ratified.is_empty()) {
                let senior_grants = self.list_senior_grants(&decision, authority, distrusted);
                // A ratification closes its exclusions, so an admin who can ratify more gets to do it.
                let exposed_grants = self.list_exposed_grants(user, authority);
                let mut grants = senior_grants.iter().chain(&exposed_grants);
                if grants.any(|&grant| self.has_ratifier(grant)) {
                    decision.ratified.clear();
                } else {
                    decision.has_senior_grant = !senior_grants.is_empty();
                }
            }
            if decision.has_senior_grant {
                self.defer_exclusions_of_void_admins(&mut decision, distrusted);
            }
            if !decision.ratified.is_empty() || !decision.cut_off.is_empty() {
                decisions.push(decision);
            }
        }
        decisions
    }

    /// Accepts each change that would stand without the exclusions of `decisions`.
    pub(crate) fn plan_ratification(
        &mut self,
        decisions: &[Decision],
        distrusted: &[EventId],
    ) -> RatificationPlan {
        let (change_log, mut lenient) = (self.change_log, self.relax(decisions, distrusted));
        let mut plan = RatificationPlan::default();
        for decision in decisions.iter().filter(|decision| !decision.ratified.is_empty()) {
            let suspended = self.list_suspended(decision.user, &mut lenient);
            plan.required.extend(suspended.into_iter().map(|change| change_log.changes[change].id));
            let changes = change_log.iter_changes_by(decision.user, self.past);
            plan.rejected.extend(
                changes.filter(|&change| !lenient.list_sustained_objections(change).is_empty()),
            );
        }
        let reactivates_nothing = plan.required.is_empty();
        plan.required.extend(decisions.iter().flat_map(|decision| &decision.replaced_cutoffs));
        if reactivates_nothing {
            return plan;
        }
        for &user in change_log.users.keys() {
            // Whoever applies the ratification must have the removals that end a reactivated grant.
            // Only a removal in the frontier gets a cutoff, and a grant that stays void brings in
            // none.
            for grant in self.iter_grants(user) {
                if self.is_void(grant.change) && !lenient.is_void(grant.change) {
                    let removals = self.iter_ending_removals(user, grant.change);
                    plan.required
                        .extend(removals.map(|removal| change_log.changes[removal.change].id));
                }
            }
            if self.find_dropped_user(user).is_some()
                && let Some(grant) = lenient.list_live_grants(user).first()
            {
                plan.required.push(change_log.changes[grant.change].id);
                plan.reactivated_grants.push(change_log.changes[grant.change].id);

                let admin_grant = lenient.find_admin_grant(user);
                plan.roles.insert(user, admin_grant.map_or(Role::Member, |_| Role::Admin));
            }
        }
        plan
    }

    /// Lists the removals and demotions that `decider` should repeat.
    ///
    /// A grant is exempt from a concurrent one whose author it knew as excluded. If that one has been
    /// ratified since, it would have ended or demoted the grant, and no later event can make it do so.
    pub(crate) fn list_repeated_exclusions(&mut self, decider: UserId) -> Vec<Amendment> {
        let (change_log, past, mut items) = (self.change_log, self.past, Vec::new());
        let authority =
            self.find_admin_grant(decider).filter(|_| !change_log.exempt_grants.is_empty());
        let Some(rank) = authority.map(|grant| change_log.get_rank(grant)) else { return items };
        for (&user, record) in &change_log.users {
            let grants = self.list_live_grants(user);
            let admin_grants = grants.iter().filter(|it| self.get_role(user, it) == Role::Admin);
            let admin_grants = Vec::from_iter(admin_grants.copied());
            let mut is_evaded = |grants: &[&Grant], is_demotion: bool| {
                let mut is_exempt = |grant: &&Grant| {
                    record.removals.iter().any(|removal| {
                        removal.is_demotion == is_demotion
                            && change_log.exempt_grants.contains(&(removal.change, grant.change))
                            && change_log.changes[removal.change].author.user != user
                            && past.contains(removal.change)
                            && !self.is_void(removal.change)
                    })
                };
                !grants.is_empty() && grants.iter().all(&mut is_exempt)
            };
            let item = if is_evaded(&grants, false) {
                Amendment::Remove { user }
            } else if is_evaded(&admin_grants, true) {
                Amendment::Demote { user }
            } else {
                continue;
            };
            items.extend(self.check_removable(user, rank).is_ok().then_some(item));
        }
        items
    }

    /// Returns the open exclusions whose objections mark no message yet. A final cutoff decides
    /// nothing about grants: its author may be too junior to ratify them.
    pub(crate) fn collect_undecided(&self) -> BTreeSet<ExclusionId> {
        let is_ignored = |lenient: &Self, exclusion: &Exclusion| {
            lenient.iter_cutoffs(exclusion).all(|cutoff| cutoff.is_final)
        };
        self.ignore_unratified(is_ignored).leniency.exclusions
    }

    /// Returns an evaluation in which the exclusions that await a ratification object to nothing, if
    /// `is_ignored` is true for them.
    pub(super) fn ignore_unratified(&self, is_ignored: impl Fn(&Self, &Exclusion) -> bool) -> Self {
        let mut lenient = self.to_lenient(Leniency::default());
        // Each pass can reactivate an admin, whose own exclusion then awaits a ratification too.
        loop {
            let mut exclusions = lenient.leniency.exclusions.clone();
            for &user in self.change_log.users.keys() {
                let open = lenient.list_open_exclusions(user).into_iter();
                let undecided = open.filter(|exclusion| {
                    lenient.awaits_ratification(exclusion) && is_ignored(&lenient, exclusion)
                });
                exclusions.extend(undecided.map(|exclusion| exclusion.id));
            }
            if exclusions.len() == lenient.leniency.exclusions.len() {
                return lenient;
            }
            lenient = self.to_lenient(Leniency { exclusions, ..Leniency::default() });
        }
    }

    /// Returns true if the exclusion leaves its cutoffs to the group. A log entry does not if it
    /// arrives with the user, whose excluded devices then never had a key, unless a concurrent grant
    /// that stands has given them one.
    pub(super) fn is_entry_open(&mut self, exclusion: &Exclusion) -> bool {
        let (change_log, past, Exclusion { user, carriers, .. }) =
            (self.change_log, self.past, exclusion);
        let follows_log = |&carrier: &ChangeIndex| {
            let mut logs = change_log.iter_logs(*user, &change_log.changes[carrier].past);
            logs.any(|(earlier, _)| *earlier != carrier)
        };
        let grants = change_log.get_record(*user).grants.iter().map(|grant| grant.change);
        let mut unaware_grants = grants.filter(|&grant| {
            past.contains(grant)
                && !carriers.iter().any(|&carrier| change_log.precedes(carrier, grant))
        });
        carriers.iter().all(follows_log) || unaware_grants.any(|grant| !self.is_void(grant))
    }

    /// Iterates over the cutoffs that name and follow `exclusion`.
    pub(super) fn iter_cutoffs<'b>(
        &self,
        exclusion: &'b Exclusion,
    ) -> impl Iterator<Item = &'a CutoffRecord> + use<'a, 'b> {
        let (change_log, past) = (self.change_log, self.past);
        change_log.get_record(exclusion.user).cutoffs.iter().filter(move |cutoff| {
            past.contains(cutoff.change)
                && cutoff.exclusions.contains(&exclusion.id)
                && exclusion
                    .carriers
                    .iter()
                    .any(|&carrier| change_log.precedes(carrier, cutoff.change))
        })
    }

    /// Returns true if `change` is void by an exclusion whose decider has not accepted it. Until then,
    /// it may have been saved before that exclusion.
    pub(super) fn is_rejected(&mut self, change: ChangeIndex) -> bool {
        let change_log = self.change_log;
        change_log.iter_authority_chain(change).any(|change| {
            self.list_sustained_objections(change).iter().any(|objection| {
                // Nobody ratifies for a user without the admin role, but a cutoff shows what was saved.
                let is_unseen = |cutoff: &CutoffRecord| {
                    cutoff.is_final && !change_log.precedes(change, cutoff.change)
                };
                self.is_ratified(objection)
                    || self.iter_cutoffs(objection).any(is_unseen)
                    || !self.is_open(objection)
            })
        })
    }

    pub(super) fn is_open(&mut self, exclusion: &Exclusion) -> bool {
        self.list_open_exclusions(exclusion.user).iter().any(|open| open.id == exclusion.id)
    }

    /// Lists the other users with a grant that an exclusion of the cutoff of `decision` voids, unless
    /// that grant or one of its authorities is in `distrusted`.
    pub(crate) fn list_dependent_users(
        &mut self,
        decision: &Decision,
        distrusted: &[EventId],
    ) -> Vec<UserId> {
        let change_log = self.change_log;
        let is_dependent = |&user: &UserId| {
            self.iter_grants(user).any(|grant| {
                let iter_changes = || change_log.iter_authority_chain(grant.change);
                iter_changes().all(|change| !distrusted.contains(&change_log.changes[change].id))
                    && iter_changes()
                        .flat_map(|change| self.list_sustained_objections(change))
                        .any(|objection| decision.cut_off.contains(&objection.id))
            })
        };
        let users = change_log.users.keys().copied().filter(|&user| user != decision.user);
        users.filter(is_dependent).collect()
    }

    /// Returns true if `exclusion` has a final cutoff that is not void.
    pub(super) fn has_final_cutoff(&mut self, exclusion: &Exclusion) -> bool {
        self.iter_cutoffs(exclusion).any(|cutoff| cutoff.is_final && !self.is_void(cutoff.change))
    }

    /// Lists the changes that `decision` accepts and that `authority` is too junior to ratify.
    fn list_senior_grants(
        &mut self,
        decision: &Decision,
        authority: ChangeIndex,
        distrusted: &[EventId],
    ) -> Vec<ChangeIndex> {
        let mut lenient = self.relax(std::slice::from_ref(decision), distrusted);
        let mut changes = self.list_suspended(decision.user, &mut lenient);
        changes.retain(|&change| !self.change_log.can_ratify(authority, change));
        changes
    }

    /// An admin whose grant `decision` accepts but cannot reactivate never gets a ratification of
    /// its own. So `decision` also ignores that admin's exclusions, and grants the users whom it
    /// has added.
    fn defer_exclusions_of_void_admins(&mut self, decision: &mut Decision, distrusted: &[EventId]) {
        loop {
            let previous_count = decision.deferred.len();
            let mut lenient = self.relax(std::slice::from_ref(decision), distrusted);
            for &user in self.change_log.users.keys() {
                for exclusion in lenient.list_open_exclusions(user) {
                    if lenient.awaits_ratification(&exclusion)
                        && !self.awaits_ratification(&exclusion)
                        && !decision.deferred.contains(&exclusion.id)
                    {
                        decision.deferred.push(exclusion.id);
                    }
                }
            }
            if decision.deferred.len() == previous_count {
                return;
            }
        }
    }

    /// Lists the standing admin grants by excluded devices of `user` that `authority` is too junior
    /// to ratify. A further carrier of the revocation or reset can still suspend them.
    fn list_exposed_grants(&mut self, user: UserId, authority: ChangeIndex) -> Vec<ChangeIndex> {
        let change_log = self.change_log;
        let changes = change_log.iter_changes_by(user, self.past);
        let is_exposed = |&change: &ChangeIndex| {
            !change_log.can_ratify(authority, change)
                && self.find_live_device(change_log.changes[change].author).is_none()
                && !self.is_void(change)
        };
        changes.filter(is_exposed).collect()
    }

    /// Returns a provisional cutoff of an `exclusion` outside `frontier`. Its author was excluded
    /// before it synced, so it would mark saved messages for good. Replacing it costs a key, so each
    /// genuine member gets that once: until the frontier has a void provisional cutoff by it.
    fn find_abandoned_cutoff(
        &mut self,
        exclusion: &Exclusion,
        frontier: &IndexSet,
    ) -> Option<ChangeIndex> {
        let change_log = self.change_log;
        let provisional = self.iter_cutoffs(exclusion).filter(|cutoff| !cutoff.is_final);
        let cutoff =
            provisional.map(|cutoff| cutoff.change).min_by_key(|&it| change_log.changes[it].id)?;
        let Change { author, authority, .. } = change_log.changes[cutoff];
        let is_replaced =
            change_log.users.values().flat_map(|record| &record.cutoffs).any(|other| {
                !other.is_final
                    && change_log.changes[other.change].author.user == author.user
                    && frontier.contains(other.change)
                    && self.is_void(other.change)
            });
        (!is_replaced && !self.is_void(authority?) && !self.has_final_cutoff(exclusion))
            .then_some(cutoff)
    }

    fn has_ratifier(&mut self, change: ChangeIndex) -> bool {
        let change_log = self.change_log;
        let mut grants = change_log.users.keys().filter_map(|&user| self.find_admin_grant(user));
        grants.any(|grant| change_log.can_ratify(grant.change, change))
    }

    fn list_open_exclusions(&mut self, user: UserId) -> Vec<Exclusion> {
        let (change_log, past) = (self.change_log, self.past);
        let removals = change_log.get_record(user).removals.iter();
        let mut exclusions: Vec<_> = removals
            .filter(|removal| removal.last_seen.is_none() && past.contains(removal.change))
            .map(|removal| change_log.describe_removal(user, removal))
            .collect();
        if change_log.iter_logs(user, past).any(|(_, log)| log.has_exclusions()) {
            for log in self.list_generations(user).iter() {
                let entries = log.iter_open_exclusions();
                let entries = entries.map(|index| change_log.describe_entry(log, index, past));
                exclusions.extend(entries.filter(|exclusion| self.is_entry_open(exclusion)));
            }
        }
        exclusions
    }

    /// Even a void ratification closes an exclusion. Otherwise voiding it would make an honest
    /// admin accept whatever the target has backdated since.
    fn awaits_ratification(&mut self, exclusion: &Exclusion) -> bool {
        let has_admin_grant = self
            .iter_grants(exclusion.user)
            .any(|grant| grant.role == Role::Admin && !self.is_void(grant.change));
        (has_admin_grant || self.suspends_succession(exclusion)) && !self.is_ratified(exclusion)
    }

    /// Returns true if the target has promoted itself, which the exclusion can make void. Any final
    /// cutoff ends that, or a removed member could backdate a succession to force a ratification.
    fn suspends_succession(&mut self, exclusion: &Exclusion) -> bool {
        self.iter_cutoffs(exclusion).all(|cutoff| !cutoff.is_final)
            && self.iter_grants(exclusion.user).any(|grant| {
                let Change { author, authority, .. } = self.change_log.changes[grant.change];
                grant.role == Role::Admin
                    && author.user == exclusion.user
                    && authority.is_some_and(|authority| !self.is_void(authority))
            })
    }

    fn is_ratified(&self, exclusion: &Exclusion) -> bool {
        self.change_log.get_record(exclusion.user).ratifications.iter().any(|ratification| {
            self.past.contains(ratification.change)
                && ratification.exclusions.contains(&exclusion.id)
        })
    }

    fn awaits_cutoff(&mut self, exclusion: &Exclusion, progress: SyncProgress) -> bool {
        !matches!(exclusion.origin, Origin::Event { is_demotion: true, .. })
            && match progress {
                SyncProgress::FilesOnly => self.iter_cutoffs(exclusion).next().is_none(),
                SyncProgress::Control => false,
                SyncProgress::Messages => !self.has_final_cutoff(exclusion),
            }
    }

    fn relax(&self, decisions: &[Decision], distrusted: &[EventId]) -> Self {
        let indices = distrusted.iter().filter_map(|id| self.change_log.change_indices.get(id));
        let ratifying = decisions.iter().filter(|decision| !decision.ratified.is_empty());
        let exclusions =
            ratifying.flat_map(|decision| decision.ratified.iter().chain(&decision.deferred));
        self.to_lenient(Leniency {
            exclusions: exclusions.copied().collect(),
            exceptions: indices.copied().collect(),
            ..Leniency::default()
        })
    }

    /// Lists the changes by `user` that have an objection here and stand in `lenient`.
    fn list_suspended(&mut self, user: UserId, lenient: &mut Self) -> Vec<ChangeIndex> {
        let changes = self.change_log.iter_changes_by(user, self.past);
        changes
            .filter(|&change| {
                !lenient.is_void(change) && !self.list_sustained_objections(change).is_empty()
            })
            .collect()
    }
}

impl RatificationPlan {
    /// Lists the changes by `user` that a ratification which follows `past` must reject.
    pub(crate) fn list_rejected(
        &self,
        change_log: &super::ChangeLog,
        user: UserId,
        past: &IndexSet,
    ) -> Vec<EventId> {
        let changes = change_log.iter_changes_by(user, past);
        let rejected = changes.filter(|change| self.rejected.contains(change));
        rejected.map(|change| change_log.changes[change].id).collect()
    }
}
