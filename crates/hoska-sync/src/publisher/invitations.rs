//! Publishes a group's events after its invitations, so that losing the admin in between leaves no
//! member who is listed and never learns of the group. See `journal/bugs/joiner-is-never-invited.md`.

use super::Publisher;
use super::batch::{Batch, BatchKey, BatchState};

impl Publisher {
    /// Makes `key` wait if its group has an unanswered invitation, and returns whether it does.
    pub(super) fn defer_behind_invitations(&mut self, key: BatchKey) -> bool {
        let topic = self.table.get(key).map(|batch| batch.topic);
        let is_deferred = topic.is_some_and(|topic| self.invitation_ids.contains_key(&topic));
        if is_deferred {
            self.table.set_state(key, BatchState::Waiting(None));
        }
        is_deferred
    }

    /// Readies the batches of the groups whose invitations all have a receipt or have failed. One
    /// receipt suffices on a side of a partition, and a full inbox must not stop its group.
    pub(super) fn release_invited_topics(&mut self) {
        let is_unanswered = |batch: &Batch| {
            batch.receipts.is_empty() && batch.last_refusal.is_none() && batch.pass_count == 0
        };
        let released = self.invitation_ids.extract_if(.., |_, ids| {
            while ids.pop_if(|id| !self.table.find_batch(id).is_some_and(is_unanswered)).is_some() {
            }
            ids.is_empty()
        });
        for (topic, _) in Vec::from_iter(released) {
            self.wake_topic(topic, None, |batch| {
                batch.receipts.is_empty() && batch.state.get_deadline().is_none()
            });
        }
    }
}
