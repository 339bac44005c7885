//! The envelope: the visible header of an event, its ciphertext and, on a key event, its wraps.
//!
//! ```text
//! version u8 | topic 32 | class u8 | seal tag u8 | epoch u32 | seal fields
//! dependency count u16 | dependencies 32 each, ascending | nonce 24
//! ciphertext (key event: length u32, ciphertext, then wraps of 36 bytes each)
//! ```
//!
//! Integers are big-endian and every header has exactly one encoding. Fields that consecutive
//! events share come first, so that connections can elide them (see [`crate::frame::EnvelopeBatch`]).

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::id::{EventId, Topic, WrapHint};

/// The event format that this crate reads and writes.
pub const FORMAT_VERSION: u8 = 1;
/// The largest envelope, wraps included.
pub const MAX_ENVELOPE_LENGTH: usize = 1 << 20;
/// The most dependencies that one header names besides its key.
pub const MAX_DEPENDENCIES: usize = 1024;
/// The length of the random nonce that ends every header.
pub const NONCE_LENGTH: usize = 24;
/// The encoded length of a [`Wrap`].
pub const WRAP_LENGTH: usize = 36;

const ID_CONTEXT: &str = "hoska v1 event id";
const WRAPS_CONTEXT: &str = "hoska v1 wraps hash";

/// The depth of a key in its group's control DAG. Create and inbox events have epoch 0, a key
/// event has one more than its deepest dependency, and any other event has the epoch of its key.
pub type Epoch = u32;

/// The priority of an event, highest first. Each class of a topic is synchronized separately.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[repr(u8)]
pub enum Class {
    /// Create, membership, key and inbox events.
    Control = 0,
    /// A message that goes ahead of any backlog.
    Urgent = 1,
    /// An ordinary message.
    Message = 2,
    /// A chunk of an attachment, which devices fetch on demand.
    Bulk = 3,
}

impl Class {
    /// Every class, indexed by its encoding.
    pub const ALL: [Self; 4] = [Self::Control, Self::Urgent, Self::Message, Self::Bulk];
}

/// Identifies the key that decrypts an event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Seal {
    /// A group's create event, under a control key that the first key events hold.
    Root {
        /// The hash of that control key.
        control_commitment: [u8; 32],
    },
    /// A key event, under its own control key.
    Key(Box<KeySeal>),
    /// A membership event under the control key of `key_id`, or a message under its content key.
    Member {
        /// The key event.
        key_id: EventId,
    },
    /// A notice for the one device that owns the topic.
    Inbox {
        /// The sender's single-use X25519 public key.
        ephemeral_key: [u8; 32],
    },
}

/// The header fields of a key event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct KeySeal {
    /// The X25519 public key that all wraps share.
    pub ephemeral_key: [u8; 32],
    /// The hash of the control key.
    pub control_commitment: [u8; 32],
    /// The hash of the content key.
    pub content_commitment: [u8; 32],
    /// [`hash_wraps`] of all wraps, through which the event ID covers them.
    pub wraps_hash: [u8; 32],
}

/// A key event's secret, encrypted for one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wrap {
    /// Selects the recipient.
    pub hint: WrapHint,
    /// The encrypted secret. The commitments in the header authenticate it.
    pub ciphertext: [u8; 32],
}

/// The part of an event that relays can read.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Header {
    /// All zero on a create event, whose topic is its own ID. Prefer [`Envelope::topic`].
    pub topic: Topic,
    /// The priority.
    pub class: Class,
    /// The depth of the key.
    pub epoch: Epoch,
    /// The key.
    pub seal: Seal,
    /// Ascending, without duplicates and without the key: control events, or a message's parent.
    pub dependencies: Vec<EventId>,
    /// Random; selects the event's cipher key.
    pub nonce: [u8; NONCE_LENGTH],
}

/// Bytes that are not an envelope.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EnvelopeError {
    /// The envelope ends inside a field.
    #[error("envelope is truncated")]
    Truncated,
    /// The envelope exceeds [`MAX_ENVELOPE_LENGTH`].
    #[error("envelope length {0} exceeds the limit of {MAX_ENVELOPE_LENGTH} bytes")]
    TooLong(usize),
    /// The format version is not [`FORMAT_VERSION`].
    #[error("event format version {0} is not supported; expected {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    /// A field has a value that the format does not allow, alone or with this kind of seal.
    #[error("envelope field `{0}` is invalid")]
    InvalidField(&'static str),
}

