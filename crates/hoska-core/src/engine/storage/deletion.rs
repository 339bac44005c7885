//! Deletes content at the user's request.
//!
//! A deleted message or chunk is pruned: it keeps its ID, header and feed entry. It therefore still
//! satisfies its dependents, is never applied again, and stays in the digests, so that no
//! synchronization downloads it. Control events are kept.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{Deletion, Membership, Sequence};
use hoska_store::reserve::Priority;
use hoska_wire::{Class, EventId, Topic};

use crate::engine::Engine;
use crate::engine::storage::MAX_SCANNED_BYTES;
use crate::events::records::prune_entry;
use crate::history::erased::ErasedMessages;
use crate::history::{attachments, deletions, read_state, urgent_marks};
use crate::ingest::topics;
use crate::messages::composition_table;
use crate::messages::composition_table::has_composition;
use crate::permits::blockers;
use crate::search::index::SearchIndex;
use crate::transaction::Transaction;

/// A bound on what deleting one event writes to the WAL.
const WAL_SIZE_PER_EVENT: u64 = 32 << 10;
const MIN_STEP_LENGTH: u64 = 16;
const MAX_STEP_LENGTH: u64 = 2048;

/// The progress of a deletion.
#[derive(Clone, Copy, Debug, Default)]
pub struct DeletionCursor {
    after: Sequence,
    last_held_id: Option<EventId>,
}

impl Engine {
    /// Commits one bounded step of `deletion`, and returns the cursor of the next, if there is one.
    /// Unless `is_forced` is true, it refuses to delete imported events that relays may lack.
    pub fn run_deletion_step(
        &mut self,
        deletion: Deletion,
        is_forced: bool,
        cursor: DeletionCursor,
    ) -> Result<Option<DeletionCursor>, Error> {
        self.tune_store(0)?;
        let max_count = self.compute_step_length()?;
        self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            check_deletion(transaction, deletion, is_forced)?;
            match deletion {
                Deletion::File { group_id, event_id } => {
                    Ok(prune_file(transaction, group_id, event_id, max_count)?.then_some(cursor))
                }
                Deletion::Files { group_id } => {
                    prune_topic(transaction, group_id, Class::Bulk, cursor, max_count)
                }
                Deletion::Conversation { group_id } => {
                    delete_conversation(transaction, group_id, cursor, max_count)
                }
                Deletion::Carried => expire_forwarded(transaction, cursor, max_count),
            }
        })
    }

    /// Returns the number of events or pages whose WAL fits the available space.
    pub(crate) fn compute_step_length(&self) -> Result<usize, Error> {
        let available_size = self.reserve.measure_space(&self.connection)?.get_available_size();
        Ok((available_size / WAL_SIZE_PER_EVENT).clamp(MIN_STEP_LENGTH, MAX_STEP_LENGTH) as usize)
    }
}

/// Runs at each step, because an import or a readmission can happen between two.
fn check_deletion(
    transaction: &mut Transaction,
    deletion: Deletion,
    is_forced: bool,
) -> Result<(), Error> {
    let topics = match deletion {
        Deletion::File { group_id, .. }
        | Deletion::Files { group_id }
        | Deletion::Conversation { group_id } => {
            if transaction.groups.find_epoch_range(group_id)?.is_none()
                || deletions::is_deleted_group(transaction, group_id)?
            {
                return Err(Error::from_unknown_id("group", group_id));
            }
            if matches!(deletion, Deletion::Conversation { .. }) {
                check_conversation_deletion(transaction, group_id, is_forced)?;
            }
            vec![group_id]
        }
        Deletion::Carried => topics::list_forwarded_counts(transaction)?.into_keys().collect(),
    };
    let counts =
        topics.into_iter().map(|topic| transaction.imports.count_unsaved_imports(Some(topic)));
    match counts.sum::<Result<u64, _>>()? {
        count @ 1.. if !is_forced => Err(Error::UnsavedImports(count)),
        _ => Ok(()),
    }
}

/// The user could no longer find a draft once its conversation is hidden.
fn check_conversation_deletion(
    transaction: &mut Transaction,
    topic: Topic,
    is_forced: bool,
) -> Result<(), Error> {
    // A reported removal may be false. After a leave, the device is not live in either case.
    let refusal = if blockers::get_membership(transaction, topic)? != Membership::Removed
        || transaction.groups.is_live_in(topic)?
    {
        "leave the group before deleting it"
    } else if transaction.operations.has_unsent_operations(topic)? {
        "the conversation has messages that were not sent; edit or cancel them first"
    } else if !is_forced && has_composition(&transaction.gate, topic)? {
        "the conversation has input that was not sent; clear it, or force the deletion"
    } else {
        return Ok(());
    };
    Err(Error::NotPermitted(refusal.into()))
}

