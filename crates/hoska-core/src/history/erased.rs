//! The table `erased_messages`: what remains of a retracted message, and of its edits.

use hoska_base::Error;
use hoska_base::model::UserId;
use hoska_gate::Tables;
use hoska_group::{Content, Correction, Message, OperationId};
use hoska_store::decode;
use hoska_wire::{EventId, Topic, codec};
use serde::{Deserialize, Serialize};

/// A body without its content. Chains, cutoffs and the display order need no more.
#[derive(Serialize, Deserialize)]
struct Remainder {
    author_index: u32,
    counter: u32,
    sequence: u64,
    previous: Option<EventId>,
    sent_at_seconds: u64,
    operation_id: Option<OperationId>,
    draft_hash: Option<[u8; 32]>,
}

/// Marks a message whose content is a stand-in for the erased one.
#[derive(Clone, Copy)]
pub struct Erased {
    /// The retracted message, which is this one unless this is an edit.
    pub target: EventId,
    /// Whether a reply has arrived since the erasure.
    pub has_reply: bool,
    /// It recognizes a copy that a restored device seals later, which must stay hidden too.
    pub draft_hash: Option<[u8; 32]>,
}

pub struct ErasedMessages<'a> {
    tables: Tables<'a>,
}

impl<'a> ErasedMessages<'a> {
    pub fn new(tables: Tables<'a>) -> Self {
        Self { tables }
    }

    pub fn insert_remainder(
        &self,
        topic: Topic,
        id: EventId,
        body: &Message,
        erased: Erased,
    ) -> Result<(), Error> {
        let &Message {
            author_index,
            counter,
            sequence,
            previous,
            sent_at_seconds,
            operation_id,
            ..
        } = body;
        let Erased { target, has_reply, draft_hash } = erased;
        let remainder = Remainder {
            author_index,
            counter,
            sequence,
            previous,
            sent_at_seconds,
            operation_id,
            draft_hash,
        };
        let row = (id.0, topic.0, target.0, has_reply, codec::encode(&remainder));
        Ok(self
            .tables
            .execute("INSERT INTO erased_messages VALUES (?, ?, ?, ?, ?)", row)
            .map(drop)?)
    }

    /// Returns the body of an erased message with an empty text, or of an edit without its replacement.
    pub fn find_remainder(&self, id: EventId) -> Result<Option<(Message, Erased)>, Error> {
        let query = "SELECT target, has_reply, remainder FROM erased_messages WHERE id = ?";
        let row: Option<(_, bool, Vec<u8>)> =
            self.tables.query_optional(query, [id.0], |row| row.try_into())?;
        let Some((target, has_reply, bytes)) = row else { return Ok(None) };
        let Remainder {
            author_index,
            counter,
            sequence,
            previous,
            sent_at_seconds,
            operation_id,
            draft_hash,
        } = decode(&bytes)?;
        let target = EventId(target);
        let content = match target == id {
            true => Content::Text(String::new()),
            false => Content::Correction(Correction { target, replacement: None }),
        };
        let body = Message {
            author_index,
            counter,
            sequence,
            previous,
            sent_at_seconds,
            operation_id,
            content,
        };
        Ok(Some((body, Erased { target, has_reply, draft_hash })))
    }

    /// Lists `target` and its edits, as far as they are erased.
    pub fn list_erased_ids(&self, target: EventId) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM erased_messages WHERE target = ?";
        Ok(self.tables.query_all(query, [target.0], |row| row.get(0).map(EventId))?)
    }

    /// Lists each admin who has retracted something that is erased in `topic`, with that target.
    pub fn list_admin_retractions(&self, topic: Topic) -> Result<Vec<(UserId, EventId)>, Error> {
        let query = "SELECT DISTINCT user, target FROM erased_messages
                     CROSS JOIN corrections USING (target, topic)
                     WHERE topic = ? AND is_admin AND is_retraction ORDER BY user";
        Ok(self
            .tables
            .query_all(query, [topic.0], |row| Ok((UserId(row.get(0)?), EventId(row.get(1)?))))?)
    }

    /// Returns whether `parent` is erased.
    pub fn record_reply(&self, parent: EventId) -> Result<bool, Error> {
        let update = "UPDATE erased_messages SET has_reply = 1 WHERE id = ?";
        Ok(self.tables.execute(update, [parent.0])? > 0)
    }

    pub fn delete_remainder(&self, id: EventId) -> Result<(), Error> {
        Ok(self.tables.execute("DELETE FROM erased_messages WHERE id = ?", [id.0]).map(drop)?)
    }

    pub fn delete_group_remainders(&self, topic: Topic) -> Result<(), Error> {
        Ok(self
            .tables
            .execute("DELETE FROM erased_messages WHERE topic = ?", [topic.0])
            .map(drop)?)
    }
}
