//! Decides on which paths one class of one topic is compared next.
//!
//! Every connection needs one round after its subscription, and two disjoint paths whose replicas
//! have caught up must agree with the device. Where that is impossible, every path gets a round.
//! Until two are also complete, one path at a time is compared again, unless an outage rules that out.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::Epoch;
use hoska_wire::coverage::ReplicaMask;
use rand::rngs::StdRng;

use super::topic::Round;
use crate::backoff::Backoff;
use crate::evidence::{Evidence, has_disjoint_pair, has_independent_paths};
use crate::path::{Path, ReplicaRole};
use crate::store::SyncTime;
use crate::{ConnectionId, Time};

const FAILURE_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(100), max: Duration::from_secs(4) };
/// A replica may lack an event only because it is in flight, and every member sees the same gap.
/// After this delay, most find that it has been filled.
const UPLOAD_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(3), max: Duration::from_secs(300) };

/// How the latest round on a path has ended.
#[derive(Clone, Copy)]
enum Outcome {
    Finished { evidence: Evidence, has_surplus: bool, start_time: SyncTime, time: Time },
    Failed { count: u32, start_time: SyncTime, retry_time: Time },
}

/// The rounds that are requested on a particular path.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundRequest {
    pub is_due: bool,
    /// When a round uploads what the replica still lacks.
    pub upload_time: Option<Time>,
    /// The lowest epoch of messages that a member has asked to have uploaded to a fallback replica.
    pub requested_epoch: Option<Epoch>,
}

impl RoundRequest {
    pub fn upload_at(time: Time) -> Self {
        Self { upload_time: Some(time), ..Self::default() }
    }

    pub fn get_time(&self) -> Option<Time> {
        if self.is_due { Some(Time::ZERO) } else { self.upload_time }
    }
}

/// What the rounds of a class must show.
#[derive(Clone, Copy)]
pub(super) struct Goal {
    /// The size of the replica set.
    pub set_size: usize,
    /// Whether drafts wait for a read quorum. Otherwise its lack adds no load to busy replicas.
    pub needs_quorum: bool,
    /// Whether the last round has met an overload, which makes replicas incomplete on every path.
    pub is_overloaded: bool,
    /// False while so many relays are unreachable that no replica can be complete.
    pub may_complete: bool,
    /// When the repetitions that such an outage has suspended resume.
    pub resume_time: Time,
}

#[derive(Default)]
pub(super) struct Plan {
    /// Whether the class needs rounds other than the requested ones.
    pub is_automatic: bool,
    /// Whether the store has refused events of the class, and would refuse them again.
    pub lacks_space: bool,
    pub requests: BTreeMap<Path, RoundRequest>,
    outcomes: BTreeMap<Path, Outcome>,
    /// When a repetition has last found that the replica has not caught up.
    skip_times: BTreeMap<Path, Time>,
    /// The repeated uploads of each path. A shared count would back off once for every path.
    pub upload_counts: BTreeMap<Path, u32>,
}

impl Plan {
    /// Forgets the rounds through the selected connections, which may have skipped events since.
    pub fn invalidate(&mut self, is_selected: impl Fn(ConnectionId) -> bool) {
        self.outcomes.retain(|path, _| !is_selected(path.connection));
        self.skip_times.retain(|path, _| !is_selected(path.connection));
    }

    /// Repeats the finished rounds and those on `running_paths`, whose replicas may lack an import.
    pub fn record_import(&mut self, running_paths: impl Iterator<Item = Path>) {
        self.is_automatic = true;
        self.upload_counts.clear();
        let mut paths = Vec::from_iter(running_paths);
        for (path, outcome) in &mut self.outcomes {
            if let Outcome::Finished { has_surplus, .. } = outcome {
                *has_surplus = true;
                paths.push(*path);
            }
        }
        let request = RoundRequest { is_due: true, ..RoundRequest::default() };
        paths.into_iter().for_each(|path| self.request_round(path, request));
    }

    /// Forgets the rounds through `connection` whose replicas had caught up, and may be behind now.
    pub fn forget_caught_up(&mut self, connection: ConnectionId) {
        self.outcomes.retain(|path, outcome| {
            path.connection != connection
                || !matches!(outcome, Outcome::Finished { evidence, .. } if evidence.is_caught_up())
        });
    }

