//! Counts the messages that a member cannot read because it was dropped by mistake.

use std::collections::BTreeMap;

use super::expectations::was_saved_first;
use crate::Simulation;
use crate::model::{Body, EventSet, History, Id};

/// Adds the gaps of every group to the summary.
pub fn count_gaps(simulation: &mut Simulation) {
    for topic in simulation.groups.clone() {
        let events = simulation.history.list_control_events(topic);
        let counts = count_missed_messages(simulation, topic, &events, |_| true);
        simulation.summary.count("members with a membership gap", counts.len() as u64);
        simulation.summary.count("messages missed in membership gaps", counts.values().sum());
    }
}

/// Returns, for each member by `events`, the number of selected messages to which it is not entitled,
/// and whose keys would have it as dropped if they followed one of its grants that should stand.
pub fn count_missed_messages(
    simulation: &Simulation,
    topic: Id,
    events: &EventSet,
    is_selected: impl Fn(Id) -> bool,
) -> BTreeMap<Id, u64> {
    let history = &simulation.history;
    let mut message_counts = BTreeMap::<Id, u64>::new();
    for event in history.iter_events().filter(|event| event.topic == topic && is_selected(event.id))
    {
        if let Body::Message { key, .. } = event.body {
            *message_counts.entry(key).or_default() += 1;
        }
    }
    let (view, mut missed_counts) = (history.evaluate_view(events), BTreeMap::new());
    for &user in &view.members {
        let grants = list_standing_grants(simulation, user, events);
        for (&key, count) in &message_counts {
            let is_dropped = |&grant: &Id| is_dropped_under(history, user, grant, key);
            if !history.is_entitled(user, key, events) && grants.iter().any(is_dropped) {
                *missed_counts.entry(user).or_default() += count;
            }
        }
    }
    missed_counts
}

/// Returns whether `key` would have `user` as dropped if it followed `grant`.
pub fn is_dropped_under(history: &History, user: Id, grant: Id, key: Id) -> bool {
    let past = &history.get_control(grant).past | &history.get_control(key).past;
    history.evaluate_view(&past).dropped_users.contains(&user)
}

/// Lists the grants of `user` that are not void or were saved first, and that only void removals end.
pub fn list_standing_grants(simulation: &Simulation, user: Id, events: &EventSet) -> Vec<Id> {
    let (history, view) = (&simulation.history, simulation.history.evaluate_view(events));
    Vec::from_iter(events.iter().copied().filter(|&id| {
        history.get_control(id).grants(user)
            && (!view.is_void(id)
                || history.find_event(id).is_some_and(|it| was_saved_first(simulation, it)))
            && view.iter_removals(user, id).all(|it| view.is_void(it))
    }))
}
