//! Decides which events of an excluded user or device stand, once this device has all that were
//! saved before the exclusion, and tells the users who are dropped. See `journal/open-exclusions.md`.

use std::time::Duration;

use hoska_group::{
    Author, ControlEvent, Decision, DroppedUser, Group, RevocationInbox, SyncProgress, UserId,
};
use hoska_wire::{EventId, Topic};
use rand::RngExt;

use super::batches::ChangeKind;
use super::decisions::has_pending_decision;
use crate::events::ConditionKind;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::BlockerKind;

/// The device that has made an exclusion gets this long to decide before another one does.
const REVIEW_DELAY: Duration = Duration::from_secs(3);
/// Other devices wait longer, by a random part of this much per admin, so that few decide at once.
const REVIEW_JITTER_PER_ADMIN: Duration = Duration::from_millis(500);
/// A review waits for missing keys and parents, but anyone can publish an event that never applies.
const KEY_WAIT_INTERVAL: Duration = Duration::from_secs(1);
const MAX_KEY_WAIT_COUNT: u32 = 8;
/// Like key requests, this wait lasts until a replica returns or another device decides.
const SECRET_WAIT_INTERVAL: Duration = Duration::from_secs(5);
/// A synced device that has waited this long for a confirmed history makes a provisional cutoff.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(10);