    /// Forgets the rounds that have succeeded without a read quorum.
    pub fn forget_without_quorum(&mut self) {
        self.outcomes.retain(|_, outcome| {
            !matches!(outcome, Outcome::Finished { evidence, .. } if !evidence.has_quorum)
        });
    }

    /// Forgets the rounds that started before `min_time`, and returns whether there were any.
    pub fn discard_outcomes(&mut self, min_time: SyncTime) -> bool {
        let is_old = |_: &Path, outcome: &mut Outcome| {
            let (Outcome::Finished { start_time, .. } | Outcome::Failed { start_time, .. }) =
                *outcome;
            start_time < min_time
        };
        self.outcomes.extract_if(.., is_old).count() > 0
    }

    pub fn request_round(&mut self, path: Path, new: RoundRequest) {
        if new.get_time().is_some() {
            let request = self.requests.entry(path).or_default();
            request.is_due |= new.is_due;
            request.upload_time = request.upload_time.into_iter().chain(new.upload_time).min();
            request.requested_epoch =
                request.requested_epoch.into_iter().chain(new.requested_epoch).min();
        }
    }

    /// Requests the round that uploads. The delay grows while events remain that no relay accepts.
    pub fn request_upload(&mut self, path: Path, is_repeated: bool, rng: &mut StdRng, now: Time) {
        let count = self.upload_counts.entry(path).or_default();
        *count = if is_repeated { count.saturating_add(1) } else { 0 };
        let time = now + UPLOAD_BACKOFF.draw_delay(*count, rng);
        self.request_round(path, RoundRequest::upload_at(time));
    }

    /// Ends the backoff of the requested uploads, because relays accept events again.
    pub fn expedite_uploads(&mut self, now: Time) {
        self.upload_counts.clear();
        for time in self.requests.values_mut().flat_map(|request| &mut request.upload_time) {
            *time = (now + UPLOAD_BACKOFF.initial).min(*time);
        }
    }

    /// Lists the needed rounds among `paths`, each with its earliest time, best first. The rounds on
    /// `pending_paths` are expected to reach complete replicas. Without a confirmation, one path is
    /// compared again at `repetition_time`. With `is_exhaustive`, every path needs an outcome.
    pub fn list_rounds(
        &self,
        paths: &[(Path, ReplicaRole)],
        pending_paths: &[Path],
        Goal { set_size, needs_quorum, is_overloaded, may_complete, resume_time }: Goal,
        repetition_time: Time,
        is_exhaustive: bool,
    ) -> Vec<(Path, Time)> {
        let is_sufficient: fn(Evidence, bool) -> bool = match needs_quorum {
            true => |evidence, _| evidence.is_caught_up() && evidence.has_quorum,
            false => |evidence, _| evidence.is_caught_up(),
        };
        let expected_paths = self.iter_finished(is_sufficient).chain(pending_paths.iter().copied());
        let is_new = |path| !matches!(self.outcomes.get(&path), Some(Outcome::Finished { .. }));
        let would_confirm = |path| expected_paths.clone().any(|other| other.is_disjoint(path));
        let is_caught_up = has_independent_paths(expected_paths.clone(), set_size);
        let complete_paths = self.iter_complete().chain(pending_paths.iter().copied());
        let is_finished =
            has_independent_paths(complete_paths, set_size) || (is_caught_up && !may_complete);
        let has_two_routes = paths.iter().any(|(path, _)| path.connection != paths[0].0.connection);
        let has_confirming_path = (paths.iter()).any(|&(path, role)| {
            role == ReplicaRole::Primary && would_confirm(path) && is_new(path)
        });
        let get_automatic_time = |path: Path, role: ReplicaRole| {
            let is_on_connection = |other: Path| other.connection == path.connection;
            if (is_new(path) && !expected_paths.clone().any(is_on_connection))
                || (is_exhaustive && !self.has_outcome(path))
            {
                Some(Time::ZERO)
            } else if is_finished || pending_paths.iter().copied().any(is_on_connection) {
                None
            } else if is_overloaded && !needs_quorum {
                (!is_caught_up || role == ReplicaRole::Primary).then_some(repetition_time)
            } else if is_caught_up {
                let time = if self.may_complete_pair(path) { resume_time } else { repetition_time };
                (role == ReplicaRole::Primary).then_some(time)
            } else if is_new(path)
                && has_two_routes
                && (would_confirm(path) || !has_confirming_path)
            {
                Some(Time::ZERO)
            } else {
                Some(repetition_time)
            }
        };
        let mut rounds = Vec::new();
        for &(path, role) in paths {
            let request = self.requests.get(&path).copied().unwrap_or_default();
            let automatic_time = get_automatic_time(path, role).filter(|_| self.is_automatic);
            let Some(time) = request.get_time().into_iter().chain(automatic_time).min() else {
                continue;
            };
            let retry_time = match self.outcomes.get(&path) {
                Some(Outcome::Failed { retry_time, .. }) => *retry_time,
                _ => Time::ZERO,
            };
            let last_time = self.find_end_time(path).unwrap_or_default();
            let used_paths = self.outcomes.keys().chain(pending_paths);
            let shared_count: usize = used_paths.map(|other| path.count_shared(*other)).sum();
            // Any replica of the set can read a quorum, so one primary replica suffices for sealing.
            let delays_quorum = needs_quorum && !would_confirm(path);
            let preference = (delays_quorum, role, retry_time, !would_confirm(path), shared_count);
            let rank = (!request.is_due, last_time, preference);
            rounds.push((rank, path, time.max(retry_time)));
        }
        rounds.sort_by_key(|(rank, ..)| *rank);
        rounds.into_iter().map(|(_, path, time)| (path, time)).collect()
    }

