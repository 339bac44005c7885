//! Linking and revoking the user's devices.

use hoska_group::{Author, LinkRequest, LogError, LogSigner, Notice, RevocationInbox, UserLog};

use crate::Error;
use crate::engine::Engine;
use crate::engine::transaction::Transaction;
use crate::model::DeviceId;

impl Engine {
    /// Links the device that made `link_request`, admits it to every group and sends it the keyring.
    pub fn link_device(&mut self, link_request: &str) -> Result<DeviceId, Error> {
        let LinkRequest { keys, token } =
            link_request.parse().map_err(|error| Error::from_argument("link_request", error))?;
        let device_id = keys.derive_id();
        self.transact(|transaction| {
            let signer = transaction.get_signer()?;
            let mut log = signer.contact.log.clone();
            if log.is_live(device_id) {
                return Ok(device_id);
            }
            log.link_device(LogSigner::Device(&signer.secrets), keys).map_err(convert_log_error)?;
            transaction.publish_log(log)?;
            let contact = (*transaction.get_signer()?.contact).clone();
            transaction.send_notice(&keys, &Notice::Link { token, contact })?;
            transaction.record_link_date(device_id)?;
            Ok(device_id)
        })
    }

    /// Revokes a sibling and rotates in every group. Revoking it again changes nothing.
    ///
    /// The sibling's grants that this device has not applied become void, and such messages are
    /// marked `after_removal`. [`crate::Device::revoke_device`] therefore catches up first.
    pub fn revoke_device(&mut self, device_id: DeviceId) -> Result<(), Error> {
        self.transact(|transaction| {
            let signer = transaction.get_signer()?;
            let mut log = signer.contact.log.clone();
            match log.find_device(device_id) {
                None => return Err(Error::from_unknown_id("device", device_id)),
                Some(device) if device.is_revoked => return Ok(()),
                Some(_) => {}
            }
            let target = Author { user: log.user_id(), device: device_id };
            let mut cutoffs = Vec::new();
            for (topic, _) in transaction.list_standings()? {
                let last_seen = transaction.list_last_seen(topic, |author| *author == target)?;
                cutoffs.push(transaction.get_joined_group(topic)?.build_cutoff(target, last_seen));
            }
            log.revoke_device(LogSigner::Device(&signer.secrets), device_id, cutoffs)
                .map_err(convert_log_error)?;
            transaction.publish_revocations(&log)?;
            transaction.publish_log(log)
        })
    }
}

impl Transaction<'_> {
    /// Sends the user's log to its revocation inbox, where admins with an older contact find it.
    pub fn publish_revocations(&mut self, log: &UserLog) -> Result<(), Error> {
        self.send_notice(&RevocationInbox::new(log).public_keys(), &Notice::UserLog(log.clone()))
    }

    /// Stores the user's new log, and takes it to every group and to every sibling that was live
    /// before. A revoked one then stops accepting sends that nobody would see.
    fn publish_log(&mut self, log: UserLog) -> Result<(), Error> {
        let previous = self.get_signer()?.contact;
        self.store_own_log(log.clone())?;
        for topic in self.list_live_groups()? {
            if !self.delegate_log_delivery(topic)? {
                self.rotate_if_logs_are_missing(topic)?;
            }
        }
        let notice = Notice::UserLog(log);
        // This device's own copy keeps a restore from an older backup from undoing a revocation.
        for device in previous.log.iter_live_devices() {
            self.send_notice(&device.keys, &notice)?;
        }
        Ok(())
    }
}

fn convert_log_error(error: LogError) -> Error {
    Error::NotPermitted(error.to_string())
}
