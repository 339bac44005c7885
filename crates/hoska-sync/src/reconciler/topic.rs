//! The rounds of one topic. A round brings one class into agreement with one path's replica.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Index, IndexMut, RangeInclusive};
use std::time::Duration;

use hoska_wire::frame::ComparisonPurpose;
use hoska_wire::query::Range;
use hoska_wire::reconcile::{select_digests, sum_digests};
use hoska_wire::{Class, Epoch, EventId, Fingerprint, ShortId};
use rand::rngs::StdRng;

use super::plan::{Plan, RoundRequest};
use super::task::TaskId;
use crate::backoff::Backoff;
use crate::evidence::Evidence;
use crate::path::{Path, ReplicaRole};
use crate::store::{SyncStore, SyncTime, TopicInterest, TopicMode};
use crate::{ConnectionId, Time};
use hoska_base::Error;

pub(super) const INITIAL_EVENT_LENGTH: usize = 400;
/// Separates further rounds while a confirmation is impossible, such as without a standby.
const REPETITION_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(6), max: Duration::from_secs(30) };

pub(super) struct Round {
    /// The path that compares. Any path may download what that finds.
    pub path: Path,
    pub role: ReplicaRole,
    /// That of its first comparison.
    pub purpose: ComparisonPurpose,
    /// Its replica answers from a later state.
    pub start_time: SyncTime,
    /// The request that it serves, which is restored unless it succeeds.
    pub request: RoundRequest,
    pub may_upload: bool,
    /// The value is true for a download.
    pub open_tasks: BTreeMap<TaskId, bool>,
    /// The fetches of events that two paths have not supplied. Probably no replica has those.
    pub search_ids: BTreeSet<TaskId>,
    /// Another round has downloaded events since the tasks below this ID were created.
    pub first_current_id: TaskId,
    /// Other paths that have failed to supply a page.
    pub excluded_paths: Vec<Path>,
    /// The key events whose wraps it is fetching.
    pub requested_keys: BTreeSet<EventId>,
    /// The pages of reads that have brought nothing new.
    pub known_page_count: u32,
    pub empty_page_count: u32,
    /// False once the device may lack events of the replica although all tasks have succeeded.
    pub is_exact: bool,
    /// The replica's events of the downloaded epochs, if the device had a prefix of them.
    pub replica_fingerprint: Option<Fingerprint>,
    /// Whether the connection has asked for a new round since this one started.
    pub is_outdated: bool,
    /// What holds for all answers of its replica.
    pub evidence: Evidence,
    /// When an answer last led to a further task.
    pub difference_time: Option<Time>,
    /// Whether its path has left a query unanswered. It continues, but nothing relies on it.
    pub is_stalled: bool,
    /// Whether the replica lacks events that the device has.
    pub has_surplus: bool,
    /// The replica has deleted the lower epochs on purpose, or no member has asked for them.
    pub first_uploaded_epoch: Epoch,
    /// The events that it has reported for upload.
    pub uploaded_count: u64,
}

impl Round {
    pub fn new(
        path: Path,
        role: ReplicaRole,
        purpose: ComparisonPurpose,
        request: RoundRequest,
        may_upload: bool,
        start_time: SyncTime,
    ) -> Self {
        Self {
            path,
            role,
            purpose,
            start_time,
            request,
            may_upload,
            open_tasks: BTreeMap::new(),
            search_ids: BTreeSet::new(),
            first_current_id: 0,
            excluded_paths: Vec::new(),
            requested_keys: BTreeSet::new(),
            known_page_count: 0,
            empty_page_count: 0,
            is_exact: true,
            replica_fingerprint: None,
            is_outdated: false,
            evidence: Evidence::FULL,
            difference_time: None,
            is_stalled: false,
            has_surplus: false,
            first_uploaded_epoch: 0,
            uploaded_count: 0,
        }
    }

    pub fn has_differences(&self) -> bool {
        self.difference_time.is_some()
    }

