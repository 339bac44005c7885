//! Compares a list of contacts with the members and former members of the user's groups.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::{Contact, Group, Role};

use crate::transaction::Transaction;
use crate::{Admission, Engine};
use hoska_base::Error;
use hoska_base::model::{ContactList, GroupId, Invitee, InviteeList, InviteeStatus, UserId};

/// Exceeds the rows of the largest roster.
const MAX_USER_REVIEWS: usize = 16_384;

/// What the device knew of a user when a caller chose to add it.
#[derive(Clone, Copy, Debug)]
pub struct UserReview {
    /// The user's removals and leaves in the group.
    removal_count: usize,
    /// Whether [`Engine::review_contacts`] has reported another status than removed.
    was_eligible: bool,
}

impl Engine {
    /// Parses the contacts of an addition that a catch-up will precede. [`Self::admit_members`] fails
    /// if that shows a removal or leave that was unknown here, or in [`Self::review_contacts`].
    pub fn prepare_addition(
        &mut self,
        group_id: GroupId,
        contacts: &[String],
    ) -> Result<Admission, Error> {
        let mut admission = Admission::parse(contacts)?;
        let users = Vec::from_iter(admission.iter_contacts().map(|it| (it.log.user_id(), false)));
        admission.reviews =
            self.transact(|transaction| transaction.review_users(group_id, users))?;
        admission.reviews.extend(self.take_reviews(|key| key.0 == group_id));
        Ok(admission)
    }

    /// Call it when the caller removes `user` itself, so that no review lacks that knowledge.
    pub(crate) fn discard_reviews(&mut self, user: UserId) {
        self.take_reviews(|key| key.1 == user);
    }

    fn take_reviews(
        &mut self,
        is_selected: impl Fn(&(GroupId, UserId)) -> bool,
    ) -> Vec<(UserId, UserReview)> {
        let keys =
            Vec::from_iter(self.user_reviews.iter().map(|(key, _)| *key).filter(is_selected));
        keys.iter().filter_map(|key| Some((key.1, self.user_reviews.pop(key)?))).collect()
    }

    fn record_reviews(
        &mut self,
        group_id: GroupId,
        statuses: &BTreeMap<UserId, InviteeStatus>,
    ) -> Result<(), Error> {
        let users =
            statuses.iter().map(|(&user, &status)| (user, status != InviteeStatus::Removed));
        let reviews = self.transact(|transaction| transaction.review_users(group_id, users))?;
        for user in statuses.keys() {
            match reviews.get(user) {
                Some(&review) => self.user_reviews.put((group_id, *user), review),
                None => self.user_reviews.pop(&(group_id, *user)),
            };
            if self.user_reviews.len() > MAX_USER_REVIEWS {
                self.user_reviews.pop_lru();
            }
        }
        Ok(())
    }

    /// Returns what adding `list` to a group, or to a new one, would do. It changes nothing.
    pub fn review_contacts(
        &mut self,
        group_id: Option<GroupId>,
        list: ContactList,
    ) -> Result<InviteeList, Error> {
        let statuses = self.transact(|transaction| {
            transaction.classify_users(group_id, list.contacts.iter().map(|listed| &listed.contact))
        })?;
        if let Some(group_id) = group_id {
            self.record_reviews(group_id, &statuses)?;
        }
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
    /// Fails if a user of `admission` counts as removed for a cause that its review lacked.
    pub fn check_reviewed_users(
        &mut self,
        topic: GroupId,
        admission: &Admission,
    ) -> Result<(), Error> {
        if admission.reviews.is_empty() {
            return Ok(());
        }
        let find_review = |contact: &Contact| admission.reviews.get(&contact.log.user_id());
        let eligible = admission
            .iter_contacts()
            .filter(|it| find_review(it).is_some_and(|review| review.was_eligible));
        let statuses = self.classify_users(Some(topic), eligible)?;
        let group = self.groups.get_joined_group(topic)?;
        let removed = admission.iter_contacts().filter(|contact| {
            let user = contact.log.user_id();
            statuses.get(&user) == Some(&InviteeStatus::Removed)
                || !is_member(&group, user)
                    && find_review(contact)
                        .is_some_and(|it| it.removal_count < group.count_removals(user))
        });
        let names = Vec::from_iter(removed.map(|contact| contact.name.as_str()));
        if names.is_empty() {
            return Ok(());
        }
        Err(Error::NotPermitted(format!(
            "nobody was added, because a sync has just shown a removal or leave of {}; check the \
             contacts and repeat the addition",
            names.join(", ")
        )))
    }

    /// Returns no reviews if the device has caught up with the group.
    fn review_users(
        &mut self,
        topic: GroupId,
        users: impl IntoIterator<Item = (UserId, bool)>,
    ) -> Result<BTreeMap<UserId, UserReview>, Error> {
        if self.has_current_view(topic)? {
            return Ok(BTreeMap::new());
        }
        let group = self.groups.get_joined_group(topic)?;
        let reviews = users.into_iter().map(|(user, was_eligible)| {
            (user, UserReview { removal_count: group.count_removals(user), was_eligible })
        });
        Ok(reviews.collect())
    }

    /// Collects the users who were removed while only a queued addition had them.
    fn collect_removed_invitees(&self, topic: GroupId) -> Result<BTreeSet<UserId>, Error> {
        let query = "SELECT user FROM removed_invitees WHERE topic = ?";
        Ok(BTreeSet::from_iter(
            self.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?,
        ))
    }

    fn classify_users<'a>(
        &mut self,
        group_id: Option<GroupId>,
        contacts: impl Iterator<Item = &'a Contact>,
    ) -> Result<BTreeMap<UserId, InviteeStatus>, Error> {
        let own_user = self.get_user_id()?;
        let group = group_id.map(|group_id| self.groups.get_joined_group(group_id)).transpose()?;
        let mut statuses = BTreeMap::new();
        let invitees =
            group_id.map(|it| self.collect_removed_invitees(it)).transpose()?.unwrap_or_default();
        for log in contacts.map(|contact| &contact.log) {
            let user = log.user_id();
            let status = match &group {
                Some(group) if group.lacks_log_entries(log) => InviteeStatus::Updated,
                Some(group) if is_member(group, user) => InviteeStatus::Unchanged,
                Some(group) if is_former_member(group, &invitees, user) => InviteeStatus::Removed,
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
        for (topic, standing) in self.groups.list_epoch_ranges()? {
            if candidates.is_empty() {
                break;
            }
            let group = self.groups.get_joined_group(topic)?;
            if group.info().is_direct {
                continue;
            }
            let invitees = self.collect_removed_invitees(topic)?;
            former_members.extend(
                candidates.iter().filter(|&&user| is_former_member(&group, &invitees, user)),
            );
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

fn is_former_member(group: &Group, removed_invitees: &BTreeSet<UserId>, user: UserId) -> bool {
    (group.find_first_epoch(user).is_some() || removed_invitees.contains(&user))
        && !is_member(group, user)
}
