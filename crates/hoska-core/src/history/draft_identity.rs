//! Tells whether messages were sealed from the same draft.

use hoska_group::{Attachment, Author, Content, OperationId};
use hoska_wire::{Class, EventId, Topic, codec};

use crate::history::stored::StoredMessage;

/// What the copies of one draft have in common.
pub struct DraftIdentity<'a> {
    pub topic: Topic,
    pub author: Author,
    pub operation_id: OperationId,
    pub class: Class,
    pub parent: Option<EventId>,
    /// The chunks of a file do not count, because they depend on the key.
    pub content: &'a Content,
    /// The result of [`Self::compute_hash`] if `content` is erased.
    pub known_hash: Option<[u8; 32]>,
}

impl<'a> DraftIdentity<'a> {
    pub fn from_message(message: &'a StoredMessage) -> Option<Self> {
        let header = message.envelope.header();
        Some(Self {
            topic: header.topic,
            author: message.author.author,
            operation_id: message.body.operation_id?,
            class: header.class,
            parent: header.dependencies.first().copied(),
            content: &message.body.content,
            known_hash: message.erased.and_then(|erased| erased.draft_hash),
        })
    }

    pub fn compute_hash(&self) -> [u8; 32] {
        let Self { topic, author, operation_id, class, parent, content, known_hash } = self;
        if let Some(hash) = known_hash {
            return *hash;
        }
        let content = match content {
            Content::Text(text) => codec::encode(&(0, text)),
            Content::Location(location) => codec::encode(&(1, location)),
            Content::Attachment(Attachment { name, media_type, size, caption, .. }) => {
                codec::encode(&(2, name, media_type, size, caption))
            }
            Content::Chunk(bytes) => codec::encode(&(3, bytes)),
            Content::Correction(correction) => codec::encode(&(5, correction)),
            Content::Unknown { content_type, payload } => {
                codec::encode(&(4, content_type, payload))
            }
        };
        let scope = (topic.0, author.user.0, author.device.0, operation_id.0);
        blake3::hash(&codec::encode(&(scope, *class as u8, parent, content))).into()
    }

    pub fn is_sealed_in(&self, message: &StoredMessage) -> bool {
        DraftIdentity::from_message(message)
            .is_some_and(|other| other.compute_hash() == self.compute_hash())
    }
}
