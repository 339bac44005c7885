//! Assigns queued tasks to paths, and hedges the overdue ones.

use std::cmp::Reverse;
use std::time::Duration;

use hoska_wire::frame::ComparisonPurpose;
use hoska_wire::query::MAX_PAGE_BYTES;
use hoska_wire::{Class, Topic};

use super::task::{Fetch, PACKET_LENGTH, PageSize, Task, Work};
use super::{QuerySink, Reconciler};
use crate::path::{Path, ReplicaRole, Topology};
use crate::store::SyncStore;
use crate::work_table::{Priority, RequestKey, Transmission};
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// A request is hedged after this long even if its connection is busy, which a relay can fake.
pub(super) const MAX_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// After this many empty pages, a round no longer splits its ranges. A replica can claim events in
/// billions of epochs.
const MAX_EMPTY_PAGE_COUNT: u32 = 64;

enum Assignment {
    Send(Path),
    Wait,
    /// No path is left to ask.
    Exhausted,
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
            } else if !self.has_any_room(priority) || (self.is_paused && key.0 > Class::Control) {
                break;
            }
            let Some(task) = self.queue.remove(&key).filter(|task| self.is_open(task)) else {
                continue;
            };
            match self.assign_task(&task) {
                Assignment::Send(path) => self.send_task(sink, task, (path, priority), None, now),
                Assignment::Wait => drop(self.queue.insert(key, task)),
                Assignment::Exhausted => self.abandon_task(&task, now),
            }
        }
    }

    pub(super) fn is_backed_up(&self, path: Path) -> bool {
        self.topology.find_route(path.connection).is_some_and(|route| route.is_backed_up)
    }

    /// Returns whether `path` leads through another relay to a replica whose own connection has a
    /// late request. Both answers cross that replica's uplink.
    fn has_late_replica(&self, path: Path) -> bool {
        let mut routes = self.topology.routes().iter().filter(|route| route.relay == path.replica);
        path.relay != path.replica
            && routes.any(|it| self.table.get_penalty(Path::to_relay(it.connection, it.relay)).0)
    }

    pub(super) fn has_any_room(&self, priority: Priority) -> bool {
        let mut routes = self.topology.routes().iter();
        routes
            .any(|route| route.is_responsive && self.table.has_room_on(route.connection, priority))
    }

    fn get_priority(&self, task: &Task) -> Priority {
        match task.get_class() {
            Class::Control if self.preferred_topics.contains(&task.topic) => 0,
            class => 1 + class as Priority,
        }
    }

    fn get_purpose(&self, task: &Task) -> ComparisonPurpose {
        let is_repetition = |key| {
            let round = self.find_round(task.topic, Some(key));
            round.is_some_and(|round| round.purpose == ComparisonPurpose::Repetition)
        };
        if self.get_priority(task) == 0 {
            ComparisonPurpose::Draft
        } else if matches!(task.work, Work::Compare(_))
            && task.list_rounds().into_iter().all(is_repetition)
        {
            ComparisonPurpose::Repetition
        } else {
            ComparisonPurpose::CatchUp
        }
    }

    fn assign_task(&mut self, task: &Task) -> Assignment {
        let (topic, priority) = (task.topic, self.get_priority(task));
        // Messages that arrive before their keys would take the gate's slow path.
        let lacks_keys = self.is_downloading(topic, Class::Control)
            && self.is_catching_up(topic, Class::Control);
        if task.get_class() == Class::Message && lacks_keys {
            return Assignment::Wait;
        }
        let mut paths = self.list_task_paths(task);
        if paths.is_empty() {
            return Assignment::Exhausted;
        }
        paths.retain(|path| self.table.is_usable(*path, priority));
        if paths.is_empty() && task.is_bound() && self.may_stall(task, self.last_advance_time) {
            self.set_stalled(task, true);
            self.wakeups.insert(topic, Time::ZERO);
        }
        if !paths.iter().all(|path| self.is_backed_up(*path)) {
            paths.retain(|path| !self.is_backed_up(*path));
        }
        if task.round.is_some() && !paths.iter().all(|path| self.has_late_replica(*path)) {
            paths.retain(|path| !self.has_late_replica(*path));
        }
        // Only a round's backlog overflows to further paths. A single fetch waits for its best one.
        paths.truncate(if task.round.is_none() { 1 } else { usize::MAX });
        let path = paths.into_iter().find(|path| self.table.has_room(*path, priority));
        path.filter(|path| self.admits_duplicates(task, *path))
            .map_or(Assignment::Wait, Assignment::Send)
    }

    /// Lists the paths that can perform `task`, best first.
    fn list_task_paths(&mut self, task: &Task) -> Vec<Path> {
        let no_fetch = Fetch::default();
        let fetch = if let Work::Fetch(fetch) = &task.work { fetch } else { &no_fetch };
        let routes = self.topology.routes().iter();
        let extra_paths = routes.filter_map(|route| route.find_path(fetch.extra_replica?));
        let extra_paths = Vec::from_iter(extra_paths.chain(task.round.map(|(_, path)| path)));
        let mut paths = list_paths(&mut self.topology, task.topic, extra_paths);
        paths.retain(|(path, _)| fetch.accepts_path(*path));
        let plan =
            task.round.and_then(|(class, _)| Some(&self.topics.get(&task.topic)?[class].plan));
        if let Some((plan, round)) = plan.zip(self.find_round(task.topic, task.round)) {
            paths.retain(|&(path, role)| {
                let is_promising = (role == ReplicaRole::Primary
                    || path.replica == round.path.replica)
                    && !plan.is_deficient(path)
                    && !round.excluded_paths.contains(&path);
                path == round.path
                    || (!task.is_bound() && is_promising)
                    || fetch.tried_paths.contains(&round.path)
            });
            // Both connections may lead through one slow relay, so a backlog tries every path.
            let length = task.count_events().saturating_mul(self.get_event_length(task) as u64);
            let is_backlog = length > 2 * self.table.get_window(round.path) as u64;
            // A page from a remote replica crosses the uplinks of two relays.
            let mut local_paths = Vec::from_iter(paths.iter().map(|(path, _)| *path));
            local_paths.retain(|path| is_backlog && path.replica == path.relay);
            paths.retain(|&(path, _)| {
                let is_detour = |local: &Path| local.relay == path.relay && *local != path;
                path == round.path || !local_paths.iter().any(is_detour)
            });
            paths.sort_by_cached_key(|&(path, _)| {
                let capacity = is_backlog.then(|| self.table.get_capacity(path));
                let penalty = self.table.get_penalty(path);
                (
                    penalty.0,
                    Reverse(capacity),
                    path != round.path,
                    penalty,
                    path.count_shared(round.path),
                )
            });
        } else {
            // The edge has not delivered what was announced, so it counts as tried.
            let edge = self.topology.routes().first().filter(|_| fetch.announcer.is_some());
            paths.sort_by_cached_key(|&(path, role)| {
                let tried_paths = fetch.tried_paths.iter();
                let shared_count: usize = tried_paths.map(|other| path.count_shared(*other)).sum();
                let is_announcer = fetch.announcer == Some(path.connection);
                let has_edge = edge.is_some_and(|edge| path.contains(edge.relay));
                let is_idle = role == ReplicaRole::IdleFallbackReplica;
                (is_idle, !is_announcer, has_edge, shared_count, self.table.get_penalty(path))
            });
        }
        paths.into_iter().map(|(path, _)| path).collect()
    }

    /// Repeats the most urgent overdue request on the path that has least in common with its own.
    /// A comparison or a list cannot move, so its hedge is a round that is due on another path.
    pub(super) fn send_hedge(
        &mut self,
        store: &mut impl SyncStore,
        sink: &mut impl QuerySink,
        find_published_class: &impl Fn(Topic) -> Option<Class>,
        now: Time,
    ) -> Result<(), Error> {
        for key in self.table.list_overdue() {
            let Some(request) = self.table.get(key).filter(|request| self.is_open(&request.item))
            else {
                continue;
            };
            let (mut task, slow_path, priority) =
                (request.item.clone(), request.path, request.priority);
            if !task.remove_committed_ids() {
                self.close_task(&task);
                continue;
            }
            let route = self.topology.find_route(slow_path.connection);
            let progress_time =
                request.sent_at.max(route.map_or(Time::ZERO, |route| route.fragment_time));
            let is_urgent = now >= progress_time + MAX_HEDGE_DELAY;
            let mut paths = if !task.is_bound() {
                self.list_task_paths(&task)
            } else if self.may_stall(&task, now) {
                self.list_replacement_paths(&task, now)
            } else {
                continue;
            };
            paths.retain(|&path| {
                self.table.accepts_hedge(path, key)
                    && self.select_budget(&task, path).is_none()
                    && (is_urgent || self.is_much_faster(path, slow_path.connection))
            });
            let Some(path) = paths
                .into_iter()
                .min_by_key(|path| (!path.is_disjoint(slow_path), path.relay == slow_path.relay))
            else {
                continue;
            };
            if task.is_bound() {
                self.set_stalled(&task, true);
                let (round, published_class) =
                    ((task.topic, path), find_published_class(task.topic));
                return self.start_round(store, sink, round, published_class, Some(key), now);
            }
            self.send_task(sink, task, (path, priority), Some(key), now);
            break;
        }
        Ok(())
    }

    /// Lists the paths on which rounds would be due without those of `task`.
    fn list_replacement_paths(&mut self, task: &Task, now: Time) -> Vec<Path> {
        let rounds = task.list_rounds().into_iter();
        let rounds =
            rounds.flat_map(|(class, path)| self.list_needed_rounds(task.topic, class, Some(path)));
        rounds.filter(|(_, time)| *time <= now).map(|(path, _)| path).collect()
    }

    /// Returns whether `path` has twice the rate at which `connection` and all others but its own
    /// receive. Otherwise the device's link may be full, and what is late on `connection` is only queued.
    pub(super) fn is_much_faster(&self, path: Path, connection: ConnectionId) -> bool {
        let routes = self.topology.routes().iter();
        let routes = routes
            .filter(|route| route.connection == connection || route.connection != path.connection);
        self.table.get_goodput(path) > 2.0 * routes.map(|route| route.receive_rate).sum::<f64>()
    }

    /// Sends about one page of `task`. A hedge asks for a short one, because it may lose.
    pub(super) fn send_task(
        &mut self,
        sink: &mut impl QuerySink,
        mut task: Task,
        (path, priority): (Path, Priority),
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
        let round =
            self.find_round(task.topic, task.round).filter(|_| matches!(task.work, Work::Read(_)));
        let is_sparse = round.is_some_and(|round| round.empty_page_count >= MAX_EMPTY_PAGE_COUNT);
        if original.is_some() {
            page.length = PACKET_LENGTH / 2;
        } else if !is_sparse && let Some(rest) = task.split_off_rest(page) {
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
            priority,
            length: task.estimate_length(page),
            original,
        };
        let (query, purpose) = (task.build_query(page), self.get_purpose(&task));
        let request_id = sink.send_query(path, task.topic, task.wrap_hint, query, purpose);
        self.table.insert(request_id, task, transmission, now);
    }
}

/// Lists the usual paths of `topic`, and then those of `extra_paths` that are reachable. A checkpoint
/// can name any relay as a replica.
pub(super) fn list_paths(
    topology: &mut Topology,
    topic: Topic,
    extra_paths: impl IntoIterator<Item = Path>,
) -> Vec<(Path, ReplicaRole)> {
    let mut paths = topology.list_paths(topic).to_vec();
    for Path { connection, replica, .. } in extra_paths {
        let path = topology.find_route(connection).and_then(|route| route.find_path(replica));
        let path = path.filter(|path| {
            topology.directory().find_relay(&replica).is_some()
                && paths.iter().all(|(other, _)| other != path)
        });
        paths.extend(path.map(|path| (path, ReplicaRole::IdleFallbackReplica)));
    }
    paths
}