impl Transaction<'_> {
    /// Schedules the review of an exclusion that this device has just made.
    pub(crate) fn start_local_review(&mut self, topic: Topic) -> Result<(), Error> {
        // A series of exclusions would restart the round that the outbox and queued uploads wait for.
        let is_deferred = self.memory.is_connected()
            && (!self.memory.synced_topics.contains(&topic)
                || self.memory.change_batches.has_changes(topic, ChangeKind::Removal))
            && !self.memory.changes.stale_topics.contains(&topic)
            && (self.has_outbox_entries(topic)?
                || self.deferred_events.has_queued_invitations(topic)?);
        self.gate.execute("REPLACE INTO reviews VALUES (?, 1, ?, 0)", (topic.0, !is_deferred))?;
        self.memory.history_deadlines.remove(&topic);
        self.memory.review_delays.stop(topic);
        // It counts as unsaved until a sync, because newer members may need a merging key to open it.
        self.groups.require_rotation(topic)?;
        self.memory.groups_with_work.insert(topic);
        if !is_deferred {
            self.request_fresh_sync(topic);
        }
        Ok(())
    }

    /// Starts the review that has let a running round finish. Call it when the outbox has had its turn.
    pub(crate) fn resume_local_review(&mut self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE reviews SET is_due = 1 WHERE topic = ? AND is_local AND NOT is_due";
        if self.gate.execute(update, [topic.0])? > 0 {
            self.groups.require_rotation(topic)?;
            self.request_fresh_sync(topic);
        }
        Ok(())
    }

    /// Schedules a review if `group`, which has changed, needs one from this device.
    pub fn schedule_review(&mut self, group: &Group) -> Result<(), Error> {
        let (topic, user) = (group.id(), self.get_user_id()?);
        if self.has_review(topic)? {
            // Drafts wait for a ratification.
            if self.memory.review_delays.is_running(topic)
                && group.list_decisions(user, SyncProgress::Control, &[]).is_empty()
                && !group.is_successor(user)
                && self.list_unnotified(group)?.is_empty()
            {
                self.memory.review_delays.postpone(topic, group.count_changes());
            }
            return Ok(());
        }
        if !has_pending_decision(group, user) && self.list_unnotified(group)?.is_empty() {
            return Ok(());
        }
        self.gate.execute("INSERT INTO reviews VALUES (?, 0, 0, 0)", [topic.0])?;
        let members = group.get_current_view().members.iter();
        let admin_count = members.filter(|member| group.is_admin(member.user)).count() as u32;
        let jitter =
            (REVIEW_JITTER_PER_ADMIN * admin_count).mul_f32(self.memory.environment.rng.random());
        self.memory.review_delays.start(topic, REVIEW_DELAY + jitter, group.count_changes());
        Ok(())
    }

    /// Makes every review work of its group, unless its delay is running.
    pub(crate) fn load_reviews(&mut self) -> Result<(), Error> {
        let rows: Vec<([u8; 32], bool)> =
            self.gate.query_all("SELECT topic, is_due FROM reviews", [], |row| row.try_into())?;
        for (topic, is_due) in rows {
            if self.memory.review_delays.is_running(Topic(topic)) {
                continue;
            }
            self.memory.groups_with_work.insert(Topic(topic));
            if !is_due {
                self.gate.execute("UPDATE reviews SET is_due = 1 WHERE topic = ?", [topic])?;
                self.request_fresh_sync(Topic(topic));
            }
        }
        Ok(())
    }

    /// Decides what the group's sync progress allows. The review ends when nothing is left.
    pub(crate) fn run_review(&mut self, topic: Topic) -> Result<(), Error> {
        let query = "SELECT attempt_count FROM reviews WHERE topic = ? AND is_due";
        let attempt_count =
            self.gate.query_optional(query, [topic.0], |row| row.get::<_, u32>(0))?;
        let Some(attempt_count) = attempt_count else { return Ok(()) };
        if !self.groups.is_live_in(topic)? {
            return self.end_review(topic);
        }
        let progress = self.memory.get_sync_progress(topic);
        if progress == SyncProgress::Control && self.memory.partial_topics.contains(&topic) {
            self.memory.groups_awaiting_history.insert(topic);
            return Ok(());
        }
        if progress > SyncProgress::FilesOnly {
            self.unverified_imports.release_imports(topic, &mut self.memory.changes)?;
        }
        // What has dropped this device can also hide messages, which a cutoff would mark.
        if self.find_blocker(topic)? == Some(BlockerKind::Dropped) {
            self.limit_work_delay(SECRET_WAIT_INTERVAL);
            return Ok(());
        }
        if progress > SyncProgress::FilesOnly && self.awaits_keys(topic, attempt_count)? {
            return self.postpone_review(topic);
        }
        if progress > SyncProgress::FilesOnly
            && (self.look_up_dropped_users(topic)? || self.awaits_merging_key(topic)?)
        {
            return Ok(());
        }
        // A held reply is no last seen message until its parent is fetched, so a cutoff would mark it.
        let has_held_events = progress == SyncProgress::Messages
            && attempt_count < MAX_KEY_WAIT_COUNT
            && self.gate.list_held_counts()?.get(&topic).is_some_and(|&count| count > 0);
        if has_held_events {
            self.postpone_review(topic)?;
        }
        let progress = if has_held_events { SyncProgress::Control } else { progress };
        match self.decide_exclusions(topic, progress) {
            Err(error) if error.is_refused_by_rules() => return self.end_review(topic),
            result => result?,
        }
        if !self.groups.is_live_in(topic)? {
            return self.end_review(topic);
        }
        let group = self.groups.get_joined_group(topic)?;
        // On relays, other members tell a dropped user only when it asks for a key.
        let is_sender = progress == SyncProgress::FilesOnly || group.is_admin(self.get_user_id()?);
        self.notify_dropped_users(&group, is_sender)?;
        let log = self.get_signer()?.contact.log.clone();
        self.notify_excluded_siblings(&log, &group.list_linked_devices(log.user_id()))?;
        if group.list_decisions(self.get_user_id()?, SyncProgress::Messages, &[]).is_empty() {
            return self.end_review(topic);
        }
        self.memory.groups_awaiting_history.insert(topic);
        // A blocked device authors no final cutoff, however much it has.
        let is_blocked = self.find_blocker(topic)? == Some(BlockerKind::UnopenedKey);
        let progress = self.memory.get_sync_progress(topic);
        if progress == SyncProgress::Control || (progress == SyncProgress::Messages && is_blocked) {
            self.limit_history_wait(topic)?;
        }
        Ok(())
    }

    /// No replica is complete while two relays are down or full, and the target could post
    /// meanwhile.
    fn limit_history_wait(&mut self, topic: Topic) -> Result<(), Error> {
        let now = self.memory.sync_clock.get_time();
        let deadline = *self.memory.history_deadlines.entry(topic).or_insert(now + HISTORY_TIMEOUT);
        if now < deadline {
            self.limit_work_delay(deadline - now);
            return Ok(());
        }
        match self.cut_off_without_history(topic) {
            Err(error) if error.is_refused_by_rules() => Ok(()),
            result => result,
        }
    }

    /// Gives each exclusion of this device a provisional cutoff, which the events that follow in a
    /// file are then outside of.
    pub fn cut_off_before_import(&mut self) -> Result<(), Error> {
        let query = "SELECT topic FROM reviews WHERE is_local";
        for topic in self.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
            if self.groups.is_live_in(topic)? && !self.delegate_log_delivery(topic)? {
                match self.decide_exclusions(topic, SyncProgress::FilesOnly) {
                    Err(error) if error.is_refused_by_rules() => {}
                    result => result?,
                }
            }
        }
        Ok(())
    }

    /// Records a membership event, before it is applied, if this device has excluded its author.
    pub fn record_if_distrusted(
        &mut self,
        topic: Topic,
        event: &ControlEvent,
    ) -> Result<(), Error> {
        let Some(own) = self.get_author().filter(|_| event.is_membership_event()) else {
            return Ok(());
        };
        let author = event.author();
        let query = "SELECT 1 FROM deferred_ratifications WHERE topic = ? AND user = ?";
        if event.is_grant()
            && self.gate.has_row(query, (topic.0, author.user.0))?
            && self.is_excluded(topic, author)?
        {
            let insert = "INSERT OR IGNORE INTO late_grants VALUES (?, ?)";
            self.gate.execute(insert, (topic.0, event.id().0))?;
        }
        let is_imported = self.unverified_imports.is_unverified_import(event.id())?;
        let other_log = if author.user == own.user {
            None
        } else {
            self.user_logs.find_revoking_log(author.user)?
        };
        if !is_imported && other_log.as_ref().is_none_or(|log| log.is_live(author.device)) {
            return Ok(());
        }
        if self.groups.is_live_in(topic)? && self.is_excluded(topic, author)? {
            let insert = "INSERT OR IGNORE INTO distrusted_changes VALUES (?, ?, ?)";
            self.gate.execute(insert, (topic.0, event.id().0, is_imported))?;
        }
        Ok(())
    }

    /// Records that a ratification for `user` waits for a key. This sync still divides that user's
    /// grants, or it could withhold the key and add accomplices meanwhile.
    pub(crate) fn record_deferred_ratification(
        &mut self,
        topic: Topic,
        user: UserId,
    ) -> Result<(), Error> {
        let insert = "INSERT OR IGNORE INTO deferred_ratifications VALUES (?, ?)";
        self.gate.execute(insert, (topic.0, user.0))?;
        self.limit_work_delay(SECRET_WAIT_INTERVAL);
        Ok(())
    }

    /// Lists the changes of which this device knows that they were not saved in time.
    pub(crate) fn list_rejected_changes(&self, topic: Topic) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM late_grants WHERE topic = ?";
        let mut ids = self.gate.query_all(query, [topic.0], |row| row.get(0).map(EventId))?;
        ids.extend(self.list_distrusted(topic, true)?);
        Ok(ids)
    }

    /// Lists the distrusted changes of a group, or only those that no relay has supplied.
    pub(crate) fn list_distrusted(
        &self,
        topic: Topic,
        only_imported: bool,
    ) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id FROM distrusted_changes WHERE topic = ? AND is_imported >= ?";
        Ok(self.gate.query_all(query, (topic.0, only_imported), |row| row.get(0).map(EventId))?)
    }

    /// Returns true if a ratification waits for lookups. It gives the users whom it readmits a key, and
    /// the group can lack their revocations.
    fn look_up_dropped_users(&mut self, topic: Topic) -> Result<bool, Error> {
        let (group, mut is_waiting) = (self.groups.get_joined_group(topic)?, false);
        if group.list_decisions(self.get_user_id()?, SyncProgress::Control, &[]).is_empty() {
            return Ok(false);
        }
        for DroppedUser { contact, .. } in group.list_dropped_users() {
            if self.find_lookup_outcome(topic, contact.log.user_id())?.is_none() {
                self.track_unsaved_grant(topic, &RevocationInbox::new(&contact.log), None)?;
                is_waiting = true;
            }
        }
        Ok(is_waiting)
    }

    /// Returns true if this device's review is due, and ratifies unless it has to wait for a key.
    pub(crate) fn is_about_to_ratify(&mut self, group: &Group) -> Result<bool, Error> {
        let query = "SELECT attempt_count FROM reviews WHERE topic = ?1 AND is_due
                     AND NOT EXISTS (SELECT 1 FROM deferred_ratifications WHERE topic = ?1)";
        let attempt_count = self.gate.query_optional(query, [group.id().0], |row| row.get(0))?;
        let Some(attempt_count) = attempt_count else { return Ok(false) };
        if self.awaits_keys(group.id(), attempt_count)? {
            return Ok(false);
        }
        let (user, rejected) = (self.get_user_id()?, self.list_rejected_changes(group.id())?);
        let decisions = group.list_decisions(user, SyncProgress::Control, &rejected);
        Ok(decisions.iter().any(Decision::is_ratification))
    }

    /// Returns true unless `author` is live with every log that this device knows.
    pub fn is_excluded(&mut self, topic: Topic, author: Author) -> Result<bool, Error> {
        let group = self.groups.get_joined_group(topic)?;
        Ok(match self.user_logs.find_known_log(self.memory.contact.as_deref(), author.user)? {
            Some(log) => !group.is_live_with_log(author, &log),
            None => !group.is_live(author),
        })
    }

    /// Returns true if the due cutoffs can be under the key of another device whose turn it is to merge.
    /// A ratification does not wait, because drafts wait for it.
    fn awaits_merging_key(&mut self, topic: Topic) -> Result<bool, Error> {
        if !self.memory.merge_schedule.is_first_wait(topic) {
            return Ok(false);
        }
        let (group, user) = (self.groups.get_joined_group(topic)?, self.get_user_id()?);
        Ok(self.memory.find_live_key(topic).is_some()
            && group.has_unmerged_changes()
            && group.list_decisions(user, SyncProgress::Control, &[]).is_empty()
            && !group.is_successor(user))
    }

    /// Returns whether a review that was postponed `attempt_count` times waits for missing keys.
    fn awaits_keys(&mut self, topic: Topic, attempt_count: u32) -> Result<bool, Error> {
        Ok(attempt_count < MAX_KEY_WAIT_COUNT
            && self.gate.has_roots(topic, ConditionKind::CONTROL_KEY..=ConditionKind::SECRET)?)
    }

    fn postpone_review(&mut self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE reviews SET attempt_count = attempt_count + 1 WHERE topic = ?";
        self.gate.execute(update, [topic.0])?;
        self.limit_work_delay(KEY_WAIT_INTERVAL);
        Ok(())
    }

    pub(crate) fn has_review(&self, topic: Topic) -> Result<bool, Error> {
        Ok(self.gate.has_row("SELECT 1 FROM reviews WHERE topic = ?", [topic.0])?)
    }

    pub fn end_review(&mut self, topic: Topic) -> Result<(), Error> {
        if self.gate.execute("DELETE FROM reviews WHERE topic = ?", [topic.0])? > 0 {
            for table in [
                "distrusted_changes",
                "deferred_ratifications",
                "late_grants",
                "exclusion_times",
                "revocation_times",
            ] {
                self.gate.execute(&format!("DELETE FROM {table} WHERE topic = ?"), [topic.0])?;
            }
            self.unverified_imports.delete_topic(topic, &mut self.memory.changes)?;
        }
        self.memory.review_delays.stop(topic);
        self.memory.groups_awaiting_history.remove(&topic);
        self.memory.history_deadlines.remove(&topic);
        Ok(())
    }

    /// A live connection can lag, so only rounds that start now show what was saved until now.
    pub fn request_fresh_sync(&mut self, topic: Topic) {
        let memory = &mut *self.memory;
        memory.synced_topics.remove(&topic);
        memory.confirmed_topics.remove(&topic);
        memory.changes.stale_topics.insert(topic);
        memory.groups_with_work.insert(topic);
    }
}
