//! Assigns queued tasks to paths, and hedges the overdue ones.

use std::cmp::Reverse;
use std::time::Duration;

use hoska_wire::query::MAX_PAGE_BYTES;
use hoska_wire::{Class, Topic};

use super::task::{Fetch, PACKET_LENGTH, PageSize, Task, Work};
use super::{QuerySink, Reconciler, SYNCED_CLASSES};
use crate::Error;
use crate::replica::Replica;
use crate::sync::path::{HolderRole, Path};
use crate::sync::work_table::{Priority, RequestKey, Transmission};
use crate::sync::{ConnectionId, Time};

/// A request is hedged after this long even if its connection is busy, which a relay can fake.
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(3);

enum Assignment {
    Send(Path),
    Wait,
    /// No path is left to ask.
    Exhausted,
    /// The path of its round is blocked, and another needs a round.
    Preempted,
}

impl Reconciler {
    /// Sends the queued tasks that fit into the windows.
    pub fn dispatch_queries(&mut self, sink: &mut impl QuerySink, now: Time) {
        self.dispatch_tasks(sink, true, now);
        self.dispatch_tasks(sink, false, now);
    }

    /// Sends either the tasks that drafts wait for, or the others.
    pub(super) fn dispatch_tasks(
        &mut self,
        sink: &mut impl QuerySink,
        is_preferred: bool,
        now: Time,
    ) {
        let mut start = (Class::Control, 0, 0);
        while let Some((&key, task)) = self.queue.range(start..).next() {
            start = (key.0, key.1, key.2 + 1);
            let priority = self.get_priority(task);
            if is_preferred && (key.0 > Class::Control || self.preferred_topics.is_empty()) {
                break;
            } else if is_preferred != (priority == 0) {
                continue;
            } else if !self.has_any_room(priority) {
                break;
            }
            let Some(task) = self.queue.remove(&key) else { break };
            match self.assign_task(&task, now) {
                Assignment::Send(path) => self.send_task(sink, task, path, None, now),
                Assignment::Wait => drop(self.queue.insert(key, task)),
                Assignment::Exhausted => self.abandon_fetch(&task, now),
                Assignment::Preempted => self.fail_rounds(&task, now),
            }
        }
    }

    pub(super) fn is_backed_up(&self, path: Path) -> bool {
        self.topology.find_route(path.connection).is_some_and(|route| route.is_backed_up)
    }

    pub(super) fn has_any_room(&self, priority: Priority) -> bool {
        let mut routes = self.topology.routes().iter();
        routes
            .any(|route| route.is_responsive && self.table.has_room_on(route.connection, priority))
    }

    /// The first comparison of a topic precedes those that only confirm it.
    pub(super) fn get_comparison_priority(&self, topic: Topic) -> Priority {
        let is_first = SYNCED_CLASSES.iter().any(|class| self.is_catching_up(topic, *class));
        if self.preferred_topics.contains(&topic) { 0 } else { 2 - Priority::from(is_first) }
    }

    fn get_priority(&self, task: &Task) -> Priority {
        match (&task.work, task.get_class()) {
            (Work::Compare(_), _) => self.get_comparison_priority(task.topic),
            (_, Class::Control) if self.preferred_topics.contains(&task.topic) => 0,
            (_, class) => 1 + class as Priority,
        }
    }

    fn assign_task(&mut self, task: &Task, now: Time) -> Assignment {
        let (topic, priority) = (task.topic, self.get_priority(task));
        // Messages that arrive before their keys would take the gate's slow path. Nor may they fill
        // the link ahead of the queries that drafts wait for.
        let lacks_keys = self.is_downloading(topic, Class::Control)
            && self.is_catching_up(topic, Class::Control);
        if task.get_class() == Class::Message && (lacks_keys || self.table.is_throttled) {
            return Assignment::Wait;
        }
        let mut paths = self.list_task_paths(task);
        if paths.is_empty() && matches!(task.work, Work::Fetch(_)) {
            return Assignment::Exhausted;
        }
        paths.retain(|path| self.table.is_usable(*path, priority));
        if paths.is_empty() && self.find_other_round(task, |_| true, now).is_some() {
            return Assignment::Preempted;
        }
        if !paths.iter().all(|path| self.is_backed_up(*path)) {
            paths.retain(|path| !self.is_backed_up(*path));
        }
        // Only a round's backlog overflows to further paths. A single fetch waits for its best one.
        paths.truncate(if task.classes.is_empty() { 1 } else { usize::MAX });
        let path = paths.into_iter().find(|path| self.table.has_room(*path, priority));
        path.filter(|path| self.admits_duplicates(task, *path))
            .map_or(Assignment::Wait, Assignment::Send)
    }

