//! Uploads events that are not in the upload queue: what a holder lost, and missing dependencies.

use std::collections::BTreeSet;

use hoska_wire::{Class, Envelope, Epoch, EventId, Topic};

use super::batch::{Batch, BatchKey, Lane, sort_topologically, split_envelopes};
use super::{MAX_BATCH_COUNT, Publisher};
use crate::Error;
use crate::replica::Replica;

/// Chunks of attachments are large, so few are loaded at once.
const MAX_BULK_COUNT: usize = 8;
/// The most ancestors that one refusal makes the device load.
const MAX_ANCESTOR_COUNT: usize = 64;
/// Loading a key event recomputes its wraps, at about a microsecond per byte. This much per
/// dispatch keeps a device in many large groups from blocking its deliveries for seconds.
const MAX_LOADED_KEY_LENGTH: usize = 128 << 10;

/// What to upload again of one epoch.
pub(in crate::sync) struct Repair {
    /// `None` for all its events.
    pub ids: Option<Vec<EventId>>,
    /// Whether to include events with a dependency that the device lacks. Those may be corrupted
    /// copies, which a stand-in would deliver again for a dishonest edge to multiply.
    pub includes_orphans: bool,
}

impl Publisher {
    pub fn queue_repair(&mut self, topic: Topic, class: Class, epoch: Epoch, repair: Repair) {
        self.repairs.insert((class, topic, epoch), repair);
    }

    /// Returns whether repairs are queued that have not been loaded.
    pub fn is_repairing(&self) -> bool {
        !self.repairs.is_empty()
    }

    /// Adds batches from the first queued epoch, and returns false if there is none.
    pub(super) fn load_repair(&mut self, replica: &mut impl Replica) -> Result<bool, Error> {
        let may_load_keys = self.may_load_keys();
        let Some(mut entry) = self.repairs.first_entry().filter(|_| may_load_keys) else {
            return Ok(false);
        };
        let (class, topic, epoch) = *entry.key();
        let includes_orphans = entry.get().includes_orphans;
        let ids = match &mut entry.get_mut().ids {
            Some(ids) => ids,
            all => all.insert(replica.list_ids(topic, class, epoch)?),
        };
        let count =
            ids.len().min(if class == Class::Bulk { MAX_BULK_COUNT } else { MAX_BATCH_COUNT });
        let uploadable_ids = replica.filter_uploadable(&ids[..count])?;
        let mut envelopes = replica.load_envelopes(&uploadable_ids)?;
        ids.drain(..count);
        if ids.is_empty() {
            entry.remove();
        }
        self.count_keys(&envelopes);
        if !includes_orphans {
            remove_orphans(replica, &mut envelopes)?;
        }
        // A key event that lacks wraps would hide the gap from the members that have them all, so it
        // is uploaded only as a dependency.
        envelopes.retain(|envelope| envelope.is_complete() && self.is_uploadable(envelope, topic));
        self.insert_batches(topic, Lane::Repair, 0, 0, envelopes);
        Ok(true)
    }

