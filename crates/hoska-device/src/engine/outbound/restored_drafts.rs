//! The drafts in a backup, which the device may have sent after that backup was made.
//!
//! Older members hide a second copy, but whoever has joined since would read it.

use const_format::formatcp;
use hoska_group::SyncProgress;
use hoska_wire::Topic;

use crate::Error;
use crate::engine::store::operations::IS_QUEUED;
use crate::engine::store::records::parse_envelope;
use crate::engine::transaction::Transaction;
use crate::model::OperationId;

impl Transaction<'_> {
    /// Records the groups that have drafts. Call it on a store that was just restored.
    pub fn record_restored_drafts(&mut self) -> Result<(), Error> {
        let query = formatcp!("SELECT DISTINCT topic FROM operations WHERE {IS_QUEUED}");
        for topic in self.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
            let change_count = self.get_joined_group(topic)?.count_changes();
            let insert = "INSERT OR IGNORE INTO restored_outboxes VALUES (?, ?)";
            self.gate.execute(insert, (topic.0, change_count))?;
        }
        Ok(())
    }

    /// Returns true if the membership has changed since a restore, and the group's messages, which
    /// show what was sent already, are still being downloaded.
    pub(super) fn awaits_sent_drafts(&mut self, topic: Topic) -> Result<bool, Error> {
        if self.memory.get_sync_progress(topic) != SyncProgress::Control {
            return Ok(false);
        }
        let query = "SELECT change_count FROM restored_outboxes WHERE topic = ?";
        match self.gate.query_optional(query, [topic.0], |row| row.get::<_, usize>(0))? {
            Some(count) => Ok(self.get_joined_group(topic)?.count_changes() > count),
            None => Ok(false),
        }
    }

    pub(super) fn forget_restored_drafts(&mut self, topic: Topic) -> Result<(), Error> {
        self.gate.execute("DELETE FROM restored_outboxes WHERE topic = ?", [topic.0])?;
        Ok(())
    }

    /// Completes the operation `id` at `position` with this device's applied message that has its
    /// ID. Returns false if there is none.
    pub(super) fn adopt_sent_draft(
        &mut self,
        topic: Topic,
        position: i64,
        id: OperationId,
    ) -> Result<bool, Error> {
        let author = self.get_signer()?.as_local().to_author();
        let sequence = self.find_shown_copy(topic, author, id)?;
        let Some(entry) = sequence.map(|it| self.gate.get_entry(it)).transpose()?.flatten() else {
            return Ok(false);
        };
        let envelope = parse_envelope(entry.id, entry.payload)?;
        if envelope.is_pruned() {
            return Ok(false);
        }
        // Only receipts make an operation saved.
        self.queue_own_upload(&envelope, Some(position))?;
        self.record_sealed_operation(position, entry.id)?;
        Ok(true)
    }
}
