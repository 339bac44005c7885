//! Extends the index while the device has nothing else to do.

use hoska_base::Error;
use hoska_base::model::{DeviceId, Sequence};
use hoska_gate::Change;
use hoska_group::{Content, Correction};
use hoska_input::text::fold_text;
use hoska_store::reserve::Priority;
use hoska_wire::Topic;

use crate::events::records::parse_envelope;
use crate::history::erased::ErasedMessages;
use crate::history::scan::{MAX_STEP_BYTES, MAX_STEP_LENGTH, Scanned, scan_entries};
use crate::history::stored;
use crate::search::filter::{SATURATED_FILTER, build_filter};
use crate::search::index::SearchIndex;
use crate::transaction::Transaction;

/// A search decrypts this many of the newest feed entries in a few tens of milliseconds, so a small
/// store has no index.
const MIN_UNINDEXED_COUNT: u64 = 8192;

/// A message with any ciphertext is longer than this, and the header of one is not.
const MAX_HEADER_LENGTH: usize = 160;

/// Returns whether a block is due while `unindexed_count` entries follow the index. The ID of `device`
/// shifts the limit, so that the members of a busy group do not all write after the same message.
pub fn is_block_due(device: DeviceId, unindexed_count: u64) -> bool {
    unindexed_count > MIN_UNINDEXED_COUNT + u64::from(device.0[0]) * MAX_STEP_LENGTH as u64 / 256
}

/// Adds one block to the index, and returns the feed sequence up to which that is complete.
pub fn extend_index(transaction: &mut Transaction) -> Result<Sequence, Error> {
    transaction.priority = Priority::Ordinary;
    let after = SearchIndex::new(*transaction.gate).get_indexed_sequence()?;
    let entries = transaction.gate.read_feed(after, MAX_STEP_LENGTH, MAX_STEP_BYTES)?;
    let Some(last_sequence) = entries.last().map(|it| it.sequence) else { return Ok(after) };
    let mut filters = Vec::with_capacity(entries.len());
    // The scan skips an erased message, which can return.
    for entry in entries
        .iter()
        .filter(|it| it.payload.len() <= MAX_HEADER_LENGTH && it.change == Change::Applied)
    {
        if let Ok(envelope) = parse_envelope(entry.id, entry.payload.clone())
            && envelope.is_pruned()
            && ErasedMessages::new(*transaction.gate).find_remainder(entry.id)?.is_some()
        {
            filters.push((entry.sequence, envelope.topic(), SATURATED_FILTER.into()));
        }
    }
    let pool = transaction.environment.platform.get_thread_pool();
    let messages = scan_entries(&transaction.keyring, pool, entries, |content| match content {
        Content::Correction(correction) => Err(correction),
        content => Ok(build_filter(&fold_text(&build_searched_text(&content, None)))),
    })?;
    for Scanned { sequence, topic, value, .. } in messages {
        let filter = match value {
            Some(Ok(filter)) => Some(filter),
            Some(Err(Correction { replacement: None, .. })) => continue,
            Some(Err(edit)) => build_edit_filter(transaction, topic, &edit)?,
            None => None,
        };
        filters.push((sequence, topic, filter.unwrap_or(SATURATED_FILTER.into())));
    }
    filters.sort_by_key(|&(sequence, ..)| sequence);
    SearchIndex::new(*transaction.gate).append_block(last_sequence, &filters)?;
    Ok(last_sequence)
}

/// Returns `None` while the device cannot read the target of `edit`.
fn build_edit_filter(
    transaction: &mut Transaction,
    topic: Topic,
    edit: &Correction,
) -> Result<Option<Vec<u8>>, Error> {
    let target = stored::find_message(transaction, topic, edit.target);
    Ok(stored::skip_damaged(transaction, target)?.flatten().filter(|it| it.erased.is_none()).map(
        |target| {
            let text = edit.open_edit(&target.key.content_key).unwrap_or_default();
            build_filter(&fold_text(&build_searched_text(&target.body.content, Some(&text))))
        },
    ))
}

/// Returns what a search of `content` reads: the text, or `replacement`, and the name of any file.
pub(super) fn build_searched_text(content: &Content, replacement: Option<&str>) -> String {
    match content {
        Content::Text(text) => replacement.unwrap_or(text).to_owned(),
        Content::Location(location) => replacement.unwrap_or(&location.label).to_owned(),
        Content::Attachment(file) => {
            format!("{} {}", replacement.unwrap_or(&file.caption), file.name)
        }
        Content::Chunk(_) | Content::Correction(_) | Content::Unknown { .. } => String::new(),
    }
}
