//! Repeats the rounds of control events whose outcomes are too old to seal on.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{Class, Topic};

use super::Reconciler;
use crate::replica::SyncTime;
use crate::sync::ConnectionId;
use crate::sync::path::Path;

impl Reconciler {
    /// Forgets the ended rounds that started before `min_time`, so that new ones replace them.
    /// Running rounds continue, because they may be downloading.
    pub fn discard_control_rounds(&mut self, topic: Topic, min_time: SyncTime) {
        let state = self.topics.get_mut(&topic);
        if state.is_some_and(|state| state[Class::Control].plan.discard_outcomes(min_time)) {
            self.wake_topic(topic);
        }
    }

    /// Compares the control events of `topics` on all paths at once.
    pub fn set_exhaustive_topics(&mut self, topics: BTreeSet<Topic>) {
        let old_topics = std::mem::take(&mut self.exhaustive_topics);
        topics.difference(&old_topics).for_each(|topic| self.wake_topic(*topic));
        self.exhaustive_topics = topics;
    }

    /// Lists the paths on which no round of control events has ended.
    pub fn list_uncompared_paths(&mut self, topic: Topic) -> Vec<Path> {
        let plan = self.topics.get(&topic).map(|state| &state[Class::Control].plan);
        let paths = self.topology.list_paths(topic);
        let paths = paths.iter().map(|(path, _)| *path);
        paths.filter(|path| !plan.is_some_and(|plan| plan.has_outcome(*path))).collect()
    }

    /// Lists the start of the latest successful round of control events through each connection.
    pub fn list_latest_rounds(&self, topic: Topic) -> BTreeMap<ConnectionId, SyncTime> {
        let plan = self.topics.get(&topic).map(|state| &state[Class::Control].plan);
        let mut times = BTreeMap::new();
        for (path, start_time) in plan.into_iter().flat_map(|plan| plan.iter_start_times()) {
            let time = times.entry(path.connection).or_insert(start_time);
            *time = start_time.max(*time);
        }
        times
    }
}
