//! Control events that arrive in a file after this device has excluded someone.
//!
//! A grant among them stands only if relays had it. So until the group is synced, the device acts
//! towards relays as if it lacked these events: it downloads those that they have, and uploads none.
//! A creator learns in the same way whether a forwarding device has saved its exported revocation.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_wire::{Digest, Envelope, Epoch, EventId, Topic};

use crate::tasks::reviews;
use crate::tasks::reviews::is_control_event;
use crate::transaction::Transaction;

/// Records the new control events among `envelopes` whose group has a review of an exclusion by
/// this device. Call it before they are admitted.
pub fn withhold_imports(
    transaction: &mut Transaction,
    envelopes: &[Envelope],
) -> Result<(), Error> {
    let topics = BTreeSet::from_iter(reviews::list_local_reviews(transaction)?);
    for envelope in envelopes.iter().filter(|envelope| is_control_event(envelope)) {
        let (id, topic) = (envelope.id(), envelope.topic());
        if topics.contains(&topic) && transaction.gate.get_state(id)?.is_none() {
            withhold_event(transaction, envelope)?;
        }
    }
    Ok(())
}

/// Hides the control event `envelope` from relays until its group's review has had a sync.
pub fn withhold_event(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    transaction.unverified_imports.withhold_event(envelope)?;
    transaction.work.add_group(envelope.topic());
    Ok(())
}

/// Call it at a removal of this user. Relays may have had the released events before that removal.
pub fn forget_released_events(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let Some(group) = transaction.groups.find_group(topic)? else { return Ok(()) };
    for id in transaction
        .unverified_imports
        .list_released_ids(topic)?
        .into_iter()
        .filter(|&id| group.contains(id))
    {
        transaction.unverified_imports.delete_event(id)?;
    }
    Ok(())
}

/// Returns the withheld events of all groups, unless the caller is the LAN protocol.
pub fn load_withheld_ids(transaction: &Transaction) -> Result<BTreeSet<EventId>, Error> {
    if transaction.call_mode.is_serving_peers {
        Ok(BTreeSet::new())
    } else {
        transaction.unverified_imports.load_withheld_ids()
    }
}

/// Returns the digest of each epoch's withheld events, likewise.
pub fn sum_withheld(
    transaction: &Transaction,
    topic: Topic,
) -> Result<BTreeMap<Epoch, Digest>, Error> {
    if transaction.call_mode.is_serving_peers {
        Ok(BTreeMap::new())
    } else {
        transaction.unverified_imports.sum_withheld(topic)
    }
}
