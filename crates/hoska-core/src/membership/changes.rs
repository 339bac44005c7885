//! Creating groups, and adding and removing members.

use hoska_group::{
    AuthorError, GroupInfo, KeyOptions, RecoveryKey, Rejection, SyncProgress, UserLog, create_group,
};

use super::batches::ChangeKind;
use super::queued_changes::QueuedChange;
use crate::events::ConditionKind;
use crate::membership::admission::Admission;
use crate::membership::reverted_removals::list_reverted_removals;
use crate::sealing::permit::{SealPermit, Subject, Timing, allows_queuing};
use crate::transaction::Transaction;
use crate::{Engine, parse_recovery_key};
use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_base::model::{GroupId, NewGroup, Role, UserId};

impl Engine {
    /// Creates a group with this user as its admin, and invites the contacts' devices.
    ///
    /// It knows only the revocations in this store. `Device::create_group` asks relays first.
    pub fn create_group(&mut self, group: &NewGroup) -> Result<GroupId, Error> {
        self.create_prepared_group(group, &self.prepare_group(group)?)
    }

    /// Like [`Self::create_group`], with the result of [`Self::prepare_group`].
    pub fn create_prepared_group(
        &mut self,
        group: &NewGroup,
        admission: &Admission,
    ) -> Result<GroupId, Error> {
        let info = GroupInfo {
            name: group.name.clone(),
            is_direct: group.direct,
            predecessor: group.predecessor,
        };
        self.transact(|transaction| {
            let (signer, contacts) =
                (transaction.get_signer()?, transaction.update_contacts(admission)?);
            let local =
                signer.as_local().with_deferral(transaction.defers_admission(None, admission)?);
            let rng = &mut transaction.memory.environment.rng;
            let authored = create_group(local, &signer.contact.name, info, &contacts, rng)?;
            let group_id = authored.group;
            transaction.submit_admission(authored, admission)?;
            if let Some(predecessor) = group.predecessor
                && let Some(predecessor) = transaction.groups.find_group(predecessor)?
                && transaction.holds_drafts(&predecessor)?
            {
                transaction.author_events(group_id, |group, local, rng| {
                    group.set_unsynced_sealing(local, true, rng)
                })?;
            }
            for log in admission.iter_logs() {
                transaction.cancel_queued_removal(group_id, log.user_id())?;
            }
            Ok(group_id)
        })
    }

    /// Adds members in one event. For a current member, this promotes it or updates its devices. A
    /// dropped user also gets the messages that it has missed, or the call fails and names the reason.
    ///
    /// Any member may update the devices of current members, because their logs are signed. A group's
    /// only admin can therefore return with the recovery key.
    ///
    /// New members wait until the drafts that the group has now are sealed.
    ///
    /// Like an export, it knows only the events and revocations in this store.
    /// `Device::add_members` waits for relays.
    pub fn add_members(
        &mut self,
        group_id: GroupId,
        contacts: &[String],
        role: Role,
    ) -> Result<(), Error> {
        self.request_grant(group_id, &Admission::parse(contacts)?, role, Timing::Immediate)
    }

    /// Like [`Self::add_members`], with parsed contacts. The grant is queued until the group is
    /// synced and the lookups have ended, or until an export.
    pub fn admit_members(
        &mut self,
        group_id: GroupId,
        admission: &Admission,
        role: Role,
    ) -> Result<(), Error> {
        self.request_grant(group_id, admission, role, Timing::AfterSync)
    }

    /// Returns whether the device has caught up with the group, so that a grant need not wait for that.
    pub fn is_caught_up(&mut self, group_id: GroupId) -> Result<bool, Error> {
        self.transact(|transaction| transaction.has_current_view(group_id))
    }

    fn request_grant(
        &mut self,
        group_id: GroupId,
        admission: &Admission,
        role: Role,
        timing: Timing,
    ) -> Result<(), Error> {
        // The contacts' revocations bind this device even if the grant is refused.
        self.transact(|transaction| {
            admission.iter_logs().try_for_each(|log| {
                transaction.record_revocations(log)?;
                match log.has_exclusions() && log.user_id() == transaction.get_user_id()? {
                    true => transaction.merge_own_log(log),
                    false => Ok(()),
                }
            })
        })?;
        self.transact(|transaction| {
            transaction.check_reviewed_users(group_id, admission)?;
            if transaction.has_batched_removal_of(group_id, admission)? {
                transaction.seal_batched_removals(group_id)?;
            }
            transaction.admit_members(group_id, admission, role.into(), timing)
        })
    }

