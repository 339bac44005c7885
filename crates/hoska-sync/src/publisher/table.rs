//! The unsaved batches, with the indexes that keep every operation independent of their number.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{Envelope, EventId, Topic};

use super::batch::{
    Attempt, Batch, BatchKey, BatchState, Part, Phase, UploadPriority, split_envelopes,
};
use crate::Time;
use crate::work_table::RequestKey;

/// The number of requests of one batch whose responses are accepted.
const MAX_REMEMBERED_REQUESTS: usize = 5;

const FIRST_KEY: BatchKey =
    BatchKey { priority: UploadPriority::Control, depth: i32::MIN, sequence: 0 };

#[derive(Default)]
pub(super) struct BatchTable {
    batches: BTreeMap<BatchKey, Batch>,
    ready: BTreeSet<BatchKey>,
    /// Those with a fragment to send.
    uploading: BTreeSet<BatchKey>,
    waiting: BTreeSet<(Topic, BatchKey)>,
    deadlines: BTreeSet<(Time, BatchKey)>,
    requests: BTreeMap<RequestKey, BatchKey>,
    event_keys: BTreeMap<EventId, BatchKey>,
    /// Indexed by priority.
    retained_lengths: [usize; UploadPriority::ALL.len()],
    next_sequence: u64,
}

impl BatchTable {
    pub fn insert(&mut self, priority: UploadPriority, depth: i32, batch: Batch) {
        let key = BatchKey { priority, depth, sequence: self.next_sequence };
        // Each event has a sequence, so that the parts of a split batch keep their order.
        self.next_sequence += batch.envelopes.len() as u64;
        self.insert_at(key, batch);
    }

    fn insert_at(&mut self, key: BatchKey, batch: Batch) {
        self.retained_lengths[key.priority as usize] += batch.length;
        self.event_keys.extend(batch.envelopes.iter().map(|envelope| (envelope.id(), key)));
        self.ready.insert(key);
        self.batches.insert(key, batch);
    }

    pub fn remove(&mut self, key: BatchKey) -> Option<Batch> {
        self.set_state(key, BatchState::Ready);
        self.ready.remove(&key);
        let batch = self.batches.remove(&key)?;
        self.retained_lengths[key.priority as usize] -= batch.length;
        for id in batch.list_ids() {
            self.event_keys.remove(&id);
        }
        for request in &batch.requests {
            self.requests.remove(request);
        }
        Some(batch)
    }

    /// Removes the selected events from a batch, and returns them as a batch that is ready. A batch
    /// without events is removed.
    pub fn split_off(
        &mut self,
        key: BatchKey,
        is_selected: impl Fn(&EventId) -> bool,
    ) -> Option<Batch> {
        let state = self.get(key).filter(|batch| batch.list_ids().iter().any(&is_selected))?.state;
        let batch = self.remove(key)?;
        let rest = batch.select_events(|id| !is_selected(id));
        if !rest.envelopes.is_empty() {
            self.insert_at(key, rest);
            // The requests of an attempt cover all the events.
            self.set_state(key, state.get_attempt().map_or(state, |_| BatchState::Ready));
        }
        Some(batch.select_events(is_selected))
    }

    /// Shortens a batch to `max_length` bytes or one event, and inserts the rest right after it. Both
    /// are ready, because the earlier requests cover other events.
    pub fn split_batch(&mut self, key: BatchKey, max_length: usize) {
        let runs = self.get(key).map(|batch| split_envelopes(batch.envelopes.clone(), max_length));
        let Some([first_run, _, ..]) = runs.as_deref() else { return };
        let Some(batch) = self.remove(key) else { return };
        let ids = BTreeSet::from_iter(first_run.iter().map(Envelope::id));
        let first = batch.select_events(|id| ids.contains(id));
        self.insert_at(key, Batch { last_refusal: batch.last_refusal.clone(), ..first });
        let key = BatchKey { sequence: key.sequence + ids.len() as u64, ..key };
        self.insert_at(key, batch.select_events(|id| !ids.contains(id)));
    }

    pub fn get(&self, key: BatchKey) -> Option<&Batch> {
        self.batches.get(&key)
    }

    /// Change [`Batch::state`] only through [`Self::set_state`].
    pub fn get_mut(&mut self, key: BatchKey) -> Option<&mut Batch> {
        self.batches.get_mut(&key)
    }

