//! Starts rounds, and ends each when its last task has finished.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::{Class, Topic};

use super::plan::RoundRequest;
use super::task::{Task, Work};
use super::topic::Round;
use super::{QuerySink, Reconciler, Report};
use crate::Error;
use crate::replica::Replica;
use crate::sync::Time;
use crate::sync::path::{HolderRole, Path};
use crate::sync::work_table::{Priority, RequestKey};

/// How long a round that would upload waits for the device's own uploads, which it would repeat.
const UPLOAD_POSTPONEMENT: Duration = Duration::from_millis(500);

impl Reconciler {
    pub(super) fn request_rounds(
        &mut self,
        topic: Topic,
        classes: &[Class],
        path: Path,
        request: RoundRequest,
    ) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        classes.iter().for_each(|class| state.get_class(*class).plan.request_round(path, request));
        self.wake_topic(topic);
    }

    /// Starts the due rounds for which there is room: those that drafts wait for, then first ones.
    pub(super) fn start_rounds(
        &mut self,
        replica: &mut impl Replica,
        sink: &mut impl QuerySink,
        is_publishing: &impl Fn(Topic) -> bool,
        max_priority: Priority,
        now: Time,
    ) -> Result<(), Error> {
        let topics = self.wakeups.iter().filter(|(_, time)| **time <= now).map(|(topic, _)| *topic);
        let mut topics = Vec::from_iter(topics);
        topics.sort_by_cached_key(|topic| self.get_comparison_priority(*topic));
        for topic in topics {
            let priority = self.get_comparison_priority(topic);
            if priority > max_priority || !self.has_any_room(priority) {
                break;
            }
            let is_publishing = is_publishing(topic);
            while let Some(path) = self.select_round_path(topic, is_publishing, now)
                && self.table.has_room(path, priority)
            {
                self.start_round(replica, sink, (topic, path), is_publishing, None, now)?;
            }
        }
        Ok(())
    }

    /// Returns the best usable path for a due round of an idle class, and updates the topic's wakeup.
    fn select_round_path(&mut self, topic: Topic, is_publishing: bool, now: Time) -> Option<Path> {
        self.wakeups.remove(&topic);
        for class in &mut self.topics.get_mut(&topic)?.classes {
            for request in class.plan.requests.values_mut() {
                if is_publishing && request.upload_time.is_some_and(|time| time <= now) {
                    request.upload_time = Some(now + UPLOAD_POSTPONEMENT);
                }
            }
        }
        let mut rounds = Vec::new();
        for class in Class::ALL {
            if self.find_round(topic, class).is_none() {
                rounds.extend(self.list_needed_rounds(topic, class));
            }
        }
        let priority = self.get_comparison_priority(topic);
        let (due, later): (Vec<_>, Vec<_>) = rounds.into_iter().partition(|(_, time)| *time <= now);
        let paths = due.iter().map(|(path, _)| *path);
        let usable_paths = paths.filter(|path| self.table.is_usable(*path, priority));
        let path = usable_paths
            .min_by_key(|path| (self.table.get_penalty(*path).0, self.is_backed_up(*path)));
        let wakeup = due.iter().chain(&later).map(|(_, time)| *time).min();
        self.wakeups.extend(wakeup.map(|time| (topic, time)));
        path
    }

    /// Lists the rounds that a class needs, each with its earliest time, best first.
    pub(super) fn list_needed_rounds(&mut self, topic: Topic, class: Class) -> Vec<(Path, Time)> {
        let Some(state) = self.topics.get(&topic) else { return Vec::new() };
        let plan = &state.classes[class as usize].plan;
        if !plan.is_automatic && plan.requests.is_empty() {
            return Vec::new();
        }
        let paths = self.topology.list_paths(topic);
        let mut rounds = plan.list_rounds(&paths, self.topology.directory().relays.len());
        if class == Class::Message {
            rounds.iter_mut().for_each(|(_, time)| *time = self.message_resume_time.max(*time));
        }
        rounds
    }

    /// Starts the rounds of all idle classes that are due on `path`. They share one query.
    pub(super) fn start_round(
        &mut self,
        replica: &mut impl Replica,
        sink: &mut impl QuerySink,
        (topic, path): (Topic, Path),
        is_publishing: bool,
        original: Option<RequestKey>,
        now: Time,
    ) -> Result<(), Error> {
        let paths = self.topology.list_paths(topic);
        let role = paths
            .iter()
            .find(|entry| entry.0 == path)
            .map_or(HolderRole::IdleStandIn, |entry| entry.1);
        let (mut classes, mut ranges) = (Vec::new(), Vec::new());
        for class in Class::ALL {
            let rounds = self.list_needed_rounds(topic, class);
            let is_due = rounds.iter().any(|&(other, time)| other == path && time <= now);
            let Some(state) = self.topics.get_mut(&topic) else { return Ok(()) };
            if !is_due || state.get_class(class).round.is_some() {
                continue;
            }
            let comparisons = state.list_comparisons(replica, class)?;
            let has_imports = state.interest.has_imports;
            let class_state = state.get_class(class);
            if comparisons.is_empty() {
                class_state.plan = Default::default();
                self.unsettled.remove(&(topic, class));
                continue;
            }
            let request = class_state.plan.start_round(path, now);
            class_state.round = Some(Round {
                path,
                role,
                request,
                may_upload: !is_publishing && (has_imports || request.upload_time.is_some()),
                open_tasks: BTreeSet::new(),
                excluded_paths: Vec::new(),
                progress_time: now,
                known_page_count: 0,
                is_exact: true,
                is_outdated: false,
                is_holder_complete: true,
                has_differences: false,
                has_surplus: false,
                first_uploaded_epoch: 0,
            });
            classes.push(class);
            ranges.extend(comparisons);
        }
        if let Some(state) = self.topics.get(&topic).filter(|_| !classes.is_empty()) {
            let (wrap_hint, work) = (state.interest.wrap_hint, Work::Compare(ranges));
            let task = self.open_task(Task { id: 0, topic, wrap_hint, classes, rank: 0, work });
            self.send_task(sink, task, path, original, now);
        }
        Ok(())
    }

    /// Gives `task` an ID, and makes its rounds wait for it.
    fn open_task(&mut self, mut task: Task) -> Task {
        task.id = self.next_task_id;
        self.next_task_id += 1;
        self.open_tasks.insert(task.id);
        for &class in &task.classes {
            if let Some(round) = self.find_round_mut(task.topic, class) {
                round.has_differences |= !round.open_tasks.is_empty();
                round.open_tasks.insert(task.id);
            }
        }
        task
    }

    /// Queues a new task, unless it has nothing to fetch. Call it before closing its parent.
    pub(super) fn enqueue_task(&mut self, task: Task) {
        if !matches!(&task.work, Work::Fetch(fetch) if fetch.ids.is_empty()) {
            let task = self.open_task(task);
            self.requeue_task(task);
        }
    }

    /// Queues a task again, unless it has been closed.
    pub(super) fn requeue_task(&mut self, mut task: Task) {
        if let Work::Fetch(fetch) = &mut task.work {
            let ids = std::mem::take(&mut fetch.ids);
            *fetch = fetch.select_ids(ids);
        }
        if self.open_tasks.contains(&task.id) {
            self.queue.insert((task.get_class(), task.rank, task.id), task);
        }
    }

    pub(super) fn close_task(&mut self, task: &Task, now: Time) {
        self.open_tasks.remove(&task.id);
        self.queue.remove(&(task.get_class(), task.rank, task.id));
        for &class in &task.classes {
            if let Some(round) = self.find_round_mut(task.topic, class)
                && round.open_tasks.remove(&task.id)
            {
                round.progress_time = now;
                if round.open_tasks.is_empty() {
                    self.finish_round(task.topic, class, now);
                }
            }
        }
    }

    fn finish_round(&mut self, topic: Topic, class: Class, now: Time) {
        self.wake_topic(topic);
        let Some(state) = self.topics.get_mut(&topic) else { return };
        let has_imports = state.interest.has_imports;
        let class_state = state.get_class(class);
        let (Some(round), plan) = (class_state.round.take(), &mut class_state.plan) else { return };
        let Round { path, is_holder_complete, has_surplus, may_upload, .. } = round;
        class_state.was_inexact = !round.is_exact;
        if !round.is_exact {
            return plan.request_round(path, round.request);
        }
        plan.record_success(path, (is_holder_complete, has_surplus), &mut self.rng, now);
        if has_surplus && (has_imports || !may_upload) && round.accepts_uploads(plan, has_imports) {
            plan.request_upload(path, may_upload, &mut self.rng, now);
        }
        let is_confirmed = plan.is_confirmed(self.topology.directory().relays.len());
        if round.is_outdated {
            plan.invalidate(|connection| connection == path.connection);
        } else {
            self.unsettled.remove(&(topic, class));
        }
        self.reports.push(Report::Finished { topic, class, path, is_confirmed });
    }

    /// Ends the rounds of `task`, whose path has failed or stalled. The next ones prefer other paths.
    pub(super) fn fail_rounds(&mut self, task: &Task, now: Time) {
        if let Some(round) =
            task.classes.first().and_then(|class| self.find_round(task.topic, *class))
        {
            let path = round.path;
            task.classes.iter().for_each(|class| self.fail_round(task.topic, *class, path, now));
        }
    }

    pub(super) fn fail_round(&mut self, topic: Topic, class: Class, faulty_path: Path, now: Time) {
        self.abort_round(topic, class);
        if let Some(state) = self.topics.get_mut(&topic) {
            state.get_class(class).plan.record_failure(faulty_path, &mut self.rng, now);
        }
    }

    pub(super) fn abort_rounds(&mut self, is_selected: impl Fn(Topic, &Round) -> bool) {
        for topic in Vec::from_iter(self.topics.keys().copied()) {
            for class in Class::ALL {
                if self.find_round(topic, class).is_some_and(|round| is_selected(topic, round)) {
                    self.abort_round(topic, class);
                }
            }
        }
    }

    /// Closes the tasks of a round. Their pages are still accepted.
    pub(super) fn abort_round(&mut self, topic: Topic, class: Class) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        let Some(round) = state.get_class(class).round.take() else { return };
        state.get_class(class).plan.request_round(round.path, round.request);
        self.open_tasks.retain(|id| !round.open_tasks.contains(id));
        self.queue.retain(|_, task| !round.open_tasks.contains(&task.id));
        self.wake_topic(topic);
        // The first comparison is shared with other classes.
        for other in Class::ALL {
            if self
                .find_round(topic, other)
                .is_some_and(|sibling| !sibling.open_tasks.is_disjoint(&round.open_tasks))
            {
                self.abort_round(topic, other);
            }
        }
    }
}
