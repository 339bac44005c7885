//! Accepts a sibling's secrets for the sibling inbox, and its read marks.

use hoska_base::Error;
use hoska_group::{DeviceKeys, SiblingSecret, UserLog};
use hoska_wire::{ShortId, Topic};

use crate::history::sibling_reads;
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

/// Marks the messages `ids` of `topic` as read if `sender` is a live sibling, which `log` proves.
pub fn receive_read_marks(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    log: &UserLog,
    (topic, ids): (Topic, &[ShortId]),
) -> Result<(), Error> {
    updates::merge_own_log(transaction, log)?;
    if !transaction.profile.get_signer()?.contact.log.is_live(sender.derive_id()) {
        return Ok(());
    }
    sibling_reads::record_sibling_reads(transaction, topic, ids)
}
