//! Leaves the entries with which a recovered device finds its user's groups.

use hoska_base::Error;
use hoska_group::{Group, Notice, RecoveryInbox, SharedKey, UserLog};
use hoska_wire::Topic;

use crate::notices;
use crate::transaction::Transaction;

/// Lets a later recovery of the user of `log` open `group` up to its newest key.
pub fn record_in_recovery_inbox(
    transaction: &mut Transaction,
    group: &Group,
    log: &UserLog,
) -> Result<(), Error> {
    let key = group.list_keys().pop().and_then(|id| Some((id, group.get_control_key(id)?.clone())));
    let (Some(recipient), Some((key_id, control_key))) = (RecoveryInbox::derive_keys(log), key)
    else {
        return Ok(());
    };
    let keys = vec![(key_id, SharedKey::Control(control_key))];
    notices::send_notice(transaction, &recipient, &Notice::KeyShare { group: group.id(), keys })
}

/// Lets a later recovery or reset of this user open the removal that this device has just authored.
/// That device would otherwise wait for another holder of the key.
pub fn record_own_removal_for_recovery(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<(), Error> {
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    record_in_recovery_inbox(transaction, &group, &signer.contact.log)
}
