//! Removals and demotions that no event can express yet, because the device knows no grant to end.
//!
//! A sealed one ends the concurrent grants. These are repeated after a sync to the same effect.
//! Siblings follow the same order: a removal ends each addition whose device had not received it.

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_group::{DeviceKeys, Group, NoticeItem, Role, UserLog};
use hoska_wire::Topic;

use crate::members;
use crate::membership::changes;
use crate::notices;
use crate::permits::admission::Admission;
use crate::permits::blockers;
use crate::standing::updates;
use crate::tasks::queued_changes::QueuedChange;
use crate::tasks::{queued_changes, queued_removals, rounds};
use crate::transaction::Transaction;

/// Keeps the event of a batch far below the length of an envelope.
pub(crate) const MAX_BATCH_USER_COUNT: usize = 64;
/// Bounds a notice. A sibling may repeat the removal in the other groups.
const MAX_KNOWN_GROUP_COUNT: usize = 1024;
const REMOVED_BY_SIBLING: &str = "another of your devices has removed the user, which ends the \
                                  addition even if that was later; repeat it if it is still intended";

/// See [`crate::Engine::remove_user`].
pub fn remove_user(transaction: &mut Transaction, user_id: UserId) -> Result<Vec<GroupId>, Error> {
    if user_id == transaction.profile.get_user_id()? {
        return Err(Error::from_argument("user_id", "it is the caller's own"));
    }
    queued_removals::forget_user_removals(transaction, user_id)?;
    let (mut group_ids, mut granted_topics) = (Vec::new(), Vec::new());
    let mut known_groups = Vec::new();
    for topic in transaction.groups.list_live_groups()? {
        let is_granted = members::is_granted_in(transaction, topic, user_id)?;
        known_groups.extend(is_granted.then_some(topic));
        if is_accepted(changes::remove_member(transaction, topic, user_id))? {
            group_ids.push(topic);
            granted_topics.extend(is_granted.then_some(topic));
        }
    }
    known_groups.truncate(MAX_KNOWN_GROUP_COUNT);
    notices::send_to_siblings(
        transaction,
        &NoticeItem::RemovedEverywhere {
            log: transaction.profile.get_signer()?.contact.log.clone(),
            user: user_id,
            known_groups,
        },
    )?;
    if rounds::uses_relays(transaction)? {
        let inbox = transaction.profile.get_inbox();
        for topic in queued_removals::list_followed_groups(transaction)?.into_iter().chain([inbox])
        {
            queued_removals::queue_removal(transaction, topic, user_id)?;
        }
        // A removal ends the concurrent grants, and a later one is a decision of its author.
        for &topic in &granted_topics {
            queued_removals::cancel_queued_removal(transaction, topic, user_id)?;
        }
    }
    Ok(group_ids)
}

/// Removes another user from one group. If only a queued addition has `user`, another admin or a
/// sibling may have added it too.
pub fn request_removal(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let is_granted = members::is_granted_in(transaction, topic, user)?;
    changes::remove_member(transaction, topic, user)?;
    if is_granted {
        return Ok(());
    }
    if rounds::uses_relays(transaction)? && transaction.groups.is_live_in(topic)? {
        queued_removals::replace_removal(transaction, topic, user)?;
    }
    let log = transaction.profile.get_signer()?.contact.log.clone();
    notices::send_to_siblings(
        transaction,
        &NoticeItem::RemovedUser { log, group: Some(topic), user },
    )
}

/// Ends this device's grants of `user` in `group`, or in all groups, if `sender` is a live sibling.
/// A queued grant fails, and a sealed one outside `known_groups` gets a removal after a sync.
///
/// The notice of an excluded sibling may have been saved before its exclusion, or be a thief's. It
/// counts only until the inbox is synced, and ends no saved grant.
pub fn receive_sibling_removal(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    log: &UserLog,
    group: Option<Topic>,
    user: UserId,
    known_groups: &[Topic],
) -> Result<(), Error> {
    updates::merge_own_log(transaction, log)?;
    let is_live = transaction.profile.get_signer()?.contact.log.is_live(sender.derive_id());
    if !is_live && !queued_removals::is_former_sibling(transaction, sender.derive_id())? {
        return Ok(());
    }
    for topic in queued_changes::list_groups_with_changes(transaction)? {
        if group.is_none_or(|it| it == topic)
            && queued_changes::fail_removed_grants(transaction, topic, user)?
        {
            queued_removals::record_removed_invitee(transaction, topic, user)?;
        }
    }
    for (topic, is_unsaved) in queued_removals::list_own_grants(transaction, user)? {
        if group.is_none_or(|it| it == topic)
            && !known_groups.contains(&topic)
            && (is_live
                || is_unsaved
                || transaction.deferred_events.list_withheld_users(topic)?.contains(&user))
            && user != transaction.profile.get_user_id()?
        {
            queued_removals::mark_grant_removed(transaction, topic, user)?;
            if transaction.groups.is_live_in(topic)? {
                transaction.work.add_group(topic);
                rounds::request_fresh_sync(transaction, topic);
            }
        }
    }
    Ok(())
}

