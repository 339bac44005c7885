//! Counts the messages that a member cannot read because it was dropped by mistake.

use std::collections::BTreeMap;

use crate::Simulation;
use crate::model::{Body, EventSet, History, Id};

/// Adds the gaps of every group to the summary.
pub fn count_gaps(simulation: &mut Simulation) {
    for &topic in &simulation.groups {
        let events = simulation.history.list_control_events(topic);
        let counts = count_missed_messages(&simulation.history, topic, &events, |_| true);
        simulation.summary.count("members with a membership gap", counts.len() as u64);
        simulation.summary.count("messages missed in membership gaps", counts.values().sum());
    }
}

/// Returns, for each member by `events`, the number of selected messages to which it is not entitled,
/// and whose keys would have it as dropped if they followed one of its grants.
pub fn count_missed_messages(
    history: &History,
    topic: Id,
    events: &EventSet,
    is_selected: impl Fn(Id) -> bool,
) -> BTreeMap<Id, u64> {
    let mut message_counts = BTreeMap::<Id, u64>::new();
    for event in history.iter_events().filter(|event| event.topic == topic && is_selected(event.id))
    {
        if let Body::Message { key, .. } = event.body {
            *message_counts.entry(key).or_default() += 1;
        }
    }
    let mut missed_counts = BTreeMap::new();
    for &user in &history.evaluate_view(events).members {
        for (&key, count) in &message_counts {
            let mut grants = events.iter().map(|&id| history.get_control(id));
            let is_missed = !history.is_entitled(user, key, events)
                && grants.any(|grant| {
                    let view =
                        || history.evaluate_view(&(&grant.past | &history.get_control(key).past));
                    grant.grants(user) && view().dropped_users.contains(&user)
                });
            if is_missed {
                *missed_counts.entry(user).or_default() += count;
            }
        }
    }
    missed_counts
}
