//! Tells whether a change waits for the upload of the previous key. See `membership/batches.rs`.

use hoska_base::Error;
use hoska_wire::Topic;

use crate::memory::change_batches::ChangeKind;
use crate::transaction::Transaction;

/// Starts the next batch. Call it after sealing a change of `kind` and its key.
pub fn start_batch(transaction: &mut Transaction, topic: Topic, kind: ChangeKind) {
    if transaction.freshness.find_live_key(topic).is_some() {
        transaction.change_batches.start(topic, kind);
    }
}

/// Returns true if this device has made a change, and is still uploading that key or a later one.
pub fn is_batch_open(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    let Some(key_id) = transaction.freshness.find_uploaded_key(topic) else { return Ok(false) };
    Ok(transaction.change_batches.has_batch(topic)
        && transaction.freshness.is_connected()
        && transaction.uploads.awaits_first_answer(key_id)?)
}

/// Returns true if a change that could be sealed now waits for its batch. It does not if anything
/// that is queued behind it could be sealed too.
pub fn awaits_batch(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.change_batches.accepts_changes(topic)
        && is_batch_open(transaction, topic)?
        && !transaction.operations.has_drafts(topic)?)
}
