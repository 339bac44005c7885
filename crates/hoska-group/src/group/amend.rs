//! Authors amendments: open exclusions, the decisions about them, and a group's properties.

use std::collections::BTreeMap;
use std::sync::Arc;

use hoska_wire::{Envelope, EventId, codec};
use rand::CryptoRng;

use super::transaction::Transaction;
use super::{Authored, Group};
use crate::amendment::{Amendment, ExclusionId};
use crate::control::{CREATOR_LEAVE_CONTEXT, MAX_NAME_LENGTH, Operation, Role};
use crate::error::{AuthorError, Rejection};
use crate::identity::{Contact, LastSeen, LocalDevice, RecoveryKey, UserId, UserLog};
use crate::index_set::IndexSet;
use crate::membership::{Decision, DroppedUser, Evaluation, RatificationPlan, SyncProgress};

/// An event takes no further cutoff once its cutoffs have this many bytes.
const MAX_CUTOFFS_LENGTH: usize = 64 << 10;

/// What a deciding device knows beyond the group's applied events.
#[derive(Clone, Copy, Debug, Default)]
pub struct DecisionOptions<'a> {
    /// As in [`Group::list_decisions`].
    pub distrusted: &'a [EventId],
    /// The key events, applied or not, under which it may have messages that it cannot read.
    pub unreadable_keys: &'a [Envelope],
    /// Other users' logs. The devices that they exclude get no key when their user is readmitted.
    pub logs: &'a [UserLog],
    /// For the targets of provisional cutoffs, since when their messages are late, in Unix seconds.
    pub exclusion_times: &'a [(UserId, u64)],
    /// Likewise, for single revocations and resets. It overrides `exclusion_times`.
    pub revocation_times: &'a [(ExclusionId, u64)],
}

impl DecisionOptions<'_> {
    /// Replaces a provisional cutoff by one for each time of its exclusions, each with that time.
    fn add_cutoff_times(&self, mut item: Amendment) -> Vec<Amendment> {
        let Amendment::Cutoff { user, ref exclusions, .. } = item else { return vec![item] };
        let Some(&(_, user_time)) = self.exclusion_times.iter().find(|it| it.0 == user) else {
            return vec![item];
        };
        let mut ids_by_time = BTreeMap::<u64, Vec<ExclusionId>>::new();
        for &id in exclusions {
            let time = self.revocation_times.iter().find(|it| it.0 == id);
            ids_by_time.entry(time.map_or(user_time, |it| it.1)).or_default().push(id);
        }
        let mut items = Vec::new();
        for (unix_seconds, ids) in ids_by_time {
            if let Amendment::Cutoff { exclusions, .. } = &mut item {
                *exclusions = ids;
            }
            items.extend([item.clone(), Amendment::CutoffTime { user, unix_seconds }]);
        }
        items
    }
}

impl Group {
    /// Removes another user, member or dropped, and rotates. [`Self::decide`] must follow.
    pub fn remove_unsynced(
        &self,
        local: LocalDevice,
        user: UserId,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        self.remove_users(local, &[user], rng)
    }

    /// Like [`Self::remove_unsynced`], for several users in one event, which each of them can open.
    pub fn remove_users(
        &self,
        local: LocalDevice,
        users: &[UserId],
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        // The frontier can lack a void grant.
        let dropped_users = users.iter().filter_map(|&user| self.find_dropped_user(user));
        let grants = Vec::from_iter(dropped_users.map(|dropped| dropped.grant));
        let key_id = transaction.prepare_membership_key(&grants)?;
        let items = Vec::from_iter(users.iter().map(|&user| Amendment::Remove { user }));
        transaction.append_under(key_id, |authority| build_amendment(authority, &items))?;
        transaction.rotate_and_finish(&Vec::from_iter(self.get_current_view().iter_roster()))
    }

    /// Removes the device's own user, and leaves it to an admin which of its events stand. Without
    /// `recovery_key`, a creator can undo this by revoking the device.
    pub fn leave_unsynced(
        &self,
        local: LocalDevice,
        recovery_key: Option<&RecoveryKey>,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_membership(|key_id, authority| {
            let sign = |key: &RecoveryKey| key.0.sign(CREATOR_LEAVE_CONTEXT, &[&key_id.0]);
            let leave = Amendment::Leave { recovery_signature: recovery_key.map(sign) };
            Operation::Amend { authority, items: vec![leave.to_extension()] }
        })?;
        Ok(transaction.authored)
    }

