//! Lets the removals, or the additions, of a burst share one event and one key.
//! See `journal/membership-batches.md`.
//!
//! A key has a wrap for every device, so it can occupy the uplink for seconds. A change that is requested
//! meanwhile could not leave the device anyway. It stays queued until relays have answered the upload of the
//! previous key of its kind, and is then sealed with the others. A draft or an export ends that wait.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_group::{Group, Role};
use hoska_wire::{EventId, Topic};

use crate::Engine;
use crate::transaction::Transaction;

/// The longest connected time for which a change waits for the upload of the previous key.
pub const MAX_BATCH_DELAY: Duration = Duration::from_secs(5);
/// Keeps the event of a batch far below the length of an envelope.
pub(crate) const MAX_BATCH_USER_COUNT: usize = 64;

/// Each kind waits only for its own previous key, so neither starves the other.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChangeKind {
    Removal,
    Addition,
}

/// The keys of this device's latest changes. It is not stored: after a start, no change waits.
#[derive(Default)]
pub struct ChangeBatches {
    batches: BTreeMap<(Topic, ChangeKind), Batch>,
}

struct Batch {
    previous_key: EventId,
    /// The time until it is sealed in any case, or `None` while it has no change.
    remaining: Option<Duration>,
}

impl ChangeBatches {
    /// Returns the connected time until the next batch is sealed in any case.
    pub fn get_delay(&self) -> Option<Duration> {
        self.batches.values().filter_map(|batch| batch.remaining).min()
    }

    pub fn has_changes(&self, topic: Topic, kind: ChangeKind) -> bool {
        self.batches.get(&(topic, kind)).is_some_and(|batch| batch.remaining.is_some())
    }

    pub fn has_any_changes(&self, topic: Topic) -> bool {
        self.has_changes(topic, ChangeKind::Removal)
            || self.has_changes(topic, ChangeKind::Addition)
    }
}

impl Engine {
    /// Like [`Self::remove_member`] for another user, except while this device is uploading the key of an
    /// earlier removal. The removal is then queued for the next batch, and the result is true. Nothing is
    /// sealed for the user meanwhile. [`Self::finish_batched_removal`] returns its outcome.
    pub fn remove_in_batch(&mut self, group_id: GroupId, user_id: UserId) -> Result<bool, Error> {
        self.discard_reviews(user_id);
        let is_queued =
            self.transact(|transaction| transaction.join_removal_batch(group_id, user_id))?;
        if !is_queued {
            self.remove_member(group_id, user_id, None)?;
        }
        Ok(is_queued)
    }

    /// Returns true while the removal of `user_id` is queued.
    pub fn is_removal_queued(&mut self, group_id: GroupId, user_id: UserId) -> Result<bool, Error> {
        self.transact(|transaction| transaction.is_removal_queued(group_id, user_id))
    }

    /// Seals a removal that [`Self::remove_in_batch`] has queued, unless that has happened. It fails if this
    /// user has lost the permission for it.
    pub fn finish_batched_removal(
        &mut self,
        group_id: GroupId,
        user_id: UserId,
    ) -> Result<(), Error> {
        self.transact(|transaction| {
            if transaction.is_removal_queued(group_id, user_id)? {
                transaction.run_queued_removals(group_id)?;
            }
            let query =
                "SELECT 1 FROM queued_removals WHERE topic = ? AND user = ? AND has_removed";
            match transaction.gate.has_row(query, (group_id.0, user_id.0))?
                || !transaction.is_granted_in(group_id, user_id)?
            {
                true => Ok(()),
                false => transaction.seal_removal(group_id, &[user_id]),
            }
        })
    }

    /// Returns true while an addition to the group waits for its batch. It does no I/O.
    pub fn has_batched_additions(&self, group_id: GroupId) -> bool {
        self.memory.change_batches.has_changes(group_id, ChangeKind::Addition)
    }
}

