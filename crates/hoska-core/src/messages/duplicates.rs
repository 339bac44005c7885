//! A device that is restored from a backup can seal one draft twice. Every device applies both
//! events and shows one: the first in display order that is not marked `after_removal`, or else the
//! first. A reader of the feed cannot retract what it has shown, so the feed instead marks the copy
//! that was applied later, for good. The reader acts on the earlier one, which is therefore reported as
//! `after_removal` only if all copies are marked.
//!
//! Messages are copies only if their contents are equal too, because a cancellation frees an
//! idempotency key, and so an operation ID.

use std::collections::BTreeSet;

use hoska_gate::Tables;
use hoska_group::{Author, OperationId};
use hoska_wire::{EventId, Topic, codec};

use crate::events::records::parse_envelope;
use crate::messages::stored::StoredMessage;
use crate::row_cache::CachedRow;
use crate::rows::query_decoded;
use crate::sealing::draft_identity::DraftIdentity;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::Sequence;

/// Each restore adds at most one copy, and a dishonest author must not multiply a download.
const MAX_LISTED_COPY_COUNT: usize = 8;

/// The drafts of a batch have consecutive IDs, so sixteen of them share one row.
const INDEX_MASK: u8 = 0x0f;

/// An author's operation IDs that are equal outside [`INDEX_MASK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockKey {
    first_id: OperationId,
    topic: Topic,
    author: Author,
}

/// The feed sequence of the first applied message with each operation ID of a block, or 0.
pub type Block = [Sequence; INDEX_MASK as usize + 1];

impl BlockKey {
    /// Returns the block of a draft, and its index in that block.
    fn locate_draft(topic: Topic, author: Author, mut id: OperationId) -> (Self, usize) {
        let [.., lowest_byte] = &mut id.0;
        let index = *lowest_byte & INDEX_MASK;
        *lowest_byte -= index;
        (Self { first_id: id, topic, author }, usize::from(index))
    }

    fn encode(&self) -> Vec<u8> {
        let scope =
            blake3::hash([self.topic.0, self.author.user.0, self.author.device.0].as_flattened());
        [&scope.as_bytes()[..16], &self.first_id.0].concat()
    }
}

impl CachedRow for Block {
    type Key = BlockKey;

    fn load(batch: &Tables<'_>, key: BlockKey) -> Result<Option<Self>, Error> {
        query_decoded(batch, "SELECT copies FROM shown_drafts WHERE block = ?", [key.encode()])
    }

    fn store(&self, batch: &Tables<'_>, key: BlockKey) -> Result<(), Error> {
        batch.execute(
            "REPLACE INTO shown_drafts VALUES (?, ?)",
            (key.encode(), codec::encode(self)),
        )?;
        Ok(())
    }
}

