//! Decides on which path one class of one topic is compared next.
//!
//! Every connection needs one round after its subscription, and two disjoint paths with complete
//! holders must agree with the device. Where that is impossible, every path gets a round.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::rngs::StdRng;

use crate::sync::backoff::Backoff;
use crate::sync::path::{HolderRole, Path};
use crate::sync::{ConnectionId, Time};

const FAILURE_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(100), max: Duration::from_secs(4) };
/// Separates further rounds while a confirmation is impossible, such as without a standby.
const REPETITION_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(6), max: Duration::from_secs(30) };
/// A holder may lack an event only because it is in flight, and every member sees the same gap.
/// After this delay, most find that it has been filled.
const UPLOAD_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(3), max: Duration::from_secs(300) };

/// How the latest round on a path has ended.
#[derive(Clone, Copy)]
enum Outcome {
    Finished { is_complete: bool, has_surplus: bool, time: Time },
    Failed { count: u32, retry_time: Time },
}

/// The rounds that are requested on a particular path.
#[derive(Clone, Copy, Default)]
pub(super) struct RoundRequest {
    pub is_due: bool,
    /// When a round uploads what the holder still lacks, after an earlier one has found a gap.
    pub upload_time: Option<Time>,
}

impl RoundRequest {
    fn get_time(&self) -> Option<Time> {
        if self.is_due { Some(Time::ZERO) } else { self.upload_time }
    }
}

#[derive(Default)]
pub(super) struct Plan {
    /// Whether the class needs rounds other than the requested ones.
    pub is_automatic: bool,
    pub requests: BTreeMap<Path, RoundRequest>,
    outcomes: BTreeMap<Path, Outcome>,
    /// The rounds that have failed or yielded since the last successful one.
    pub failure_count: u32,
    /// Connections take turns, so one that keeps asking for rounds cannot starve the others.
    last_connection: Option<ConnectionId>,
    repetition_time: Time,
    repetition_count: u32,
    upload_count: u32,
}

impl Plan {
    /// Forgets the rounds through the selected connections, which may have skipped events since.
    pub fn invalidate(&mut self, is_selected: impl Fn(ConnectionId) -> bool) {
        self.outcomes.retain(|path, _| !is_selected(path.connection));
    }

    /// Forgets the closed connections. Their replacements normally precede the next repetition.
    pub fn retain_connections(
        &mut self,
        is_open: impl Fn(ConnectionId) -> bool,
        rng: &mut StdRng,
        now: Time,
    ) {
        self.invalidate(|connection| !is_open(connection));
        self.requests.retain(|path, _| is_open(path.connection));
        self.repetition_count = 0;
        self.repetition_time = now + REPETITION_BACKOFF.draw_delay(0, rng);
    }

    pub fn request_round(&mut self, path: Path, new: RoundRequest) {
        if new.get_time().is_some() {
            let request = self.requests.entry(path).or_default();
            request.is_due |= new.is_due;
            request.upload_time = request.upload_time.into_iter().chain(new.upload_time).min();
        }
    }

    /// Requests the round that uploads. The delay grows while events remain that no relay accepts.
    pub fn request_upload(&mut self, path: Path, is_repeated: bool, rng: &mut StdRng, now: Time) {
        self.upload_count = if is_repeated { self.upload_count.saturating_add(1) } else { 0 };
        let time = now + UPLOAD_BACKOFF.draw_delay(self.upload_count, rng);
        self.request_round(path, RoundRequest { is_due: false, upload_time: Some(time) });
    }

    /// Lists the needed rounds among `paths`, each with its earliest time, best first.
    pub fn list_rounds(
        &self,
        paths: &[(Path, HolderRole)],
        relay_count: usize,
    ) -> Vec<(Path, Time)> {
        let is_finished = |path| matches!(self.outcomes.get(&path), Some(Outcome::Finished { .. }));
        let would_confirm = |path: Path| self.iter_complete().any(|other| other.is_disjoint(path));
        let is_confirmed = self.is_confirmed(relay_count);
        let has_two_routes = paths.iter().any(|(path, _)| path.connection != paths[0].0.connection);
        let has_confirming_path = paths.iter().any(|&(path, role)| {
            role == HolderRole::Home && would_confirm(path) && !is_finished(path)
        });
        let get_automatic_time = |path: Path| {
            let is_new = !is_finished(path);
            if is_new && !self.has_complete_path(path.connection) {
                Some(Time::ZERO)
            } else if is_confirmed {
                None
            } else if is_new && has_two_routes && (would_confirm(path) || !has_confirming_path) {
                Some(Time::ZERO)
            } else {
                Some(self.repetition_time)
            }
        };
        let mut rounds = Vec::new();
        for &(path, role) in paths {
            let requested_time = self.requests.get(&path).and_then(RoundRequest::get_time);
            let automatic_time = get_automatic_time(path).filter(|_| self.is_automatic);
            let Some(time) = requested_time.into_iter().chain(automatic_time).min() else {
                continue;
            };
            let (retry_time, last_time) = match self.outcomes.get(&path) {
                Some(Outcome::Failed { retry_time, .. }) => (*retry_time, Time::ZERO),
                Some(Outcome::Finished { time, .. }) => (Time::ZERO, *time),
                None => (Time::ZERO, Time::ZERO),
            };
            let shared_count: usize =
                self.outcomes.keys().map(|other| path.count_shared(*other)).sum();
            let is_repeated = Some(path.connection) == self.last_connection;
            let rank =
                (is_repeated, last_time, role, retry_time, !would_confirm(path), shared_count);
            rounds.push((rank, path, time.max(retry_time)));
        }
        rounds.sort_by_key(|(rank, ..)| *rank);
        rounds.into_iter().map(|(_, path, time)| (path, time)).collect()
    }

