//! Linking and revoking the user's devices.

use hoska_group::{
    DeviceKeys, LinkRequest, LinkedDevice, LogError, LogSigner, Notice, RecoveryInbox,
    RevocationInbox, UserLog,
};

use crate::Engine;
use crate::sealing::permit::{Subject, Timing};
use crate::transaction::Transaction;
use hoska_base::Error;
use hoska_base::model::DeviceId;
use hoska_sync::Precondition;

impl Engine {
    /// Links the device that made `link_request`, admits it to every group and sends it the keyring.
    /// Each group waits for a sync or an export, so a link that is revoked before then reveals none.
    pub fn link_device(&mut self, link_request: &str) -> Result<DeviceId, Error> {
        let request @ LinkRequest { keys, token, user } = parse_link_request(link_request)?;
        let device_id = keys.derive_id();
        self.transact(|transaction| {
            let signer = transaction.get_signer()?;
            let mut log = signer.contact.log.clone();
            if log.is_live(device_id) {
                return Ok(device_id);
            }
            if let Some(user) = user.filter(|&user| user != log.user_id()) {
                return Err(Error::NotPermitted(format!(
                    "link_request is for user {user}, and this device belongs to another"
                )));
            }
            transaction.check_device_is_unused(device_id)?;
            transaction.check_request_is_unclaimed(&request)?;
            log.link_device(LogSigner::Device(&signer.secrets), keys).map_err(convert_log_error)?;
            transaction.publish_revocations(&log)?;
            transaction.publish_log(log)?;
            let contact = (*transaction.get_signer()?.contact).clone();
            transaction.send_link_notice(&keys, &Notice::Link { token, contact })?;
            for topic in transaction.groups.list_live_groups()? {
                if transaction.delegate_log_delivery(topic)? {
                    continue;
                }
                if transaction
                    .find_sealing_blocker(topic, Subject::Change, Timing::AfterSync)?
                    .is_ok()
                {
                    transaction.rotate_if_logs_are_missing(topic)?;
                } else {
                    transaction.groups.require_rotation(topic)?;
                    transaction.queue_keyring(topic, device_id)?;
                    transaction.update_invitee_inboxes(topic)?;
                }
            }
            transaction.record_link_date(device_id)?;
            transaction.share_dismissals(&keys)?;
            Ok(device_id)
        })
    }

    /// Returns the lookup that shows [`Self::link_device`] whether another user has used `link_request`.
    pub fn prepare_link(&mut self, link_request: &str) -> Result<Precondition, Error> {
        let request = parse_link_request(link_request)?;
        let claim = request.derive_claim(self.transact(|transaction| transaction.get_user_id())?);
        Ok(Precondition::Lookups(vec![RevocationInbox::new(&claim)]))
    }

    /// Publishes what the lookup of [`Self::prepare_link`] finds.
    pub fn claim_link_request(&mut self, link_request: &str) -> Result<(), Error> {
        let request = parse_link_request(link_request)?;
        self.transact(|transaction| {
            transaction.publish_revocations(&request.derive_claim(transaction.get_user_id()?))
        })
    }

    /// Revokes a sibling. Revoking it again changes nothing.
    ///
    /// From now on this device seals nothing that the sibling can read. Each group gets the
    /// revocation when it is synced or exported, so that the sibling's saved events stand.
    pub fn revoke_device(&mut self, device_id: DeviceId) -> Result<(), Error> {
        self.transact(|transaction| transaction.revoke_device(device_id))
    }
}

