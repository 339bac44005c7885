//! Handles holders that have deleted old messages: those are not uploaded again, and the replica
//! learns how many there were.

use hoska_wire::query::{MAX_LISTED_IDS, Range};
use hoska_wire::{Class, Epoch};

use super::Reconciler;
use super::task::{Task, Work};
use crate::Error;
use crate::replica::Replica;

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
        if horizon > 0 && has_imports {
            horizon = horizon.min(replica.get_first_imported_epoch(task.topic)?);
        }
        if let Some((class, path)) = task.round
            && let Some(round) = state[class].rounds.get_mut(&path)
        {
            round.is_holder_complete &= is_complete;
            if class != Class::Control {
                // A round that skips epochs must not show that the holder has every import.
                let requested_epoch = round.request.requested_epoch.filter(|_| !has_imports);
                round.first_uploaded_epoch = horizon.max(requested_epoch.unwrap_or(0));
            }
        }
        Ok(())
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
        mut counts: Vec<(Epoch, u32)>,
    ) -> Result<bool, Error> {
        if counts.len() > MAX_LISTED_IDS || !counts.is_sorted_by(|left, right| left.0 < right.0) {
            return Ok(false);
        }
        // Only epochs with a known key count, so a holder cannot make the list endless.
        let keys = replica.list_digests(parent.topic, Class::Control)?;
        let last = range.last.min(keys.last().map_or(0, |(epoch, _)| *epoch));
        counts.retain(|(epoch, _)| (range.first..=last).contains(epoch));
        let Some(&(last_listed, _)) = counts.last() else { return Ok(true) };
        replica.record_expired(parent.topic, &counts)?;
        let first = last_listed + 1;
        if let Some(state) = self.topics.get_mut(&parent.topic) {
            state.listed_horizon = first;
        }
        if counts.len() == MAX_LISTED_IDS {
            self.enqueue_task(parent.derive(Work::ListExpired(Range { first, ..range })));
        }
        Ok(true)
    }
}
