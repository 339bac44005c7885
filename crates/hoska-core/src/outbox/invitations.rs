//! Keeps a stale device's invitations from relays until it has synced their group.
//!
//! The invited device cannot open a saved removal that is concurrent with its admission, until this
//! device has merged the two branches. The admission waits too, so that it is not saved without its
//! invitation. See `journal/merging-keys.md`.

use std::collections::BTreeSet;

use hoska_group::{Authored, DeviceKeys, Notice, SyncProgress, seal_notice};
use hoska_wire::{Envelope, EventId, Topic};

use crate::outbox::saving::LINK_TOPIC;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Sends a link to `recipient`. A new device needs it for each message of each present or later
    /// group, so no message is saved before it.
    pub(crate) fn send_link_notice(
        &mut self,
        recipient: &DeviceKeys,
        notice: &Notice,
    ) -> Result<(), Error> {
        let (secrets, rng) = (&self.memory.secrets, &mut self.memory.environment.rng);
        let envelope = seal_notice(secrets, recipient, notice, rng)?;
        self.queue_invitation_upload(LINK_TOPIC, &envelope)?;
        self.store_own_notice(&envelope)
    }

    /// Returns true if `authored`, which is not submitted yet, waits for a sync: the group exists
    /// and is not synced, and `authored` admits a device or follows a queued admission.
    pub(crate) fn needs_sync_to_invite(&mut self, authored: &Authored) -> Result<bool, Error> {
        let topic = authored.group;
        if self.memory.is_synced(topic) {
            return Ok(false);
        }
        let Some(group) = self.find_group(topic)? else { return Ok(false) };
        let roster = group.get_current_view().iter_roster();
        let inboxes = BTreeSet::from_iter(roster.map(|it| it.author.device.derive_inbox_topic()));
        Ok(authored.invitations.iter().any(|invitation| !inboxes.contains(&invitation.topic()))
            || self.gate.has_row("SELECT 1 FROM queued_invitations WHERE topic = ?", [topic.0])?)
    }

    /// Stores an invitation to `topic`, and uploads it unless it waits for a sync or a lookup.
    /// `needs_sync` is the result of [`Self::needs_sync_to_invite`].
    pub(crate) fn submit_invitation(
        &mut self,
        topic: Topic,
        invitation: &Envelope,
        needs_sync: bool,
    ) -> Result<(), Error> {
        if needs_sync && self.is_live_in(topic)? {
            let insert = "INSERT OR IGNORE INTO queued_invitations VALUES (?, ?)";
            self.gate.execute(insert, (invitation.id().0, topic.0))?;
            self.memory.groups_with_work.insert(topic);
        }
        self.upload_invitation_if_ready(topic, invitation)?;
        self.store_own_notice(invitation)
    }

    /// Uploads an event that this device has authored, or keeps it with the invitations that it causes.
    pub fn queue_authored_event(
        &mut self,
        envelope: &Envelope,
        needs_sync: bool,
    ) -> Result<(), Error> {
        if !needs_sync || !self.is_live_in(envelope.topic())? {
            return self.queue_own_upload(envelope, None);
        }
        let insert = "INSERT OR IGNORE INTO queued_invitations VALUES (?, ?)";
        self.gate.execute(insert, (envelope.id().0, envelope.topic().0))?;
        self.memory.groups_with_work.insert(envelope.topic());
        Ok(())
    }

    /// Uploads the group's own events among the queued ones. Call it before a merge, which follows them.
    pub(crate) fn release_admissions(&mut self, topic: Topic) -> Result<(), Error> {
        if self.has_withheld_key(topic)? {
            return Ok(());
        }
        let query = "SELECT id FROM queued_invitations WHERE topic = ?";
        let mut events = Vec::new();
        for id in self.gate.query_all(query, [topic.0], |row| row.get(0).map(EventId))? {
            events.extend(self.find_envelope(id)?.filter(|event| event.topic() == topic));
        }
        events.sort_by_key(|event| (event.header().epoch, event.header().key_id().is_some()));
        for event in events {
            self.gate.execute("DELETE FROM queued_invitations WHERE id = ?", [event.id().0])?;
            self.queue_own_upload(&event, None)?;
        }
        Ok(())
    }

    /// Call it after any merge that is due, or when this device can no longer make one.
    pub fn release_invitations(&mut self, topic: Topic) -> Result<(), Error> {
        if self.has_withheld_key(topic)? {
            return Ok(());
        }
        self.release_admissions(topic)?;
        let delete = "DELETE FROM queued_invitations WHERE topic = ? RETURNING id";
        for id in self.gate.query_all(delete, [topic.0], |row| row.get(0).map(EventId))? {
            if let Some(invitation) = self.find_envelope(id)? {
                self.upload_invitation_if_ready(topic, &invitation)?;
            }
        }
        Ok(())
    }

    /// Returns true if a queued key waits for a sync with relays, for which no LAN peer stands in.
    fn has_withheld_key(&self, topic: Topic) -> Result<bool, Error> {
        let query =
            "SELECT 1 FROM unverified_imports CROSS JOIN queued_invitations USING (id, topic)
                     WHERE topic = ? AND is_withheld";
        Ok(self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly
            && self.gate.has_row(query, [topic.0])?)
    }

    pub(crate) fn upload_invitation_if_ready(
        &mut self,
        topic: Topic,
        invitation: &Envelope,
    ) -> Result<(), Error> {
        let query = "SELECT 1 FROM queued_invitations WHERE id = ?1
                     UNION ALL SELECT 1 FROM withheld_invitations WHERE topic = ?2 AND id = ?1";
        if self.gate.has_row(query, (invitation.id().0, topic.0))? {
            return Ok(());
        }
        self.queue_invitation_upload(topic, invitation)
    }
}
