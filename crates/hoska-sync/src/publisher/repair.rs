//! Uploads events that are not in the upload queue and that a comparison has found missing.

use std::collections::BTreeSet;
use std::collections::btree_map::Entry;

use hoska_wire::{Class, Envelope, Epoch, EventId, RelayId, Topic};

use super::batch::{Batch, BatchState, UploadPriority, sort_topologically, split_envelopes};
use super::{MAX_BATCH_COUNT, Publisher};
use crate::store::{Presence, SyncStore};
use hoska_base::Error;

/// Chunks of attachments are large, so few are loaded at once.
const MAX_BULK_COUNT: usize = 8;
/// Loading a key event recomputes its wraps, at about a microsecond per byte. This much per
/// dispatch keeps a device in many large groups from blocking its deliveries for seconds.
const MAX_LOADED_KEY_LENGTH: usize = 128 << 10;
/// Events that are not uploaded at once fill no window, so this limits their lookups per dispatch.
const MAX_SKIPPED_COUNT: usize = 8192;
/// About ten messages. A fallback replica takes fewer than eight for new ones, and delivers them
/// again.
const MIN_BATCH_LENGTH: usize = 4 << 10;

/// The events that one digest covers. The order is that of their upload.
pub(super) type Bucket = (Class, Topic, Epoch);

/// What to upload again of one epoch.
pub(crate) struct Repair {
    /// `None` for all its events.
    pub ids: Option<Vec<EventId>>,
    /// Whether to include events with a dependency that the device lacks. Those may be corrupted
    /// copies, which a fallback replica would deliver again for a dishonest edge to multiply.
    pub includes_orphans: bool,
    /// A relay that reaches the replica which lacks them.
    pub relay: Option<RelayId>,
}

/// Events of a [`Repair`] that are loaded together.
struct RepairPart {
    topic: Topic,
    ids: Vec<EventId>,
    includes_orphans: bool,
    relay: Option<RelayId>,
}

impl Publisher {
    pub fn queue_repair(&mut self, topic: Topic, class: Class, epoch: Epoch, mut repair: Repair) {
        let bucket = (class, topic, epoch);
        if repair.ids.is_none() && repair.includes_orphans && self.held_imports.is_listed(bucket) {
            return;
        }
        // The queued repair may be for another replica, which lacks other events.
        if let Some(queued) = self.repairs.remove(&bucket) {
            let merge_ids =
                |ids: [Vec<EventId>; 2]| Vec::from_iter(BTreeSet::from_iter(ids.concat()));
            repair.ids = repair.ids.zip(queued.ids).map(|ids| merge_ids(ids.into()));
        }
        self.repairs.insert(bucket, repair);
    }

    /// Queues all events of an epoch of a group that the device only forwards. It can open none of them.
    pub fn queue_forwarded_epoch(&mut self, topic: Topic, class: Class, epoch: Epoch) {
        self.held_imports.insert_all((class, topic, epoch));
    }

    /// Returns whether repairs are queued that have not been loaded.
    pub fn is_repairing(&self) -> bool {
        !self.repairs.is_empty()
    }

    /// Returns the most urgent class of which repairs of `topic` are queued or being sent.
    pub fn find_repaired_class(&self, topic: Topic) -> Option<Class> {
        let is_active = |batch: &Batch| {
            batch.topic == topic
                && batch.is_repair()
                && !matches!(batch.state, BatchState::Waiting(_))
        };
        let keys = self.table.list_keys(is_active).into_iter();
        let sent =
            keys.filter_map(|key| Some(self.table.get(key)?.envelopes.first()?.header().class));
        let queued = self.repairs.keys().find(|bucket| self.table.is_active() && bucket.1 == topic);
        sent.chain(queued.map(|bucket| bucket.0)).min()
    }

    /// Adds batches from one queued epoch to `priority`, and returns false if none is due.
    pub(super) fn load_repair(
        &mut self,
        store: &mut impl SyncStore,
        priority: UploadPriority,
    ) -> Result<bool, Error> {
        if !self.may_load_repairs() {
            return Ok(false);
        }
        let part =
            match self.take_repair(store, priority)? {
                None => (self.held_imports.take_ids(store, priority)?).map(|(topic, ids)| {
                    RepairPart { topic, ids, includes_orphans: true, relay: None }
                }),
                part => part,
            };
        let Some(RepairPart { topic, ids, includes_orphans, relay }) = part else {
            return Ok(false);
        };
        self.wake_events(topic, relay, &ids);
        let ids = store.filter_unqueued(ids)?;
        let mut envelopes = self.load_unbatched(store, topic, &ids)?;
        if !includes_orphans {
            remove_orphans(store, &mut envelopes)?;
        }
        // A key event that lacks wraps would hide the gap from the members that have them all, so it
        // is uploaded only as a dependency.
        envelopes.retain(Envelope::is_complete);
        self.insert_batches(topic, priority, 0, relay, envelopes);
        Ok(true)
    }

