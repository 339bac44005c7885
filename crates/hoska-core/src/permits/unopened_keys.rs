//! The wait for keys that hide an exclusion from this device, and an admin's way to end it.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_wire::{Envelope, EventId, Topic};

use crate::groups::unopened_events;
use crate::groups::unopened_events::BlockingEvent;
use crate::permits::announcements;
use crate::transaction::Transaction;

/// Lists the unopened events, and the announcements of earlier releases, that block `topic`.
pub fn list_blocking_events(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<BlockingEvent>, Error> {
    let mut events = unopened_events::list_blocking_events(&transaction.gate, topic)?;
    events.extend(announcements::list_blocking_announcements(transaction, topic)?);
    Ok(events)
}

/// Lists the keys of [`list_blocking_events`] by ID, if this device is live.
pub fn list_blocking_keys(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<EventId>, Error> {
    let events = if transaction.groups.is_live_in(topic)? {
        list_blocking_events(transaction, topic)?
    } else {
        Vec::new()
    };
    Ok(BTreeSet::from_iter(events.iter().map(|event| event.key_id)).into_iter().collect())
}

/// Records the proof of the control event `envelope`, which this device cannot apply now.
pub fn record_unopened_event(
    transaction: &mut Transaction,
    envelope: &Envelope,
) -> Result<(), Error> {
    let Some(group) = transaction.groups.find_group(envelope.topic())? else { return Ok(()) };
    // The events under a key may have arrived before the create event, and the key only now.
    if envelope.key_seal().is_some() {
        unopened_events::record_held_events(&transaction.gate, &group, vec![envelope.id()])?;
        if unopened_events::invalidate_verdicts(&transaction.gate, envelope.id())? {
            transaction.changed_groups.insert(group.id());
        }
    }
    if unopened_events::record_event(&transaction.gate, &group, envelope)? {
        transaction.changed_groups.insert(group.id());
    }
    Ok(())
}
