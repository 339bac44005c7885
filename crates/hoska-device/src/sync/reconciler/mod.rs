//! Downloads: compares topics with holders, and fetches the difference on whichever paths have room.
//!
//! Pages are processed as they arrive, so that the next query leaves before the commit. Everything
//! that reads the replica or reports progress waits for [`Reconciler::advance`], which the caller
//! invokes only after it has committed those pages.

mod differences;
mod dispatch;
mod expiry;
mod fetches;
mod lists;
mod plan;
mod responses;
mod rounds;
mod task;
mod topic;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::frame::RequestId;
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Class, Directory, Epoch, EventId, RelayId, Topic, WrapHint};
use rand::RngExt;
use rand::rngs::StdRng;

use self::fetches::DuplicateBudget;
use self::plan::RoundRequest;
use self::responses::PageSample;
use self::task::{Task, TaskId};
use self::topic::{ClassState, INITIAL_EVENT_LENGTH, Round, TopicState};
use super::path::{Path, Route, Topology};
use super::work_table::{Limits, Priority, WorkTable};
use super::{ConnectionId, Time};
use crate::Error;
use crate::replica::{Replica, TopicInterest};

/// A correct relay answers or refuses much sooner, unless the answer waits for a full link.
const EXPIRY_DELAY: Duration = Duration::from_secs(15);

/// The classes that a device downloads without being asked.
pub(super) const SYNCED_CLASSES: [Class; 3] = [Class::Control, Class::Urgent, Class::Message];

/// An outcome that other parts of the client act on.
pub(super) enum Report {
    /// A round has succeeded, and what it downloaded is committed.
    Finished {
        topic: Topic,
        class: Class,
        path: Path,
        /// Whether two disjoint paths with complete holders agree with the device.
        is_confirmed: bool,
    },
    /// The holder lacks these events of an epoch, or all of them.
    Surplus {
        topic: Topic,
        class: Class,
        epoch: Epoch,
        ids: Option<Vec<EventId>>,
        path: Path,
        /// Whether an earlier round has found a gap too, and no other relay will fill it.
        needs_upload: bool,
    },
    /// This connection has supplied announced events, and is much faster than the edge.
    Recovered(ConnectionId),
}

/// Sends a query and returns its ID.
pub(super) trait QuerySink {
    fn send_query(
        &mut self,
        path: Path,
        topic: Topic,
        wrap_hint: WrapHint,
        query: Query,
    ) -> RequestId;
}

/// The fields of an `Answer` frame.
pub(super) struct Response {
    pub is_complete: bool,
    pub horizon: Epoch,
    pub answer: Answer,
}

pub(super) struct Reconciler {
    pub downloaded_count: u64,
    /// False if the holder downloads for itself, so that what it lacks is ignored.
    pub finds_surplus: bool,
    topology: Topology,
    topics: BTreeMap<Topic, TopicState>,
    /// The classes that the edge may have skipped events of, until a round succeeds.
    unsettled: BTreeSet<(Topic, Class)>,
    /// The topics that may need a round, each with the earliest time for it.
    wakeups: BTreeMap<Topic, Time>,
    /// The topics whose control events drafts wait for.
    preferred_topics: BTreeSet<Topic>,
    /// Ordered by class, rank and age.
    queue: BTreeMap<(Class, u32, TaskId), Task>,
    /// A task may have several requests. The first valid answer closes it.
    open_tasks: BTreeSet<TaskId>,
    next_task_id: TaskId,
    table: WorkTable<Task>,
    duplicate_budgets: [DuplicateBudget; 2],
    page_samples: Vec<PageSample>,
    /// Comparisons and lists, which need the replica.
    deferred: Vec<(Task, Path, Response)>,
    reports: Vec<Report>,
    /// Whether a topic has been woken since the last [`Self::advance`].
    needs_advance: bool,
    message_resume_time: Time,
    last_advance_time: Time,
    rng: StdRng,
}