impl Header {
    /// Encodes the header. These bytes are the cipher's associated data and are signed.
    pub fn encode(&self) -> Vec<u8> {
        let (tag, seal_fields): (u8, &[&[u8; 32]]) = match &self.seal {
            Seal::Root { control_commitment } => (0, &[control_commitment]),
            Seal::Key(key) => (
                1,
                &[
                    &key.ephemeral_key,
                    &key.control_commitment,
                    &key.content_commitment,
                    &key.wraps_hash,
                ],
            ),
            Seal::Member { key_id } => (2, &[&key_id.0]),
            Seal::Inbox { ephemeral_key } => (3, &[ephemeral_key]),
        };
        // A count that does not fit stays above MAX_DEPENDENCIES, so parsing refuses it.
        let dependency_count = u16::try_from(self.dependencies.len()).unwrap_or(u16::MAX);
        let mut bytes = Vec::with_capacity(256);
        bytes.push(FORMAT_VERSION);
        bytes.extend_from_slice(&self.topic.0);
        bytes.extend_from_slice(&[self.class as u8, tag]);
        bytes.extend_from_slice(&self.epoch.to_be_bytes());
        bytes.extend(seal_fields.iter().copied().flatten());
        bytes.extend_from_slice(&dependency_count.to_be_bytes());
        bytes.extend(self.dependencies.iter().flat_map(|id| id.0));
        bytes.extend_from_slice(&self.nonce);
        bytes
    }

    fn decode(input: &mut &[u8]) -> Result<Self, EnvelopeError> {
        let Preamble { topic, class, seal_kind, epoch } = Preamble::decode(input)?;
        let seal = match seal_kind {
            SealKind::Root => Seal::Root { control_commitment: take_array(input)? },
            SealKind::Key => Seal::Key(Box::new(KeySeal {
                ephemeral_key: take_array(input)?,
                control_commitment: take_array(input)?,
                content_commitment: take_array(input)?,
                wraps_hash: take_array(input)?,
            })),
            SealKind::Member => Seal::Member { key_id: EventId(take_array(input)?) },
            SealKind::Inbox => Seal::Inbox { ephemeral_key: take_array(input)? },
        };
        let dependencies = (0..u16::from_be_bytes(take_array(input)?))
            .map(|_| take_array(input).map(EventId))
            .collect::<Result<_, _>>()?;
        let header = Self { topic, class, epoch, seal, dependencies, nonce: take_array(input)? };
        header.validate()?;
        Ok(header)
    }

    fn validate(&self) -> Result<(), EnvelopeError> {
        let (is_in_epoch_zero, allowed_dependency_counts) = match (&self.seal, self.class) {
            (Seal::Root { .. } | Seal::Inbox { .. }, Class::Control) => (true, 0..=0),
            (Seal::Key(_), Class::Control) => (false, 1..=MAX_DEPENDENCIES),
            (Seal::Member { .. }, Class::Control) => (false, 0..=MAX_DEPENDENCIES),
            (Seal::Member { .. }, Class::Urgent | Class::Message) => (false, 0..=1),
            (Seal::Member { .. }, Class::Bulk) => (false, 0..=0),
            _ => return Err(EnvelopeError::InvalidField("class")),
        };
        if (self.epoch == 0) != is_in_epoch_zero {
            return Err(EnvelopeError::InvalidField("epoch"));
        }
        if matches!(self.seal, Seal::Root { .. }) && self.topic.0 != [0; 32] {
            return Err(EnvelopeError::InvalidField("topic"));
        }
        if !allowed_dependency_counts.contains(&self.dependencies.len())
            || !self.dependencies.is_sorted_by(|left, right| left < right)
            || self.key_id().is_some_and(|key_id| self.dependencies.contains(&key_id))
        {
            return Err(EnvelopeError::InvalidField("dependencies"));
        }
        Ok(())
    }

