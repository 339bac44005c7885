//! Repeats the rounds of control events whose outcomes are too old to seal on, or precede a key
//! that the device cannot open.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::placement::get_partition;
use hoska_wire::{Class, RelayId, Topic};

use super::{QuerySink, Reconciler};
use crate::path::Path;
use crate::store::{SyncStore, SyncTime};
use crate::{ConnectionId, Time};
use hoska_base::Error;

impl Reconciler {
    /// Forgets the ended rounds that started before `min_time`, so that new ones replace them.
    /// Running rounds continue, because they may be downloading.
    pub fn discard_control_rounds(&mut self, topic: Topic, min_time: SyncTime) {
        let state = self.topics.get_mut(&topic);
        if state.is_some_and(|state| state[Class::Control].plan.discard_outcomes(min_time)) {
            self.wake_topic(topic);
        }
    }

    /// Repeats the finished rounds that have not asked their replicas for every unopened key. Any
    /// copy satisfies a plain fetch, so one relay could answer each with a copy that lacks the
    /// wrap.
    pub fn request_wraps(&mut self, store: &mut impl SyncStore, topic: Topic) -> Result<(), Error> {
        let Some(state) = self.topics.get_mut(&topic) else { return Ok(()) };
        let (ids, control) = (store.list_unopened_keys(topic)?, &mut state[Class::Control]);
        let lacks_request = |path: &Path| {
            let fetched_keys = control.fetched_keys.get(path);
            ids.iter().any(|id| !fetched_keys.is_some_and(|keys| keys.contains(id)))
        };
        let paths = control.plan.iter_start_times().map(|(path, _)| path).filter(lacks_request);
        let connections = BTreeSet::from_iter(paths.map(|path| path.connection));
        if !connections.is_empty() {
            control.plan.invalidate(|connection| connections.contains(&connection));
            self.wake_topic(topic);
        }
        Ok(())
    }

    /// Requests the unopened keys again, because their replicas may have obtained the wraps since.
    pub fn repeat_wrap_requests(&mut self, store: &mut impl SyncStore) -> Result<(), Error> {
        let mut topics = Vec::new();
        for (topic, state) in &mut self.topics {
            let fetched_keys = std::mem::take(&mut state[Class::Control].fetched_keys);
            topics.extend(fetched_keys.values().any(|ids| !ids.is_empty()).then_some(*topic));
        }
        topics.into_iter().try_for_each(|topic| self.request_wraps(store, topic))
    }

    /// Returns whether drafts wait for the control events of `topic`.
    pub fn is_preferred(&self, topic: Topic) -> bool {
        self.preferred_topics.contains(&topic)
    }

    /// Starts the due rounds of those topics alone. They upload nothing.
    pub fn start_preferred_rounds(
        &mut self,
        store: &mut impl SyncStore,
        sink: &mut impl QuerySink,
        now: Time,
    ) -> Result<(), Error> {
        self.start_rounds(store, sink, &|_| Some(Class::Control), 0, now)
    }

    /// Compares the control events of `topics` on all paths at once, also on those whose replicas
    /// have lacked a quorum so far.
    pub fn set_exhaustive_topics(&mut self, topics: BTreeSet<Topic>) {
        let old_topics = std::mem::take(&mut self.exhaustive_topics);
        for topic in topics.difference(&old_topics) {
            if let Some(state) = self.topics.get_mut(topic) {
                state[Class::Control].plan.forget_without_quorum();
            }
            self.wake_topic(*topic);
        }
        self.exhaustive_topics = topics;
    }

    /// Lists the reachable replicas if they are no read quorum, and two disjoint paths have each read
    /// the control events of them all. One of those is honest, so further paths to them add nothing.
    pub(super) fn list_covered_replicas(&self, topic: Topic) -> Vec<RelayId> {
        let routes = self.routes();
        if routes.iter().all(|route| route.unreachable_relays.is_empty()) {
            return Vec::new();
        }
        let placement = self.topology.directory().get_placement(get_partition(&topic));
        let is_reached = |(_, id): &(usize, RelayId)| {
            routes.iter().any(|route| !route.unreachable_relays.contains(id))
        };
        let reached = placement.replicas().iter().copied().enumerate().filter(is_reached);
        let (mask, ids): (Vec<_>, Vec<_>) = reached.unzip();
        let is_covered = ids.len() < placement.quorums().read
            && self.topics.get(&topic).is_some_and(|state| {
                !state.interest.has_imports
                    && state[Class::Control].plan.covers_replicas(mask.into_iter().collect())
            });
        if is_covered { ids } else { Vec::new() }
    }

    /// Lists the paths on which no round of control events has ended.
    pub fn list_uncompared_paths(&mut self, topic: Topic) -> Vec<Path> {
        let plan = self.topics.get(&topic).map(|state| &state[Class::Control].plan);
        let paths = self.topology.list_paths(topic);
        let covered_replicas = self.list_covered_replicas(topic);
        let paths = paths.iter().map(|(path, _)| *path);
        paths
            .filter(|path| !covered_replicas.contains(&path.replica))
            .filter(|path| {
                !plan.is_some_and(|plan| plan.has_outcome(*path) || plan.is_redundant(*path))
            })
            .collect()
    }

    /// Returns whether a round downloads control events from a replica that has not answered
    /// directly.
    pub fn is_downloading_controls(&self, topic: Topic) -> bool {
        let plan = self.topics.get(&topic).map(|state| &state[Class::Control].plan);
        self.iter_pending(topic, Class::Control).any(|round| {
            round.has_differences() && !plan.is_some_and(|plan| plan.is_redundant(round.path))
        })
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
