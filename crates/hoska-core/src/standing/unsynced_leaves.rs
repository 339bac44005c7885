//! A leaver can be the last device that opens two concurrent branches, such as that of its own leave
//! and that of a joiner. It can no longer rotate, so it syncs once more and shares their control keys.

use std::time::Duration;

use hoska_base::Error;
use hoska_group::SyncProgress;
use hoska_wire::Topic;

use crate::members;
use crate::permits::key_shares;
use crate::transaction::Transaction;

/// Records that this device has authored a leave.
pub fn track_leave(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("INSERT OR IGNORE INTO unsynced_leaves VALUES (?)", [topic.0])?;
    transaction.changes.has_new_interests = true;
    share_head_keys(transaction, topic)
}

/// Once a group that this device has left is synced, sends each live device the keys of the
/// heads that have no wrap for it.
pub fn share_head_keys(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !has_unsynced_leave(transaction, topic)? {
        return Ok(());
    }
    if transaction.freshness.get_sync_progress(topic) == SyncProgress::FilesOnly
        || !transaction.freshness.is_synced(topic)
    {
        // This makes the group work again at the next connection.
        transaction.work.limit_work_delay(Duration::ZERO);
        return Ok(());
    }
    transaction.gate.execute("DELETE FROM unsynced_leaves WHERE topic = ?", [topic.0])?;
    transaction.changes.has_new_interests = true;
    let group = transaction.groups.get_joined_group(topic)?;
    let views = members::list_head_key_views(transaction, &group)?;
    for entry in group.get_current_view().iter_roster() {
        let missing = views.iter().filter(|key| key.view.find_index(entry.author).is_none());
        let key_ids = Vec::from_iter(missing.map(|key| key.id));
        if !key_ids.is_empty() {
            key_shares::share_keys(transaction, &group, entry.author, &key_ids)?;
        }
    }
    Ok(())
}

pub fn has_unsynced_leave(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM unsynced_leaves WHERE topic = ?", [topic.0])?)
}

pub fn list_groups_with_leaves(transaction: &Transaction) -> Result<Vec<Topic>, Error> {
    let query = "SELECT topic FROM unsynced_leaves";
    Ok(transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?)
}