    /// Returns the key event that this event is sealed under, unless it carries its own key.
    pub fn key_id(&self) -> Option<EventId> {
        match self.seal {
            Seal::Member { key_id } => Some(key_id),
            _ => None,
        }
    }

    /// Iterates over everything that the event depends on: its key, then `dependencies`.
    pub fn iter_dependencies(&self) -> impl Iterator<Item = EventId> + '_ {
        self.key_id().into_iter().chain(self.dependencies.iter().copied())
    }
}

/// The type of an event, as far as its header tells.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SealKind {
    /// [`Seal::Root`].
    Root,
    /// [`Seal::Key`].
    Key,
    /// [`Seal::Member`].
    Member,
    /// [`Seal::Inbox`].
    Inbox,
}

/// The fixed-length start of a header, which is all that an expired event retains.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Preamble {
    /// As in [`Header::topic`].
    pub topic: Topic,
    /// The priority.
    pub class: Class,
    /// The kind of seal.
    pub seal_kind: SealKind,
    /// The depth of the key.
    pub epoch: Epoch,
}

impl Preamble {
    /// Parses the start of the envelope with ID `id`. The topic is right for a create event too.
    pub fn parse(id: EventId, mut bytes: &[u8]) -> Result<Self, EnvelopeError> {
        let mut preamble = Self::decode(&mut bytes)?;
        if preamble.seal_kind == SealKind::Root {
            preamble.topic = id.into();
        }
        Ok(preamble)
    }

    fn decode(input: &mut &[u8]) -> Result<Self, EnvelopeError> {
        let [version] = take_array(input)?;
        if version != FORMAT_VERSION {
            return Err(EnvelopeError::UnsupportedVersion(version));
        }
        let topic = Topic(take_array(input)?);
        let [class, tag] = take_array(input)?;
        let class = *Class::ALL.get(class as usize).ok_or(EnvelopeError::InvalidField("class"))?;
        let seal_kind = match tag {
            0 => SealKind::Root,
            1 => SealKind::Key,
            2 => SealKind::Member,
            3 => SealKind::Inbox,
            _ => return Err(EnvelopeError::InvalidField("seal")),
        };
        Ok(Self { topic, class, seal_kind, epoch: Epoch::from_be_bytes(take_array(input)?) })
    }
}

/// A well-formed event with its ID. Nothing about its ciphertext has been checked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Envelope {
    id: EventId,
    header: Header,
    bytes: Bytes,
    header_length: usize,
    ciphertext_start: usize,
    /// The length of everything but the wraps, which is what the ID hashes.
    core_length: usize,
}

impl Envelope {
    /// Parses `bytes` and computes the ID.
    pub fn parse(bytes: Bytes) -> Result<Self, EnvelopeError> {
        let mut envelope = Self::parse_stored(EventId([0; 32]), bytes)?;
        let hash = blake3::derive_key(ID_CONTEXT, &envelope.bytes[..envelope.core_length]);
        envelope.id = EventId(hash);
        if let Some(key_id) = envelope.header.key_id() {
            let prefix = key_id.key_prefix().0;
            envelope.id.0[..prefix.len()].copy_from_slice(&prefix);
        }
        Ok(envelope)
    }

    /// Parses `bytes` without hashing them. Only for a store that computed `id` when it wrote them.
    pub fn parse_stored(id: EventId, bytes: Bytes) -> Result<Self, EnvelopeError> {
        if bytes.len() > MAX_ENVELOPE_LENGTH {
            return Err(EnvelopeError::TooLong(bytes.len()));
        }
        let mut input = &bytes[..];
        let header = Header::decode(&mut input)?;
        let header_length = bytes.len() - input.len();
        let wraps_length = if let Seal::Key(_) = header.seal {
            let ciphertext_length = u32::from_be_bytes(take_array(&mut input)?) as usize;
            input.len().checked_sub(ciphertext_length).ok_or(EnvelopeError::Truncated)?
        } else {
            0
        };
        if wraps_length % WRAP_LENGTH != 0 {
            return Err(EnvelopeError::InvalidField("wraps"));
        }
        let (ciphertext_start, core_length) =
            (bytes.len() - input.len(), bytes.len() - wraps_length);
        Ok(Self { id, header, bytes, header_length, ciphertext_start, core_length })
    }