    /// Lists the paths that can perform `task`, best first.
    fn list_task_paths(&mut self, task: &Task) -> Vec<Path> {
        let mut paths = self.topology.list_paths(task.topic).to_vec();
        let no_fetch = Fetch::default();
        let fetch = if let Work::Fetch(fetch) = &task.work { fetch } else { &no_fetch };
        for route in self.topology.routes() {
            let path = fetch.extra_holder.and_then(|holder| route.find_path(holder));
            paths.extend(path.map(|path| (path, HolderRole::IdleStandIn)));
        }
        paths.retain(|(path, _)| fetch.accepts_path(*path));
        let state = task.classes.first().zip(self.topics.get(&task.topic));
        let state = state.map(|(class, topic)| &topic.classes[*class as usize]);
        if let Some((plan, round)) =
            state.and_then(|state| Some((&state.plan, state.round.as_ref()?)))
        {
            paths.retain(|&(path, role)| {
                let is_promising = (role == HolderRole::Home || path.holder == round.path.holder)
                    && !plan.is_deficient(path)
                    && !round.excluded_paths.contains(&path);
                path == round.path
                    || (!task.is_bound() && is_promising)
                    || fetch.tried_paths.contains(&round.path)
            });
            // Both connections may lead through one slow relay, so a backlog tries every path.
            let length = task.count_events().saturating_mul(self.get_event_length(task) as u64);
            let is_backlog = length > 2 * self.table.get_window(round.path) as u64;
            paths.sort_by_cached_key(|&(path, _)| {
                let capacity = is_backlog.then(|| self.table.get_capacity(path));
                let penalty = self.table.get_penalty(path);
                (Reverse(capacity), path != round.path, penalty, path.count_shared(round.path))
            });
        } else {
            // The edge has not delivered what was announced, so it counts as tried.
            let edge = self.topology.routes().first().filter(|_| fetch.announcer.is_some());
            paths.sort_by_cached_key(|&(path, role)| {
                let tried_paths = fetch.tried_paths.iter();
                let shared_count: usize = tried_paths.map(|other| path.count_shared(*other)).sum();
                let is_announcer = fetch.announcer == Some(path.connection);
                let has_edge = edge.is_some_and(|edge| path.contains(edge.relay));
                let is_idle = role == HolderRole::IdleStandIn;
                (is_idle, !is_announcer, has_edge, shared_count, self.table.get_penalty(path))
            });
        }
        paths.into_iter().map(|(path, _)| path).collect()
    }

    /// Returns another usable path on which the class of `task` needs a round, if the running one
    /// should yield to it. That discards work, so each further round gets twice as long.
    fn find_other_round(
        &mut self,
        task: &Task,
        is_accepted: impl Fn((&Self, Path)) -> bool,
        now: Time,
    ) -> Option<Path> {
        let class = *task.classes.first().filter(|_| task.is_bound())?;
        let state = &self.topics.get(&task.topic)?.classes[class as usize];
        let (round, failure_count) = (state.round.as_ref()?, state.plan.failure_count);
        let timeout = self.table.latency.get_timeout(Duration::ZERO);
        // Relays queue lists like pages, so a comparison that is answered sooner proves nothing.
        let timeout = match (&task.work, failure_count) {
            (Work::Compare(_), 0) => Duration::ZERO,
            (Work::Compare(_), _) => timeout * 2,
            _ => MAX_HEDGE_DELAY,
        };
        if now < round.progress_time + timeout * (1 << failure_count.min(8)) {
            return None;
        }
        let (own_path, priority) = (round.path, self.get_priority(task));
        let mut rounds = self.list_needed_rounds(task.topic, class);
        rounds.retain(|&(path, time)| {
            time <= now
                && path != own_path
                && self.table.is_usable(path, priority)
                && is_accepted((self, path))
        });
        rounds.into_iter().map(|(path, _)| path).min_by_key(|path| path.count_shared(own_path))
    }

