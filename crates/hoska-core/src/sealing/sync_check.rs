//! Keeps a call that cannot queue its events from sealing them ahead of reachable relays.
//!
//! Drafts, grants and renames are queued until they have a permit. A closure, a leave, a device update
//! and an export also seal without relays, so they are refused while a round is possible, and the
//! running device repeats them after it.

use hoska_wire::Topic;

use super::permit::{Subject, Timing};
use crate::Engine;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::GroupId;

impl Engine {
    /// Returns false, and requests a comparison with relays, if those are reachable and a grant or a
    /// rename would be queued.
    pub fn prepare_change(&mut self, group_id: GroupId) -> Result<bool, Error> {
        self.request_sync_unless(group_id, |transaction| {
            transaction.groups.get_joined_group(group_id)?;
            let verdict =
                transaction.find_sealing_blocker(group_id, Subject::Change, Timing::AfterSync)?;
            Ok(transaction.memory.are_relays_unreachable
                || !transaction.groups.is_live_in(group_id)?
                || verdict.err().is_none_or(|blocker| blocker.to_warning().is_some()))
        })
    }

    /// Returns false, and requests a comparison with relays, while sealing an event of the group
    /// fails with [`Error::NotSynced`].
    pub fn prepare_sealing(&mut self, group_id: GroupId) -> Result<bool, Error> {
        self.request_sync_unless(group_id, |transaction| Ok(!transaction.awaits_relays(group_id)?))
    }

    /// Discards the failed attempts to reach relays, because the uplink may have returned before a call.
    pub fn restart_redials(&mut self) {
        self.memory.groups_redialed_for_calls.clear();
        for topic in self.memory.redialed_groups.clone().unwrap_or_default() {
            self.memory.restart_redial(topic);
        }
    }

    /// Runs `operation`, whose transactions fail with [`Error::NotSynced`] instead of sealing an event
    /// in a group that can still be compared with relays.
    pub fn run_with_sync_check<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.memory.has_sync_check = true;
        let result = operation(self);
        self.memory.has_sync_check = false;
        result
    }

    fn request_sync_unless(
        &mut self,
        topic: Topic,
        is_ready: impl FnOnce(&mut Transaction<'_>) -> Result<bool, Error>,
    ) -> Result<bool, Error> {
        let is_ready = self.transact(is_ready)?;
        if !is_ready {
            self.memory.groups_with_work.insert(topic);
        }
        Ok(is_ready)
    }
}

impl Transaction<'_> {
    /// Call it before submitting an own event of `topic`. Only the first one of a transaction is
    /// checked, because that can itself request a new sync.
    pub(crate) fn check_freshness(&mut self, topic: Topic) -> Result<(), Error> {
        if self.awaits_freshness(topic)? {
            return Err(Error::NotSynced(topic));
        }
        self.checked_groups.insert(topic);
        Ok(())
    }

    /// Returns true if [`Self::check_freshness`] would fail.
    pub(crate) fn awaits_freshness(&mut self, topic: Topic) -> Result<bool, Error> {
        Ok(self.can_wait_for_relays(topic) && self.awaits_relays(topic)?)
    }

    /// Returns true if the caller repeats this transaction after a wait, and has not given up on relays.
    pub(crate) fn can_wait_for_relays(&self, topic: Topic) -> bool {
        self.memory.has_sync_check
            && !self.checked_groups.contains(&topic)
            && !self.memory.groups_redialed_for_calls.contains(&topic)
    }

    /// Returns true unless a draft could be sealed, or new attempts to reach relays have failed.
    pub fn awaits_relays(&mut self, topic: Topic) -> Result<bool, Error> {
        // No round covers a group that does not have this device.
        if !self.groups.is_live_in(topic)? {
            return Ok(false);
        }
        Ok(!self.memory.has_failed_redial(topic)
            && !self.memory.groups_redialed_for_calls.contains(&topic)
            && !self.has_current_round(topic)?)
    }
}
