//! Compares a list of contacts with the members and former members of the user's groups.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{GroupId, InviteeStatus, UserId};
use hoska_group::{Contact, Group, Role};

use crate::permits::admission::{Admission, UserReview};
use crate::permits::blockers;
use crate::tasks::queued_removals;
use crate::transaction::Transaction;

/// Fails if a user of `admission` counts as removed for a cause that its review lacked.
pub fn check_reviewed_users(
    transaction: &mut Transaction,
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
    let statuses = classify_users(transaction, Some(topic), eligible)?;
    let group = transaction.groups.get_joined_group(topic)?;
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
pub fn review_users(
    transaction: &mut Transaction,
    topic: GroupId,
    users: impl IntoIterator<Item = (UserId, bool)>,
) -> Result<BTreeMap<UserId, UserReview>, Error> {
    if blockers::has_current_view(transaction, topic)? {
        return Ok(BTreeMap::new());
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let reviews = users.into_iter().map(|(user, was_eligible)| {
        (user, UserReview { removal_count: group.count_removals(user), was_eligible })
    });
    Ok(reviews.collect())
}

pub fn classify_users<'a>(
    transaction: &mut Transaction,
    group_id: Option<GroupId>,
    contacts: impl Iterator<Item = &'a Contact>,
) -> Result<BTreeMap<UserId, InviteeStatus>, Error> {
    let own_user = transaction.profile.get_user_id()?;
    let group =
        group_id.map(|group_id| transaction.groups.get_joined_group(group_id)).transpose()?;
    let mut statuses = BTreeMap::new();
    let invitees = group_id
        .map(|it| queued_removals::collect_removed_invitees(transaction, it))
        .transpose()?
        .unwrap_or_default();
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
        find_users_removed_everywhere(transaction, new_users.map(|it| *it.0).collect())?;
    statuses.extend(removed_users.into_iter().map(|user| (user, InviteeStatus::Removed)));
    Ok(statuses)
}

/// [`Engine::remove_user`] cannot affect direct conversations and other admins' groups, so a
/// membership there is no sign that the user is still welcome.
fn find_users_removed_everywhere(
    transaction: &mut Transaction,
    mut candidates: BTreeSet<UserId>,
) -> Result<BTreeSet<UserId>, Error> {
    let (own_user, mut former_members) = (transaction.profile.get_user_id()?, BTreeSet::new());
    // A removal also counts after this user has left that group.
    for (topic, standing) in transaction.groups.list_epoch_ranges()? {
        if candidates.is_empty() {
            break;
        }
        let group = transaction.groups.get_joined_group(topic)?;
        if group.info().is_direct {
            continue;
        }
        let invitees = queued_removals::collect_removed_invitees(transaction, topic)?;
        former_members
            .extend(candidates.iter().filter(|&&user| is_former_member(&group, &invitees, user)));
        let own_member = group.get_current_view().find_member(own_user);
        if standing.last_epoch.is_none()
            && own_member.is_some_and(|member| member.role == Role::Admin)
        {
            candidates.retain(|&user| !is_member(&group, user));
        }
    }
    Ok(&candidates & &former_members)
}

fn is_member(group: &Group, user: UserId) -> bool {
    group.get_current_view().find_member(user).is_some()
}

fn is_former_member(group: &Group, removed_invitees: &BTreeSet<UserId>, user: UserId) -> bool {
    (group.find_first_epoch(user).is_some() || removed_invitees.contains(&user))
        && !is_member(group, user)
}
