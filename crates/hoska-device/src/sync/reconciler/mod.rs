//! Catch-up over one connection: compares topics with holders and downloads the difference.
//!
//! Pages are processed as they arrive, so that the next query leaves before the commit. Everything
//! that reads the replica or reports progress waits for [`Reconciler::advance`], which the caller
//! invokes only after it has committed those pages.

mod differences;
mod dispatch;
mod expiry;
mod fetches;
mod lists;
mod pages;
mod responses;
mod round;
mod samples;
mod schedule;
mod task;

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::frame::{Holder, RequestId};
use hoska_wire::query::{Answer, Query};
use hoska_wire::{Class, Epoch, EventId, RelayId, ShortId, Topic, WrapHint};
use rand::rngs::StdRng;

pub(super) use self::round::{HolderPreference, UploadPolicy};
use self::round::{Round, TopicRounds};
pub(super) use self::task::Fetch;
use self::task::Task;
use super::Time;
use super::window::{Departure, Window};
use crate::Error;
use crate::replica::{Replica, TopicInterest};

/// About one second of a 2G link.
const INITIAL_WINDOW: usize = 32 << 10;
/// Enough to fill a 2G link, whatever the measurements say.
const MIN_WINDOW: usize = 12 << 10;
/// Bounds the memory of a catch-up, and the size of its commits.
const MAX_WINDOW: usize = 4 << 20;
const INITIAL_EVENT_LENGTH: usize = 400;

/// The classes that a device downloads without being asked.
pub(super) const SYNCED_CLASSES: [Class; 3] = [Class::Control, Class::Urgent, Class::Message];

/// An outcome that other parts of the client act on.
pub(super) enum Report {
    /// A round has ended, and what it downloaded is committed.
    Finished { topic: Topic, class: Class, has_failed: bool, complete_holder: Option<RelayId> },
    /// The holder lacks these events of an epoch, or all of them. They are to be uploaded unless
    /// `required_home` is a stand-in, to which every member would upload the whole history.
    Surplus {
        topic: Topic,
        class: Class,
        epoch: Epoch,
        ids: Option<Vec<EventId>>,
        required_home: Option<RelayId>,
    },
    /// A fetch outside any round has supplied events.
    Fetched,
    /// No holder has supplied these events through this connection.
    Unfetched { topic: Topic, fetch: Fetch },
    /// An incomplete holder lacks these events of an epoch, or all of them, whatever the policy.
    Gap { topic: Topic, class: Class, epoch: Epoch, ids: Option<Vec<EventId>> },
    /// An audit has fetched events that the edge did not deliver.
    Recovered,
    /// The holder has these messages, which the device lacks and has not requested.
    Sampled { topic: Topic, ids: Vec<ShortId> },
    /// A long page of announced events has arrived at this rate.
    Measured { bytes_per_second: f64 },
}

/// The fields of a `Query` frame.
pub(super) struct OutgoingQuery {
    pub topic: Topic,
    pub wrap_hint: WrapHint,
    pub holder: Holder,
    pub query: Query,
}

/// The fields of an `Answer` frame.
pub(super) struct Response {
    pub holder: RelayId,
    pub is_complete: bool,
    pub horizon: Epoch,
    pub answer: Answer,
}

struct InFlight {
    task: Task,
    reserved_length: usize,
    departure: Departure,
}

pub(super) struct Reconciler {
    pub downloaded_count: u64,
    /// An auditor fetches a list in random order, because other sessions may be fetching it too.
    pub shuffles_fetches: bool,
    topics: BTreeMap<Topic, TopicRounds>,
    /// The rounds that were asked for and have not succeeded since.
    unsettled: BTreeSet<(Topic, Class)>,
    /// The topics whose control events drafts wait for.
    preferred_topics: BTreeSet<Topic>,
    /// The topic whose current round of messages is only a sample.
    sampled_topic: Option<Topic>,
    /// No round starts before this time.
    next_round_time: Option<Time>,
    /// Ordered by priority, rank and age.
    queue: BTreeMap<(Class, u32, u64), Task>,
    next_sequence: u64,
    in_flight: BTreeMap<RequestId, InFlight>,
    /// The events of fetches in flight that have been committed meanwhile.
    obsolete_ids: BTreeSet<ShortId>,
    max_in_flight: usize,
    window: Window,
    /// A moving average. The window would be underused if reservations exceeded the answers.
    event_length: usize,
    /// Indexed by priority. A refusal pauses its own priority and the lower ones.
    paused_until: [Option<Time>; Class::ALL.len()],
    stall_start: Option<Time>,
    /// The last ID of each page that is not committed yet.
    page_samples: Vec<ShortId>,
    /// Comparisons and lists, which need the replica.
    deferred: Vec<(Task, Response)>,
    reports: Vec<Report>,
    rng: StdRng,
}

impl Reconciler {
    pub fn new(max_in_flight: usize, rng: StdRng) -> Self {
        Self {
            downloaded_count: 0,
            shuffles_fetches: false,
            topics: BTreeMap::new(),
            unsettled: BTreeSet::new(),
            preferred_topics: BTreeSet::new(),
            sampled_topic: None,
            next_round_time: None,
            queue: BTreeMap::new(),
            next_sequence: 0,
            in_flight: BTreeMap::new(),
            obsolete_ids: BTreeSet::new(),
            max_in_flight,
            window: Window::new(INITIAL_WINDOW, MIN_WINDOW..=MAX_WINDOW),
            event_length: INITIAL_EVENT_LENGTH,
            paused_until: Default::default(),
            stall_start: None,
            page_samples: Vec::new(),
            deferred: Vec::new(),
            reports: Vec::new(),
            rng,
        }
    }

