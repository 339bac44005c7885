//! Downloads: compares topics with replicas, and fetches the difference on whichever paths have
//! room.
//!
//! Rounds on different paths run concurrently, but only one round of a class downloads at a time.
//! The answers of the others wait, and are then checked against what that download has added.
//!
//! Pages are processed as they arrive, so that the next query leaves before the commit. Everything
//! that reads the store or reports progress waits for [`Reconciler::advance`], which the caller
//! invokes only after it has committed those pages.

mod differences;
mod dispatch;
mod expiry;
mod fetches;
mod lists;
mod plan;
mod refresh;
mod responses;
mod resumption;
mod rounds;
mod task;
mod topic;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::frame::{ComparisonPurpose, RequestId};
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Class, Directory, Epoch, EventId, ShortId, Topic, WrapHint};
use rand::RngExt;
use rand::rngs::StdRng;

use self::fetches::{DuplicateBudget, ThreadTop};
use self::plan::RoundRequest;
use self::responses::PageSample;
use self::rounds::CONFIRMATION_PRIORITY;
use self::task::{RoundKey, Task, TaskId};
use self::topic::{ClassState, INITIAL_EVENT_LENGTH, Round, TopicState};
use crate::evidence::Evidence;
use crate::path::{Path, ReplicaRole, Route, Topology};
use crate::store::{SyncStore, SyncTime, TopicInterest};
use crate::work_table::{Limits, WorkTable};
use crate::{ConnectionId, Time};
use hoska_base::Error;
use hoska_base::thread_pool::LazyPool;

/// Every topic is compared after half to all of this time without any cause. That bounds the effect
/// of a gap which both the checkpoints and the check of the live streams have missed.
const BACKSTOP_INTERVAL: Duration = Duration::from_hours(6);

/// The classes that a device downloads without being asked.
pub(super) const SYNCED_CLASSES: [Class; 3] = [Class::Control, Class::Urgent, Class::Message];

/// An outcome that other parts of the client act on.
pub(super) enum Report {
    /// A round has succeeded, and what it downloaded is committed.
    Finished {
        topic: Topic,
        class: Class,
        path: Path,
        /// Since when the device has had every binding control event of the topic.
        quorum_time: Option<SyncTime>,
        /// Whether it has every saved event of the class, and every binding one.
        is_complete: bool,
    },
    /// A class of the topic needs no round, because there is nothing to compare.
    Skipped(Topic),
    /// The replica of `path` lacks these events of an epoch, or all of them, and no relay will
    /// supply them.
    Surplus { topic: Topic, class: Class, epoch: Epoch, ids: Option<Vec<EventId>>, path: Path },
    /// This connection has supplied announced events, and is much faster than the edge.
    Recovered(ConnectionId),
}

/// Sends a query and returns its ID. `purpose` applies only to a comparison.
pub(super) trait QuerySink {
    fn send_query(
        &mut self,
        path: Path,
        topic: Topic,
        wrap_hint: WrapHint,
        query: Query,
        purpose: ComparisonPurpose,
    ) -> RequestId;
}

/// The fields of an `Answer` frame.
pub(super) struct Response {
    pub evidence: Evidence,
    pub retention_watermark: Epoch,
    pub answer: Answer,
}