    /// Takes the admin role from a junior admin or from the device's own user.
    pub fn demote(
        &self,
        local: LocalDevice,
        user: UserId,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        self.amend(local, Amendment::Demote { user }, rng)
    }

    /// Renames the group.
    pub fn rename(
        &self,
        local: LocalDevice,
        name: &str,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        // Recipients would ignore these faults instead of rejecting the event.
        if name.len() > MAX_NAME_LENGTH {
            return Err(Rejection::NameTooLong(name.len()).into());
        }
        if !self.is_admin(local.log.user_id()) {
            return Err(Rejection::NotAdmin.into());
        }
        self.amend(local, Amendment::Rename { name: name.to_owned() }, rng)
    }

    /// Closes the group for good.
    pub fn close(
        &self,
        local: LocalDevice,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        self.amend(local, Amendment::Close, rng)
    }

    /// Returns true if `user` is the most senior member of an open group that has no admin.
    pub fn is_successor(&self, user: UserId) -> bool {
        !self.info.is_direct
            && self.get_current_view().members.iter().all(|member| member.role != Role::Admin)
            && Evaluation::new(&self.change_log, &self.collect_changes(), &[]).find_successor()
                == Some(user)
    }

    /// Takes the admin role. [`Self::is_successor`] must be true for the device's user.
    pub fn succeed(
        &self,
        local: LocalDevice,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let member = self.get_current_view().find_member(local.log.user_id());
        let item = Amendment::Succeed { name: member.ok_or(Rejection::NotLive)?.name.to_string() };
        let heads =
            Evaluation::new(&self.change_log, &self.collect_changes(), &[]).list_admin_heads();
        let mut transaction = Transaction::new(self.clone(), local, rng);
        let key_id = transaction.prepare_membership_key(&heads)?;
        transaction.append_under(key_id, |authority| build_amendment(authority, &[item]))?;
        Ok(transaction.authored)
    }

    /// Returns true if a ratified removal or demotion has missed a concurrent grant, and `user` can
    /// repeat it.
    pub fn has_exclusions_to_repeat(&self, user: UserId) -> bool {
        !self.list_repeated_exclusions(user).is_empty()
    }

    /// Repeats the exclusions of [`Self::has_exclusions_to_repeat`], and rotates. They are open.
    pub fn repeat_exclusions(
        &self,
        local: LocalDevice,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_amendments(&self.list_repeated_exclusions(local.log.user_id()))?;
        transaction.rotate_and_finish(&Vec::from_iter(self.get_current_view().iter_roster()))
    }

    pub(crate) fn list_repeated_exclusions(&self, user: UserId) -> Vec<Amendment> {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .list_repeated_exclusions(user)
    }

    /// Returns true if `user` is a member with the admin role.
    pub fn is_admin(&self, user: UserId) -> bool {
        self.get_current_view().find_member(user).is_some_and(|member| member.role == Role::Admin)
    }

