//! The events whose records fail their checksums.
//!
//! Devices must see such an event as missing, or no member uploads it again. Removing it would
//! shift the positions in its bucket, so their digests and lists get a placeholder ID instead.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use hoska_wire::{Class, Digest, EventId, Topic};
use parking_lot::Mutex;

use super::Bucket;

/// Further damaged events are found again after these have been replaced.
const MAX_DAMAGED_EVENTS: usize = 16_384;

/// Written by the replica, and shared with the readers.
#[derive(Clone, Default)]
pub(crate) struct DamagedEvents(Arc<Mutex<BTreeMap<(Topic, EventId), Bucket>>>);

impl DamagedEvents {
    /// Returns false if the event is already present or the set is full.
    pub fn insert(&self, topic: Topic, id: EventId, bucket: Bucket) -> bool {
        let mut events = self.0.lock();
        events.len() < MAX_DAMAGED_EVENTS && events.insert((topic, id), bucket).is_none()
    }

    /// Returns whether the event was present.
    pub fn remove(&self, topic: Topic, id: EventId) -> bool {
        self.0.lock().remove(&(topic, id)).is_some()
    }

    pub fn contains(&self, topic: Topic, id: EventId) -> bool {
        self.0.lock().contains_key(&(topic, id))
    }

    pub fn contains_topic(&self, topic: Topic) -> bool {
        self.0.lock().range(to_key_range(topic)).next().is_some()
    }

    pub fn contains_control(&self, topic: Topic) -> bool {
        self.0.lock().range(to_key_range(topic)).any(|(_, bucket)| bucket.class == Class::Control)
    }

    pub fn list_events(&self) -> Vec<(Topic, EventId)> {
        self.0.lock().keys().copied().collect()
    }

    /// Replaces each damaged event in `ids` with its placeholder.
    pub fn mask_ids(&self, topic: Topic, ids: &mut [EventId]) {
        let events = self.0.lock();
        for id in ids.iter_mut().filter(|id| events.contains_key(&(topic, **id))) {
            *id = id.to_placeholder();
        }
    }

    /// Replaces each damaged event of `topic` that is not bulk with its placeholder.
    pub fn mask_live_digest(&self, topic: Topic, digest: &mut Digest) {
        for (&(_, id), bucket) in self.0.lock().range(to_key_range(topic)) {
            if bucket.class != Class::Bulk {
                *digest += id.to_placeholder();
                *digest -= id;
            }
        }
    }

    /// Replaces each damaged event in `digests`, which ascend by bucket, with its placeholder.
    pub fn mask_digests(&self, topic: Topic, digests: &mut [(Bucket, Digest)]) {
        for (&(_, id), bucket) in self.0.lock().range(to_key_range(topic)) {
            if let Ok(index) = digests.binary_search_by_key(bucket, |&(bucket, _)| bucket) {
                let (_, digest) = &mut digests[index];
                *digest += id.to_placeholder();
                *digest -= id;
            }
        }
    }
}

fn to_key_range(topic: Topic) -> RangeInclusive<(Topic, EventId)> {
    (topic, EventId([0; 32]))..=(topic, EventId([0xff; 32]))
}