    /// Returns whether it only asks the remaining paths for events that others have not supplied. That
    /// lasts as long as the slowest relay takes, so no other round waits for it.
    pub fn is_searching(&self) -> bool {
        !self.open_tasks.is_empty() && self.open_tasks.keys().all(|id| self.search_ids.contains(id))
    }

    pub fn is_downloading(&self) -> bool {
        self.open_tasks.values().any(|is_download| *is_download)
    }

    /// Returns whether the replica should get the events that it lacks. An incomplete primary
    /// replica copies them from a complete one if it can. A fallback replica starts empty, and gets
    /// history on request.
    pub fn accepts_uploads(&self, plan: &Plan, has_imports: bool) -> bool {
        match self.role {
            ReplicaRole::Primary => {
                has_imports
                    || self.evidence.is_caught_up()
                    || !plan.has_caught_up_path(self.path.connection)
            }
            ReplicaRole::ActiveFallbackReplica => {
                has_imports || self.request.requested_epoch.is_some()
            }
            ReplicaRole::IdleFallbackReplica => false,
        }
    }
}

#[derive(Default)]
pub(super) struct ClassState {
    pub plan: Plan,
    /// At most one of them downloads at a time, so two paths never supply the same backlog.
    pub rounds: BTreeMap<Path, Round>,
    /// The key events that the last round on each path has left unopened, although it had its
    /// replica's copy.
    pub fetched_keys: BTreeMap<Path, BTreeSet<EventId>>,
    /// Recent subsets of the device's events that replicas have listed, newest first.
    pub known_subsets: Vec<Fingerprint>,
    /// Whether the last round has downloaded a backlog and must be repeated.
    pub was_inexact: bool,
}

impl ClassState {
    /// Ends the selected rounds. Their pages are still accepted.
    pub fn abort_rounds(&mut self, is_selected: impl Fn(&Round) -> bool) {
        let aborted = self.rounds.extract_if(.., |_, round| is_selected(round));
        aborted.for_each(|(path, round)| self.plan.request_round(path, round.request));
    }
}

pub(super) struct TopicState {
    pub interest: TopicInterest,
    /// Indexed by class.
    pub classes: [ClassState; Class::ALL.len()],
    /// A moving average. The window would be underused if reservations exceeded the answers.
    /// Control events, which can be much longer, are first.
    pub event_lengths: [usize; 2],
    /// The expired epochs below this one have been listed.
    pub listed_retention_watermark: Epoch,
    /// When the classes without a confirmation are compared again.
    pub repetition_time: Time,
    repetition_count: u32,
    /// See [`super::plan::Goal::may_complete`].
    may_complete: bool,
    /// See [`super::plan::Goal::resume_time`].
    pub resume_time: Time,
    /// Whether relays were overloaded when the latest round ended.
    pub has_met_overload: bool,
    /// While the topic has imports, the uploaded events with two receipts. A full replica never
    /// gets them. Each is an event of the store, whose size bounds this set.
    pub saved_ids: BTreeSet<ShortId>,
}

impl Index<Class> for TopicState {
    type Output = ClassState;

    fn index(&self, class: Class) -> &ClassState {
        &self.classes[class as usize]
    }
}

impl IndexMut<Class> for TopicState {
    fn index_mut(&mut self, class: Class) -> &mut ClassState {
        &mut self.classes[class as usize]
    }
}

impl TopicState {
    pub fn new(interest: TopicInterest) -> Self {
        Self {
            interest,
            classes: Default::default(),
            event_lengths: [INITIAL_EVENT_LENGTH; 2],
            listed_retention_watermark: 0,
            repetition_time: Time::ZERO,
            repetition_count: 0,
            may_complete: true,
            resume_time: Time::ZERO,
            has_met_overload: false,
            saved_ids: BTreeSet::new(),
        }
    }

    pub fn schedule_repetition(&mut self, rng: &mut StdRng, now: Time) {
        self.repetition_time = now + REPETITION_BACKOFF.draw_delay(self.repetition_count, rng);
        self.repetition_count = self.repetition_count.saturating_add(1);
    }

