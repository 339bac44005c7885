//! A device that is restored from a backup can seal one draft twice. Every device applies both
//! events and shows the one that comes first in display order.

use std::collections::BTreeMap;

use hoska_gate::Batch;
use hoska_group::{Author, OperationId};
use hoska_wire::{Envelope, EventId, Topic, codec};

use super::query_decoded;
use super::records::Position;
use super::row_cache::CachedRow;
use crate::Error;
use crate::engine::transaction::Transaction;

/// The drafts of a batch have consecutive IDs, so sixteen of them share one row.
const INDEX_MASK: u8 = 0x0f;

/// An author's operation IDs that are equal outside [`INDEX_MASK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockKey {
    first_id: OperationId,
    topic: Topic,
    author: Author,
}

/// The shown copy of each draft of a block, by index.
pub type Block = BTreeMap<u8, Position>;

impl BlockKey {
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
    /// Records an applied copy of a draft, and hides it or the copy that was shown before.
    pub fn deduplicate_draft(
        &mut self,
        envelope: &Envelope,
        author: Author,
        mut operation_id: OperationId,
        counter: u32,
    ) -> Result<(), Error> {
        let [.., lowest_byte] = &mut operation_id.0;
        let index = *lowest_byte & INDEX_MASK;
        *lowest_byte -= index;
        let key = BlockKey { first_id: operation_id, topic: envelope.topic(), author };
        let position = Position { epoch: envelope.header().epoch, counter, id: envelope.id() };
        let shown = self.draft_blocks.edit_row(&self.gate, key)?.entry(index).or_insert(position);
        if *shown == position {
            return Ok(());
        }
        let hidden = position.max(*shown);
        *shown = position.min(*shown);
        self.gate.execute("INSERT INTO hidden_duplicates VALUES (?)", [hidden.id.0])?;
        if !self.is_marked_late(hidden.id)? {
            self.adjust_unread_count(key.topic, hidden.id, -1)?;
        }
        Ok(())
    }

    pub fn is_hidden_duplicate(&self, id: EventId) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM hidden_duplicates WHERE id = ?", [id.0])?)
    }
}
