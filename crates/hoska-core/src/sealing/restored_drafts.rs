//! The drafts in a restored or copied store, which the original may have sent or cancelled since.
//! See `journal/bugs/restore-sends-a-cancelled-draft.md`.
//!
//! None of them is ever sealed, and later sends never wait for them. Each is completed by its
//! message if that arrives. The others fail once their group is synced,
//! and keep their content for the user.
//!
//! A store that a snapshot has rolled back looks like a restarted one. A cancellation therefore leaves
//! a notice in the device's own inbox, which is synced before a draft is sealed.

use std::time::Duration;

use hoska_group::{Content, Message, NoticeItem, seal_notice};
use hoska_wire::{Envelope, Topic, codec};

use crate::messages::stored::StoredMessage;
use crate::outbox::draft::Draft;
use crate::sealing::draft_identity::DraftIdentity;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_store::reserve::Priority;

/// Relays confirm no history while two of them are down.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the device reports a rollback. It is a past event, which no call can undo.
const ROLLBACK_WARNING_SECONDS: u64 = 7 * 24 * 3600;
const WAS_ROLLED_BACK: &str = "this device was rolled back to a snapshot or copied from a disk \
    image, so it may have sent messages or added members that you had cancelled; check its recent \
    messages and the members of its groups";
const IS_NOT_SENT_AGAIN: &str = "send it again if the group should still get it";
const IS_DOWNLOADING: &str = "its message has arrived, and it becomes saved once this device has \
    downloaded the file; send it again only if that download cannot finish";
pub(crate) const WAS_CANCELLED: &str = "another copy of this device's store has cancelled it";
const HAS_RESTORED_DRAFTS: &str = "the group has queued messages from a backup or a copy, which \
    cannot be sent after a leave; send them again or cancel them, and then leave";

