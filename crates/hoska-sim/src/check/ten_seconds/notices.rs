//! Which notices are due.

use std::time::Duration;

use hoska_wire::placement::SAVED_RECEIPT_COUNT;

use super::storage::{can_publish, has_stored, is_stored};
use crate::Simulation;
use crate::check::reachability::Side;
use crate::model::{Body, Event, Id, Notice};

/// Returns whether a connected sender must still publish the notice `event`, because fewer than
/// two relays can have acknowledged it.
fn is_unacknowledged(simulation: &Simulation, side: &Side, event: &Event) -> bool {
    let acknowledgers = simulation
        .world
        .relays
        .iter()
        .filter(|relay| relay.has_discarded || has_stored(relay, event));
    side.devices.iter().any(|&sender| simulation.records[sender].is_applied(event.id))
        && can_publish(simulation, side, event)
        && acknowledgers.count() < SAVED_RECEIPT_COUNT
        && !is_invitation_of_revoked_device(simulation, event)
}

/// The sender of such an invitation may have found the revocation, and then must not publish it.
fn is_invitation_of_revoked_device(simulation: &Simulation, event: &Event) -> bool {
    let Body::Notice { recipient, notice: Notice::Invitation { .. } } = event.body else {
        return false;
    };
    let mut authors = simulation.records.iter().map(|record| record.author);
    authors.any(|it| {
        it.device == recipient && !simulation.history.merge_all_logs(it.user).is_live(recipient)
    })
}

/// Lists the notices that relays or senders have for connected recipients, with those recipients.
pub fn list_due_notices(
    simulation: &Simulation,
    side: &Side,
    cutoff: Duration,
) -> Vec<(usize, Id)> {
    let mut due = Vec::new();
    for event in
        simulation.history.iter_events().filter(|event| simulation.seals[&event.id].time <= cutoff)
    {
        let Body::Notice { recipient, notice } = &event.body else { continue };
        // Once a notice is saved, only relays have it for the recipient.
        if !is_stored(simulation, side, &[event]) && !is_unacknowledged(simulation, side, event) {
            continue;
        }
        let recipients = side.devices.iter().filter(|&&device| {
            let record = &simulation.records[device];
            // A log waits for the link.
            let can_apply = !matches!(notice, Notice::UserLog(_) | Notice::DeviceLabels { .. })
                || record.has_user;
            record.author.device == *recipient && can_apply
        });
        due.extend(recipients.map(|&device| (device, event.id)));
    }
    due
}
