//! Changing a group's name and roles, closing it, and readmitting dropped users.

use hoska_group::Contact;

use super::Admission;
use crate::Error;
use crate::engine::Engine;
use crate::model::{GroupId, Role, UserId};

impl Engine {
    /// Renames a group. It needs an admin.
    pub fn rename_group(&mut self, group_id: GroupId, name: &str) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.check_not_blocked(group_id)?;
            transaction.rotate_before_membership_event(group_id)?;
            transaction.author_events(group_id, |group, local, rng| group.rename(local, name, rng))
        })
    }

    /// Closes a group for good: its messages stay readable, and nobody can send or be added.
    pub fn close_group(&mut self, group_id: GroupId) -> Result<(), Error> {
        self.transact(|transaction| {
            transaction.check_not_blocked(group_id)?;
            if transaction.has_unsealed_work(group_id)? {
                let reason = "the group has queued messages; connect, export or cancel them first";
                return Err(Error::NotPermitted(reason.into()));
            }
            transaction.rotate_before_membership_event(group_id)?;
            transaction.author_events(group_id, |group, local, rng| group.close(local, rng))
        })
    }

    /// Promotes a member, or demotes a junior admin or this user. The last admin keeps its role.
    pub fn set_role(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
        role: Role,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            let group = transaction.get_joined_group(group_id)?;
            let member = group.get_current_view().find_member(user_id);
            let member = member.ok_or_else(|| Error::from_unknown_id("member", user_id))?;
            if member.role == role.into() {
                return Ok(());
            }
            if role == Role::Admin {
                let contact = Contact { name: member.name.to_string(), log: member.log.clone() };
                drop(group);
                return transaction.grant(
                    group_id,
                    &Admission::from_contacts(vec![contact]),
                    role.into(),
                );
            }
            group.check_successor(user_id)?;
            drop(group);
            transaction.rotate_before_membership_event(group_id)?;
            transaction
                .author_events(group_id, |group, local, rng| group.demote(local, user_id, rng))?;
            transaction.start_local_review(group_id)
        })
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
                    transaction.admit_members(
                        group_id,
                        &Admission::from_contacts(contacts),
                        role,
                    )?;
                }
            }
            Ok(())
        })
    }
}