impl Transaction<'_> {
    /// Takes the queued drafts out of their outboxes, and fails the changes that wait for them.
    /// Call it on a store that was just restored.
    pub fn record_restored_drafts(&mut self) -> Result<(), Error> {
        self.operations.mark_drafts_restored()?;
        let update = "UPDATE queued_changes SET error = ? WHERE error IS NULL AND topic = ?";
        for topic in self.operations.list_restored_topics()? {
            self.gate.execute(update, (HAS_RESTORED_DRAFTS, topic.0))?;
        }
        Ok(())
    }

    /// Counts the group's restored drafts, additions and removals that await the user's decision.
    pub fn count_restored_requests(&mut self, topic: Topic) -> Result<u64, Error> {
        Ok(self.operations.count_restored_drafts(topic)? + self.count_restored_changes(topic)?)
    }

    /// Fails if a leave would overtake a restored draft that is still shown as queued.
    pub(crate) fn check_no_restored_drafts(&self, topic: Topic) -> Result<(), Error> {
        match self.operations.has_restored_drafts(topic)? {
            true => Err(Error::NotPermitted(HAS_RESTORED_DRAFTS.into())),
            false => Ok(()),
        }
    }

    /// Handles an authentic `message` of this device that another copy of its store has sealed.
    pub fn receive_own_message(&mut self, topic: Topic, message: &Message) -> Result<(), Error> {
        // A disk image looks like its original, which a reset here would keep.
        let now = self.memory.environment.get_unix_seconds();
        self.gate.execute("INSERT OR IGNORE INTO restorations VALUES (1, ?)", [now])?;
        let Some(id) = message.operation_id else { return Ok(()) };
        let Some((position, draft)) = self.operations.find_draft_of_message(topic, id)? else {
            return Ok(());
        };
        self.adopt_sent_draft(topic, position, id, &draft).map(drop)
    }

    /// Returns a warning if [`Self::receive_own_message`] has recently revealed a rollback or a disk image.
    pub(crate) fn describe_rollback(&self) -> Result<Option<String>, Error> {
        let query = "SELECT 1 FROM restorations WHERE abs(detection_seconds - ?) < ?";
        let parameters = (self.memory.environment.get_unix_seconds(), ROLLBACK_WARNING_SECONDS);
        Ok(self.gate.has_row(query, parameters)?.then(|| WAS_ROLLED_BACK.to_owned()))
    }

    /// Deletes the unsealed operation `id`, whose content is `draft`, and tells earlier states of
    /// this store if they would seal it.
    pub fn cancel_draft(&mut self, id: OperationId, draft: &Draft) -> Result<(), Error> {
        // Cancelling is how the user of a full device frees the space of drafts.
        self.priority = Priority::Deletion;
        self.memory.has_erased_secret = true;
        if !self.operations.delete_operation(id)? {
            return Ok(());
        }
        self.publish_cancellation(&NoticeItem::CancelledDraft { id, hash: hash_draft(draft) })
    }

    /// Queues `item` for this device's own inbox. It does not count as an unsaved event.
    pub(crate) fn publish_cancellation(&mut self, item: &NoticeItem) -> Result<(), Error> {
        // The marker follows this count, and reveals earlier files without a connection.
        self.gate.execute("UPDATE store_file SET open_count = open_count + 1", [])?;
        let (secrets, rng) = (&self.memory.secrets, &mut self.memory.environment.rng);
        let envelope = seal_notice(secrets, &secrets.public_keys(), &item.to_notice(), rng)?;
        self.uploads.queue_lost_upload(&envelope)?;
        self.store_own_notice(&envelope)
    }

    /// Fails the draft that another copy of this store has cancelled. `hash` tells it from a later
    /// draft with the same idempotency key.
    pub fn receive_draft_cancellation(
        &mut self,
        id: OperationId,
        hash: [u8; 32],
    ) -> Result<(), Error> {
        if self.operations.find_draft(id)?.is_some_and(|draft| hash_draft(&draft) == hash) {
            self.operations.fail_permanently(id, WAS_CANCELLED)?;
        }
        Ok(())
    }

    /// Fails the group's restored drafts once relays have confirmed its history, so that no draft
    /// is reported as failed just before its message arrives, or after [`HISTORY_TIMEOUT`].
    pub(crate) fn review_restored_drafts(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.operations.is_restored_outbox(topic)? {
            return Ok(());
        }
        if !self.memory.is_synced(topic) {
            return Ok(());
        }
        let now = self.memory.sync_clock.get_time();
        let deadline =
            *self.memory.restored_draft_deadlines.entry(topic).or_insert(now + HISTORY_TIMEOUT);
        if !self.memory.confirmed_topics.contains(&topic) && now < deadline {
            self.memory.groups_awaiting_history.insert(topic);
            self.limit_work_delay(deadline - now);
            return Ok(());
        }
        // Store versions 2 and 3 applied a message without completing its draft.
        let rows = self.operations.list_restored_drafts(topic)?;
        for (position, message_id, id) in rows {
            let (_, draft) = self.operations.get_draft(id)?;
            self.adopt_sent_draft(topic, position, message_id, &draft)?;
        }
        self.operations.fail_restored_drafts(topic, IS_NOT_SENT_AGAIN)
    }

    /// Completes the operation at `position` with this device's applied message of its `draft`, in
    /// which the operation ID is `id`. Returns false if there is none.
    pub(crate) fn adopt_sent_draft(
        &mut self,
        topic: Topic,
        position: i64,
        id: OperationId,
        draft: &Draft,
    ) -> Result<bool, Error> {
        let copies = self.list_sent_copies(topic, id, draft)?;
        for copy in &copies {
            // The original may have been lost before it had uploaded the chunks.
            let chunks = self.seal_chunks(&copy.key, Some(id), draft)?;
            if let Content::Attachment(manifest) = &copy.body.content
                && !chunks.iter().map(Envelope::id).eq(manifest.chunks.iter().copied())
            {
                continue;
            }
            self.operations.record_sealed_operation(position, copy.envelope.id())?;
            for chunk in &chunks {
                self.submit_message(&copy.key, position, chunk)?;
            }
            // Only receipts make an operation saved.
            self.uploads.queue_own_upload(&copy.envelope, Some(position))?;
            return Ok(true);
        }
        Ok(!copies.is_empty()
            && self.operations.is_restored_draft(position)?
            && self.adopt_sent_file(position, draft, &copies)?)
    }

    /// Continues [`Self::adopt_sent_file`] after chunks of this device have arrived in `topic`.
    pub fn adopt_downloaded_files(&mut self, topic: Topic) -> Result<(), Error> {
        let rows = self.operations.list_failed_drafts(topic, IS_DOWNLOADING)?;
        for (position, message_id, id) in rows {
            let (_, draft) = self.operations.get_draft(id)?;
            let copies = self.list_sent_copies(topic, message_id, &draft)?;
            self.adopt_sent_file(position, &draft, &copies)?;
        }
        Ok(())
    }

    /// Completes the restored operation at `position` with the one of `copies` that has the file of
    /// `draft`, or else fails it. The chunks of store versions before 4 have random nonces, so they
    /// must be downloaded to be compared.
    fn adopt_sent_file(
        &mut self,
        position: i64,
        draft: &Draft,
        copies: &[StoredMessage],
    ) -> Result<bool, Error> {
        let Some(file) = &draft.file else { return Ok(false) };
        let mut cause = IS_NOT_SENT_AGAIN;
        for StoredMessage { envelope, body, .. } in copies {
            let Content::Attachment(manifest) = &body.content else { continue };
            let result =
                self.compare_attachment(envelope.topic(), envelope.id(), manifest, &file.bytes);
            match self.skip_damaged(result)?.flatten() {
                None => cause = IS_DOWNLOADING,
                Some(false) => {}
                Some(true) => {
                    self.operations.record_sealed_operation(position, envelope.id())?;
                    for &chunk_id in &manifest.chunks {
                        let chunk = self.records.find_envelope(chunk_id)?;
                        let chunk = chunk.ok_or(Error::DamagedEvent(chunk_id))?;
                        self.uploads.queue_own_upload(&chunk, Some(position))?;
                    }
                    self.uploads.queue_own_upload(envelope, Some(position))?;
                    return Ok(true);
                }
            }
        }
        self.operations.fail_restored_draft(position, cause)?;
        Ok(false)
    }

    /// Lists this device's applied messages of `draft`, in which the operation ID is `id`.
    fn list_sent_copies(
        &mut self,
        topic: Topic,
        id: OperationId,
        draft: &Draft,
    ) -> Result<Vec<StoredMessage>, Error> {
        let identity = DraftIdentity {
            topic,
            author: self.get_signer()?.as_local().to_author(),
            operation_id: id,
            class: draft.class,
            parent: draft.get_parent(),
            content: &draft.to_content(Vec::new()),
        };
        self.list_copies(&identity)
    }
}

fn hash_draft(draft: &Draft) -> [u8; 32] {
    blake3::hash(&codec::encode(draft)).into()
}