impl Transaction<'_> {
    /// Starts the next batch of `kind`. Call it after sealing such a change and its key.
    pub(crate) fn start_batch(&mut self, topic: Topic, kind: ChangeKind) {
        let Some(previous_key) = self.memory.find_live_key(topic) else { return };
        let batch = self.memory.change_batches.batches.entry((topic, kind));
        // The changes that still wait keep their deadline.
        batch.or_insert(Batch { previous_key, remaining: None }).previous_key = previous_key;
    }

    /// Returns true if a change of `kind` would wait for its batch.
    pub(crate) fn is_batch_open(&self, topic: Topic, kind: ChangeKind) -> Result<bool, Error> {
        let Some(batch) = self.memory.change_batches.batches.get(&(topic, kind)) else {
            return Ok(false);
        };
        Ok(self.memory.is_connected()
            && self.uploads.awaits_first_answer(batch.previous_key)?
            && !self.operations.has_drafts(topic)?)
    }

    /// Returns true if queued changes of `kind` wait for their batch.
    pub(crate) fn awaits_batch(&self, topic: Topic, kind: ChangeKind) -> Result<bool, Error> {
        Ok(self.memory.change_batches.has_changes(topic, kind)
            && self.is_batch_open(topic, kind)?)
    }

    /// Records that a queued change waits for the open batch of `kind`.
    pub(crate) fn join_batch(&mut self, topic: Topic, kind: ChangeKind) {
        if let Some(batch) = self.memory.change_batches.batches.get_mut(&(topic, kind)) {
            batch.remaining.get_or_insert(MAX_BATCH_DELAY);
        }
    }

    /// Advances the deadlines by `elapsed`, and ends the batches that no longer wait. Removals need no
    /// sync, so they are sealed at once.
    pub fn poll_batches(&mut self, elapsed: Duration) -> Result<(), Error> {
        for key @ (topic, kind) in
            Vec::from_iter(self.memory.change_batches.batches.keys().copied())
        {
            let is_open = self.is_batch_open(topic, kind)?;
            let batches = &mut self.memory.change_batches.batches;
            let Some(batch) = batches.get_mut(&key) else { continue };
            batch.remaining = batch.remaining.map(|delay| delay.saturating_sub(elapsed));
            if is_open && batch.remaining != Some(Duration::ZERO) {
                continue;
            }
            let previous_key = batch.previous_key;
            if batch.remaining.is_some() {
                self.memory.groups_with_work.insert(topic);
                if kind == ChangeKind::Removal {
                    self.run_queued_removals(topic)?;
                }
            }
            // Sealing starts the next batch.
            let batches = &mut self.memory.change_batches.batches;
            let next = batches.remove(&key).filter(|batch| batch.previous_key != previous_key);
            batches.extend(next.map(|batch| (key, Batch { remaining: None, ..batch })));
        }
        Ok(())
    }

    /// Queues the removal of `user` and returns true, if it can wait for an open batch.
    fn join_removal_batch(&mut self, topic: Topic, user: UserId) -> Result<bool, Error> {
        if !self.is_batch_open(topic, ChangeKind::Removal)?
            || !self.groups.is_live_in(topic)?
            || !can_remove_in_batch(
                &*self.groups.get_joined_group(topic)?,
                self.get_user_id()?,
                user,
            )
            || self.gate.has_row("SELECT 1 FROM restored_removals WHERE user = ?", [user.0])?
        {
            return Ok(false);
        }
        self.cancel_queued_grants(topic, user, false)?;
        self.gate.execute("REPLACE INTO queued_removals VALUES (?, ?, 0, 0)", (topic.0, user.0))?;
        self.join_batch(topic, ChangeKind::Removal);
        Ok(true)
    }

    pub(crate) fn is_removal_queued(&self, topic: Topic, user: UserId) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_removals WHERE topic = ? AND user = ? AND NOT is_done";
        Ok(self.gate.has_row(query, (topic.0, user.0))?)
    }
}

/// Returns true if no rule refuses the removal of `target` by `author`, and it voids no grant.
pub(crate) fn can_remove_in_batch(group: &Group, author: UserId, target: UserId) -> bool {
    let member = group.get_current_view().find_member(target);
    member.is_some_and(|member| member.role == Role::Member)
        && group.is_admin(author)
        && group.can_remove(author, target)
}
