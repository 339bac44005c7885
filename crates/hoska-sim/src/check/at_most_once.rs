//! Promise 4. The feed only grows, and has one outcome per event and one message per send.
//! Only an opaque event can have a second outcome, when a restoration supplies its key.

use hoska_device::model::{Change, FeedEntry};

use super::ensure;
use crate::model::{Body, Event, Id, Message};
use crate::{Promise, Simulation, Violation};

/// Checks a new feed entry against the entries before it.
pub fn check_entry(
    simulation: &Simulation,
    device: usize,
    entry: &FeedEntry,
) -> Result<(), Violation> {
    let (record, id) = (&simulation.records[device], Id(entry.event_id.0));
    ensure!(
        entry.sequence > record.get_last_sequence(),
        AtMostOnce,
        "device {device} repeats sequence {}",
        entry.sequence
    );
    let outcome = record.outcomes.get(&id).filter(|_| entry.change != Change::Flagged);
    // Only the key reveals a forgery.
    let is_genuine = simulation.history.find_event(id).is_some();
    let decrypted_outcome = if is_genuine { Change::Applied } else { Change::Rejected };
    let is_restored = (outcome, entry.change) == (Some(&Change::Opaque), decrypted_outcome)
        && record.was_restored(&simulation.history, id);
    ensure!(
        outcome.is_none() || is_restored,
        AtMostOnce,
        "device {device} has {:?} for {id:?} after {outcome:?}",
        entry.change
    );
    Ok(())
}

/// An entry that a crash undoes would be shown again when its event is applied again.
pub fn check_recovered_feed(
    simulation: &Simulation,
    device: usize,
    feed: &[FeedEntry],
) -> Result<(), Violation> {
    let shown = &simulation.records[device].feed;
    let difference = shown.iter().zip(feed).find(|(shown, recovered)| shown != recovered);
    ensure!(
        feed.starts_with(shown),
        AtMostOnce,
        "device {device} has lost feed entries that it had shown; the first difference is {difference:?}"
    );
    Ok(())
}

/// Returns the index of the call that a new message event belongs to.
pub fn find_send_call(
    simulation: &Simulation,
    device: usize,
    event: &Event,
) -> Result<usize, Violation> {
    let get_message = |id| -> Option<(&Message, Option<Id>)> {
        let Body::Message { message, parent, .. } = &simulation.history.find_event(id)?.body else {
            return None;
        };
        Some((message, *parent))
    };
    let found = get_message(event.id).and_then(|(message, parent)| {
        let index: usize = message.text.trim_end().parse().ok()?;
        let call = simulation.sends.get(index)?;
        let is_match = call.group == event.topic
            && call.message.parent.map(|id| Id(id.0)) == parent
            && simulation.records[call.device].author == simulation.records[device].author;
        is_match.then_some((index, message.operation_id))
    });
    let (index, operation_id) = found.ok_or_else(|| {
        Promise::Soundness.report(format!("nobody has sent {}", event.describe()))
    })?;
    for (earlier, _) in simulation.sends[index].events.iter().filter_map(|&id| get_message(id)) {
        let is_recognizable = operation_id.is_some() && earlier.operation_id == operation_id;
        ensure!(
            is_recognizable,
            AtMostOnce,
            "message {index} is sealed twice without a common operation ID"
        );
    }
    Ok(index)
}