pub(super) struct Reconciler {
    pub downloaded_count: u64,
    /// Helps to parse large pages.
    pub thread_pool: LazyPool,
    /// False if the replica downloads for itself, so that what it lacks is ignored.
    pub finds_surplus: bool,
    /// Whether only comparisons and control events are requested.
    pub is_paused: bool,
    /// Whether the edge has sent live events that still wait for a full link.
    pub is_edge_queued: bool,
    topology: Topology,
    topics: BTreeMap<Topic, TopicState>,
    /// The classes that the edge may have skipped events of, until a round succeeds.
    unsettled: BTreeSet<(Topic, Class)>,
    /// The topics of which a replica has named a retention watermark, although the directory has no
    /// retention period.
    topics_awaiting_retention: BTreeSet<Topic>,
    /// The topics that may need a round, each with the earliest time for it.
    wakeups: BTreeMap<Topic, Time>,
    /// The topics whose control events drafts wait for.
    preferred_topics: BTreeSet<Topic>,
    /// The topics whose control events are compared on every path.
    exhaustive_topics: BTreeSet<Topic>,
    /// Ordered by class, rank and age.
    queue: BTreeMap<(Class, u32, TaskId), Task>,
    /// The unfinished tasks that belong to no round.
    open_fetches: BTreeSet<TaskId>,
    next_task_id: TaskId,
    /// Those of rounds that were open when the last connection became silent.
    interrupted_fetches: Vec<Task>,
    table: WorkTable<Task>,
    duplicate_budgets: [DuplicateBudget; 2],
    page_samples: Vec<PageSample>,
    /// For [`SyncStore::record_denied_events`].
    denied_ids: Vec<(Topic, Vec<ShortId>)>,
    thread_tops: Vec<ThreadTop>,
    /// Comparisons and lists of one class each, which need the store.
    deferred: Vec<(Task, Path, Response)>,
    /// The rounds whose last task has finished.
    idle_rounds: Vec<(Topic, RoundKey)>,
    reports: Vec<Report>,
    /// Whether a topic has been woken since the last [`Self::advance`].
    needs_advance: bool,
    message_resume_time: Time,
    backstop_time: Option<Time>,
    last_advance_time: Time,
    rng: StdRng,
}

impl Reconciler {
    /// `max_request_count` bounds the unanswered queries on each connection.
    pub fn new(directory: Directory, max_request_count: usize, mut rng: StdRng) -> Self {
        Self {
            downloaded_count: 0,
            thread_pool: LazyPool::default(),
            finds_surplus: true,
            is_paused: false,
            is_edge_queued: false,
            topology: Topology::new(directory, rng.random()),
            topics: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            topics_awaiting_retention: BTreeSet::new(),
            wakeups: BTreeMap::new(),
            preferred_topics: BTreeSet::new(),
            exhaustive_topics: BTreeSet::new(),
            queue: BTreeMap::new(),
            open_fetches: BTreeSet::new(),
            next_task_id: 0,
            interrupted_fetches: Vec::new(),
            table: WorkTable::new(Limits { max_request_count, ..Limits::DOWNLINK }),
            duplicate_budgets: Default::default(),
            page_samples: Vec::new(),
            denied_ids: Vec::new(),
            thread_tops: Vec::new(),
            deferred: Vec::new(),
            idle_rounds: Vec::new(),
            reports: Vec::new(),
            needs_advance: false,
            message_resume_time: Time::ZERO,
            backstop_time: None,
            last_advance_time: Time::ZERO,
            rng,
        }
    }

    pub fn routes(&self) -> &[Route] {
        self.topology.routes()
    }

    pub fn set_directory(&mut self, directory: Directory) {
        let has_retention = directory.retention_seconds.is_some();
        self.topology.set_directory(directory);
        // Replicas that had this directory first gave answers that the device could not judge.
        self.topics
            .values_mut()
            .for_each(|state| state[Class::Control].plan.forget_without_quorum());
        if has_retention {
            for topic in std::mem::take(&mut self.topics_awaiting_retention) {
                self.invalidate(topic, &SYNCED_CLASSES[1..], None);
            }
        }
        self.wake_topics();
    }

    /// Updates the subscribed connections, edge first. A new one compares every topic.
    pub fn set_routes(&mut self, routes: &[Route], local_delay: Duration, now: Time) {
        self.resume_fetches(routes);
        let is_open = |connection| routes.iter().any(|route| route.connection == connection);
        if !self.topology.routes().iter().all(|route| is_open(route.connection)) {
            self.table.retain_connections(is_open);
            // A silent connection has had seconds to be replaced, and has audited nothing meanwhile.
            let is_unaudited = routes.len() == 1
                && self.routes().iter().any(|old| !old.is_responsive && !is_open(old.connection));
            for topic in self.topics.values_mut() {
                topic.retain_connections(is_open, &mut self.rng, now);
                if is_unaudited {
                    topic.repetition_time = now;
                }
            }
        }
        self.table.latency.local_delay = local_delay;
        routes.iter().for_each(|route| self.table.latency.record_round_trip(route.round_trip));
        if self.topology.set_routes(routes) {
            self.wake_topics();
        }
    }

    /// Sets until when queries are expected to be late.
    pub fn set_overload_end_time(&mut self, time: Time) {
        self.table.overload_end_time = time;
    }

