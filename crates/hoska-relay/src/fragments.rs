//! The large envelopes that devices are uploading or may download, shared by a relay's threads.
//! They are a cache: whatever is evicted is transferred again.

use std::collections::{BTreeMap, HashMap};

use bytes::Bytes;
use hoska_wire::Class;
use hoska_wire::envelope::MAX_ENVELOPE_LENGTH;
use hoska_wire::fragment::{Fragment, Manifest};
use hoska_wire::signature::PublicKey;
use parking_lot::Mutex;

use crate::protocol::peek_class;

const MAX_UPLOAD_MEMORY: usize = 64 << 20;
const MAX_UPLOAD_MEMORY_PER_CREDENTIAL: usize = 8 << 20;
const MAX_DOWNLOAD_MEMORY: usize = 64 << 20;
/// What an entry costs beyond its bytes.
const ENTRY_OVERHEAD: usize = 256;

/// The credential is part of the key, so that no other client can corrupt an upload.
pub(crate) type UploadKey = (PublicKey, Manifest);

#[derive(Default)]
pub(crate) struct FragmentCache {
    uploads: Mutex<LruCache<PublicKey>>,
    downloads: Mutex<LruCache<()>>,
}

impl FragmentCache {
    /// Extends an upload, and returns how much of it has arrived. A complete one that does not
    /// match its manifest starts again.
    pub fn add_upload(&self, credential: PublicKey, fragment: &Fragment) -> u32 {
        let (key, mut uploads) = ((credential, fragment.manifest), self.uploads.lock());
        let (mut prefix, length) = (uploads.remove(key), fragment.manifest.length as usize);
        if prefix.len() < length && length <= MAX_ENVELOPE_LENGTH {
            prefix.reserve_exact(fragment.bytes.len());
            fragment.extend_prefix(&mut prefix);
            if prefix.len() == length && Manifest::compute(&prefix) != fragment.manifest {
                prefix.clear();
            }
        }
        let received_length = prefix.len();
        if received_length > 0 {
            // Complete uploads only save a repetition, so they are evicted first.
            let priority = u8::from(received_length < length);
            let limits = [MAX_UPLOAD_MEMORY_PER_CREDENTIAL, MAX_UPLOAD_MEMORY];
            uploads.insert(key, prefix, priority, limits);
        }
        received_length as u32
    }

    /// Returns as much of an upload as has arrived.
    pub fn get_upload(&self, key: UploadKey) -> Bytes {
        Bytes::copy_from_slice(self.uploads.lock().get(key))
    }

    pub fn peek_upload_class(&self, key: UploadKey) -> Class {
        peek_class(self.uploads.lock().get(key))
    }

    pub fn get_complete_upload(&self, key @ (_, manifest): UploadKey) -> Option<Bytes> {
        let uploads = self.uploads.lock();
        let encoding = uploads.get(key);
        (encoding.len() == manifest.length as usize).then(|| Bytes::copy_from_slice(encoding))
    }

    pub fn add_download(&self, encoding: &[u8]) -> Manifest {
        let (manifest, limits) = (Manifest::compute(encoding), [MAX_DOWNLOAD_MEMORY; 2]);
        self.downloads.lock().insert(((), manifest), encoding.to_vec(), 0, limits);
        manifest
    }

    /// The fragment is empty if the envelope has been evicted.
    pub fn get_download(&self, manifest: Manifest, offset: u32, length: u32) -> Fragment {
        let (key, mut downloads) = (((), manifest), self.downloads.lock());
        let encoding = downloads.remove(key);
        let fragment = Fragment::cut(manifest, &encoding, offset, length as usize);
        if !encoding.is_empty() {
            downloads.insert(key, encoding, 0, [MAX_DOWNLOAD_MEMORY; 2]);
        }
        fragment
    }
}

/// The priority of an entry and the sequence number of its last use. The lowest is evicted first.
type Rank = (u8, u64);

struct LruCache<Owner> {
    entries: HashMap<(Owner, Manifest), (Vec<u8>, Rank)>,
    order: BTreeMap<Rank, (Owner, Manifest)>,
    owners: HashMap<Owner, Usage>,
    length: usize,
    last_sequence: u64,
}

