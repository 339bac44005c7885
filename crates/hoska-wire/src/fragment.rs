//! Large envelopes travel between a device and a relay in fragments, which small frames overtake
//! and which survive the connection. The device controls the flow in both directions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::define_id;

/// The longest envelope that is always sent in one frame. A chunk of an attachment fits.
pub const MAX_INLINE_LENGTH: usize = 20 << 10;
/// An answer offers a longer chunk that exceeds its query's `max_bytes`, because it takes seconds on 2G.
pub const MAX_INLINE_CHUNK_LENGTH: usize = 8 << 10;
/// The longest fragment.
pub const MAX_FRAGMENT_LENGTH: usize = 64 << 10;

define_id!(
    /// The BLAKE3 hash of an envelope's encoding. Unlike an event ID, it covers the wraps that are present.
    ContentHash,
    16
);

/// Identifies the encoding of one envelope, whichever relay and connection carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Manifest {
    /// The hash of the encoding.
    pub hash: ContentHash,
    /// Its length.
    pub length: u32,
}

impl Manifest {
    /// Describes `encoding`.
    pub fn compute(encoding: &[u8]) -> Self {
        let hash = blake3::hash(encoding);
        let hash = ContentHash(std::array::from_fn(|index| hash.as_bytes()[index]));
        Self { hash, length: encoding.len() as u32 }
    }
}

/// A part of the envelope that `manifest` identifies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fragment {
    /// The envelope.
    pub manifest: Manifest,
    /// The position of `bytes` in its encoding.
    pub offset: u32,
    /// The part.
    pub bytes: Bytes,
}

impl Fragment {
    /// Copies up to `length` bytes from `offset` on, and at most [`MAX_FRAGMENT_LENGTH`].
    pub fn cut(manifest: Manifest, encoding: &[u8], offset: u32, length: usize) -> Self {
        let rest = encoding.get(offset as usize..).unwrap_or_default();
        let bytes = &rest[..rest.len().min(length).min(MAX_FRAGMENT_LENGTH)];
        Self { manifest, offset, bytes: Bytes::copy_from_slice(bytes) }
    }

    /// Appends what directly follows `prefix`, up to the length in the manifest.
    pub fn extend_prefix(&self, prefix: &mut Vec<u8>) {
        let start = prefix.len().checked_sub(self.offset as usize);
        let new_bytes = start.and_then(|start| self.bytes.get(start..)).unwrap_or_default();
        prefix.extend_from_slice(new_bytes);
        prefix.truncate(self.manifest.length as usize);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_grows_only_by_contiguous_bytes_within_the_manifest() {
        let encoding = Vec::from_iter(0..100);
        let manifest = Manifest::compute(&encoding[..90]);
        let mut prefix = Vec::new();
        for (offset, length, expected_length) in
            [(1, 10, 0), (0, 10, 10), (0, 5, 10), (5, 10, 15), (16, 5, 15), (15, 200, 90)]
        {
            Fragment::cut(manifest, &encoding, offset, length).extend_prefix(&mut prefix);
            assert_eq!(prefix, encoding[..expected_length], "offset {offset}");
        }
    }
}
