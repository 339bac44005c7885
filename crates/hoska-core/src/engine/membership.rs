//! The calls that create groups, and add and remove members.

use hoska_base::model::{GroupId, NewGroup, PendingExclusion, Role, UserId};
use hoska_base::{Error, model};
use hoska_group::Contact;
use hoska_sync::binding::{BindingStore, UnboundEvent};
use hoska_wire::EventId;

use crate::arguments::parse_recovery_key;
use crate::engine::Engine;
use crate::logs::known_logs;
use crate::membership::{batches, changes, checked_grants, invitees, leaves, removals, requests};
use crate::memory::change_batches::ChangeKind;
use crate::messages::direct;
use crate::permits::admission::Admission;
use crate::permits::blockers;
use crate::permits::permit::Timing;
use crate::standing::updates;
use crate::tasks::binding::list_exclusions;
use crate::tasks::{binding, queued_changes, queued_removals};

impl Engine {
    /// Parses the contacts of a new group and adds the user's own, which may be outdated too.
    pub fn prepare_group(&self, group: &NewGroup) -> Result<Admission, Error> {
        let own = self.memory.profile.find_contact().ok_or(Error::NotLinked)?;
        let mut admission = Admission::parse(&group.contacts)?;
        let log = own.log.with_sibling_key(self.memory.profile.get_secrets());
        admission.add_contact(Contact { name: own.name.clone(), log });
        Ok(admission)
    }

    /// Like [`Self::remove_member`] for another user, except while this device is uploading the key of an
    /// earlier change. The removal is then queued for the next batch, and the result is true. Nothing is
    /// sealed for the user meanwhile. [`Self::finish_batched_removal`] returns its outcome.
    pub fn remove_in_batch(&mut self, group_id: GroupId, user_id: UserId) -> Result<bool, Error> {
        self.discard_reviews(user_id);
        let is_queued = self
            .transact(|transaction| batches::join_removal_batch(transaction, group_id, user_id))?;
        if !is_queued {
            self.remove_member(group_id, user_id, None)?;
        }
        Ok(is_queued)
    }

    /// Returns true while the removal of `user_id` is queued.
    pub fn is_removal_queued(&mut self, group_id: GroupId, user_id: UserId) -> Result<bool, Error> {
        self.transact(|transaction| {
            queued_removals::is_removal_queued(transaction, group_id, user_id)
        })
    }

    /// Seals a removal that [`Self::remove_in_batch`] has queued, unless that has happened. It fails if this
    /// user has lost the permission for it.
    pub fn finish_batched_removal(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<(), Error> {
        self.transact(|transaction| batches::finish_batched_removal(transaction, group_id, user_id))
    }

    /// Returns true while an addition to the group waits for its batch. It does no I/O.
    pub fn has_batched_additions(&self, group_id: GroupId) -> bool {
        self.memory.change_batches.has_changes(group_id, ChangeKind::Addition)
    }

    /// Lists this device's removals, revocations and resets that are not binding yet, oldest first.
    /// The device obeys them already, but other members may still seal for their targets.
    pub fn list_pending_exclusions(&mut self) -> Result<Vec<PendingExclusion>, Error> {
        self.transact(|transaction| list_exclusions(&transaction.gate))
    }
}

impl BindingStore for Engine {
    fn list_unbound_events(&mut self) -> Result<Vec<UnboundEvent>, Error> {
        self.transact(|transaction| binding::list_unbound_events(transaction))
    }

