//! Changing a group's name and roles, closing it, and readmitting dropped users.

use hoska_group::Contact;

use super::queued_changes::QueuedChange;
use crate::membership::admission::Admission;
use crate::membership::reverted_removals::list_reverted_removals;
use crate::sealing::permit::{SealPermit, Subject, Timing};
use crate::transaction::Transaction;
use crate::{Engine, parse_recovery_key};
use hoska_base::Error;
use hoska_base::model::{GroupId, LeaveOptions, Role, UnsyncedSealing, UserId};
use hoska_input::text::is_blank;
use hoska_store::reserve::Priority;
use hoska_sync::Precondition;
use hoska_sync::store::{LookupOutcome, LookupOutcomes};

impl Engine {
    /// Seals a rename at once, for the members that the device knows. It needs an admin. A device that
    /// uses relays should call [`Self::request_rename`].
    pub fn rename_group(&mut self, group_id: GroupId, name: &str) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.cancel_queued_rename(group_id)?;
            let permit = transaction.require_permit(group_id, Subject::Change)?;
            transaction.rename_group(&permit, name)
        })
    }

    /// Like [`Self::rename_group`], but the rename is queued until the group is synced, or until an
    /// export. It replaces a queued or failed one, which the group's current name only cancels.
    pub fn request_rename(&mut self, group_id: GroupId, name: &str) -> Result<(), Error> {
        if is_blank(name) {
            return Err(Error::from_argument("name", "it is blank"));
        }
        self.transact(|transaction| {
            let is_current = transaction.groups.get_joined_group(group_id)?.get_name() == name;
            if transaction.cancel_queued_rename(group_id)? && is_current {
                return Ok(());
            }
            let can_wait = transaction.uses_relays()? && transaction.groups.is_live_in(group_id)?;
            let timing = if can_wait { Timing::AfterSync } else { Timing::Immediate };
            match transaction.find_sealing_blocker(group_id, Subject::Change, timing)? {
                Ok(permit) => return transaction.rename_group(&permit, name),
                Err(blocker) => transaction.check_can_queue(group_id, blocker)?,
            }
            // The event is discarded. It shows that the rename is permitted now.
            let (signer, group) =
                (transaction.get_signer()?, transaction.groups.get_joined_group(group_id)?);
            group.rename(signer.as_local(), name, &mut transaction.memory.environment.rng)?;
            transaction.queue_change(group_id, &QueuedChange::Rename { name: name.to_owned() })
        })
    }

    /// Sets what the group's devices do with a draft when relays cannot confirm the members. It needs
    /// an admin, and no connection: otherwise a group that holds its drafts could never send without relays.
    ///
    /// Other devices follow a switch to `allow` once relays have confirmed that its author was an admin.
    /// Until then, any member can call this with `allow` to accept the switch on its own device.
    pub fn set_unsynced_sealing(
        &mut self,
        group_id: GroupId,
        setting: UnsyncedSealing,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            let is_held = setting == UnsyncedSealing::Hold;
            let is_acceptance = !is_held
                && !transaction.groups.get_joined_group(group_id)?.holds_unsynced_drafts()
                && transaction.has_unconfirmed_release(group_id)?;
            if !is_acceptance {
                transaction.groups.get_joined_group(group_id)?;
                transaction.check_not_blocked(group_id)?;
                transaction.seal_batched_removals(group_id)?;
                transaction.rotate_before_membership_event(group_id)?;
                transaction.author_events(group_id, |group, local, rng| {
                    group.set_unsynced_sealing(local, is_held, rng)
                })?;
                transaction.update_changed_groups()?;
            }
            if !is_held {
                transaction.confirm_releases(group_id)?;
                transaction.memory.groups_with_work.insert(group_id);
            }
            Ok(())
        })
    }

    /// Closes a group for good: its messages stay readable, and nobody can send or be added.
    pub fn close_group(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.transact(|transaction| transaction.close_group(group_id))
    }

    /// Promotes `options.successor` or closes the group, and then leaves as in
    /// [`Self::remove_member`]. If the leave is refused, nothing changes. A successor replaces that
    /// of a queued leave.
    pub fn leave_group(&mut self, group_id: GroupId, options: &LeaveOptions) -> Result<(), Error> {
        let recovery_key = options.recovery_key.as_deref().map(parse_recovery_key).transpose()?;
        self.transact(|transaction| {
            // Only a group that the user has left can be deleted.
            transaction.priority = Priority::Deletion;
            match (options.successor, options.close) {
                (None, false) => {}
                (None, true) => transaction.close_group(group_id)?,
                (Some(_), true) => {
                    return Err(Error::from_argument("successor", "a closed group has none"));
                }
                (Some(user_id), false) if user_id == transaction.get_user_id()? => {
                    return Err(Error::from_argument("successor", "it is the caller's own user"));
                }
                (Some(user_id), false) => {
                    // A leave with the recovery key cannot wait for the promotion.
                    let timing =
                        recovery_key.as_ref().map_or(Timing::AfterSync, |_| Timing::Immediate);
                    transaction.cancel_queued_leaves(group_id)?;
                    transaction.cancel_succession(group_id)?;
                    let was_queued = transaction.has_queued_promotion(group_id, user_id)?;
                    transaction.set_role(group_id, user_id, Role::Admin, timing)?;
                    if !was_queued && transaction.has_queued_promotion(group_id, user_id)? {
                        transaction.mark_succession(group_id)?;
                    }
                }
            }
            transaction.request_leave(group_id, recovery_key.as_ref())
        })
    }

    /// Promotes a member, or demotes a junior admin or this user. The last admin keeps its role. A
    /// promotion is queued until the group is synced, or until an export.
    pub fn set_role(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.set_role(group_id, user_id, role, Timing::AfterSync)
        })
    }

    /// Like [`Self::set_role`] with the member role. Returns false if that has changed nothing, and relays
    /// may have a promotion of the user that the device lacks.
    pub fn try_demote(&mut self, group_id: GroupId, user_id: UserId) -> Result<bool, Error> {
        self.transact(|transaction| {
            let mut grants = transaction.list_queued_grants(group_id)?.into_iter();
            let is_conclusive = transaction.groups.get_joined_group(group_id)?.is_admin(user_id)
                || grants.any(|(contact, _)| contact.log.user_id() == user_id)
                || transaction.has_current_view(group_id)?
                || !transaction.uses_relays()?;
            transaction.set_role(group_id, user_id, Role::Member, Timing::AfterSync)?;
            Ok(is_conclusive)
        })
    }

    /// Grants dropped users their former roles, and the messages that they have missed. That is queued
    /// until the group is synced and lookups of the users have ended, or until an export.
    ///
    /// It also accepts a member who has missed messages while it was dropped, and a creator who is back
    /// after its removal. That creator is granted at once, and then reads the queued drafts.
    pub fn readmit_users(&mut self, group_id: GroupId, user_ids: &[UserId]) -> Result<(), Error> {
        self.readmit_checked_users(group_id, user_ids, &LookupOutcomes::new())
    }

    /// Returns the lookups that should precede a readmission.
    pub fn prepare_readmission(
        &mut self,
        group_id: GroupId,
        user_ids: &[UserId],
    ) -> Result<Precondition, Error> {
        let users =
            self.transact(|transaction| transaction.get_readmitted_users(group_id, user_ids))?;
        let contacts = users.into_iter().map(|(contact, _)| contact);
        Ok(Admission::from_contacts(contacts.collect()).to_precondition())
    }

    /// Like [`Self::readmit_users`], with the outcomes of [`Self::prepare_readmission`].
    pub fn readmit_checked_users(
        &mut self,
        group_id: GroupId,
        user_ids: &[UserId],
        lookups: &LookupOutcomes,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            let users = transaction.get_readmitted_users(group_id, user_ids)?;
            for role in [hoska_group::Role::Admin, hoska_group::Role::Member] {
                let users = users.iter().filter(|(_, former_role)| *former_role == role);
                let contacts = Vec::from_iter(users.map(|(contact, _)| contact.clone()));
                if !contacts.is_empty() {
                    let mut admission = Admission::from_contacts(contacts);
                    (admission.is_readmission, admission.lookups) = (true, lookups.clone());
                    transaction.admit_members(group_id, &admission, role, Timing::AfterSync)?;
                }
            }
            Ok(())
        })
    }
}

