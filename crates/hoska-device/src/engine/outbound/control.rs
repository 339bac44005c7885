//! Submits the control events and notices that this device authors.

use hoska_group::{
    Author, AuthorError, Authored, ControlEvent, DeviceKeys, Group, Notice, UserId, UserLog,
    seal_notice,
};
use hoska_wire::{Envelope, EventId, Topic, codec};

use crate::Error;
use crate::engine::inbound::Source;
use crate::engine::store::records::Annotation;
use crate::engine::transaction::Transaction;

impl Transaction<'_> {
    /// Applies and queues the events of one operation. A sibling that they admit gets the keyring.
    pub fn submit(&mut self, authored: Authored) -> Result<(), Error> {
        let Authored { group: topic, events, secrets, invitations } = authored;
        let previous_view = self.find_group(topic)?.map(|group| group.get_current_view().clone());
        // With all keys known first, a create event applies without waiting for its successor.
        for (key_id, secret) in &secrets {
            self.add_verified_secret(*key_id, secret)?;
            for envelope in events.iter().filter(|envelope| envelope.id() == *key_id) {
                let event = ControlEvent::open(envelope, &secret.derive_control_key());
                self.add_held_keys(topic, &event.map_err(AuthorError::from)?)?;
            }
        }
        for envelope in events {
            self.queue_own_upload(&envelope, None)?;
            self.admit(envelope, Source::Local)?;
        }
        invitations.iter().try_for_each(|envelope| self.submit_notice(envelope))?;
        self.update_changed_groups()?;

        let (Some(previous_view), Some(own)) = (previous_view, self.get_author()) else {
            return Ok(());
        };
        let group = self.get_joined_group(topic)?;
        for entry in group.get_current_view().iter_roster() {
            if entry.author.user == own.user && previous_view.find_index(entry.author).is_none() {
                self.share_keys(&group, entry.author, &group.list_keys())?;
            }
        }
        Ok(())
    }

    /// Authors a key event that follows `parent_key` and has every log entry that this device knows.
    pub fn rotate_key(&mut self, topic: Topic, parent_key: Option<EventId>) -> Result<(), Error> {
        let (signer, group) = (self.get_signer()?, self.get_joined_group(topic)?);
        let logs = self.list_revoking_logs(group.iter_granted_users())?;
        let rng = &mut self.memory.environment.rng;
        let authored = group.rotate_key(signer.as_local(), &logs, parent_key, rng)?;
        drop(group);
        self.submit(authored)
    }

    /// Rotates if this device knows of a link or revocation that the group lacks. Call it before
    /// sealing anything, so that a device that is revoked anywhere is revoked here.
    pub fn rotate_if_logs_are_missing(&mut self, topic: Topic) -> Result<(), Error> {
        self.update_changed_groups()?;
        let (signer, group) = (self.get_signer()?, self.get_joined_group(topic)?);
        if group.lacks_log_entries(&signer.contact.log) || self.lacks_member_revocation(&group)? {
            drop(group);
            self.rotate_key(topic, None)?;
        }
        Ok(())
    }

    /// Like [`Self::rotate_if_logs_are_missing`], also for the revocations of former members. An
    /// admin could otherwise get the event's key and pass it on with a grant of an outdated contact.
    pub fn rotate_before_membership_event(&mut self, topic: Topic) -> Result<(), Error> {
        self.rotate_if_logs_are_missing(topic)?;
        let group = self.get_joined_group(topic)?;
        let logs = self.list_revoking_logs(group.iter_granted_users())?;
        if logs.iter().any(|log| group.lacks_former_revocation(log)) {
            drop(group);
            self.rotate_key(topic, None)?;
        }
        Ok(())
    }

    /// Sends `recipient` those of the keys `key_ids` that it may have.
    pub fn share_keys(
        &mut self,
        group: &Group,
        recipient: Author,
        key_ids: &[EventId],
    ) -> Result<(), Error> {
        let mut secrets = std::collections::HashMap::new();
        for &key_id in key_ids {
            secrets.insert(key_id, self.find_secret(key_id)?);
        }
        // A revocation that is known only from another group already ends the right to keys.
        let known_log = match self.get_signer()?.contact {
            own if own.log.user_id() == recipient.user => Some(own.log.clone()),
            _ => self.find_revoking_log(recipient.user)?,
        };
        if known_log.is_some_and(|log| !group.is_live_with_log(recipient, &log)) {
            return Ok(());
        }
        let shares =
            group.share_keys(recipient, key_ids, |key_id| secrets.remove(&key_id).flatten());
        let Some((recipient_keys, notices)) = shares else { return Ok(()) };
        notices.iter().try_for_each(|notice| self.send_notice(&recipient_keys, notice))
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

    fn submit_notice(&mut self, envelope: &Envelope) -> Result<(), Error> {
        self.queue_own_upload(envelope, None)?;
        if let Some(candidate) = self.offer(envelope, Source::Local)?
            && let Some(ready) = self.gate.check(candidate, [])?
        {
            self.gate.settle(ready, &codec::encode(&Annotation::Notice))?;
        }
        Ok(())
    }

    /// Returns true if another member's log revokes a device, and has entries that `group` lacks.
    pub fn lacks_member_revocation(&mut self, group: &Group) -> Result<bool, Error> {
        if self.memory.groups_with_current_logs.contains(&group.id()) {
            return Ok(false);
        }
        let members = group.get_current_view().members.iter().map(|member| member.user);
        if self.list_revoking_logs(members)?.iter().any(|log| group.lacks_log_entries(log)) {
            return Ok(true);
        }
        self.memory.groups_with_current_logs.insert(group.id());
        Ok(false)
    }

    /// Lists the logs of `users` that revoke a device, except the own user's.
    fn list_revoking_logs(
        &self,
        users: impl Iterator<Item = UserId>,
    ) -> Result<Vec<UserLog>, Error> {
        let own_user = self.get_signer()?.contact.log.user_id();
        let others = users.filter(|&user| user != own_user);
        others.filter_map(|user| self.find_revoking_log(user).transpose()).collect()
    }
}
