//! The visible part of an event.

use super::Id;
use super::crypto::derive_hash;

/// Identifies the key that decrypts an event.
#[derive(Clone, Copy, Debug)]
pub enum Seal {
    Root,
    Key { ephemeral_key: [u8; 32] },
    Member { key: Id },
    Inbox { ephemeral_key: [u8; 32] },
}

#[derive(Clone, Debug)]
pub struct Envelope {
    pub id: Id,
    pub length: usize,
    /// The encoding without wraps, which the ID covers.
    pub core: Vec<u8>,
    pub topic: Id,
    pub is_control: bool,
    pub epoch: u32,
    pub seal: Seal,
    /// Without the key of a [`Seal::Member`].
    pub dependencies: Vec<Id>,
    /// The associated data. It ends with the nonce.
    pub header: Vec<u8>,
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
            (1, ephemeral_key) => take::<96>(input).map(|_| Seal::Key { ephemeral_key })?,
            (2, key) => Seal::Member { key: Id(key) },
            (3, ephemeral_key) => Seal::Inbox { ephemeral_key },
            _ => return None,
        };
        let dependency_count = u16::from_be_bytes(take(input)?);
        let dependencies =
            (0..dependency_count).map(|_| take(input).map(Id)).collect::<Option<_>>()?;
        take::<24>(input)?;
        let header = bytes[..bytes.len() - input.len()].to_vec();
        let ciphertext_length = match seal {
            Seal::Key { .. } => u32::from_be_bytes(take(input)?) as usize,
            _ => input.len(),
        };
        let (ciphertext, wraps) = input.split_at_checked(ciphertext_length)?;
        let core = bytes[..bytes.len() - wraps.len()].to_vec();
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
            ciphertext: ciphertext.to_vec(),
            wraps: wraps
                .chunks(36)
                .map(|wrap| wrap.last_chunk().copied())
                .collect::<Option<_>>()?,
        })
    }
}

/// Removes the first `N` bytes from `input`.
pub fn take<const N: usize>(input: &mut &[u8]) -> Option<[u8; N]> {
    let (array, rest) = input.split_first_chunk()?;
    *input = rest;
    Some(*array)
}
