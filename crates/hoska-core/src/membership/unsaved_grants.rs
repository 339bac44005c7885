//! Repeats the lookup of a granted user until one has started after the grant was saved.
//!
//! A device that is linked or recovered finds only the grants that are saved by then, so an earlier
//! lookup can miss it. Until that lookup, the group's outbox is sealed only after a recent one.

use hoska_group::{RevocationInbox, UserId};
use hoska_wire::{Topic, codec};

use super::lookup_states::LookupState;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_sync::store::{LookupOutcome, SyncTime};

impl Transaction<'_> {
    /// Records a grant that is queued or has just been sealed. `outcome` is that of its lookup.
    pub(crate) fn track_unsaved_grant(
        &mut self,
        topic: Topic,
        inbox: &RevocationInbox,
        outcome: Option<LookupOutcome>,
    ) -> Result<(), Error> {
        let row = (topic.0, inbox.user_id().0, codec::encode(inbox));
        self.gate.execute("REPLACE INTO unsaved_grants VALUES (?, ?, ?, 0)", row)?;
        if outcome.is_some()
            && self.list_outdated_lookups(topic)?.iter().all(|&user| user == inbox.user_id())
        {
            self.record_lookup_time(topic);
        }
        self.track_grant(topic, inbox, outcome)
    }

    /// Returns the outcome of the last lookup for the queued grant of `user`, if one has ended.
    pub(crate) fn find_lookup_outcome(
        &self,
        topic: Topic,
        user: UserId,
    ) -> Result<Option<LookupOutcome>, Error> {
        let query = "SELECT is_blocking FROM unsaved_grants LEFT JOIN unchecked_grants
                     USING (topic, user) WHERE topic = ? AND user = ?";
        let row = self.gate.query_optional(query, (topic.0, user.0), |row| row.get(0))?;
        Ok(row.and_then(|state: Option<_>| {
            state.map_or(Some(LookupOutcome::Complete), LookupState::to_outcome)
        }))
    }

    /// Requests the last lookups for the grants that are saved, with their notices.
    pub fn look_up_saved_grants(&mut self) -> Result<(), Error> {
        let query = "SELECT DISTINCT topic FROM unsaved_grants WHERE NOT is_saved
                     AND topic NOT IN (SELECT topic FROM queued_changes WHERE error IS NULL)";
        let topics = self.gate.query_all(query, [], |row| row.get(0).map(Topic))?;
        if topics.is_empty() || self.uploads.has_own_control_uploads()? {
            return Ok(());
        }
        let mut has_saved_grants = false;
        for topic in topics {
            if !self.deferred_events.has_queued_invitations(topic)?
                && !self.deferred_events.has_withheld_invitations(topic)?
            {
                let update =
                    "UPDATE unsaved_grants SET is_saved = 1 WHERE NOT is_saved AND topic = ?";
                has_saved_grants |= self.gate.execute(update, [topic.0])? > 0;
            }
        }
        if has_saved_grants {
            let insert = "INSERT OR IGNORE INTO unchecked_grants
                          SELECT user, topic, inbox, 0 FROM unsaved_grants WHERE is_saved";
            self.gate.execute(insert, [])?;
            self.memory.changes.has_unchecked_grants = true;
        }
        Ok(())
    }

    /// Records that a lookup of `user` for its grant in `topic` has ended.
    pub(crate) fn finish_grant_lookup(&mut self, topic: Topic, user: UserId) -> Result<(), Error> {
        let delete = "DELETE FROM unsaved_grants WHERE topic = ? AND user = ? AND is_saved";
        self.gate.execute(delete, (topic.0, user.0))?;
        let query =
            "SELECT 1 FROM unchecked_grants WHERE user = ? AND topic = ? AND is_blocking = ?";
        if self.gate.has_row(query, (user.0, topic.0, LookupState::Awaited))? {
            self.record_lookup_time(topic);
        }
        if self.has_review(topic)?
            || self.has_outbox_entries(topic)?
            || self.deferred_events.has_queued_keyrings(topic)?
        {
            self.memory.groups_with_work.insert(topic);
        }
        Ok(())
    }

    /// Makes the group wait for new lookups if its unsaved grants have no recent ones.
    pub(crate) fn repeat_grant_lookups(&mut self, topic: Topic) -> Result<(), Error> {
        let upsert = "INSERT INTO unchecked_grants
                      SELECT user, topic, inbox, ?3 FROM unsaved_grants WHERE topic = ?1 AND user = ?2
                      ON CONFLICT DO UPDATE SET is_blocking = ?3 WHERE is_blocking != ?3";
        let mut row_count = 0;
        for user in self.list_outdated_lookups(topic)? {
            row_count += self.gate.execute(upsert, (topic.0, user.0, LookupState::Awaited))?;
        }
        if row_count > 0 {
            self.memory.changes.has_unchecked_grants = true;
            self.load_blocked_groups()?;
        }
        Ok(())
    }

    /// Like [`Self::repeat_grant_lookups`], for every group.
    pub fn repeat_all_grant_lookups(&mut self) -> Result<(), Error> {
        let query = "SELECT DISTINCT topic FROM unsaved_grants";
        let topics = self.gate.query_all(query, [], |row| row.get(0).map(Topic))?;
        topics.into_iter().try_for_each(|topic| self.repeat_grant_lookups(topic))
    }

    /// Lists the users of the group's unsaved grants, unless their lookups are recent or waived.
    pub(crate) fn list_outdated_lookups(&self, topic: Topic) -> Result<Vec<UserId>, Error> {
        let is_recent = |time: &SyncTime| *time >= self.memory.sync_clock.get_min_sync_time();
        if self.memory.lookup_times.get(&topic).is_some_and(is_recent) {
            return Ok(Vec::new());
        }
        let query = "SELECT user FROM unsaved_grants LEFT JOIN unchecked_grants USING (topic, user)
                     WHERE topic = ? AND is_blocking IS NOT ?";
        let parameters = (topic.0, LookupState::Waived);
        Ok(self.gate.query_all(query, parameters, |row| row.get(0).map(UserId))?)
    }

    fn record_lookup_time(&mut self, topic: Topic) {
        self.memory.lookup_times.insert(topic, self.memory.sync_clock.get_time());
    }
}
