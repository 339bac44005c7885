//! Seals and opens the events under a content key.

mod content;
mod correction;
mod verify;

pub use content::{Attachment, Content, Location};
pub use correction::{Correction, Replacement};
use hoska_wire::{Class, Envelope, EventId, Header, Seal, codec, define_id};
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
pub use verify::{MessageBatch, verify_messages};

use crate::crypto::{ContentKey, cipher};
use crate::error::{AuthorError, Rejection};
use crate::identity::LocalDevice;
use crate::membership::KeyView;

const HAS_PREVIOUS: u32 = 1;
const HAS_OPERATION_ID: u32 = 2;
const FLAG_BIT_COUNT: u32 = 2;

define_id!(
    /// Identifies a queued draft, so that one that is sealed again after a restore shows once.
    OperationId,
    16
);

/// A decrypted message. Its group, key, class and parent are in the envelope's header.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    /// The author's index in the roster of the key. See [`KeyView::get_author`].
    pub author_index: u32,
    /// Orders messages within an epoch: one more than the highest that the author had seen.
    pub counter: u32,
    /// The position in the author device's chain of messages in this group.
    pub sequence: u64,
    /// The author device's previous message in this group. It is not a dependency.
    pub previous: Option<EventId>,
    /// The author's clock in seconds since 1970. It is a label that no rule reads.
    pub sent_at_seconds: u64,
    /// Present if the draft was queued before it was sealed.
    pub operation_id: Option<OperationId>,
    /// The payload.
    pub content: Content,
}

/// The input of [`seal_message`].
#[derive(Clone, Copy, Debug)]
pub struct MessageDraft<'a> {
    /// `Urgent`, `Message` or `Bulk`.
    pub class: Class,
    /// The message that this one replies to. A `Bulk` event has none.
    pub parent: Option<EventId>,
    /// See [`Message::counter`].
    pub counter: u32,
    /// See [`Message::sequence`].
    pub sequence: u64,
    /// See [`Message::previous`].
    pub previous: Option<EventId>,
    /// See [`Message::sent_at_seconds`].
    pub sent_at_seconds: u64,
    /// See [`Message::operation_id`].
    pub operation_id: Option<OperationId>,
    /// The payload.
    pub content: &'a Content,
}

/// The varints that start a body. The optional IDs and the payload follow.
#[derive(Serialize, Deserialize)]
struct BodyPrefix {
    author_index: u32,
    counter: u32,
    sequence: u64,
    sent_at_seconds: u64,
    type_and_flags: u32,
}

/// Seals `draft` under a key that [`crate::Group::select_key`] returned.
pub fn seal_message(
    local: LocalDevice,
    key: &KeyView,
    content_key: &ContentKey,
    draft: &MessageDraft,
    rng: &mut (impl CryptoRng + ?Sized),
) -> Result<Envelope, AuthorError> {
    if draft.class == Class::Control {
        return Err(Rejection::HeaderMismatch("class").into());
    }
    let author_index = key.view.find_index(local.to_author()).ok_or(Rejection::NotLive)?;
    let mut body = codec::encode(&BodyPrefix {
        author_index: author_index as u32,
        counter: draft.counter,
        sequence: draft.sequence,
        sent_at_seconds: draft.sent_at_seconds,
        type_and_flags: draft.content.get_type() << FLAG_BIT_COUNT
            | draft.previous.map_or(0, |_| HAS_PREVIOUS)
            | draft.operation_id.map_or(0, |_| HAS_OPERATION_ID),
    });
    body.extend(draft.previous.iter().flat_map(|id| id.0));
    body.extend(draft.operation_id.iter().flat_map(|id| id.0));
    draft.content.encode_into(&mut body);
    let mut header = Header {
        topic: key.group,
        class: draft.class,
        epoch: key.epoch,
        seal: Seal::Member { key_id: key.id },
        dependencies: draft.parent.into_iter().collect(),
        nonce: [0; 24],
    };
    header.nonce = local.secrets.generate_hedged(&header.encode(), &body, rng);
    Ok(cipher::seal(&header, content_key.as_bytes(), local.secrets.signing_key(), &body)?)
}

/// Decrypts and decodes a message that was verified before. It does not check the signature.
pub fn open_message(envelope: &Envelope, content_key: &ContentKey) -> Result<Message, Rejection> {
    decode_body(&cipher::open(envelope, content_key.as_bytes())?.body)
}

fn decode_body(body: &[u8]) -> Result<Message, Rejection> {
    let (prefix, mut rest): (BodyPrefix, _) =
        postcard::take_from_bytes(body).map_err(|_| Rejection::Malformed)?;
    let has_flag = |flag| prefix.type_and_flags & flag != 0;
    let previous = take_optional_array(has_flag(HAS_PREVIOUS), &mut rest)?.map(EventId);
    let operation_id = take_optional_array(has_flag(HAS_OPERATION_ID), &mut rest)?.map(OperationId);
    Ok(Message {
        author_index: prefix.author_index,
        counter: prefix.counter,
        sequence: prefix.sequence,
        previous,
        sent_at_seconds: prefix.sent_at_seconds,
        operation_id,
        content: Content::decode(prefix.type_and_flags >> FLAG_BIT_COUNT, rest),
    })
}

fn take_optional_array<const N: usize>(
    is_present: bool,
    input: &mut &[u8],
) -> Result<Option<[u8; N]>, Rejection> {
    if !is_present {
        return Ok(None);
    }
    let (array, rest) = input.split_first_chunk().ok_or(Rejection::Malformed)?;
    *input = rest;
    Ok(Some(*array))
}
