//! Fetches of particular events outside any round.

use std::collections::BTreeSet;

use hoska_wire::placement::get_partition;
use hoska_wire::{Class, Envelope, EventId, ShortId, Topic, WrapHint};

use super::Reconciler;
use super::task::{Fetch, PACKET_LENGTH, Task, Work};
use crate::evidence::Evidence;
use crate::path::Path;
use crate::store::{Presence, SyncStore};
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// Single fetches are dropped above this many queued tasks. The store repeats its requests.
const MAX_QUEUED_FETCHES: usize = 4096;
/// More events in one commit are a backlog on a fast link, which queued fetches do not overlap.
const MAX_LIVE_ARRIVALS: usize = 256;
/// While the link may be full, each budget lets one byte in this many be downloaded twice.
const BYTES_PER_DUPLICATE: usize = 16;

/// Each fetch of a thread asks for this many times the events of the previous one. The last one
/// overshoots into events that the device has.
const THREAD_GROWTH_FACTOR: usize = 4;

/// The oldest reply that a fetch has supplied.
pub(super) struct ThreadTop {
    topic: Topic,
    wrap_hint: WrapHint,
    id: EventId,
    parent: EventId,
    /// For the fetch of `parent`.
    ancestor_count: u16,
}

/// Limits the downloads of events that may only be queued at the edge. One request for a
/// whole window is in flight, because only a full window shows whether the announcer is faster.
#[derive(Default)]
pub(super) struct DuplicateBudget {
    spent_length: usize,
    is_exhausted: bool,
}

impl Reconciler {
    /// From this attempt on, a fetch has the lowest priority.
    pub const FIRST_REPEATED_ATTEMPT: u32 = 2;

    /// Returns whether fetches for others must leave the rest of the queue to the device's own.
    pub fn has_long_queue(&self) -> bool {
        self.queue.len() >= MAX_QUEUED_FETCHES / 16
    }

    /// Fetches what held events wait for. From the second `attempt` on, one more relay is asked.
    pub fn fetch_missing(
        &mut self,
        topic: Topic,
        wrap_hint: WrapHint,
        ids: Vec<ShortId>,
        attempt: u32,
    ) {
        let extra_replica = attempt.checked_sub(1).and_then(|index| {
            let placement = self.topology.directory().get_placement(get_partition(&topic));
            let others = placement.fallbacks();
            others.get(index as usize % others.len().max(1)).copied()
        });
        let fetch = Fetch {
            ids,
            extra_replica,
            is_repeated: attempt >= Self::FIRST_REPEATED_ATTEMPT,
            ..Fetch::default()
        };
        self.start_fetch(topic, wrap_hint, fetch);
    }

    /// Fetches events that `announcer` has named and the edge has not delivered in time. If no path
    /// supplies them, the topic is compared through `announcer`.
    pub fn fetch_announced(&mut self, topic: Topic, announcer: ConnectionId, ids: Vec<ShortId>) {
        let Some(state) = self.topics.get(&topic) else { return };
        let fetch = Fetch { ids, announcer: Some(announcer), ..Fetch::default() };
        if !self.start_fetch(topic, state.interest.wrap_hint, fetch) {
            self.compare_topic(topic, announcer);
        }
    }

    /// Notes the last event of `page`, the answer to a single `fetch`, if it is a reply.
    pub(super) fn record_thread(&mut self, task: &Task, fetch: &Fetch, page: &[Envelope]) {
        if let Some(last) = page.last().filter(|_| task.round.is_none())
            && let Some(parent) = last.header().get_parent()
        {
            let length = page.len().min(1 + usize::from(fetch.ancestor_count));
            let ancestor_count = u16::try_from(length * THREAD_GROWTH_FACTOR).unwrap_or(u16::MAX);
            let (topic, wrap_hint, id) = (task.topic, task.wrap_hint, last.id());
            self.thread_tops.push(ThreadTop { topic, wrap_hint, id, parent, ancestor_count });
        }
    }

    /// Lowers the priority of `task` and the other parts of its single fetch, if `page` has a chunk.
    pub(super) fn record_chunks(&mut self, task: &mut Task, page: &[Envelope]) {
        let (&Work::Fetch(Fetch { first_task_id, has_chunks: false, announcer: None, .. }), None) =
            (&task.work, task.round)
        else {
            return;
        };
        if page.iter().all(|envelope| envelope.header().class != Class::Bulk) {
            return;
        }
        let mark_part = |task: &mut Task| match &mut task.work {
            Work::Fetch(fetch) if task.round.is_none() && fetch.first_task_id == first_task_id => {
                fetch.has_chunks = true;
                true
            }
            _ => false,
        };
        self.table.iter_items_mut().chain([task]).for_each(|task| _ = mark_part(task));
        let parts = Vec::from_iter(self.queue.extract_if(.., |_, task| mark_part(task)));
        self.queue.extend(parts.into_iter().map(|(_, task)| (task.get_queue_key(), task)));
    }

    /// Fetches the unknown parents of fetched replies that are held, with their ancestors. The
    /// store would discover and request those one at a time.
    pub(super) fn continue_threads(&mut self, store: &mut impl SyncStore) -> Result<(), Error> {
        for top in std::mem::take(&mut self.thread_tops) {
            let ThreadTop { topic, wrap_hint, id, parent, ancestor_count } = top;
            if let [Presence::HeldFromRelay | Presence::HeldImport] =
                store.list_presences(&[id])?[..]
            {
                let ids = store.filter_unknown(vec![parent.to_short()])?;
                self.start_fetch(
                    topic,
                    wrap_hint,
                    Fetch { ids, ancestor_count, ..Fetch::default() },
                );
            }
        }
        Ok(())
    }

