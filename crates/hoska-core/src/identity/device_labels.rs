//! The names and link dates of the user's devices. They travel only in notices between siblings.
//!
//! Each notice has every label. Labels merge by the highest name revision and the earliest date, so
//! siblings agree whatever the arrival order.

use hoska_base::Error;
use hoska_base::model::LinkedDevice;
use hoska_group::{DeviceKeys, DeviceLabel, MAX_NAME_LENGTH, UserLog};

use crate::arguments::check_length;
use crate::logs::labels;
use crate::standing::updates;
use crate::transaction::Transaction;

/// See [`crate::Engine::list_devices`].
pub fn list_devices(transaction: &mut Transaction) -> Result<Vec<LinkedDevice>, Error> {
    let contact = transaction.profile.get_signer()?.contact;
    let devices = contact.log.devices().iter().map(|device| {
        let DeviceLabel { name, linked_at_seconds, .. } =
            labels::get_label(transaction, device.id)?;
        Ok(LinkedDevice {
            device_id: device.id,
            is_live: contact.log.is_live(device.id),
            name: Some(name).filter(|name| !name.is_empty()),
            linked_at_ms: linked_at_seconds.map(|seconds| seconds.saturating_mul(1000)),
        })
    });
    devices.collect()
}

pub fn check_device_name(name: &str) -> Result<(), Error> {
    check_length("name", name.trim().len(), MAX_NAME_LENGTH)
}

/// Merges the labels of a notice if `sender` is a live sibling. `log` proves that even if the
/// notice overtakes the one that announces the sender's link.
pub fn receive_labels(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    log: &UserLog,
    labels: Vec<DeviceLabel>,
) -> Result<(), Error> {
    updates::merge_own_log(transaction, log)?;
    let contact = transaction.profile.get_signer()?.contact;
    if !contact.log.iter_live_devices().any(|device| device.keys == sender) {
        return Ok(());
    }
    let is_valid = |label: &DeviceLabel| {
        contact.log.find_device(label.device).is_some()
            && label.name.len() <= MAX_NAME_LENGTH
            && label.linked_at_seconds.is_none_or(|seconds| i64::try_from(seconds).is_ok())
    };
    labels
        .into_iter()
        .filter(is_valid)
        .try_for_each(|label| labels::merge_label(transaction, label))
}