    /// Removes IDs from the first queued epoch of `priority`, and returns those to upload now.
    fn take_repair(
        &mut self,
        store: &mut impl SyncStore,
        priority: UploadPriority,
    ) -> Result<Option<RepairPart>, Error> {
        let Some(range) = priority.get_repair_buckets() else { return Ok(None) };
        let buckets = (self.repairs.range(range).map(|(bucket, _)| *bucket)).filter(|bucket| {
            priority != UploadPriority::UrgentImport || self.imported_topics.contains(&bucket.1)
        });
        let unthrottled = buckets.clone().filter(|bucket| Some(bucket.1) != self.throttled_topic);
        let urgent = unthrottled.clone().filter(|bucket| bucket.0 == Class::Urgent);
        let preferred =
            (priority == UploadPriority::UrgentImport).then_some(urgent).into_iter().flatten();
        let bucket = preferred.chain(unthrottled).chain(buckets).next();
        let Some(Entry::Occupied(mut entry)) = bucket.map(|it| self.repairs.entry(it)) else {
            self.throttled_topic.take_if(|_| self.repairs.is_empty());
            return Ok(None);
        };
        let bucket @ (class, topic, epoch) = *entry.key();
        let Repair { includes_orphans, relay, .. } = *entry.get();
        if entry.get().ids.is_none() && includes_orphans {
            let ids = store.list_id_page((topic, class, epoch), None, MAX_BATCH_COUNT)?;
            if store.list_presences(&ids)?.iter().all(|it| *it == Presence::HeldImport) {
                entry.remove();
                self.held_imports.insert_all(bucket);
                self.record_skipped(topic, ids.len());
                return Ok(Some(RepairPart { topic, ids: Vec::new(), includes_orphans, relay }));
            }
        }
        let ids = match &mut entry.get_mut().ids {
            Some(ids) => ids,
            all => all.insert(store.list_ids(topic, class, epoch)?),
        };
        let presences = store.list_presences(&ids[..ids.len().min(get_load_count(class))])?;
        let (mut selected_ids, count) = (Vec::new(), presences.len());
        for (id, presence) in ids.drain(..count).zip(presences) {
            match presence {
                Presence::HeldImport if includes_orphans => self.held_imports.insert(bucket, id),
                _ => selected_ids.extend(presence.is_uploadable().then_some(id)),
            }
        }
        if ids.is_empty() {
            entry.remove();
        }
        self.record_skipped(topic, count - selected_ids.len());
        Ok(Some(RepairPart { topic, ids: selected_ids, includes_orphans, relay }))
    }

    fn record_skipped(&mut self, topic: Topic, count: usize) {
        self.skipped_count += count;
        if self.skipped_count >= MAX_SKIPPED_COUNT {
            self.throttled_topic = Some(topic);
        }
    }

    /// Loads those of `ids` that belong to `topic` and to no batch.
    pub(super) fn load_unbatched(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        ids: &[EventId],
    ) -> Result<Vec<Envelope>, Error> {
        let ids = Vec::from_iter(ids.iter().filter(|id| !self.table.contains_event(id)).copied());
        let mut envelopes = store.load_envelopes(&ids)?;
        let keys = envelopes.iter().filter(|envelope| envelope.key_seal().is_some());
        self.loaded_key_length += keys.map(|envelope| envelope.bytes().len()).sum::<usize>();
        envelopes.retain(|envelope| envelope.topic() == topic);
        Ok(envelopes)
    }

    pub(super) fn may_load_repairs(&self) -> bool {
        self.may_load_keys() && self.skipped_count < MAX_SKIPPED_COUNT
    }

    pub(super) fn may_load_keys(&self) -> bool {
        self.loaded_key_length < MAX_LOADED_KEY_LENGTH
    }

    pub(super) fn insert_batches(
        &mut self,
        topic: Topic,
        priority: UploadPriority,
        depth: i32,
        relay: Option<RelayId>,
        envelopes: Vec<Envelope>,
    ) {
        let max_length = self.batch_length.max(MIN_BATCH_LENGTH);
        for envelopes in split_envelopes(sort_topologically(envelopes), max_length) {
            let batch =
                Batch { preferred_relay: relay, ..Batch::new(topic, envelopes, Vec::new()) };
            self.table.insert(priority, depth, batch);
        }
    }
}

