//! What a group defers until it is synced: sealing its outbox, a due rotation and a review.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_group::SyncProgress;
use hoska_wire::{Topic, codec};

use super::permit::{Subject, Timing};
use super::sealer::Sealer;
use crate::membership::batches::ChangeKind;
use crate::membership::queued_changes::QueuedChange;
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::BlockerKind;
use hoska_base::model::{Membership, SealingBlocker};
use hoska_store::decode;

/// The drafts that one transaction of pending work seals.
const MAX_SEALED_COUNT: usize = 2048;
const MAX_SEALED_BYTES: usize = 4 << 20;
/// A batch of this size fits into the reserve of a full disk, and frees the pages for the next.
const MAX_RESERVED_BYTES: usize = 64 << 10;
/// How often deferred work checks whether the expired events of its group have returned.
const REFETCH_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// How often a group that holds its outbox asks relays again, which could not confirm it.
const HELD_POLL_INTERVAL: Duration = Duration::from_secs(1);

impl Transaction<'_> {
    /// Seals a bounded batch of drafts and makes a due rotation, in one group that is synced.
    pub fn run_group_work(&mut self) -> Result<(), Error> {
        let topic = self.memory.select_group_for_work();
        topic.map_or(Ok(()), |topic| self.repeat_grant_lookups(topic))?;
        match topic.filter(|&topic| self.memory.is_synced(topic)) {
            Some(topic) if self.gate.is_refetching(topic)? => {
                self.memory.groups_with_work.remove(&topic);
                self.limit_work_delay(REFETCH_POLL_INTERVAL);
                Ok(())
            }
            Some(topic) => self.run_group_work_step(topic, Timing::AfterSync),
            None => Ok(()),
        }
    }

    /// Does one bounded step of the work of a group, synced or not.
    pub fn run_group_work_step(&mut self, topic: Topic, timing: Timing) -> Result<(), Error> {
        if self.memory.is_recovery_inbox(topic) {
            self.memory.groups_with_work.remove(&topic);
            return self.finish_recovery();
        }
        if topic == self.memory.get_inbox() {
            self.memory.groups_with_work.remove(&topic);
            self.publish_migrated_log()?;
            return self.queue_removals_from_new_groups();
        }
        if self.memory.is_sibling_inbox(topic) {
            self.memory.groups_with_work.remove(&topic);
            return self.run_sibling_inbox_work(topic);
        }
        self.update_changed_groups()?;
        if self.memory.is_synced(topic) {
            self.release_admissions(topic)?;
        }
        let has_relays = self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly;
        let is_batched = self.memory.change_batches.has_changes(topic, ChangeKind::Removal);
        if timing == Timing::Immediate || !is_batched || !self.awaits_batch(topic)? {
            self.run_queued_removals(topic)?;
        }
        // An exclusion requests a round. Without that wait, its review would decide as for an export.
        if has_relays && self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly {
            return Ok(());
        }
        self.rotate_if_due(topic)?;
        self.run_review(topic)?;
        self.send_keyrings(topic)?;
        self.share_head_keys(topic)?;
        self.record_migrated_group(topic)?;
        // A readmission can release events, which may include a removal.
        if self.gate.get_counts().pending > 0 {
            return Ok(());
        }

        self.review_releases(topic)?;
        self.share_requested_keys(topic)?;
        self.answer_key_requests(topic)?;
        self.invite_unconfirmed_users(topic)?;
        self.invite_deferred_devices(topic)?;
        self.announce_unchecked_grants(topic)?;
        // An export merges only the branches that this device has, so it releases none.
        if self.memory.is_synced(topic) || !self.groups.is_live_in(topic)? {
            self.release_invitations(topic)?;
        }
        self.review_restored_drafts(topic)?;
        if self.find_blocker(topic)? == Some(BlockerKind::UnopenedKey)
            && self.needs_blocking_keys(topic)?
        {
            self.request_blocking_keys(topic)?;
        }
        let keeps_work = match self.seal_outbox(topic, timing)? {
            None => self.has_outbox_entries(topic)?,
            // An export's caller waits for reachable relays, and then repeats the step.
            Some(blocker) if timing == Timing::Immediate && blocker.to_warning().is_none() => {
                return Err(Error::NotSynced(topic));
            }
            Some(blocker) => self.wait_for_exit(topic, &blocker)?,
        };
        if !keeps_work {
            self.memory.groups_with_work.remove(&topic);
            self.resume_local_review(topic)?;
        }
        Ok(())
    }

    /// Arranges that the outbox is tried again once `blocker` may have ended. Returns true if the group
    /// stays work until its next sync. The end of a lookup, and any change, makes it work again.
    pub(crate) fn wait_for_exit(
        &mut self,
        topic: Topic,
        blocker: &SealingBlocker,
    ) -> Result<bool, Error> {
        match blocker.kind {
            BlockerKind::Unsynced if !blocker.is_held && !self.has_current_round(topic)? => {
                return Ok(true);
            }
            BlockerKind::Unsynced if self.memory.change_batches.has_any_changes(topic) => {}
            BlockerKind::Unsynced => self.limit_work_delay(HELD_POLL_INTERVAL),
            BlockerKind::UndecidedExclusion => {
                // After the timeout, this device's own review resumes the work.
                let delay = self.memory.ratification_waits.start_wait(topic, &blocker.user_ids);
                if !delay.is_zero() {
                    self.limit_work_delay(delay);
                }
            }
            _ => {}
        }
        Ok(false)
    }

    /// Marks the groups that have an outbox, or need a rotation or review, as having work.
    pub fn load_group_work(&mut self) -> Result<(), Error> {
        self.memory.review_delays = Default::default();
        self.load_due_group_work()
    }

    /// Like [`Self::load_group_work`], without the reviews whose delays are running.
    pub fn load_due_group_work(&mut self) -> Result<(), Error> {
        let read_topics = |query| {
            self.gate.query_all(query, [], |row| row.get(0).map(Topic)).map(BTreeSet::from_iter)
        };
        let mut topics = read_topics(
            "SELECT topic FROM queued_changes WHERE error IS NULL
             UNION SELECT topic FROM unsynced_leaves
             UNION SELECT topic FROM key_requests WHERE needs_sync",
        )?;
        topics.extend(self.deferred_events.list_queued_topics()?);
        topics.extend(self.deferred_events.list_keyring_topics()?);
        topics.extend(self.operations.list_restored_topics()?);
        let live_topics = read_topics(
            "SELECT topic FROM queued_removals WHERE NOT is_done
             UNION SELECT topic FROM own_grants WHERE is_removed UNION SELECT topic FROM queued_demotions",
        )?;
        for row in self.groups.list_rows()? {
            if row.needs_rotation
                || row.needs_recovery_entry
                || topics.contains(&row.topic)
                || (row.is_live() && live_topics.contains(&row.topic))
                || self.operations.has_drafts(row.topic)?
            {
                self.memory.groups_with_work.insert(row.topic);
            }
        }
        if self.has_queued_removals(self.memory.get_inbox())?
            || self.gate.has_row("SELECT 1 FROM unpublished_log", [])?
            || self.gate.has_row("SELECT 1 FROM unsynced_former_siblings", [])?
        {
            self.memory.groups_with_work.insert(self.memory.get_inbox());
        }
        self.memory.groups_with_work.extend(self.list_groups_with_due_invitations()?);
        self.memory.groups_with_work.extend(self.list_groups_with_releases()?);
        self.load_invitee_inboxes()?;
        self.load_reviews()
    }

    /// Fails the group's drafts, which keep their text, and its queued changes.
    pub fn fail_drafts(&mut self, topic: Topic, cause: &str) -> Result<(), Error> {
        self.operations.fail_drafts(topic, cause)?;
        self.operations.fail_restored_drafts(topic, cause)?;
        if self.get_membership(topic)? == Membership::Removed {
            self.cancel_queued_leaves(topic)?;
            // With an invitation, the events that admit this device are still to come.
            if !self.invitations.has_invitation(topic)? {
                self.cancel_queued_removals(topic)?;
            }
        }
        // A member can leave a closed group, and a direct conversation that the other user has left.
        let update = "UPDATE queued_changes SET error = ?1 WHERE topic = ?2 AND error IS NULL
                      AND NOT (change = ?3 AND ?4)";
        let can_leave = self.groups.is_live_in(topic)?
            && (self.groups.is_closed(topic)? || self.find_missing_peer_refusal(topic)?.is_some());
        self.gate
            .execute(update, (cause, topic.0, codec::encode(&QueuedChange::Leave), can_leave))?;
        self.update_invitee_inboxes(topic)
    }

    /// Returns whether the group is synced and has applied what its round has supplied. A pending
    /// cascade may be about to apply a removal, and so may the part of it that exceeded the quota of
    /// held events.
    pub(crate) fn has_current_round(&mut self, topic: Topic) -> Result<bool, Error> {
        Ok(self.memory.is_synced(topic)
            && self.gate.get_counts().pending == 0
            && !self.gate.is_refetching(topic)?)
    }

    /// Returns true if the device has caught up with the group at some time. That allows no sealing.
    pub fn has_current_view(&mut self, topic: Topic) -> Result<bool, Error> {
        Ok((self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly
            || self.memory.is_synced(topic))
            && self.gate.get_counts().pending == 0
            && !self.gate.is_refetching(topic)?
            && self.find_blocker(topic)? != Some(BlockerKind::UnopenedKey))
    }

    pub fn record_relay_contact(&mut self) -> Result<(), Error> {
        Ok(self.gate.execute("INSERT OR IGNORE INTO relay_contacts VALUES (1)", []).map(drop)?)
    }

    /// Returns false if the device is offline and has only ever used files and LAN peers, so that no
    /// catch-up with relays is to be expected.
    pub(crate) fn uses_relays(&self) -> Result<bool, Error> {
        Ok(!self.memory.are_relays_unreachable
            || self.gate.has_row("SELECT 1 FROM relay_contacts", [])?)
    }

    /// Call it before adding to the group's outbox. Returns whether that is empty.
    pub(crate) fn prepare_outbox_entry(&mut self, topic: Topic) -> Result<bool, Error> {
        if self.memory.is_synced(topic) {
            self.repeat_grant_lookups(topic)?;
        }
        let is_empty = !self.has_outbox_entries(topic)?;
        if is_empty {
            self.memory.restart_redial(topic);
        }
        Ok(is_empty)
    }

    pub fn has_outbox_entries(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM queued_changes WHERE topic = ? AND error IS NULL";
        Ok(self.operations.has_drafts(topic)? || self.gate.has_row(query, [topic.0])?)
    }

    /// Returns what keeps the first entry of the outbox queued. Without one, it returns what would keep
    /// a draft queued even with a connection.
    pub(crate) fn find_outbox_blocker(
        &mut self,
        topic: Topic,
        timing: Timing,
    ) -> Result<Option<SealingBlocker>, Error> {
        let draft_position = self.operations.find_first_draft_position(topic)?;
        let change_position = self.find_first_change_position(topic)?;
        if change_position.is_some_and(|it| it < draft_position.unwrap_or(i64::MAX)) {
            return self.find_first_change_blocker(topic, timing);
        }
        let blocker = self.find_sealing_blocker(topic, Subject::Message, timing)?.err();
        Ok(blocker.filter(|blocker| draft_position.is_some() || !blocker.kind.is_transient()))
    }

    /// Seals a bounded batch of drafts and queued changes, in the order of their calls. Returns what
    /// blocks the first of them.
    pub(crate) fn seal_outbox(
        &mut self,
        topic: Topic,
        timing: Timing,
    ) -> Result<Option<SealingBlocker>, Error> {
        let mut sealer = None;
        let change_position = self.find_first_change_position(topic)?;
        let max_bytes = if self.is_space_short { MAX_RESERVED_BYTES } else { MAX_SEALED_BYTES };
        let mut byte_count = 0;
        for _ in 0..MAX_SEALED_COUNT {
            let next = self.operations.find_first_draft(topic)?;
            let next_position = next.as_ref().map_or(i64::MAX, |(position, ..)| *position);
            if change_position.is_some_and(|position| position < next_position) {
                let blocker = self.seal_first_change(topic, next_position, timing)?;
                if blocker.is_none() {
                    self.announce_unchecked_grants(topic)?;
                    self.update_invitee_inboxes(topic)?;
                }
                return Ok(blocker);
            }
            let Some((position, id, draft)) = next.filter(|_| byte_count < max_bytes) else {
                break;
            };
            let sealer = match &mut sealer {
                Some(sealer) => sealer,
                None => match self.find_sealing_blocker(topic, Subject::Message, timing)? {
                    Ok(permit) => sealer.insert(Sealer::new(permit)),
                    Err(blocker) => return Ok(Some(blocker)),
                },
            };
            byte_count += draft.len();
            let draft = decode(&draft)?;
            if self.adopt_sent_draft(topic, position, id, &draft)? {
                continue;
            }
            match self.seal_operation(sealer, position, Some(id), draft) {
                Err(error) if error.is_refused_by_rules() => {
                    return self.fail_drafts(topic, &error.to_string()).map(|()| None);
                }
                result => result?,
            }
        }
        Ok(None)
    }
}