    pub fn set_state(&mut self, key: BatchKey, state: BatchState) {
        let Some(batch) = self.batches.get_mut(&key) else { return };
        let old_state = std::mem::replace(&mut batch.state, state);
        match old_state {
            BatchState::Ready => drop(self.ready.remove(&key)),
            BatchState::InFlight(_) => drop(self.uploading.remove(&key)),
            BatchState::Waiting(_) => drop(self.waiting.remove(&(batch.topic, key))),
        }
        match state {
            BatchState::Ready => drop(self.ready.insert(key)),
            BatchState::InFlight(Attempt { phase: Phase::Uploading(_), .. }) => {
                self.uploading.insert(key);
            }
            BatchState::InFlight(_) => {}
            BatchState::Waiting(_) => drop(self.waiting.insert((batch.topic, key))),
        }
        if let Some(time) = old_state.get_deadline() {
            self.deadlines.remove(&(time, key));
        }
        self.deadlines.extend(state.get_deadline().map(|time| (time, key)));
    }

    /// Accepts the receipts of `request` for the batch.
    pub fn add_request(&mut self, key: BatchKey, request: RequestKey) {
        let Some(batch) = self.batches.get_mut(&key) else { return };
        if batch.requests.len() == MAX_REMEMBERED_REQUESTS {
            self.requests.remove(&batch.requests.remove(0));
        }
        batch.requests.push(request);
        self.requests.insert(request, key);
    }

    /// Returns the attempt of `part`, unless that has ended or been superseded.
    pub fn find_attempt(&self, part: Part) -> Option<Attempt> {
        let (connection, request_id) = part.request;
        self.get(part.key)?.state.get_attempt().filter(|attempt| {
            attempt.path.connection == connection && attempt.first_request_id <= request_id
        })
    }

    pub fn find_request(&mut self, request: RequestKey) -> Option<(BatchKey, &mut Batch)> {
        let key = *self.requests.get(&request)?;
        Some((key, self.batches.get_mut(&key)?))
    }

    pub fn iter_ready(&self, priority: UploadPriority) -> impl Iterator<Item = (BatchKey, &Batch)> {
        let keys = self.ready.range(BatchKey { priority, ..FIRST_KEY }..);
        keys.take_while(move |key| key.priority == priority).map(|key| (*key, &self.batches[key]))
    }

    pub fn iter_uploading(&self, priority: UploadPriority) -> impl Iterator<Item = BatchKey> {
        self.uploading.iter().copied().filter(move |key| key.priority == priority)
    }

    pub fn is_empty(&self) -> bool {
        self.batches.is_empty()
    }

    pub fn has_upload(&self) -> bool {
        !self.uploading.is_empty()
    }

    pub fn list_keys(&self, is_selected: impl Fn(&Batch) -> bool) -> Vec<BatchKey> {
        self.batches.iter().filter(|(_, batch)| is_selected(batch)).map(|(key, _)| *key).collect()
    }

    pub fn iter_waiting(&self, topic: Topic) -> impl Iterator<Item = (BatchKey, &Batch)> {
        let entries = self.waiting.range((topic, FIRST_KEY)..);
        entries.take_while(move |entry| entry.0 == topic).map(|(_, key)| (*key, &self.batches[key]))
    }

    pub fn get_first_deadline(&self) -> Option<(Time, BatchKey)> {
        self.deadlines.first().copied()
    }

    pub fn contains_event(&self, id: &EventId) -> bool {
        self.event_keys.contains_key(id)
    }

    pub fn find_key(&self, id: &EventId) -> Option<BatchKey> {
        self.event_keys.get(id).copied()
    }

    pub fn find_batch(&self, id: &EventId) -> Option<&Batch> {
        self.batches.get(self.event_keys.get(id)?)
    }

    /// Returns whether any batch is being sent or about to be.
    pub fn is_active(&self) -> bool {
        self.waiting.len() < self.batches.len()
    }

    pub fn has_active_batch(&self, topic: Topic) -> bool {
        let mut batches = self.batches.values();
        batches.any(|batch| batch.topic == topic && !matches!(batch.state, BatchState::Waiting(_)))
    }

    pub fn get_retained_length(&self, priority: UploadPriority) -> usize {
        self.retained_lengths[priority as usize]
    }
}
