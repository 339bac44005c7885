//! The events whose records fail their checksums.
//!
//! Devices must see such an event as missing, or no member uploads it again. Removing it would
//! shift the positions in its bucket, so their digests and lists get a placeholder ID instead.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use hoska_wire::{Digest, EventId, Topic};

use super::Bucket;

/// Further damaged events are found again after these have been replaced.
const MAX_DAMAGED_EVENTS: usize = 16_384;

type Buckets = BTreeMap<(Topic, EventId), Bucket>;

/// Written by the holder, and shared with the readers.
#[derive(Clone, Default)]
pub(crate) struct DamagedEvents(Arc<Mutex<Buckets>>);

impl DamagedEvents {
    /// Returns false if the event is already present or the set is full.
    pub fn insert(&self, topic: Topic, id: EventId, bucket: Bucket) -> bool {
        let mut events = self.lock();
        events.len() < MAX_DAMAGED_EVENTS && events.insert((topic, id), bucket).is_none()
    }

    /// Returns whether the event was present.
    pub fn remove(&self, topic: Topic, id: EventId) -> bool {
        self.lock().remove(&(topic, id)).is_some()
    }

    pub fn contains(&self, topic: Topic, id: EventId) -> bool {
        self.lock().contains_key(&(topic, id))
    }

    pub fn list_events(&self) -> Vec<(Topic, EventId)> {
        self.lock().keys().copied().collect()
    }

    /// Replaces each damaged event in `ids` with its placeholder.
    pub fn mask_ids(&self, topic: Topic, ids: &mut [EventId]) {
        let events = self.lock();
        for id in ids.iter_mut().filter(|id| events.contains_key(&(topic, **id))) {
            *id = to_placeholder(*id);
        }
    }

    /// Replaces each damaged event in `digests`, which ascend by bucket, with its placeholder.
    pub fn mask_digests(&self, topic: Topic, digests: &mut [(Bucket, Digest)]) {
        let [first, last] = [0, 0xff].map(|byte| (topic, EventId([byte; 32])));
        for (&(_, id), bucket) in self.lock().range(first..=last) {
            if let Ok(index) = digests.binary_search_by_key(bucket, |entry| entry.0) {
                digests[index].1 += to_placeholder(id);
                digests[index].1 -= id;
            }
        }
    }

    fn lock(&self) -> MutexGuard<'_, Buckets> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

fn to_placeholder(id: EventId) -> EventId {
    EventId(id.0.map(|byte| !byte))
}
