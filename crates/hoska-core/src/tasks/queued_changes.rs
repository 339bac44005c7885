//! Grants, leaves and renames that wait for the drafts before them, or for a sync.
//!
//! A grant that overtook a draft would let its user read what was written before it joined, and a
//! leave would make the draft fail. A sync shows a grant the saved closures, exclusions and revocations,
//! and an admin's leave whether an admin remains. A removal never waits.

use std::collections::BTreeSet;
use std::time::UNIX_EPOCH;

use hoska_base::{Error, model};
use hoska_group::{Contact, NoticeItem, Role, UserId};
use hoska_store::decode;
use hoska_wire::{EventId, Topic, codec};
use serde::{Deserialize, Serialize};

use crate::notices;
use crate::transaction::Transaction;

/// A removal ends a concurrent grant, and sealing the grant later must not reverse that.
const EXCLUDED_MEANWHILE: &str = "the user was removed or demoted while the addition was queued";
/// Only clocks could order the two calls, and a wrong one would admit a removed user.
const REMOVED_BY_SIBLING: &str = "another of your devices has removed the user, and this device \
    had not received that when it queued the addition; repeat it only if it is the later decision";

/// The notice of a cancellation may never have left the original.
pub const RESTORED: &str =
    "the change was restored from a backup; repeat it if it is still intended";
pub(crate) const WAS_CANCELLED: &str = "another copy of this device's store has cancelled it";

/// A membership change as it is stored until it is sealed.
#[derive(Debug, Serialize, Deserialize)]
pub enum QueuedChange {
    Grant {
        contacts: Vec<Contact>,
        role: Role,
    },
    Leave,
    Readmission {
        contacts: Vec<Contact>,
        role: Role,
    },
    Rename {
        name: String,
    },
    /// The part of a restored removal from all groups that was not made. It always has an error.
    RestoredRemoval {
        user: UserId,
        name: String,
    },
}

impl QueuedChange {
    pub fn edit_grant(&mut self) -> Option<(&mut Vec<Contact>, Role)> {
        match self {
            Self::Grant { contacts, role } | Self::Readmission { contacts, role } => {
                Some((contacts, *role))
            }
            Self::Leave | Self::Rename { .. } | Self::RestoredRemoval { .. } => None,
        }
    }
}

/// A row of `queued_changes`.
pub struct QueueEntry {
    pub position: i64,
    /// The position of the last draft that precedes it.
    pub after_operation: i64,
    pub change: QueuedChange,
    /// The group's control heads at the time of the call.
    pub heads: Vec<EventId>,
    /// Why it can never be sealed.
    pub error: Option<String>,
    pub call_time: i64,
}

/// One user of a [`QueueEntry`].
struct QueuedGrant<'a> {
    user: UserId,
    role: Role,
    heads: &'a [EventId],
    call_time: i64,
}

/// See [`crate::Engine::cancel_addition`].
pub fn cancel_addition(
    transaction: &mut Transaction,
    group_id: model::GroupId,
    user_id: UserId,
    only_failed: bool,
) -> Result<(), Error> {
    transaction.groups.get_joined_group(group_id)?;
    match cancel_queued_grants(transaction, group_id, user_id, only_failed)? {
        true => Ok(()),
        false => Err(Error::from_unknown_id("queued addition of user", user_id)),
    }
}

/// Shows a failed removal if `user` is a member of the group and this user is its admin.
pub fn fail_restored_removal(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let view = group.get_current_view();
    let is_admin = view
        .find_member(transaction.profile.get_user_id()?)
        .is_some_and(|own| own.role == Role::Admin);
    let Some(member) = view.find_member(user).filter(|_| is_admin) else { return Ok(()) };
    let change = QueuedChange::RestoredRemoval { user, name: member.name.to_string() };
    insert_change(transaction, topic, &change, Some(RESTORED))
}

