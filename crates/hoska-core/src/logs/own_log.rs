//! Stores and publishes the log of the own user.

use hoska_base::Error;
use hoska_group::{Contact, Notice, UserLog};

use crate::logs::{known_logs, sibling_inbox, unchecked_exclusions};
use crate::notices;
use crate::transaction::Transaction;

pub fn store_contact(transaction: &mut Transaction, mut contact: Contact) -> Result<(), Error> {
    contact.log = contact.log.without_sibling_keys();
    let previous = transaction.profile.replace_contact(&transaction.gate, contact)?;
    sibling_inbox::share_log_change(transaction, previous.as_ref().map(|previous| &previous.log))
}

pub fn store_own_log(transaction: &mut Transaction, log: UserLog) -> Result<(), Error> {
    let previous = transaction.profile.get_signer()?.contact;
    debug_assert_eq!(log.user_id(), previous.log.user_id(), "`log` is that of another user");
    known_logs::record_excluding_log(transaction, &previous.log)?;
    store_contact(transaction, Contact { name: previous.name.clone(), log })
}

/// Stores the user's new log, and sends it to every sibling that was live before or that a reset
/// keeps. A revoked one then stops accepting sends that nobody would see.
pub fn publish_log(transaction: &mut Transaction, log: UserLog) -> Result<(), Error> {
    let previous = transaction.profile.get_signer()?.contact;
    store_own_log(transaction, log.clone())?;
    unchecked_exclusions::update_reset_log(transaction, &log)?;
    let reactivated = log
        .iter_live_devices()
        .filter(|device| previous.log.iter_revoked_devices().any(|id| id == device.id));
    let notice = Notice::UserLog(log.clone());
    // This device's own copy keeps a restore from an older backup from undoing a revocation.
    for device in previous.log.iter_live_devices().chain(reactivated) {
        notices::send_notice(transaction, &device.keys, &notice)?;
        if !log.is_live(device.id) {
            known_logs::record_notified_sibling(transaction, device.id)?;
        }
    }
    Ok(())
}
