//! Compares a list of contacts with the members and former members of the user's groups.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::{Group, Role};

use crate::Error;
use crate::engine::Engine;
use crate::engine::transaction::Transaction;
use crate::model::{ContactList, GroupId, Invitee, InviteeList, InviteeStatus, UserId};

impl Engine {
    /// Returns what adding `list` to a group, or to a new one, would do. It changes nothing.
    pub fn review_contacts(
        &mut self,
        group_id: Option<GroupId>,
        list: ContactList,
    ) -> Result<InviteeList, Error> {
        let statuses = self.transact(|transaction| transaction.classify_users(group_id, &list))?;
        let mut review = InviteeList { skipped_rows: list.skipped_rows, ..InviteeList::default() };
        let (mut listed_users, mut added_contacts) = (BTreeSet::new(), BTreeSet::new());
        for listed in list.contacts {
            let (user_id, contact) = (listed.contact.log.user_id(), listed.contact.to_string());
            let status = statuses[&user_id];
            // A user's second contact may have a newer device, or a revocation.
            if matches!(status, InviteeStatus::New | InviteeStatus::Updated)
                && added_contacts.insert(contact.clone())
            {
                review.contacts.push(contact.clone());
            }
            let status =
                if listed_users.insert(user_id) { status } else { InviteeStatus::Duplicate };
            let (name, row, label) = (listed.contact.name, listed.row, listed.label);
            review.people.push(Invitee { user_id, name, contact, status, row, label });
        }
        Ok(review)
    }
}

impl Transaction<'_> {
    fn classify_users(
        &mut self,
        group_id: Option<GroupId>,
        list: &ContactList,
    ) -> Result<BTreeMap<UserId, InviteeStatus>, Error> {
        let own_user = self.get_user_id()?;
        let group = group_id.map(|group_id| self.get_joined_group(group_id)).transpose()?;
        let mut statuses = BTreeMap::new();
        for log in list.contacts.iter().map(|listed| &listed.contact.log) {
            let user = log.user_id();
            let status = match &group {
                Some(group) if group.lacks_log_entries(log) => InviteeStatus::Updated,
                Some(group) if is_member(group, user) => InviteeStatus::Unchanged,
                Some(group) if is_former_member(group, user) => InviteeStatus::Removed,
                _ if user == own_user => InviteeStatus::Unchanged,
                _ => InviteeStatus::New,
            };
            if status == InviteeStatus::Updated || !statuses.contains_key(&user) {
                statuses.insert(user, status);
            }
        }
        let new_users = statuses.iter().filter(|(_, status)| **status == InviteeStatus::New);
        let removed_users =
            self.find_users_removed_everywhere(new_users.map(|it| *it.0).collect())?;
        statuses.extend(removed_users.into_iter().map(|user| (user, InviteeStatus::Removed)));
        Ok(statuses)
    }

    /// [`Engine::remove_user`] cannot affect direct conversations and other admins' groups, so a
    /// membership there is no sign that the user is still welcome.
    fn find_users_removed_everywhere(
        &mut self,
        mut candidates: BTreeSet<UserId>,
    ) -> Result<BTreeSet<UserId>, Error> {
        let (own_user, mut former_members) = (self.get_user_id()?, BTreeSet::new());
        // A removal also counts after this user has left that group.
        for (topic, standing) in self.list_standings()? {
            if candidates.is_empty() {
                break;
            }
            let group = self.get_joined_group(topic)?;
            if group.info().is_direct {
                continue;
            }
            former_members
                .extend(candidates.iter().filter(|&&user| is_former_member(&group, user)));
            let own_member = group.get_current_view().find_member(own_user);
            if standing.last_epoch.is_none()
                && own_member.is_some_and(|member| member.role == Role::Admin)
            {
                candidates.retain(|&user| !is_member(&group, user));
            }
        }
        Ok(&candidates & &former_members)
    }
}

fn is_member(group: &Group, user: UserId) -> bool {
    group.get_current_view().find_member(user).is_some()
}

fn is_former_member(group: &Group, user: UserId) -> bool {
    group.find_first_epoch(user).is_some() && !is_member(group, user)
}