    /// Publishes the dependencies that a holder lacks ahead of the batch that it refused.
    pub(super) fn supply_dependencies(
        &mut self,
        replica: &mut impl Replica,
        key: BatchKey,
        missing_ids: &[EventId],
    ) -> Result<(), Error> {
        let Some(&mut Batch { topic, attempt, .. }) = self.table.get_mut(key) else {
            return Ok(());
        };
        let missing_ids = &missing_ids[..missing_ids.len().min(MAX_BATCH_COUNT)];
        let mut envelopes = replica.load_envelopes(missing_ids)?;
        self.count_keys(&envelopes);
        envelopes.retain(|envelope| self.is_uploadable(envelope, topic));
        let mut seen: BTreeSet<EventId> = envelopes.iter().map(Envelope::id).collect();
        let is_unavailable = |id: &&EventId| !seen.contains(id) && !self.table.contains_event(id);
        let unavailable = missing_ids.iter().filter(is_unavailable).copied().collect();
        self.remove_dependents(key, unavailable);

        // A holder that lacks one generation probably lacks more, so each refusal in a chain
        // doubles the number of ancestors that are sent without being asked for.
        let ancestor_count = (1 << key.depth.unsigned_abs().min(16)) - 1;
        let max_count = envelopes.len() + MAX_ANCESTOR_COUNT.min(ancestor_count);
        let mut index = 0;
        while envelopes.len() < max_count
            && self.may_load_keys()
            && let Some(envelope) = envelopes.get(index)
        {
            let ids: Vec<_> =
                envelope.header().iter_dependencies().filter(|id| seen.insert(*id)).collect();
            let ancestors = replica.load_envelopes(&ids)?;
            self.count_keys(&ancestors);
            envelopes.extend(
                ancestors.into_iter().filter(|envelope| self.is_uploadable(envelope, topic)),
            );
            index += 1;
        }
        self.insert_batches(topic, key.lane, key.depth - 1, attempt, envelopes);
        Ok(())
    }

    pub(super) fn may_load_keys(&self) -> bool {
        self.loaded_key_length < MAX_LOADED_KEY_LENGTH
    }

    fn count_keys(&mut self, envelopes: &[Envelope]) {
        let keys = envelopes.iter().filter(|envelope| envelope.key_seal().is_some());
        self.loaded_key_length += keys.map(|envelope| envelope.bytes().len()).sum::<usize>();
    }

    /// Removes the events that can never be accepted from a repair, so that the others can.
    fn remove_dependents(&mut self, key: BatchKey, mut unavailable: BTreeSet<EventId>) {
        let is_repair = self.table.get_mut(key).is_some_and(|batch| batch.positions.is_empty());
        if is_repair
            && !unavailable.is_empty()
            && let Some(Batch { topic, attempt, mut envelopes, .. }) = self.table.remove(key)
        {
            let old_count = envelopes.len();
            envelopes.retain(|envelope| {
                let is_blocked =
                    envelope.header().iter_dependencies().any(|id| unavailable.contains(&id));
                unavailable.extend(is_blocked.then(|| envelope.id()));
                !is_blocked
            });
            if envelopes.len() < old_count {
                self.insert_batches(topic, key.lane, key.depth, attempt, envelopes);
            }
        }
    }

    fn is_uploadable(&self, envelope: &Envelope, topic: Topic) -> bool {
        envelope.topic() == topic && !self.table.contains_event(&envelope.id())
    }

    fn insert_batches(
        &mut self,
        topic: Topic,
        lane: Lane,
        depth: i32,
        attempt: u32,
        envelopes: Vec<Envelope>,
    ) {
        // A holder stops at the first event that it cannot store, which is most likely a reply.
        let mut envelopes = sort_topologically(envelopes);
        envelopes.sort_by_key(|envelope| {
            let header = envelope.header();
            (header.class != Class::Control).then_some(header.dependencies.len())
        });
        for envelopes in split_envelopes(envelopes, self.get_batch_length()) {
            self.table.insert(
                lane,
                depth,
                Batch { attempt, ..Batch::new(topic, envelopes, Vec::new()) },
            );
        }
    }
}

fn remove_orphans(replica: &mut impl Replica, envelopes: &mut Vec<Envelope>) -> Result<(), Error> {
    let dependencies = envelopes.iter().flat_map(|envelope| envelope.header().iter_dependencies());
    // Short IDs would miss a corruption in the rest of an ID.
    let ids = Vec::from_iter(BTreeSet::from_iter(dependencies));
    let known: BTreeSet<_> = replica.load_envelopes(&ids)?.iter().map(Envelope::id).collect();
    envelopes
        .retain(|envelope| envelope.header().iter_dependencies().all(|id| known.contains(&id)));
    Ok(())
}
