//! Paces the uploads of imported events that are still held.
//!
//! Relays may have the dependencies that the device lacks, so these events are offered at full
//! speed for as long as relays accept them. Refused bytes postpone the rest.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use hoska_wire::{EventId, Topic};

use super::repair::{Bucket, get_load_count};
use crate::sync::Time;

const REFUSED_BYTES_PER_SECOND: u32 = 16 << 10;
/// The refused bytes of this duration postpone nothing.
const BURST_DURATION: Duration = Duration::from_secs(16);

#[derive(Default)]
pub(super) struct HeldImports {
    queues: BTreeMap<Bucket, Queue>,
    /// Buckets take turns, so that one of orphans does not delay the others for long.
    last_bucket: Option<Bucket>,
    /// When the bytes that were refused so far are within the rate.
    rate_time: Time,
    resume_time: Option<Time>,
}

#[derive(Default)]
struct Queue {
    ids: BTreeSet<EventId>,
    /// Each round adds the refused IDs again, which must not starve the higher ones.
    last_id: Option<EventId>,
}

impl HeldImports {
    pub fn insert(&mut self, bucket: Bucket, id: EventId) {
        self.queues.entry(bucket).or_default().ids.insert(id);
    }

    pub fn record_refusal(&mut self, length: usize, now: Time) {
        let duration = Duration::from_secs(length as u64) / REFUSED_BYTES_PER_SECOND;
        self.rate_time = self.rate_time.max(now) + duration;
        self.advance(now);
    }

    pub fn advance(&mut self, now: Time) {
        self.resume_time = self.rate_time.checked_sub(BURST_DURATION).filter(|time| *time > now);
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.resume_time
    }

    /// Removes the next IDs of the next bucket, unless uploads are postponed.
    pub fn take_ids(&mut self) -> Option<(Topic, Vec<EventId>)> {
        if self.resume_time.is_some() {
            return None;
        }
        let later = self.queues.range((self.last_bucket.map_or(Unbounded, Excluded), Unbounded));
        self.last_bucket = later.chain(&self.queues).next().map(|(bucket, _)| *bucket);
        let bucket @ (class, topic, _) = self.last_bucket?;
        let Queue { ids, last_id } = self.queues.get_mut(&bucket)?;
        let start = last_id.filter(|id| Some(id) < ids.last()).map_or(Unbounded, Excluded);
        let later_ids = ids.extract_if((start, Unbounded), |_| true);
        let taken_ids: Vec<_> = later_ids.take(get_load_count(class)).collect();
        *last_id = taken_ids.last().copied();
        if ids.is_empty() {
            self.queues.remove(&bucket);
        }
        Some((topic, taken_ids))
    }
}
