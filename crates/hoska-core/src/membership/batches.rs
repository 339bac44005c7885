//! Lets the removals, or the additions, of a burst share one event and one key.
//! See `journal/membership-batches.md`.
//!
//! A key has a wrap for every device, so it can occupy the uplink for seconds. A change that is requested
//! meanwhile could not leave the device anyway. It stays queued until relays have answered the upload of the
//! device's last key, and is then sealed with the others. A draft or an export ends that wait.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_group::{Group, Role};
use hoska_wire::Topic;

use crate::Engine;
use crate::transaction::Transaction;

/// The longest connected time for which a change waits for the upload of the previous key.
pub const MAX_BATCH_DELAY: Duration = Duration::from_secs(5);
/// Keeps the event of a batch far below the length of an envelope.
pub(crate) const MAX_BATCH_USER_COUNT: usize = 64;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum ChangeKind {
    Removal,
    Addition,
}

/// The groups in which this device has just made a change. It is not stored: after a start, no change waits.
#[derive(Default)]
pub struct ChangeBatches {
    batches: BTreeMap<Topic, Batch>,
}

#[derive(Default)]
struct Batch {
    /// The time until it is sealed in any case, or `None` while it has no change.
    remaining: Option<Duration>,
    has_removals: bool,
    has_additions: bool,
    /// Whether the additions of the previous batch are still queued. They need a sync, and do not wait
    /// for the keys that removals have made meanwhile.
    are_additions_due: bool,
}

impl ChangeBatches {
    /// Returns the connected time until the next batch is sealed in any case.
    pub fn get_delay(&self) -> Option<Duration> {
        self.batches.values().filter_map(|batch| batch.remaining).min()
    }

    pub fn has_changes(&self, topic: Topic, kind: ChangeKind) -> bool {
        self.batches.get(&topic).is_some_and(|batch| match kind {
            ChangeKind::Removal => batch.has_removals,
            ChangeKind::Addition => batch.has_additions,
        })
    }

    pub fn has_any_changes(&self, topic: Topic) -> bool {
        self.batches.get(&topic).is_some_and(|batch| batch.remaining.is_some())
    }
}

impl Engine {
    /// Like [`Self::remove_member`] for another user, except while this device is uploading the key of an
    /// earlier change. The removal is then queued for the next batch, and the result is true. Nothing is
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
    /// Starts the next batch. Call it after sealing a change of `kind` and its key.
    pub(crate) fn start_batch(&mut self, topic: Topic, kind: ChangeKind) {
        if self.memory.find_live_key(topic).is_some() {
            let batch = self.memory.change_batches.batches.entry(topic).or_default();
            batch.are_additions_due &= kind != ChangeKind::Addition;
        }
    }

    /// Returns true if this device has made a change, and is still uploading that key or a later one.
    fn is_batch_open(&self, topic: Topic) -> Result<bool, Error> {
        let Some(&(key_id, _)) = self.memory.live_keys.get(&topic) else { return Ok(false) };
        Ok(self.memory.change_batches.batches.contains_key(&topic)
            && self.memory.is_connected()
            && self.uploads.awaits_first_answer(key_id)?)
    }

    /// Returns true if a change that could be sealed now waits for its batch. It does not if anything
    /// that is queued behind it could be sealed too.
    pub(crate) fn awaits_batch(&self, topic: Topic) -> Result<bool, Error> {
        let batch = self.memory.change_batches.batches.get(&topic);
        Ok(batch.is_some_and(|batch| !batch.are_additions_due)
            && self.is_batch_open(topic)?
            && !self.operations.has_drafts(topic)?)
    }

    /// Records that a queued change of `kind` waits for the open batch.
    pub(crate) fn join_batch(&mut self, topic: Topic, kind: ChangeKind) {
        if let Some(batch) = self.memory.change_batches.batches.get_mut(&topic) {
            batch.remaining.get_or_insert(MAX_BATCH_DELAY);
            batch.has_removals |= kind == ChangeKind::Removal;
            batch.has_additions |= kind == ChangeKind::Addition;
        }
    }

    /// Advances the deadlines by `elapsed`, and ends the batches that no longer wait. Removals need no
    /// sync, so they are sealed at once.
    pub fn poll_batches(&mut self, elapsed: Duration) -> Result<(), Error> {
        for topic in Vec::from_iter(self.memory.change_batches.batches.keys().copied()) {
            let is_open = self.is_batch_open(topic)?;
            let Some(batch) = self.memory.change_batches.batches.get_mut(&topic) else { continue };
            batch.remaining = batch.remaining.map(|delay| delay.saturating_sub(elapsed));
            match batch.remaining {
                None if !is_open => _ = self.memory.change_batches.batches.remove(&topic),
                Some(delay) if !is_open || delay.is_zero() => self.end_batch(topic)?,
                _ => {}
            }
        }
        Ok(())
    }

    fn end_batch(&mut self, topic: Topic) -> Result<(), Error> {
        self.memory.groups_with_work.insert(topic);
        if self.memory.change_batches.has_changes(topic, ChangeKind::Removal) {
            self.run_queued_removals(topic)?;
        }
        let are_additions_due = !self.list_queued_grants(topic)?.is_empty();
        let next = Batch { are_additions_due, ..Batch::default() };
        self.memory.change_batches.batches.insert(topic, next);
        Ok(())
    }

    /// Queues the removal of `user` and returns true, if it can wait for an open batch.
    fn join_removal_batch(&mut self, topic: Topic, user: UserId) -> Result<bool, Error> {
        if !self.is_batch_open(topic)?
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