impl Reconciler {
    /// `max_request_count` bounds the unanswered queries on each connection.
    pub fn new(directory: Directory, max_request_count: usize, mut rng: StdRng) -> Self {
        Self {
            downloaded_count: 0,
            finds_surplus: true,
            topology: Topology::new(directory, rng.random()),
            topics: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            wakeups: BTreeMap::new(),
            preferred_topics: BTreeSet::new(),
            queue: BTreeMap::new(),
            open_tasks: BTreeSet::new(),
            next_task_id: 0,
            table: WorkTable::new(Limits {
                min_window: 8 << 10,
                initial_window: 16 << 10,
                // Bounds the memory of a catch-up, and the size of its commits.
                max_window: 4 << 20,
                max_request_count,
                // Live events between two pages look like a stall, and would wait behind more pages.
                stall_round_trip_count: 1,
                expiry_delay: EXPIRY_DELAY,
            }),
            duplicate_budgets: Default::default(),
            page_samples: Vec::new(),
            deferred: Vec::new(),
            reports: Vec::new(),
            needs_advance: false,
            message_resume_time: Time::ZERO,
            last_advance_time: Time::ZERO,
            rng,
        }
    }

    pub fn routes(&self) -> &[Route] {
        self.topology.routes()
    }

    pub fn set_directory(&mut self, directory: Directory) {
        self.topology.set_directory(directory);
        self.wake_topics();
    }

    /// Updates the subscribed connections, edge first. A new one compares every topic.
    pub fn set_routes(&mut self, routes: &[Route], local_delay: Duration, now: Time) {
        let is_open = |connection| routes.iter().any(|route| route.connection == connection);
        if !self.topology.routes().iter().all(|route| is_open(route.connection)) {
            self.table.retain_connections(is_open);
            for topic in self.topics.values_mut() {
                topic.listed_horizon = 0;
                for class in &mut topic.classes {
                    class.plan.retain_connections(is_open, &mut self.rng, now);
                }
            }
            self.abort_rounds(|_, round| !is_open(round.path.connection));
        }
        self.table.latency.local_delay = local_delay;
        routes.iter().for_each(|route| self.table.latency.record_round_trip(route.round_trip));
        if self.topology.set_routes(routes) {
            self.wake_topics();
        }
    }

    /// Adds or updates a topic, and compares the classes that the change affects.
    pub fn set_interest(&mut self, new: &TopicInterest) {
        let get_control = |interest: &TopicInterest| {
            (interest.mode, interest.wrap_hint, interest.control_epochs.clone())
        };
        let old = self.topics.get(&new.topic).map(|state| get_control(&state.interest));
        let state = self.topics.entry(new.topic).or_insert_with(|| TopicState::new(new.clone()));
        state.interest = new.clone();
        state.get_class(Class::Bulk).plan.is_automatic = false;
        let classes = match (new.has_imports, old == Some(get_control(new))) {
            (true, _) => &Class::ALL[..],
            (false, true) => &SYNCED_CLASSES[1..],
            (false, false) => &SYNCED_CLASSES[..],
        };
        self.invalidate(new.topic, classes, None);
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        self.abort_rounds(|other, _| other == topic);
        self.topics.remove(&topic);
        self.unsettled.retain(|(other, _)| *other != topic);
    }