    /// Returns true if `user` can use [`Self::leave`] only with its recovery key.
    pub fn needs_recovery_key(&self, user: UserId) -> bool {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[]).needs_recovery_key(user)
    }

    /// Returns true if `user` is an admin of an open group with other members.
    pub fn needs_successor(&self, user: UserId) -> bool {
        let view = self.get_current_view();
        self.is_admin(user) && !self.info.is_direct && !view.is_closed && view.members.len() > 1
    }

    /// Fails if the group would have members but no admin once `user` is none.
    pub fn check_successor(&self, user: UserId) -> Result<(), AuthorError> {
        let mut others = self.get_current_view().members.iter().filter(|it| it.user != user);
        if self.needs_successor(user) && others.all(|member| member.role != Role::Admin) {
            return Err(AuthorError::LastAdmin);
        }
        Ok(())
    }

    /// Returns true if `user` has a removal or leave outside the pasts of `heads`, or a demotion if
    /// `role` is admin.
    pub fn has_exclusion_outside(&self, user: UserId, role: Role, heads: &[EventId]) -> bool {
        self.change_log.has_exclusion_outside(user, role, &self.merge_head_changes(heads))
    }

    /// Returns true if the group has a rename outside the pasts of `heads`, to `name` if that is set.
    pub fn has_rename_outside(&self, name: Option<&str>, heads: &[EventId]) -> bool {
        self.change_log.has_rename_outside(name, &self.merge_head_changes(heads))
    }

    fn merge_head_changes(&self, heads: &[EventId]) -> Arc<IndexSet> {
        let heads = Vec::from_iter(heads.iter().filter_map(|&id| self.dag.find_index(id)));
        self.dag.merge_changes(&heads)
    }

    /// Lists what a device of `user` should decide about open exclusions at `progress`.
    ///
    /// `distrusted` are the changes that it does not accept: those of which it knows that they were
    /// not saved before their author's exclusion.
    pub fn list_decisions(
        &self,
        user: UserId,
        progress: SyncProgress,
        distrusted: &[EventId],
    ) -> Vec<Decision> {
        let (changes, frontier) =
            (self.collect_changes(), self.dag.merge_changes(&self.get_frontier().heads));
        Evaluation::new(&self.change_log, &changes, &[])
            .list_decisions(user, progress, distrusted, &frontier)
    }

    /// Lists the users besides its target whose messages the cutoff of `decision` divides, because their
    /// grants depend on that target. `distrusted` is as in [`Self::list_decisions`].
    pub fn list_dependent_users(&self, decision: &Decision, distrusted: &[EventId]) -> Vec<UserId> {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .list_dependent_users(decision, distrusted)
    }

    /// Authors the results of [`Self::list_decisions`], each with the last messages of its user and of
    /// the dependent users. If that readmits users, it rotates. It restores no key that they have
    /// missed, because those can precede their addition. Cutoffs that do not fit stay due.
    pub fn decide(
        &self,
        local: LocalDevice,
        mut decisions: Vec<(Decision, Vec<LastSeen>)>,
        progress: SyncProgress,
        options: DecisionOptions,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let DecisionOptions { distrusted, unreadable_keys, logs, .. } = options;
        let decider = local.to_author();
        let unread_keys = self.list_unread_keys(decider, unreadable_keys);
        let mut total_length = 0;
        for (decision, last_seen) in decisions.iter_mut().filter(|(it, _)| !it.cut_off.is_empty()) {
            if total_length >= MAX_CUTOFFS_LENGTH {
                decision.defer_cutoff();
                continue;
            }
            if let Some(epoch) = unread_keys.omitted_epoch {
                self.cover_epochs(decision.user, epoch, last_seen);
            }
            self.cover_epochs_before_admission(decider.user, last_seen);
            total_length += codec::encode(&(&decision.cut_off, &last_seen, &unread_keys.ids)).len();
        }
        let mut plan = self.plan_ratification(&decisions, distrusted);
        if progress == SyncProgress::Messages {
            plan.required.extend(self.find_deepest_omitted_key(&decisions));
        }
        let append_decisions = |transaction: &mut Transaction<'_, _>| {
            let key_id = transaction.prepare_membership_key(&plan.required)?;
            let items = transaction.group.list_decision_items(
                &unread_keys.ids,
                &plan,
                decisions.clone(),
                progress,
                key_id,
            );
            let amendments =
                Vec::from_iter(items.into_iter().flat_map(|it| options.add_cutoff_times(it)));
            transaction.append_under(key_id, |authority| build_amendment(authority, &amendments))
        };
        let mut transaction = Transaction::new(self.clone(), local, &mut *rng);
        append_decisions(&mut transaction)?;
        if plan.roles.is_empty() {
            return Ok(transaction.authored);
        }
        let grants = transaction.group.list_regrants(&plan);
        if !grants.is_empty() {
            // The grants go first, because the ratification alone marks their users' messages.
            transaction = Transaction::new(self.clone(), local, rng);
            transaction.known_logs = logs;
            let key_id = transaction.prepare_membership_key(&plan.required)?;
            transaction.append_under(key_id, |authority| Operation::Grant { authority, grants })?;
            append_decisions(&mut transaction)?;
        }
        transaction.known_logs = logs;
        transaction.rotate_and_finish(&Vec::from_iter(self.get_current_view().iter_roster()))
    }

    /// Takes from `decisions` each ratification of a grant that one of `unopened_keys` follows, and
    /// returns their targets. The removal of the granted user may be under that key.
    pub fn defer_ratifications(
        &self,
        decisions: &mut Vec<Decision>,
        distrusted: &[EventId],
        unopened_keys: &[Envelope],
    ) -> Vec<UserId> {
        let dependencies = unopened_keys.iter().flat_map(|key| key.header().iter_dependencies());
        let dependencies = Vec::from_iter(dependencies.filter(|&id| self.contains(id)));
        let (changes, mut users) = (self.collect_changes(), Vec::new());
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        for decision in decisions.iter_mut().filter(|_| !dependencies.is_empty()) {
            let plan = evaluation.plan_ratification(std::slice::from_ref(decision), distrusted);
            let is_followed =
                |&grant: &EventId| dependencies.iter().any(|&id| self.follows(id, grant));
            if plan.reactivated_grants.iter().any(is_followed) {
                decision.ratified.clear();
                users.push(decision.user);
            }
        }
        decisions.retain(|decision| !decision.ratified.is_empty() || !decision.cut_off.is_empty());
        users
    }

    /// Returns the deepest key by a target of a cutoff in `decisions`, if it is deeper than the
    /// frontier. Unless the cutoff follows it, new messages would sort before those under it.
    fn find_deepest_omitted_key(&self, decisions: &[(Decision, Vec<LastSeen>)]) -> Option<EventId> {
        let is_target =
            |user| decisions.iter().any(|(it, _)| it.user == user && !it.cut_off.is_empty());
        let keys = self.list_keys_above_frontier().into_iter();
        keys.map(|(_, id)| id).find(|&id| {
            self.dag.find_key(id).is_some_and(|index| is_target(self.dag[index].author.user))
        })
    }

    /// Lists the users of `plan` whom its ratification has left dropped. None reactivates an admin
    /// grant that is senior to its author, but a new grant can be made.
    pub(crate) fn list_regrants(&self, plan: &RatificationPlan) -> Vec<(Contact, Role)> {
        let add_role = |DroppedUser { contact, .. }| {
            let role = *plan.roles.get(&contact.log.user_id())?;
            Some((self.build_contact(&contact.name, &contact.log), role))
        };
        self.list_dropped_users().into_iter().filter_map(add_role).collect()
    }

    pub(crate) fn plan_ratification(
        &self,
        decisions: &[(Decision, Vec<LastSeen>)],
        distrusted: &[EventId],
    ) -> RatificationPlan {
        let decisions = Vec::from_iter(decisions.iter().map(|(decision, _)| decision.clone()));
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .plan_ratification(&decisions, distrusted)
    }

    /// Lists the items of a decision under `key_id`, which follows what `plan` requires.
    pub(crate) fn list_decision_items(
        &self,
        unread_keys: &[EventId],
        plan: &RatificationPlan,
        decisions: Vec<(Decision, Vec<LastSeen>)>,
        progress: SyncProgress,
        key_id: EventId,
    ) -> Vec<Amendment> {
        let key_past = self.dag.merge_changes(self.dag.find_key(key_id).as_slice());
        let mut items = Vec::new();
        for (Decision { user, ratified, cut_off, has_senior_grant, .. }, last_seen) in decisions {
            if !ratified.is_empty() {
                let rejected = plan.list_rejected(&self.change_log, user, &key_past);
                items.push(Amendment::Ratify { user, exclusions: ratified, rejected });
                items.extend(has_senior_grant.then_some(Amendment::RatifyMessages { user }));
            }
            if !cut_off.is_empty() {
                let is_final = progress == SyncProgress::Messages;
                items.push(Amendment::Cutoff {
                    user,
                    exclusions: cut_off,
                    last_seen,
                    is_final,
                    unread_keys: unread_keys.to_vec(),
                });
            }
        }
        items
    }

    pub(crate) fn amend(
        &self,
        local: LocalDevice,
        amendment: Amendment,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_amendments(&[amendment])?;
        Ok(transaction.authored)
    }
}

impl<R: CryptoRng + ?Sized> Transaction<'_, R> {
    pub(super) fn append_amendments(
        &mut self,
        amendments: &[Amendment],
    ) -> Result<EventId, AuthorError> {
        self.append_membership(|_, authority| build_amendment(authority, amendments))
    }
}

pub(crate) fn build_amendment(authority: EventId, amendments: &[Amendment]) -> Operation {
    Operation::Amend { authority, items: amendments.iter().map(Amendment::to_extension).collect() }
}
