//! The visible part of an event.

use super::Id;
use super::crypto::derive_hash;

const WRAP_LENGTH: usize = 36;
const INVITATION_LENGTH: usize = 144;
const INVITATION_CIPHERTEXT_LENGTH: usize = 80;

/// Identifies the key that decrypts an event.
#[derive(Clone, Copy, Debug)]
pub enum Seal {
    Root,
    Key { ephemeral_key: [u8; 32], control_commitment: Id },
    Member { key: Id },
    Inbox { ephemeral_key: [u8; 32] },
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub id: Id,
    pub length: usize,
    /// The encoding without wraps and invitations, which the ID covers.
    pub core: Vec<u8>,
    pub topic: Id,
    pub is_control: bool,
    pub epoch: u32,
    pub seal: Seal,
    /// Without the key of a [`Seal::Member`].
    pub dependencies: Vec<Id>,
    /// The associated data. It ends with the nonce.
    pub header: Vec<u8>,
    /// The encrypted author proof, which the seals of earlier releases lack.
    pub proof: Option<Vec<u8>>,
    pub ciphertext: Vec<u8>,
    /// The encrypted secrets, without their hints.
    pub wraps: Vec<[u8; 32]>,
}

impl Envelope {
    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let input = &mut &*bytes;
        let (_version, topic) = (take::<1>(input)?, Id(take(input)?));
        let ([class, seal_tag], epoch) = (take(input)?, u32::from_be_bytes(take(input)?));
        let seal = match (seal_tag, take(input)?) {
            (0, _) => Seal::Root,
            (1 | 4, ephemeral_key) => {
                let control_commitment = Id(take(input)?);
                // The content commitment, the hash of the wraps, and that of the invitations.
                input.split_off(..if seal_tag == 4 { 96 } else { 64 })?;
                Seal::Key { ephemeral_key, control_commitment }
            }
            (2 | 5, key) => Seal::Member { key: Id(key) },
            (3, ephemeral_key) => Seal::Inbox { ephemeral_key },
            _ => return None,
        };
        let dependency_count = u16::from_be_bytes(take(input)?);
        let dependencies =
            (0..dependency_count).map(|_| take(input).map(Id)).collect::<Option<_>>()?;
        take::<24>(input)?;
        let header = bytes[..bytes.len() - input.len()].to_vec();
        let proof = if seal_tag >= 4 { Some(take_prefixed(input)?) } else { None };
        let ciphertext = match seal {
            Seal::Key { .. } => take_prefixed(input)?,
            _ => std::mem::take(input).to_vec(),
        };
        let core = bytes[..bytes.len() - input.len()].to_vec();
        // A count of two bytes follows the invitations, if there are any.
        if input.len() % WRAP_LENGTH == 2 {
            let count = usize::from(u16::from_be_bytes(*input.last_chunk()?));
            *input = &input[..input.len().checked_sub(count * INVITATION_LENGTH + 2)?];
        }
        let (wraps, []) = input.as_chunks::<WRAP_LENGTH>() else { return None };
        let mut id = Id(derive_hash("hoska v1 event id", &[&core]));
        if let Seal::Member { key } = seal {
            id.0[..4].copy_from_slice(&key.0[..4]);
        }
        Some(Self {
            id,
            length: bytes.len(),
            core,
            topic: if let Seal::Root = seal { id } else { topic },
            is_control: class == 0,
            epoch,
            seal,
            dependencies,
            header,
            proof,
            ciphertext,
            wraps: wraps.iter().filter_map(|wrap| wrap.last_chunk().copied()).collect(),
        })
    }

    /// Returns whether this is the inbox event of an entry in a key event's list of invitations.
    pub fn is_listed_invitation(&self) -> bool {
        matches!(self.seal, Seal::Inbox { .. })
            && self.ciphertext.len() == INVITATION_CIPHERTEXT_LENGTH
    }
}

/// Removes the first `N` bytes from `input`.
pub fn take<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*array)
}

/// Removes a length of four bytes from `input`, and that many bytes after it.
fn take_prefixed(input: &mut &[u8]) -> Option<Vec<u8>> {
    let length = u32::from_be_bytes(take(input)?) as usize;
    input.split_off(..length).map(<[u8]>::to_vec)
}
