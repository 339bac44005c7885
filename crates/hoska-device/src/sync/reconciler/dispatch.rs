//! Chooses the next queries, and sizes their pages to the window.

use hoska_wire::Class;
use hoska_wire::frame::RequestId;
use hoska_wire::query::MAX_PAGE_BYTES;

use super::task::{PageSize, Task};
use super::{InFlight, MIN_WINDOW, OutgoingQuery, Reconciler};
use crate::sync::Time;

/// On a fast link, late answers mean a busy relay. Equal windows would then make a device in many
/// groups finish last, so each unsettled round raises the minimum by this much.
const MIN_WINDOW_PER_ROUND: usize = 2 << 10;
/// Bounds that increase to one second of a link with 1 Mbit/s.
const MAX_COUNTED_ROUNDS: usize = 56;
/// Several pages share the window, so that the link is busy while the next request travels.
const PAGES_PER_WINDOW: usize = 4;
/// While drafts wait on a slow link. Their queries and publishes queue behind this many comparisons,
/// which is half a second of a 2G uplink.
const MAX_QUERIES_WITH_DRAFTS: usize = 16;

impl Reconciler {
    /// Sends the queries that fit into the window. `send` returns the request ID that it assigned.
    pub fn dispatch_queries(
        &mut self,
        mut send: impl FnMut(OutgoingQuery) -> RequestId,
        is_link_fast: bool,
        now: Time,
    ) {
        let round_count =
            if is_link_fast { self.unsettled.len().min(MAX_COUNTED_ROUNDS) } else { 0 };
        self.window.set_min_size(MIN_WINDOW + round_count * MIN_WINDOW_PER_ROUND);
        self.paused_until = self.paused_until.map(|pause| pause.filter(|time| *time > now));
        let max_in_flight = match is_link_fast || self.preferred_topics.is_empty() {
            true => self.max_in_flight,
            false => self.max_in_flight.min(MAX_QUERIES_WITH_DRAFTS),
        };
        while self.in_flight.len() < max_in_flight
            && let Some(task) = self.take_next_task()
        {
            let Some(mut task) = self.reduce_to_sample(task, now) else { continue };
            if let Some(rest) = task.split_off_rest(self.get_page_size(PAGES_PER_WINDOW)) {
                self.enqueue_task(rest);
            }
            if task.rank == 0 || self.queue.is_empty() {
                task.convert_long_read(self.get_page_size(1));
            }
            // The pages of one range are sequential, so fewer ranges get larger pages.
            let range_count = 1 + self.in_flight.len() + self.queue.len();
            let page = self.get_page_size(range_count.min(PAGES_PER_WINDOW));
            let Task { topic, wrap_hint, holder, .. } = task;
            let query = task.build_query(page);
            let request_id = send(OutgoingQuery { topic, wrap_hint, holder, query });
            let reserved_length = task.estimate_answer_length(page);
            let departure = self.window.record_departure(now);
            self.in_flight.insert(request_id, InFlight { task, reserved_length, departure });
        }
        let is_busy = !self.in_flight.is_empty() || !self.queue.is_empty();
        self.stall_start = is_busy.then(|| self.stall_start.unwrap_or(now));
    }

    fn get_page_size(&self, pages_per_window: usize) -> PageSize {
        let length = (self.window.size() / pages_per_window).min(MAX_PAGE_BYTES as usize);
        PageSize { length, event_length: self.event_length }
    }

    fn take_next_task(&mut self) -> Option<Task> {
        // Messages that arrive before their keys would take the gate's slow path.
        let is_blocked = |task: &Task| {
            task.get_priority() == Class::Message && self.is_downloading(task.topic, Class::Control)
        };
        let get_precedence = |task: &Task| {
            let priority = task.get_priority();
            (priority, priority != Class::Control || !self.preferred_topics.contains(&task.topic))
        };
        let control_tasks = self
            .queue
            .iter()
            .take_while(|(key, _)| key.0 == Class::Control && !self.preferred_topics.is_empty());
        let (&key, task) = control_tasks
            .min_by_key(|(_, task)| get_precedence(task))
            .or_else(|| self.queue.iter().find(|(_, task)| !is_blocked(task)))?;
        if self.paused_until[task.get_priority() as usize].is_some() {
            return None;
        }
        // Requests of lower precedence do not count, so they cannot delay this one.
        let requests = self.in_flight.values();
        let reserved_length: usize = requests
            .filter(|request| get_precedence(&request.task) <= get_precedence(task))
            .map(|request| request.reserved_length)
            .sum();
        (reserved_length < self.window.size()).then(|| self.queue.remove(&key)).flatten()
    }

    pub(super) fn insert_task(&mut self, task: Task) {
        self.queue.insert((task.get_priority(), task.rank, self.next_sequence), task);
        self.next_sequence += 1;
    }
}