    fn record_binding_events(&mut self, ids: &[EventId]) -> Result<(), Error> {
        self.recheck_offboardings();
        self.transact(|transaction| binding::record_binding_events(transaction, ids))
    }
}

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
        self.transact(|transaction| changes::create_prepared_group(transaction, group, admission))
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
        self.transact(|transaction| blockers::has_current_view(transaction, group_id))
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
                known_logs::record_revocations(transaction, log)?;
                match log.has_exclusions() && log.user_id() == transaction.profile.get_user_id()? {
                    true => updates::merge_own_log(transaction, log),
                    false => Ok(()),
                }
            })
        })?;
        self.transact(|transaction| {
            invitees::check_reviewed_users(transaction, group_id, admission)?;
            if removals::has_batched_removal_of(transaction, group_id, admission)? {
                removals::seal_batched_removals(transaction, group_id)?;
            }
            requests::admit_members(transaction, group_id, admission, role.into(), timing)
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
            if user_id == transaction.profile.get_user_id()? {
                leaves::request_leave(transaction, group_id, recovery_key.as_ref())
            } else {
                removals::request_removal(transaction, group_id, user_id)
            }
        })
    }

    /// Takes a user out of the group's queued and failed additions, or with `only_failed` out of the
    /// failed ones. It never changes the membership, and fails if there is no such addition.
    pub fn cancel_addition(
        &mut self,
        group_id: model::GroupId,
        user_id: UserId,
        only_failed: bool,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            queued_changes::cancel_addition(transaction, group_id, user_id, only_failed)
        })
    }

    /// Removes another user from every group in which this user may, and returns those groups. The
    /// device repeats that in each other group after its next sync.
    pub fn remove_user(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        self.discard_reviews(user_id);
        self.transact(|transaction| removals::remove_user(transaction, user_id))
    }

    /// Lists the groups from which a sync has removed the user since [`Self::remove_user`].
    pub fn list_later_removals(&mut self, user_id: UserId) -> Result<Vec<GroupId>, Error> {
        self.transact(|transaction| {
            for topic in transaction.groups.list_live_groups()? {
                removals::run_queued_removals(transaction, topic)?;
            }
            queued_removals::list_removing_groups(transaction, user_id)
        })
    }

    /// Stops waiting for the revocation lookups of users who were added to the group or are queued for
    /// that. A lost device of theirs may then read new messages, until a lookup finds its revocation.
    ///
    /// Anyone with a user's contact can fill that user's inbox, and so delay its lookups.
    pub fn override_lookups(
        &mut self,
        group_id: GroupId,
        user_ids: &[UserId],
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            checked_grants::override_lookups(transaction, group_id, user_ids)
        })
    }

    /// Returns the existing direct conversation that `group` would duplicate, after adding to it any
    /// devices that only the new contact has. `admission` is that of [`Self::prepare_group`].
    pub fn reuse_direct_group(
        &mut self,
        group: &NewGroup,
        admission: &Admission,
    ) -> Result<Option<GroupId>, Error> {
        if !group.direct || group.predecessor.is_some() {
            return Ok(None);
        }
        // A user can have several contacts, of which any may have a newer device or a revocation.
        let parse_log = |text: &String| text.parse().map(|Contact { log, .. }| log);
        let logs: Result<Vec<_>, _> = group.contacts.iter().map(parse_log).collect();
        let logs = logs.map_err(|error| Error::from_argument("contacts", error))?;
        let peer = logs.first().map(|log| log.user_id());
        let Some(peer) = peer.filter(|&peer| logs.iter().all(|log| log.user_id() == peer)) else {
            return Ok(None);
        };
        let existing = self.transact(|transaction| {
            let Some(topic) = direct::find_direct_group(transaction, peer)? else {
                return Ok(None);
            };
            let stored = transaction.groups.get_joined_group(topic)?;
            let lacks_entries = logs.iter().any(|log| stored.lacks_log_entries(log));
            Ok(Some((topic, lacks_entries && transaction.groups.is_live_in(topic)?)))
        })?;
        if let Some((group_id, true)) = existing {
            let mut update = Admission::parse(&group.contacts)?;
            update.lookups = admission.lookups.clone();
            self.admit_members(group_id, &update, Role::Member)?;
        }
        Ok(existing.map(|(group_id, _)| group_id))
    }
}