#[derive(Default)]
struct Usage {
    order: BTreeMap<Rank, Manifest>,
    length: usize,
}

impl<Owner> Default for LruCache<Owner> {
    fn default() -> Self {
        let (entries, order, owners) = Default::default();
        Self { entries, order, owners, length: 0, last_sequence: 0 }
    }
}

impl<Owner: Copy + Eq + std::hash::Hash> LruCache<Owner> {
    fn get(&self, key: (Owner, Manifest)) -> &[u8] {
        self.entries.get(&key).map_or(&[], |(bytes, _)| bytes)
    }

    /// Returns an empty buffer if there is no entry.
    fn remove(&mut self, key: (Owner, Manifest)) -> Vec<u8> {
        let Some((bytes, rank)) = self.entries.remove(&key) else { return Vec::new() };
        self.order.remove(&rank);
        self.length -= bytes.capacity() + ENTRY_OVERHEAD;
        if let Some(usage) = self.owners.get_mut(&key.0) {
            usage.order.remove(&rank);
            usage.length -= bytes.capacity() + ENTRY_OVERHEAD;
            if usage.order.is_empty() {
                self.owners.remove(&key.0);
            }
        }
        bytes
    }

    /// Evicts other entries until the new one fits into the limits of its owner and of the cache.
    fn insert(
        &mut self,
        key @ (owner, manifest): (Owner, Manifest),
        bytes: Vec<u8>,
        priority: u8,
        [owner_limit, limit]: [usize; 2],
    ) {
        self.remove(key);
        let length = bytes.capacity() + ENTRY_OVERHEAD;
        while let Some(usage) =
            self.owners.get(&owner).filter(|it| it.length + length > owner_limit)
            && let Some((_, &oldest)) = usage.order.first_key_value()
        {
            self.remove((owner, oldest));
        }
        while self.length + length > limit
            && let Some((_, &oldest)) = self.order.first_key_value()
        {
            self.remove(oldest);
        }
        self.last_sequence += 1;
        let (rank, usage) = ((priority, self.last_sequence), self.owners.entry(owner).or_default());
        usage.order.insert(rank, manifest);
        usage.length += length;
        self.length += length;
        self.order.insert(rank, key);
        self.entries.insert(key, (bytes, rank));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LENGTH: usize = 60_000;

    fn upload_prefix(cache: &FragmentCache, credential: u8, seed: u32, length: usize) -> UploadKey {
        let encoding = seed.to_be_bytes().repeat(LENGTH / 4);
        let key = (PublicKey([credential; 32]), Manifest::compute(&encoding));
        let received_length = cache.add_upload(key.0, &Fragment::cut(key.1, &encoding, 0, length));
        assert_eq!(received_length as usize, length);
        key
    }

    #[test]
    fn one_credential_evicts_only_its_own_uploads() {
        let cache = FragmentCache::default();
        let key = upload_prefix(&cache, 1, 0, 100);
        (0..2000).for_each(|seed| _ = upload_prefix(&cache, 2, seed, LENGTH - 1));
        assert_eq!(cache.get_upload(key).len(), 100);
        assert!(cache.uploads.lock().length <= MAX_UPLOAD_MEMORY_PER_CREDENTIAL + 1000);
    }

    #[test]
    fn complete_uploads_are_evicted_before_an_older_partial_one() {
        let cache = FragmentCache::default();
        let key = upload_prefix(&cache, 1, 0, 100);
        (1..2000).for_each(|seed| _ = upload_prefix(&cache, seed as u8, seed, LENGTH));
        assert_eq!(cache.get_upload(key).len(), 100);
        assert!(cache.uploads.lock().length <= MAX_UPLOAD_MEMORY);
    }

    #[test]
    fn upload_that_does_not_match_its_manifest_starts_again() {
        let cache = FragmentCache::default();
        let (credential, manifest) = upload_prefix(&cache, 1, 0, 100);
        let rest = Fragment::cut(manifest, &[7; LENGTH], 100, LENGTH);
        assert_eq!(cache.add_upload(credential, &rest), 0);
        assert!(cache.get_upload((credential, manifest)).is_empty());
    }
}
