//! The envelope: the visible header of an event, its ciphertext and, on a key event, a trailer.
//!
//! ```text
//! version u8 | topic 32 | class u8 | seal tag u8 | epoch u32 | seal fields
//! dependency count u16 | dependencies 32 each, ascending | nonce 24
//! key or membership event with an author proof: length u32 | proof
//! key event: length u32 | ciphertext | trailer; any other event: ciphertext
//! trailer: wraps 36 each, then optionally invitations 144 each | invitation count u16
//! ```
//!
//! Integers are big-endian and every header has exactly one encoding. Fields that consecutive
//! events share come first, so that connections can elide them (see [`crate::frame::EnvelopeBatch`]).

mod header;
mod invitation;
#[cfg(test)]
mod tests;

use std::ops::Range;

use bytes::Bytes;

pub use self::header::{
    Class, Epoch, Header, KeySeal, MAX_DEPENDENCIES, NONCE_LENGTH, Preamble, Seal, SealKind,
};
pub use self::invitation::Invitation;
use crate::id::{EventId, Topic, WrapHint};

/// The event format that this crate reads and writes.
pub const FORMAT_VERSION: u8 = 1;
/// The largest envelope, wraps included.
pub const MAX_ENVELOPE_LENGTH: usize = 1 << 20;
/// The encoded length of a [`Wrap`].
pub const WRAP_LENGTH: usize = 36;
/// The encoded length of an [`Invitation`]. As a multiple of [`WRAP_LENGTH`], it lets the length of
/// a trailer show whether that ends with an invitation count.
pub const INVITATION_LENGTH: usize = 4 * WRAP_LENGTH;

