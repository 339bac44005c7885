//! Changing a group's name and roles, closing it, and readmitting dropped users.

use hoska_group::Contact;

use super::Admission;
use crate::Error;
use crate::engine::store::reserve::Priority;
use crate::engine::transaction::Transaction;
use crate::engine::{Engine, parse_recovery_key};
use crate::model::{GroupId, LeaveOptions, Role, UserId};

impl Engine {
    /// Renames a group. It needs an admin.
    pub fn rename_group(&mut self, group_id: GroupId, name: &str) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.check_not_blocked(group_id)?;
            transaction.rotate_before_membership_event(group_id)?;
            transaction.author_events(group_id, |group, local, rng| group.rename(local, name, rng))
        })
    }

    /// Returns false, and requests a comparison with relays, if those are reachable and may have a
    /// removal in the group that the device lacks.
    pub fn prepare_rename(&mut self, group_id: GroupId) -> Result<bool, Error> {
        self.transact(|transaction| {
            transaction.get_joined_group(group_id)?;
            transaction.check_not_blocked(group_id)?;
            let is_ready = transaction.memory.are_relays_unreachable
                || !transaction.is_live_in(group_id)?
                || transaction.is_ready_to_seal(group_id)?;
            if !is_ready {
                transaction.memory.groups_with_work.insert(group_id);
            }
            Ok(is_ready)
        })
    }

    /// Closes a group for good: its messages stay readable, and nobody can send or be added.
    pub fn close_group(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.transact(|transaction| transaction.close_group(group_id))
    }

    /// Promotes `options.successor` or closes the group, and then leaves as in
    /// [`Self::remove_member`]. If the leave is refused, nothing changes.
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
                (Some(user_id), false) => transaction.set_role(group_id, user_id, Role::Admin)?,
            }
            transaction.request_leave(group_id, recovery_key.as_ref())
        })
    }

    /// Promotes a member, or demotes a junior admin or this user. The last admin keeps its role.
    pub fn set_role(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<(), Error> {
        self.transact(|transaction| transaction.set_role(group_id, user_id, role))
    }

    /// Grants dropped users their former roles, and the messages that they have missed.
    pub fn readmit_users(&mut self, group_id: GroupId, user_ids: &[UserId]) -> Result<(), Error> {
        self.transact(|transaction| {
            let group = transaction.get_joined_group(group_id)?;
            let find_user = |&user_id| {
                group
                    .find_dropped_user(user_id)
                    .ok_or_else(|| Error::from_unknown_id("dropped user", user_id))
            };
            let users: Vec<_> = user_ids.iter().map(find_user).collect::<Result<_, _>>()?;
            drop(group);
            for role in [hoska_group::Role::Admin, hoska_group::Role::Member] {
                let users = users.iter().filter(|user| user.role == role);
                let contacts = Vec::from_iter(users.map(|user| user.contact.clone()));
                if !contacts.is_empty() {
                    let mut admission = Admission::from_contacts(contacts);
                    admission.is_readmission = true;
                    // It need not wait for drafts, because it restores their interval anyway.
                    transaction.grant(group_id, &admission, role)?;
                }
            }
            Ok(())
        })
    }
}

impl Transaction<'_> {
    fn close_group(&mut self, topic: GroupId) -> Result<(), Error> {
        self.check_not_blocked(topic)?;
        if self.has_unsealed_work(topic)? {
            let reason = "the group has queued messages; connect, export or cancel them first";
            return Err(Error::NotPermitted(reason.into()));
        }
        self.rotate_before_membership_event(topic)?;
        self.author_events(topic, |group, local, rng| group.close(local, rng))
    }

    fn set_role(&mut self, topic: GroupId, user_id: UserId, role: Role) -> Result<(), Error> {
        let group = self.get_joined_group(topic)?;
        let member = group.get_current_view().find_member(user_id);
        let member = member.ok_or_else(|| Error::from_unknown_id("member", user_id))?;
        if member.role == role.into() {
            return Ok(());
        }
        if role == Role::Admin {
            let contact = Contact { name: member.name.to_string(), log: member.log.clone() };
            drop(group);
            return self.grant(topic, &Admission::from_contacts(vec![contact]), role.into());
        }
        group.check_successor(user_id)?;
        drop(group);
        self.rotate_before_membership_event(topic)?;
        self.author_events(topic, |group, local, rng| group.demote(local, user_id, rng))?;
        self.start_local_review(topic)
    }
}
