//! The events that a review authors: a succession, ratifications, cutoffs and repeated exclusions.

use hoska_group::{
    Author, Decision, DecisionOptions, ExclusionId, Group, LastSeen, MAX_MEMBERS, SyncProgress,
    UserId,
};
use hoska_wire::{Envelope, EventId, Topic};

use crate::events::ConditionKind;
use crate::events::chains::get_previous_link;
use crate::transaction::Transaction;
use hoska_base::Error;

/// A cutoff with this many entries lists no further user, because its target can add any number.
const MAX_LAST_SEEN_COUNT: usize = 2048;

/// Returns true if a synced device of `user` has anything to author in a review of `group`.
pub(crate) fn has_pending_decision(group: &Group, user: UserId) -> bool {
    !group.list_decisions(user, SyncProgress::Messages, &[]).is_empty()
        || group.is_successor(user)
        || group.has_exclusions_to_repeat(user)
}

impl Transaction<'_> {
    /// Authors what `progress` allows. Each step can give the next one work.
    pub(crate) fn decide_exclusions(
        &mut self,
        topic: Topic,
        progress: SyncProgress,
    ) -> Result<(), Error> {
        self.rotate_if_logs_are_missing(topic)?;
        let user = self.get_user_id()?;
        // The last admin cannot leave, so a user who is leaving lets the next member succeed.
        if self.groups.get_joined_group(topic)?.is_successor(user)
            && !self.has_queued_leave(topic)?
        {
            self.rotate_before_membership_event(topic)?;
            self.author_events(topic, |group, local, rng| group.succeed(local, rng))?;
        }
        self.ratify_and_cut_off(topic, progress)?;
        if self.groups.get_joined_group(topic)?.has_exclusions_to_repeat(user) {
            self.rotate_before_membership_event(topic)?;
            self.author_events(topic, |group, local, rng| group.repeat_exclusions(local, rng))?;
            self.start_local_review(topic)?;
        }
        // Nobody outranks the creator, so it repeats its own removal.
        let unsaved_ids = self.unverified_imports.list_released_ids(topic)?;
        if self.groups.get_joined_group(topic)?.has_evaded_removal(user, &unsaved_ids) {
            self.rotate_before_membership_event(topic)?;
            self.author_events(topic, |group, local, rng| group.leave_unsynced(local, None, rng))?;
            self.track_leave(topic)?;
        }
        Ok(())
    }

    /// Gives the ratified exclusions a provisional cutoff, while relays cannot confirm the history.
    pub(crate) fn cut_off_without_history(&mut self, topic: Topic) -> Result<(), Error> {
        // As for a final cutoff, a sync divides the messages. That also tolerates small clock errors.
        self.gate.execute("DELETE FROM exclusion_times WHERE topic = ?", [topic.0])?;
        self.gate.execute("DELETE FROM revocation_times WHERE topic = ?", [topic.0])?;
        let mut due = self.list_due_decisions(topic, SyncProgress::FilesOnly)?;
        due.retain(|decision| !decision.lacks_ratification);
        if due.is_empty() {
            return Ok(());
        }
        self.rotate_before_membership_event(topic)?;
        self.author_decisions(topic, &due, SyncProgress::FilesOnly)
    }

    /// Records that this device excludes `user`, or some of its devices, now.
    pub(crate) fn record_exclusion_time(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<(), Error> {
        let row = (topic.0, user.0, self.memory.environment.get_unix_seconds().to_be_bytes());
        self.gate.execute("REPLACE INTO exclusion_times VALUES (?, ?, ?)", row)?;
        if user == self.get_user_id()? {
            for id in self.get_signer()?.contact.log.list_open_exclusion_ids() {
                let insert = "INSERT OR IGNORE INTO revocation_times VALUES (?, ?, ?)";
                self.gate.execute(insert, (topic.0, id.0, row.2))?;
            }
        }
        Ok(())
    }

    /// Returns the current time for another device's exclusion, of which only that is an upper bound.
    fn get_exclusion_time(&mut self, topic: Topic, user: UserId) -> Result<u64, Error> {
        let query = "SELECT unix_seconds FROM exclusion_times WHERE topic = ? AND user = ?";
        let time = self.gate.query_optional(query, (topic.0, user.0), |row| row.get(0))?;
        Ok(time.map_or_else(|| self.memory.environment.get_unix_seconds(), u64::from_be_bytes))
    }

    /// A ratification can reactivate an admin whose own exclusion then needs one, and an event has
    /// room for only so many cutoffs, so this repeats until nothing new is due.
    fn ratify_and_cut_off(&mut self, topic: Topic, progress: SyncProgress) -> Result<(), Error> {
        let mut previous = Vec::new();
        loop {
            let due = self.list_due_decisions(topic, progress)?;
            if due.is_empty() || due == previous {
                return Ok(());
            }
            self.rotate_before_membership_event(topic)?;
            previous = self.list_due_decisions(topic, progress)?;
            self.author_decisions(topic, &previous, progress)?;
        }
    }

    fn list_due_decisions(
        &mut self,
        topic: Topic,
        progress: SyncProgress,
    ) -> Result<Vec<Decision>, Error> {
        let (group, distrusted) =
            (self.groups.get_joined_group(topic)?, self.list_rejected_changes(topic)?);
        let user = self.get_user_id()?;
        let mut decisions = group.list_decisions(user, progress, &distrusted);
        if decisions.is_empty() {
            return Ok(decisions);
        }
        let (mut key_ids, blocking_events) =
            (self.list_unsigned_keys(&group)?, self.list_blocking_events(topic)?);
        let mut deferred_users = Vec::new();
        // An excluded signer could otherwise postpone its cutoff for good with further keys.
        let is_blocked = blocking_events.iter().any(|event| event.is_cause && !event.is_late);
        if progress > SyncProgress::FilesOnly && is_blocked {
            // A final cutoff could end the block, and a ratification could omit the hidden removal.
            let due = std::mem::take(&mut decisions);
            decisions = group.list_decisions(user, SyncProgress::Control, &distrusted);
            decisions.retain(|it| blocking_events.iter().all(|event| event.signer.user != it.user));
            deferred_users
                .extend(due.iter().filter(|it| !decisions.contains(it)).map(|it| it.user));
            key_ids.extend(blocking_events.iter().map(|event| event.key_id));
        }
        deferred_users.extend(group.defer_ratifications(
            &mut decisions,
            &distrusted,
            &self.load_keys(key_ids)?,
        ));
        deferred_users
            .into_iter()
            .try_for_each(|user| self.record_deferred_ratification(topic, user))?;
        Ok(decisions)
    }

    fn author_decisions(
        &mut self,
        topic: Topic,
        due: &[Decision],
        progress: SyncProgress,
    ) -> Result<(), Error> {
        let (mut decisions, mut exclusion_times) = (Vec::new(), Vec::new());
        let distrusted = self.list_rejected_changes(topic)?;
        for decision in due {
            if progress == SyncProgress::FilesOnly {
                exclusion_times
                    .push((decision.user, self.get_exclusion_time(topic, decision.user)?));
            }
            let mut last_seen = self.list_covered_messages(topic, decision.user)?;
            let users =
                self.groups.get_joined_group(topic)?.list_dependent_users(decision, &distrusted);
            for user in users.into_iter().take(MAX_MEMBERS) {
                if last_seen.len() < MAX_LAST_SEEN_COUNT {
                    last_seen.extend(self.list_unmarked_messages(topic, user)?);
                }
            }
            decisions.push((decision.clone(), last_seen));
        }
        let unreadable_keys = self.list_unreadable_keys(topic)?;
        let users = Vec::from_iter(self.groups.get_joined_group(topic)?.iter_granted_users());
        let logs = self.user_logs.list_revoking_logs(self.get_user_id()?, users.into_iter())?;
        let query = "SELECT id, unix_seconds FROM revocation_times WHERE topic = ?";
        let revocation_times = self.gate.query_all(query, [topic.0], |row| {
            Ok((ExclusionId(row.get(0)?), u64::from_be_bytes(row.get(1)?)))
        })?;
        let options = DecisionOptions {
            distrusted: &distrusted,
            unreadable_keys: &unreadable_keys,
            logs: &logs,
            exclusion_times: &exclusion_times,
            revocation_times: &revocation_times,
        };
        self.author_events(topic, |group, local, rng| {
            group.decide(local, decisions, progress, options, rng)
        })
    }

    /// Returns the `last_seen` of a cutoff for `user`.
    pub(crate) fn list_covered_messages(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<Vec<LastSeen>, Error> {
        let group = self.groups.get_joined_group(topic)?;
        let mut last_seen =
            group.limit_last_seen(self.list_last_seen(topic, |author| author.user == user)?);
        if let Some(epoch) = self.retention.find_last_missed_epoch(topic)? {
            group.cover_epochs(user, epoch, &mut last_seen);
        }
        Ok(last_seen)
    }

    /// Like [`Self::list_covered_messages`], but each chain ends at its last unmarked message. A `user`
    /// with a void grant may be an accomplice, so only its admission lifts a mark.
    fn list_unmarked_messages(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<Vec<LastSeen>, Error> {
        self.update_late_marks()?;
        let (mut tips, mut gaps, mut has_marks) = (Vec::new(), Vec::new(), false);
        for entry in self.list_covered_messages(topic, user)? {
            let (author, mut link) =
                (Author { user, device: entry.device }, Some((entry.sequence, entry.id)));
            while let Some((sequence, id)) = link.take() {
                match self.find_link(topic, author, (sequence, id))? {
                    Some(message) if self.is_marked_late(id)? => {
                        (link, has_marks) = (get_previous_link(&message.body), true);
                    }
                    Some(_) => tips.push(LastSeen { sequence, id, ..entry }),
                    None => gaps.extend((id == entry.id).then_some(entry)),
                }
            }
        }
        // A gap or bound above the remaining tips would cover the marked messages before it.
        gaps.retain(|gap| {
            !has_marks
                || tips.iter().any(|tip| tip.device == gap.device && tip.sequence > gap.sequence)
        });
        Ok([tips, gaps].concat())
    }

    /// Lists the key events that this device cannot open, or that have messages which it cannot read.
    fn list_unreadable_keys(&mut self, topic: Topic) -> Result<Vec<Envelope>, Error> {
        let mut key_ids = self.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?;
        key_ids.extend(self.gate.list_condition_kind_roots(topic, ConditionKind::SECRET)?);
        let group = self.groups.get_joined_group(topic)?;
        let first_epoch = group.find_first_epoch(self.get_user_id()?);
        for key_id in group.list_keys() {
            if group.get_epoch(key_id) >= first_epoch
                && self.keyring.find_verified_secret(key_id)?.is_none()
                && !self.gate.list_opaque(&key_id.key_prefix().0)?.is_empty()
            {
                key_ids.push(key_id);
            }
        }
        self.load_keys(key_ids)
    }

    fn load_keys(&mut self, key_ids: Vec<EventId>) -> Result<Vec<Envelope>, Error> {
        key_ids.into_iter().filter_map(|id| self.records.find_envelope(id).transpose()).collect()
    }
}
