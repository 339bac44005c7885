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

use hoska_base::Error;
use hoska_base::model::OperationId;
use hoska_group::{Content, Message};
use hoska_wire::{Envelope, Topic, codec};

use crate::authoring::sealer;
use crate::copies;
use crate::history::draft_identity::DraftIdentity;
use crate::history::stored::StoredMessage;
use crate::history::{attachments, duplicates, stored};
use crate::outbox::draft::Draft;
use crate::tasks::queued_changes::WAS_CANCELLED;
use crate::tasks::{change_reports, queued_changes};
use crate::transaction::Transaction;

/// Relays confirm no history while two of them are down.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(3);
const IS_NOT_SENT_AGAIN: &str = "send it again if the group should still get it";
const IS_DOWNLOADING: &str = "its message has arrived, and it becomes saved once this device has \
    downloaded the file; send it again only if that download cannot finish";

const HAS_RESTORED_DRAFTS: &str = "the group has queued messages from a backup or a copy, which \
    cannot be sent after a leave; send them again or cancel them, and then leave";

/// Takes the queued drafts out of their outboxes, and fails the changes that wait for them.
/// Call it on a store that was just restored.
pub fn record_restored_drafts(transaction: &mut Transaction) -> Result<(), Error> {
    transaction.operations.mark_drafts_restored()?;

    for topic in transaction.operations.list_restored_topics()? {
        queued_changes::fail_group_changes(transaction, topic, HAS_RESTORED_DRAFTS, false)?;
    }
    Ok(())
}

/// Counts the group's restored drafts, additions and removals that await the user's decision.
pub fn count_restored_requests(transaction: &mut Transaction, topic: Topic) -> Result<u64, Error> {
    Ok(transaction.operations.count_restored_drafts(topic)?
        + change_reports::count_restored_changes(transaction, topic)?)
}

/// Fails if a leave would overtake a restored draft that is still shown as queued.
pub fn check_no_restored_drafts(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    match transaction.operations.has_restored_drafts(topic)? {
        true => Err(Error::NotPermitted(HAS_RESTORED_DRAFTS.into())),
        false => Ok(()),
    }
}

/// Handles an authentic `message` of this device that another copy of its store has sealed.
pub fn receive_own_message(
    transaction: &mut Transaction,
    topic: Topic,
    message: &Message,
) -> Result<(), Error> {
    // A disk image looks like its original, which a reset here would keep.
    copies::record_rollback(transaction)?;
    let Some(id) = message.operation_id else { return Ok(()) };
    let Some((position, draft)) = transaction.operations.find_draft_of_message(topic, id)? else {
        return Ok(());
    };
    adopt_sent_draft(transaction, topic, position, id, &draft).map(drop)
}

/// Fails the draft that another copy of this store has cancelled. `hash` tells it from a later
/// draft with the same idempotency key.
pub fn receive_draft_cancellation(
    transaction: &mut Transaction,
    id: OperationId,
    hash: [u8; 32],
) -> Result<(), Error> {
    if transaction.operations.find_draft(id)?.is_some_and(|draft| hash_draft(&draft) == hash) {
        transaction.operations.fail_permanently(id, WAS_CANCELLED)?;
    }
    Ok(())
}

/// Fails the group's restored drafts once relays have confirmed its history, so that no draft
/// is reported as failed just before its message arrives, or after [`HISTORY_TIMEOUT`].
pub fn review_restored_drafts(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !transaction.operations.is_restored_outbox(topic)? {
        return Ok(());
    }
    if !transaction.freshness.is_synced(topic) {
        return Ok(());
    }
    let now = transaction.freshness.clock().get_time();
    let deadline = transaction.work.ensure_restored_draft_deadline(topic, now + HISTORY_TIMEOUT);
    if !transaction.freshness.is_history_confirmed(topic) && now < deadline {
        transaction.work.start_history_wait(topic);
        transaction.work.limit_work_delay(deadline - now);
        return Ok(());
    }
    // Store versions 2 and 3 applied a message without completing its draft.
    let rows = transaction.operations.list_restored_drafts(topic)?;
    for (position, message_id, id) in rows {
        let (_, draft) = transaction.operations.get_draft(id)?;
        adopt_sent_draft(transaction, topic, position, message_id, &draft)?;
    }
    transaction.operations.fail_restored_drafts(topic, IS_NOT_SENT_AGAIN)
}

