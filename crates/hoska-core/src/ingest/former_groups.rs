//! A former member compares one control epoch beyond its heads, which may have a key for it. It stores
//! none of the other keys there. See `journal/bugs/removed-member-misses-earlier-messages.md`.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_group::unwrap_secret;
use hoska_wire::Envelope;

use crate::standing::{key_requests, unsynced_leaves};
use crate::transaction::Transaction;

/// Returns `envelopes` without the keys that this device cannot open in groups that it is no longer
/// in, and without the events under those. Relays supply them again if it subscribes to the group.
pub fn omit_later_keys<'a>(
    transaction: &mut Transaction,
    envelopes: &'a [Envelope],
) -> Result<Vec<&'a Envelope>, Error> {
    let mut key_ids = BTreeSet::new();
    let mut opened_topics = BTreeSet::new();
    for key in envelopes.iter().filter(|envelope| envelope.key_seal().is_some()) {
        if !is_beyond_membership(transaction, key)? {
            continue;
        }
        if unwrap_secret(key, transaction.profile.get_secrets()).is_some()
            || transaction.keyring.find_control_key(key)?.is_some()
        {
            opened_topics.insert(key.topic());
        } else if transaction.gate.get_state(key.id())?.is_none()
            && !transaction.gate.has_waiters(key.id())?
        {
            key_ids.insert(key.id());
        }
    }
    let mut envelopes = Vec::from_iter(envelopes);
    if !key_ids.is_empty() {
        envelopes.retain(|envelope| {
            opened_topics.contains(&envelope.topic())
                || !key_ids.contains(&envelope.header().key_id().unwrap_or(envelope.id()))
        });
    }
    Ok(envelopes)
}

fn is_beyond_membership(transaction: &Transaction, key: &Envelope) -> Result<bool, Error> {
    let (topic, epoch) = (key.topic(), key.header().epoch);

    let row = transaction.groups.find_row(topic)?.filter(|row| !row.is_pending && !row.is_dropped);
    Ok(row.and_then(|row| row.last_epoch).is_some_and(|last_epoch| last_epoch < epoch)
        && !transaction.invitations.has_invitation(topic)?
        && !unsynced_leaves::has_unsynced_leave(transaction, topic)?
        && !key_requests::has_due_answers(transaction, topic)?
        && !transaction.profile.is_revoked())
}
