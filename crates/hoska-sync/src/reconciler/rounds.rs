//! Starts rounds, and ends each when its last task has finished.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::frame::ComparisonPurpose;
use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Class, EventId, Topic};

use super::dispatch::{MAX_HEDGE_DELAY, list_paths};
use super::plan::{Goal, RoundRequest};
use super::task::{Fetch, RoundKey, Task, Work};
use super::topic::{ClassState, Round};
use super::{QuerySink, Reconciler, Report, SYNCED_CLASSES};
use crate::Time;
use crate::evidence::{Evidence, count_replicas};
use crate::path::Path;
use crate::store::SyncStore;
use crate::work_table::{Priority, RequestKey};
use hoska_base::Error;

/// The priority of a comparison whose topic has been compared on another path.
pub(super) const CONFIRMATION_PRIORITY: Priority = 2;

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
        classes.iter().for_each(|class| state[*class].plan.request_round(path, request));
        self.wake_topic(topic);
    }

    /// Starts rounds of the messages of `topic` only to upload, until [`Self::unblock_messages`].
    pub fn block_messages(&mut self, topic: Topic) {
        if let Some(state) = self.topics.get_mut(&topic) {
            state[Class::Message].plan.lacks_space = true;
        }
    }

    pub fn unblock_messages(&mut self) {
        for (&topic, state) in &mut self.topics {
            if std::mem::take(&mut state[Class::Message].plan.lacks_space) {
                self.wakeups.insert(topic, Time::ZERO);
                self.needs_advance = true;
            }
        }
    }

    /// Starts the due rounds up to `priority` for which there is room.
    pub(super) fn start_rounds(
        &mut self,
        store: &mut impl SyncStore,
        sink: &mut impl QuerySink,
        find_published_class: &impl Fn(Topic) -> Option<Class>,
        priority: Priority,
        now: Time,
    ) -> Result<(), Error> {
        let topics = self.wakeups.iter().filter(|(_, time)| **time <= now).map(|(topic, _)| *topic);
        let (mut topics, inbox) = (Vec::from_iter(topics), store.get_inbox());
        // The drafts of every group wait for the inbox.
        topics.sort_by_key(|topic| *topic != inbox || self.preferred_topics.is_empty());
        for topic in topics {
            while self.get_comparison_priority(topic) <= priority {
                if !self.has_any_room(priority) {
                    return Ok(());
                }
                let published_class = find_published_class(topic);
                let path = self.select_round_path(topic, published_class, now);
                let Some(path) = path.filter(|path| self.table.has_room(*path, priority)) else {
                    break;
                };
                self.start_round(store, sink, (topic, path), published_class, None, now)?;
            }
        }
        Ok(())
    }

    /// Topics with drafts come first. The first comparison of a topic precedes those that confirm it.
    fn get_comparison_priority(&self, topic: Topic) -> Priority {
        let is_first = SYNCED_CLASSES.iter().any(|&class| {
            self.is_catching_up(topic, class) && self.iter_pending(topic, class).next().is_none()
        });
        let priority = CONFIRMATION_PRIORITY - Priority::from(is_first);
        if self.preferred_topics.contains(&topic) { 0 } else { priority }
    }

    /// Returns the best usable path for a due round, and updates the topic's wakeup.
    fn select_round_path(
        &mut self,
        topic: Topic,
        published_class: Option<Class>,
        now: Time,
    ) -> Option<Path> {
        self.wakeups.remove(&topic);
        let first_postponed = published_class.map_or(Class::ALL.len(), |class| class as usize);
        for class in &mut self.topics.get_mut(&topic)?.classes[first_postponed..] {
            for request in class.plan.requests.values_mut() {
                if request.upload_time.is_some_and(|time| time <= now) {
                    request.upload_time = Some(now + UPLOAD_POSTPONEMENT);
                }
            }
        }
        let rounds = Class::ALL.map(|class| self.list_needed_rounds(topic, class, None)).concat();
        self.wakeups.extend(rounds.iter().map(|(_, time)| (topic, *time)).min());
        let priority = self.get_comparison_priority(topic);
        (rounds.into_iter())
            .filter(|&(path, time)| time <= now && self.table.is_usable(path, priority))
            .map(|(path, _)| path)
            .min_by_key(|path| (self.table.get_penalty(*path).0, self.is_backed_up(*path)))
    }

    /// Lists the further rounds that a class needs, each with its earliest time, best first.
    pub(super) fn list_needed_rounds(
        &mut self,
        topic: Topic,
        class: Class,
        late_path: Option<Path>,
    ) -> Vec<(Path, Time)> {
        let may_complete = self.topology.may_complete(topic);
        let Some(state) = self.topics.get_mut(&topic) else { return Vec::new() };
        state.set_may_complete(may_complete, &mut self.rng, self.last_advance_time);
        let Some(state) = self.topics.get(&topic) else { return Vec::new() };
        let (plan, running) = (&state[class].plan, &state[class].rounds);
        if !plan.is_automatic && plan.requests.is_empty() {
            return Vec::new();
        }
        if plan.lacks_space
            && !state.interest.has_imports
            && plan.requests.values().all(|request| request.upload_time.is_none())
        {
            return Vec::new();
        }
        // The comparison of an earlier round may be queued behind those of all other topics.
        let needs_quorum = class == Class::Control && self.is_preferred(topic);
        let is_expected = |round: &&Round| {
            Some(round.path) != late_path
                && (!needs_quorum
                    || round.purpose == ComparisonPurpose::Draft
                    || round.has_differences())
        };
        let pending_rounds = self.iter_pending(topic, class).filter(is_expected);
        let pending_paths = Vec::from_iter(pending_rounds.map(|round| round.path));
        let mut paths = list_paths(&mut self.topology, topic, plan.requests.keys().copied());
        paths.retain(|(path, _)| !running.contains_key(path));
        if class == Class::Control {
            let covered_replicas = self.list_covered_replicas(topic);
            paths.retain(|&(path, _)| {
                !covered_replicas.contains(&path.replica)
                    || plan.has_outcome(path)
                    || plan.needs_round(path.connection)
                    || plan.requests.contains_key(&path)
            });
        }
        let is_exhaustive = class == Class::Control && self.exhaustive_topics.contains(&topic);
        let set_size = count_replicas(self.topology.directory());
        let mut rounds = plan.list_rounds(
            &paths,
            &pending_paths,
            Goal {
                set_size,
                needs_quorum,
                is_overloaded: state.has_met_overload,
                resume_time: state.resume_time,
                // A further round of control events may still find a read quorum.
                may_complete: may_complete
                    || (class == Class::Control && plan.find_quorum_time(set_size).is_none()),
            },
            state.repetition_time,
            is_exhaustive,
        );
        if class == Class::Message {
            rounds.iter_mut().for_each(|(_, time)| *time = self.message_resume_time.max(*time));
        }
        rounds
    }

    /// Iterates over the running rounds that can make progress. Downloads need no particular path.
    pub(super) fn iter_pending(&self, topic: Topic, class: Class) -> impl Iterator<Item = &Round> {
        self.iter_rounds(topic, class).filter(|round| {
            let route = self.topology.find_route(round.path.connection);
            round.is_downloading()
                || (!round.is_stalled && route.is_some_and(|route| route.is_responsive))
        })
    }

    /// Returns whether other rounds may replace those of `task`, whose path is late. Busy relays queue
    /// lists like pages, so the list of another round would usually be as late.
    pub(super) fn may_stall(&self, task: &Task, now: Time) -> bool {
        let time = self.find_round(task.topic, task.round).and_then(|round| round.difference_time);
        time.is_none_or(|time| now >= time + MAX_HEDGE_DELAY)
    }

    pub(super) fn set_stalled(&mut self, task: &Task, is_stalled: bool) {
        for key in task.list_rounds() {
            self.find_round_mut(task.topic, Some(key))
                .into_iter()
                .for_each(|round| round.is_stalled = is_stalled);
        }
    }

    /// Starts the rounds of all classes that are due on `path`. They share their first comparison.
    pub(super) fn start_round(
        &mut self,
        store: &mut impl SyncStore,
        sink: &mut impl QuerySink,
        (topic, path): (Topic, Path),
        published_class: Option<Class>,
        original: Option<RequestKey>,
        now: Time,
    ) -> Result<(), Error> {
        let (priority, mut ranges) = (self.get_comparison_priority(topic), Vec::new());
        let mut classes = Class::ALL.to_vec();
        classes.retain(|&class| {
            let rounds = self.list_needed_rounds(topic, class, None);
            rounds.iter().any(|&(other, time)| other == path && time <= now)
        });
        let paths = list_paths(&mut self.topology, topic, [path]);
        let role = paths.iter().find(|(other, _)| *other == path).map(|(_, role)| *role);
        let set_size = count_replicas(self.topology.directory());
        let (Some(state), Some(role)) = (self.topics.get_mut(&topic), role) else { return Ok(()) };
        if now >= state.repetition_time {
            state.schedule_repetition(&mut self.rng, now);
        }
        for class in classes {
            let comparisons = state.list_comparisons(store, class)?;
            if comparisons.is_empty() {
                state[class].plan = Default::default();
                self.unsettled.remove(&(topic, class));
                self.reports.push(Report::Skipped(topic));
                continue;
            }
            let request = state[class].plan.take_request(path, now);
            let may_upload = published_class.is_none_or(|other| class < other)
                && (state.interest.has_imports || request.upload_time.is_some());
            let purpose = if self.preferred_topics.contains(&topic) {
                ComparisonPurpose::Draft
            } else if request.get_time().is_none()
                && !state.interest.has_imports
                && state[class].plan.is_caught_up_through(path.connection, set_size)
            {
                ComparisonPurpose::Repetition
            } else {
                ComparisonPurpose::CatchUp
            };
            let round = Round::new(path, role, purpose, request, may_upload, store.read_clock());
            state[class].rounds.insert(path, round);
            ranges.extend(comparisons);
        }
        if let Some((range, _)) = ranges.first() {
            let (wrap_hint, round) = (state.interest.wrap_hint, Some((range.class, path)));
            let work = Work::Compare(ranges);
            let task = self.open_task(Task { id: 0, topic, wrap_hint, round, rank: 0, work });
            self.send_task(sink, task, (path, priority), original, now);
        }
        Ok(())
    }

    /// Gives `task` an ID, and makes its rounds wait for it.
    fn open_task(&mut self, mut task: Task) -> Task {
        task.id = self.next_task_id;
        self.next_task_id += 1;
        self.open_fetches.extend(task.round.is_none().then_some(task.id));
        let now = self.last_advance_time;
        for key in task.list_rounds() {
            if let Some(round) = self.find_round_mut(task.topic, Some(key)) {
                round.difference_time = (!round.open_tasks.is_empty()).then_some(now);
                round.is_stalled = false;
                round.open_tasks.insert(task.id, !task.is_bound());
                if matches!(&task.work, Work::Fetch(fetch) if fetch.tried_paths.len() >= 2) {
                    round.search_ids.insert(task.id);
                }
            }
        }
        task
    }

    /// A task may have several requests. The first valid answer closes it.
    pub(super) fn is_open(&self, task: &Task) -> bool {
        self.open_fetches.contains(&task.id)
            || task.list_rounds().into_iter().any(|key| {
                let round = self.find_round(task.topic, Some(key));
                round.is_some_and(|round| round.open_tasks.contains_key(&task.id))
            })
    }

    /// Queues a new task, unless it has nothing to fetch. Call it before closing its parent.
    pub(super) fn enqueue_task(&mut self, task: Task) {
        if !matches!(&task.work, Work::Fetch(Fetch { ids, .. }) | Work::FetchWraps(ids) if ids.is_empty())
        {
            let task = self.open_task(task);
            self.requeue_task(task);
        }
    }

    /// Queues a task again, unless it has been closed.
    pub(super) fn requeue_task(&mut self, mut task: Task) {
        if !task.remove_committed_ids() {
            self.close_task(&task);
        } else if self.is_open(&task) {
            self.queue.insert(task.get_queue_key(), task);
        }
    }

    /// Closes a task of one class.
    pub(super) fn close_task(&mut self, task: &Task) {
        self.open_fetches.remove(&task.id);
        self.queue.remove(&task.get_queue_key());
        let (Some((class, path)), Some(state)) = (task.round, self.topics.get_mut(&task.topic))
        else {
            return;
        };
        for round in state[class].rounds.values_mut() {
            if round.path != path && !task.is_bound() {
                round.first_current_id = self.next_task_id;
            }
            round.search_ids.remove(&task.id);
            if round.open_tasks.remove(&task.id).is_some() && round.open_tasks.is_empty() {
                self.idle_rounds.push((task.topic, (class, path)));
            }
            self.needs_advance = true;
        }
    }

    /// Ends a round whose tasks have finished and whose pages are committed.
    ///
    /// A key event without the device's wrap has the same ID as an intact copy, and hides the removals
    /// under it. So a round of control events first fetches those from its own replica.
    pub(super) fn finish_round(
        &mut self,
        store: &mut impl SyncStore,
        topic: Topic,
        key @ (class, path): RoundKey,
        now: Time,
    ) -> Result<(), Error> {
        self.wake_topic(topic);
        let Some(state) = self.topics.get_mut(&topic) else { return Ok(()) };
        let (wrap_hint, is_downloaded) =
            (state.interest.wrap_hint, state.get_download_range(class).is_some());
        let ClassState { rounds, fetched_keys, .. } = &mut state[class];
        let round = rounds.get_mut(&path).filter(|round| round.open_tasks.is_empty());
        let Some(Round { requested_keys, .. }) = round else { return Ok(()) };
        if class == Class::Control && is_downloaded {
            let unopened_keys = BTreeSet::from_iter(store.list_unopened_keys(topic)?);
            let fetched_keys = fetched_keys.entry(path).or_default();
            // A key that has opened can reveal further ones. Forged keys open nothing, so they cannot
            // prolong the round.
            let has_progress =
                requested_keys.is_empty() || !requested_keys.is_subset(&unopened_keys);
            fetched_keys.append(requested_keys);
            fetched_keys.retain(|id| unopened_keys.contains(id));
            requested_keys.extend(unopened_keys.difference(fetched_keys).filter(|_| has_progress));
            let ids = Vec::from_iter(requested_keys.iter().map(EventId::to_short));
            if !ids.is_empty() {
                for ids in ids.chunks(MAX_LISTED_IDS) {
                    let (round, work) = (Some(key), Work::FetchWraps(ids.to_vec()));
                    self.enqueue_task(Task { id: 0, topic, wrap_hint, round, rank: 0, work });
                }
                return Ok(());
            }
        }
        let Some(mut round) = state[class].rounds.remove(&path) else { return Ok(()) };
        if !round.is_exact
            && let Some(expected) = round.replica_fingerprint
        {
            let comparisons = state.list_comparisons(store, class)?;
            round.is_exact = comparisons.first().is_some_and(|(_, own)| *own == expected);
        }
        state.has_met_overload = now < self.table.overload_end_time;
        state[class].was_inexact = !round.is_exact;
        let (has_imports, plan) = (state.interest.has_imports, &mut state[class].plan);
        let Round { path, has_surplus, may_upload, .. } = round;
        if !round.is_exact {
            plan.request_round(path, round.request);
            return Ok(());
        }
        plan.record_success(&round, now);
        if has_surplus
            && (has_imports || round.uploaded_count == 0)
            && round.accepts_uploads(plan, has_imports)
        {
            plan.request_upload(path, may_upload, &mut self.rng, now);
        }
        let set_size = count_replicas(self.topology.directory());
        let (quorum_time, is_complete) =
            (plan.find_quorum_time(set_size), plan.is_complete(set_size));
        if round.is_outdated {
            plan.invalidate(|connection| connection == path.connection);
        } else {
            self.unsettled.remove(&(topic, class));
        }
        self.reports.push(Report::Finished { topic, class, path, quorum_time, is_complete });
        // A missing secret shows only once a message waits for it.
        if class != Class::Control && round.has_differences() {
            self.request_wraps(store, topic)?;
        }
        Ok(())
    }

    /// Ends the round of `task` if it is a repetition whose replica has not caught up, and returns
    /// whether it has. That replica is usually copying from a peer, and can confirm nothing. The earlier
    /// rounds still hold, because a checkpoint reports whatever the replicas gain or lose.
    pub(super) fn skip_repetition(&mut self, task: &Task, evidence: Evidence, now: Time) -> bool {
        let is_skipped = !evidence.is_caught_up()
            && self.find_round(task.topic, task.round).is_some_and(|round| {
                round.purpose == ComparisonPurpose::Repetition && !round.has_differences()
            });
        let state = self.topics.get_mut(&task.topic).filter(|_| is_skipped);
        let (Some(state), Some((class, path))) = (state, task.round) else { return false };
        state[class].rounds.remove(&path);
        state[class].plan.record_skip(path, now);
        self.wake_topic(task.topic);
        true
    }

    /// Ends the rounds of `task` because of `faulty_path`. The next ones prefer other paths.
    pub(super) fn fail_rounds(&mut self, task: &Task, faulty_path: Path, now: Time) {
        let Some(state) = self.topics.get_mut(&task.topic) else { return };
        for (class, path) in task.list_rounds() {
            if let Some(&Round { start_time, .. }) = state[class].rounds.get(&path) {
                state[class].abort_rounds(|round| round.path == path);
                state[class].plan.record_failure(faulty_path, start_time, &mut self.rng, now);
            }
        }
        self.wake_topic(task.topic);
    }
}
