//! Questions about a group's members that several layers ask.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_group::{Author, Group, KeyView, Role};
use hoska_wire::{EventId, Topic};

use crate::transaction::Transaction;

/// Returns the name of `user`, which the group no longer shows after a removal.
pub fn get_member_name(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<String, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let name = group.get_current_view().find_member(user).map(|member| member.name.to_string());
    Ok(name.or_else(|| Some(group.find_dropped_user(user)?.contact.name)).unwrap_or_default())
}

/// Returns true if `user` is a member or a dropped user.
pub fn is_granted_in(
    transaction: &mut Transaction,
    topic: GroupId,
    user: UserId,
) -> Result<bool, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    Ok(group.get_current_view().find_member(user).is_some()
        || group.find_dropped_user(user).is_some())
}

/// Returns true if the group has a removal or leave of `user` outside the pasts of `heads`.
pub fn was_removed_since(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
    heads: &[EventId],
) -> Result<bool, Error> {
    Ok(transaction.groups.get_joined_group(topic)?.has_exclusion_outside(user, Role::Member, heads))
}

/// Returns true unless `author` is live with every log that this device knows.
pub fn is_excluded(
    transaction: &mut Transaction,
    topic: Topic,
    author: Author,
) -> Result<bool, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    Ok(
        match transaction
            .user_logs
            .find_known_log(transaction.profile.find_contact(), author.user)?
        {
            Some(log) => !group.is_live_with_log(author, &log),
            None => !group.is_live(author),
        },
    )
}

/// Lists the keys that open the heads of `group`, and so all its control events.
pub fn list_head_key_views(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<Vec<KeyView>, Error> {
    let mut key_ids = BTreeSet::new();
    for id in group.list_heads() {
        let head = transaction.records.find_envelope(id)?;
        key_ids.insert(head.and_then(|head| head.header().key_id()).unwrap_or(id));
    }
    Ok(key_ids.into_iter().filter_map(|id| group.get_key_view(id)).collect())
}

/// Returns a refusal if the group is a direct conversation in which no other user would read.
pub fn find_missing_peer_refusal(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<&'static str>, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let is_peer_missing = group.info().is_direct
        && group.get_current_view().members.len() + group.list_dropped_users().len() < 2;
    Ok(is_peer_missing
        .then_some("the other user has left this direct conversation; start a new one"))
}
