//! A leaver can be the last device that opens two concurrent branches, such as that of its own leave
//! and that of a joiner. It can no longer rotate, so it syncs once more and shares their control keys.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_group::{Group, KeyView, SyncProgress};
use hoska_wire::Topic;

use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Records that this device has authored a leave.
    pub(crate) fn track_leave(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate.execute("INSERT OR IGNORE INTO unsynced_leaves VALUES (?)", [topic.0])?;
        self.memory.changes.has_new_interests = true;
        self.share_head_keys(topic)
    }

    /// Once a group that this device has left is synced, sends each live device the keys of the
    /// heads that have no wrap for it.
    pub(crate) fn share_head_keys(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.gate.has_row("SELECT 1 FROM unsynced_leaves WHERE topic = ?", [topic.0])? {
            return Ok(());
        }
        if self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly
            || !self.memory.is_synced(topic)
        {
            // This makes the group work again at the next connection.
            self.limit_work_delay(Duration::ZERO);
            return Ok(());
        }
        self.gate.execute("DELETE FROM unsynced_leaves WHERE topic = ?", [topic.0])?;
        self.memory.changes.has_new_interests = true;
        let group = self.groups.get_joined_group(topic)?;
        let views = self.list_head_key_views(&group)?;
        for entry in group.get_current_view().iter_roster() {
            let missing = views.iter().filter(|key| key.view.find_index(entry.author).is_none());
            let key_ids = Vec::from_iter(missing.map(|key| key.id));
            if !key_ids.is_empty() {
                self.share_keys(&group, entry.author, &key_ids)?;
            }
        }
        Ok(())
    }

    /// Lists the keys that open the heads of `group`, and so all its control events.
    pub fn list_head_key_views(&mut self, group: &Group) -> Result<Vec<KeyView>, Error> {
        let mut key_ids = BTreeSet::new();
        for id in group.list_heads() {
            let head = self.records.find_envelope(id)?;
            key_ids.insert(head.and_then(|head| head.header().key_id()).unwrap_or(id));
        }
        Ok(key_ids.into_iter().filter_map(|id| group.get_key_view(id)).collect())
    }
}
