//! Submits the control events and notices that this device authors.

use std::collections::HashMap;

use hoska_group::{
    Author, AuthorError, Authored, ControlEvent, DeviceId, DeviceKeys, Group, LocalDevice, Notice,
    Secret, UserId, seal_notice,
};
use hoska_wire::{Envelope, EventId, Topic, codec};
use rand::rngs::StdRng;

use super::permit::{SealPermit, Subject, Timing};
use crate::events::admission::{Source, offer_event};
use crate::events::records::Annotation;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Transaction<'_> {
    /// Submits the events that `author` returns for the group and this device.
    pub(crate) fn author_events(
        &mut self,
        topic: Topic,
        author: impl FnOnce(&Group, LocalDevice, &mut StdRng) -> Result<Authored, AuthorError>,
    ) -> Result<(), Error> {
        let (signer, group) = (self.get_signer()?, self.groups.get_joined_group(topic)?);
        let local = signer.as_local().with_deferral(self.defers_invitations(topic)?);
        let authored = author(&group, local, &mut self.memory.environment.rng)?;
        // Without this reference, the group changes in place instead of being copied.
        drop(group);
        self.submit(authored)
    }

    /// Applies and queues the events of one operation. A sibling that they admit gets the keyring,
    /// and a restored user the keys that it has missed.
    pub fn submit(&mut self, authored: Authored) -> Result<(), Error> {
        let needs_sync = self.needs_sync_to_invite(&authored)?;
        self.submit_events(authored, needs_sync)
    }

    /// Like [`Self::submit`]. `needs_sync` is the result of [`Self::needs_sync_to_invite`].
    pub(crate) fn submit_events(
        &mut self,
        authored: Authored,
        needs_sync: bool,
    ) -> Result<(), Error> {
        let Authored { group: topic, events, secrets, invitations } = authored;
        self.check_freshness(topic)?;
        let previous_view =
            self.groups.find_group(topic)?.map(|group| group.get_current_view().clone());
        let has_membership_event = events.iter().any(|event| event.header().key_id().is_some());
        let group = self.groups.find_group(topic)?.filter(|_| has_membership_event);
        let mut restored =
            group.map(|group| group.list_membership_gaps().to_vec()).unwrap_or_default();
        // With all keys known first, a create event applies without waiting for its successor.
        for (key_id, secret) in &secrets {
            self.keyring.add_verified_secret(&mut self.gate, *key_id, secret)?;
            self.user_logs.record_own_key(topic, *key_id);
            match self.memory.is_connected() && !needs_sync {
                true => self
                    .memory
                    .live_keys
                    .insert(topic, (*key_id, self.memory.sync_clock.get_time())),
                false => self.memory.live_keys.remove(&topic),
            };
            for envelope in events.iter().filter(|envelope| envelope.id() == *key_id) {
                let event = ControlEvent::open(envelope, &secret.derive_control_key());
                self.add_held_keys(topic, &event.map_err(AuthorError::from)?)?;
            }
        }
        let event_ids = Vec::from_iter(events.iter().map(Envelope::id));
        for envelope in &events {
            self.queue_authored_event(envelope, needs_sync)?;
            self.admit(envelope.clone(), Source::Local)?;
            self.adopt_grant(topic, envelope.id())?;
        }
        events.iter().try_for_each(|envelope| self.store_key_invitations(envelope))?;
        for invitation in &invitations {
            self.submit_invitation(topic, invitation, needs_sync)?;
        }
        self.update_changed_groups()?;

        let (Some(previous_view), Some(own)) = (previous_view, self.get_author()) else {
            return Ok(());
        };
        let group = self.groups.get_joined_group(topic)?;
        self.track_additions(&group, &event_ids, &previous_view)?;
        restored.retain(|membership_gap| {
            !group.list_membership_gaps().iter().any(|it| it.user == membership_gap.user)
        });
        for entry in group.get_current_view().iter_roster() {
            if previous_view.find_index(entry.author).is_none()
                || restored.iter().any(|membership_gap| membership_gap.user == entry.author.user)
            {
                let Author { user, device } = entry.author;
                if user == own.user {
                    self.queue_keyring(topic, device)?;
                } else {
                    self.share_keys(&group, entry.author, &group.list_restored_keys(user))?;
                }
            }
        }
        if self.memory.is_synced(topic) { self.send_keyrings(topic) } else { Ok(()) }
    }

    pub(crate) fn queue_keyring(&mut self, topic: Topic, sibling: DeviceId) -> Result<(), Error> {
        self.deferred_events.queue_keyring(topic, sibling)?;
        self.memory.groups_with_work.insert(topic);
        Ok(())
    }

    /// Sends the keyring to the new siblings that are still live. It waits for a sync or an export,
    /// so that revoking a mistaken link before then keeps the history from that device.
    pub(crate) fn send_keyrings(&mut self, topic: Topic) -> Result<(), Error> {
        if !self.deferred_events.has_queued_keyrings(topic)? {
            return Ok(());
        }
        let user = self.get_user_id()?;
        if self.groups.is_live_in(topic)?
            && let Err(blocker) =
                self.find_sealing_blocker(topic, Subject::Secrets(user), Timing::Immediate)?
        {
            return match blocker.to_warning() {
                Some(_) => self.wait_for_exit(topic, &blocker).map(drop),
                None => Err(Error::NotSynced(topic)),
            };
        }
        for device in self.deferred_events.take_keyring_devices(topic)? {
            let group = self.groups.get_joined_group(topic)?;
            self.share_keys(&group, Author { user, device }, &group.list_keys())?;
            self.update_invitee_inboxes(topic)?;
        }
        Ok(())
    }

    /// Sends `recipient` those of the keys `key_ids` that it may have. Without a permit it gets only
    /// control keys, which may end its own blocker, and it requests the secrets again.
    pub fn share_keys(
        &mut self,
        group: &Group,
        recipient: Author,
        key_ids: &[EventId],
    ) -> Result<(), Error> {
        if key_ids.is_empty() {
            return Ok(());
        }
        let subject = Subject::Secrets(recipient.user);
        let mut secrets = match self.find_sealing_blocker(group.id(), subject, Timing::Immediate)? {
            Ok(permit) => self.load_shared_secrets(&permit, key_ids)?,
            Err(_) => HashMap::new(),
        };
        // A revocation that is known only from another group already ends the right to keys.
        let known_log =
            self.user_logs.find_known_log(self.memory.contact.as_deref(), recipient.user)?;
        if known_log.is_some_and(|log| !group.is_live_with_log(recipient, &log)) {
            return Ok(());
        }
        let shares = group.share_keys(recipient, key_ids, |key_id| secrets.remove(&key_id));
        let Some((recipient_keys, notices)) = shares else { return Ok(()) };
        notices.iter().try_for_each(|notice| self.send_notice(&recipient_keys, notice))
    }

    /// Returns true if [`Self::share_keys`] would include secrets for a device of `user`.
    pub(crate) fn can_share_secrets(&mut self, topic: Topic, user: UserId) -> Result<bool, Error> {
        Ok(self.find_sealing_blocker(topic, Subject::Secrets(user), Timing::Immediate)?.is_ok())
    }

    fn load_shared_secrets(
        &mut self,
        _: &SealPermit,
        key_ids: &[EventId],
    ) -> Result<HashMap<EventId, Secret>, Error> {
        let find_secret =
            |&id| Some(self.keyring.find_secret(id).transpose()?.map(|secret| (id, secret)));
        key_ids.iter().filter_map(find_secret).collect()
    }

    pub fn send_notice(&mut self, recipient: &DeviceKeys, notice: &Notice) -> Result<(), Error> {
        let memory = &mut *self.memory;
        match seal_notice(&memory.secrets, recipient, notice, &mut memory.environment.rng) {
            Ok(envelope) => self.submit_notice(&envelope),
            // Another user's unusable key must not fail the transaction that processes its event.
            Err(AuthorError::InvalidRecipient) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub fn submit_notice(&mut self, envelope: &Envelope) -> Result<(), Error> {
        self.uploads.queue_own_upload(envelope, None)?;
        self.store_own_notice(envelope)
    }

    pub fn store_own_notice(&mut self, envelope: &Envelope) -> Result<(), Error> {
        if let Some(candidate) =
            offer_event(&mut self.gate, &mut self.buckets, envelope, Source::Local)?
            && let Some(ready) = self.gate.check(candidate, [])?
        {
            self.gate.settle(ready, &codec::encode(&Annotation::Notice))?;
        }
        Ok(())
    }
}
