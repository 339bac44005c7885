//! Deletes content at the user's request.
//!
//! A deleted message or chunk is pruned: it keeps its ID, header and feed entry. It therefore still
//! satisfies its dependents, is never applied again, and stays in the digests, so that no
//! synchronization downloads it. Control events are kept.

use std::collections::BTreeSet;

use hoska_gate::{Change, Entry};
use hoska_group::Group;
use hoska_wire::{Class, Envelope, EventId, Topic};

use super::MAX_SCANNED_BYTES;
use crate::Engine;
use crate::events::records::parse_envelope;
use crate::messages::composition_table::has_composition;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::{Deletion, Membership, Sequence};
use hoska_store::reserve::Priority;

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
            transaction.check_deletion(deletion, is_forced)?;
            match deletion {
                Deletion::File { group_id, event_id } => {
                    Ok(transaction.prune_file(group_id, event_id, max_count)?.then_some(cursor))
                }
                Deletion::Files { group_id } => {
                    transaction.prune_topic(group_id, Class::Bulk, cursor, max_count)
                }
                Deletion::Conversation { group_id } => {
                    transaction.delete_conversation(group_id, cursor, max_count)
                }
                Deletion::Carried => transaction.expire_forwarded(cursor, max_count),
            }
        })
    }

    /// Returns the number of events or pages whose WAL fits the available space.
    pub(super) fn compute_step_length(&self) -> Result<usize, Error> {
        let available_size = self.reserve.measure_space(&self.connection)?.get_available_size();
        Ok((available_size / WAL_SIZE_PER_EVENT).clamp(MIN_STEP_LENGTH, MAX_STEP_LENGTH) as usize)
    }
}