    /// Lists the events of the topic's unfinished fetches that no path has denied or refused.
    pub fn list_unanswered_ids(&self, topic: Topic) -> BTreeSet<ShortId> {
        let tasks = self.iter_open_tasks().filter(|task| task.topic == topic);
        let ids = tasks.flat_map(|task| match &task.work {
            Work::Fetch(fetch) if fetch.tried_paths.is_empty() => &fetch.ids[..],
            _ => &[],
        });
        ids.copied().collect()
    }

    /// Omits the IDs of unfinished fetches, and returns false if the queue is full.
    fn start_fetch(&mut self, topic: Topic, wrap_hint: WrapHint, mut fetch: Fetch) -> bool {
        if self.queue.len() >= MAX_QUEUED_FETCHES / if fetch.is_repeated { 2 } else { 1 } {
            return false;
        }
        let mut pending_ids = BTreeSet::<ShortId>::new();
        for task in self.iter_open_tasks().filter(|task| task.topic == topic) {
            if let Work::Fetch(pending) = &task.work
                && (fetch.is_repeated || !pending.is_repeated)
                && (fetch.announcer.is_some() || task.round.is_none())
            {
                pending_ids.extend(&pending.ids);
            }
        }
        fetch.ids.retain(|id| !pending_ids.contains(id));
        // The edge delivers its queue oldest first, so the fetches take it newest first.
        let is_queued = fetch.announcer.is_some() && self.is_edge_queued;
        let rank = if is_queued { !(self.next_task_id as u32) } else { 0 };
        let work = Work::Fetch(Fetch { first_task_id: self.next_task_id, ..fetch });
        self.enqueue_task(Task { id: 0, topic, wrap_hint, round: None, rank, work });
        true
    }

    /// Ends a task for which no path is left. Only a fetch lets its round finish.
    pub(super) fn abandon_task(&mut self, task: &Task, now: Time) {
        match (&task.work, task.round) {
            (&Work::Fetch(Fetch { announcer: Some(announcer), .. }), _) => {
                self.compare_topic(task.topic, announcer);
            }
            (Work::Fetch(_), _) | (_, None) => {}
            (_, Some((_, path))) => return self.fail_rounds(task, path, now),
        }
        if let Some(round) = self.find_round_mut(task.topic, task.round) {
            round.evidence = Evidence::NONE;
        }
        self.close_task(task);
    }

    /// Returns whether `task` may be sent on `path` although the edge may deliver the same events.
    pub(super) fn admits_duplicates(&self, task: &Task, path: Path) -> bool {
        let Some(index) = self.select_budget(task, path) else { return true };
        !self.duplicate_budgets[index].is_exhausted
            && !self.table.iter_items().any(|other| self.select_budget(other, path) == Some(index))
    }

    /// Charges a page of `length` bytes that `task` has downloaded.
    pub(super) fn charge_duplicates(&mut self, task: &Task, path: Path, length: usize) {
        if let Some(index) = self.select_budget(task, path) {
            let budget = &mut self.duplicate_budgets[index];
            budget.spent_length += length;
            budget.is_exhausted |= budget.spent_length >= self.table.get_window(path);
        }
    }

    /// Short fetches have a budget of their own, so that a quiet topic passes the queue of a busy one.
    /// A round also finds the messages in the edge's queue missing, so its pages share the other budget.
    pub(super) fn select_budget(&self, task: &Task, path: Path) -> Option<usize> {
        let is_announced = matches!(task.work, Work::Fetch(Fetch { announcer: Some(_), .. }));
        let length = task.count_events() as usize * self.get_event_length(task);
        let is_message_page = matches!(task.round, Some((Class::Message, _))) && !task.is_bound();
        let may_duplicate = is_announced || (is_message_page && self.is_edge_queued);
        (may_duplicate && !self.is_faster_than_edge(path))
            .then_some(usize::from(is_announced && length <= PACKET_LENGTH))
    }

    pub(super) fn is_faster_than_edge(&self, path: Path) -> bool {
        self.topology.routes().first().is_none_or(|edge| self.is_much_faster(path, edge.connection))
    }

    /// Removes events from the fetches that wait for them. Call it before committing them.
    pub fn record_arrivals(&mut self, arrivals: &[Envelope]) {
        let length: usize = arrivals.iter().map(|envelope| envelope.bytes().len()).sum();
        for budget in &mut self.duplicate_budgets {
            budget.spent_length = budget.spent_length.saturating_sub(length / BYTES_PER_DUPLICATE);
            budget.is_exhausted &= budget.spent_length > 0;
        }
        if self.iter_open_tasks().next().is_none() || arrivals.len() > MAX_LIVE_ARRIVALS {
            return;
        }
        let ids = BTreeSet::from_iter(arrivals.iter().map(|envelope| envelope.id().to_short()));
        for task in self.table.iter_items_mut() {
            if let Work::Fetch(fetch) = &mut task.work {
                fetch.committed_ids.extend(fetch.ids.iter().filter(|id| ids.contains(id)));
            }
        }
        self.cancel_queued_ids(&ids, |_| true);
    }

    /// Removes `ids` from the selected fetches that are queued.
    pub(super) fn cancel_queued_ids(
        &mut self,
        ids: &BTreeSet<ShortId>,
        is_selected: impl Fn(&Fetch) -> bool,
    ) {
        let finished = self.queue.extract_if(.., |_, task| {
            let Work::Fetch(fetch) = &mut task.work else { return false };
            if is_selected(fetch) {
                fetch.ids.retain(|id| !ids.contains(id));
            }
            fetch.ids.is_empty()
        });
        for (_, task) in Vec::from_iter(finished) {
            self.close_task(&task);
        }
    }
}
