//! Decides when a key invites, and what the devices that it leaves out get meanwhile. See
//! `journal/invitations-in-key-events.md`.
//!
//! A key defers its invitations while a lookup may show that a device is revoked, or a sync may show a
//! concurrent removal that the device could not open. Each deferred device has an invitation notice, for
//! exports and LAN peers. Relays get a later key instead, and the notice only if no key replaces it.
//! An admission without a sync waits too, so that it is saved together with that key.

use std::collections::BTreeSet;

use hoska_group::{Authored, DeviceKeys, Notice, SyncProgress, seal_notice};
use hoska_wire::{Envelope, Topic};

use crate::outbox::uploads::LINK_TOPIC;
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
        self.uploads.queue_invitation_upload(LINK_TOPIC, &envelope)?;
        self.store_own_notice(&envelope)
    }

    /// Returns true if a new key of the group must leave its invitations to a later one. A message
    /// is then sealed without them, because relays would deliver them to a revoked device too.
    pub(crate) fn defers_invitations(&mut self, topic: Topic) -> Result<bool, Error> {
        Ok(!self.memory.is_synced(topic)
            || self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly
            || self.deferred_events.has_withheld_invitations(topic)?
            || self.has_unchecked_invitees(topic)?)
    }

    /// Stores the invitations of this device's key `envelope` for LAN peers, and discards the queued
    /// notices that they replace. Relays take them from the key.
    pub(crate) fn store_key_invitations(&mut self, envelope: &Envelope) -> Result<(), Error> {
        let mut inboxes = BTreeSet::new();
        for invitation in envelope.iter_invitations() {
            self.store_own_notice(&invitation.to_envelope())?;
            inboxes.insert(invitation.get_inbox());
        }
        if !inboxes.is_empty() {
            for notice in self.list_queued_events(envelope.topic())? {
                if inboxes.contains(&notice.topic()) {
                    self.deferred_events.delete_queued_event(notice.id())?;
                }
            }
        }
        Ok(())
    }

    /// Makes the key that replaces the group's queued invitation notices, if their sync and lookups
    /// have ended.
    pub(crate) fn invite_deferred_devices(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.deferred_events.has_queued_invitations(topic)?
            || self.defers_invitations(topic)?
            || !self.groups.is_live_in(topic)?
            || self.find_blocker(topic)?.is_some()
            || !self.groups.get_joined_group(topic)?.has_uninvited_devices()
        {
            return Ok(());
        }
        match self.rotate_key(topic, None) {
            Err(error) if error.is_refused_by_rules() => Ok(()),
            result => result,
        }
    }

    /// Returns true if `authored`, which is not submitted yet, waits for a sync: the group exists
    /// and is not synced, and `authored` admits a device or follows a queued admission.
    pub(crate) fn needs_sync_to_invite(&mut self, authored: &Authored) -> Result<bool, Error> {
        let topic = authored.group;
        if self.memory.is_synced(topic) {
            return Ok(false);
        }
        let Some(group) = self.groups.find_group(topic)? else { return Ok(false) };
        let roster = group.get_current_view().iter_roster();
        let inboxes = BTreeSet::from_iter(roster.map(|it| it.author.device.derive_inbox_topic()));
        Ok(authored.invitations.iter().any(|invitation| !inboxes.contains(&invitation.topic()))
            || self.deferred_events.has_queued_invitations(topic)?)
    }

    /// Stores an invitation to `topic`, and uploads it unless it waits for a sync or a lookup.
    /// `needs_sync` is the result of [`Self::needs_sync_to_invite`].
    pub(crate) fn submit_invitation(
        &mut self,
        topic: Topic,
        invitation: &Envelope,
        needs_sync: bool,
    ) -> Result<(), Error> {
        if needs_sync && self.groups.is_live_in(topic)? {
            self.deferred_events.queue_event(topic, invitation.id())?;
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
        if !needs_sync || !self.groups.is_live_in(envelope.topic())? {
            return self.uploads.queue_own_upload(envelope, None);
        }
        self.deferred_events.queue_event(envelope.topic(), envelope.id())?;
        self.memory.groups_with_work.insert(envelope.topic());
        Ok(())
    }

    /// Uploads the group's own events among the queued ones. Call it before a merge, which follows them.
    pub(crate) fn release_admissions(&mut self, topic: Topic) -> Result<(), Error> {
        if self.has_withheld_key(topic)? {
            return Ok(());
        }
        let mut events = self.list_queued_events(topic)?;
        events.retain(|event| event.topic() == topic);
        events.sort_by_key(|event| (event.header().epoch, event.header().key_id().is_some()));
        for event in events {
            self.deferred_events.delete_queued_event(event.id())?;
            self.uploads.queue_own_upload(&event, None)?;
        }
        Ok(())
    }

    /// Call it after any merge that is due, or when this device can no longer make one.
    pub fn release_invitations(&mut self, topic: Topic) -> Result<(), Error> {
        if self.has_withheld_key(topic)? {
            return Ok(());
        }
        self.release_admissions(topic)?;
        for id in self.deferred_events.take_queued_events(topic)? {
            if let Some(invitation) = self.records.find_envelope(id)? {
                self.upload_invitation_if_ready(topic, &invitation)?;
            }
        }
        Ok(())
    }

    /// Lists the admissions and invitation notices that wait for a sync of the group.
    fn list_queued_events(&self, topic: Topic) -> Result<Vec<Envelope>, Error> {
        let ids = self.deferred_events.list_queued_ids(topic)?;
        ids.into_iter().filter_map(|id| self.records.find_envelope(id).transpose()).collect()
    }

    /// Returns true if a queued key waits for a sync with relays, for which no LAN peer stands in.
    fn has_withheld_key(&self, topic: Topic) -> Result<bool, Error> {
        if self.memory.get_sync_progress(topic) == SyncProgress::FilesOnly {
            for id in self.deferred_events.list_queued_ids(topic)? {
                if self.unverified_imports.is_withheld(topic, id)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    fn upload_invitation_if_ready(
        &mut self,
        topic: Topic,
        invitation: &Envelope,
    ) -> Result<(), Error> {
        if self.deferred_events.is_deferred(topic, invitation.id())? {
            return Ok(());
        }
        self.uploads.queue_invitation_upload(topic, invitation)
    }
}