    /// Repeats the most urgent overdue request on the path that has least in common with its own.
    /// A comparison cannot move, so its round yields to one that is due on another path.
    pub(super) fn send_hedge(
        &mut self,
        replica: &mut impl Replica,
        sink: &mut impl QuerySink,
        is_publishing: &impl Fn(Topic) -> bool,
        now: Time,
    ) -> Result<(), Error> {
        for key in self.table.list_overdue() {
            let Some(request) = self.table.get(key) else { continue };
            if !self.open_tasks.contains(&request.item.id) {
                continue;
            }
            let (task, slow_path, priority) =
                (request.item.clone(), request.path, request.priority);
            let route = self.topology.find_route(slow_path.connection);
            let progress_time =
                request.sent_at.max(route.map_or(Time::ZERO, |route| route.fragment_time));
            let is_urgent = now >= progress_time + MAX_HEDGE_DELAY;
            let is_accepted = |(reconciler, path): (&Self, Path)| {
                reconciler.table.accepts_hedge(path, priority)
                    && reconciler.select_budget(&task, path).is_none()
                    && (is_urgent || reconciler.is_much_faster(path, slow_path.connection))
            };
            let paths = if task.is_bound() { Vec::new() } else { self.list_task_paths(&task) };
            let paths = paths.into_iter().filter(|path| is_accepted((self, *path)));
            if let Some(path) = paths.min_by_key(|path| path.count_shared(slow_path)) {
                self.send_task(sink, task, path, Some(key), now);
                break;
            } else if let Some(path) = self.find_other_round(&task, is_accepted, now) {
                self.fail_rounds(&task, now);
                let is_publishing = is_publishing(task.topic);
                return self.start_round(
                    replica,
                    sink,
                    (task.topic, path),
                    is_publishing,
                    Some(key),
                    now,
                );
            }
        }
        Ok(())
    }

    /// Returns whether `path` has twice the rate at which `connection` receives. Otherwise the
    /// device's link may be full, and what is late on `connection` is only queued.
    pub(super) fn is_much_faster(&self, path: Path, connection: ConnectionId) -> bool {
        let rate = self.topology.find_route(connection).map_or(0.0, |route| route.receive_rate);
        self.table.get_goodput(path) > 2.0 * rate
    }

    /// Sends about one page of `task`. A hedge asks for a short one, because it may lose.
    pub(super) fn send_task(
        &mut self,
        sink: &mut impl QuerySink,
        mut task: Task,
        path: Path,
        original: Option<RequestKey>,
        now: Time,
    ) {
        let event_length = self.get_event_length(&task);
        let get_size = |length: usize| PageSize { length, event_length };
        let window = get_size(self.table.get_window(path));
        let mut page = get_size(self.table.get_request_length(path).min(MAX_PAGE_BYTES as usize));
        if self.select_budget(&task, path).is_some() {
            page.length = window.length / 2;
        }
        if original.is_some() {
            page.length = PACKET_LENGTH / 2;
        } else if let Some(rest) = task.split_off_rest(page) {
            self.enqueue_task(rest);
        } else if self.queue.is_empty() {
            // The pages of one range are sequential, so the last range gets longer ones.
            page.length = (2 * page.length).min(MAX_PAGE_BYTES as usize);
        }
        task.convert_long_read(2 * window.count_events());
        let route = self.topology.find_route(path.connection);
        let transmission = Transmission {
            path,
            round_trip: route.map_or(Duration::ZERO, |route| route.round_trip),
            priority: self.get_priority(&task),
            length: task.estimate_length(page),
            original,
        };
        let request_id = sink.send_query(path, task.topic, task.wrap_hint, task.build_query(page));
        self.table.insert(request_id, task, transmission, now);
    }
}
