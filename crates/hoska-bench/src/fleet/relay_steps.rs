//! Translates the timeline into operations on relay processes.

use crate::clock::Micros;
use crate::scenario::{Action, Scenario};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Step {
    Pause,
    Resume,
    Kill,
    Wipe,
    RollBack,
    Start,
    CheckDrained,
    Publish(DirectoryChange),
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum DirectoryChange {
    Add,
    Drain,
    Remove,
}

/// Lists the steps of the timeline by time, each with the index of its relay.
pub fn plan_steps(scenario: &Scenario) -> Vec<(Micros, usize, Step)> {
    let (mut steps, mut added_indexes) = (Vec::new(), scenario.relays.count..);
    let mut entries = Vec::from_iter(&scenario.timeline);
    entries.sort_by_key(|entry| entry.get_interval().start);
    for entry in entries {
        let (first_steps, last_steps): (&[Step], &[Step]) = match entry.action {
            Action::AddRelay {} => (&[Step::Start, Step::Publish(DirectoryChange::Add)], &[]),
            Action::DrainRelay { .. } => (
                &[Step::Publish(DirectoryChange::Drain)],
                &[Step::CheckDrained, Step::Publish(DirectoryChange::Remove), Step::Kill],
            ),
            Action::PauseRelay { .. } => (&[Step::Pause], &[Step::Resume]),
            Action::KillRelay { .. } => (&[Step::Kill], &[Step::Start]),
            Action::WipeRelay { .. } => (&[Step::Kill, Step::Wipe], &[Step::Start]),
            Action::RollBackRelay { .. } => {
                (&[Step::Kill, Step::Wipe, Step::RollBack], &[Step::Start])
            }
            _ => continue,
        };
        let Some(index) = entry.action.get_relay().or_else(|| added_indexes.next()) else {
            continue;
        };
        let interval = entry.get_interval();
        steps.extend(first_steps.iter().map(|&step| (interval.start, index, step)));
        steps.extend(last_steps.iter().map(|&step| (interval.end, index, step)));
    }
    steps.sort_by_key(|&(time, ..)| time);
    steps
}
