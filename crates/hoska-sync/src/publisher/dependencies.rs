//! Resolves refusals for missing dependencies.

use std::collections::BTreeSet;

use hoska_wire::{Envelope, EventId, Topic};

use super::batch::{Batch, BatchKey, UploadPriority};
use super::{MAX_BATCH_COUNT, Publisher};
use crate::store::SyncStore;
use hoska_base::Error;

/// The most ancestors that one refusal makes the device load.
const MAX_ANCESTOR_COUNT: usize = 64;
/// A repair with more refusals probably descends from an event that nobody has.
const TOLERATED_REFUSAL_COUNT: u32 = 2;

impl Publisher {
    /// Publishes the dependencies that a replica lacks ahead of the batch that it refused.
    pub(super) fn supply_dependencies(
        &mut self,
        store: &mut impl SyncStore,
        key: BatchKey,
        missing_ids: &[EventId],
    ) -> Result<(), Error> {
        let Some(batch) = self.table.get_mut(key) else { return Ok(()) };
        let Batch { topic, length, missing_dependency_refusal_count, .. } = *batch;
        let (is_repair, relay) = (batch.is_repair(), batch.preferred_relay);
        let header = batch.envelopes.first().map(Envelope::header);
        let Some(bucket) = header.map(|it| (it.class, topic, it.epoch)) else { return Ok(()) };
        let ancestor_count = count_ancestors(key.depth.unsigned_abs(), !batch.receipts.is_empty());
        let missing_ids = &missing_ids[..missing_ids.len().min(MAX_BATCH_COUNT)];
        let mut envelopes = self.load_dependencies(store, topic, key.priority, missing_ids)?;
        self.add_ancestors(store, topic, key.priority, &mut envelopes, ancestor_count)?;
        self.insert_batches(topic, key.priority, key.depth - 1, relay, envelopes);

        // The ancestors that are supplied for an own event count as repairs too.
        if !is_repair || key.depth < 0 {
            self.request_absent_parents(store, key, missing_ids)?;
        }

        // A replica stops at the first event that it cannot store. The later ones must not wait
        // with that event, because its dependency may in turn depend on them.
        let blocked_ids = self.find_dependents(key, missing_ids.iter().copied());
        if !blocked_ids.is_empty()
            && let Some(unblocked) = self.table.split_off(key, |id| !blocked_ids.contains(id))
        {
            self.table.insert(key.priority, key.depth - 1, unblocked);
        }

        if is_repair {
            let absent_ids = missing_ids.iter().filter(|id| !self.table.contains_event(id));
            let absent_ids = BTreeSet::from_iter(absent_ids.copied());
            for orphan in self.table.get(key).into_iter().flat_map(|batch| &batch.envelopes) {
                let ids = orphan.header().iter_dependencies().filter(|id| absent_ids.contains(id));
                ids.for_each(|id| self.held_imports.add_probe(id, orphan));
            }
            let orphan_ids = self.find_dependents(key, absent_ids.into_iter());
            if self.table.split_off(key, |id| orphan_ids.contains(id)).is_some()
                || missing_dependency_refusal_count > TOLERATED_REFUSAL_COUNT
            {
                self.held_imports.record_refusal(bucket, length);
            }
        }
        Ok(())
    }

    /// Loads those of `ids` that are in no batch, or in an unsent repair of a priority after
    /// `priority`.
    fn load_dependencies(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        priority: UploadPriority,
        ids: &[EventId],
    ) -> Result<Vec<Envelope>, Error> {
        let is_unsent_repair = |batch: &Batch| {
            batch.topic == topic && batch.is_repair() && batch.state.get_attempt().is_none()
        };
        let selected_ids = BTreeSet::from_iter(ids);
        for id in ids {
            if let Some(key) = self.table.find_key(id).filter(|key| key.priority > priority)
                && self.table.get(key).is_some_and(is_unsent_repair)
            {
                self.table.split_off(key, |id| selected_ids.contains(id));
            }
        }
        self.load_unbatched(store, topic, ids)
    }

    /// A device lacks the parent of a message that it may not read. If relays have deleted that too,
    /// only another member can supply it.
    fn request_absent_parents(
        &self,
        store: &mut impl SyncStore,
        key: BatchKey,
        missing_ids: &[EventId],
    ) -> Result<(), Error> {
        let Some(batch) = self.table.get(key) else { return Ok(()) };
        let dependencies =
            batch.envelopes.iter().flat_map(|event| event.header().iter_dependencies());
        let is_absent = |id: &EventId| missing_ids.contains(id) && !self.table.contains_event(id);
        let absent_ids = Vec::from_iter(dependencies.filter(is_absent));
        if absent_ids.is_empty() { Ok(()) } else { store.request_events(batch.topic, &absent_ids) }
    }

    /// Appends about `ancestor_count` of the nearest ancestors of `envelopes`.
    fn add_ancestors(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        priority: UploadPriority,
        envelopes: &mut Vec<Envelope>,
        ancestor_count: usize,
    ) -> Result<(), Error> {
        let mut seen_ids: BTreeSet<EventId> = envelopes.iter().map(Envelope::id).collect();
        let (max_count, mut index) = (envelopes.len() + ancestor_count, 0);
        while envelopes.len() < max_count
            && self.may_load_keys()
            && let Some(envelope) = envelopes.get(index)
        {
            let ids = envelope.header().iter_dependencies().filter(|id| seen_ids.insert(*id));
            let ids: Vec<_> = ids.collect();
            envelopes.extend(self.load_dependencies(store, topic, priority, &ids)?);
            index += 1;
        }
        Ok(())
    }

    /// Returns the events of a batch that depend on `ids`, directly or through earlier ones of it.
    fn find_dependents(
        &self,
        key: BatchKey,
        ids: impl Iterator<Item = EventId>,
    ) -> BTreeSet<EventId> {
        let (ids, mut dependent_ids) = (BTreeSet::from_iter(ids), BTreeSet::new());
        for envelope in self.table.get(key).into_iter().flat_map(|batch| &batch.envelopes) {
            let mut dependencies = envelope.header().iter_dependencies();
            if dependencies.any(|id| ids.contains(&id) || dependent_ids.contains(&id)) {
                dependent_ids.insert(envelope.id());
            }
        }
        dependent_ids
    }
}

/// A replica that lacks one generation probably lacks more, so each refusal in a chain doubles the
/// number of ancestors that are sent without being asked for. After another replica's receipt, an
/// edge delays each refusal by 1.5 s, so the number grows faster.
fn count_ancestors(earlier_refusal_count: u32, has_receipt: bool) -> usize {
    let exponent = earlier_refusal_count.min(8);
    let exponent = if has_receipt { 2 * exponent + 2 } else { exponent };
    MAX_ANCESTOR_COUNT.min((1 << exponent) - 1)
}
