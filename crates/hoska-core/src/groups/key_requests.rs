//! Requests by notice for announced keys. A broadcast reaches only connected members, and every holder
//! of such a key may have left. See `journal/bugs/newer-member-misses-a-stale-exclusion.md`.

use std::collections::{BTreeMap, BTreeSet};

use hoska_group::{
    DeviceId, Group, LinkedDevice, MAX_REQUESTED_IDS, Notice, ReceivedNotice, SharedKey,
    SyncProgress, UserId, UserLog, open_notice,
};
use hoska_wire::{EventId, Topic};

use crate::transaction::{ConditionKind, Transaction};
use hoska_base::Error;

/// A device with relays sends notices after this many unanswered broadcasts.
pub const BROADCAST_ATTEMPT_COUNT: u32 = 4;
const MAX_RECIPIENT_COUNT: usize = 24;
/// Anyone can send a request, so only the newest requested keys are kept.
const MAX_STORED_KEY_COUNT: usize = 4096;

impl Transaction<'_> {
    /// Returns true if `topic` has an outbox, or a request for an announced key that this device lacks
    /// too. A holder that has left answers no user who joined after that.
    pub fn needs_announced_keys(&self, topic: Topic) -> Result<bool, Error> {
        let query = "SELECT 1 FROM key_requests WHERE topic = ?1
                     AND key_id IN (SELECT id FROM announcements WHERE topic = ?1)";
        Ok(self.has_outbox_entries(topic)? || self.gate.has_row(query, [topic.0])?)
    }

    /// Requests the announced keys that block `topic`, once from each likely holder.
    pub(crate) fn request_announced_keys(&mut self, topic: Topic) -> Result<(), Error> {
        let group = self.get_joined_group(topic)?;
        let has_relays = self.memory.get_sync_progress(topic) > SyncProgress::FilesOnly;
        let (mut announcements, mut logs) = (Vec::new(), Vec::new());
        for announcement in self.list_blocking_announcements(topic)? {
            let request_count = self.gate.query_optional(
                "SELECT request_count FROM gate_conditions WHERE id = ? AND facet = ?",
                (announcement.id.0, ConditionKind::CONTROL_KEY),
                |row| row.get::<_, u32>(0),
            )?;
            if announcements.len() < MAX_REQUESTED_IDS
                && (!has_relays || request_count.is_none_or(|it| it >= BROADCAST_ATTEMPT_COUNT))
            {
                let log = self.find_announced_log(&group, announcement.notice_id)?;
                logs.extend(log.filter(|log| log.verify().is_ok()));
                logs.extend(group.get_user_log(announcement.sender.user));
                announcements.push(announcement);
            }
        }
        if announcements.is_empty() {
            return Ok(());
        }
        let own_log = &self.get_signer()?.contact.log;
        let log = own_log.to_link_past(self.memory.secrets.id()).unwrap_or_else(|| own_log.clone());
        for device in self.list_likely_holders(&group, logs)? {
            let mut key_ids = Vec::new();
            for announcement in &announcements {
                let insert = "INSERT OR IGNORE INTO notified_devices VALUES (?, ?)";
                if self.gate.execute(insert, (device.id.0, announcement.notice_id.0))? > 0 {
                    key_ids.push(announcement.id);
                }
            }
            if !key_ids.is_empty() {
                self.send_notice(
                    &device.keys,
                    &Notice::KeyRequest { group: topic, log: log.clone(), key_ids },
                )?;
            }
        }
        Ok(())
    }

    /// Lists the live devices of `announcer_logs`, then of the latest former members, then of members.
    fn list_likely_holders(
        &self,
        group: &Group,
        announcer_logs: Vec<UserLog>,
    ) -> Result<Vec<LinkedDevice>, Error> {
        let (mut ids, mut devices) = (BTreeSet::from([self.memory.secrets.id()]), Vec::new());
        let users = group.list_users_by_last_removal().into_iter();
        for log in announcer_logs.into_iter().chain(users.filter_map(|it| group.get_user_log(it))) {
            let known_log = self.find_known_log(log.user_id())?;
            let log = known_log.map(|known| log.to_union(&known)).unwrap_or(log);
            devices.extend(log.iter_live_devices().filter(|device| ids.insert(device.id)));
            if devices.len() >= MAX_RECIPIENT_COUNT {
                break;
            }
        }
        Ok(devices)
    }

    /// Handles a [`Notice::KeyRequest`], which can arrive before the events of its group.
    pub fn record_key_request(
        &mut self,
        topic: Topic,
        user: UserId,
        notice_id: EventId,
        key_ids: &[EventId],
    ) -> Result<(), Error> {
        for id in key_ids.iter().take(MAX_REQUESTED_IDS) {
            let row = (topic.0, user.0, notice_id.0, id.0);
            self.gate.execute("REPLACE INTO key_requests VALUES (?, ?, ?, ?, 0)", row)?;
        }
        let delete =
            "DELETE FROM key_requests WHERE rowid <= (SELECT max(rowid) FROM key_requests) - ?";
        self.gate.execute(delete, [MAX_STORED_KEY_COUNT])?;
        self.find_epoch_range(topic)?.map_or(Ok(()), |_| self.schedule_key_answers(topic))
    }

    /// Schedules the stored requests that a change of `group` has made answerable.
    pub fn resume_key_requests(&mut self, group: &Group) -> Result<(), Error> {
        let query = "SELECT 1 FROM key_requests WHERE topic = ? AND NOT needs_sync";
        if self.gate.has_row(query, [group.id().0])?
            && !self.list_answerable_requests(group)?.is_empty()
        {
            self.schedule_key_answers(group.id())?;
        }
        Ok(())
    }

    /// A former member subscribes to `topic` until its next sync, which fetches the requested keys.
    fn schedule_key_answers(&mut self, topic: Topic) -> Result<(), Error> {
        let update = "UPDATE key_requests SET needs_sync = 1 WHERE topic = ?";
        if self.gate.execute(update, [topic.0])? > 0 {
            self.memory.groups_with_work.insert(topic);
            if !self.is_live_in(topic)? {
                self.memory.changes.has_new_interests = true;
                self.request_fresh_sync(topic);
            }
        }
        Ok(())
    }

    /// Answers the stored requests for keys of `topic`, at a sync or an export. A former member cannot
    /// open later removals, so an answer has no secret. A control key opens no event that follows one.
    pub(crate) fn answer_key_requests(&mut self, topic: Topic) -> Result<(), Error> {
        let query = "SELECT 1 FROM key_requests WHERE topic = ? AND needs_sync";
        if !self.gate.has_row(query, [topic.0])? {
            return Ok(());
        }
        let group = self.get_joined_group(topic)?;
        for (notice_id, key_ids) in self.list_answerable_requests(&group)? {
            for id in &key_ids {
                let delete =
                    "DELETE FROM key_requests WHERE topic = ? AND notice = ? AND key_id = ?";
                self.gate.execute(delete, (topic.0, notice_id.0, id.0))?;
            }
            if let Some(envelope) = self.find_envelope(notice_id)?
                && let Ok(ReceivedNotice { sender, notice: Notice::KeyRequest { log, .. } }) =
                    open_notice(&envelope, &self.memory.secrets)
                && let Some(answer) =
                    self.build_answer(&group, sender.derive_id(), log, &key_ids)?
            {
                self.send_notice(&sender, &answer)?;
            }
        }
        if self.memory.is_synced(topic) {
            self.gate
                .execute("UPDATE key_requests SET needs_sync = 0 WHERE topic = ?", [topic.0])?;
        }
        self.memory.changes.has_new_interests |= !self.is_live_in(topic)?;
        Ok(())
    }

    /// Returns the control keys `key_ids` if the user of `log` is a member, and otherwise its state.
    /// Returns `None` unless `requester` is live in `log` with every known revocation.
    fn build_answer(
        &self,
        group: &Group,
        requester: DeviceId,
        log: UserLog,
        key_ids: &[EventId],
    ) -> Result<Option<Notice>, Error> {
        let (topic, user) = (group.id(), log.user_id());
        let known_logs = group.get_user_log(user).into_iter().chain(self.find_known_log(user)?);
        if !known_logs.fold(log, |union, known| union.to_union(&known)).is_live(requester) {
            return Ok(None);
        }
        if group.get_current_view().find_member(user).is_some() {
            let find_key = |&id| Some((id, SharedKey::Control(group.get_control_key(id)?.clone())));
            let keys = key_ids.iter().filter_map(find_key).collect();
            return Ok(Some(Notice::KeyShare { group: topic, keys }));
        }
        Ok(match group.find_dropped_user(user) {
            Some(dropped) => {
                dropped.causes.first().map(|&cause| Notice::Dropped { group: topic, cause })
            }
            None => group.build_removal_report(user).map(Notice::Removal),
        })
    }

    /// Lists the applied keys of `group` that its current and former members have requested, by notice.
    fn list_answerable_requests(
        &self,
        group: &Group,
    ) -> Result<BTreeMap<EventId, Vec<EventId>>, Error> {
        let query = "SELECT user, notice, key_id FROM key_requests WHERE topic = ?";
        let users = BTreeSet::from_iter(group.iter_granted_users());
        let mut key_ids = BTreeMap::<EventId, Vec<EventId>>::new();
        for (user, notice, id) in self.gate.query_all(query, [group.id().0], |it| it.try_into())? {
            if group.contains(EventId(id)) && users.contains(&UserId(user)) {
                key_ids.entry(EventId(notice)).or_default().push(EventId(id));
            }
        }
        Ok(key_ids)
    }
}