    /// The repetitions that an outage has suspended keep their schedule, so a fleet does not make them
    /// all when the relays return.
    pub fn set_may_complete(&mut self, may_complete: bool, rng: &mut StdRng, now: Time) {
        if !std::mem::replace(&mut self.may_complete, may_complete) && may_complete {
            let earliest_time = now.saturating_sub(4 * REPETITION_BACKOFF.max);
            while self.repetition_time <= now {
                self.schedule_repetition(rng, self.repetition_time.max(earliest_time));
            }
            self.resume_time = self.repetition_time;
        }
    }

    /// Forgets the closed connections. Their replacements normally precede the next repetition.
    pub fn retain_connections(
        &mut self,
        is_open: impl Fn(ConnectionId) -> bool,
        rng: &mut StdRng,
        now: Time,
    ) {
        for ClassState { plan, rounds, fetched_keys, .. } in &mut self.classes {
            // What an interrupted round has found is probably at the other replicas too.
            let interrupted = rounds.extract_if(.., |path, _| !is_open(path.connection));
            let has_differences =
                interrupted.filter(|(_, round)| round.has_differences()).count() > 0;
            plan.invalidate(|connection| has_differences || !is_open(connection));
            plan.requests.retain(|path, _| is_open(path.connection));
            plan.upload_counts.retain(|path, _| is_open(path.connection));
            fetched_keys.retain(|path, _| is_open(path.connection));
        }
        let scheduled_time =
            if self.repetition_time > now { self.repetition_time } else { Time::MAX };
        // The backoff starts with the first round of the next connection.
        (self.listed_retention_watermark, self.repetition_count) = (0, 0);
        // Connections that keep closing must not postpone it forever.
        self.repetition_time = scheduled_time.min(now + REPETITION_BACKOFF.draw_delay(0, rng));
    }

    /// Returns the epochs that the device downloads.
    pub fn get_download_range(&self, class: Class) -> Option<Range> {
        let epochs = match class {
            Class::Control => &self.interest.control_epochs,
            _ => self.interest.message_epochs.as_ref()?,
        };
        let is_downloaded = class != Class::Bulk && self.interest.mode != TopicMode::Forwarded;
        (is_downloaded && !epochs.is_empty()).then(|| to_range(class, epochs))
    }

    /// Lists the ranges of a round's first comparison, with the device's fingerprints.
    pub fn list_comparisons(
        &self,
        store: &mut impl SyncStore,
        class: Class,
    ) -> Result<Vec<(Range, Fingerprint)>, Error> {
        let (downloaded, uploaded) =
            (self.get_download_range(class), self.list_upload_ranges(class));
        if downloaded.is_none() && uploaded.is_empty() {
            return Ok(Vec::new());
        }
        let digests = store.list_digests(self.interest.topic, class)?;
        let compare =
            |range| (range, sum_digests(select_digests(&digests, range)).to_fingerprint());
        let uploads = uploaded.into_iter().map(compare).filter(|(_, ours)| ours.count > 0);
        Ok(downloaded.map(compare).into_iter().chain(uploads).collect())
    }

    /// Lists the other epochs, which are compared only if the device has events in them.
    fn list_upload_ranges(&self, class: Class) -> Vec<Range> {
        let epochs = match (self.interest.has_imports, self.get_download_range(class)) {
            (true, Some(Range { first, last, .. })) => [
                first.checked_sub(1).map(|last| 0..=last),
                last.checked_add(1).map(|first| first..=Epoch::MAX),
            ],
            (true, None) => [Some(0..=Epoch::MAX), None],
            (false, _) => {
                [self.interest.message_epochs.clone().filter(|_| class == Class::Bulk), None]
            }
        };
        epochs.iter().flatten().map(|epochs| to_range(class, epochs)).collect()
    }
}

fn to_range(class: Class, epochs: &RangeInclusive<Epoch>) -> Range {
    Range { class, first: *epochs.start(), last: *epochs.end() }
}