    /// Returns the request that a round on `path` serves. An upload that is not due yet stays.
    pub fn take_request(&mut self, path: Path, now: Time) -> RoundRequest {
        let request = self.requests.remove(&path).unwrap_or_default();
        if request.upload_time.is_none_or(|time| time <= now) {
            return request;
        }
        self.request_round(path, RoundRequest { is_due: false, ..request });
        RoundRequest { is_due: request.is_due, ..RoundRequest::default() }
    }

    pub fn record_success(&mut self, round: &Round, now: Time) {
        let &Round { path, evidence, has_surplus, start_time, .. } = round;
        // What has made one primary replica incomplete, such as a cut link, usually affects the
        // others too.
        if !evidence.is_caught_up() && self.iter_caught_up().any(|other| other == path) {
            self.forget_caught_up(path.connection);
        }
        self.outcomes
            .insert(path, Outcome::Finished { evidence, has_surplus, start_time, time: now });
    }

    pub fn record_skip(&mut self, path: Path, now: Time) {
        self.skip_times.insert(path, now);
    }

    pub fn record_failure(
        &mut self,
        path: Path,
        start_time: SyncTime,
        rng: &mut StdRng,
        now: Time,
    ) {
        let count = match self.outcomes.get(&path) {
            Some(Outcome::Failed { count, .. }) => count.saturating_add(1),
            _ => 0,
        };
        let retry_time = now + FAILURE_BACKOFF.draw_delay(count, rng);
        self.outcomes.insert(path, Outcome::Failed { count, start_time, retry_time });
    }

    /// Returns whether `path` leads through another relay to a replica that has finished a direct
    /// round.
    pub fn is_redundant(&self, path: Path) -> bool {
        let mut finished_paths = self.iter_start_times().map(|(other, _)| other);
        path.relay != path.replica
            && finished_paths
                .any(|other| other.relay == path.replica && other.replica == path.replica)
    }

    /// Returns whether the answers on two disjoint paths include the control events of `replicas`.
    pub fn covers_replicas(&self, replicas: ReplicaMask) -> bool {
        has_disjoint_pair(
            self.iter_finished(move |evidence, _| evidence.replicas & replicas == replicas),
        )
    }

    pub fn has_outcome(&self, path: Path) -> bool {
        self.outcomes.contains_key(&path)
    }

