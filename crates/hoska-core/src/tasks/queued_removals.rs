//! The removals and demotions that `membership/removals.rs` repeats after a sync.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_group::{DeviceId, UserLog};
use hoska_wire::{EventId, Topic};

use crate::tasks::rounds;
use crate::transaction::Transaction;

pub fn is_removal_queued(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    let query = "SELECT 1 FROM queued_removals WHERE topic = ? AND user = ? AND NOT is_done";
    Ok(transaction.gate.has_row(query, (topic.0, user.0))?)
}

/// Returns true if the removals of `user` were queued before a restore.
pub fn is_restored_removal(transaction: &Transaction, user: UserId) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM restored_removals WHERE user = ?", [user.0])?)
}

pub fn queue_batched_removal(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    transaction
        .gate
        .execute("REPLACE INTO queued_removals VALUES (?, ?, 0, 0)", (topic.0, user.0))?;
    Ok(())
}

/// Collects the users who were removed while only a queued addition had them.
pub fn collect_removed_invitees(
    transaction: &Transaction,
    topic: GroupId,
) -> Result<BTreeSet<UserId>, Error> {
    let query = "SELECT user FROM removed_invitees WHERE topic = ?";
    Ok(BTreeSet::from_iter(
        transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?,
    ))
}

pub fn record_removed_invitee(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let insert = "INSERT OR IGNORE INTO removed_invitees VALUES (?, ?)";
    Ok(transaction.gate.execute(insert, (topic.0, user.0)).map(drop)?)
}

/// Records a sealed grant of `user` whose last event is `head`.
pub fn record_own_grant(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
    head: EventId,
) -> Result<(), Error> {
    let replace = "REPLACE INTO own_grants VALUES (?, ?, ?, 0)";
    Ok(transaction.gate.execute(replace, (user.0, topic.0, head.0)).map(drop)?)
}

/// Records the siblings that `log` has excluded since `previous`, if this device has unsaved grants.
pub fn track_former_siblings(
    transaction: &mut Transaction,
    previous: &UserLog,
    log: &UserLog,
) -> Result<(), Error> {
    let has_unsaved_grants = transaction.gate.has_row("SELECT 1 FROM unsaved_grants", [])?
        || transaction.deferred_events.has_any_withheld_invitation()?;
    let new_devices = log.devices().iter().filter(|it| previous.find_device(it.id).is_none());
    for device in previous.iter_live_devices().chain(new_devices) {
        if !log.is_live(device.id) && has_unsaved_grants {
            let insert = "INSERT OR IGNORE INTO unsynced_former_siblings VALUES (?)";
            transaction.gate.execute(insert, [device.id.0])?;
            transaction.work.add_group(transaction.profile.get_inbox());
        }
    }
    Ok(())
}

/// Call it when a demotion has only changed a queued grant. Another admin may have promoted `user`.
pub fn queue_demotion(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    if rounds::uses_relays(transaction)? && transaction.groups.is_live_in(topic)? {
        let insert = "INSERT OR IGNORE INTO queued_demotions VALUES (?, ?)";
        transaction.gate.execute(insert, (topic.0, user.0))?;
        rounds::request_fresh_sync(transaction, topic);
    }
    Ok(())
}

pub fn cancel_queued_demotion(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let delete = "DELETE FROM queued_demotions WHERE topic = ? AND user = ?";
    Ok(transaction.gate.execute(delete, (topic.0, user.0)).map(drop)?)
}

/// Returns true if the group has a queued removal or demotion.
pub fn has_queued_removals(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT 1 FROM queued_removals WHERE topic = ?1 AND NOT is_done
                 UNION ALL SELECT 1 FROM own_grants WHERE topic = ?1 AND is_removed
                 UNION ALL SELECT 1 FROM queued_demotions WHERE topic = ?1";
    Ok(transaction.gate.has_row(query, [topic.0])?)
}

