//! The files of messages, whose chunks are downloaded on demand.

use hoska_base::Error;
use hoska_base::model::{AttachmentContent, MAX_ATTACHMENT_SIZE};
use hoska_gate::{Outcome, State};
use hoska_group::{Attachment, Content};
use hoska_store::reserve::Priority;
use hoska_wire::{EventId, Topic};

use crate::history::corrections::{self, Effect};
use crate::history::draft_identity::DraftIdentity;
use crate::history::{duplicates, retention, stored};
use crate::transaction::Transaction;

/// Lists the manifest of the message `id`, and then the different ones of its hidden copies. A
/// restored device may have uploaded the file only for one of those.
pub fn list_manifests(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<Vec<Attachment>, Error> {
    let message = stored::get_stored_message(transaction, topic, id)?;
    let copies = DraftIdentity::from_message(&message)
        .map(|draft| duplicates::list_copies(transaction, &draft));
    let mut manifests = Vec::new();
    for message in std::iter::once(message).chain(copies.transpose()?.unwrap_or_default()) {
        match message.body.content {
            Content::Attachment(manifest) if manifests.contains(&manifest) => {}
            Content::Attachment(manifest) => manifests.push(manifest),
            _ => return Err(Error::from_unknown_id("attachment of message", id)),
        }
    }
    Ok(manifests)
}

/// Returns whether the user has deleted any part of the file of the message `id`.
pub fn is_attachment_deleted(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<bool, Error> {
    for chunk_id in list_manifests(transaction, topic, id)?.into_iter().flat_map(|it| it.chunks) {
        if transaction.records.is_pruned(chunk_id)? {
            return Ok(true);
        }
    }
    Ok(false)
}

pub fn read_attachment(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    requests_chunks: bool,
) -> Result<AttachmentContent, Error> {
    let message = stored::get_stored_message(transaction, topic, id)?;
    let effect = corrections::find_effect(transaction, &message)?;
    if effect.as_ref().is_some_and(Effect::is_retraction) {
        return Err(Error::from_unknown_id("attachment of retracted message", id));
    }
    corrections::check_content(&message, effect.as_ref())?;
    let mut downloads = Vec::new();
    for manifest in list_manifests(transaction, topic, id)? {
        match list_missing_chunks(transaction, id, &manifest)? {
            missing_ids if missing_ids.is_empty() => {
                return assemble_file(transaction, topic, id, manifest);
            }
            missing_ids => downloads.push((missing_ids, manifest.chunks.len())),
        }
    }
    // A full device stores no chunk, and needs its reserve for urgent messages.
    transaction.priority = Priority::Ordinary;
    for (missing_ids, _) in downloads.iter().filter(|_| requests_chunks) {
        request_chunks(transaction, topic, missing_ids)?;
    }
    let progress = downloads.iter().map(|(missing_ids, count)| (count - missing_ids.len(), *count));
    let (received_count, chunk_count) = progress.max().unwrap_or_default();
    Ok(AttachmentContent::Partial { received_count, chunk_count })
}

/// Returns whether the file of the message `id` is `expected`. If chunks of `manifest` are
/// missing, it requests them and returns `None`.
pub fn compare_attachment(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    manifest: &Attachment,
    expected: &[u8],
) -> Result<Option<bool>, Error> {
    let result = list_missing_chunks(transaction, id, manifest).and_then(|missing_ids| {
        request_chunks(transaction, topic, &missing_ids)?;
        missing_ids
            .is_empty()
            .then(|| assemble_file(transaction, topic, id, manifest.clone()))
            .transpose()
    });
    let is_equal = |file| matches!(file, AttachmentContent::Complete(bytes) if bytes == expected);
    match result {
        Err(Error::InvalidArgument { .. }) => Ok(Some(false)),
        result => Ok(result?.map(is_equal)),
    }
}

fn request_chunks(
    transaction: &mut Transaction,
    topic: Topic,
    chunk_ids: &[EventId],
) -> Result<(), Error> {
    for &chunk_id in chunk_ids {
        if transaction.records.is_pruned(chunk_id)? {
            transaction.gate.request_payload(chunk_id, topic)?;
        } else {
            transaction.gate.request_for_caller(chunk_id, topic)?;
        }
    }
    Ok(())
}

/// Returns true if each manifest of the message `id` lacks a chunk that relays have deleted.
pub fn is_attachment_expired(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<bool, Error> {
    for manifest in list_manifests(transaction, topic, id)? {
        if !retention::has_expired_chunk(
            transaction,
            topic,
            &list_missing_chunks(transaction, id, &manifest)?,
        )? {
            return Ok(false);
        }
    }
    Ok(true)
}

fn list_missing_chunks(
    transaction: &Transaction,
    id: EventId,
    manifest: &Attachment,
) -> Result<Vec<EventId>, Error> {
    let mut missing_ids = Vec::new();
    for &chunk_id in &manifest.chunks {
        match transaction.gate.get_state(chunk_id)? {
            Some(State::Settled(Outcome::Applied))
                if !transaction.records.is_pruned(chunk_id)? => {}
            Some(State::Settled(Outcome::Opaque | Outcome::Rejected)) => {
                return Err(describe_invalid_attachment(id));
            }
            _ => missing_ids.push(chunk_id),
        }
    }
    Ok(missing_ids)
}

fn assemble_file(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    manifest: Attachment,
) -> Result<AttachmentContent, Error> {
    let mut bytes = Vec::new();
    for chunk_id in manifest.chunks {
        match stored::find_message(transaction, topic, chunk_id)?.map(|chunk| chunk.body.content) {
            Some(Content::Chunk(chunk)) if bytes.len() + chunk.len() <= MAX_ATTACHMENT_SIZE => {
                bytes.extend(chunk)
            }
            _ => return Err(describe_invalid_attachment(id)),
        }
    }
    if bytes.len() as u64 != manifest.size {
        return Err(describe_invalid_attachment(id));
    }
    Ok(AttachmentContent::Complete(bytes))
}

fn describe_invalid_attachment(id: EventId) -> Error {
    Error::from_argument("attachment", format!("the chunks of message {id} do not form its file"))
}
