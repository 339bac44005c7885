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

use const_format::formatcp;
use hoska_group::{Content, Message, NoticeItem, seal_notice};
use hoska_wire::{Envelope, Topic, codec};

use crate::messages::stored::StoredMessage;
use crate::outbox::draft_identity::DraftIdentity;
use crate::outbox::drafts::Draft;
use crate::outbox::operation_states::{
    FAILED, IS_QUEUED, IS_RESTORED, IS_UNSAVED, QUEUED, RESTORED,
};
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_store::decode;
use hoska_store::reserve::Priority;

/// Relays confirm no history while two of them are down.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);
/// How long the device reports a rollback. It is a past event, which no call can undo.
const ROLLBACK_WARNING_SECONDS: u64 = 7 * 24 * 3600;
const WAS_ROLLED_BACK: &str = "this device was rolled back to a snapshot or copied from a disk \
    image, so it may have sent messages or added members that you had cancelled; check its recent \
    messages and the members of its groups";
const MAY_BE_SENT: &str =
    "it is from a backup or a copy, and may have been sent or cancelled since";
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
        let insert = formatcp!(
            "INSERT OR IGNORE INTO restored_outboxes SELECT topic FROM operations WHERE {IS_QUEUED}"
        );
        self.gate.execute(insert, [])?;
        let update = "UPDATE queued_changes SET error = ?
                      WHERE error IS NULL AND topic IN restored_outboxes";
        self.gate.execute(update, [HAS_RESTORED_DRAFTS])?;
        // The original may have cancelled these too.
        self.gate.execute("DELETE FROM revivable_drafts", [])?;
        let update = formatcp!("UPDATE operations SET state = {RESTORED} WHERE {IS_QUEUED}");
        Ok(self.gate.execute(update, []).map(drop)?)
    }

    /// Counts the group's restored drafts, additions and removals that await the user's decision.
    pub fn count_restored_requests(&mut self, topic: Topic) -> Result<u64, Error> {
        let query = formatcp!(
            "SELECT count(*) FROM operations WHERE topic = ? AND {IS_UNSAVED}
             AND state IN ({RESTORED}, {FAILED}) AND (state = {RESTORED} OR instr(error, ?) = 1)"
        );
        let draft_count: Option<u64> =
            self.gate.query_optional(query, (topic.0, MAY_BE_SENT), |row| row.get(0))?;
        Ok(draft_count.unwrap_or(0) + self.count_restored_changes(topic)?)
    }

    /// Fails if a leave would overtake a restored draft that is still shown as queued.
    pub(crate) fn check_no_restored_drafts(&self, topic: Topic) -> Result<(), Error> {
        let query = formatcp!("SELECT 1 FROM operations WHERE topic = ? AND {IS_RESTORED}");
        match self.gate.has_row(query, [topic.0])? {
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
        let query = "SELECT position, draft FROM operations
                     WHERE (id = ?1 OR message_id = ?1) AND topic = ?2 AND draft IS NOT NULL";
        let row: Option<(i64, Vec<u8>)> =
            self.gate.query_optional(query, (id.0, topic.0), |row| row.try_into())?;
        let Some((position, draft)) = row else { return Ok(()) };
        self.adopt_sent_draft(topic, position, id, &decode(&draft)?).map(drop)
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
        let delete = "DELETE FROM operations WHERE id = ? RETURNING state";
        let was_queued =
            self.gate.query_all(delete, [id.0], |row| row.get::<_, i8>(0))? == [QUEUED];
        if !self.prevent_reactivation(id)? && !was_queued {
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
        self.queue_lost_upload(&envelope)?;
        self.store_own_notice(&envelope)
    }

    /// Fails the draft that another copy of this store has cancelled. `hash` tells it from a later
    /// draft with the same idempotency key.
    pub fn receive_draft_cancellation(
        &mut self,
        id: OperationId,
        hash: [u8; 32],
    ) -> Result<(), Error> {
        let query = "SELECT draft FROM operations WHERE id = ? AND draft IS NOT NULL";
        if let Some(draft) =
            self.gate.query_optional(query, [id.0], |row| row.get::<_, Vec<u8>>(0))?
            && hash_draft(&decode(&draft)?) == hash
        {
            let update =
                formatcp!("UPDATE operations SET state = {FAILED}, error = ? WHERE id = ?");
            self.gate.execute(update, (WAS_CANCELLED, id.0))?;
            self.prevent_reactivation(id)?;
        }
        Ok(())
    }

    /// Keeps a void removal from queuing the failed draft `id` again. Returns whether it would have.
    fn prevent_reactivation(&mut self, id: OperationId) -> Result<bool, Error> {
        Ok(self.gate.execute("DELETE FROM revivable_drafts WHERE id = ?", [id.0])? > 0)
    }

    /// Fails the group's restored drafts once relays have confirmed its history, so that no draft
    /// is reported as failed just before its message arrives, or after [`HISTORY_TIMEOUT`].
    pub(crate) fn review_restored_drafts(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.gate.has_row("SELECT 1 FROM restored_outboxes WHERE topic = ?", [topic.0])? {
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
        let query = formatcp!(
            "SELECT position, ifnull(message_id, id), id FROM operations
             WHERE topic = ? AND {IS_RESTORED}"
        );
        let rows: Vec<(i64, _, _)> = self.gate.query_all(query, [topic.0], |row| row.try_into())?;
        for (position, message_id, id) in rows {
            let (_, draft) = self.get_draft(OperationId(id))?;
            self.adopt_sent_draft(topic, position, OperationId(message_id), &draft)?;
        }
        self.fail_restored_drafts(topic, IS_NOT_SENT_AGAIN)
    }

    /// A draft that fails is still completed if its message arrives later.
    pub(crate) fn fail_restored_drafts(&mut self, topic: Topic, cause: &str) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE operations SET state = {FAILED}, error = ? WHERE topic = ? AND {IS_RESTORED}"
        );
        self.gate.execute(update, (format!("{MAY_BE_SENT}: {cause}"), topic.0))?;
        self.gate.execute("DELETE FROM restored_outboxes WHERE topic = ?", [topic.0])?;
        Ok(())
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
            self.record_sealed_operation(position, copy.envelope.id())?;
            for chunk in &chunks {
                self.submit_message(&copy.key, position, chunk)?;
            }
            // Only receipts make an operation saved.
            self.queue_own_upload(&copy.envelope, Some(position))?;
            return Ok(true);
        }
        let query = formatcp!(
            "SELECT 1 FROM operations WHERE position = ? AND (state = {RESTORED} OR instr(error, ?) = 1)"
        );
        Ok(!copies.is_empty()
            && self.gate.has_row(query, (position, MAY_BE_SENT))?
            && self.adopt_sent_file(position, draft, &copies)?)
    }

    /// Continues [`Self::adopt_sent_file`] after chunks of this device have arrived in `topic`.
    pub fn adopt_downloaded_files(&mut self, topic: Topic) -> Result<(), Error> {
        let query = formatcp!(
            "SELECT position, ifnull(message_id, id), id FROM operations
             WHERE topic = ? AND {IS_UNSAVED} AND state = {FAILED} AND instr(error, ?)"
        );
        let rows: Vec<(i64, _, _)> =
            self.gate.query_all(query, (topic.0, IS_DOWNLOADING), |row| row.try_into())?;
        for (position, message_id, id) in rows {
            let (_, draft) = self.get_draft(OperationId(id))?;
            let copies = self.list_sent_copies(topic, OperationId(message_id), &draft)?;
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
                    self.record_sealed_operation(position, envelope.id())?;
                    for &chunk_id in &manifest.chunks {
                        let chunk = self.records.find_envelope(chunk_id)?;
                        let chunk = chunk.ok_or(Error::DamagedEvent(chunk_id))?;
                        self.queue_own_upload(&chunk, Some(position))?;
                    }
                    self.queue_own_upload(envelope, Some(position))?;
                    return Ok(true);
                }
            }
        }
        let update = formatcp!(
            "UPDATE operations SET state = {FAILED}, error = ?1 WHERE position = ?2 AND error IS NOT ?1"
        );
        self.gate.execute(update, (format!("{MAY_BE_SENT}: {cause}"), position))?;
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
