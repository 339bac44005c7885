//! A device that is restored from a backup can seal one draft twice. Every device applies both
//! events and shows the one that comes first in display order. A reader of the feed cannot retract
//! what it has shown, so the feed instead marks the copy that was applied later.

use hoska_gate::{Batch, Entry};
use hoska_group::{Author, OperationId};
use hoska_wire::{EventId, Topic, codec};

use crate::Error;
use crate::engine::store::records::{Annotation, Position, parse_envelope};
use crate::engine::store::row_cache::CachedRow;
use crate::engine::store::{decode, query_decoded};
use crate::engine::transaction::Transaction;
use crate::model::Sequence;

/// The drafts of a batch have consecutive IDs, so sixteen of them share one row.
const INDEX_MASK: u8 = 0x0f;

/// An author's operation IDs that are equal outside [`INDEX_MASK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockKey {
    first_id: OperationId,
    topic: Topic,
    author: Author,
}

/// The feed sequence of the shown copy of each draft of a block, or 0.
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

    fn load(batch: &Batch<'_>, key: BlockKey) -> Result<Option<Self>, Error> {
        query_decoded(batch, "SELECT copies FROM shown_drafts WHERE block = ?", [key.encode()])
    }

    fn store(&self, batch: &Batch<'_>, key: BlockKey) -> Result<(), Error> {
        batch.execute(
            "REPLACE INTO shown_drafts VALUES (?, ?)",
            (key.encode(), codec::encode(self)),
        )?;
        Ok(())
    }
}

impl Transaction<'_> {
    /// Records the copy of a draft at `sequence`, and hides it or the copy that was shown before.
    pub fn deduplicate_draft(
        &mut self,
        topic: Topic,
        author: Author,
        operation_id: OperationId,
        sequence: Sequence,
    ) -> Result<(), Error> {
        let (key, index) = BlockKey::locate_draft(topic, author, operation_id);
        let previous =
            std::mem::replace(&mut self.draft_blocks.edit_row(&self.gate, key)?[index], sequence);
        if previous == 0 {
            return Ok(());
        }
        self.gate.execute("INSERT INTO duplicate_entries VALUES (?)", [sequence])?;
        let previous_position = self.read_position(previous)?;
        let hidden = self.read_position(sequence)?.max(previous_position);
        if hidden != previous_position {
            self.draft_blocks.edit_row(&self.gate, key)?[index] = previous;
        }
        self.gate.execute("INSERT INTO hidden_duplicates VALUES (?)", [hidden.id.0])?;
        if !self.is_marked_late(hidden.id)? {
            self.adjust_unread_count(topic, hidden.id, -1)?;
        }
        Ok(())
    }

    /// Returns the feed sequence of the shown copy of a draft.
    pub fn find_shown_copy(
        &mut self,
        topic: Topic,
        author: Author,
        operation_id: OperationId,
    ) -> Result<Option<Sequence>, Error> {
        let (key, index) = BlockKey::locate_draft(topic, author, operation_id);
        Ok(Some(self.draft_blocks.edit_row(&self.gate, key)?[index]).filter(|&it| it != 0))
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

    fn read_position(&self, sequence: Sequence) -> Result<Position, Error> {
        if let Some(Entry { id, annotation, payload, .. }) = self.gate.get_entry(sequence)?
            && let Annotation::Message { counter, .. } = decode(&annotation)?
        {
            return Ok(Position {
                epoch: parse_envelope(id, payload)?.header().epoch,
                counter,
                id,
            });
        }
        Err(Error::Corrupt(format!("entry {sequence} is not a message")))
    }
}