impl Transaction<'_> {
    /// Returns whether the user has deleted the conversation and has not been readmitted since.
    pub fn is_deleted_group(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM deleted_groups WHERE topic = ?", [topic.0])?)
    }

    /// Ends the deletion of a conversation if a grant since then has admitted this device. The user
    /// may have been removed again in the same transaction, so its standing does not show that.
    pub fn show_readmitted_group(&mut self, group: &Group) -> Result<(), Error> {
        let row = if self.is_deleted_group(group.id())? {
            self.groups.find_row(group.id())?
        } else {
            None
        };
        let deleted_at = row.map(|row| row.read_sequence);
        let (Some(_), Some(own)) = (deleted_at, self.get_author()) else { return Ok(()) };
        // A false report of a removal ends without a grant.
        let mut is_readmitted = self.get_membership(group.id())? == Membership::Member;
        for key_id in group.list_keys() {
            if !is_readmitted
                && self.gate.find_sequence(key_id)? > deleted_at
                && let Some(entry) =
                    group.get_key_view(key_id).and_then(|it| it.view.find_entry(own))
            {
                is_readmitted = self.gate.find_sequence(entry.grant)? > deleted_at;
            }
        }
        if is_readmitted {
            self.gate.execute("DELETE FROM deleted_groups WHERE topic = ?", [group.id().0])?;
        }
        Ok(())
    }

    /// Stores the content of a duplicate if it is a chunk of a deleted file.
    pub fn restore_chunk(&mut self, envelope: &Envelope) -> Result<(), Error> {
        if envelope.header().class == Class::Bulk
            && self.records.is_pruned(envelope.id())?
            && !self.is_deleted_group(envelope.topic())?
        {
            self.gate.restore_payload(envelope.id(), envelope.bytes())?;
            self.records.record_completion(&self.gate, envelope.id())?;
        }
        Ok(())
    }

    /// Runs at each step, because an import or a readmission can happen between two.
    fn check_deletion(&mut self, deletion: Deletion, is_forced: bool) -> Result<(), Error> {
        let topics = match deletion {
            Deletion::File { group_id, .. }
            | Deletion::Files { group_id }
            | Deletion::Conversation { group_id } => {
                if self.groups.find_epoch_range(group_id)?.is_none()
                    || self.is_deleted_group(group_id)?
                {
                    return Err(Error::from_unknown_id("group", group_id));
                }
                if matches!(deletion, Deletion::Conversation { .. }) {
                    self.check_conversation_deletion(group_id, is_forced)?;
                }
                vec![group_id]
            }
            Deletion::Carried => self.list_forwarded_counts()?.into_keys().collect(),
        };
        let counts =
            topics.into_iter().map(|topic| self.imports.count_unsaved_imports(Some(topic)));
        match counts.sum::<Result<u64, _>>()? {
            count @ 1.. if !is_forced => Err(Error::UnsavedImports(count)),
            _ => Ok(()),
        }
    }

    /// The user could no longer find a draft once its conversation is hidden.
    fn check_conversation_deletion(&mut self, topic: Topic, is_forced: bool) -> Result<(), Error> {
        // A reported removal may be false. After a leave, the device is not live in either case.
        let refusal = if self.get_membership(topic)? != Membership::Removed
            || self.groups.is_live_in(topic)?
        {
            "leave the group before deleting it"
        } else if self.operations.has_unsent_operations(topic)? {
            "the conversation has messages that were not sent; edit or cancel them first"
        } else if !is_forced && has_composition(&self.gate, topic)? {
            "the conversation has input that was not sent; clear it, or force the deletion"
        } else {
            return Ok(());
        };
        Err(Error::NotPermitted(refusal.into()))
    }

    /// Returns whether it has pruned any chunk.
    fn prune_file(&mut self, topic: Topic, id: EventId, max_count: usize) -> Result<bool, Error> {
        let (unsaved_ids, mut entries) = (self.uploads.list_ids()?, Vec::new());
        let manifests = self.list_manifests(topic, id)?.into_iter();
        let chunk_ids = BTreeSet::from_iter(manifests.flat_map(|manifest| manifest.chunks));
        if !chunk_ids.is_disjoint(&unsaved_ids) {
            return Err(Error::NotPermitted("the file is not on two relays yet".into()));
        }
        for chunk_id in chunk_ids {
            if entries.len() < max_count
                && let Some(entry) = self.gate.find_entry(chunk_id)?
            {
                entries.extend(prune_entry(entry, topic, Class::Bulk)?);
            }
        }
        self.gate.shrink_entries(&entries)?;
        self.imports.discount_imports(topic, entries.len())?;
        Ok(!entries.is_empty())
    }

    /// Prunes the events of `first_class` and of the lower priorities, except queued uploads.
    fn prune_topic(
        &mut self,
        topic: Topic,
        first_class: Class,
        mut cursor: DeletionCursor,
        max_count: usize,
    ) -> Result<Option<DeletionCursor>, Error> {
        let page = self.gate.read_feed(cursor.after, max_count, MAX_SCANNED_BYTES)?;
        let Some(last) = page.last() else { return Ok(None) };
        cursor.after = last.sequence;
        let entries = page.into_iter().map(|entry| prune_entry(entry, topic, first_class));
        let mut entries = entries.filter_map(Result::transpose).collect::<Result<Vec<_>, _>>()?;
        if !entries.is_empty() {
            let unsaved_ids = self.uploads.list_ids()?;
            entries.retain(|entry| !unsaved_ids.contains(&entry.id));
        }
        self.gate.shrink_entries(&entries)?;
        self.imports.discount_imports(topic, entries.len())?;
        Ok(Some(cursor))
    }

    /// The conversation is hidden last, so that the user can repeat an interrupted deletion.
    fn delete_conversation(
        &mut self,
        topic: Topic,
        cursor: DeletionCursor,
        max_count: usize,
    ) -> Result<Option<DeletionCursor>, Error> {
        if cursor.after == 0 {
            self.clear_local_state(topic)?;
        }
        let next = self.prune_topic(topic, Class::Urgent, cursor, max_count)?;
        // This step may be the last before an interruption, and may have pruned a new message.
        self.gate.execute("DELETE FROM urgent_marks WHERE topic = ?", [topic.0])?;
        if next.is_none() {
            // Messages may have arrived since the first step.
            self.clear_local_state(topic)?;
            self.gate.execute("INSERT INTO deleted_groups VALUES (?)", [topic.0])?;
            self.imports.forget_imports(topic, &mut self.memory.changes)?;
        }
        Ok(next)
    }

    /// Deletes a group's read state and its composition.
    fn clear_local_state(&mut self, topic: Topic) -> Result<(), Error> {
        self.mark_group_read(topic, self.gate.get_counts().last_sequence)?;
        for delete in [
            "DELETE FROM compositions WHERE topic = ?",
            "DELETE FROM composition_files WHERE topic = ?",
        ] {
            self.gate.execute(delete, [topic.0])?;
        }
        Ok(())
    }

    /// The events become `expired`, which is a state that the feed and the status report.
    fn expire_forwarded(
        &mut self,
        cursor: DeletionCursor,
        max_count: usize,
    ) -> Result<Option<DeletionCursor>, Error> {
        let own_topics = self.list_own_topics()?;
        let waiters = self.gate.list_held_topics(cursor.last_held_id, max_count)?;
        let mut topics = BTreeSet::new();
        for &(id, topic) in waiters.iter().filter(|(_, topic)| !own_topics.contains(topic)) {
            self.gate.discard_held(id)?;
            topics.insert(topic);
        }
        let forwarded_counts = self.list_forwarded_counts()?;
        for topic in topics.into_iter().filter(|topic| !forwarded_counts.contains_key(topic)) {
            self.gate.abandon_roots(topic)?;
            self.imports.forget_imports(topic, &mut self.memory.changes)?;
        }
        Ok(waiters.last().map(|&(id, _)| DeletionCursor { last_held_id: Some(id), ..cursor }))
    }
}

/// Returns `entry` with only its header, if it has content of `topic` from `first_class` on.
fn prune_entry(entry: Entry, topic: Topic, first_class: Class) -> Result<Option<Entry>, Error> {
    if matches!(entry.change, Change::Expired | Change::Flagged) {
        return Ok(None);
    }
    let envelope = parse_envelope(entry.id, entry.payload.clone())?;
    let is_selected = envelope.topic() == topic
        && envelope.header().class >= first_class
        && !envelope.is_pruned();
    let payload = entry.payload.slice(..envelope.header_bytes().len());
    Ok(is_selected.then_some(Entry { payload, ..entry }))
}
