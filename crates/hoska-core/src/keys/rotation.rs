//! Replaces a key whose message count is high, or whose group lacks a link or a revocation.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_group::{
    Group, KeyOptions, LocalDevice, MergeDuty, Notice, RevocationInbox, RosterEntry, SyncProgress,
    UserLog,
};
use hoska_wire::{EventId, Topic};

use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::Membership;

impl Transaction<'_> {
    /// Authors a key event that follows `parent_key` and has every log entry that this device knows.
    pub fn rotate_key(&mut self, topic: Topic, parent_key: Option<EventId>) -> Result<(), Error> {
        let is_withheld = self.send_unsynced_revocations(topic)?
            && self.groups.get_joined_group(topic)?.can_evade_removal(self.get_user_id()?)
            && self.has_review(topic)?;
        let users = Vec::from_iter(self.groups.get_joined_group(topic)?.iter_granted_users());
        let (logs, distrusted) = (
            self.user_logs.list_revoking_logs(self.get_user_id()?, users.into_iter())?,
            self.list_distrusted(topic, false)?,
        );
        let options =
            KeyOptions { logs: &logs, required: parent_key.as_slice(), distrusted: &distrusted };
        let signer = self.get_signer()?;
        let authored = self.groups.get_joined_group(topic)?.rotate_key(
            signer.as_local().with_deferral(self.defers_invitations(topic)?),
            options,
            &mut self.memory.environment.rng,
        )?;
        if !is_withheld {
            return self.submit(authored);
        }
        // The next sync shows whether a removal of the creator was saved before this key.
        authored.events.iter().try_for_each(|event| self.withhold_event(event))?;
        self.submit_events(authored, true)
    }

    /// Sends the user's log to the group's inbox if a key will carry its revocations without a sync.
    /// Members that this device does not know get no wrap for that key. Returns true in that case.
    fn send_unsynced_revocations(&mut self, topic: Topic) -> Result<bool, Error> {
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        let log = &signer.contact.log;
        if log.has_revocation_outside(group.get_user_log(log.user_id()).as_ref())
            && group.lacks_log_entries(log)
            && self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly
            && let Some(inbox) = group.derive_inbox()
        {
            let notice = inbox.seal_log(&signer.secrets, log, &mut self.memory.environment.rng)?;
            self.submit_notice(&notice)?;
            return Ok(true);
        }
        Ok(false)
    }

    /// Rotates if this device knows of a link or revocation that the group lacks. Call it before
    /// sealing anything, so that a device that is revoked anywhere is revoked here.
    pub fn rotate_if_logs_are_missing(&mut self, topic: Topic) -> Result<(), Error> {
        self.update_changed_groups()?;
        // Its view can be months old, and a key would admit it to that view.
        if self.awaits_admission(topic)? {
            return Err(Error::NotPermitted(Membership::DevicePending.describe().into()));
        }
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        if group.lacks_log_entries(&signer.contact.log)
            || self.user_logs.lacks_member_revocation(self.get_user_id()?, &group)?
        {
            drop(group);
            self.rotate_key(topic, None)?;
        }
        Ok(())
    }

    /// Like [`Self::rotate_if_logs_are_missing`]. It also rotates if a message would sort before an
    /// unmarked one, whose key an exclusion has taken out of the frontier.
    pub(crate) fn rotate_before_message(&mut self, topic: Topic) -> Result<(), Error> {
        self.rotate_if_logs_are_missing(topic)?;
        for (epoch, key_id) in self.groups.get_joined_group(topic)?.list_keys_above_frontier() {
            // An excluded author's further messages are marked, so it cannot force rotations.
            self.update_late_marks()?;
            if self.keyring.find_verified_secret(key_id)?.is_some()
                && self.buckets.count_messages(topic, epoch, key_id)?
                    > self.count_late_messages(key_id)?
            {
                return self.rotate_key(topic, Some(key_id));
            }
        }
        Ok(())
    }

    /// Like [`Self::rotate_if_logs_are_missing`], also for the revocations of users who are no
    /// members. An admin can pass an existing key on with a grant of an outdated contact, or has
    /// done so concurrently. The group must not learn of strangers, so a key cannot show whether
    /// its holders know their revocations. See `journal/stranger-revocations.md`.
    pub fn rotate_before_membership_event(&mut self, topic: Topic) -> Result<(), Error> {
        self.rotate_if_logs_are_missing(topic)?;
        let group = self.groups.get_joined_group(topic)?;
        if self.lacks_non_member_revocation(&group)? {
            drop(group);
            self.rotate_key(topic, None)?;
        }
        Ok(())
    }

    /// Returns true if a leave would be under a key of this user. Devices that were admitted
    /// concurrently cannot open that key, and after the leave its author cannot merge the branches.
    pub(crate) fn needs_own_key_to_leave(&mut self, topic: Topic) -> Result<bool, Error> {
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        Ok(!group.has_membership_key_of_other_user(signer.as_local())
            || self.user_logs.lacks_member_revocation(self.get_user_id()?, &group)?
            || self.lacks_non_member_revocation(&group)?)
    }

    fn lacks_non_member_revocation(&self, group: &Group) -> Result<bool, Error> {
        let logs =
            self.user_logs.list_revoking_logs(self.get_user_id()?, group.iter_granted_users())?;
        let is_key_current =
            self.memory.is_synced(group.id()) && self.user_logs.precedes_keys(group);
        Ok((!is_key_current && self.has_revoking_stranger(group)?)
            || logs.iter().any(|log| group.lacks_former_revocation(log)))
    }

    /// Returns true if a stored log excludes a device of a user whom `group` has never granted. Most
    /// logs exclude none: the lookup before an addition finds one for each user with two devices.
    fn has_revoking_stranger(&self, group: &Group) -> Result<bool, Error> {
        let known_users =
            BTreeSet::from_iter(group.iter_granted_users().chain([self.get_user_id()?]));
        for user in self.user_logs.list_users()? {
            if !known_users.contains(&user)
                && self
                    .user_logs
                    .find_known_log(self.memory.contact.as_deref(), user)?
                    .is_some_and(|log| log.has_exclusions())
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns true if a send should wait as a draft, because the key that it needs is probably on
    /// its way. A comparison with relays then fetches that key, where each sender would otherwise
    /// make its own. A draft never waits again. See `journal/concurrent-keys.md`.
    pub(crate) fn sync_if_rotation_is_expected(&mut self, topic: Topic) -> Result<bool, Error> {
        let is_expected = self.evaluate_key_usage(topic, |group, local, count_messages| {
            group.is_rotation_expected(local, count_messages)
        })?;
        if is_expected {
            self.request_fresh_sync(topic);
        }
        Ok(is_expected)
    }

    /// Returns true if the user is a member and the group has not admitted this device. No notice
    /// changes that, or a false one would keep a reset from the group, or end the wait.
    fn awaits_admission(&mut self, topic: Topic) -> Result<bool, Error> {
        let (user, group) = (self.get_user_id()?, self.groups.get_joined_group(topic)?);
        Ok(!self.groups.is_live_in(topic)?
            && !self.memory.is_revoked()
            && group.get_current_view().find_member(user).is_some())
    }

    /// Sends the user's log to other members if this device cannot take it to the group, and returns
    /// true in that case: the group does not have this device or has dropped its user, or the log has
    /// no live device or voids the user's grants.
    pub fn delegate_log_delivery(&mut self, topic: Topic) -> Result<bool, Error> {
        let (log, group) =
            (self.get_signer()?.contact.log.clone(), self.groups.get_joined_group(topic)?);
        let is_pending = self.awaits_admission(topic)?;
        // A readmission would bring back the devices that a dropped user has revoked since.
        let is_stranded = match group.find_dropped_user(log.user_id()) {
            Some(dropped) => log.has_revocation_outside(Some(&dropped.contact.log)),
            None => log.iter_live_devices().next().is_none() && group.lacks_log_entries(&log),
        };
        let introducers = || (is_pending || is_stranded).then(|| group.list_introducers());
        let Some(delegates) = group.list_log_delegates(&log).or_else(introducers) else {
            return Ok(false);
        };
        if let Some(inbox) = group.derive_inbox().filter(|_| is_pending) {
            self.track_unjoined_group(inbox)?;
            self.send_log_to_unjoined_groups()?;
        }
        let notice = Notice::UserLog(log);
        for RosterEntry { author, keys, .. } in delegates {
            if self.memory.log_delegates.insert((topic, author.device)) {
                self.send_notice(&keys, &notice)?;
                // This device may know only an old view, whose devices have been replaced since.
                if let Some(log) = group.get_user_log(author.user).filter(|_| is_pending) {
                    let inbox = RevocationInbox::new(&log);
                    self.request_lookup(topic, &inbox)?;
                }
            }
            let known = self.user_logs.find_revoking_log(author.user)?;
            for device in known.iter().flat_map(UserLog::iter_live_devices) {
                if self.memory.log_delegates.insert((topic, device.id)) {
                    self.send_notice(&device.keys, &notice)?;
                }
            }
        }
        Ok(true)
    }

    /// Passes another user's `log` on in each group that this device is no longer in and that lacks
    /// it. Its sender may know no later member.
    pub fn forward_log(&mut self, log: &UserLog) -> Result<(), Error> {
        let (own_user, notice) = (self.get_user_id()?, Notice::UserLog(log.clone()));
        for (topic, standing) in self.groups.list_epoch_ranges()? {
            let group =
                if standing.last_epoch.is_some() { self.groups.find_group(topic)? } else { None };
            let Some(group) = group.filter(|group| group.lacks_log_entries(log)) else { continue };
            for entry in group.list_introducers() {
                if ![own_user, log.user_id()].contains(&entry.author.user) {
                    self.send_notice(&entry.keys, &notice)?;
                }
            }
        }
        Ok(())
    }

    /// Schedules the key that opens concurrent branches to each other's devices. Returns true if it is due.
    pub fn schedule_merge(&mut self, group: &Group) -> Result<bool, Error> {
        let (topic, duty) = (group.id(), self.find_merge_duty(group)?);
        let was_waiting = self.memory.merge_schedule.is_first_wait(topic);
        let is_due = self.memory.merge_schedule.update(topic, duty.as_ref());
        let has_wait_ended = was_waiting && !self.memory.merge_schedule.is_first_wait(topic);
        if is_due || (has_wait_ended && self.has_review(topic)?) {
            self.memory.groups_with_work.insert(topic);
        }
        duty.map_or(Ok(()), |_| self.groups.require_rotation(topic))?;
        Ok(is_due)
    }

    fn find_merge_duty(&self, group: &Group) -> Result<Option<MergeDuty>, Error> {
        let has_live_key = self.memory.find_live_key(group.id()).is_some();
        Ok(group.find_merge_duty(self.get_signer()?.as_local(), has_live_key))
    }

    /// Advances the merge timers by `elapsed`. A live connection can lag, so a device whose turn has come
    /// first compares with relays, which fetches the merging key of an earlier turn.
    pub fn poll_merges(&mut self, elapsed: Duration) -> Result<(), Error> {
        for topic in self.memory.merge_schedule.advance(elapsed) {
            if let Some(group) = self.groups.find_group(topic)?
                && self.groups.is_live_in(topic)?
            {
                if self.schedule_merge(&group)? {
                    self.request_fresh_sync(topic);
                } else if self.has_review(topic)? {
                    self.memory.groups_with_work.insert(topic);
                }
            }
        }
        Ok(())
    }

    /// Makes a merge of `topic` due now, because a file reaches devices that no other member's key does.
    pub fn expedite_merge(&mut self, topic: Topic) -> Result<(), Error> {
        if self.groups.is_live_in(topic)? {
            let group = self.groups.get_joined_group(topic)?;
            self.schedule_merge(&group)?;
            self.memory.merge_schedule.end_timer(topic);
        }
        Ok(())
    }

    /// Marks the groups with new messages as having work if this device should replace their key.
    pub fn schedule_due_rotations(&mut self) -> Result<(), Error> {
        while let Some(topic) = self.active_groups.pop_first() {
            if self.memory.is_followed(topic) && self.is_rotation_due(topic)? {
                self.memory.groups_with_work.insert(topic);
            }
        }
        Ok(())
    }

    pub(crate) fn rotate_if_due(&mut self, topic: Topic) -> Result<(), Error> {
        // Only relays can show whether an exclusion by this device needs a merging key.
        if self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly
            || !self
                .gate
                .has_row("SELECT 1 FROM reviews WHERE topic = ? AND is_local", [topic.0])?
        {
            self.groups.clear_required_rotation(topic)?;
        }
        let result = match self.groups.is_live_in(topic)? {
            true => self.rotate_if_due_for_members(topic),
            false => self.rotate_for_readmission(topic),
        };
        match result {
            // The next send meets the same refusal and reports it.
            Err(error) if error.is_refused_by_rules() => Ok(()),
            result => result,
        }
    }

    fn rotate_if_due_for_members(&mut self, topic: Topic) -> Result<(), Error> {
        if self.delegate_log_delivery(topic)? {
            return Ok(());
        }
        let duty =
            self.groups.get_joined_group(topic).and_then(|group| self.find_merge_duty(&group))?;
        let is_merge_due = self.memory.merge_schedule.update(topic, duty.as_ref());
        if duty.is_some() && !is_merge_due {
            self.groups.require_rotation(topic)?;
        }
        if is_merge_due {
            // The devices that the key reaches may have keys that this one lacks.
            self.gate.resume_requests(topic)?;
        }
        match is_merge_due || self.is_rotation_due(topic)? {
            true => self.rotate_key(topic, None),
            false => self.rotate_if_logs_are_missing(topic),
        }
    }

    fn rotate_for_readmission(&mut self, topic: Topic) -> Result<(), Error> {
        let group = self.groups.find_group(topic)?;
        if !group.map_or(Ok(false), |group| self.can_readmit_itself(&group))? {
            return Ok(());
        }
        match self.memory.get_sync_progress(topic) {
            SyncProgress::FilesOnly => self.groups.require_rotation(topic),
            _ => self.rotate_key(topic, None),
        }
    }

    fn is_rotation_due(&mut self, topic: Topic) -> Result<bool, Error> {
        self.evaluate_key_usage(topic, |group, local, count_messages| {
            group.is_rotation_due(local, count_messages)
        })
    }

    /// Calls `predicate` with a function that counts the messages under a key of the group.
    fn evaluate_key_usage(
        &mut self,
        topic: Topic,
        predicate: impl FnOnce(&Group, LocalDevice, &mut dyn FnMut(EventId) -> u32) -> bool,
    ) -> Result<bool, Error> {
        let (Ok(signer), Some(group)) = (self.get_signer(), self.groups.find_group(topic)?) else {
            return Ok(false);
        };
        let mut failure = None;
        let result = predicate(&group, signer.as_local(), &mut |key_id| {
            let epoch = group.get_epoch(key_id).unwrap_or(0);
            self.buckets
                .count_messages(topic, epoch, key_id)
                .map_err(|error| failure = Some(error))
                .unwrap_or(0)
        });
        failure.map_or(Ok(result), Err)
    }
}