/// Completes the operation at `position` with this device's applied message of its `draft`, in
/// which the operation ID is `id`. Returns false if there is none.
pub fn adopt_sent_draft(
    transaction: &mut Transaction,
    topic: Topic,
    position: i64,
    id: OperationId,
    draft: &Draft,
) -> Result<bool, Error> {
    let copies = list_sent_copies(transaction, topic, id, draft)?;
    for copy in &copies {
        // An erased message cannot be uploaded again, and its retraction is all that matters.
        if copy.erased.is_some() {
            continue;
        }
        // The original may have been lost before it had uploaded the chunks.
        let chunks = sealer::seal_chunks(transaction, &copy.key, Some(id), draft)?;
        if let Content::Attachment(manifest) = &copy.body.content
            && !chunks.iter().map(Envelope::id).eq(manifest.chunks.iter().copied())
        {
            continue;
        }
        transaction.operations.record_sealed_operation(position, copy.envelope.id())?;
        for chunk in &chunks {
            sealer::submit_message(transaction, &copy.key, position, chunk)?;
        }
        // Only receipts make an operation saved.
        transaction.uploads.queue_own_upload(&copy.envelope, Some(position))?;
        return Ok(true);
    }
    Ok(!copies.is_empty()
        && transaction.operations.is_restored_draft(position)?
        && adopt_sent_file(transaction, position, draft, &copies)?)
}

/// Continues [`adopt_sent_file`] after chunks of this device have arrived in `topic`.
pub fn adopt_downloaded_files(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let rows = transaction.operations.list_failed_drafts(topic, IS_DOWNLOADING)?;
    for (position, message_id, id) in rows {
        let (_, draft) = transaction.operations.get_draft(id)?;
        let copies = list_sent_copies(transaction, topic, message_id, &draft)?;
        adopt_sent_file(transaction, position, &draft, &copies)?;
    }
    Ok(())
}

/// Completes the restored operation at `position` with the one of `copies` that has the file of
/// `draft`, or else fails it. The chunks of store versions before 4 have random nonces, so they
/// must be downloaded to be compared.
fn adopt_sent_file(
    transaction: &mut Transaction,
    position: i64,
    draft: &Draft,
    copies: &[StoredMessage],
) -> Result<bool, Error> {
    let Some(file) = &draft.file else { return Ok(false) };
    let mut cause = IS_NOT_SENT_AGAIN;
    for StoredMessage { envelope, body, .. } in copies {
        let Content::Attachment(manifest) = &body.content else { continue };
        let result = attachments::compare_attachment(
            transaction,
            envelope.topic(),
            envelope.id(),
            manifest,
            &file.bytes,
        );
        match stored::skip_damaged(transaction, result)?.flatten() {
            None => cause = IS_DOWNLOADING,
            Some(false) => {}
            Some(true) => {
                transaction.operations.record_sealed_operation(position, envelope.id())?;
                for &chunk_id in &manifest.chunks {
                    let chunk = transaction.records.find_envelope(chunk_id)?;
                    let chunk = chunk.ok_or(Error::DamagedEvent(chunk_id))?;
                    transaction.uploads.queue_own_upload(&chunk, Some(position))?;
                }
                transaction.uploads.queue_own_upload(envelope, Some(position))?;
                return Ok(true);
            }
        }
    }
    transaction.operations.fail_restored_draft(position, cause)?;
    Ok(false)
}

/// Lists this device's applied messages of `draft`, in which the operation ID is `id`.
fn list_sent_copies(
    transaction: &mut Transaction,
    topic: Topic,
    id: OperationId,
    draft: &Draft,
) -> Result<Vec<StoredMessage>, Error> {
    let identity = DraftIdentity {
        topic,
        author: transaction.profile.get_signer()?.as_local().to_author(),
        operation_id: id,
        class: draft.class,
        parent: draft.get_parent(),
        content: &draft.to_content(Vec::new()),
        known_hash: None,
    };
    duplicates::list_copies(transaction, &identity)
}

pub fn hash_draft(draft: &Draft) -> [u8; 32] {
    let mut bytes = codec::encode(draft);
    // A cancellation from before store version 9 has hashed the draft without this field.
    bytes.pop_if(|_| draft.correction.is_none());
    blake3::hash(&bytes).into()
}
