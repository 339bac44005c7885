//! The drafts in a backup, which the device may have sent after that backup was made.
//!
//! Older members hide a second copy, but whoever has joined since would read it.

use const_format::formatcp;
use hoska_group::{Content, SyncProgress};
use hoska_wire::{Envelope, Topic};

use super::Draft;
use crate::Error;
use crate::engine::store::draft_identity::DraftIdentity;
use crate::engine::store::operations::IS_QUEUED;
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

    /// Completes the operation at `position` with this device's applied message of its `draft`, in
    /// which the operation ID is `id`. Returns false if there is none.
    pub(super) fn adopt_sent_draft(
        &mut self,
        topic: Topic,
        position: i64,
        id: OperationId,
        draft: &Draft,
    ) -> Result<bool, Error> {
        let identity = DraftIdentity {
            topic,
            author: self.get_signer()?.as_local().to_author(),
            operation_id: id,
            class: draft.class,
            parent: draft.get_parent(),
            content: &draft.to_content(Vec::new()),
        };
        for copy in self.list_copies(&identity)? {
            // The original may have been lost before it had uploaded the chunks.
            let chunks = self.seal_chunks(&copy.key, Some(id), draft)?;
            if let Content::Attachment(manifest) = &copy.body.content
                && !chunks.iter().map(Envelope::id).eq(manifest.chunks.iter().copied())
            {
                continue;
            }
            self.record_sealed_operation(position, copy.envelope.id())?;
            for chunk in &chunks {
                self.submit_message(&copy.key, position, chunk)?;
            }
            // Only receipts make an operation saved.
            self.queue_own_upload(&copy.envelope, Some(position))?;
            return Ok(true);
        }
        Ok(false)
    }
}