    /// Starts a round through `connection` after this call, at `holder` if that is given.
    pub fn compare_topic(
        &mut self,
        topic: Topic,
        connection: ConnectionId,
        holder: Option<RelayId>,
    ) {
        let Some(holder) = holder else {
            return self.invalidate(topic, &SYNCED_CLASSES, Some(connection));
        };
        let Some(route) = self.topology.find_route(connection) else { return };
        let path = Path { connection, relay: route.relay, holder };
        self.request_rounds(
            topic,
            &SYNCED_CLASSES,
            path,
            RoundRequest { is_due: true, upload_time: None },
        );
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
            let class_state = state.get_class(class);
            class_state.plan.is_automatic = true;
            class_state.plan.invalidate(is_selected);
            if let Some(round) = &mut class_state.round {
                round.is_outdated |= is_selected(round.path.connection);
            }
            if self.topology.routes().first().is_none_or(|edge| is_selected(edge.connection)) {
                self.unsettled.insert((topic, class));
            }
        }
        self.wake_topic(topic);
    }

    /// Discards the running and finished rounds, because their downloads were not committed.
    pub fn restart_rounds(&mut self) {
        self.abort_rounds(|_, _| true);
        self.reports.clear();
        for topic in Vec::from_iter(self.topics.keys().copied()) {
            self.invalidate(topic, &SYNCED_CLASSES, None);
        }
    }

    /// Like [`Self::restart_rounds`] for messages alone, whose rounds then wait until `resume_time`.
    pub fn suspend_messages(&mut self, resume_time: Time) {
        self.message_resume_time = resume_time;
        self.reports
            .retain(|report| !matches!(report, Report::Finished { class: Class::Message, .. }));
        for topic in Vec::from_iter(self.topics.keys().copied()) {
            self.abort_round(topic, Class::Message);
            self.invalidate(topic, &[Class::Message], None);
        }
    }

    /// Discards the running and finished rounds of `topic`, so that only later ones confirm it.
    pub fn restart_topic(&mut self, topic: Topic) {
        self.abort_rounds(|other, _| other == topic);
        self.reports.retain(
            |report| !matches!(report, Report::Finished { topic: other, .. } if *other == topic),
        );
        self.invalidate(topic, &SYNCED_CLASSES, None);
    }

    /// Returns whether a round is running, or may be due.
    pub fn is_comparing(&self, topic: Topic) -> bool {
        self.wakeups.get(&topic).is_some_and(|time| *time <= self.last_advance_time)
            || SYNCED_CLASSES.iter().any(|class| self.find_round(topic, *class).is_some())
    }

    /// Returns whether a round through `connection` covers an event of `class` that has just arrived.
    /// A running round covers the pages that it downloads, but no live event.
    pub fn is_covered_by_round(
        &self,
        (topic, class): (Topic, Class),
        connection: ConnectionId,
        is_live: bool,
    ) -> bool {
        let Some(state) = self.topics.get(&topic) else { return true };
        match &state.classes[class as usize] {
            ClassState { round: Some(it), .. } if it.path.connection == connection => !is_live,
            ClassState { plan, .. } => plan.needs_round(connection),
        }
    }

    /// Returns whether a running round is past its first comparison.
    pub fn is_downloading(&self, topic: Topic, class: Class) -> bool {
        self.find_round(topic, class).is_some_and(|round| round.has_differences)
    }

    /// Returns whether the topic has had no successful round since the edge may have skipped events.
    pub fn is_catching_up(&self, topic: Topic, class: Class) -> bool {
        self.unsettled.contains(&(topic, class))
    }

    /// Returns whether two distinct holders have all of the device's events.
    pub fn is_uploaded(&self, topic: Topic) -> bool {
        let mut classes = self.topics.get(&topic).into_iter().flat_map(|state| &state.classes);
        classes.all(|class| !class.plan.is_automatic || class.plan.is_uploaded())
    }

    /// Returns whether a query is overdue or refused, or has found no path with room.
    pub fn is_saturated(&self) -> bool {
        !self.queue.is_empty() || self.table.is_delayed()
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
        let tasks = self.iter_open_tasks().filter(|task| !task.classes.is_empty());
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
    /// [`Self::restart_rounds`].
    pub fn advance(
        &mut self,
        replica: &mut impl Replica,
        sink: &mut impl QuerySink,
        is_publishing: impl Fn(Topic) -> bool,
        now: Time,
    ) -> Result<Vec<Report>, Error> {
        self.last_advance_time = now;
        let groups = replica.get_groups_with_drafts();
        let inbox = (!groups.is_empty()).then(|| replica.get_inbox());
        self.preferred_topics = groups.iter().copied().chain(inbox).collect();
        for (task, path, response) in std::mem::take(&mut self.deferred) {
            self.process_difference(replica, task, path, response, now)?;
        }
        let is_responsive =
            |id| self.topology.find_route(id).is_some_and(|route| route.is_responsive);
        self.table.advance(is_responsive, now).into_iter().for_each(|task| self.requeue_task(task));
        self.send_hedge(replica, sink, &is_publishing, now)?;
        self.start_rounds(replica, sink, &is_publishing, 0, now)?;
        self.dispatch_tasks(sink, true, now);
        let has_round = |topic: &Topic| self.find_round(*topic, Class::Control).is_some();
        self.table.is_throttled =
            self.preferred_topics.iter().any(has_round) && self.table.has_active_request(0);
        self.dispatch_queries(sink, now);
        self.start_rounds(replica, sink, &is_publishing, Priority::MAX, now)?;
        self.needs_advance = false;
        Ok(std::mem::take(&mut self.reports))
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

    fn find_round(&self, topic: Topic, class: Class) -> Option<&Round> {
        self.topics.get(&topic)?.classes[class as usize].round.as_ref()
    }

    fn find_round_mut(&mut self, topic: Topic, class: Class) -> Option<&mut Round> {
        self.topics.get_mut(&topic)?.get_class(class).round.as_mut()
    }

    fn iter_open_tasks(&self) -> impl Iterator<Item = &Task> {
        let tasks = self.queue.values().chain(self.table.iter_items());
        tasks.filter(|task| self.open_tasks.contains(&task.id))
    }
}
