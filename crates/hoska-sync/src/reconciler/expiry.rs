//! Handles replicas that have deleted old messages: those are not uploaded again, and the store
//! learns which they were.

use hoska_wire::coverage::Completeness;
use hoska_wire::expiry::{ExpiredEpoch, Tombstone, TombstoneRange};
use hoska_wire::query::{MAX_LISTED_IDS, Range};
use hoska_wire::{Class, Epoch};

use super::Reconciler;
use super::task::{Task, TombstoneListing, Work};
use crate::evidence::Evidence;
use crate::store::{MAX_TOMBSTONE_COUNT, SyncStore};
use hoska_base::Error;

/// Keys are downloaded concurrently, so this many epochs beyond the last known one are recorded. The
/// limit keeps a replica from making the list endless.
const MAX_UNKNOWN_EPOCH_COUNT: Epoch = 16_384;

impl Reconciler {
    /// Records what an answer to `task` states about its replica. Its round does not upload below
    /// `retention_watermark`, except for imported messages.
    pub(super) fn record_replica_state(
        &mut self,
        store: &mut impl SyncStore,
        task: &Task,
        mut evidence: Evidence,
        mut retention_watermark: Epoch,
    ) -> Result<(), Error> {
        let Some(state) = self.topics.get_mut(&task.topic) else { return Ok(()) };
        let has_imports = state.interest.has_imports;
        // The store believes in no deletion until the directory that allows it has arrived.
        let is_unexplained =
            retention_watermark > 0 && self.topology.directory().retention_seconds.is_none();
        self.topics_awaiting_retention.extend(is_unexplained.then_some(task.topic));
        if retention_watermark > 0 && has_imports {
            retention_watermark =
                retention_watermark.min(store.get_first_imported_epoch(task.topic)?);
        }
        if let Some((class, path)) = task.round
            && let Some(round) = state[class].rounds.get_mut(&path)
        {
            // Only a comparison of control events reads a quorum.
            evidence.has_quorum |=
                class != Class::Control || !matches!(task.work, Work::Compare(_));
            round.evidence = round.evidence.intersect(evidence);
            if class != Class::Control {
                if is_unexplained {
                    round.evidence.completeness = Completeness::Partial;
                }
                // A round that skips epochs must not show that the replica has every import.
                let requested_epoch = round.request.requested_epoch.filter(|_| !has_imports);
                round.first_uploaded_epoch = retention_watermark.max(requested_epoch.unwrap_or(0));
            }
        }
        Ok(())
    }

    /// Passes on what replicas lack. It may have expired since the tombstones of its epoch were
    /// listed.
    pub(super) fn record_denials(&mut self, store: &mut impl SyncStore) {
        for (topic, ids) in std::mem::take(&mut self.denied_ids) {
            if store.record_denied_events(&ids)
                && let Some(state) = self.topics.get_mut(&topic)
            {
                state.listed_retention_watermark = 0;
                self.invalidate(topic, &[Class::Message], None);
            }
        }
    }

    /// Asks the replica of `task` for the epochs below `retention_watermark` that have not been
    /// listed.
    pub(super) fn list_expired(&mut self, task: &Task, retention_watermark: Epoch) {
        if let Some(state) = self.topics.get_mut(&task.topic)
            && let Some(range) = state.get_download_range(Class::Message)
            && matches!(task.round, Some((Class::Message, _)))
            && let first = range.first.max(state.listed_retention_watermark)
            && first < retention_watermark
            && first <= range.last
        {
            let work = Work::ListExpired(Range {
                first,
                last: range.last.min(retention_watermark - 1),
                ..range
            });
            self.enqueue_task(task.derive(work));
        }
    }

    /// Returns false if no correct replica gives this answer.
    pub(super) fn follow_expired(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        range: Range,
        mut epochs: Vec<ExpiredEpoch>,
    ) -> Result<bool, Error> {
        if epochs.len() > MAX_LISTED_IDS
            || !epochs.is_sorted_by(|left, right| left.epoch < right.epoch)
        {
            return Ok(false);
        }
        let keys = store.list_digests(parent.topic, Class::Control)?;
        let last_known = keys.last().map_or(0, |(epoch, _)| *epoch);
        let last = range.last.min(last_known.saturating_add(MAX_UNKNOWN_EPOCH_COUNT));
        epochs.retain(|entry| (range.first..=last).contains(&entry.epoch));
        let Some(last_listed) = epochs.last().map(|entry| entry.epoch) else { return Ok(true) };
        let counts = Vec::from_iter(epochs.iter().map(|entry| (entry.epoch, entry.message_count)));
        store.record_expired(parent.topic, &counts)?;
        let last = if epochs.len() == MAX_LISTED_IDS { range.last } else { last_listed };
        let next_epochs = Range { first: last_listed + 1, last, ..range };
        let unlisted = store.filter_unlisted_epochs(parent.topic, &epochs)?;
        match TombstoneRange::from_epochs(&unlisted) {
            Some(range) => {
                epochs
                    .retain(|entry| (range.first.epoch..=range.last_epoch).contains(&entry.epoch));
                let total_count =
                    epochs.iter().map(|entry| entry.tombstones.count).fold(0, u64::saturating_add);
                let remaining_count = total_count.min(MAX_TOMBSTONE_COUNT);
                let listing =
                    TombstoneListing { range, remaining_count, epochs: unlisted, next_epochs };
                self.enqueue_task(parent.derive(Work::ListTombstones(listing)));
            }
            None => self.continue_expired(parent, next_epochs),
        }
        Ok(true)
    }

    /// Returns false if no correct replica gives this answer.
    pub(super) fn follow_tombstones(
        &mut self,
        store: &mut impl SyncStore,
        parent: &Task,
        listing: &TombstoneListing,
        page: &[Tombstone],
    ) -> Result<bool, Error> {
        if !listing.range.is_valid_page(page) {
            return Ok(false);
        }
        let remaining_count = listing.remaining_count.checked_sub(MAX_LISTED_IDS as u64 - 1);
        if let Some((range, remaining_count)) = listing.range.skip_page(page).zip(remaining_count) {
            store.record_tombstones(parent.topic, page, &[])?;
            let listing = TombstoneListing { range, remaining_count, ..listing.clone() };
            self.enqueue_task(parent.derive(Work::ListTombstones(listing)));
        } else {
            store.record_tombstones(parent.topic, page, &listing.epochs)?;
            self.continue_expired(parent, listing.next_epochs);
        }
        Ok(true)
    }

    /// Records that the epochs before `remaining` are listed, and lists `remaining` unless it is empty.
    fn continue_expired(&mut self, parent: &Task, remaining: Range) {
        // An incomplete replica may still be copying tombstones.
        let round = self.find_round(parent.topic, parent.round);
        if round.is_some_and(|round| round.evidence.is_caught_up())
            && let Some(state) = self.topics.get_mut(&parent.topic)
        {
            state.listed_retention_watermark = remaining.first;
        }
        if remaining.first <= remaining.last {
            self.enqueue_task(parent.derive(Work::ListExpired(remaining)));
        }
    }
}
