//! Loads the events of the upload queue, with the wraps that stored keys omit.

use hoska_base::Error;
use hoska_group::Content;
use hoska_sync::store::{Upload, UploadPosition};
use hoska_wire::Class;

use crate::events::damage::request_damaged;
use crate::events::records::parse_intact;
use crate::history::{completion, stored};
use crate::transaction::Transaction;

const DAMAGED_UPLOAD: &str =
    "its stored copy is damaged; send it again unless a relay or member supplies an intact one";

pub fn load_uploads(
    transaction: &mut Transaction,
    class: Class,
    after: UploadPosition,
    max_count: usize,
    max_bytes: usize,
) -> Result<Vec<Upload>, Error> {
    let rows = transaction.uploads.list_pending(class, after, max_count)?;
    let (mut uploads, mut byte_count) = (Vec::new(), 0);
    let last_position = rows.last().map(|(position, _)| *position);
    for (position, id) in rows {
        let Some(payload) = transaction.gate.find_payload(id)? else { continue };
        let Some(envelope) = parse_intact(id, payload) else {
            // No relay would sign for it under its ID. One may have it from before the damage.
            transaction.operations.report_upload_error(position, DAMAGED_UPLOAD)?;
            request_damaged(&mut transaction.gate, &mut transaction.buckets, id)?;
            continue;
        };
        let envelope = completion::complete_key(transaction, envelope)?;
        byte_count += envelope.bytes().len();
        let may_end_after = |last: &Upload| !envelope.is_key_after(&last.envelope);
        if byte_count > max_bytes && uploads.last().is_some_and(may_end_after) {
            break;
        }
        uploads.push(Upload { position, envelope });
    }
    // An empty result would end the class.
    if let Some(last_position) = last_position.filter(|_| uploads.is_empty()) {
        return load_uploads(transaction, class, last_position, max_count, max_bytes);
    }
    Ok(uploads)
}

/// Queues the events of unsaved files whose receipts an earlier version has not kept. Without
/// them, nothing shows that two relays have the whole file.
pub fn queue_migrated_files(transaction: &mut Transaction) -> Result<(), Error> {
    for (operation, topic, id) in transaction.operations.take_migrated_files()? {
        // A damaged event must not keep the store from opening.
        let message = match stored::find_message(transaction, topic, id) {
            Err(Error::DamagedEvent(_)) => None,
            result => result?,
        };
        let Some(Content::Attachment(manifest)) = message.map(|it| it.body.content) else {
            continue;
        };
        for id in manifest.chunks.into_iter().chain([id]) {
            if !transaction.uploads.is_queued_for_operation(id, operation)?
                && let Some(payload) = transaction.gate.find_payload(id)?
                && let Some(envelope) = parse_intact(id, payload).filter(|it| !it.is_pruned())
            {
                transaction.uploads.queue_own_upload(&envelope, Some(operation))?;
            }
        }
    }
    Ok(())
}