/// Puts the group's drafts after `last_position` ahead of the first queued change of one of
/// `users`. That change, and the changes and drafts behind it, keep their order.
pub fn move_drafts_ahead(
    transaction: &mut Transaction,
    topic: Topic,
    last_position: i64,
    users: &[UserId],
) -> Result<(), Error> {
    let own_user = transaction.profile.get_user_id()?;
    let has_user = |entry: &QueueEntry| match &entry.change {
        QueuedChange::Grant { contacts, .. } | QueuedChange::Readmission { contacts, .. } => {
            contacts.iter().any(|contact| users.contains(&contact.log.user_id()))
        }
        QueuedChange::Leave => users.contains(&own_user),
        QueuedChange::Rename { .. } | QueuedChange::RestoredRemoval { .. } => false,
    };
    let mut entries = list_queued_changes(transaction, topic)?.into_iter();
    let Some(first) = entries.find(|entry| entry.error.is_none() && has_user(entry)) else {
        return Ok(());
    };
    let moved =
        transaction.operations.move_drafts_to_end(topic, first.after_operation, last_position)?;
    let Some((base, offset)) = moved else { return Ok(()) };
    let update = "UPDATE queued_changes
                  SET after_operation = min(max(after_operation, ?1) + ?2, ?3)
                  WHERE topic = ?4 AND position >= ?5";
    let new_last_position = transaction.operations.get_last_operation_position()?;
    transaction.gate.execute(update, (base, offset, new_last_position, topic.0, first.position))?;
    Ok(())
}

/// Fails every queued change, which may have been cancelled or have failed since. Call it on a
/// store that was just restored.
pub fn fail_restored_grants(transaction: &mut Transaction) -> Result<(), Error> {
    let update = "UPDATE queued_changes SET error = ? WHERE error IS NULL";
    Ok(transaction.gate.execute(update, [RESTORED]).map(drop)?)
}

/// Fails the queued grant of `user` from `call_time`, which another copy of this store has
/// cancelled. The other users of that call stay queued.
pub fn receive_addition_cancellation(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
    call_time: i64,
) -> Result<(), Error> {
    let is_cancelled = |grant: QueuedGrant| grant.user == user && grant.call_time == call_time;
    fail_queued_grants(transaction, topic, WAS_CANCELLED, is_cancelled).map(drop)
}

/// Fails the queued grants of `user`, whom a sibling has removed. Returns whether it had any.
pub fn fail_removed_grants(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    fail_queued_grants(transaction, topic, REMOVED_BY_SIBLING, |grant| grant.user == user)
}

/// Fails the queued grants of users who have been excluded since the call. Returns whether there
/// were any.
pub fn fail_excluded_grants(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    fail_queued_grants(transaction, topic, EXCLUDED_MEANWHILE, |grant| {
        group.has_exclusion_outside(grant.user, grant.role, grant.heads)
    })
}

/// Makes the queued grants of `user` follow the group's current events. Call
/// [`fail_excluded_grants`] before authoring those that were requested earlier.
pub fn rebase_queued_grants(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let heads = codec::encode(&transaction.groups.get_joined_group(topic)?.list_heads());
    for mut entry in list_queued_changes(transaction, topic)? {
        if let Some((contacts, _)) = entry.change.edit_grant()
            && contacts.iter().any(|contact| contact.log.user_id() == user)
        {
            let update = "UPDATE queued_changes SET heads = ? WHERE position = ?";
            transaction.gate.execute(update, (&heads, entry.position))?;
        }
    }
    Ok(())
}

/// Fails the grants that `is_selected` returns true for, and returns whether there were any. The
/// other users of their calls stay queued.
fn fail_queued_grants(
    transaction: &mut Transaction,
    topic: Topic,
    error: &str,
    is_selected: impl Fn(QueuedGrant) -> bool,
) -> Result<bool, Error> {
    let mut has_failed = false;
    for entry in
        list_queued_changes(transaction, topic)?.into_iter().filter(|it| it.error.is_none())
    {
        let QueueEntry { position, mut change, ref heads, call_time, .. } = entry;
        let Some((contacts, role)) = change.edit_grant() else { continue };
        let selected = Vec::from_iter(contacts.extract_if(.., |contact| {
            is_selected(QueuedGrant { user: contact.log.user_id(), role, heads, call_time })
        }));
        if selected.is_empty() {
            continue;
        }
        match contacts.is_empty() {
            true => delete_queued_change(transaction, position)?,
            false => replace_change(transaction, position, &change)?,
        }
        insert_change(
            transaction,
            topic,
            &QueuedChange::Grant { contacts: selected, role },
            Some(error),
        )?;
        has_failed = true;
    }
    if has_failed {
        update_invitee_inboxes(transaction, topic)?;
    }
    Ok(has_failed)
}

