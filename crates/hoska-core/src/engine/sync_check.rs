//! The calls with which a running device waits for reachable relays before it seals.

use hoska_base::Error;
use hoska_base::model::GroupId;
use hoska_wire::Topic;

use crate::engine::Engine;
use crate::permits::permit;
use crate::permits::permit::{Subject, Timing};
use crate::tasks::rounds;
use crate::transaction::Transaction;

impl Engine {
    /// Returns false, and requests a comparison with relays, if those are reachable and a grant or a
    /// rename would be queued.
    pub fn prepare_change(&mut self, group_id: GroupId) -> Result<bool, Error> {
        self.request_sync_unless(group_id, |transaction| {
            transaction.groups.get_joined_group(group_id)?;
            let verdict = permit::find_sealing_blocker(
                transaction,
                group_id,
                Subject::Change,
                Timing::AfterSync,
            )?;
            Ok(transaction.freshness.redials().are_relays_unreachable()
                || !transaction.groups.is_live_in(group_id)?
                || verdict.err().is_none_or(|blocker| blocker.to_warning().is_some()))
        })
    }

    /// Returns false, and requests a comparison with relays, while sealing an event of the group
    /// fails with [`Error::NotSynced`].
    pub fn prepare_sealing(&mut self, group_id: GroupId) -> Result<bool, Error> {
        self.request_sync_unless(group_id, |transaction| {
            Ok(!rounds::awaits_relays(transaction, group_id)?)
        })
    }

    /// Discards the failed attempts to reach relays, because the uplink may have returned before a call.
    pub fn restart_redials(&mut self) {
        let redials = self.memory.freshness.redials_mut();
        redials.restart_redials(redials.get_redialed_groups());
    }

    /// Runs `operation`, whose transactions fail with [`Error::NotSynced`] instead of sealing an event
    /// in a group that can still be compared with relays.
    pub fn run_with_sync_check<T>(
        &mut self,
        operation: impl FnOnce(&mut Self) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.memory.call_mode.has_sync_check = true;
        let result = operation(self);
        self.memory.call_mode.has_sync_check = false;
        result
    }

    fn request_sync_unless(
        &mut self,
        topic: Topic,
        is_ready: impl FnOnce(&mut Transaction<'_>) -> Result<bool, Error>,
    ) -> Result<bool, Error> {
        let is_ready = self.transact(is_ready)?;
        if !is_ready {
            self.memory.work.add_group(topic);
        }
        Ok(is_ready)
    }
}
