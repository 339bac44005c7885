//! Handles holders that have deleted old messages: those are not uploaded again, and the replica
//! learns which they were.

use hoska_wire::expiry::{ExpiredEpoch, Tombstone, TombstoneRange};
use hoska_wire::query::{MAX_LISTED_IDS, Range};
use hoska_wire::{Class, Epoch};

use super::Reconciler;
use super::task::{Task, TombstoneListing, Work};
use crate::store::{MAX_TOMBSTONE_COUNT, Replica};
use hoska_base::Error;

/// Keys are downloaded concurrently, so this many epochs beyond the last known one are recorded. The
/// limit keeps a holder from making the list endless.
const MAX_UNKNOWN_EPOCH_COUNT: Epoch = 16_384;

impl Reconciler {
    /// Records what an answer to `task` states about its holder. Its round does not upload below
    /// `horizon`, except for imported messages.
    pub(super) fn record_holder_state(
        &mut self,
        replica: &mut impl Replica,
        task: &Task,
        is_complete: bool,
        mut horizon: Epoch,
    ) -> Result<(), Error> {
        let Some(state) = self.topics.get_mut(&task.topic) else { return Ok(()) };
        let has_imports = state.interest.has_imports;
        // The replica believes in no deletion until the directory that allows it has arrived.
        let is_unexplained = horizon > 0 && self.topology.directory().retention_seconds.is_none();
        self.topics_awaiting_retention.extend(is_unexplained.then_some(task.topic));
        if horizon > 0 && has_imports {
            horizon = horizon.min(replica.get_first_imported_epoch(task.topic)?);
        }
        if let Some((class, path)) = task.round
            && let Some(round) = state[class].rounds.get_mut(&path)
        {
            round.is_holder_complete &= is_complete;
            if class != Class::Control {
                round.is_holder_complete &= !is_unexplained;
                // A round that skips epochs must not show that the holder has every import.
                let requested_epoch = round.request.requested_epoch.filter(|_| !has_imports);
                round.first_uploaded_epoch = horizon.max(requested_epoch.unwrap_or(0));
            }
        }
        Ok(())
    }

    /// Passes on what holders lack. It may have expired since the tombstones of its epoch were listed.
    pub(super) fn record_denials(&mut self, replica: &mut impl Replica) {
        for (topic, ids) in std::mem::take(&mut self.denied_ids) {
            if replica.record_denied_events(&ids)
                && let Some(state) = self.topics.get_mut(&topic)
            {
                state.listed_horizon = 0;
                self.invalidate(topic, &[Class::Message], None);
            }
        }
    }

    /// Asks the holder of `task` for the epochs below `horizon` that have not been listed.
    pub(super) fn list_expired(&mut self, task: &Task, horizon: Epoch) {
        if let Some(state) = self.topics.get_mut(&task.topic)
            && let Some(range) = state.get_download_range(Class::Message)
            && matches!(task.round, Some((Class::Message, _)))
            && let first = range.first.max(state.listed_horizon)
            && first < horizon
            && first <= range.last
        {
            let work =
                Work::ListExpired(Range { first, last: range.last.min(horizon - 1), ..range });
            self.enqueue_task(task.derive(work));
        }
    }

    /// Returns false if no correct holder gives this answer.
    pub(super) fn follow_expired(
        &mut self,
        replica: &mut impl Replica,
        parent: &Task,
        range: Range,
        mut epochs: Vec<ExpiredEpoch>,
    ) -> Result<bool, Error> {
        if epochs.len() > MAX_LISTED_IDS
            || !epochs.is_sorted_by(|left, right| left.epoch < right.epoch)
        {
            return Ok(false);
        }
        let keys = replica.list_digests(parent.topic, Class::Control)?;
        let last_known = keys.last().map_or(0, |(epoch, _)| *epoch);
        let last = range.last.min(last_known.saturating_add(MAX_UNKNOWN_EPOCH_COUNT));
        epochs.retain(|entry| (range.first..=last).contains(&entry.epoch));
        let Some(last_listed) = epochs.last().map(|entry| entry.epoch) else { return Ok(true) };
        let counts = Vec::from_iter(epochs.iter().map(|entry| (entry.epoch, entry.message_count)));
        replica.record_expired(parent.topic, &counts)?;
        let last = if epochs.len() == MAX_LISTED_IDS { range.last } else { last_listed };
        let next_epochs = Range { first: last_listed + 1, last, ..range };
        let unlisted = replica.filter_unlisted_epochs(parent.topic, &epochs)?;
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

    /// Returns false if no correct holder gives this answer.
    pub(super) fn follow_tombstones(
        &mut self,
        replica: &mut impl Replica,
        parent: &Task,
        listing: &TombstoneListing,
        page: &[Tombstone],
    ) -> Result<bool, Error> {
        if !listing.range.is_valid_page(page) {
            return Ok(false);
        }
        let remaining_count = listing.remaining_count.checked_sub(MAX_LISTED_IDS as u64 - 1);
        if let Some((range, remaining_count)) = listing.range.skip_page(page).zip(remaining_count) {
            replica.record_tombstones(parent.topic, page, &[])?;
            let listing = TombstoneListing { range, remaining_count, ..listing.clone() };
            self.enqueue_task(parent.derive(Work::ListTombstones(listing)));
        } else {
            replica.record_tombstones(parent.topic, page, &listing.epochs)?;
            self.continue_expired(parent, listing.next_epochs);
        }
        Ok(true)
    }

    /// Records that the epochs before `remaining` are listed, and lists `remaining` unless it is empty.
    fn continue_expired(&mut self, parent: &Task, remaining: Range) {
        // An incomplete holder may still be copying tombstones.
        let round = self.find_round(parent.topic, parent.round);
        if round.is_some_and(|round| round.is_holder_complete)
            && let Some(state) = self.topics.get_mut(&parent.topic)
        {
            state.listed_horizon = remaining.first;
        }
        if remaining.first <= remaining.last {
            self.enqueue_task(parent.derive(Work::ListExpired(remaining)));
        }
    }
}
