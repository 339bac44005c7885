//! The first applied message with each operation ID, by which copies of a draft are found.

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_gate::Tables;
use hoska_group::{Author, OperationId};
use hoska_wire::{Topic, codec};

use crate::row_cache::CachedRow;
use crate::rows::query_decoded;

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
    pub fn locate_draft(topic: Topic, author: Author, mut id: OperationId) -> (Self, usize) {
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