    /// Returns the request that a round on `path` serves. One that is not due yet stays.
    pub fn start_round(&mut self, path: Path, now: Time) -> RoundRequest {
        self.last_connection = Some(path.connection);
        let Some(request) = self.requests.get_mut(&path) else { return RoundRequest::default() };
        let upload_time = request.upload_time.take_if(|time| *time <= now);
        let served = RoundRequest { is_due: std::mem::take(&mut request.is_due), upload_time };
        self.requests.retain(|_, request| request.get_time().is_some());
        served
    }

    pub fn record_success(
        &mut self,
        path: Path,
        (is_complete, has_surplus): (bool, bool),
        rng: &mut StdRng,
        now: Time,
    ) {
        self.outcomes.insert(path, Outcome::Finished { is_complete, has_surplus, time: now });
        self.failure_count = 0;
        if now >= self.repetition_time {
            self.repetition_time = now + REPETITION_BACKOFF.draw_delay(self.repetition_count, rng);
            self.repetition_count = self.repetition_count.saturating_add(1);
        }
    }

    pub fn record_failure(&mut self, path: Path, rng: &mut StdRng, now: Time) {
        let count = match self.outcomes.get(&path) {
            Some(Outcome::Failed { count, .. }) => count.saturating_add(1),
            _ => 0,
        };
        self.failure_count = self.failure_count.saturating_add(1);
        let retry_time = now + FAILURE_BACKOFF.draw_delay(count, rng);
        self.outcomes.insert(path, Outcome::Failed { count, retry_time });
    }

    /// Returns whether `path` has failed or has led to a holder that may lack events.
    pub fn is_deficient(&self, path: Path) -> bool {
        self.outcomes.contains_key(&path) && self.iter_complete().all(|other| other != path)
    }

    pub fn needs_round(&self, connection: ConnectionId) -> bool {
        self.requests.iter().any(|(path, request)| path.connection == connection && request.is_due)
            || (self.is_automatic && self.outcomes.keys().all(|path| path.connection != connection))
    }

    pub fn has_complete_path(&self, connection: ConnectionId) -> bool {
        self.iter_complete().any(|path| path.connection == connection)
    }

    /// Returns whether rounds have finished through two connections.
    pub fn is_cross_checked(&self) -> bool {
        let finished =
            self.outcomes.iter().filter(|entry| matches!(entry.1, Outcome::Finished { .. }));
        let mut connections = finished.map(|(path, _)| path.connection);
        connections.next().is_some_and(|first| connections.any(|other| other != first))
    }

    /// A network with one relay has only one path.
    pub fn is_confirmed(&self, relay_count: usize) -> bool {
        let has_partner = |path: Path| self.iter_complete().any(|other| other.is_disjoint(path));
        self.iter_complete().any(|path| relay_count == 1 || has_partner(path))
    }

    /// Returns whether two disjoint paths have found all of the device's events at their holders.
    pub fn is_uploaded(&self) -> bool {
        let paths = self.outcomes.iter().filter_map(|(path, outcome)| match outcome {
            Outcome::Finished { has_surplus: false, .. } => Some(*path),
            _ => None,
        });
        paths.clone().any(|path| paths.clone().any(|other| other.is_disjoint(path)))
    }

    fn iter_complete(&self) -> impl Iterator<Item = Path> {
        let is_complete =
            |outcome: &Outcome| matches!(outcome, Outcome::Finished { is_complete: true, .. });
        self.outcomes.iter().filter(move |(_, outcome)| is_complete(outcome)).map(|(path, _)| *path)
    }
}