/// Returns whether it has pruned any chunk.
fn prune_file(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
    max_count: usize,
) -> Result<bool, Error> {
    let (unsaved_ids, mut entries) = (transaction.uploads.list_ids()?, Vec::new());
    let manifests = attachments::list_manifests(transaction, topic, id)?.into_iter();
    let chunk_ids = BTreeSet::from_iter(manifests.flat_map(|manifest| manifest.chunks));
    if !chunk_ids.is_disjoint(&unsaved_ids) {
        return Err(Error::NotPermitted("the file is not on two relays yet".into()));
    }
    for chunk_id in chunk_ids {
        if entries.len() < max_count
            && let Some(entry) = transaction.gate.find_entry(chunk_id)?
        {
            entries.extend(prune_entry(entry, topic, Class::Bulk)?);
        }
    }
    transaction.gate.shrink_entries(&entries)?;
    transaction.imports.discount_imports(topic, entries.len())?;
    Ok(!entries.is_empty())
}

/// Prunes the events of `first_class` and of the lower priorities, except queued uploads.
fn prune_topic(
    transaction: &mut Transaction,
    topic: Topic,
    first_class: Class,
    mut cursor: DeletionCursor,
    max_count: usize,
) -> Result<Option<DeletionCursor>, Error> {
    let page = transaction.gate.read_feed(cursor.after, max_count, MAX_SCANNED_BYTES)?;
    let Some(last) = page.last() else { return Ok(None) };
    cursor.after = last.sequence;
    let entries = page.into_iter().map(|entry| prune_entry(entry, topic, first_class));
    let mut entries = entries.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;
    if !entries.is_empty() {
        let unsaved_ids = transaction.uploads.list_ids()?;
        entries.retain(|entry| !unsaved_ids.contains(&entry.id));
        let sequences = entries.iter().map(|entry| entry.sequence);
        SearchIndex::new(*transaction.gate).delete_filters(sequences.collect())?;
    }
    transaction.gate.shrink_entries(&entries)?;
    transaction.imports.discount_imports(topic, entries.len())?;
    Ok(Some(cursor))
}

/// The conversation is hidden last, so that the user can repeat an interrupted deletion.
fn delete_conversation(
    transaction: &mut Transaction,
    topic: Topic,
    cursor: DeletionCursor,
    max_count: usize,
) -> Result<Option<DeletionCursor>, Error> {
    if cursor.after == 0 {
        clear_local_state(transaction, topic)?;
    }
    let next = prune_topic(transaction, topic, Class::Urgent, cursor, max_count)?;
    // This step may be the last before an interruption, and may have pruned a new message.
    urgent_marks::delete_group_marks(transaction, topic)?;
    if next.is_none() {
        // Messages may have arrived since the first step.
        clear_local_state(transaction, topic)?;
        ErasedMessages::new(*transaction.gate).delete_group_remainders(topic)?;
        deletions::record_deleted_group(transaction, topic)?;
        transaction.imports.forget_imports(topic, transaction.changes)?;
    }
    Ok(next)
}

/// Deletes a group's read state and its composition.
fn clear_local_state(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    read_state::mark_group_read(transaction, topic, transaction.gate.get_counts().last_sequence)?;
    composition_table::delete_compositions(transaction, topic)?;
    Ok(())
}

/// The events become `expired`, which is a state that the feed and the status report.
fn expire_forwarded(
    transaction: &mut Transaction,
    cursor: DeletionCursor,
    max_count: usize,
) -> Result<Option<DeletionCursor>, Error> {
    let own_topics = topics::list_own_topics(transaction)?;
    let waiters = transaction.gate.list_held_topics(cursor.last_held_id, max_count)?;
    let mut topics = BTreeSet::new();
    for &(id, topic) in waiters.iter().filter(|(_, topic)| !own_topics.contains(topic)) {
        transaction.gate.discard_held(id)?;
        topics.insert(topic);
    }
    let forwarded_counts = topics::list_forwarded_counts(transaction)?;
    for topic in topics.into_iter().filter(|topic| !forwarded_counts.contains_key(topic)) {
        transaction.gate.abandon_roots(topic)?;
        transaction.imports.forget_imports(topic, transaction.changes)?;
    }
    Ok(waiters.last().map(|&(id, _)| DeletionCursor { last_held_id: Some(id), ..cursor }))
}
