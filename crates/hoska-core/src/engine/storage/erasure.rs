//! Erases the files of retracted messages, in steps between deliveries.

use hoska_base::Error;
use hoska_group::Content;
use hoska_store::reserve::Priority;
use hoska_wire::{Class, EventId, Topic};

use crate::engine::Engine;
use crate::engine::storage::deletion::prune_entry;
use crate::history::correction_table::Corrections;
use crate::history::{attachments, corrections, stored};
use crate::transaction::Transaction;

/// One step examines this many retractions, or erases this many chunks of 16 KiB.
const MAX_STEP_LENGTH: usize = 64;

/// What a step has done.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErasureStep {
    /// It has erased chunks.
    Erased,
    /// It has examined the retractions up to this target.
    Advanced(EventId),
    /// Any remaining file is not on two relays yet.
    Finished,
}

impl Engine {
    /// Continues with the retractions whose targets follow `after`.
    pub(crate) fn run_erasure_step(
        &mut self,
        after: Option<EventId>,
    ) -> Result<ErasureStep, Error> {
        self.tune_store(0)?;
        let max_count = self.compute_step_length()?.min(MAX_STEP_LENGTH);
        self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            let erasures = Corrections::new(*transaction.gate).list_erasures(after, max_count)?;
            for &(target, topic) in &erasures {
                let result = erase_file(transaction, topic, target, max_count);
                if stored::skip_damaged(transaction, result)? == Some(true) {
                    return Ok(ErasureStep::Erased);
                }
            }
            Ok(erasures.last().map_or(ErasureStep::Finished, |&(id, _)| ErasureStep::Advanced(id)))
        })
    }
}

/// Returns whether it has erased any chunk. Chunks are downloaded only for a message that is shown,
/// so a target that has not arrived has none.
fn erase_file(
    transaction: &mut Transaction,
    topic: Topic,
    target: EventId,
    max_count: usize,
) -> Result<bool, Error> {
    let (mut entries, mut is_uploading) = (Vec::new(), false);
    if let Some(message) = stored::find_message(transaction, topic, target)?
        && matches!(message.body.content, Content::Attachment(_))
        && corrections::is_retracted(transaction, &message)?
    {
        let manifests = attachments::list_manifests(transaction, topic, target)?;
        let chunk_ids = Vec::from_iter(manifests.into_iter().flat_map(|it| it.chunks));
        let unsaved_ids = transaction.uploads.list_ids()?;
        is_uploading = chunk_ids.iter().any(|id| unsaved_ids.contains(id));
        for id in std::collections::BTreeSet::from_iter(chunk_ids) {
            // A manifest can name the chunks of another user's file.
            if !is_uploading
                && entries.len() < max_count
                && let Some(chunk) = stored::find_message(transaction, topic, id)?
                && chunk.author.author == message.author.author
                && let Some(entry) = transaction.gate.find_entry(id)?
            {
                entries.extend(prune_entry(entry, topic, Class::Bulk)?);
            }
        }
    }
    if entries.is_empty() && !is_uploading {
        Corrections::new(*transaction.gate).finish_erasure(topic, target)?;
    } else if !entries.is_empty() {
        transaction.gate.shrink_entries(&entries)?;
        transaction.imports.discount_imports(topic, entries.len())?;
    }
    Ok(!entries.is_empty())
}
