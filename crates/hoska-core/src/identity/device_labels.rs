//! The names and link dates of the user's devices. They travel only in notices between siblings.
//!
//! Each notice has every label. Labels merge by the highest name revision and the earliest date, so
//! siblings agree whatever the arrival order.

use hoska_group::{DeviceKeys, DeviceLabel, MAX_NAME_LENGTH, Notice, UserLog};

use crate::transaction::Transaction;
use crate::{Engine, check_length};
use hoska_base::Error;
use hoska_base::model::{DeviceId, LinkedDevice};

impl Engine {
    /// Lists the user's devices, revoked ones included.
    pub fn list_devices(&mut self) -> Result<Vec<LinkedDevice>, Error> {
        self.transact(|transaction| {
            let contact = transaction.get_signer()?.contact;
            let devices = contact.log.devices().iter().map(|device| {
                let DeviceLabel { name, linked_at_seconds, .. } =
                    transaction.get_label(device.id)?;
                Ok(LinkedDevice {
                    device_id: device.id,
                    is_live: contact.log.is_live(device.id),
                    name: Some(name).filter(|name| !name.is_empty()),
                    linked_at_ms: linked_at_seconds.map(|seconds| seconds.saturating_mul(1000)),
                })
            });
            devices.collect()
        })
    }

    /// Names one of the user's devices, and tells the siblings. A device can name itself before it
    /// is linked. A blank `name` removes the name.
    pub fn rename_device(&mut self, device_id: DeviceId, name: &str) -> Result<(), Error> {
        check_device_name(name)?;
        self.transact(|transaction| {
            let contact = transaction.memory.contact.as_deref();
            let own_id = transaction.memory.secrets.id();
            if device_id != own_id
                && contact.and_then(|own| own.log.find_device(device_id)).is_none()
            {
                return Err(Error::from_unknown_id("device", device_id));
            }
            // A device that only exceeds the limit of live devices can name itself.
            let own_entry = contact.and_then(|own| own.log.find_device(own_id));
            let may_name_itself = own_entry.is_some_and(|device| !device.is_revoked);
            if transaction.memory.is_revoked() && !(device_id == own_id && may_name_itself) {
                return Err(Error::from_revocation());
            }
            let mut label = transaction.get_label(device_id)?;
            label.name = name.trim().to_owned();
            label.name_revision = label.name_revision.saturating_add(1);
            transaction.store_label(&label)?;
            transaction.share_labels(|_| true)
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
                transaction
                    .merge_label(DeviceLabel { name_revision: 1, ..DeviceLabel::new(device_id) })
            })?;
            self.rename_device(device_id, name)?;
        }
        Ok(device_id)
    }
}

/// Records the link date of a new store's device, if it is created with a user.
pub fn insert_own_label(
    connection: &rusqlite::Connection,
    device: DeviceId,
    linked_at_seconds: Option<u64>,
) -> rusqlite::Result<()> {
    let insert = "INSERT INTO device_labels SELECT ?1, '', 0, ?2 WHERE ?2 IS NOT NULL";
    connection.execute(insert, (device.0, linked_at_seconds)).map(drop)
}

fn check_device_name(name: &str) -> Result<(), Error> {
    check_length("name", name.trim().len(), MAX_NAME_LENGTH)
}

impl Transaction<'_> {
    /// Records that `device` was linked now, and tells the siblings.
    pub fn record_link_date(&mut self, device: DeviceId) -> Result<(), Error> {
        let linked_at_seconds = Some(self.memory.environment.get_unix_seconds());
        self.merge_label(DeviceLabel { linked_at_seconds, ..DeviceLabel::new(device) })?;
        self.share_labels(|_| true)
    }

    /// Sends the labels, if there are any, to the live siblings that `is_recipient` selects.
    pub fn share_labels(&mut self, is_recipient: impl Fn(DeviceId) -> bool) -> Result<(), Error> {
        let own_id = self.memory.secrets.id();
        let Some(contact) = self.memory.contact.clone().filter(|own| own.log.is_live(own_id))
        else {
            return Ok(());
        };
        let labels = self.gate.query_all("SELECT * FROM device_labels", [], read_label)?;
        if labels.is_empty() {
            return Ok(());
        }
        let notice = Notice::DeviceLabels { log: contact.log.clone(), labels };
        let siblings = contact.log.iter_live_devices().filter(|device| device.id != own_id);
        siblings
            .filter(|device| is_recipient(device.id))
            .try_for_each(|device| self.send_notice(&device.keys, &notice))
    }

    /// Merges the labels of a notice if `sender` is a live sibling. `log` proves that even if the
    /// notice overtakes the one that announces the sender's link.
    pub fn receive_labels(
        &mut self,
        sender: DeviceKeys,
        log: &UserLog,
        labels: Vec<DeviceLabel>,
    ) -> Result<(), Error> {
        self.merge_own_log(log)?;
        let contact = self.get_signer()?.contact;
        if !contact.log.iter_live_devices().any(|device| device.keys == sender) {
            return Ok(());
        }
        let is_valid = |label: &DeviceLabel| {
            contact.log.find_device(label.device).is_some()
                && label.name.len() <= MAX_NAME_LENGTH
                && label.linked_at_seconds.is_none_or(|seconds| i64::try_from(seconds).is_ok())
        };
        labels.into_iter().filter(is_valid).try_for_each(|label| self.merge_label(label))
    }

    fn merge_label(&self, other: DeviceLabel) -> Result<(), Error> {
        let stored = self.get_label(other.device)?;
        let (name_revision, name) =
            (stored.name_revision, stored.name).max((other.name_revision, other.name));
        let dates = stored.linked_at_seconds.into_iter().chain(other.linked_at_seconds);
        let (device, linked_at_seconds) = (other.device, dates.min());
        self.store_label(&DeviceLabel { device, name, name_revision, linked_at_seconds })
    }

    pub(crate) fn get_label(&self, device: DeviceId) -> Result<DeviceLabel, Error> {
        let query = "SELECT * FROM device_labels WHERE device = ?";
        let label = self.gate.query_optional(query, [device.0], read_label)?;
        Ok(label.unwrap_or_else(|| DeviceLabel::new(device)))
    }

    fn store_label(&self, label: &DeviceLabel) -> Result<(), Error> {
        self.gate.execute(
            "REPLACE INTO device_labels VALUES (?, ?, ?, ?)",
            (label.device.0, &label.name, label.name_revision, label.linked_at_seconds),
        )?;
        Ok(())
    }
}

fn read_label(row: &rusqlite::Row<'_>) -> rusqlite::Result<DeviceLabel> {
    let (device, name, name_revision, linked_at_seconds) = row.try_into()?;
    Ok(DeviceLabel { device: DeviceId(device), name, name_revision, linked_at_seconds })
}
