//! Accepts a sibling's secrets for the sibling inbox.

use hoska_base::Error;
use hoska_group::{DeviceKeys, SiblingSecret, UserLog};

use crate::logs::sibling_inbox;
use crate::standing::updates;
use crate::transaction::Transaction;

/// Stores `secrets` if `sender` is a live sibling, which `log` proves.
pub fn receive_sibling_secrets(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    log: &UserLog,
    secrets: &[SiblingSecret],
) -> Result<(), Error> {
    updates::merge_own_log(transaction, log)?;
    let (own_log, sender) =
        (transaction.profile.get_signer()?.contact.log.clone(), sender.derive_id());
    if !own_log.is_live(sender) {
        return Ok(());
    }
    sibling_inbox::store_sibling_secrets(transaction, sender, &own_log, secrets)
}