    /// Removes a member or a dropped user at once, or leaves after the drafts that the group has now.
    ///
    /// Which of the user's earlier events stand is decided when an entitled device has synced. The
    /// last admin cannot leave, so an admin's leave also waits for a sync or an export. So does a leave
    /// under a key of this user, which newer members could not open. With `recovery_key`,
    /// the creator's leave cannot be undone.
    pub fn remove_member(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        recovery_key: Option<&str>,
    ) -> Result<(), Error> {
        let recovery_key = recovery_key.map(parse_recovery_key).transpose()?;
        self.discard_reviews(user_id);
        self.transact(|transaction| {
            if user_id == transaction.get_user_id()? {
                transaction.request_leave(group_id, recovery_key.as_ref())
            } else {
                transaction.request_removal(group_id, user_id)
            }
        })
    }
}

impl Transaction<'_> {
    pub(crate) fn admit_members(
        &mut self,
        topic: GroupId,
        admission: &Admission,
        role: hoska_group::Role,
        timing: Timing,
    ) -> Result<(), Error> {
        // In the order of the calls, the grant would follow the leave.
        if self.has_queued_leave(topic)? {
            return Err(Error::NotPermitted("this user's leave of the group is queued".into()));
        }
        // The caller has taken the user for a member, and the grant would undo the removal.
        if self.has_batched_removal_of(topic, admission)? {
            return Err(Error::NotPermitted("the user's removal is queued".into()));
        }
        let (contacts, group) =
            (self.update_contacts(admission)?, self.groups.get_joined_group(topic)?);
        let users = || admission.iter_logs().map(UserLog::user_id);
        let has_joiner = users().any(|user| group.get_current_view().find_member(user).is_none());
        let mut queued_admins = self.list_queued_grants(topic)?;
        queued_admins.retain(|(_, role)| *role == hoska_group::Role::Admin);
        let is_redundant = |contact: &hoska_group::Contact| {
            let user = contact.log.user_id();
            (group.is_admin(user) && !group.lacks_log_entries(&contact.log))
                || queued_admins.iter().any(|(queued, _)| queued.log == contact.log)
        };
        if role == hoska_group::Role::Member
            && !admission.is_readmission
            && !contacts.is_empty()
            && contacts.iter().all(is_redundant)
        {
            return Err(Error::NotPermitted(format!(
                "{} is already an admin; change the role to make an admin a member",
                contacts[0].name
            )));
        }
        drop(group);
        for user in users() {
            self.cancel_queued_grants(topic, user, true)?;
        }
        let needs_relays =
            (has_joiner || role == hoska_group::Role::Admin || admission.is_readmission)
                && self.uses_relays()?;
        let timing = if needs_relays { timing } else { Timing::Immediate };
        if timing == Timing::Immediate {
            self.seal_batched_removals(topic)?;
        }
        // A readmission need not wait for drafts, because it restores their interval anyway.
        let follows_drafts =
            has_joiner && !admission.is_readmission && self.has_unsealed_work(topic)?;
        let joins_batch = timing == Timing::AfterSync
            && has_joiner
            && !admission.is_readmission
            && self.awaits_batch(topic)?;
        match self.find_sealing_blocker(topic, Subject::Grant(admission), timing)? {
            Ok(permit) if !follows_drafts && !joins_batch => {
                return self.grant(&permit, admission, role);
            }
            Ok(_) => {}
            Err(blocker) if timing == Timing::AfterSync || follows_drafts || blocker.is_held => {
                self.check_can_queue(topic, blocker)?;
            }
            Err(blocker) => return Err(self.convert_blocker(topic, blocker)?),
        }
        // The events are discarded. They show that the grant is permitted now.
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        let (local, rng) = (signer.as_local(), &mut self.memory.environment.rng);
        match admission.is_readmission {
            true => group.readmit(local, &contacts, role, rng)?,
            false => group.grant(local, &contacts, role, rng)?,
        };
        self.check_restorable(topic, admission)?;
        for inbox in admission.iter_inboxes() {
            self.track_unsaved_grant(
                topic,
                inbox,
                admission.lookups.get(&inbox.user_id()).copied(),
            )?;
        }
        if joins_batch {
            self.join_batch(topic, ChangeKind::Addition);
        }
        let change = match admission.is_readmission {
            true => QueuedChange::Readmission { contacts, role },
            false => QueuedChange::Grant { contacts, role },
        };
        self.queue_change(topic, &change)
    }

    /// Fails if a grant would end the dropped state of a user without the messages that it has missed.
    /// They could not be restored afterwards, and only an admin can tell that user from an accomplice.
    /// It passes for a user whose grant a void removal or leave has ended, who cannot be removed again.
    fn check_restorable(&mut self, topic: GroupId, admission: &Admission) -> Result<(), Error> {
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        let rng = &mut self.memory.environment.rng;
        for user in admission.iter_logs().map(UserLog::user_id) {
            if !admission.is_readmission
                && let Some(dropped) = group.find_dropped_user(user)
                && !group.is_restored_by_grant(&dropped)
                && group.remove_unsynced(signer.as_local(), user, rng).is_ok()
            {
                return Err(Error::NotPermitted(format!(
                    "{} is a dropped user; readmit it to give it the messages that it has missed, \
                     or remove it first to add it without them",
                    dropped.contact.name
                )));
            }
        }
        Ok(())
    }

    pub(crate) fn grant(
        &mut self,
        permit: &SealPermit,
        admission: &Admission,
        role: hoska_group::Role,
    ) -> Result<(), Error> {
        let (topic, contacts) = (permit.get_topic(), self.update_contacts(admission)?);
        // The rotation may already carry these logs.
        let is_device_update = {
            let group = self.groups.get_joined_group(topic)?;
            role == hoska_group::Role::Member
                && !contacts.is_empty()
                && contacts.iter().all(|contact| group.lacks_log_entries(&contact.log))
        };
        // A grant of the creator follows its removals, which change no state once it is back.
        let group = self.groups.get_joined_group(topic)?;
        let mut removal_ids = list_reverted_removals(&self.gate, &group)?;
        removal_ids.retain(|&id| !group.is_in_frontier(id));
        drop(group);
        removal_ids.into_iter().try_for_each(|id| self.rotate_key(topic, Some(id)))?;
        self.rotate_before_membership_event(topic)?;
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        let local = signer.as_local().with_deferral(self.defers_admission(Some(topic), admission)?);
        let rng = &mut self.memory.environment.rng;
        let result = match admission.is_readmission {
            true => group.readmit(local, &contacts, role, rng),
            false => group.grant(local, &contacts, role, rng),
        };
        let authored = match result {
            Err(AuthorError::Invalid(Rejection::NotAdmin)) if is_device_update => {
                let logs: Vec<_> = contacts.into_iter().map(|contact| contact.log).collect();
                group.rotate_key(local, KeyOptions { logs: &logs, ..KeyOptions::default() }, rng)?
            }
            result => result?,
        };
        drop(group);
        self.check_restorable(topic, admission)?;
        self.submit_admission(authored, admission)?;
        self.start_batch(topic, ChangeKind::Addition);
        for user in admission.iter_logs().map(UserLog::user_id) {
            self.cancel_queued_removal(topic, user)?;
            if role == hoska_group::Role::Admin {
                self.cancel_queued_demotion(topic, user)?;
            }
        }
        let group = self.groups.get_joined_group(topic)?;
        let lacks_role = |&user: &UserId| {
            group.get_current_view().find_member(user).is_none_or(|member| member.role < role)
        };
        match admission.iter_logs().map(UserLog::user_id).find(lacks_role) {
            Some(user) => Err(Error::NotPermitted(format!(
                "the grant to user {user} would be void, because a revocation in its contacts \
                 voids the admin grant that authorizes it"
            ))),
            None => Ok(()),
        }
    }

    /// Returns true if `user` is a member or a dropped user.
    pub(crate) fn is_granted_in(&mut self, topic: GroupId, user: UserId) -> Result<bool, Error> {
        let group = self.groups.get_joined_group(topic)?;
        Ok(group.get_current_view().find_member(user).is_some()
            || group.find_dropped_user(user).is_some())
    }

    pub(crate) fn remove_member(&mut self, topic: GroupId, user: UserId) -> Result<(), Error> {
        let is_granted = self.is_granted_in(topic, user)?;
        if is_granted {
            self.seal_removal(topic, &[user])?;
        }
        match (is_granted, self.cancel_queued_grants(topic, user, false)?) {
            (true, _) => Ok(()),
            (false, true) => self.record_removed_invitee(topic, user),
            (false, false) => Err(AuthorError::from(Rejection::NotMember(user)).into()),
        }
    }

    pub(crate) fn seal_removal(&mut self, topic: GroupId, users: &[UserId]) -> Result<(), Error> {
        self.rotate_before_membership_event(topic)?;
        let names = users.iter().map(|&user| self.get_member_name(topic, user));
        let names: Vec<_> = names.collect::<Result<_, _>>()?;
        self.author_events(topic, |group, local, rng| group.remove_users(local, users, rng))?;
        for (&user, name) in users.iter().zip(names) {
            self.track_removal_binding(topic, user, &name)?;
            self.record_exclusion_time(topic, user)?;
        }
        self.record_own_removal_for_recovery(topic)?;
        self.start_batch(topic, ChangeKind::Removal);
        self.start_local_review(topic)
    }

    pub(crate) fn request_leave(
        &mut self,
        topic: GroupId,
        recovery_key: Option<&RecoveryKey>,
    ) -> Result<(), Error> {
        self.seal_batched_removals(topic)?;
        // Drafts behind any other blocker may never be sealed.
        let verdict = self.find_sealing_blocker(topic, Subject::Change, Timing::AfterSync)?;
        let can_queue = verdict.err().is_none_or(|blocker| allows_queuing(&blocker));
        if can_queue {
            self.check_no_restored_drafts(topic)?;
        }
        self.cancel_queued_leaves(topic)?;
        // On a stale view, the last two admins could both leave. The recovery key cannot be stored.
        let needs_sync = recovery_key.is_none()
            && self.groups.is_live_in(topic)?
            && (self.groups.get_joined_group(topic)?.needs_successor(self.get_user_id()?)
                || self.needs_own_key_to_leave(topic)?)
            && self.find_leave_blocker(topic, Timing::AfterSync)?.is_some();
        if !(self.has_unsealed_work(topic)? || needs_sync) || !can_queue {
            return self.leave(topic, recovery_key);
        }
        if recovery_key.is_some() {
            return Err(Error::NotPermitted(
                "the group has queued messages, and a leave with the recovery key cannot wait for \
                 them; connect or export first"
                    .into(),
            ));
        }
        self.check_queued_successor(topic)?;
        self.queue_change(topic, &QueuedChange::Leave)
    }

    /// A leave needs no permit, because it gives nobody anything to read. A queued one waits only for a
    /// view that shows whether an admin remains.
    pub(crate) fn find_leave_blocker(
        &mut self,
        topic: GroupId,
        timing: Timing,
    ) -> Result<Option<SealingBlocker>, Error> {
        let is_current = timing == Timing::Immediate
            || (self.has_current_round(topic)? && !self.has_queued_removals(topic)?);
        let unsynced = || SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new());
        Ok(self.describe_blocker(topic)?.or_else(|| (!is_current).then(unsynced)))
    }

    /// Fails if the group would have members but no admin after the queued grants and this user's leave.
    fn check_queued_successor(&mut self, topic: GroupId) -> Result<(), Error> {
        let (group, own_user) = (self.groups.get_joined_group(topic)?, self.get_user_id()?);
        let mut grants = self.list_queued_grants(topic)?;
        grants.retain(|(contact, _)| contact.log.user_id() != own_user);
        if grants.iter().any(|(_, role)| *role == hoska_group::Role::Admin) {
            return Ok(());
        }
        if group.get_current_view().members.len() == 1 && !grants.is_empty() {
            return Err(AuthorError::LastAdmin.into());
        }
        Ok(group.check_successor(own_user)?)
    }

    pub(crate) fn leave(
        &mut self,
        topic: GroupId,
        recovery_key: Option<&RecoveryKey>,
    ) -> Result<(), Error> {
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        let user = signer.contact.log.user_id();
        group.check_successor(user)?;
        // A sibling's events may be in transit, and those of a replaced device may lack their keys
        // here. An admin has to decide then.
        let has_all_own_events = self.memory.get_sync_progress(topic) == SyncProgress::Messages
            && signer.contact.log.devices().len() == 1
            && !signer.contact.log.has_exclusions()
            && !self.gate.has_roots(topic, ConditionKind::CONTROL_KEY..=ConditionKind::SECRET)?;
        let is_final =
            has_all_own_events && (recovery_key.is_some() || !group.needs_recovery_key(user));
        drop(group);
        self.rotate_before_membership_event(topic)?;
        let last_seen = self.list_covered_messages(topic, user)?;
        self.author_events(topic, |group, local, rng| match is_final {
            true => group.leave(local, last_seen, recovery_key, rng),
            false => group.leave_unsynced(local, recovery_key, rng),
        })?;
        self.track_leave(topic)
    }
}
