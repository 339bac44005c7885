//! The calls that compare a list of contacts with a group before an addition.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{ContactList, GroupId, Invitee, InviteeList, InviteeStatus, UserId};

use crate::engine::Engine;
use crate::membership::invitees;
use crate::permits::admission::{Admission, UserReview};

/// Exceeds the rows of the largest roster.
const MAX_USER_REVIEWS: usize = 16_384;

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
            self.transact(|transaction| invitees::review_users(transaction, group_id, users))?;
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
        let reviews =
            self.transact(|transaction| invitees::review_users(transaction, group_id, users))?;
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
            invitees::classify_users(
                transaction,
                group_id,
                list.contacts.iter().map(|listed| &listed.contact),
            )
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