    /// Builds an envelope. A key event gets its wraps from [`Envelope::with_wraps`].
    pub fn assemble(header: &Header, ciphertext: &[u8]) -> Result<Self, EnvelopeError> {
        let mut bytes = header.encode();
        if let Seal::Key(_) = header.seal {
            bytes.extend_from_slice(&(ciphertext.len() as u32).to_be_bytes());
        }
        bytes.extend_from_slice(ciphertext);
        Self::parse(bytes.into())
    }

    /// Returns the same key event with `wraps` in place of the wraps that this copy carries.
    pub fn with_wraps(&self, wraps: impl IntoIterator<Item = Wrap>) -> Result<Self, EnvelopeError> {
        let mut bytes = self.bytes[..self.core_length].to_vec();
        bytes.extend(wraps.into_iter().flat_map(Wrap::encode));
        if self.key_seal().is_none() && bytes.len() > self.core_length {
            return Err(EnvelopeError::InvalidField("wraps"));
        }
        Self::parse_stored(self.id, bytes.into())
    }

    /// Returns the encoding with only the wraps that match `hint`.
    pub fn trim_wraps(&self, hint: WrapHint) -> Bytes {
        if self.core_length == self.bytes.len() {
            return self.bytes.clone();
        }
        let mut bytes = self.bytes[..self.core_length].to_vec();
        bytes.extend(self.iter_wraps().filter(|wrap| wrap.hint == hint).flat_map(Wrap::encode));
        bytes.into()
    }

    /// Iterates over the wraps that this copy carries. The ID does not authenticate a subset.
    pub fn iter_wraps(&self) -> impl Iterator<Item = Wrap> + '_ {
        self.bytes[self.core_length..].as_chunks::<WRAP_LENGTH>().0.iter().map(|bytes| Wrap {
            hint: WrapHint(std::array::from_fn(|index| bytes[index])),
            ciphertext: std::array::from_fn(|index| bytes[4 + index]),
        })
    }

    /// Returns false for a key event whose wraps are trimmed or corrupt.
    pub fn is_complete(&self) -> bool {
        self.key_seal().is_none_or(|key| {
            key.wraps_hash == blake3::derive_key(WRAPS_CONTEXT, &self.bytes[self.core_length..])
        })
    }

    /// Returns the event ID.
    pub fn id(&self) -> EventId {
        self.id
    }

    /// Returns the topic, also for a create event.
    pub fn topic(&self) -> Topic {
        match self.header.seal {
            Seal::Root { .. } => self.id.into(),
            _ => self.header.topic,
        }
    }

    /// Returns the header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// Returns the header fields of a key event.
    pub fn key_seal(&self) -> Option<&KeySeal> {
        match &self.header.seal {
            Seal::Key(key) => Some(key),
            _ => None,
        }
    }

    /// Returns the encoded header.
    pub fn header_bytes(&self) -> &[u8] {
        &self.bytes[..self.header_length]
    }

    /// Returns the ciphertext.
    pub fn ciphertext(&self) -> &[u8] {
        &self.bytes[self.ciphertext_start..self.core_length]
    }

    /// Returns the encoding without wraps.
    pub fn core_bytes(&self) -> &[u8] {
        &self.bytes[..self.core_length]
    }

    /// Returns the whole encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }
}

impl Wrap {
    fn encode(self) -> impl Iterator<Item = u8> {
        self.hint.0.into_iter().chain(self.ciphertext)
    }
}

/// Computes [`KeySeal::wraps_hash`] over `wraps` in the order given.
pub fn hash_wraps(wraps: &[Wrap]) -> [u8; 32] {
    let bytes: Vec<u8> = wraps.iter().copied().flat_map(Wrap::encode).collect();
    blake3::derive_key(WRAPS_CONTEXT, &bytes)
}

fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], EnvelopeError> {
    let (array, rest) = input.split_first_chunk().ok_or(EnvelopeError::Truncated)?;
    *input = rest;
    Ok(*array)
}
