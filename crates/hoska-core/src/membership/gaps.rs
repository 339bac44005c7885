//! The members who have missed messages while they were dropped. No device restores those by itself,
//! because they can precede the member's addition. See `journal/no-implicit-readmission.md`.

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_group::{Group, MembershipGap};
use hoska_wire::{EventId, Topic};

use crate::permits::reverted_removals::list_reverted_removals;
use crate::transaction::Transaction;

/// See [`crate::Engine::list_absent_users`].
pub fn list_absent_users(
    transaction: &mut Transaction,
    group_id: GroupId,
) -> Result<Vec<UserId>, Error> {
    let group = transaction.groups.get_joined_group(group_id)?;
    if !group.is_admin(transaction.profile.get_user_id()?) {
        return Err(Error::NotPermitted("only an admin can restore messages".into()));
    }
    let mut user_ids = list_members_with_gaps(transaction, &group)?;
    // Readmitting a removed creator is a decision of its own.
    if !list_reverted_removals(&transaction.gate, &group)?.is_empty() {
        user_ids.retain(|&user| user != group.get_creator());
    }
    Ok(user_ids)
}

/// See [`crate::Engine::dismiss_absence`].
pub fn dismiss_absence(
    transaction: &mut Transaction,
    group_id: GroupId,
    user_id: UserId,
) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(group_id)?;
    let gap = group.list_membership_gaps().iter().find(|gap| gap.user == user_id);
    let gap = gap.ok_or_else(|| Error::from_unknown_id("absent member", user_id))?;
    for key_id in list_missed_keys(transaction, group_id, gap)? {
        let row = (group_id.0, user_id.0, key_id.0);
        transaction.gate.execute("INSERT INTO dismissed_gaps VALUES (?, ?, ?)", row)?;
    }
    Ok(())
}

/// Lists the members who have missed a message that this device has, by ID.
pub fn list_members_with_gaps(
    transaction: &Transaction<'_>,
    group: &Group,
) -> Result<Vec<UserId>, Error> {
    let mut users = Vec::new();
    for gap in group.list_membership_gaps() {
        if !list_missed_keys(transaction, group.id(), gap)?.is_empty() {
            users.push(gap.user);
        }
    }
    Ok(users)
}

/// Returns the number of gaps that this user can restore, and whether it has one itself.
pub fn summarize_gaps(
    transaction: &mut Transaction<'_>,
    topic: Topic,
) -> Result<(u64, bool), Error> {
    if !transaction.groups.find_row(topic)?.is_some_and(|row| row.may_have_gaps && !row.is_closed) {
        return Ok((0, false));
    }
    let (group, own_user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    let users = list_members_with_gaps(transaction, &group)?;
    let count = if group.is_admin(own_user) { users.len() as u64 } else { 0 };
    Ok((count, users.contains(&own_user)))
}

/// Lists the keys of `gap` that have a message and are not dismissed.
fn list_missed_keys(
    transaction: &Transaction<'_>,
    topic: Topic,
    gap: &MembershipGap,
) -> Result<Vec<EventId>, Error> {
    let query = "SELECT 1 FROM dismissed_gaps WHERE topic = ? AND user = ? AND key_id = ?";
    let mut key_ids = Vec::new();
    for &(epoch, key_id) in &gap.keys {
        if transaction.buckets.count_messages(topic, epoch, key_id)? > 0
            && !transaction.gate.has_row(query, (topic.0, gap.user.0, key_id.0))?
        {
            key_ids.push(key_id);
        }
    }
    Ok(key_ids)
}