impl Transaction<'_> {
    fn get_readmitted_users(
        &mut self,
        topic: GroupId,
        user_ids: &[UserId],
    ) -> Result<Vec<(Contact, hoska_group::Role)>, Error> {
        self.seal_batched_removals(topic)?;
        let group = self.groups.get_joined_group(topic)?;
        let membership_gaps = group.list_membership_gaps();
        let is_reverted = !list_reverted_removals(&self.gate, &group)?.is_empty();
        let find_user = |&user_id| {
            if is_reverted
                && user_id == group.get_creator()
                && let Some(member) = group.get_current_view().find_member(user_id)
            {
                return Ok((
                    group.build_contact(&member.name, &member.log),
                    hoska_group::Role::Member,
                ));
            }
            if let Some(member) = group.get_current_view().find_member(user_id)
                && membership_gaps.iter().any(|membership_gap| membership_gap.user == user_id)
            {
                return Ok((group.build_contact(&member.name, &member.log), member.role));
            }
            let user = group.find_dropped_user(user_id);
            let user = user.ok_or_else(|| Error::from_unknown_id("dropped user", user_id))?;
            Ok((group.build_contact(&user.contact.name, &user.contact.log), user.role))
        };
        user_ids.iter().map(find_user).collect()
    }

    pub(crate) fn rename_group(&mut self, permit: &SealPermit, name: &str) -> Result<(), Error> {
        let topic = permit.get_topic();
        self.rotate_before_membership_event(topic)?;
        self.author_events(topic, |group, local, rng| group.rename(local, name, rng))
    }

    fn close_group(&mut self, topic: GroupId) -> Result<(), Error> {
        self.seal_batched_removals(topic)?;
        self.check_not_blocked(topic)?;
        if self.has_unsealed_work(topic)? {
            let reason =
                "the group has queued messages or changes; connect, export or cancel them first";
            return Err(Error::NotPermitted(reason.into()));
        }
        self.rotate_before_membership_event(topic)?;
        self.author_events(topic, |group, local, rng| group.close(local, rng))
    }

    fn set_role(
        &mut self,
        topic: GroupId,
        user_id: UserId,
        role: Role,
        timing: Timing,
    ) -> Result<(), Error> {
        self.seal_batched_removals(topic)?;
        if role == Role::Member && self.has_queued_promotion(topic, user_id)? {
            self.queue_demotion(topic, user_id)?;
        }
        // This call replaces the member's queued grants. Their device updates need not wait.
        for (contact, _) in self.list_queued_grants(topic)? {
            if contact.log.user_id() == user_id
                && self.groups.get_joined_group(topic)?.lacks_log_entries(&contact.log)
            {
                // As a mere change, it readmits no creator.
                if let Ok(permit) =
                    self.find_sealing_blocker(topic, Subject::Change, Timing::Immediate)?
                {
                    self.grant(
                        &permit,
                        &Admission::from_contacts(vec![contact]),
                        Role::Member.into(),
                    )?;
                }
            }
        }
        let group = self.groups.get_joined_group(topic)?;
        let member = group.get_current_view().find_member(user_id);
        if member.is_none() && role == Role::Member && self.demote_queued_grants(topic, user_id)? {
            return Ok(());
        }
        if member.is_none() && role == Role::Admin {
            let mut contacts = self.list_queued_grants(topic)?.into_iter().map(|(it, _)| it);
            if let Some(contact) = contacts.rfind(|contact| contact.log.user_id() == user_id) {
                drop(group);
                let admission = Admission::from_contacts(vec![contact]);
                return self.admit_members(topic, &admission, role.into(), timing);
            }
        }
        let member = member.ok_or_else(|| Error::from_unknown_id("member", user_id))?;
        self.cancel_queued_grants(topic, user_id, false)?;
        if member.role == role.into() {
            return Ok(());
        }
        if role == Role::Admin {
            let contact = group.build_contact(&member.name, &member.log);
            drop(group);
            // A member's revocations reach the group itself, so no lookup precedes its promotion.
            let mut admission = Admission::from_contacts(vec![contact]);
            admission.lookups.insert(user_id, LookupOutcome::Waived);
            return self.admit_members(topic, &admission, role.into(), timing);
        }
        drop(group);
        if user_id == self.get_user_id()? && self.has_queued_admin_changes(topic)? {
            let reason = "this user's queued changes of members, roles or the name need its admin \
                          role; connect first, or cancel them";
            return Err(Error::NotPermitted(reason.into()));
        }
        self.seal_demotion(topic, user_id)
    }

    fn has_queued_admin_changes(&mut self, topic: GroupId) -> Result<bool, Error> {
        Ok(self.has_queued_removals(topic)?
            || self.has_unsealed_work(topic)?
                && (!self.list_queued_grants(topic)?.is_empty()
                    || self.find_queued_rename(topic)?.is_some_and(|(_, it)| it.error.is_none())))
    }

    pub(crate) fn seal_demotion(&mut self, topic: GroupId, user_id: UserId) -> Result<(), Error> {
        self.groups.get_joined_group(topic)?.check_successor(user_id)?;
        self.rotate_before_membership_event(topic)?;
        self.author_events(topic, |group, local, rng| group.demote(local, user_id, rng))?;
        self.start_local_review(topic)
    }
}
