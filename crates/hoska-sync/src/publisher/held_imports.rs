//! Paces the uploads of imported events that are still held.
//!
//! Relays may have the dependencies that the device lacks, so an epoch is offered at full speed for as
//! long as relays accept it. What they refuse is offered again within a [`BackgroundShare`], one event at
//! a time. One refused event per absent dependency is offered regularly, as a probe for that dependency.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::RangeBounds;
use std::time::Duration;

use hoska_base::Error;
use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};

use super::batch::UploadPriority;
use super::repair::{Bucket, get_load_count};
use crate::Time;
use crate::background::BackgroundShare;
use crate::store::SyncStore;

/// What a single event is charged when it is offered. A refusal charges any further bytes.
const OFFER_LENGTH: usize = 512;
const MIN_PROBE_INTERVAL: Duration = Duration::from_secs(5);
const MAX_PROBES_PER_TOPIC: usize = 4;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Account {
    /// The first offers of epochs, in topics of which relays have refused others.
    Trials,
    /// Refused bytes, and the further offers of their epochs.
    Retries,
    Probes,
}

#[derive(Default)]
pub(super) struct HeldImports {
    queues: BTreeMap<Bucket, Queue>,
    topics: BTreeMap<Topic, TopicState>,
    /// Buckets take turns, so that one of orphans does not delay the others for long.
    last_buckets: BTreeMap<UploadPriority, Bucket>,
    share: BackgroundShare<Account>,
    /// Set while every queue waits for credit.
    resume_time: Option<Time>,
    probe_time: Option<Time>,
    due_probes: VecDeque<(Topic, EventId)>,
    now: Time,
}

#[derive(Default)]
struct Queue {
    ids: BTreeSet<EventId>,
    /// Each round adds the refused IDs again, which must not starve the higher ones.
    last_id: Option<EventId>,
    /// How often the store's IDs of the bucket are still read to their end, from `last_id` on. Millions
    /// of orphans would not fit into `ids`.
    pass_count: u8,
    /// Whether those passes cover every event that has been imported.
    is_listed: bool,
    /// Whether a relay has signed for one of its events since the last refusal.
    is_accepted: bool,
}

#[derive(Default)]
struct TopicState {
    refused_buckets: BTreeSet<Bucket>,
    /// Whether a refusal, or the one free trial among other orphans, has followed the last import and the
    /// last receipt.
    is_doubtful: bool,
    /// The length and ID of the shortest refused dependent of each absent event.
    probes: BTreeMap<EventId, (usize, EventId)>,
    sent_probes: Vec<EventId>,
}

impl HeldImports {
    pub fn insert(&mut self, bucket: Bucket, id: EventId) {
        self.queues.entry(bucket).or_default().ids.insert(id);
        self.resume_time = None;
    }

    /// Queues all events of `bucket`, unless a pass over them is in progress.
    pub fn insert_all(&mut self, bucket: Bucket) {
        let queue = self.queues.entry(bucket).or_default();
        if !mem::replace(&mut queue.is_listed, true) {
            queue.pass_count = 1 + u8::from(queue.last_id.is_some());
            self.resume_time = None;
        }
    }

    /// Returns whether a pass over all events of `bucket` is in progress.
    pub fn is_listed(&self, bucket: Bucket) -> bool {
        self.queues.get(&bucket).is_some_and(|queue| queue.is_listed)
    }

    pub fn record_import(&mut self, topic: Topic) {
        for class in Class::ALL {
            let queues = self.queues.range_mut((class, topic, 0)..=(class, topic, Epoch::MAX));
            queues.for_each(|(_, queue)| queue.is_listed = false);
        }
        self.topics.entry(topic).and_modify(|state| state.is_doubtful = false);
        self.resume_time = None;
    }

    pub fn record_refusal(&mut self, bucket @ (_, topic, _): Bucket, length: usize) {
        self.share.charge(Account::Retries, length.saturating_sub(OFFER_LENGTH));
        let state = self.topics.entry(topic).or_default();
        // Earlier orphans say nothing about a new import.
        state.is_doubtful |= state.refused_buckets.insert(bucket);
        self.queues.entry(bucket).and_modify(|queue| queue.is_accepted = false);
    }

