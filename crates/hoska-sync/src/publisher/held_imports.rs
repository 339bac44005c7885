//! Paces the uploads of imported events that are still held.
//!
//! Relays may have the dependencies that the device lacks, so these events are offered at full
//! speed for as long as relays accept them. Refused bytes postpone the rest of their topic. One
//! refused event per absent dependency is offered regularly, as a probe for that dependency.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeBounds;
use std::time::Duration;

use hoska_wire::{Class, Envelope, EventId, Topic};

use super::batch::UploadPriority;
use super::repair::{Bucket, get_load_count};
use crate::Time;

const REFUSED_BYTES_PER_SECOND: u32 = 16 << 10;
/// The refused bytes of this duration postpone nothing.
const BURST_DURATION: Duration = Duration::from_secs(16);
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);
/// The limit for the probes of all topics. More of them lengthen the interval.
const PROBE_BYTES_PER_SECOND: u32 = 1 << 10;
const MAX_PROBES_PER_TOPIC: usize = 4;

#[derive(Default)]
pub(super) struct HeldImports {
    queues: BTreeMap<Bucket, Queue>,
    topics: BTreeMap<Topic, TopicState>,
    /// Buckets take turns, so that one of orphans does not delay the others for long.
    last_buckets: BTreeMap<UploadPriority, Bucket>,
    now: Time,
    /// Set while every queue is postponed.
    resume_time: Option<Time>,
    probe_time: Option<Time>,
    due_probes: Vec<(Topic, EventId)>,
}

#[derive(Default)]
struct Queue {
    ids: BTreeSet<EventId>,
    /// Each round adds the refused IDs again, which must not starve the higher ones.
    last_id: Option<EventId>,
}

#[derive(Default)]
struct TopicState {
    /// When the bytes that were refused so far are within the rate.
    rate_time: Time,
    /// Likewise, without `old_refused_buckets`. It paces the other buckets, so a new import does not
    /// wait for earlier orphans, and frequent imports do not upload those any faster.
    new_rate_time: Time,
    /// The buckets that were first refused before the last import, and those refused since.
    old_refused_buckets: BTreeSet<Bucket>,
    new_refused_buckets: BTreeSet<Bucket>,
    /// The buckets whose queue has received all their events since the last import.
    listed_buckets: BTreeSet<Bucket>,
    /// The length and ID of the shortest refused dependent of each absent event.
    probes: BTreeMap<EventId, (usize, EventId)>,
    sent_probes: Vec<EventId>,
}

impl TopicState {
    fn get_resume_time(&self, bucket: &Bucket) -> Time {
        let is_old = self.old_refused_buckets.contains(bucket);
        (if is_old { self.rate_time } else { self.new_rate_time }).saturating_sub(BURST_DURATION)
    }
}

impl HeldImports {
    pub fn insert(&mut self, bucket: Bucket, id: EventId) {
        self.queues.entry(bucket).or_default().ids.insert(id);
        self.resume_time = None;
    }

    /// Records whether all events of `bucket` are being inserted.
    pub fn set_listed(&mut self, bucket @ (_, topic, _): Bucket, is_listed: bool) {
        if is_listed {
            self.topics.entry(topic).or_default().listed_buckets.insert(bucket);
        } else if let Some(state) = self.topics.get_mut(&topic) {
            state.listed_buckets.remove(&bucket);
        }
    }

    /// Returns whether a pass over all events of `bucket` is in progress.
    pub fn is_listed(&self, bucket @ (_, topic, _): Bucket) -> bool {
        self.topics.get(&topic).is_some_and(|state| state.listed_buckets.contains(&bucket))
    }

