//! Whether a group has had a recent round with relays, and the calls that must wait for one.
//!
//! This keeps a call that cannot queue its events from sealing them ahead of reachable relays.
//!
//! Drafts, grants and renames are queued until they have a permit. A closure, a leave, a device update
//! and an export also seal without relays, so they are refused while a round is possible, and the
//! running device repeats them after it.

use hoska_base::Error;
use hoska_wire::Topic;

use crate::events::discarded_events;
use crate::transaction::Transaction;

/// Call it before submitting an own event of `topic`. Only the first one of a transaction is
/// checked, because that can itself request a new sync.
pub fn check_freshness(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if awaits_freshness(transaction, topic)? {
        return Err(Error::NotSynced(topic));
    }
    transaction.checked_groups.insert(topic);
    Ok(())
}

/// Returns true if [`check_freshness`] would fail.
pub fn awaits_freshness(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(can_wait_for_relays(transaction, topic) && awaits_relays(transaction, topic)?)
}

/// Returns true if the caller repeats this transaction after a wait, and has not given up on relays.
pub fn can_wait_for_relays(transaction: &Transaction, topic: Topic) -> bool {
    transaction.call_mode.has_sync_check
        && !transaction.checked_groups.contains(&topic)
        && !transaction.freshness.redials().has_failed_since_call(topic)
}

/// Returns true unless a draft could be sealed, or new attempts to reach relays have failed.
pub fn awaits_relays(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    // No round covers a group that does not have this device.
    if !transaction.groups.is_live_in(topic)? {
        return Ok(false);
    }
    Ok(!transaction.freshness.redials().has_failed_redial(topic)
        && !transaction.freshness.redials().has_failed_since_call(topic)
        && !has_current_round(transaction, topic)?)
}

/// A live connection can lag, so only rounds that start now show what was saved until now.
pub fn request_fresh_sync(transaction: &mut Transaction, topic: Topic) {
    transaction.freshness.set_control_synced(topic, false);
    transaction.freshness.set_history_confirmed(topic, false);
    transaction.changes.stale_topics.insert(topic);
    transaction.work.add_group(topic);
}

/// Returns whether the group is synced and has applied what its round has supplied. A pending
/// cascade may be about to apply a removal, and so may the part of it that exceeded the quota of
/// held events.
pub fn has_current_round(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.freshness.is_synced(topic)
        && transaction.gate.get_counts().pending == 0
        && !transaction.gate.is_refetching(topic)?)
}

pub fn record_relay_contact(transaction: &mut Transaction) -> Result<(), Error> {
    Ok(transaction.gate.execute("INSERT OR IGNORE INTO relay_contacts VALUES (1)", []).map(drop)?)
}

/// Returns false if the device is offline and has only ever used files and LAN peers, so that no
/// catch-up with relays is to be expected.
pub fn uses_relays(transaction: &Transaction) -> Result<bool, Error> {
    Ok(!transaction.freshness.redials().are_relays_unreachable()
        || transaction.gate.has_row("SELECT 1 FROM relay_contacts", [])?)
}

/// Returns true if a quorum of relays has confirmed that the device has the group's control events.
/// It also needs [`has_current_round`].
pub fn has_evidence(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.freshness.has_confirmed_sync(topic)
        && !discarded_events::has_events(&transaction.gate, topic)?)
}
