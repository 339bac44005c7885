//! What the user has missed because relays have deleted it.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_wire::{Epoch, EventId, Topic};

use crate::transaction::Transaction;

/// Returns true if relays have deleted any of `chunk_ids`. A tombstone does not show that, because
/// a member may have uploaded the chunk again, so a replica must also have denied having it.
pub(super) fn has_expired_chunk(
    transaction: &mut Transaction,
    topic: Topic,
    chunk_ids: &[EventId],
) -> Result<bool, Error> {
    let mut key_prefixes = BTreeSet::new();
    for id in chunk_ids.iter().filter(|id| transaction.freshness.is_denied(**id)) {
        if transaction.retention.has_chunk_tombstone(topic, *id)? {
            return Ok(true);
        }
        key_prefixes.insert(id.key_prefix());
    }
    let group = transaction.groups.get_joined_group(topic)?;
    for key_id in group.list_keys() {
        if key_prefixes.contains(&key_id.key_prefix())
            && let Some(epoch) = group.get_epoch(key_id)
            && transaction.retention.has_unlisted_deletions(topic, epoch)?
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Counts the expired messages that the device has not obtained from any source. It omits
/// those under keys to which the user is not entitled.
pub fn count_missed_messages(transaction: &mut Transaction, topic: Topic) -> Result<u64, Error> {
    let rows = transaction.retention.list_missed_counts(topic)?;
    if rows.is_empty() {
        return Ok(0);
    }
    let (group, user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    let mut counts = BTreeMap::from_iter(rows);
    let mut entitlements = BTreeMap::<Epoch, BTreeMap<_, bool>>::new();
    for key_id in group.list_keys() {
        if let Some(epoch) = group.get_epoch(key_id).filter(|it| counts.contains_key(it))
            && let Some(key) = group.get_key_view(key_id)
        {
            *entitlements.entry(epoch).or_default().entry(key_id.key_prefix()).or_default() |=
                group.is_entitled(user, &key);
        }
    }
    for (epoch, keys) in entitlements {
        if !keys.values().any(|&is_entitled| is_entitled) {
            counts.remove(&epoch);
            continue;
        }
        for (prefix, _) in keys.iter().filter(|(_, is_entitled)| !**is_entitled) {
            let unreadable_count =
                transaction.retention.count_missed_under_key(topic, epoch, *prefix)?;
            counts.entry(epoch).and_modify(|count| *count = count.saturating_sub(unreadable_count));
        }
    }
    Ok(counts.values().sum())
}
