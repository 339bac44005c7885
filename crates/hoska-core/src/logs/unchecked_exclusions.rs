//! This device's revocations and its reset, which it may have to repeat after a lookup.

use hoska_base::Error;
use hoska_group::{DeviceId, RecoveryKey, RevocationInbox, UserLog};
use hoska_wire::codec;
use zeroize::Zeroizing;

use crate::arguments::parse_recovery_key;
use crate::rows::query_decoded;
use crate::tasks::binding;
use crate::transaction::Transaction;

/// Records a revocation by this device, and starts a lookup of the user's logs.
pub fn track_revocation(transaction: &mut Transaction, device: DeviceId) -> Result<(), Error> {
    let row = (device.0, transaction.environment.get_unix_seconds());
    transaction.gate.execute("REPLACE INTO own_revocations VALUES (?, ?, 0)", row)?;
    transaction.changes.has_unchecked_grants = true;
    binding::track_log_binding(transaction, Some(device))
}

/// Returns the user's own inbox if a revocation or reset awaits its lookup.
pub fn find_unchecked_inbox(transaction: &Transaction) -> Result<Option<RevocationInbox>, Error> {
    let query = "SELECT 1 FROM unchecked_reset
                 UNION ALL SELECT 1 FROM own_revocations WHERE NOT is_checked";
    let contact = transaction.profile.find_contact();
    let is_unchecked = transaction.gate.has_row(query, [])?;
    Ok(contact.filter(|_| is_unchecked).map(|contact| RevocationInbox::new(&contact.log)))
}

/// Keeps the devices of a repeated reset in step with this device's links and revocations.
pub(super) fn update_reset_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    transaction.gate.execute("UPDATE unchecked_reset SET log = ?", [codec::encode(log)])?;
    Ok(())
}

pub fn find_reset_log(transaction: &Transaction) -> Result<Option<UserLog>, Error> {
    query_decoded(&transaction.gate, "SELECT log FROM unchecked_reset", [])
}

pub fn forget_reset(transaction: &mut Transaction) -> Result<(), Error> {
    // An update of the same length overwrites the row, which a deletion would leave in its page.
    let erase = "UPDATE reset_secret SET recovery_key = printf('%*s', length(recovery_key), '')";
    *transaction.has_erased_secret |= transaction.gate.execute(erase, [])? > 0;
    for statement in ["DELETE FROM reset_secret", "DELETE FROM unchecked_reset"] {
        transaction.gate.execute(statement, [])?;
    }
    Ok(())
}

pub fn forget_revocation(transaction: &Transaction, device: DeviceId) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM own_revocations WHERE device = ?", [device.0])?;
    Ok(())
}

/// Lists each device that this one has revoked, when, and whether a lookup has followed.
pub fn list_own_revocations(
    transaction: &Transaction,
) -> Result<Vec<(DeviceId, u64, bool)>, Error> {
    let query = "SELECT device, unix_seconds, is_checked FROM own_revocations";
    Ok(transaction
        .gate
        .query_all(query, [], |row| Ok((DeviceId(row.get(0)?), row.get(1)?, row.get(2)?)))?)
}

pub fn mark_revocations_checked(transaction: &Transaction) -> Result<(), Error> {
    transaction
        .gate
        .execute("UPDATE own_revocations SET is_checked = 1 WHERE NOT is_checked", [])?;
    Ok(())
}

/// Returns the recovery key of the unchecked reset.
pub fn get_reset_key(transaction: &Transaction) -> Result<RecoveryKey, Error> {
    let query = "SELECT recovery_key FROM reset_secret";
    let text = transaction.gate.query_optional(query, [], |row| row.get::<_, String>(0))?;
    parse_recovery_key(&Zeroizing::new(text.unwrap_or_default()))
}

/// Stores what a repetition of the reset needs.
pub fn store_reset(
    transaction: &Transaction,
    recovery_key: &RecoveryKey,
    log: &UserLog,
) -> Result<(), Error> {
    let text = Zeroizing::new(recovery_key.to_text());
    transaction.gate.execute("INSERT INTO reset_secret VALUES (?)", [text.as_str()])?;
    transaction.gate.execute("INSERT INTO unchecked_reset VALUES (?)", [codec::encode(log)])?;
    Ok(())
}

pub fn has_reset_secret(connection: &rusqlite::Connection) -> Result<bool, Error> {
    Ok(connection.prepare_cached("SELECT 1 FROM reset_secret")?.exists([])?)
}
