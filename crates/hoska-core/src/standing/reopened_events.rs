//! Passes settled events through the gate again.

use hoska_base::Error;
use hoska_gate::{Change, Condition, Entry};
use hoska_group::Group;
use hoska_wire::{Class, EventId, Topic};

use crate::events::ConditionKind;
use crate::events::records::parse_envelope;
use crate::transaction::Transaction;

/// Evaluates the opaque messages under the keys to which a restoration entitles the user.
pub(super) fn reevaluate_restored_messages(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    for key_id in group.list_restored_keys(transaction.profile.get_user_id()?) {
        transaction.keyring.forget_access(group.id(), key_id);
        for id in transaction.gate.list_opaque(&key_id.key_prefix().0)? {
            transaction.keyring.record_reopened_key(key_id)?;
            reopen(transaction, id, |envelope_key| envelope_key == (group.id(), Some(key_id)))?;
        }
    }
    Ok(())
}

/// Queues the event for the cascade if `is_selected` accepts its topic and key.
pub fn reopen(
    transaction: &mut Transaction,
    id: EventId,
    is_selected: impl Fn((Topic, Option<EventId>)) -> bool,
) -> Result<(), Error> {
    let Some(entry @ Entry { change: Change::Opaque | Change::Rejected, .. }) =
        transaction.gate.find_entry(id)?
    else {
        return Ok(());
    };
    let envelope = parse_envelope(id, entry.payload.clone())?;
    let topic = envelope.topic();
    // A deleted message never returns, but a deleted file can be downloaded again.
    let is_deleted = envelope.is_pruned() && envelope.header().class != Class::Bulk;
    if !is_deleted && is_selected((topic, envelope.header().key_id())) {
        transaction.gate.reopen(
            entry,
            topic,
            Condition { id: EventId(topic.0), condition_kind: ConditionKind::UPGRADE },
        )?;
        if envelope.is_pruned() {
            transaction.gate.discard_held(id)?;
        }
    }
    Ok(())
}