pub fn list_queued_changes(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<QueueEntry>, Error> {
    let query = "SELECT position, after_operation, change, heads, error, call_time
                 FROM queued_changes WHERE topic = ? ORDER BY position";
    let rows = transaction.gate.query_all(query, [topic.0], |row| row.try_into())?;
    let parse = |row: (_, _, Vec<u8>, Vec<u8>, _, _)| {
        let (position, after_operation, change, heads, error, call_time) = row;
        let (change, heads) = (decode(&change)?, decode(&heads)?);
        Ok(QueueEntry { position, after_operation, change, heads, error, call_time })
    };
    rows.into_iter().map(parse).collect()
}

/// Returns the position of the last draft before the group's first queued change.
pub fn find_first_change_position(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Option<i64>, Error> {
    let query = "SELECT after_operation FROM queued_changes
                 WHERE topic = ? AND error IS NULL ORDER BY position";
    Ok(transaction.gate.query_optional(query, [topic.0], |row| row.get(0))?)
}

pub fn find_first_change(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Option<QueueEntry>, Error> {
    Ok(list_queued_changes(transaction, topic)?.into_iter().find(|entry| entry.error.is_none()))
}

/// Returns the group's queued or failed rename, with its position. There is at most one.
pub fn find_queued_rename(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Option<(i64, model::QueuedRename)>, Error> {
    Ok(list_queued_changes(transaction, topic)?.into_iter().find_map(|entry| match entry.change {
        QueuedChange::Rename { name } => {
            Some((entry.position, model::QueuedRename { name, error: entry.error }))
        }
        _ => None,
    }))
}

/// Deletes the group's queued or failed rename, and returns whether it had one.
pub fn cancel_queued_rename(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let Some((position, _)) = find_queued_rename(transaction, topic)? else { return Ok(false) };
    delete_queued_change(transaction, position).map(|()| true)
}

pub fn has_queued_leave(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT 1 FROM queued_changes WHERE topic = ? AND change = ? AND error IS NULL";
    Ok(transaction.gate.has_row(query, (topic.0, codec::encode(&QueuedChange::Leave)))?)
}

/// Lists each contact of the group's queued grants with its role, oldest first.
pub fn list_queued_grants(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<(Contact, Role)>, Error> {
    let mut grants = Vec::new();
    for mut entry in list_queued_changes(transaction, topic)? {
        if let Some((contacts, role)) = entry.change.edit_grant().filter(|_| entry.error.is_none())
        {
            grants.extend(contacts.drain(..).map(|contact| (contact, role)));
        }
    }
    Ok(grants)
}

/// Lowers the role in the queued grants of `user` to member, and returns whether it has any.
pub fn demote_queued_grants(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    let mut has_grant = false;
    // A split changes the positions of the later entries.
    for mut entry in list_queued_changes(transaction, topic)?.into_iter().rev() {
        let is_readmission = matches!(entry.change, QueuedChange::Readmission { .. });
        let Some((contacts, role)) = entry.change.edit_grant().filter(|_| entry.error.is_none())
        else {
            continue;
        };
        let demoted = Vec::from_iter(contacts.extract_if(.., |it| it.log.user_id() == user));
        has_grant |= !demoted.is_empty();
        if demoted.is_empty() || role == Role::Member {
            continue;
        }
        let change = match is_readmission {
            true => QueuedChange::Readmission { contacts: demoted, role: Role::Member },
            false => QueuedChange::Grant { contacts: demoted, role: Role::Member },
        };
        if contacts.is_empty() {
            replace_change(transaction, entry.position, &change)?;
        } else {
            replace_change(transaction, entry.position, &entry.change)?;
            insert_change_after(transaction, topic, entry.position, &change)?;
        }
    }
    Ok(has_grant)
}

/// Like [`update_invitee_inboxes`], for every group.
pub fn load_invitee_inboxes(transaction: &mut Transaction) -> Result<(), Error> {
    transaction.work.clear_invitee_inboxes();
    let mut topics = list_groups_with_changes(transaction)?;
    topics.extend(transaction.deferred_events.list_keyring_topics()?);
    topics.into_iter().try_for_each(|topic| update_invitee_inboxes(transaction, topic))
}

/// Call it after each change of the group's queued grants and links.
pub fn update_invitee_inboxes(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let grants = list_queued_grants(transaction, topic)?;
    let devices = grants.iter().flat_map(|(contact, _)| contact.log.iter_live_devices());
    let mut ids = transaction.deferred_events.list_keyring_devices(topic)?;
    ids.retain(|&id| transaction.profile.find_contact().is_some_and(|own| own.log.is_live(id)));
    ids.extend(devices.map(|device| device.id));
    let inboxes = BTreeSet::from_iter(ids.iter().map(|id| id.derive_inbox_topic()));
    transaction.work.set_invitee_inboxes(topic, inboxes);
    Ok(())
}

/// Deletes the group's queued and failed leaves.
pub fn cancel_queued_leaves(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let delete = "DELETE FROM queued_changes WHERE topic = ? AND change = ?";
    transaction.gate.execute(delete, (topic.0, codec::encode(&QueuedChange::Leave)))?;
    Ok(())
}

/// Marks the group's last queued change as the promotion of a leave's successor.
pub fn mark_succession(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let update = "UPDATE queued_changes SET is_succession = 1 WHERE position =
                  (SELECT max(position) FROM queued_changes WHERE topic = ? AND error IS NULL)";
    Ok(transaction.gate.execute(update, [topic.0]).map(drop)?)
}

/// Deletes the promotion that an earlier leave has queued for its successor.
pub fn cancel_succession(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    transaction
        .gate
        .execute("DELETE FROM queued_changes WHERE topic = ? AND is_succession", [topic.0])?;
    update_invitee_inboxes(transaction, topic)
}

pub fn has_queued_promotion(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    let mut grants = list_queued_grants(transaction, topic)?.into_iter();
    Ok(grants.any(|(contact, role)| role == Role::Admin && contact.log.user_id() == user))
}

/// Takes `user` out of the queued grants, or only out of the failed ones, and discards its failed
/// removal or leave. Returns whether it was in any.
pub fn cancel_queued_grants(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
    only_failed: bool,
) -> Result<bool, Error> {
    let mut has_cancelled = false;
    let is_own_discard = user == transaction.profile.get_signer()?.contact.log.user_id();
    for mut entry in list_queued_changes(transaction, topic)? {
        if matches!(entry.change, QueuedChange::RestoredRemoval { user: target, .. } if target == user)
            || (is_own_discard
                && entry.error.is_some()
                && matches!(entry.change, QueuedChange::Leave))
        {
            delete_queued_change(transaction, entry.position)?;
            has_cancelled = true;
        }
        let Some((contacts, _)) = entry.change.edit_grant() else { continue };
        let is_target = |contact: &mut Contact| contact.log.user_id() == user;
        if only_failed && entry.error.is_none() || contacts.extract_if(.., is_target).count() == 0 {
            continue;
        }
        has_cancelled = true;
        if entry.error.is_none() {
            let item =
                NoticeItem::CancelledAddition { group: topic, user, call_time: entry.call_time };
            notices::publish_cancellation(transaction, &item)?;
        }
        if contacts.is_empty() {
            delete_queued_change(transaction, entry.position)?;
        } else {
            replace_change(transaction, entry.position, &entry.change)?;
        }
    }
    if has_cancelled {
        update_invitee_inboxes(transaction, topic)?;
    }
    Ok(has_cancelled)
}

pub fn insert_change(
    transaction: &mut Transaction,
    topic: Topic,
    change: &QueuedChange,
    error: Option<&str>,
) -> Result<(), Error> {
    let heads = codec::encode(&transaction.groups.get_joined_group(topic)?.list_heads());
    let insert =
        "INSERT INTO queued_changes (topic, after_operation, change, heads, error, call_time)
                  VALUES (?, ?, ?, ?, ?, ?)";
    let after_operation = transaction.operations.find_last_draft_position(topic)?.unwrap_or(0);
    let now = (transaction.environment.clock)().duration_since(UNIX_EPOCH).unwrap_or_default();
    let call_time = now.as_nanos() as i64;
    transaction.gate.execute(
        insert,
        (topic.0, after_operation, codec::encode(change), heads, error, call_time),
    )?;
    Ok(())
}

/// Inserts `change` as a part of the call at `position`, ahead of the group's later changes.
fn insert_change_after(
    transaction: &Transaction,
    topic: Topic,
    position: i64,
    change: &QueuedChange,
) -> Result<(), Error> {
    let query = "SELECT position FROM queued_changes WHERE topic = ? AND position > ? ORDER BY 1";
    let later_positions: Vec<i64> =
        transaction.gate.query_all(query, (topic.0, position), |row| row.get(0))?;
    let insert = "INSERT INTO queued_changes (topic, after_operation, change, heads, call_time)
                  SELECT topic, after_operation, ?, heads, call_time
                  FROM queued_changes WHERE position = ?";
    transaction.gate.execute(insert, (codec::encode(change), position))?;
    for later_position in later_positions {
        let update = "UPDATE queued_changes
                      SET position = (SELECT max(position) + 1 FROM queued_changes)
                      WHERE position = ?";
        transaction.gate.execute(update, [later_position])?;
    }
    Ok(())
}

fn replace_change(
    transaction: &Transaction,
    position: i64,
    change: &QueuedChange,
) -> Result<(), Error> {
    let update = "UPDATE queued_changes SET change = ? WHERE position = ?";
    let row_count = transaction.gate.execute(update, (codec::encode(change), position))?;
    debug_assert_eq!(row_count, 1, "no change is queued at position {position}");
    Ok(())
}

pub fn fail_change(transaction: &Transaction, position: i64, error: &str) -> Result<(), Error> {
    let update = "UPDATE queued_changes SET error = ? WHERE position = ?";
    Ok(transaction.gate.execute(update, (error, position)).map(drop)?)
}

pub fn delete_queued_change(transaction: &Transaction, position: i64) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM queued_changes WHERE position = ?", [position])?;
    Ok(())
}

pub fn count_queued_changes(transaction: &Transaction) -> Result<u64, Error> {
    let query = "SELECT count(*) FROM queued_changes WHERE error IS NULL";
    Ok(transaction.gate.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
}

pub fn count_failed_changes(transaction: &Transaction, topic: Topic) -> Result<u64, Error> {
    let query = "SELECT count(*) FROM queued_changes WHERE topic = ? AND error IS NOT NULL";
    Ok(transaction.gate.query_optional(query, [topic.0], |row| row.get(0))?.unwrap_or(0))
}

pub fn has_outbox_entries(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT 1 FROM queued_changes WHERE topic = ? AND error IS NULL";
    Ok(transaction.operations.has_drafts(topic)? || transaction.gate.has_row(query, [topic.0])?)
}

/// Lists the groups with a queued change.
pub fn list_groups_with_changes(transaction: &Transaction) -> Result<BTreeSet<Topic>, Error> {
    let query = "SELECT topic FROM queued_changes WHERE error IS NULL";
    Ok(BTreeSet::from_iter(transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?))
}

/// Fails the group's queued changes, except for a leave if `can_leave` is true.
pub fn fail_group_changes(
    transaction: &Transaction,
    topic: Topic,
    cause: &str,
    can_leave: bool,
) -> Result<(), Error> {
    let update = "UPDATE queued_changes SET error = ?1 WHERE topic = ?2 AND error IS NULL
                  AND NOT (change = ?3 AND ?4)";
    transaction
        .gate
        .execute(update, (cause, topic.0, codec::encode(&QueuedChange::Leave), can_leave))?;
    Ok(())
}
