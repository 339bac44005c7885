//! Exclusions that a concurrently admitted device cannot open, and grants that no lookup has checked.
//! See `journal/bugs/newer-member-misses-a-stale-exclusion.md`.

use std::collections::BTreeSet;

use hoska_gate::State;
use hoska_group::{
    Announcement, AnnouncementKind, Author, ControlEvent, DeviceId, Group, UserId, UserLog, View,
};
use hoska_wire::{Envelope, EventId, Topic};

use crate::transaction::{ConditionKind, Transaction};
use hoska_base::Error;

/// A group keeps this many of the newest announcements by live devices, and as many by others.
const MAX_ANNOUNCEMENT_COUNT: usize = 4096;
const EXCLUSION: u8 = AnnouncementKind::Exclusion as u8;
const PROMOTION: u8 = AnnouncementKind::Promotion as u8;
const REVOCATION: u8 = AnnouncementKind::Revocation as u8;
const UNCHECKED_GRANT: u8 = AnnouncementKind::UncheckedGrant as u8;

/// A row of `announcements`.
pub struct StoredAnnouncement {
    pub id: EventId,
    kind: u8,
    /// The sending device, and the user of the announced log.
    pub sender: Author,
    pub notice_id: EventId,
}

impl Transaction<'_> {
    /// Announces and tracks the control events `ids`, which this device has just authored on
    /// `previous_view`. With `needs_sync`, the announcements wait for a sync like the events.
    pub fn announce_events(
        &mut self,
        group: &Group,
        ids: &[EventId],
        previous_view: &View,
        needs_sync: bool,
    ) -> Result<(), Error> {
        let (signer, mut announcements) = (self.get_signer()?, Vec::new());
        for &id in ids {
            if let Some(envelope) = self.find_envelope(id)?
                && let Some(key) = group.get_control_key(envelope.header().key_id().unwrap_or(id))
                && let Ok(event) = ControlEvent::open(&envelope, key)
            {
                let local = signer.as_local();
                announcements.extend(group.list_announcements(local, &event, previous_view));
                self.track_additions(group.id(), &event, previous_view)?;
            }
        }
        if announcements.is_empty() {
            return Ok(());
        }
        announcements
            .into_iter()
            .try_for_each(|it| self.send_announcement(group, it, needs_sync))?;
        // The events move behind their announcements, because the connection can end at any time.
        ids.iter().try_for_each(|&id| self.resume_uploads(id))
    }

    /// Announces that the grant `id` of this device is unchecked, unless it has done so.
    pub fn announce_unchecked_grant(&mut self, group: &Group, id: EventId) -> Result<(), Error> {
        if self.list_announced_grants(group)?.contains(&id) {
            return Ok(());
        }
        let (signer, kind) = (self.get_signer()?, AnnouncementKind::UncheckedGrant);
        self.send_announcement(group, Announcement::new(signer.as_local(), id, kind), false)
    }

    /// Stores the announcement in the notice `envelope` of `group`. It can arrive before its event.
    pub fn read_announcement(&mut self, group: &Group, envelope: &Envelope) -> Result<(), Error> {
        let Some((device, Announcement { id, kind, log })) = group.open_announcement(envelope)
        else {
            return Ok(());
        };
        if kind != AnnouncementKind::UncheckedGrant && group.contains(id) {
            return Ok(());
        }
        let (topic, user) = (group.id(), log.user_id());
        let is_live = group.get_current_view().iter_roster().any(|it| it.author.device == device);
        self.gate.execute(
            "INSERT OR IGNORE INTO announcements VALUES (?, ?, ?, ?, ?, ?, ?, 0)",
            (topic.0, id.0, kind as u8, user.0, device.0, envelope.id().0, is_live),
        )?;
        self.gate.execute(
            "DELETE FROM announcements WHERE rowid IN (SELECT rowid FROM announcements
             WHERE topic = ? AND was_live = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
            (topic.0, is_live, MAX_ANNOUNCEMENT_COUNT),
        )?;
        self.changed_groups.extend(self.gate.get_state(id)?.map(|_| topic));
        Ok(())
    }

    /// Evaluates `topic` again if the key `id`, which has arrived or been opened, is announced.
    pub(crate) fn recheck_announced_key(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        let query = "SELECT 1 FROM announcements WHERE topic = ? AND id = ?";
        self.changed_groups.extend(self.gate.has_row(query, (topic.0, id.0))?.then_some(topic));
        Ok(())
    }

    /// Deletes the announcements of the key `id`, which has an outcome now.
    pub(crate) fn delete_announcements(&mut self, topic: Topic, id: EventId) -> Result<(), Error> {
        let delete = "DELETE FROM announcements WHERE topic = ? AND id = ? AND kind != ?";
        Ok(self.gate.execute(delete, (topic.0, id.0, UNCHECKED_GRANT)).map(drop)?)
    }

    /// Takes the logs from the announcements of unopened keys, and looks up the users of unchecked
    /// grants. Both bind what this device seals next.
    pub(crate) fn apply_announcements(&mut self, group: &Group) -> Result<(), Error> {
        for StoredAnnouncement { notice_id, .. } in self.list_unopened_announcements(group.id())? {
            if let Some(log) = self.find_announced_log(group, notice_id)?
                && group.lacks_log_entries(&log)
                && log.verify().is_ok()
                && !log.is_unsupported()
            {
                match log.user_id() == self.get_user_id()? {
                    true => self.merge_own_log(&log)?,
                    false => self.record_log(&log)?,
                }
            }
        }
        for StoredAnnouncement { id, kind, sender, .. } in self.list_announcements(group.id())? {
            if kind == UNCHECKED_GRANT && group.is_authored_by(id, sender.device) {
                let update = "UPDATE announcements SET is_handled = 1 WHERE topic = ? AND id = ?";
                self.gate.execute(update, (group.id().0, id.0))?;
                self.check_unconfirmed_grant(group, id)?;
            }
        }
        Ok(())
    }

    /// Returns the log in the stored announcement `notice_id`, without verifying it.
    pub fn find_announced_log(
        &mut self,
        group: &Group,
        notice_id: EventId,
    ) -> Result<Option<UserLog>, Error> {
        let envelope = self.find_envelope(notice_id)?;
        Ok(envelope.and_then(|it| group.open_announcement(&it)).map(|(_, body)| body.log))
    }

    /// Lists the members whose announcements block this device.
    pub(crate) fn list_announcing_users(&mut self, topic: Topic) -> Result<Vec<UserId>, Error> {
        let mut users = BTreeSet::new();
        for announcement in self.list_blocking_announcements(topic)? {
            users.extend(self.find_live_sender(topic, &announcement)?);
        }
        Ok(users.into_iter().collect())
    }

    /// Lists the members' announcements of exclusions that this device cannot open. The word of any other
    /// device counts beside a member's announcement of an unknown admin, or of a revocation by the user
    /// of that device. Both are listed then.
    pub fn list_blocking_announcements(
        &mut self,
        topic: Topic,
    ) -> Result<Vec<StoredAnnouncement>, Error> {
        let [mut blocking, mut supporting, mut unverified] = [const { Vec::new() }; 3];
        for announcement in self.list_unopened_announcements(topic)? {
            match (announcement.kind, self.find_live_sender(topic, &announcement)?.is_some()) {
                (EXCLUSION, true) => blocking.push(announcement),
                (EXCLUSION, false) => unverified.push(announcement),
                (_, true) => supporting.push(announcement),
                (_, false) => {}
            }
        }
        let users = BTreeSet::from_iter(unverified.iter().map(|it| it.sender.user));
        supporting.retain(|it| it.kind == PROMOTION || users.contains(&it.sender.user));
        if !supporting.is_empty() && !unverified.is_empty() {
            blocking.extend(supporting.into_iter().chain(unverified));
        }
        Ok(blocking)
    }

    /// Returns the user of the device that has sent `announcement`, if that device is live.
    fn find_live_sender(
        &mut self,
        topic: Topic,
        announcement: &StoredAnnouncement,
    ) -> Result<Option<UserId>, Error> {
        let mut sender = announcement.sender;
        // Any member can carry a user's revocation.
        if announcement.kind == REVOCATION {
            let group = self.get_joined_group(topic)?;
            let mut authors = group.get_current_view().iter_roster().map(|entry| entry.author);
            sender = authors.find(|author| author.device == sender.device).unwrap_or(sender);
        }
        Ok((!self.is_excluded(topic, sender)?).then_some(sender.user))
    }

    /// Lists the applied grants that their authors have announced as unchecked.
    fn list_announced_grants(&self, group: &Group) -> Result<Vec<EventId>, Error> {
        let query = "SELECT id, device FROM announcements WHERE topic = ? AND kind = ?";
        let rows = self.gate.query_all(query, (group.id().0, UNCHECKED_GRANT), |row| {
            Ok((EventId(row.get(0)?), DeviceId(row.get(1)?)))
        })?;
        let rows = rows.into_iter().filter(|&(id, device)| group.is_authored_by(id, device));
        Ok(rows.map(|(id, _)| id).collect())
    }

    fn send_announcement(
        &mut self,
        group: &Group,
        body: Announcement,
        needs_sync: bool,
    ) -> Result<(), Error> {
        let memory = &mut *self.memory;
        let notice = group.seal_announcement(&memory.secrets, body, &mut memory.environment.rng)?;
        self.queue_authored_event(&notice, needs_sync)?;
        self.store_own_notice(&notice)?;
        self.read_announcement(group, &notice)
    }

    /// Lists the announcements of the keys that have arrived and that this device cannot open. One
    /// without its key counts for nothing, because its sender may be lost before the upload.
    fn list_unopened_announcements(
        &mut self,
        topic: Topic,
    ) -> Result<Vec<StoredAnnouncement>, Error> {
        let (announcements, mut unopened) = (self.list_announcements(topic)?, Vec::new());
        if announcements.is_empty() {
            return Ok(unopened);
        }
        let key_ids = BTreeSet::from_iter(
            self.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?,
        );
        for announcement in announcements.into_iter().filter(|it| it.kind != UNCHECKED_GRANT) {
            if key_ids.contains(&announcement.id)
                || (self.gate.get_state(announcement.id)? == Some(State::Expired)
                    && self.find_verified_secret(announcement.id)?.is_none())
            {
                unopened.push(announcement);
            }
        }
        Ok(unopened)
    }

    fn list_announcements(&self, topic: Topic) -> Result<Vec<StoredAnnouncement>, Error> {
        let query = "SELECT id, kind, user, device, notice FROM announcements
                     WHERE topic = ? AND NOT is_handled";
        Ok(self.gate.query_all(query, [topic.0], |row| {
            let (id, kind, user, device, notice_id) = row.try_into()?;
            let sender = Author { user: UserId(user), device: DeviceId(device) };
            Ok(StoredAnnouncement { id: EventId(id), kind, sender, notice_id: EventId(notice_id) })
        })?)
    }
}