/// Removes the users of this device's grants that a sibling's removal has missed.
fn run_sibling_removals(
    transaction: &mut Transaction,
    topic: Topic,
    is_current: bool,
) -> Result<(), Error> {
    for (user, head) in queued_removals::list_removed_grants(transaction, topic)? {
        let group = transaction.groups.get_joined_group(topic)?;
        let addition = group.get_current_view().find_member(user).map(|member| {
            let contacts = vec![group.build_contact(&member.name, &member.log)];
            QueuedChange::Grant { contacts, role: member.role }
        });
        drop(group);
        // Once a removal has ended the grant, a further one is a decision of its author.
        let is_removed = !members::was_removed_since(transaction, topic, user, &[head])?
            && try_remove_members(transaction, topic, &[user])?;
        if let Some(addition) = addition.filter(|_| is_removed) {
            queued_changes::insert_change(transaction, topic, &addition, Some(REMOVED_BY_SIBLING))?;
        }
        if is_removed || is_current {
            queued_removals::delete_own_grant(transaction, topic, user)?;
        }
    }
    Ok(())
}

fn run_queued_demotions(
    transaction: &mut Transaction,
    topic: Topic,
    is_current: bool,
) -> Result<(), Error> {
    for user in queued_removals::list_queued_demotions(transaction, topic)? {
        // A queued promotion is the later call.
        let is_demoted = transaction.groups.get_joined_group(topic)?.is_admin(user)
            && !queued_changes::has_queued_promotion(transaction, topic, user)?
            && is_accepted(changes::seal_demotion(transaction, topic, user))?;
        if is_demoted || is_current {
            queued_removals::cancel_queued_demotion(transaction, topic, user)?;
        }
    }
    Ok(())
}

/// Makes the queued removals of a group, if that is synced and has this device.
pub fn run_queued_removals(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !queued_removals::has_queued_removals(transaction, topic)?
        || !transaction.groups.is_live_in(topic)?
    {
        return Ok(());
    }
    // An export seals the drafts, so it makes the removals that it can, and keeps the rows.
    let is_current = blockers::has_current_view(transaction, topic)?;
    seal_batched_removals(transaction, topic)?;
    for user in queued_removals::list_queued_removals(transaction, topic)? {
        if queued_removals::is_restored_removal(transaction, user)? {
            if is_current || members::is_granted_in(transaction, topic, user)? {
                queued_removals::cancel_queued_removal(transaction, topic, user)?;
                queued_changes::fail_restored_removal(transaction, topic, user)?;
            }
        } else if !run_removals(transaction, topic, &[user])? && is_current {
            queued_removals::cancel_queued_removal(transaction, topic, user)?;
        }
    }
    run_sibling_removals(transaction, topic, is_current)?;
    run_queued_demotions(transaction, topic, is_current)
}

pub fn has_batched_removal_of(
    transaction: &mut Transaction,
    topic: Topic,
    admission: &Admission,
) -> Result<bool, Error> {
    let users = queued_removals::list_batched_removals(transaction, topic)?;
    Ok(admission.list_users().iter().any(|user| users.contains(user)))
}

/// Seals those removals. A call must do that before it reads who is a member.
pub fn seal_batched_removals(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let users = queued_removals::list_batched_removals(transaction, topic)?;
    if users.is_empty() {
        return Ok(());
    }
    let (group, own_user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    let (batchable, others): (Vec<_>, Vec<_>) =
        users.into_iter().partition(|&user| can_remove_in_batch(&group, own_user, user));
    drop(group);
    let mut batches = batchable.chunks(MAX_BATCH_USER_COUNT).chain(others.chunks(1));
    batches.try_for_each(|users| run_removals(transaction, topic, users).map(drop))
}

/// Makes the queued removals of `users` in one event. Returns false if that is refused.
fn run_removals(
    transaction: &mut Transaction,
    topic: Topic,
    users: &[UserId],
) -> Result<bool, Error> {
    let is_removed = try_remove_members(transaction, topic, users)?;
    for user in users.iter().filter(|_| is_removed) {
        queued_removals::record_sealed_removal(transaction, topic, *user)?;
    }
    Ok(is_removed)
}

/// Extends the removals to the groups that the synced inbox has shown.
pub fn queue_removals_from_new_groups(transaction: &mut Transaction) -> Result<(), Error> {
    let inbox = transaction.profile.get_inbox();
    if !blockers::has_current_view(transaction, inbox)? {
        return Ok(());
    }
    queued_removals::distribute_inbox_removals(transaction, inbox)
}

/// Returns false if the group lacks one of `users`, or if this user may not remove it. Their queued
/// grants are later calls, so they stay.
fn try_remove_members(
    transaction: &mut Transaction,
    topic: Topic,
    users: &[UserId],
) -> Result<bool, Error> {
    for &user in users {
        if !members::is_granted_in(transaction, topic, user)? {
            return Ok(false);
        }
    }
    queued_changes::fail_excluded_grants(transaction, topic)?;
    let is_removed = is_accepted(changes::seal_removal(transaction, topic, users))?;
    users
        .iter()
        .try_for_each(|&user| queued_changes::rebase_queued_grants(transaction, topic, user))?;
    Ok(is_removed)
}

/// Returns true if no rule refuses the removal of `target` by `author`, and it voids no grant.
pub(super) fn can_remove_in_batch(group: &Group, author: UserId, target: UserId) -> bool {
    let member = group.get_current_view().find_member(target);
    member.is_some_and(|member| member.role == Role::Member)
        && group.is_admin(author)
        && group.can_remove(author, target)
}

/// Returns false if `result` is the refusal of an exclusion, which has then written nothing.
fn is_accepted(result: Result<(), Error>) -> Result<bool, Error> {
    match result {
        Err(Error::NotPermitted(_) | Error::NotFound { .. }) => Ok(false),
        result => result.map(|()| true),
    }
}
