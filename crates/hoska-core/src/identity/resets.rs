//! Resetting the user's devices, and repeating the exclusions that another generation discards.

use hoska_base::Error;
use hoska_group::{DeviceId, DeviceKeys, RecoveryKey, RevocationInbox, UserLog};
use hoska_sync::store::LookupOutcome;

use crate::copies;
use crate::identity::recovery;
use crate::logs::{known_logs, unchecked_exclusions};
use crate::standing::updates;
use crate::tasks::{binding, lookups};
use crate::transaction::Transaction;

const RESTORED_STORE: &str = "this store was restored from a backup, so a reset would keep every \
    other copy of it; start a new device with `hoska init --recover` and reset there";

const EXCLUDED_BY_RESET: &str = "a reset has excluded this device. If it was recovered or reset \
    after that, one of the clocks was wrong; while connected, recover again or reset here";

/// See [`crate::Engine::reset_devices`].
pub fn reset_devices(
    transaction: &mut Transaction,
    recovery_key: RecoveryKey,
    kept: &[DeviceId],
) -> Result<(), Error> {
    if copies::is_copied_store(transaction)? {
        return Err(Error::NotPermitted(RESTORED_STORE.into()));
    }
    let signer = transaction.profile.get_signer()?;
    let log = &signer.contact.log;
    let mut keys = vec![signer.secrets.public_keys()];
    for &id in kept {
        let device = log.find_device(id).ok_or_else(|| Error::from_unknown_id("device", id))?;
        keys.extend((!keys.contains(&device.keys)).then_some(device.keys));
        unchecked_exclusions::forget_revocation(transaction, id)?;
    }
    // Another reset may outrank this one and keep these devices.
    for device in log.iter_live_devices().filter(|device| !keys.contains(&device.keys)) {
        unchecked_exclusions::track_revocation(transaction, device.id)?;
    }
    transaction.gate.execute("DELETE FROM unexcluded_devices", [])?;
    publish_reset(transaction, &recovery_key, keys)?;
    track_reset(transaction, &recovery_key)?;
    // Some groups may have only the excluded devices.
    recovery::start_recovery(transaction, &recovery_key)
}

/// Records that another device may have the keys of this store.
pub fn record_restoration(transaction: &mut Transaction) -> Result<(), Error> {
    copies::record_copied_store(transaction)?;
    unchecked_exclusions::forget_reset(transaction)
}

/// Stores a `log` from a lookup. A sibling's exclusion binds this device at once. Its own waits
/// for the end of the lookup, which may repeat a reset.
pub fn record_found_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    known_logs::record_log(transaction, log)?;
    let Some(own) = transaction.profile.clone_contact() else { return Ok(()) };
    let mut merged = own.log.clone();
    if merged.merge(log) == Ok(true)
        && merged.is_live(transaction.profile.get_device_id())
        && merged.has_revocation_outside(Some(&own.log))
    {
        updates::merge_own_log(transaction, log)?;
    }
    Ok(())
}

/// Acts on what a lookup of the user's own logs has found.
pub fn finish_own_lookup(
    transaction: &mut Transaction,
    outcome: LookupOutcome,
) -> Result<(), Error> {
    check_reset(transaction, outcome)?;
    if let Some(known) =
        transaction.user_logs.find_revoking_log(transaction.profile.get_user_id()?)?
    {
        updates::merge_own_log(transaction, &known)?;
        updates::update_changed_groups(transaction)?;
    }
    if outcome == LookupOutcome::Complete {
        unchecked_exclusions::mark_revocations_checked(transaction)?;
    }
    Ok(())
}

/// Repeats the unchecked reset if the lookup of the user's logs has found a higher generation.
fn check_reset(transaction: &mut Transaction, outcome: LookupOutcome) -> Result<(), Error> {
    let Some(reset_log) = unchecked_exclusions::find_reset_log(transaction)? else { return Ok(()) };
    let own = transaction.profile.get_signer()?.contact.log.clone();
    let logs = Vec::from_iter(
        transaction.user_logs.find_revoking_log(own.user_id())?.into_iter().chain([own]),
    );
    let is_outranked =
        |log: &UserLog| log.compute_next_generation() > reset_log.compute_next_generation();
    // A reset or recovery that is not from the future may be the owner's response to this device's loss.
    let now = transaction.environment.get_unix_seconds();
    let generation = logs.iter().map(|log| log.compute_next_generation() - 1).max().unwrap_or(0);
    let is_superseded = generation > reset_log.generation() && generation <= now;
    if logs.iter().any(is_outranked) && !is_superseded {
        let recovery_key = unchecked_exclusions::get_reset_key(transaction)?;
        let keys = reset_log.iter_live_devices().map(|device| device.keys).collect();
        publish_reset(transaction, &recovery_key, keys)?;
    } else if is_superseded {
        let devices = logs.iter().flat_map(UserLog::iter_live_devices);
        for device in devices.filter(|device| !reset_log.is_live(device.id)) {
            let insert = "INSERT OR IGNORE INTO unexcluded_devices VALUES (?)";
            transaction.gate.execute(insert, [device.id.0])?;
        }
    }
    if outcome == LookupOutcome::Complete {
        unchecked_exclusions::forget_reset(transaction)
    } else {
        Ok(())
    }
}

/// Describes a result that a wrong clock may have caused. Only the user knows the true order.
pub fn describe_reset_conflict(transaction: &Transaction) -> Result<Option<String>, Error> {
    let Some(log) = transaction.profile.find_contact().map(|own| &own.log) else { return Ok(None) };
    if log.generation() > 0 && log.find_device(transaction.profile.get_device_id()).is_none() {
        return Ok(Some(EXCLUDED_BY_RESET.to_owned()));
    }
    let query = "SELECT device FROM unexcluded_devices";
    let ids = transaction.gate.query_all(query, [], |row| row.get(0).map(DeviceId))?.into_iter();
    let ids = Vec::from_iter(ids.filter(|&id| log.is_live(id)).map(|id| id.to_string()));
    Ok((!ids.is_empty()).then(|| {
        format!(
            "the reset on this device has NOT excluded {}, because another reset or a recovery \
             has a later time, possibly from a wrong clock; check the devices and reset again",
            ids.join(", ")
        )
    }))
}

fn publish_reset(
    transaction: &mut Transaction,
    recovery_key: &RecoveryKey,
    kept: Vec<DeviceKeys>,
) -> Result<(), Error> {
    let mut log = transaction.profile.get_signer()?.contact.log.clone();
    // A lookup may have found a recovery or reset from a clock that is ahead of this one.
    let known = transaction.user_logs.find_revoking_log(log.user_id())?;
    let generation = (transaction.environment.get_unix_seconds())
        .max(known.map_or(0, |known| known.compute_next_generation()));
    log.reset(recovery_key, kept, generation)
        .map_err(|error| Error::from_argument("recovery_key", error))?;
    binding::track_log_binding(transaction, None)?;
    updates::publish_exclusion(transaction, log)
}

/// Starts the lookup. Until it ends, drafts wait, because they could be sealed for a lost device.
fn track_reset(transaction: &mut Transaction, recovery_key: &RecoveryKey) -> Result<(), Error> {
    unchecked_exclusions::forget_reset(transaction)?;
    let log = transaction.profile.get_signer()?.contact.log.clone();
    unchecked_exclusions::store_reset(transaction, recovery_key, &log)?;
    transaction.changes.has_unchecked_grants = true;
    let inbox = RevocationInbox::new(&log);
    let topics = transaction.groups.list_live_groups()?;
    topics.into_iter().try_for_each(|topic| lookups::track_grant(transaction, topic, &inbox, None))
}
