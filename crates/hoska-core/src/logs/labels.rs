//! Stores, merges and sends the labels of the user's devices. See `identity/device_labels.rs`.

use hoska_base::Error;
use hoska_base::model::DeviceId;
use hoska_group::{DeviceLabel, Notice};

use crate::notices;
use crate::transaction::Transaction;

/// Records the link date of a new store's device, if it is created with a user.
pub fn insert_own_label(
    connection: &rusqlite::Connection,
    device: DeviceId,
    linked_at_seconds: Option<u64>,
) -> rusqlite::Result<()> {
    let insert = "INSERT INTO device_labels SELECT ?1, '', 0, ?2 WHERE ?2 IS NOT NULL";
    connection.execute(insert, (device.0, linked_at_seconds)).map(drop)
}

/// Records that `device` was linked now, and tells the siblings.
pub fn record_link_date(transaction: &mut Transaction, device: DeviceId) -> Result<(), Error> {
    let linked_at_seconds = Some(transaction.environment.get_unix_seconds());
    merge_label(transaction, DeviceLabel { linked_at_seconds, ..DeviceLabel::new(device) })?;
    share_labels(transaction, |_| true)
}

/// Sends the labels, if there are any, to the live siblings that `is_recipient` selects.
pub fn share_labels(
    transaction: &mut Transaction,
    is_recipient: impl Fn(DeviceId) -> bool,
) -> Result<(), Error> {
    let own_id = transaction.profile.get_device_id();
    let Some(contact) = transaction.profile.clone_contact().filter(|own| own.log.is_live(own_id))
    else {
        return Ok(());
    };
    let labels = transaction.gate.query_all("SELECT * FROM device_labels", [], read_label)?;
    if labels.is_empty() {
        return Ok(());
    }
    let notice = Notice::DeviceLabels { log: contact.log.clone(), labels };
    let siblings = contact.log.iter_live_devices().filter(|device| device.id != own_id);
    siblings
        .filter(|device| is_recipient(device.id))
        .try_for_each(|device| notices::send_notice(transaction, &device.keys, &notice))
}

pub fn merge_label(transaction: &Transaction, other: DeviceLabel) -> Result<(), Error> {
    let stored = get_label(transaction, other.device)?;
    let (name_revision, name) =
        (stored.name_revision, stored.name).max((other.name_revision, other.name));
    let dates = stored.linked_at_seconds.into_iter().chain(other.linked_at_seconds);
    let (device, linked_at_seconds) = (other.device, dates.min());
    store_label(transaction, &DeviceLabel { device, name, name_revision, linked_at_seconds })
}

pub fn get_label(transaction: &Transaction, device: DeviceId) -> Result<DeviceLabel, Error> {
    let query = "SELECT * FROM device_labels WHERE device = ?";
    let label = transaction.gate.query_optional(query, [device.0], read_label)?;
    Ok(label.unwrap_or_else(|| DeviceLabel::new(device)))
}

pub fn store_label(transaction: &Transaction, label: &DeviceLabel) -> Result<(), Error> {
    transaction.gate.execute(
        "REPLACE INTO device_labels VALUES (?, ?, ?, ?)",
        (label.device.0, &label.name, label.name_revision, label.linked_at_seconds),
    )?;
    Ok(())
}

fn read_label(row: &rusqlite::Row<'_>) -> rusqlite::Result<DeviceLabel> {
    let (device, name, name_revision, linked_at_seconds) = row.try_into()?;
    Ok(DeviceLabel { device: DeviceId(device), name, name_revision, linked_at_seconds })
}