const ID_CONTEXT: &str = "hoska v1 event id";
const WRAPS_CONTEXT: &str = "hoska v1 wraps hash";
const INVITATIONS_CONTEXT: &str = "hoska v1 invitations hash";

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
    proof: Range<u32>,
    ciphertext_start: usize,
    /// The length of everything but the trailer, which is what the ID hashes.
    core_length: usize,
    wraps_end: usize,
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
        let proof_length = if header.has_proof() { take_prefixed(&mut input)?.len() } else { 0 };
        let proof_end = bytes.len() - input.len();
        let proof = (proof_end - proof_length) as u32..proof_end as u32;
        let ciphertext_length = match header.seal {
            Seal::Key(_) => take_prefixed(&mut input)?.len(),
            _ => std::mem::take(&mut input).len(),
        };
        let core_length = bytes.len() - input.len();
        let wraps_end = core_length + measure_wraps(input, header.has_proof())?;
        let ciphertext_start = core_length - ciphertext_length;
        Ok(Self {
            id,
            header,
            bytes,
            header_length,
            proof,
            ciphertext_start,
            core_length,
            wraps_end,
        })
    }

    /// Builds an envelope. A key event gets its wraps from [`Envelope::with_wraps`].
    pub fn assemble(header: &Header, ciphertext: &[u8]) -> Result<Self, EnvelopeError> {
        Self::assemble_with_proof(header, &[], ciphertext)
    }

    /// Like [`Self::assemble`]. `proof` must be empty unless [`Header::has_proof`] is true.
    pub fn assemble_with_proof(
        header: &Header,
        proof: &[u8],
        ciphertext: &[u8],
    ) -> Result<Self, EnvelopeError> {
        let mut bytes = header.encode();
        if header.has_proof() {
            bytes.extend_from_slice(&(proof.len() as u32).to_be_bytes());
            bytes.extend_from_slice(proof);
        } else if !proof.is_empty() {
            return Err(EnvelopeError::InvalidField("proof"));
        }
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
        bytes.extend_from_slice(&self.bytes[self.wraps_end..]);
        Self::parse_stored(self.id, bytes.into())
    }

    /// Returns the same key event with `invitations` in place of the list that this copy carries.
    pub fn with_invitations(&self, invitations: &[Invitation]) -> Result<Self, EnvelopeError> {
        let mut bytes = self.bytes[..self.wraps_end].to_vec();
        if !invitations.is_empty() {
            if self.key_seal().is_none() {
                return Err(EnvelopeError::InvalidField("invitations"));
            }
            bytes.extend(invitations.iter().flat_map(|invitation| &invitation.0));
            // A count that does not fit belongs to an envelope that is too long.
            bytes.extend_from_slice(&(invitations.len() as u16).to_be_bytes());
        }
        Self::parse_stored(self.id, bytes.into())
    }

    /// Returns this copy with the complete wraps or invitations of the `other` copy of the same key
    /// event, or `None` if that adds neither.
    pub fn merge_trailer(&self, other: &Self) -> Option<Self> {
        let mut merged = None;
        if !self.is_complete() && other.is_complete() {
            merged = self.with_wraps(other.iter_wraps()).ok();
        }
        if !self.has_all_invitations() && other.has_all_invitations() {
            let invitations = Vec::from_iter(other.iter_invitations());
            merged = merged.as_ref().unwrap_or(self).with_invitations(&invitations).ok();
        }
        merged
    }

    /// Returns the encoding with only the wraps that match `hint`, and without invitations.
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
        self.get_wrap_bytes().as_chunks::<WRAP_LENGTH>().0.iter().map(|bytes| Wrap {
            hint: WrapHint(std::array::from_fn(|index| bytes[index])),
            ciphertext: std::array::from_fn(|index| bytes[4 + index]),
        })
    }

    /// Returns false for a key event whose wraps are trimmed or corrupt.
    pub fn is_complete(&self) -> bool {
        self.key_seal().is_none_or(|key| {
            key.wraps_hash == blake3::derive_key(WRAPS_CONTEXT, self.get_wrap_bytes())
        })
    }

    /// Iterates over the invitations that this copy carries.
    pub fn iter_invitations(&self) -> impl Iterator<Item = Invitation> + '_ {
        self.get_invitation_entries().iter().copied().map(Invitation)
    }

    /// Returns false for a key event whose invitation list is trimmed or corrupt.
    pub fn has_all_invitations(&self) -> bool {
        self.key_seal().and_then(|key| key.invitations_hash).is_none_or(|hash| {
            hash == blake3::derive_key(
                INVITATIONS_CONTEXT,
                self.get_invitation_entries().as_flattened(),
            )
        })
    }

    /// Returns whether a store has deleted the ciphertext of this message or chunk. Only
    /// [`Self::header_bytes`] remain, which do not hash to the ID and must not leave the device.
    pub fn is_pruned(&self) -> bool {
        self.header.class != Class::Control && self.bytes.len() == self.header_length
    }

    /// Returns true if this is a key event that directly follows the membership event `previous`. An
    /// upload keeps the two together, because the devices that `previous` admits need that key.
    pub fn is_key_after(&self, previous: &Self) -> bool {
        self.key_seal().is_some()
            && previous.header.key_id().is_some()
            && self.header.dependencies.contains(&previous.id)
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

    /// Returns the encrypted author proof, which is empty unless [`Header::has_proof`] is true.
    pub fn proof(&self) -> &[u8] {
        &self.bytes[self.proof.start as usize..self.proof.end as usize]
    }

    /// Returns the ciphertext.
    pub fn ciphertext(&self) -> &[u8] {
        &self.bytes[self.ciphertext_start..self.core_length]
    }

    /// Returns the encoding without wraps and invitations.
    pub fn core_bytes(&self) -> &[u8] {
        &self.bytes[..self.core_length]
    }

    /// Returns the whole encoding.
    pub fn bytes(&self) -> &Bytes {
        &self.bytes
    }

    fn get_wrap_bytes(&self) -> &[u8] {
        &self.bytes[self.core_length..self.wraps_end]
    }

    fn get_invitation_entries(&self) -> &[[u8; INVITATION_LENGTH]] {
        self.bytes[self.wraps_end..].as_chunks().0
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

/// Computes [`KeySeal::invitations_hash`] over `invitations` in the order given.
pub fn hash_invitations(invitations: &[Invitation]) -> [u8; 32] {
    let bytes: Vec<u8> = invitations.iter().flat_map(|invitation| invitation.0).collect();
    blake3::derive_key(INVITATIONS_CONTEXT, &bytes)
}

/// Returns the length of the wraps that start `trailer`.
fn measure_wraps(trailer: &[u8], allows_invitations: bool) -> Result<usize, EnvelopeError> {
    match trailer.split_last_chunk() {
        _ if trailer.len().is_multiple_of(WRAP_LENGTH) => Ok(trailer.len()),
        Some((entries, &count))
            if allows_invitations && entries.len().is_multiple_of(WRAP_LENGTH) =>
        {
            let count = usize::from(u16::from_be_bytes(count));
            let length = entries.len().checked_sub(count * INVITATION_LENGTH);
            length.filter(|_| count > 0).ok_or(EnvelopeError::InvalidField("invitations"))
        }
        _ => Err(EnvelopeError::InvalidField("wraps")),
    }
}

/// Takes a 32-bit length and that many bytes.
fn take_prefixed<'a>(input: &mut &'a [u8]) -> Result<&'a [u8], EnvelopeError> {
    let length = u32::from_be_bytes(take_array(input)?) as usize;
    input.split_off(..length).ok_or(EnvelopeError::Truncated)
}

fn take_array<const N: usize>(input: &mut &[u8]) -> Result<[u8; N], EnvelopeError> {
    let (array, rest) = input.split_first_chunk().ok_or(EnvelopeError::Truncated)?;
    *input = rest;
    Ok(*array)
}
