//! Answers the broadcast requests for keys.

use std::collections::BTreeMap;

use hoska_base::Error;
use hoska_group::Author;
use hoska_wire::{EventId, Topic};

use crate::permits::key_shares;
use crate::transaction::Transaction;

/// Answers the requests for keys and returns true, unless the group is not synced. A saved removal
/// or revocation of the requester binds a key share as it does a message.
pub fn share_requested_keys(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    if !transaction.freshness.is_synced(topic) || transaction.gate.get_counts().pending > 0 {
        return Ok(false);
    }
    let now = (transaction.environment.clock)();

    let mut key_ids = BTreeMap::<Author, Vec<EventId>>::new();
    for (requester, id) in transaction.answer_log.take_deferred_keys(topic) {
        // An answer without the secret must not keep a later one from sending it.
        let has_secret = transaction.keyring.find_secret(id)?.is_some()
            && key_shares::can_share_secrets(transaction, topic, requester.user)?;
        if transaction.answer_log.record_answer(now, (requester, id, has_secret)) {
            key_ids.entry(requester).or_default().push(id);
        }
    }
    for (requester, ids) in key_ids {
        if let Some(group) = transaction.groups.find_group(topic)?
            && transaction.profile.get_author().is_some_and(|own| group.is_live(own))
            && group.is_live(requester)
        {
            key_shares::share_keys(transaction, &group, requester, &ids)?;
        }
    }
    Ok(true)
}
