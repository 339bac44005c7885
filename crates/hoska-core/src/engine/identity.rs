//! The calls that link, name, revoke and reset the user's devices.

use hoska_base::Error;
use hoska_base::model::{DeviceId, LinkedDevice};
use hoska_group::{DeviceLabel, RevocationInbox, UserLog};
use hoska_sync::Precondition;

use crate::arguments::parse_recovery_key;
use crate::engine::Engine;
use crate::identity::device_labels::check_device_name;
use crate::identity::devices::parse_link_request;
use crate::identity::{device_labels, devices, resets};
use crate::logs::labels;
use crate::notices;

impl Engine {
    /// Lists the user's devices, revoked ones included.
    pub fn list_devices(&mut self) -> Result<Vec<LinkedDevice>, Error> {
        self.transact(device_labels::list_devices)
    }

    /// Names one of the user's devices, and tells the siblings. A device can name itself before it
    /// is linked. A blank `name` removes the name.
    pub fn rename_device(&mut self, device_id: DeviceId, name: &str) -> Result<(), Error> {
        check_device_name(name)?;
        self.transact(|transaction| {
            let contact = transaction.profile.find_contact();
            let own_id = transaction.profile.get_device_id();
            if device_id != own_id
                && contact.and_then(|own| own.log.find_device(device_id)).is_none()
            {
                return Err(Error::from_unknown_id("device", device_id));
            }
            // A device that only exceeds the limit of live devices can name itself.
            let own_entry = contact.and_then(|own| own.log.find_device(own_id));
            let may_name_itself = own_entry.is_some_and(|device| !device.is_revoked);
            if transaction.profile.is_revoked() && !(device_id == own_id && may_name_itself) {
                return Err(Error::from_revocation());
            }
            let mut label = labels::get_label(transaction, device_id)?;
            label.name = name.trim().to_owned();
            label.name_revision = label.name_revision.saturating_add(1);
            labels::store_label(transaction, &label)?;
            labels::share_labels(transaction, |_| true)
        })
    }

    /// Like [`Self::link_device`], and gives the new device `name` if there is one.
    pub fn link_named_device(
        &mut self,
        link_request: &str,
        name: Option<&str>,
    ) -> Result<DeviceId, Error> {
        name.map(check_device_name).transpose()?;
        let device_id = self.link_device(link_request)?;
        if let Some(name) = name {
            // The new device may have named itself once, and the user's later choice must win.
            self.transact(|transaction| {
                labels::merge_label(
                    transaction,
                    DeviceLabel { name_revision: 1, ..DeviceLabel::new(device_id) },
                )
            })?;
            self.rename_device(device_id, name)?;
        }
        Ok(device_id)
    }

    /// Links the device that made `link_request`, admits it to every group and sends it the keyring.
    /// Each group waits for a sync or an export, so a link that is revoked before then reveals none.
    pub fn link_device(&mut self, link_request: &str) -> Result<DeviceId, Error> {
        let request = parse_link_request(link_request)?;
        self.transact(|transaction| devices::link_device(transaction, request))
    }

    /// Returns the lookup that shows [`Self::link_device`] whether another user has used `link_request`.
    pub fn prepare_link(&mut self, link_request: &str) -> Result<Precondition, Error> {
        let request = parse_link_request(link_request)?;
        let claim =
            request.derive_claim(self.transact(|transaction| transaction.profile.get_user_id())?);
        Ok(Precondition::Lookups(vec![RevocationInbox::new(&claim)]))
    }

    /// Publishes what the lookup of [`Self::prepare_link`] finds.
    pub fn claim_link_request(&mut self, link_request: &str) -> Result<(), Error> {
        let request = parse_link_request(link_request)?;
        self.transact(|transaction| {
            notices::publish_revocations(
                transaction,
                &request.derive_claim(transaction.profile.get_user_id()?),
            )
        })
    }

    /// Revokes a sibling. Revoking it again changes nothing.
    ///
    /// From now on this device seals nothing that the sibling can read. Each group gets the
    /// revocation when it is synced or exported, so that the sibling's saved events stand.
    pub fn revoke_device(&mut self, device_id: DeviceId) -> Result<(), Error> {
        self.transact(|transaction| devices::revoke_device(transaction, device_id))
    }

    /// Returns the lookup of the resets that a recovery with `recovery_key` must follow.
    pub fn prepare_recovery(&self, recovery_key: &str) -> Result<Precondition, Error> {
        let keys = self.memory.profile.get_secrets().public_keys();
        let log = UserLog::create(&parse_recovery_key(recovery_key)?, keys);
        Ok(Precondition::Lookups(vec![RevocationInbox::new(&log)]))
    }

    /// Returns what lookups have found of the log of the user that owns `recovery_key`.
    pub fn find_user_log(&mut self, recovery_key: &str) -> Result<Option<UserLog>, Error> {
        let user = parse_recovery_key(recovery_key)?.user_id();
        self.transact(|transaction| transaction.user_logs.find_revoking_log(user))
    }

    /// Excludes every device of the user but this one and `kept`, whatever a stolen device has done
    /// or does. It also shrinks the user's contact to those devices.
    ///
    /// It must outrank every earlier use of the recovery key, so the device stores that key until it
    /// has looked up the user's logs, and repeats the reset if necessary. A store that was restored
    /// from a backup refuses, because the lost device has the same keys.
    pub fn reset_devices(&mut self, recovery_key: &str, kept: &[DeviceId]) -> Result<(), Error> {
        let recovery_key = parse_recovery_key(recovery_key)?;
        self.transact(|transaction| resets::reset_devices(transaction, recovery_key, kept))
    }
}
