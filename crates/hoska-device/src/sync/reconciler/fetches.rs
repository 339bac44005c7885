//! Fetches of particular events, from one holder after another.

use std::collections::BTreeSet;

use hoska_wire::frame::Holder;
use hoska_wire::{ShortId, Topic, WrapHint};

use super::task::{Fetch, Task, Work};
use super::{Reconciler, Report};
use crate::sync::Time;

/// Single fetches are dropped above this many queued tasks. The replica repeats its requests.
const MAX_QUEUED_FETCHES: usize = 4096;

impl Reconciler {
    /// Fetches events outside any round, starting at the last of `fetch.fallbacks`. It omits the IDs
    /// of unfinished fetches, because the replica repeats a request faster than a busy relay answers.
    pub fn fetch_events(&mut self, topic: Topic, wrap_hint: WrapHint, mut fetch: Fetch) {
        let max_count = MAX_QUEUED_FETCHES / if fetch.is_repeated { 2 } else { 1 };
        if self.queue.len() >= max_count {
            return;
        }
        let mut pending_ids = BTreeSet::<ShortId>::new();
        for task in self.iter_tasks().filter(|it| it.topic == topic && it.classes.is_empty()) {
            if let Work::Fetch(pending) = &task.work
                && (fetch.is_repeated || !pending.is_repeated)
            {
                pending_ids.extend(&pending.ids);
            }
        }
        fetch.ids.retain(|id| !pending_ids.contains(id));
        if !fetch.ids.is_empty() {
            let holder = fetch.fallbacks.pop().unwrap_or(Holder::Any);
            let (classes, work) = (Vec::new(), Work::Fetch(fetch));
            self.enqueue_task(Task { topic, wrap_hint, holder, classes, rank: 0, work });
        }
    }

    /// Removes events that have been committed meanwhile from queued fetches and later remainders.
    pub fn cancel_fetches(&mut self, committed_ids: &[ShortId], now: Time) {
        if self.iter_tasks().next().is_none() || committed_ids.is_empty() {
            return;
        }
        let committed_ids = BTreeSet::from_iter(committed_ids);
        let requested_ids = self.in_flight.values().flat_map(|request| match &request.task.work {
            Work::Fetch(fetch) => &fetch.ids[..],
            _ => &[],
        });
        let is_obsolete =
            |id: &&ShortId| committed_ids.contains(id) || self.obsolete_ids.contains(id);
        self.obsolete_ids = requested_ids.filter(is_obsolete).copied().collect();
        let finished = self.queue.extract_if(.., |_, task| {
            let Work::Fetch(fetch) = &mut task.work else { return false };
            fetch.ids.retain(|id| !committed_ids.contains(id));
            fetch.ids.is_empty()
        });
        for (_, task) in Vec::from_iter(finished) {
            self.finish_task(task, false, now);
        }
    }

    /// Asks the next holder of a fetch, if it has one, for `ids`.
    pub(super) fn fetch_from_fallback(&mut self, task: &Task, ids: Vec<ShortId>) {
        let (topic, Work::Fetch(fetch)) = (task.topic, &task.work) else { return };
        let fetch = Fetch { ids, fallbacks: fetch.fallbacks.clone(), ..*fetch };
        if !fetch.fallbacks.is_empty() {
            self.fetch_events(topic, task.wrap_hint, fetch);
        } else if fetch.has_second_route && !fetch.ids.is_empty() {
            self.reports.push(Report::Unfetched { topic, fetch });
        }
    }
}