    /// Returns whether `path` has failed or has led to a replica that may lack events.
    pub fn is_deficient(&self, path: Path) -> bool {
        self.has_outcome(path) && self.iter_caught_up().all(|other| other != path)
    }

    pub fn needs_round(&self, connection: ConnectionId) -> bool {
        self.requests.iter().any(|(path, request)| path.connection == connection && request.is_due)
            || (self.is_automatic && self.outcomes.keys().all(|path| path.connection != connection))
    }

    pub fn has_caught_up_path(&self, connection: ConnectionId) -> bool {
        self.iter_caught_up().any(|path| path.connection == connection)
    }

    /// Returns whether a further round through `connection` can only add completeness.
    pub fn is_caught_up_through(&self, connection: ConnectionId, set_size: usize) -> bool {
        self.has_caught_up_path(connection)
            && has_independent_paths(self.iter_caught_up(), set_size)
    }

    /// Returns whether rounds have finished through two connections.
    pub fn is_cross_checked(&self) -> bool {
        let mut connections = self.iter_finished(|_, _| true).map(|path| path.connection);
        connections.next().is_some_and(|first| connections.any(|other| other != first))
    }

    /// Returns whether the device has every saved event of the class, and every binding one.
    pub fn is_complete(&self, set_size: usize) -> bool {
        has_independent_paths(self.iter_complete(), set_size)
    }

    /// Returns the latest time since which independent paths have each read a quorum.
    pub fn find_quorum_time(&self, set_size: usize) -> Option<SyncTime> {
        let quorum_paths = Vec::from_iter(self.iter_finished(|evidence, _| evidence.has_quorum));
        let rounds = self.iter_start_times().filter(|(path, _)| quorum_paths.contains(path));
        let is_confirmed_since = |min_time: &SyncTime| {
            let later_rounds = rounds.clone().filter(|(_, time)| time >= min_time);
            has_independent_paths(later_rounds.map(|(path, _)| path), set_size)
        };
        rounds.clone().map(|(_, time)| time).filter(is_confirmed_since).max()
    }

    /// Iterates over the successful rounds.
    pub fn iter_start_times(&self) -> impl Iterator<Item = (Path, SyncTime)> + Clone {
        self.outcomes.iter().filter_map(|(path, outcome)| match *outcome {
            Outcome::Finished { start_time, .. } => Some((*path, start_time)),
            Outcome::Failed { .. } => None,
        })
    }

    /// Returns whether two disjoint paths have found all of the device's events at their replicas.
    pub fn is_uploaded(&self) -> bool {
        has_disjoint_pair(self.iter_finished(|_, has_surplus| !has_surplus))
    }

    /// Returns whether a disjoint path has been complete since the last round on `path`.
    fn may_complete_pair(&self, path: Path) -> bool {
        let end_time = self.find_end_time(path);
        self.iter_complete()
            .any(|other| other.is_disjoint(path) && self.find_finish_time(other) > end_time)
    }

    /// Returns when a round on `path` has last succeeded or been skipped.
    fn find_end_time(&self, path: Path) -> Option<Time> {
        self.find_finish_time(path).max(self.skip_times.get(&path).copied())
    }

    fn find_finish_time(&self, path: Path) -> Option<Time> {
        match self.outcomes.get(&path) {
            Some(Outcome::Finished { time, .. }) => Some(*time),
            _ => None,
        }
    }

    fn iter_complete(&self) -> impl Iterator<Item = Path> + Clone {
        self.iter_finished(|evidence, _| evidence.has_quorum && evidence.is_complete())
    }

    fn iter_caught_up(&self) -> impl Iterator<Item = Path> + Clone {
        self.iter_finished(|evidence, _| evidence.is_caught_up())
    }

    /// `is_selected` takes the evidence and `has_surplus`.
    fn iter_finished(
        &self,
        is_selected: impl Fn(Evidence, bool) -> bool + Clone,
    ) -> impl Iterator<Item = Path> + Clone {
        self.outcomes.iter().filter_map(move |(path, outcome)| match *outcome {
            Outcome::Finished { evidence, has_surplus, .. } => {
                is_selected(evidence, has_surplus).then_some(*path)
            }
            Outcome::Failed { .. } => None,
        })
    }
}