impl Transaction<'_> {
    fn revoke_device(&mut self, device_id: DeviceId) -> Result<(), Error> {
        let signer = self.get_signer()?;
        let mut log = signer.contact.log.clone();
        match log.find_device(device_id) {
            None => return Err(Error::from_unknown_id("device", device_id)),
            Some(device) if device.is_revoked => return Ok(()),
            Some(_) => {}
        }
        log.revoke_device(LogSigner::Device(&signer.secrets), device_id)
            .map_err(convert_log_error)?;
        self.track_revocation(device_id)?;
        self.publish_exclusion(log)
    }

    /// Handles a link of this device, which has a user already. Another user cannot know that.
    pub fn receive_further_link(
        &mut self,
        linker: &DeviceKeys,
        log: &UserLog,
    ) -> Result<(), Error> {
        match log.user_id() == self.get_user_id()? {
            true => self.merge_own_log(log),
            false => self.send_notice(linker, &Notice::LinkRefusal),
        }
    }

    /// Revokes `sender` if it is a live sibling, so that it gets no further key of this user.
    pub fn receive_link_refusal(&mut self, sender: DeviceId) -> Result<(), Error> {
        if !self.memory.contact.as_ref().is_some_and(|own| own.log.is_live(sender)) {
            return Ok(());
        }
        match self.revoke_device(sender) {
            // This device is not live, or the log is full.
            Err(error) if error.is_refused_by_rules() => Ok(()),
            result => result,
        }
    }

    /// Fails if a group has `device` as another user's. It would stay with that user, and get the keys
    /// of this one.
    fn check_device_is_unused(&mut self, device: DeviceId) -> Result<(), Error> {
        let own_user = self.get_user_id()?;
        for (topic, _) in self.groups.list_epoch_ranges()? {
            let Some(group) = self.groups.find_group(topic)? else { continue };
            let has_device =
                |user| group.list_linked_devices(user).iter().any(|it| it.id == device);
            if let Some(user) =
                group.iter_granted_users().find(|&user| user != own_user && has_device(user))
            {
                return Err(Error::NotPermitted(format!(
                    "device {device} of link_request already belongs to user {user}"
                )));
            }
        }
        Ok(())
    }

    /// Fails if a lookup has found another user's claim to `request`.
    fn check_request_is_unclaimed(&self, request: &LinkRequest) -> Result<(), Error> {
        let claim = request.derive_claim(self.get_user_id()?);
        match self.user_logs.find_revoking_log(claim.user_id())? {
            Some(claims) if claim.lacks_entries_of(&claims) => Err(Error::NotPermitted(format!(
                "device {} of link_request already belongs to another user",
                request.keys.derive_id()
            ))),
            _ => Ok(()),
        }
    }

    /// Sends the user's log to its revocation inbox, where admins with an older contact find it.
    pub fn publish_revocations(&mut self, log: &UserLog) -> Result<(), Error> {
        let notice = Notice::UserLog(log.with_sibling_key(&self.memory.secrets));
        self.send_notice(&RevocationInbox::new(log).public_keys(), &notice)
    }

    /// Publishes the log of a migrated store at its first sync. Release 0.1.0 published no link and no
    /// sibling key, so a grant of one of its contacts could reach only the devices in that contact.
    pub(crate) fn publish_migrated_log(&mut self) -> Result<(), Error> {
        if self.memory.is_synced(self.memory.get_inbox())
            && self.gate.execute("DELETE FROM unpublished_log", [])? > 0
            && let Some(contact) = self.memory.contact.clone().filter(|_| !self.memory.is_revoked())
        {
            self.publish_revocations(&contact.log)?;
        }
        Ok(())
    }

    /// Sends `log` once to each of `devices` that it excludes. The excluding device may not have known
    /// one that a lost phone has linked, which would otherwise go on sending.
    pub fn notify_excluded_siblings(
        &mut self,
        log: &UserLog,
        devices: &[LinkedDevice],
    ) -> Result<(), Error> {
        for device in devices {
            let insert = "INSERT OR IGNORE INTO notified_siblings VALUES (?)";
            if !log.is_live(device.id) && self.gate.execute(insert, [device.id.0])? > 0 {
                self.send_notice(&device.keys, &Notice::UserLog(log.clone()))?;
            }
        }
        Ok(())
    }

    pub(crate) fn publish_exclusion(&mut self, log: UserLog) -> Result<(), Error> {
        self.publish_revocations(&log)?;
        self.publish_log(log)?;
        self.gate.execute("INSERT OR IGNORE INTO undelivered_exclusions VALUES (1)", [])?;
        self.memory.may_have_undelivered_exclusions = true;
        self.load_invitee_inboxes()?;
        // A reset can reactivate this device, and a group that it has not entered needs the log
        // too.
        let standings = self.groups.list_epoch_ranges()?.into_iter();
        let other_groups = standings.filter(|(_, standing)| standing.last_epoch.is_some());
        self.changed_groups.extend(other_groups.map(|(topic, _)| topic));
        self.update_changed_groups()?;
        for topic in self.groups.list_live_groups()? {
            self.groups.require_rotation(topic)?;
            self.record_exclusion_time(topic, self.get_user_id()?)?;
            self.start_local_review(topic)?;
        }
        Ok(())
    }

    /// Stops counting this device's revocations and resets as unsaved, once it has read everything that
    /// can name a group of its user, and has queued the uploads for each.
    pub fn finish_exclusion_delivery(&mut self) -> Result<(), Error> {
        if !self.gate.has_row("SELECT 1 FROM undelivered_exclusions", [])? {
            return Ok(());
        }
        let mut topics = self.invitations.list_topics()?;
        topics.push(self.memory.get_inbox());
        topics.extend(self.find_subscribed_sibling_inbox()?);
        topics.extend(self.memory.recovery_inbox.as_ref().map(RecoveryInbox::topic));
        if self.gate.get_counts().pending > 0
            || !topics.iter().all(|topic| self.memory.synced_topics.contains(topic))
        {
            return Ok(());
        }
        for topic in self.groups.list_topics(|row| row.needs_rotation && row.is_live())? {
            if self
                .groups
                .get_joined_group(topic)?
                .lacks_log_entries(&self.get_signer()?.contact.log)
            {
                return Ok(());
            }
        }
        Ok(self.gate.execute("DELETE FROM undelivered_exclusions", []).map(drop)?)
    }

    /// Stores the user's new log, and sends it to every sibling that was live before or that a reset
    /// keeps. A revoked one then stops accepting sends that nobody would see.
    fn publish_log(&mut self, log: UserLog) -> Result<(), Error> {
        let previous = self.get_signer()?.contact;
        self.store_own_log(log.clone())?;
        self.update_reset_log(&log)?;
        let reactivated = log
            .iter_live_devices()
            .filter(|device| previous.log.iter_revoked_devices().any(|id| id == device.id));
        let notice = Notice::UserLog(log.clone());
        // This device's own copy keeps a restore from an older backup from undoing a revocation.
        for device in previous.log.iter_live_devices().chain(reactivated) {
            self.send_notice(&device.keys, &notice)?;
            if !log.is_live(device.id) {
                self.gate
                    .execute("INSERT OR IGNORE INTO notified_siblings VALUES (?)", [device.id.0])?;
            }
        }
        Ok(())
    }
}

fn parse_link_request(text: &str) -> Result<LinkRequest, Error> {
    text.parse().map_err(|error| Error::from_argument("link_request", error))
}

fn convert_log_error(error: LogError) -> Error {
    Error::NotPermitted(error.to_string())
}