    /// Adds or updates a topic, and compares the classes that the change affects.
    pub fn set_interest(&mut self, new: &TopicInterest) {
        let get_control = |interest: &TopicInterest| {
            (interest.mode, interest.wrap_hint, interest.control_epochs.clone())
        };
        let old = self.topics.get(&new.topic).map(|state| get_control(&state.interest));
        let state = self.topics.entry(new.topic).or_insert_with(|| TopicState::new(new.clone()));
        state.interest = new.clone();
        if !new.has_imports {
            state.saved_ids.clear();
        }
        state[Class::Bulk].plan.is_automatic = false;
        self.unsettled.remove(&(new.topic, Class::Bulk));
        let classes = match (new.has_imports, old == Some(get_control(new))) {
            (true, _) => &Class::ALL[..],
            (false, true) => &SYNCED_CLASSES[1..],
            (false, false) => &SYNCED_CLASSES[..],
        };
        self.invalidate(new.topic, classes, None);
    }

    /// Offers the topic's events to the replicas again. An import does not change what those have,
    /// so the rounds still show that the device has downloaded it all.
    pub fn record_import(&mut self, topic: Topic) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        for ClassState { plan, rounds, .. } in &mut state.classes {
            rounds.values_mut().for_each(|round| round.has_surplus = true);
            plan.record_import(rounds.keys().copied());
        }
        self.wake_topic(topic);
    }

    /// Stops offering `ids`, which have two receipts, and advances the rounds that end the import.
    pub fn record_saved_imports(&mut self, topic: Topic, ids: Vec<EventId>, now: Time) {
        let Some(state) = self.topics.get_mut(&topic).filter(|state| state.interest.has_imports)
        else {
            return;
        };
        let previous_count = state.saved_ids.len();
        state.saved_ids.extend(ids.iter().map(EventId::to_short));
        if state.saved_ids.len() > previous_count {
            state.classes.iter_mut().for_each(|class| class.plan.expedite_uploads(now));
            self.wake_topic(topic);
        }
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        self.topics.remove(&topic);
        self.unsettled.retain(|(other, _)| *other != topic);
    }

    /// Discards the rounds through `connection`, so that it compares the topic again.
    pub fn compare_topic(&mut self, topic: Topic, connection: ConnectionId) {
        self.invalidate(topic, &SYNCED_CLASSES, Some(connection));
    }

    /// Starts a round on a path whose replica has changed according to a checkpoint.
    pub fn compare_replica(&mut self, topic: Topic, path: Path) {
        let is_edge = self.routes().first().is_some_and(|edge| edge.connection == path.connection);
        let Some(state) = self.topics.get_mut(&topic) else { return };
        for class in SYNCED_CLASSES {
            state[class].plan.forget_caught_up(path.connection);
            self.unsettled.extend(is_edge.then_some((topic, class)));
        }
        let request = RoundRequest { is_due: true, ..RoundRequest::default() };
        self.request_rounds(topic, &SYNCED_CLASSES, path, request);
    }

    /// Compares `topic` with a primary replica at `time`, through each connection.
    pub fn schedule_comparison(&mut self, topic: Topic, time: Time) {
        let mut connections = BTreeSet::new();
        for &(path, role) in self.topology.list_paths(topic).iter() {
            if role == ReplicaRole::Primary && connections.insert(path.connection) {
                self.request_rounds(topic, &SYNCED_CLASSES, path, RoundRequest::upload_at(time));
            }
        }
    }

    /// Uploads at `time` what the edge's fallback replicas lack: control events, and messages from
    /// `first_epoch` on.
    pub fn offer_history(&mut self, topic: Topic, first_epoch: Epoch, time: Time) {
        let edge = self.routes().first().map(|route| route.connection);
        let request =
            RoundRequest { requested_epoch: Some(first_epoch), ..RoundRequest::upload_at(time) };
        for &(path, role) in self.topology.list_paths(topic).iter() {
            if Some(path.connection) == edge && role == ReplicaRole::ActiveFallbackReplica {
                self.request_rounds(topic, &SYNCED_CLASSES, path, request);
            }
        }
    }

    /// Discards the rounds of `classes` through `connection`, or through all.
    pub fn invalidate(
        &mut self,
        topic: Topic,
        classes: &[Class],
        connection: Option<ConnectionId>,
    ) {
        let Some(state) = self.topics.get_mut(&topic) else { return };
        let is_selected = |other| connection.is_none_or(|connection| connection == other);
        for &class in classes {
            state[class].plan.is_automatic = true;
            state[class].plan.invalidate(is_selected);
            for round in state[class].rounds.values_mut() {
                round.is_outdated |= is_selected(round.path.connection);
            }
            if self.topology.routes().first().is_none_or(|edge| is_selected(edge.connection)) {
                self.unsettled.insert((topic, class));
            }
        }
        self.wake_topic(topic);
    }

    /// Discards the running and finished rounds of `classes`, so that only later ones confirm them.
    pub fn restart_rounds(&mut self, is_selected: impl Fn(Topic) -> bool, classes: &[Class]) {
        self.reports.retain(|report| match report {
            Report::Finished { topic, class, .. } => {
                !is_selected(*topic) || !classes.contains(class)
            }
            _ => true,
        });
        for topic in Vec::from_iter(self.topics.keys().copied().filter(|topic| is_selected(*topic)))
        {
            if let Some(state) = self.topics.get_mut(&topic) {
                classes.iter().for_each(|class| state[*class].abort_rounds(|_| true));
            }
            self.invalidate(topic, classes, None);
        }
    }

    /// Restarts the rounds of messages at `resume_time`.
    pub fn suspend_messages(&mut self, resume_time: Time) {
        self.message_resume_time = resume_time;
        self.restart_rounds(|_| true, &[Class::Message]);
    }

    /// Returns whether a round through `connection` covers an event of `class` that has just arrived.
    /// A running round covers the pages that it downloads, but no live event.
    pub fn is_covered_by_round(
        &self,
        (topic, class): (Topic, Class),
        connection: ConnectionId,
        is_live: bool,
    ) -> bool {
        let is_running =
            self.iter_rounds(topic, class).any(|round| round.path.connection == connection);
        let needs_round = |state: &TopicState| state[class].plan.needs_round(connection);
        if is_running { !is_live } else { self.topics.get(&topic).is_none_or(needs_round) }
    }

    /// Returns whether a running round has found a difference, even if it is stalled, or must be repeated.
    pub fn has_differences(&self, topic: Topic, class: Class) -> bool {
        self.iter_rounds(topic, class).any(Round::has_differences)
            || self.topics.get(&topic).is_some_and(|state| state[class].was_inexact)
    }

    /// Returns whether a round has found a difference and can make progress.
    pub fn is_downloading(&self, topic: Topic, class: Class) -> bool {
        self.iter_pending(topic, class).any(Round::has_differences)
    }

    /// Returns whether the topic has had no successful round since the edge may have skipped events.
    pub fn is_catching_up(&self, topic: Topic, class: Class) -> bool {
        self.unsettled.contains(&(topic, class))
    }

    /// Returns whether two distinct replicas have all of the device's events.
    pub fn is_uploaded(&self, topic: Topic) -> bool {
        let mut classes = self.topics.get(&topic).into_iter().flat_map(|state| &state.classes);
        classes.all(|class| !class.plan.is_automatic || class.plan.is_uploaded())
    }

    /// Returns whether a query is overdue or refused, or has found no path with room.
    pub fn is_saturated(&self) -> bool {
        !self.queue.is_empty() || self.table.is_delayed()
    }

    /// Returns whether a comparison that is due has found no room.
    pub fn has_due_rounds(&self, now: Time) -> bool {
        self.wakeups.values().any(|time| *time <= now)
    }

    /// Returns the expected length of the answers that `connection` owes.
    pub fn count_requested_bytes(&self, connection: ConnectionId) -> usize {
        self.table.iter_on(connection).map(|request| request.length).sum()
    }

    pub fn is_caught_up(&self) -> bool {
        self.unsettled.is_empty()
    }

    /// Returns whether every topic has been compared through two connections.
    pub fn is_cross_checked(&self) -> bool {
        let mut classes = self.topics.values().flat_map(|state| &state.classes);
        classes.all(|class| !class.plan.is_automatic || class.plan.is_cross_checked())
    }

    pub fn count_remaining_events(&self) -> u64 {
        let tasks = self.iter_open_tasks().filter(|task| task.round.is_some());
        tasks.map(Task::count_events).fold(0, u64::saturating_add)
    }

    /// A topic that waits for room is woken by an answer or by a timeout of the work table.
    pub fn get_deadline(&self) -> Option<Time> {
        let wakeups = self.wakeups.values().filter(|time| **time > self.last_advance_time);
        wakeups
            .copied()
            .chain(self.table.get_deadline())
            .chain(self.needs_advance.then_some(Time::ZERO))
            .min()
    }

    /// Processes comparisons, sends hedges and starts the rounds that are due. After an error, call
    /// [`Self::restart_rounds`]. Rounds upload only the classes before `find_published_class`.
    pub fn advance(
        &mut self,
        store: &mut impl SyncStore,
        sink: &mut impl QuerySink,
        find_published_class: impl Fn(Topic) -> Option<Class>,
        now: Time,
    ) -> Result<Vec<Report>, Error> {
        self.last_advance_time = now;
        let groups = store.get_groups_with_drafts();
        let inbox = (!groups.is_empty()).then(|| store.get_inbox());
        let topics = BTreeSet::from_iter(groups.iter().copied().chain(inbox));
        let previous_topics = std::mem::take(&mut self.preferred_topics);
        // Their rounds so far may lack a quorum.
        topics.difference(&previous_topics).for_each(|topic| self.wake_topic(*topic));
        self.preferred_topics = topics;
        self.run_backstop(now);
        self.process_deferred(store, now)?;
        self.record_denials(store);
        self.continue_threads(store)?;
        self.needs_advance = false;
        let is_responsive =
            |id| self.topology.find_route(id).is_some_and(|route| route.is_responsive);
        self.table.advance(is_responsive, now).into_iter().for_each(|task| self.requeue_task(task));
        self.send_hedge(store, sink, &find_published_class, now)?;
        self.start_rounds(store, sink, &find_published_class, 0, now)?;
        self.dispatch_tasks(sink, true, now);
        let has_round = |topic: &Topic| self.iter_rounds(*topic, Class::Control).next().is_some();
        self.table.is_throttled =
            self.preferred_topics.iter().any(has_round) && self.table.has_active_request(0);
        self.dispatch_queries(sink, now);
        for priority in 1..=CONFIRMATION_PRIORITY {
            self.start_rounds(store, sink, &find_published_class, priority, now)?;
        }
        Ok(std::mem::take(&mut self.reports))
    }

    /// Compares all topics through the last connection, so that the device stays caught up meanwhile.
    fn run_backstop(&mut self, now: Time) {
        if self.backstop_time.take_if(|time| *time <= now).is_some()
            && let Some(&Route { connection, .. }) = self.routes().last()
        {
            for topic in Vec::from_iter(self.topics.keys().copied()) {
                self.compare_topic(topic, connection);
            }
        }
        let delays = BACKSTOP_INTERVAL / 2..=BACKSTOP_INTERVAL;
        self.backstop_time.get_or_insert_with(|| now + self.rng.random_range(delays));
    }

    fn get_event_length(&self, task: &Task) -> usize {
        let index = usize::from(task.get_class() != Class::Control);
        self.topics
            .get(&task.topic)
            .map_or(INITIAL_EVENT_LENGTH, |state| state.event_lengths[index])
    }

    fn wake_topics(&mut self) {
        self.wakeups = self.topics.keys().map(|topic| (*topic, Time::ZERO)).collect();
        self.needs_advance = true;
    }

    fn wake_topic(&mut self, topic: Topic) {
        self.wakeups.insert(topic, Time::ZERO);
        self.needs_advance = true;
    }

    fn iter_rounds(&self, topic: Topic, class: Class) -> impl Iterator<Item = &Round> {
        self.topics.get(&topic).into_iter().flat_map(move |state| state[class].rounds.values())
    }

    fn find_round(&self, topic: Topic, key: Option<RoundKey>) -> Option<&Round> {
        key.and_then(|(class, path)| self.topics.get(&topic)?[class].rounds.get(&path))
    }

    fn find_round_mut(&mut self, topic: Topic, key: Option<RoundKey>) -> Option<&mut Round> {
        key.and_then(|(class, path)| self.topics.get_mut(&topic)?[class].rounds.get_mut(&path))
    }

    fn iter_open_tasks(&self) -> impl Iterator<Item = &Task> {
        let tasks = self.queue.values().chain(self.table.iter_items());
        tasks.filter(|task| self.is_open(task))
    }
}
