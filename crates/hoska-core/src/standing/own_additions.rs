//! Tells an admin that a concurrent removal or leave has ended its addition.

use hoska_base::Error;
use hoska_group::{Action, ControlEvent, Group, UserId, View};
use hoska_wire::EventId;

use crate::members;
use crate::tasks::queued_changes;
use crate::tasks::queued_changes::QueuedChange;
use crate::transaction::Transaction;

const REMOVED_CONCURRENTLY: &str = "a concurrent removal or leave of the user has ended the \
                                    addition; repeat it if it is still intended";

/// Records the users whom the events `ids`, which this device has just authored, add to `previous_view`.
pub fn track_additions(
    transaction: &mut Transaction,
    group: &Group,
    ids: &[EventId],
    previous_view: &View,
) -> Result<(), Error> {
    for &id in ids {
        let Some(envelope) = transaction.records.find_envelope(id)? else { continue };
        let key = envelope.header().key_id().and_then(|key_id| group.get_control_key(key_id));
        let event = key.and_then(|key| ControlEvent::open(&envelope, key).ok());
        for action in event.iter().flat_map(ControlEvent::list_actions) {
            if let Action::Grant { user, .. } = action
                && previous_view.find_member(user).is_none()
            {
                let row = (group.id().0, user.0, id.0);
                transaction.gate.execute("REPLACE INTO own_additions VALUES (?, ?, ?)", row)?;
            }
        }
    }
    Ok(())
}

/// Shows each addition by this device as failed that a concurrent removal or leave has ended.
pub(super) fn fail_overridden_additions(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    let (topic, query) = (group.id(), "SELECT user, id FROM own_additions WHERE topic = ?");
    let rows = transaction
        .gate
        .query_all(query, [topic.0], |row| Ok((UserId(row.get(0)?), EventId(row.get(1)?))))?;
    for (user, id) in rows {
        if members::is_granted_in(transaction, topic, user)? {
            continue;
        }
        let delete = "DELETE FROM own_additions WHERE topic = ? AND user = ?";
        transaction.gate.execute(delete, (topic.0, user.0))?;
        if let Some((contact, role)) = group.find_overridden_grant(user, id) {
            let change = QueuedChange::Grant { contacts: vec![contact], role };
            queued_changes::insert_change(transaction, topic, &change, Some(REMOVED_CONCURRENTLY))?;
        }
    }
    Ok(())
}
