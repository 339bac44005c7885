//! The calls that change a group's name, settings and roles, or readmit users.

use hoska_base::Error;
use hoska_base::model::{GroupId, LeaveOptions, Role, UnsyncedSealing, UserId};
use hoska_input::text::is_blank;
use hoska_sync::Precondition;
use hoska_sync::store::LookupOutcomes;
use hoska_wire::EventId;

use crate::arguments::parse_recovery_key;
use crate::engine::Engine;
use crate::membership::{administration, changes, gaps, queue, removals};
use crate::permits::admission::Admission;
use crate::permits::permit::{Subject, Timing};
use crate::tasks::queued_changes;

impl Engine {
    /// Lets all members send although they cannot open `keys`, which may hide a removal. It needs an
    /// admin, and ignores the keys that are not among the group's `unopened_keys` any more.
    pub fn dismiss_keys(&mut self, group_id: GroupId, keys: &[EventId]) -> Result<(), Error> {
        self.transact(|transaction| administration::dismiss_keys(transaction, group_id, keys))
    }

    /// Seals a rename at once, for the members that the device knows. It needs an admin. A device that
    /// uses relays should call [`Self::request_rename`].
    pub fn rename_group(&mut self, group_id: GroupId, name: &str) -> Result<(), Error> {
        self.transact(|transaction| {
            queued_changes::cancel_queued_rename(transaction, group_id)?;
            let permit = queue::require_permit(transaction, group_id, Subject::Change)?;
            changes::rename_group(transaction, &permit, name)
        })
    }

    /// Like [`Self::rename_group`], but the rename is queued until the group is synced, or until an
    /// export. It replaces a queued or failed one, which the group's current name only cancels.
    pub fn request_rename(&mut self, group_id: GroupId, name: &str) -> Result<(), Error> {
        if is_blank(name) {
            return Err(Error::from_argument("name", "it is blank"));
        }
        self.transact(|transaction| administration::request_rename(transaction, group_id, name))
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
            administration::set_unsynced_sealing(transaction, group_id, setting)
        })
    }

    /// Closes a group for good: its messages stay readable, and nobody can send or be added.
    pub fn close_group(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.transact(|transaction| administration::close_group(transaction, group_id))
    }

    /// Promotes `options.successor` or closes the group, and then leaves as in
    /// [`Self::remove_member`]. If the leave is refused, nothing changes. A successor replaces that
    /// of a queued leave.
    pub fn leave_group(&mut self, group_id: GroupId, options: &LeaveOptions) -> Result<(), Error> {
        let recovery_key = options.recovery_key.as_deref().map(parse_recovery_key).transpose()?;
        self.transact(|transaction| {
            administration::leave_group(transaction, group_id, options, recovery_key)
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
            administration::set_role(transaction, group_id, user_id, role, Timing::AfterSync)
        })
    }

    /// Like [`Self::set_role`] with the member role. Returns false if that has changed nothing, and relays
    /// may have a promotion of the user that the device lacks.
    pub fn try_demote(&mut self, group_id: GroupId, user_id: UserId) -> Result<bool, Error> {
        self.transact(|transaction| administration::try_demote(transaction, group_id, user_id))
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
        let users = self.transact(|transaction| {
            removals::seal_batched_removals(transaction, group_id)?;
            administration::get_readmitted_users(transaction, group_id, user_ids)
        })?;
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
            administration::readmit_checked_users(transaction, group_id, user_ids, lookups)
        })
    }

    /// Calls [`Self::readmit_users`] for the result of [`Self::list_absent_users`], and returns that.
    pub fn restore_absent_users(&mut self, group_id: GroupId) -> Result<Vec<UserId>, Error> {
        let user_ids = self.list_absent_users(group_id)?;
        self.readmit_users(group_id, &user_ids).map(|()| user_ids)
    }

    /// Returns the group's `members_with_absence`. It needs an admin.
    pub fn list_absent_users(&mut self, group_id: GroupId) -> Result<Vec<UserId>, Error> {
        self.transact(|transaction| gaps::list_absent_users(transaction, group_id))
    }

    /// Takes a user out of this device's `members_with_absence`, without restoring anything.
    /// [`Self::readmit_users`] still can.
    pub fn dismiss_absence(&mut self, group_id: GroupId, user_id: UserId) -> Result<(), Error> {
        self.transact(|transaction| gaps::dismiss_absence(transaction, group_id, user_id))
    }
}