    /// Records that a relay has signed for `envelopes`, so the other events of their epochs follow at once.
    pub fn record_receipt(&mut self, envelopes: &[Envelope]) {
        for envelope in envelopes {
            let bucket = (envelope.header().class, envelope.topic(), envelope.header().epoch);
            if let Some(queue) = self.queues.get_mut(&bucket) {
                (queue.is_accepted, self.resume_time) = (true, None);
            }
            if let Some(state) = self.topics.get_mut(&envelope.topic()) {
                state.refused_buckets.remove(&bucket);
                (state.is_doubtful, self.resume_time) = (false, None);
            }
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

    /// Forgets the refusals of `topic` and returns true if the saved `envelopes` include a probe.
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

    /// `uplink_rate` is in bytes per second.
    pub fn advance(&mut self, uplink_rate: f64, now: Time) {
        self.now = now;
        self.share.advance(uplink_rate, now);
        self.resume_time.take_if(|time| *time <= now);
        if !self.due_probes.is_empty() || self.probe_time.take_if(|time| *time <= now).is_none() {
            return;
        }
        // A probe that is refused is added again.
        for (&topic, state) in self.topics.iter_mut().filter(|(_, it)| !it.probes.is_empty()) {
            state.sent_probes =
                mem::take(&mut state.probes).into_values().map(|(_, id)| id).collect();
            self.due_probes.extend(state.sent_probes.iter().map(|&id| (topic, id)));
        }
    }

    pub fn get_deadline(&self) -> Option<Time> {
        let probe_time = match self.due_probes.is_empty() {
            true => self.probe_time,
            false => self.share.find_credit_time(),
        };
        self.resume_time.into_iter().chain(probe_time).min()
    }

    /// Returns whether [`Self::take_ids`] has nothing for any priority.
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty() && self.due_probes.is_empty()
    }

    /// Removes a due probe, or else the next IDs of the next bucket of `priority` that has credit.
    pub fn take_ids(
        &mut self,
        store: &mut impl SyncStore,
        priority: UploadPriority,
    ) -> Result<Option<(Topic, Vec<EventId>)>, Error> {
        if priority == UploadPriority::Repair
            && !self.due_probes.is_empty()
            && self.share.try_charge(Account::Probes, OFFER_LENGTH)
        {
            return Ok(self.due_probes.pop_front().map(|(topic, id)| (topic, vec![id])));
        }
        let Some(bucket @ (class, topic, _)) = self.select_bucket(priority) else {
            return Ok(None);
        };
        self.last_buckets.insert(priority, bucket);
        let account = self.find_account(&bucket);
        let Some(queue) = self.queues.get_mut(&bucket) else { return Ok(None) };
        // A whole page keeps the order of its dependencies, and is wasted if they are orphans.
        let is_promising =
            queue.is_accepted || (account.is_none() && self.share.has_credit(&Account::Retries));
        let ids =
            queue.take_ids(store, bucket, if is_promising { get_load_count(class) } else { 1 })?;
        if queue.ids.is_empty() && queue.pass_count == 0 {
            self.queues.remove(&bucket);
        }
        account.into_iter().for_each(|account| self.share.charge(account, OFFER_LENGTH));
        if account.is_none() && !is_promising {
            self.topics.entry(topic).or_default().is_doubtful = true;
        }
        Ok(Some((topic, ids)))
    }

    /// Returns the account that pays for the next offer of `bucket`, unless that is free.
    fn find_account(&self, bucket @ (_, topic, _): &Bucket) -> Option<Account> {
        let state = self.topics.get(topic)?;
        if state.refused_buckets.contains(bucket) {
            return Some(Account::Retries);
        }
        let is_accepted = self.queues.get(bucket).is_some_and(|queue| queue.is_accepted);
        (state.is_doubtful && !is_accepted).then_some(Account::Trials)
    }

    fn select_bucket(&mut self, priority: UploadPriority) -> Option<Bucket> {
        if self.resume_time.is_some() {
            return None;
        }
        let has_credit =
            |bucket: &Bucket| self.find_account(bucket).is_none_or(|it| self.share.has_credit(&it));
        // Orphans must not delay the device's own messages.
        let is_eligible = |bucket: &Bucket| match priority {
            UploadPriority::UrgentImport => self.find_account(bucket).is_none(),
            _ => has_credit(bucket),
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
        let bucket = buckets.find(is_eligible);
        if bucket.is_none() && !self.queues.is_empty() && !self.queues.keys().any(has_credit) {
            self.resume_time = self.share.find_credit_time();
        }
        bucket
    }
}

impl Queue {
    /// Removes up to `max_count` IDs after the last ones, and returns those that can be uploaded.
    fn take_ids(
        &mut self,
        store: &mut impl SyncStore,
        bucket: Bucket,
        max_count: usize,
    ) -> Result<Vec<EventId>, Error> {
        if self.pass_count == 0 {
            let start =
                self.last_id.filter(|id| Some(id) < self.ids.last()).map_or(Unbounded, Excluded);
            let ids =
                Vec::from_iter(self.ids.extract_if((start, Unbounded), |_| true).take(max_count));
            self.last_id = ids.last().copied();
            return Ok(ids);
        }
        let (class, topic, epoch) = bucket;
        let ids = store.list_id_page((topic, class, epoch), self.last_id, max_count)?;
        let presences = store.list_presences(&ids)?;
        ids.iter().for_each(|id| _ = self.ids.remove(id));
        self.last_id = ids.last().copied().filter(|_| ids.len() == max_count);
        self.pass_count -= u8::from(self.last_id.is_none());
        self.is_listed &= self.pass_count > 0;
        let uploadable = ids.into_iter().zip(presences).filter(|(_, it)| it.is_uploadable());
        Ok(uploadable.map(|(id, _)| id).collect())
    }
}