    pub fn record_import(&mut self, topic: Topic) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        state.old_refused_buckets.append(&mut state.new_refused_buckets);
        state.listed_buckets.clear();
        (state.new_rate_time, self.resume_time) = (Time::ZERO, None);
    }

    pub fn record_refusal(&mut self, bucket @ (_, topic, _): Bucket, length: usize) {
        let duration = Duration::from_secs(length as u64) / REFUSED_BYTES_PER_SECOND;
        let state = self.topics.entry(topic).or_default();
        state.rate_time = state.rate_time.max(self.now) + duration;
        if !state.old_refused_buckets.contains(&bucket) {
            state.new_refused_buckets.insert(bucket);
            state.new_rate_time = state.new_rate_time.max(self.now) + duration;
        }
    }

    /// Records that `orphan` was refused for the dependency `absent_id`, which the device lacks too.
    pub fn add_probe(&mut self, absent_id: EventId, orphan: &Envelope) {
        let probes = &mut self.topics.entry(orphan.topic()).or_default().probes;
        if probes.len() < MAX_PROBES_PER_TOPIC || probes.contains_key(&absent_id) {
            let probe = (orphan.bytes().len(), orphan.id());
            let entry = probes.entry(absent_id).or_insert(probe);
            *entry = probe.min(*entry);
        }
        self.probe_time.get_or_insert(self.now + MIN_PROBE_INTERVAL);
    }

    /// Ends the postponement of `topic` and returns true if the saved `envelopes` include a probe.
    pub fn record_saved(&mut self, topic: Topic, envelopes: &[Envelope]) -> bool {
        let has_probe = self.topics.get(&topic).is_some_and(|state| {
            let mut ids = state.probes.values().map(|(_, id)| id).chain(&state.sent_probes);
            ids.any(|id| envelopes.iter().any(|envelope| envelope.id() == *id))
        });
        if has_probe {
            self.topics.remove(&topic);
            self.resume_time = None;
        }
        has_probe
    }

    pub fn advance(&mut self, now: Time) {
        self.now = now;
        self.resume_time.take_if(|time| *time <= now);
        if self.probe_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        // A probe that is refused is added again.
        let mut total_length = 0;
        for (&topic, state) in self.topics.iter_mut().filter(|(_, it)| !it.probes.is_empty()) {
            state.sent_probes.clear();
            for (length, id) in mem::take(&mut state.probes).into_values() {
                total_length += length as u64;
                state.sent_probes.push(id);
                self.due_probes.push((topic, id));
            }
        }
        let interval = Duration::from_secs(total_length) / PROBE_BYTES_PER_SECOND;
        self.probe_time = (total_length > 0).then(|| now + interval.max(MIN_PROBE_INTERVAL));
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.resume_time.into_iter().chain(self.probe_time).min()
    }

    /// Removes a due probe, or else the next IDs of the next bucket of `priority` that is not
    /// postponed.
    pub fn take_ids(&mut self, priority: UploadPriority) -> Option<(Topic, Vec<EventId>)> {
        if priority == UploadPriority::Repair
            && let Some((topic, id)) = self.due_probes.pop()
        {
            return Some((topic, vec![id]));
        }
        let bucket @ (class, topic, _) = self.select_bucket(priority)?;
        self.last_buckets.insert(priority, bucket);
        let Queue { ids, last_id } = self.queues.get_mut(&bucket)?;
        let start = last_id.filter(|id| Some(id) < ids.last()).map_or(Unbounded, Excluded);
        let later_ids = ids.extract_if((start, Unbounded), |_| true);
        let taken_ids: Vec<_> = later_ids.take(get_load_count(class)).collect();
        *last_id = taken_ids.last().copied();
        if ids.is_empty() {
            self.queues.remove(&bucket);
            self.set_listed(bucket, false);
        }
        Some((topic, taken_ids))
    }

    fn select_bucket(&mut self, priority: UploadPriority) -> Option<Bucket> {
        if self.resume_time.is_some() {
            return None;
        }
        let get_resume_time = |bucket @ (_, topic, _): &Bucket| {
            self.topics.get(topic).map_or(Time::ZERO, |state| state.get_resume_time(bucket))
        };
        // Orphans must not delay the device's own messages.
        let is_eligible = |bucket: &Bucket| {
            priority != UploadPriority::UrgentImport
                || self.topics.get(&bucket.1).is_none_or(|state| {
                    state.new_refused_buckets.is_empty()
                        && !state.old_refused_buckets.contains(bucket)
                })
        };
        let range = priority.get_repair_buckets()?;
        let start = self.last_buckets.get(&priority).map_or(range.start_bound(), Excluded);
        let later = self.queues.range((start, range.end_bound()));
        let buckets = later.chain(self.queues.range(range.clone())).map(|(bucket, _)| *bucket);
        let urgent = buckets.clone().filter(|bucket| bucket.0 == Class::Urgent);
        let mut buckets = (priority == UploadPriority::UrgentImport)
            .then_some(urgent)
            .into_iter()
            .flatten()
            .chain(buckets);
        let bucket =
            buckets.find(|bucket| get_resume_time(bucket) <= self.now && is_eligible(bucket));
        if bucket.is_none() && self.queues.keys().all(|bucket| get_resume_time(bucket) > self.now) {
            self.resume_time = self.queues.keys().map(get_resume_time).min();
        }
        bucket
    }
}