    /// Adds or updates a topic without scheduling a round.
    pub fn set_interest(&mut self, interest: &TopicInterest) {
        let entry = self.topics.entry(interest.topic);
        entry.or_insert_with(|| TopicRounds::new(interest.clone())).interest = interest.clone();
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        self.topics.remove(&topic);
        self.unsettled.retain(|(other, _)| *other != topic);
        self.queue.retain(|_, task| task.topic != topic);
        self.in_flight.retain(|_, request| request.task.topic != topic);
        self.deferred.retain(|(task, _)| task.topic != topic);
    }

    /// Directs the next rounds of a class, and returns whether `holders` is a change.
    pub fn prefer_holders(
        &mut self,
        topic: Topic,
        class: Class,
        holders: HolderPreference,
    ) -> bool {
        self.topics.get_mut(&topic).is_some_and(|state| {
            let current = &mut state.get_round(class).holders;
            std::mem::replace(current, holders) != *current
        })
    }

    /// While a topic is polled by `Resync`, incomplete answers cause no prompt repetitions.
    pub fn set_polled(&mut self, topic: Topic, is_polled: bool) {
        if let Some(state) = self.topics.get_mut(&topic) {
            state.rounds.iter_mut().for_each(|round| round.is_polled = is_polled);
        }
    }

    /// Returns whether a round is running or due.
    pub fn is_comparing(&self, topic: Topic, class: Class, now: Time) -> bool {
        self.find_round(topic, class).is_some_and(|round| {
            round.task_count > 0 || round.next.is_some_and(|(time, _)| time <= now)
        })
    }

    /// Returns whether a running round is past its first comparison.
    pub fn is_downloading(&self, topic: Topic, class: Class) -> bool {
        let round = self.find_round(topic, class);
        round.is_some_and(|round| round.task_count > 0 && round.findings.has_differences)
    }

    /// Returns whether the latest rounds found all of the device's events at complete holders.
    pub fn is_uploaded(&self, topic: Topic) -> bool {
        self.topics.get(&topic).is_some_and(|state| state.rounds.iter().all(|it| it.is_uploaded))
    }

    /// Iterates over the classes of which the latest round found events missing at the holder.
    pub fn iter_surpluses(&self) -> impl Iterator<Item = (Topic, Class)> {
        self.topics.iter().flat_map(|(topic, state)| {
            let rounds = Class::ALL.into_iter().zip(&state.rounds);
            rounds.filter(|(_, round)| round.has_surplus()).map(|(class, _)| (*topic, class))
        })
    }

    pub fn get_last_holder(&self, topic: Topic, class: Class) -> Option<RelayId> {
        self.find_round(topic, class)?.last_holder
    }

    pub fn is_inconclusive_repetition(&self, topic: Topic, class: Class) -> bool {
        self.find_round(topic, class).is_some_and(|round| round.is_inconclusive_repetition())
    }

    pub fn count_failures(&self, topic: Topic, class: Class) -> u32 {
        let round = self.find_round(topic, class);
        round.filter(|round| round.findings.has_failed).map_or(0, |round| round.failure_count)
    }

    /// Returns whether the latest round of every class has succeeded, and none is downloading.
    pub fn is_caught_up(&self) -> bool {
        self.unsettled.is_empty()
    }

    pub fn count_remaining_events(&self) -> u64 {
        self.iter_tasks()
            .filter(|task| !task.classes.is_empty())
            .map(Task::count_events)
            .fold(0, u64::saturating_add)
    }

    fn find_round(&self, topic: Topic, class: Class) -> Option<&Round> {
        self.topics.get(&topic).map(|state| &state.rounds[class as usize])
    }

    fn iter_tasks(&self) -> impl Iterator<Item = &Task> {
        self.queue.values().chain(self.in_flight.values().map(|request| &request.task))
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.next_round_time.into_iter().chain(self.paused_until.into_iter().flatten()).min()
    }

    /// Processes comparisons and starts the rounds that are due. After an error the reconciler
    /// must be replaced.
    pub fn advance(
        &mut self,
        replica: &mut impl Replica,
        is_publishing: impl Fn(Topic) -> bool,
        now: Time,
    ) -> Result<Vec<Report>, Error> {
        let groups = replica.get_groups_with_drafts();
        let inbox = (!groups.is_empty()).then(|| replica.get_inbox());
        self.preferred_topics = groups.iter().copied().chain(inbox).collect();
        for (mut task, response) in std::mem::take(&mut self.deferred) {
            let is_valid = self.process_difference(replica, &mut task, response)?;
            self.finish_task(task, !is_valid, now);
        }
        if self.next_round_time.take_if(|time| *time <= now).is_some() {
            for topic in self.topics.keys().copied().collect::<Vec<_>>() {
                self.start_rounds(replica, topic, &is_publishing, now)?;
            }
        }
        Ok(std::mem::take(&mut self.reports))
    }
}