/// Makes the pending removals fail in each group that a sync shows to have their user. The original
/// may have finished them, and added the user again. Call it on a store that was just restored.
pub fn record_restored_removals(transaction: &mut Transaction) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM queued_demotions", [])?;
    let insert = "INSERT OR IGNORE INTO restored_removals SELECT user FROM queued_removals WHERE NOT is_done";
    Ok(transaction.gate.execute(insert, []).map(drop)?)
}

/// Lists the members whose stored removals can be sealed now. No permit is given while there is one.
pub fn list_batched_removals(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<UserId>, Error> {
    let query = "SELECT user FROM queued_removals WHERE topic = ? AND NOT is_done
                 AND user NOT IN (SELECT user FROM restored_removals)";
    let mut users = transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?;
    if users.is_empty() || !transaction.groups.is_live_in(topic)? {
        return Ok(Vec::new());
    }
    let (group, own_user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    // Another admin may have promoted or dropped the user since the call.
    let is_granted = |user| {
        group.get_current_view().find_member(user).is_some()
            || group.find_dropped_user(user).is_some()
    };
    users.retain(|&user| {
        is_granted(user) && group.is_admin(own_user) && group.can_remove(own_user, user)
    });
    Ok(users)
}

/// Call it when this device seals a grant of `user`, which is then the later call.
pub fn cancel_queued_removal(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    // The row of the inbox would otherwise extend the removal to a group that has no row yet.
    let upsert = "INSERT INTO queued_removals SELECT ?1, ?2, 1, 0
                  WHERE EXISTS (SELECT 1 FROM queued_removals WHERE user = ?2 AND NOT is_done)
                  ON CONFLICT DO UPDATE SET is_done = 1";
    Ok(transaction.gate.execute(upsert, (topic.0, user.0)).map(drop)?)
}

/// Call it when this user's membership has ended, so that they do not run in a later one.
pub fn cancel_queued_removals(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM queued_demotions WHERE topic = ?", [topic.0])?;
    transaction.gate.execute("DELETE FROM own_grants WHERE topic = ? AND is_removed", [topic.0])?;
    let delete = "DELETE FROM queued_removals WHERE topic = ? AND NOT is_done";
    Ok(transaction.gate.execute(delete, [topic.0]).map(drop)?)
}

pub fn queue_removal(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    insert_queued_removal(transaction, topic, user)?;
    if topic == transaction.profile.get_inbox() || transaction.groups.is_live_in(topic)? {
        rounds::request_fresh_sync(transaction, topic);
    }
    Ok(())
}

fn insert_queued_removal(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let insert = "INSERT OR IGNORE INTO queued_removals VALUES (?, ?, 0, 0)";
    transaction.gate.execute(insert, (topic.0, user.0))?;
    if transaction.groups.is_live_in(topic)? {
        transaction.work.add_group(topic);
    }
    Ok(())
}

/// Lists the groups that have this device, or may admit it.
pub fn list_followed_groups(transaction: &Transaction) -> Result<Vec<Topic>, Error> {
    let mut topics = transaction.groups.list_topics(|row| row.is_live() || row.is_pending)?;
    topics.extend(transaction.invitations.list_topics()?);
    topics.sort_unstable();
    topics.dedup();
    Ok(topics)
}

/// Deletes the removals of `user_id` from all groups, finished or not.
pub fn forget_user_removals(transaction: &Transaction, user_id: UserId) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM queued_removals WHERE user = ?", [user_id.0])?;
    transaction.gate.execute("DELETE FROM restored_removals WHERE user = ?", [user_id.0])?;
    Ok(())
}

/// Lists the groups in which a queued removal of `user_id` was sealed.
pub fn list_removing_groups(
    transaction: &Transaction,
    user_id: UserId,
) -> Result<Vec<Topic>, Error> {
    let query = "SELECT topic FROM queued_removals WHERE user = ? AND has_removed";
    Ok(transaction.gate.query_all(query, [user_id.0], |row| row.get(0).map(Topic))?)
}

/// Like [`queue_removal`], in place of the group's earlier removal of `user`.
pub fn replace_removal(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let delete = "DELETE FROM queued_removals WHERE topic = ? AND user = ?";
    transaction.gate.execute(delete, (topic.0, user.0))?;
    let delete = "DELETE FROM restored_removals WHERE user = ?1
                      AND user NOT IN (SELECT user FROM queued_removals WHERE NOT is_done)";
    transaction.gate.execute(delete, [user.0])?;
    queue_removal(transaction, topic, user)?;
    Ok(())
}

/// Returns true if [`track_former_siblings`] has recorded `device` since the last sync.
pub fn is_former_sibling(transaction: &Transaction, device: DeviceId) -> Result<bool, Error> {
    let query = "SELECT 1 FROM unsynced_former_siblings WHERE device = ?";
    Ok(transaction.gate.has_row(query, [device.0])?)
}

/// Lists the groups in which this device has granted `user`, and whether that is unsaved.
pub fn list_own_grants(
    transaction: &Transaction,
    user: UserId,
) -> Result<Vec<(Topic, bool)>, Error> {
    let query = "SELECT topic, topic IN (SELECT topic FROM unsaved_grants WHERE user = ?1)
                 FROM own_grants WHERE user = ?1";
    Ok(transaction.gate.query_all(query, [user.0], |row| Ok((Topic(row.get(0)?), row.get(1)?)))?)
}

/// Queues the removal that a sibling's removal of `user` calls for.
pub fn mark_grant_removed(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let update = "UPDATE own_grants SET is_removed = 1 WHERE user = ? AND topic = ?";
    transaction.gate.execute(update, (user.0, topic.0))?;
    Ok(())
}

/// Lists the user and the last event of each grant that [`mark_grant_removed`] has marked.
pub fn list_removed_grants(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<(UserId, EventId)>, Error> {
    let query = "SELECT user, head FROM own_grants WHERE topic = ? AND is_removed";
    Ok(transaction
        .gate
        .query_all(query, [topic.0], |row| Ok((UserId(row.get(0)?), EventId(row.get(1)?))))?)
}

pub fn delete_own_grant(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let delete = "DELETE FROM own_grants WHERE user = ? AND topic = ?";
    transaction.gate.execute(delete, (user.0, topic.0))?;
    Ok(())
}

pub fn list_queued_demotions(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<UserId>, Error> {
    let query = "SELECT user FROM queued_demotions WHERE topic = ?";
    Ok(transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?)
}

pub fn list_queued_removals(transaction: &Transaction, topic: Topic) -> Result<Vec<UserId>, Error> {
    let query = "SELECT user FROM queued_removals WHERE topic = ? AND NOT is_done";
    Ok(transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?)
}

pub fn record_sealed_removal(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let replace = "REPLACE INTO queued_removals VALUES (?, ?, 1, 1)";
    transaction.gate.execute(replace, (topic.0, user.0))?;
    Ok(())
}

/// Queues the removals that have waited for a sync of `inbox` in each followed group.
pub fn distribute_inbox_removals(transaction: &mut Transaction, inbox: Topic) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM unsynced_former_siblings", [])?;
    let delete = "DELETE FROM queued_removals WHERE topic = ? RETURNING user";
    for user in transaction.gate.query_all(delete, [inbox.0], |row| row.get(0).map(UserId))? {
        for topic in list_followed_groups(transaction)? {
            insert_queued_removal(transaction, topic, user)?;
        }
    }
    Ok(())
}

/// Lists the topics for which [`has_queued_removals`] is true.
pub fn list_groups_with_removals(transaction: &Transaction) -> Result<BTreeSet<Topic>, Error> {
    let query = "SELECT topic FROM queued_removals WHERE NOT is_done
         UNION SELECT topic FROM own_grants WHERE is_removed UNION SELECT topic FROM queued_demotions";
    Ok(BTreeSet::from_iter(transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?))
}

pub fn has_former_siblings(transaction: &Transaction) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM unsynced_former_siblings", [])?)
}
