//! An export can seal a leave under a key that those who have joined since cannot open. They would go
//! on sealing for the leaver, who can no longer rotate. So it syncs once more, and shares that key.

use std::time::Duration;

use hoska_group::{Notice, SharedKey, SyncProgress};
use hoska_wire::{EventId, Topic};

use crate::Error;
use crate::engine::transaction::Transaction;

impl Transaction<'_> {
    /// Records the leave that this device has authored after `previous_heads`, unless it is synced.
    pub(super) fn track_leave(
        &mut self,
        topic: Topic,
        previous_heads: &[EventId],
    ) -> Result<(), Error> {
        if self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly {
            return Ok(());
        }
        let heads = self.get_joined_group(topic)?.list_heads();
        for id in heads.into_iter().filter(|id| !previous_heads.contains(id)) {
            if let Some(key_id) = self.find_envelope(id)?.and_then(|leave| leave.header().key_id())
            {
                self.gate
                    .execute("REPLACE INTO unsynced_leaves VALUES (?, ?)", (topic.0, key_id.0))?;
                self.memory.changes.has_new_interests = true;
                self.limit_work_delay(Duration::ZERO);
            }
        }
        Ok(())
    }

    /// Once the group is synced, sends the leave's control key to each live device that no key gives it.
    pub(super) fn share_leave_key(&mut self, topic: Topic) -> Result<(), Error> {
        let query = "SELECT key_id FROM unsynced_leaves WHERE topic = ?";
        let key_id = self.gate.query_optional(query, [topic.0], |row| row.get(0).map(EventId))?;
        let Some(key_id) = key_id else { return Ok(()) };
        if self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly {
            // An export or a LAN peer has started this work, so the next connection must repeat it.
            self.limit_work_delay(Duration::ZERO);
            return Ok(());
        }
        self.gate.execute("DELETE FROM unsynced_leaves WHERE topic = ?", [topic.0])?;
        self.memory.changes.has_new_interests = true;
        let group = self.get_joined_group(topic)?;
        let mut recipients = Vec::from_iter(group.get_current_view().iter_roster());
        let later_ids = group.list_keys().into_iter().filter(|&id| group.follows(id, key_id));
        for key in later_ids.chain([key_id]).filter_map(|id| group.get_key_view(id)) {
            recipients.retain(|entry| key.view.find_index(entry.author).is_none());
        }
        let key = group.get_control_key(key_id).cloned().map(SharedKey::Control);
        let keys = Vec::from_iter(key.map(|key| (key_id, key)));
        let notice = Notice::KeyShare { group: topic, keys };
        for entry in recipients {
            let log = self.find_known_log(entry.author.user)?;
            if log.is_none_or(|log| group.is_live_with_log(entry.author, &log)) {
                self.send_notice(&entry.keys, &notice)?;
            }
        }
        Ok(())
    }
}
