//! A device that is restored from a backup can seal one draft twice. Every device applies both
//! events and shows the one that comes first in display order.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

use hoska_group::{Author, OperationId};
use hoska_wire::{Envelope, EventId, Topic, codec};

use super::decode;
use super::records::Position;
use crate::Error;
use crate::engine::transaction::Transaction;

/// The drafts of a batch have consecutive IDs, so sixteen of them share one row.
const INDEX_MASK: u8 = 0x0f;

/// An author's operation IDs that are equal outside [`INDEX_MASK`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
        let shown = self.edit_draft_block(key)?.entry(index).or_insert(position);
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
        let query = "SELECT 1 FROM hidden_duplicates WHERE id = ?";
        Ok(self.gate.query_optional(query, [id.0], |_| Ok(()))?.is_some())
    }

    pub fn flush_draft_blocks(&mut self) -> Result<(), Error> {
        for (key, block) in std::mem::take(&mut self.draft_blocks) {
            let row = (key.encode(), codec::encode(&block));
            self.gate.execute("REPLACE INTO shown_drafts VALUES (?, ?)", row)?;
        }
        Ok(())
    }

    fn edit_draft_block(&mut self, key: BlockKey) -> Result<&mut Block, Error> {
        match self.draft_blocks.entry(key) {
            Entry::Occupied(entry) => Ok(entry.into_mut()),
            Entry::Vacant(entry) => {
                let query = "SELECT copies FROM shown_drafts WHERE block = ?";
                let stored: Option<Vec<u8>> =
                    self.gate.query_optional(query, [key.encode()], |row| row.get(0))?;
                Ok(entry.insert(stored.as_deref().map(decode).transpose()?.unwrap_or_default()))
            }
        }
    }
}
