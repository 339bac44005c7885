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

mod header;

use bytes::Bytes;

pub use self::header::{
    Class, Epoch, Header, KeySeal, MAX_DEPENDENCIES, NONCE_LENGTH, Preamble, Seal, SealKind,
};
use crate::id::{EventId, Topic, WrapHint};

/// The event format that this crate reads and writes.
pub const FORMAT_VERSION: u8 = 1;
/// The largest envelope, wraps included.
pub const MAX_ENVELOPE_LENGTH: usize = 1 << 20;
/// The encoded length of a [`Wrap`].
pub const WRAP_LENGTH: usize = 36;

const ID_CONTEXT: &str = "hoska v1 event id";
const WRAPS_CONTEXT: &str = "hoska v1 wraps hash";

/// A key event's secret, encrypted for one device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Wrap {
    /// Selects the recipient.
    pub hint: WrapHint,
    /// The encrypted secret. The commitments in the header authenticate it.
    pub ciphertext: [u8; 32],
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
        let hash = blake3::derive_key(ID_CONTEXT, envelope.core_bytes());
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
        let mut bytes = self.core_bytes().to_vec();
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
        let mut bytes = self.core_bytes().to_vec();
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

    /// Returns whether a store has deleted the ciphertext of this message or chunk. Only
    /// [`Self::header_bytes`] remain, which do not hash to the ID and must not leave the device.
    pub fn is_pruned(&self) -> bool {
        self.header.class != Class::Control && self.bytes.len() == self.header_length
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