/// Returns how many events of `class` are loaded at once.
pub(super) fn get_load_count(class: Class) -> usize {
    if class == Class::Bulk { MAX_BULK_COUNT } else { MAX_BATCH_COUNT }
}

fn remove_orphans(store: &mut impl SyncStore, envelopes: &mut Vec<Envelope>) -> Result<(), Error> {
    let dependencies = envelopes.iter().flat_map(|envelope| envelope.header().iter_dependencies());
    let ids = Vec::from_iter(BTreeSet::from_iter(dependencies));
    let presences = store.list_presences(&ids)?.into_iter().zip(ids);
    let absent_ids: BTreeSet<_> = presences
        .filter_map(|(presence, id)| (presence == Presence::Absent).then_some(id))
        .collect();
    envelopes.retain(|envelope| {
        !envelope.header().iter_dependencies().any(|id| absent_ids.contains(&id))
    });
    Ok(())
}

#[cfg(test)]
mod tests {
    use hoska_relay::provision::{Operator, RelaySpec};
    use hoska_wire::{Header, Seal};
    use rand::SeedableRng;

    use super::*;
    use crate::memory_store::MemoryStore;

    const TOPIC: Topic = Topic([1; 32]);

    /// Returns a store with `orphan_count` imported orphans in each of the epochs from 1.
    fn import_orphans(epoch_count: u8, orphan_count: u64) -> MemoryStore {
        let root = tempfile::tempdir().unwrap();
        let relays = ["a.invalid:1", "b.invalid:1", "c.invalid:1"].map(RelaySpec::new);
        let network = Operator::create(root.path(), &relays).unwrap().issue_credential();
        let mut store = MemoryStore::new(network, Topic([2; 32]));
        let (topic, class) = (TOPIC, Class::Message);
        for epoch in 1..=epoch_count {
            let seal = Seal::Member { key_id: EventId([epoch; 32]) };
            let (epoch, dependencies) = (epoch.into(), Vec::new());
            let header = Header { topic, class, epoch, seal, dependencies, nonce: [0; 24] };
            let build = |index: u64| Envelope::assemble(&header, &index.to_be_bytes().repeat(8));
            store.store_events(&Vec::from_iter(
                (0..orphan_count).map(|index| build(index).unwrap()),
            ));
        }
        store
    }

    #[test]
    fn orphans_of_one_epoch_are_listed_in_bounded_steps() {
        let mut store = import_orphans(1, 2 * MAX_SKIPPED_COUNT as u64);
        let mut publisher = Publisher::new(SeedableRng::seed_from_u64(0));
        let repair = Repair { ids: None, includes_orphans: true, relay: None };
        publisher.queue_repair(TOPIC, Class::Message, 1, repair);
        publisher.load_repair(&mut store, UploadPriority::Repair).unwrap();
        let count = publisher.repairs.values().flat_map(|repair| &repair.ids).flatten().count();
        assert!(count <= MAX_SKIPPED_COUNT, "over {count} IDs were listed in one step");
    }

    #[test]
    fn orphans_are_listed_in_bounded_steps_and_once_per_pass() {
        const EPOCH_COUNT: u8 = 20;
        let mut store = import_orphans(EPOCH_COUNT, 500);
        let (topic, class) = (TOPIC, Class::Message);
        let queue_epochs = |publisher: &mut Publisher| {
            for epoch in 1..=EPOCH_COUNT {
                let repair = Repair { ids: None, includes_orphans: true, relay: None };
                publisher.queue_repair(topic, class, epoch.into(), repair);
            }
        };
        let mut publisher = Publisher::new(SeedableRng::seed_from_u64(0));
        for epoch in 1..=EPOCH_COUNT {
            publisher.held_imports.record_refusal((class, topic, epoch.into()), 1 << 30);
        }
        queue_epochs(&mut publisher);
        for has_remainder in [true, false] {
            publisher.skipped_count = 0;
            while publisher.load_repair(&mut store, UploadPriority::Repair).unwrap() {}
            assert_eq!(publisher.is_repairing(), has_remainder);
        }
        queue_epochs(&mut publisher);
        assert!(!publisher.is_repairing());
        publisher.record_import(topic);
        queue_epochs(&mut publisher);
        assert!(publisher.is_repairing());
    }
}