impl Transaction<'_> {
    /// Records the message at `sequence`. If it is a further copy of a draft, this hides it or the
    /// copy that was shown before.
    pub fn deduplicate_draft(
        &mut self,
        topic: Topic,
        author: Author,
        operation_id: OperationId,
        sequence: Sequence,
    ) -> Result<(), Error> {
        let (key, index) = BlockKey::locate_draft(topic, author, operation_id);
        let first = &mut self.draft_blocks.edit_row(&self.gate, key)?[index];
        if *first == 0 {
            *first = sequence;
        } else if let Some(message) = self.find_message_at(topic, sequence)? {
            self.add_later_copy(&message, true)?;
        }
        Ok(())
    }

    /// Selects the shown copy again after the `after_removal` mark of the message `id` has changed.
    pub fn update_marked_copy(
        &mut self,
        topic: Topic,
        id: EventId,
        is_marked: bool,
    ) -> Result<(), Error> {
        let query = "SELECT draft FROM draft_copies WHERE id = ?";
        let Some(draft) = self.gate.query_optional(query, [id.0], |row| row.get(0))? else {
            return Ok(());
        };
        let previous = self.list_copy_ids(draft)?.first().copied();
        let marked = self.list_reported_marks(draft)?;
        self.gate
            .execute("UPDATE draft_copies SET is_marked = ? WHERE id = ?", (is_marked, id.0))?;
        self.flag_other_copies(draft, id, &marked)?;
        previous.map_or(Ok(()), |previous| self.show_first_copy(topic, draft, previous))
    }

    /// Returns the `after_removal` of the message `id`: it is marked, and so are its duplicates. Two
    /// copies that store version 4 has both shown without `is_duplicate` keep their own marks.
    pub fn is_after_removal(&self, id: EventId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM draft_copies AS own JOIN draft_copies AS other USING (draft)
            WHERE own.id = ? AND other.is_marked = 0 AND EXISTS
            (SELECT 1 FROM gate_log CROSS JOIN duplicate_entries USING (sequence)
             WHERE gate_log.id IN (own.id, other.id) AND change < 3)";
        Ok(self.is_marked_late(id)? && !self.gate.has_row(query, [id.0])?)
    }

    /// Compares the contents of the copies that a store version before 4 has hidden.
    pub fn reevaluate_hidden_copies(&mut self) -> Result<(), Error> {
        let query =
            "SELECT id FROM hidden_duplicates WHERE id NOT IN (SELECT id FROM draft_copies)";
        for id in self.gate.query_all(query, [], |row| row.get(0).map(EventId))? {
            let Some(payload) = self.gate.find_payload(id)? else { continue };
            let topic = parse_envelope(id, payload)?.topic();
            self.set_copy_hidden(topic, id, false)?;
            if let Some(message) = self.find_message(topic, id)? {
                self.add_later_copy(&message, false)?;
            }
        }
        Ok(())
    }

    /// Lists the applied copies of a draft that the user has not deleted, the shown one first.
    pub fn list_copies(&mut self, draft: &DraftIdentity<'_>) -> Result<Vec<StoredMessage>, Error> {
        let Some(first) = self.find_first_message(draft)? else { return Ok(Vec::new()) };
        let ids = self.list_copy_ids(draft.compute_hash())?;
        if ids.is_empty() {
            return Ok(Vec::from_iter(first.filter(|first| draft.is_sealed_in(first))));
        }
        ids.into_iter().filter_map(|id| self.find_message(draft.topic, id).transpose()).collect()
    }

    pub fn is_hidden_duplicate(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM hidden_duplicates WHERE id = ?", [id.0])?)
    }

    /// Lists the feed sequences above `after` and up to `last` that apply a draft again, ascending.
    pub fn list_duplicate_entries(
        &self,
        after: Sequence,
        last: Sequence,
    ) -> Result<Vec<Sequence>, Error> {
        let query = "SELECT sequence FROM duplicate_entries WHERE sequence > ? AND sequence <= ? ORDER BY 1";
        Ok(self.gate.query_all(query, [after, last], |row| row.get(0))?)
    }

    /// Returns the first applied message with the operation ID of `draft`, if there was any. The
    /// inner value is `None` if the user has deleted it.
    fn find_first_message(
        &mut self,
        draft: &DraftIdentity<'_>,
    ) -> Result<Option<Option<StoredMessage>>, Error> {
        let (key, index) = BlockKey::locate_draft(draft.topic, draft.author, draft.operation_id);
        match self.draft_blocks.get_row(&self.gate, key)?[index] {
            0 => Ok(None),
            sequence => self.find_message_at(draft.topic, sequence).map(Some),
        }
    }

    fn find_message_at(
        &mut self,
        topic: Topic,
        sequence: Sequence,
    ) -> Result<Option<StoredMessage>, Error> {
        self.gate.get_entry(sequence)?.map_or(Ok(None), |entry| self.find_message(topic, entry.id))
    }

    /// Records a message whose operation ID an earlier one has. Its feed entry can become a duplicate
    /// only if it `is_new_entry`.
    fn add_later_copy(&mut self, message: &StoredMessage, is_new_entry: bool) -> Result<(), Error> {
        let Some(draft) = DraftIdentity::from_message(message) else { return Ok(()) };
        if let Some(first) = self.find_first_message(&draft)?.flatten() {
            self.add_copy(&first, false)?;
        }
        self.add_copy(message, is_new_entry)
    }

    fn add_copy(&mut self, message: &StoredMessage, is_new_entry: bool) -> Result<(), Error> {
        let Some(draft) = DraftIdentity::from_message(message) else { return Ok(()) };
        let (topic, hash, id) = (draft.topic, draft.compute_hash(), message.envelope.id());
        let previous = self.list_copy_ids(hash)?.first().copied();
        let marked = self.list_reported_marks(hash)?;
        let epoch = message.envelope.header().epoch;
        let row = (hash, self.is_marked_late(id)?, epoch, message.body.counter, id.0);
        let insert = "INSERT OR IGNORE INTO draft_copies VALUES (?, ?, ?, ?, ?)";
        let (1, Some(previous)) = (self.gate.execute(insert, row)?, previous) else {
            return Ok(());
        };
        if is_new_entry {
            self.gate.execute("INSERT INTO duplicate_entries VALUES (?)", [message.sequence])?;
        }
        self.flag_other_copies(hash, id, &marked)?;
        self.set_copy_hidden(topic, id, true)?;
        self.show_first_copy(topic, hash, previous)
    }

    /// Lists the first applied copies of `draft` that are reported as `after_removal`.
    fn list_reported_marks(&self, draft: [u8; 32]) -> Result<BTreeSet<EventId>, Error> {
        let query = "SELECT id FROM draft_copies CROSS JOIN gate_log USING (id)
                     WHERE draft = ? AND change < 3 ORDER BY sequence LIMIT ?";
        let parameters = (draft, MAX_LISTED_COPY_COUNT);
        let mut marked = BTreeSet::new();
        for id in self.gate.query_all(query, parameters, |row| row.get(0).map(EventId))? {
            marked.extend(self.is_after_removal(id)?.then_some(id));
        }
        Ok(marked)
    }

    /// Adds a feed entry for each copy whose `after_removal` the copy `changed_id` has changed.
    fn flag_other_copies(
        &mut self,
        draft: [u8; 32],
        changed_id: EventId,
        previous_marks: &BTreeSet<EventId>,
    ) -> Result<(), Error> {
        let marks = self.list_reported_marks(draft)?;
        let mut ids = marks.symmetric_difference(previous_marks).filter(|&&id| id != changed_id);
        Ok(ids.try_for_each(|&id| self.gate.record_flag(id))?)
    }

    fn list_copy_ids(&self, draft: [u8; 32]) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM draft_copies WHERE draft = ?
                     ORDER BY is_marked, epoch, counter, id LIMIT ?";
        let parameters = (draft, MAX_LISTED_COPY_COUNT);
        Ok(self.gate.query_all(query, parameters, |row| row.get(0).map(EventId))?)
    }

    /// Shows the first copy of `draft` instead of `previous`, with the read state and the dismissal
    /// of that one.
    fn show_first_copy(
        &mut self,
        topic: Topic,
        draft: [u8; 32],
        previous: EventId,
    ) -> Result<(), Error> {
        let first = self.list_copy_ids(draft)?.first().copied();
        let Some(first) = first.filter(|&first| first != previous) else { return Ok(()) };
        self.set_copy_hidden(topic, previous, true)?;
        self.set_copy_hidden(topic, first, false)?;
        let messages = (self.find_message(topic, previous)?, self.find_message(topic, first)?);
        let (Some(hidden), Some(shown)) = messages else { return Ok(()) };
        if !self.is_incoming_and_unmarked(&hidden)? {
            self.mark_message_read(&shown)?;
        }
        let delete = "DELETE FROM urgent_marks
                      WHERE id = ? AND NOT EXISTS (SELECT 1 FROM urgent_marks WHERE id = ?)";
        Ok(self.gate.execute(delete, (first.0, previous.0)).map(drop)?)
    }

    fn set_copy_hidden(&mut self, topic: Topic, id: EventId, is_hidden: bool) -> Result<(), Error> {
        let statement = match is_hidden {
            true => "INSERT OR IGNORE INTO hidden_duplicates VALUES (?)",
            false => "DELETE FROM hidden_duplicates WHERE id = ?",
        };
        if self.gate.execute(statement, [id.0])? > 0 && !self.is_marked_late(id)? {
            self.adjust_unread_count(topic, id, if is_hidden { -1 } else { 1 })?;
        }
        Ok(())
    }
}
