//! Records a user's log from any source, and reacts if it excludes devices of the own user.

use hoska_base::Error;
use hoska_base::model::DeviceId;
use hoska_group::{LinkedDevice, Notice, UserLog};
use hoska_store::decode;
use hoska_wire::{Topic, codec};

use crate::notices;
use crate::rows::query_decoded;
use crate::transaction::Transaction;

/// Like [`record_log`], for a log that groups carry anyway unless it excludes a device.
pub fn record_revocations(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    if log.has_exclusions() || transaction.user_logs.find_revoking_log(log.user_id())?.is_some() {
        record_log(transaction, log)?;
    }
    Ok(())
}

/// Stores `log`, whose signatures must be verified, so that this device takes it to every group.
pub fn record_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    let user = log.user_id();
    record_excluding_log(transaction, log)?;
    if let Some(own) = transaction.profile.find_contact().filter(|own| own.log.user_id() == user) {
        // The stored union would not keep the devices of a generation that a reset discards.
        let (mut merged, devices) = (own.log.clone(), log.iter_live_devices().copied());
        if merged.merge(log).is_ok() && merged.is_live(transaction.profile.get_device_id()) {
            notify_excluded_siblings(transaction, &merged, &Vec::from_iter(devices))?;
        }
    }
    transaction.user_logs.store_log(transaction.profile.find_contact(), log)
}

/// Sends `log` once to each of `devices` that it excludes. The excluding device may not have known
/// one that a lost phone has linked, which would otherwise go on sending.
pub fn notify_excluded_siblings(
    transaction: &mut Transaction,
    log: &UserLog,
    devices: &[LinkedDevice],
) -> Result<(), Error> {
    for device in devices {
        if !log.is_live(device.id) && record_notified_sibling(transaction, device.id)? {
            notices::send_notice(transaction, &device.keys, &Notice::UserLog(log.clone()))?;
        }
    }
    Ok(())
}

/// Returns false if `device` has been sent a log that excludes it.
pub(super) fn record_notified_sibling(
    transaction: &Transaction,
    device: DeviceId,
) -> Result<bool, Error> {
    let insert = "INSERT OR IGNORE INTO notified_siblings VALUES (?)";
    Ok(transaction.gate.execute(insert, [device.0])? > 0)
}

/// Keeps the verified `log` if it is the own user's and may exclude this device. It can arrive
/// after the reset that supersedes it.
pub fn record_excluding_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    let Some(own) = transaction.profile.get_author().filter(|own| own.user == log.user_id()) else {
        return Ok(());
    };
    if !log.has_exclusions() || log.is_live(own.device) {
        return Ok(());
    }
    let generation = log.generation().to_be_bytes();
    let query = "SELECT log FROM excluding_logs WHERE generation = ?";
    let merged = match query_decoded::<UserLog>(&transaction.gate, query, [generation])? {
        Some(mut known) => match known.merge(log) {
            Ok(true) => known,
            Err(_) if known.iter_revoked_devices().all(|id| id != own.device) => log.clone(),
            _ => return Ok(()),
        },
        None => log.clone(),
    };
    let replace = "REPLACE INTO excluding_logs VALUES (?, ?)";
    transaction.gate.execute(replace, (generation, codec::encode(&merged)))?;
    transaction.changed_groups.extend(transaction.groups.list_live_groups()?);
    Ok(())
}

/// Evaluates the standing in `topic` again after a key that [`crate::standing::reactivation::has_stale_view`] may count.
pub fn recheck_reactivation(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if transaction.gate.has_row("SELECT 1 FROM excluding_logs", [])? {
        transaction.changed_groups.insert(topic);
    }
    Ok(())
}

/// Lists the logs that [`record_excluding_log`] has kept.
pub fn list_excluding_logs(transaction: &Transaction) -> Result<Vec<UserLog>, Error> {
    let query = "SELECT log FROM excluding_logs";
    let rows: Vec<Vec<u8>> = transaction.gate.query_all(query, [], |row| row.get(0))?;
    rows.iter().map(|bytes| decode(bytes)).collect()
}
