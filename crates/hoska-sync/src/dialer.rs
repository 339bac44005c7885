//! Decides which relay to dial and when.
//!
//! A handshake is the most expensive thing that a device asks of a relay, and an overloaded relay
//! looks like a failed one. So every sign of trouble makes the device dial less, not more.

use std::ops::Range;
use std::time::Duration;

use hoska_wire::{Directory, RelayEntry, RelayId, Topic};
use rand::RngExt;
use rand::rngs::StdRng;

use crate::Time;
use crate::backoff::{Backoff, RecentCount, draw_retry_delay};
use crate::link::FAULT_MEMORY;

const RANK_CONTEXT: &str = "hoska v1 edge rank";

/// Excludes one relay after its failures.
const RELAY_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(4) };
/// Separates failed attempts of a device without a working edge.
const URGENT_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(25), max: Duration::from_secs(1) };
/// Separates attempts for a standby that relays accept and then drop, as they do under overload.
const SHED_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(500), max: Duration::from_secs(30) };
/// Applies once a device keeps losing connections that it had established.
const CHURN_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(500), max: Duration::from_secs(3) };
/// Losing the edge and the standby once is not churn.
const TOLERATED_LOSS_COUNT: u32 = 2;
/// Spreads the handshakes of the devices that have lost the same relay and still have an edge. It
/// leaves time to notice within ten seconds what that edge omits.
const REPLACEMENT_DELAY: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);
/// The longest delay of the first standby, without which an edge's omissions go unnoticed.
const MAX_FIRST_STANDBY_DELAY: Duration = Duration::from_secs(2);
/// An attempt that takes longer than this, and than half a round trip, is joined by another.
pub(super) const ATTEMPT_STAGGER: Duration = Duration::from_millis(500);
/// Ends an attempt that nothing has accepted, and a silent connection while another one answers. It
/// also separates the attempts for a listener, because the whole fleet dials an unreachable relay.
pub(super) const ABANDON_TIMEOUT: Duration = Duration::from_secs(6);

/// The most unanswered attempts, which all reach the relays when a link returns. A paused relay accepts
/// connections too, so a device also dials this many at the full rate before it presumes them busy.
pub(super) const MAX_ATTEMPT_COUNT: usize = 4;

/// Why a device needs a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Events are not arriving.
    Urgent,
    /// The edge works, and a connection to any other relay is missing.
    Relaxed,
    /// The edge or the standby reaches no read quorum. The other replicas have probably failed.
    Listener,
}

struct Candidate {
    entry: RelayEntry,
    failure_count: u32,
    retry_time: Time,
    /// The start of the latest attempt that has not succeeded. Relays take turns in this order.
    last_failure_time: Option<Time>,
}

pub(super) struct Dialer {
    inbox: Topic,
    /// In this device's own order. Rendezvous hashing spreads a fleet evenly, also when one relay
    /// fails and its devices move.
    candidates: Vec<Candidate>,
    /// The start of the latest attempt, while it is pending.
    last_attempt_time: Option<Time>,
    urgent_time: Time,
    relaxed_time: Time,
    /// Like `relaxed_time`, unless drafts wait for a second connection.
    replacement_time: Time,
    /// Failed attempts since the last successful one.
    failure_count: u32,
    /// Those of them that a relay had accepted.
    shed_count: u32,
    /// Connections lost or demoted recently.
    losses: RecentCount,
    /// Those of the latest connection.
    handshake_duration: Duration,
    round_trip: Duration,
    rng: StdRng,
}

impl Dialer {
    pub fn new(inbox: Topic, rng: StdRng) -> Self {
        Self {
            inbox,
            candidates: Vec::new(),
            last_attempt_time: None,
            urgent_time: Time::ZERO,
            relaxed_time: Time::ZERO,
            replacement_time: Time::ZERO,
            failure_count: 0,
            shed_count: 0,
            losses: RecentCount::new(FAULT_MEMORY / 2),
            handshake_duration: Duration::ZERO,
            round_trip: Duration::ZERO,
            rng,
        }
    }

    pub fn adopt_directory(&mut self, directory: &Directory) {
        let mut entries = directory.relays.clone();
        entries.sort_by_cached_key(|entry| {
            blake3::derive_key(RANK_CONTEXT, &[self.inbox.0, entry.id.0].concat())
        });
        let to_candidate = |entry| Candidate {
            entry,
            failure_count: 0,
            retry_time: Time::ZERO,
            last_failure_time: None,
        };
        self.candidates = entries.into_iter().map(to_candidate).collect();
    }

    /// Lists the relays that become the edge and the standby while none fails.
    pub fn list_preferred_relays(&self) -> Vec<RelayId> {
        let mut entries = self.candidates.iter().map(|it| &it.entry).filter(|it| !it.is_draining);
        let Some(edge) = entries.next() else { return Vec::new() };
        let standby = entries.min_by_key(|entry| entry.zone == edge.zone);
        [edge].into_iter().chain(standby).map(|entry| entry.id).collect()
    }

    /// Returns the best usable relay and when to dial it, which is `now` or later.
    ///
    /// Each of `queued_count` handshakes that a relay has accepted and not answered doubles the
    /// wait, because it will still cost that relay its time. `get_drawbacks` returns whether a relay is
    /// a last resort, and whether it would fail with the zone of another connection.
    pub fn select_relay(
        &self,
        need: Need,
        queued_count: usize,
        is_usable: impl Fn(&RelayEntry) -> bool,
        get_drawbacks: impl Fn(&RelayEntry) -> (bool, bool),
        now: Time,
    ) -> Option<(&RelayEntry, Time)> {
        let (time, doubling_count) = match need {
            Need::Urgent | Need::Listener => {
                (self.urgent_time, queued_count.saturating_sub(MAX_ATTEMPT_COUNT))
            }
            Need::Relaxed => (
                self.urgent_time.max(self.relaxed_time).max(self.replacement_time),
                2 * queued_count,
            ),
        };
        let stagger = match queued_count {
            0 => ATTEMPT_STAGGER.max(self.round_trip / 2),
            _ => ATTEMPT_STAGGER * (2 << doubling_count.min(6)),
        };
        let earliest =
            now.max(time).max(self.last_attempt_time.map_or(now, |start| start + stagger));
        let candidates = self.candidates.iter().filter(|candidate| is_usable(&candidate.entry));
        let get_time = |candidate: &Candidate| {
            let failure_time = candidate.last_failure_time.filter(|_| need == Need::Listener);
            (earliest.max(candidate.retry_time))
                .max(failure_time.map_or(now, |time| time + ABANDON_TIMEOUT))
        };
        let best = candidates.min_by_key(|candidate| {
            let Candidate { entry, failure_count, last_failure_time, .. } = candidate;
            let (is_last_resort, shares_zone) = get_drawbacks(entry);
            (get_time(candidate), is_last_resort, *last_failure_time, shares_zone, *failure_count)
        })?;
        Some((&best.entry, get_time(best)))
    }

    /// Returns the first time after `last_time` at which the device may probe an unreachable relay.
    /// Each has its own phase, because all learn of a failure at once.
    pub fn get_probe_time(&self, last_time: Time) -> Time {
        let phase = ABANDON_TIMEOUT * self.inbox.0[0].into() / 256;
        let elapsed_ns = (last_time + phase).as_nanos() % ABANDON_TIMEOUT.as_nanos();
        last_time + ABANDON_TIMEOUT - Duration::from_nanos(elapsed_ns as u64)
    }

    pub fn find_retry_time(&self, relay: RelayId) -> Option<Time> {
        self.candidates.iter().find(|it| it.entry.id == relay).map(|it| it.retry_time)
    }

    pub fn get_handshake_duration(&self) -> Duration {
        self.handshake_duration
    }

    /// Returns 2 if a second attempt would be due before an accepted one can complete, or else 1.
    pub fn count_parallel_handshakes(&self) -> usize {
        1 + usize::from(self.round_trip > ATTEMPT_STAGGER)
    }

    pub fn record_attempt(&mut self, now: Time) {
        self.last_attempt_time = Some(now);
    }

    /// The next handshake waits in proportion to this one, which was slow if relays are busy.
    pub fn record_handshake(&mut self, duration: Duration, now: Time) {
        (self.last_attempt_time, self.replacement_time) = (None, Time::ZERO);
        self.handshake_duration = duration.min(MAX_FIRST_STANDBY_DELAY);
        self.relaxed_time = now + self.rng.random_range(Duration::ZERO..=self.handshake_duration);
    }

    pub fn record_welcome(&mut self, relay: RelayId, round_trip: Duration) {
        (self.failure_count, self.shed_count, self.round_trip) = (0, 0, round_trip);
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            (candidate.failure_count, candidate.last_failure_time) = (0, None);
        }
    }

    /// Records an attempt that was never welcomed.
    pub fn record_failure(
        &mut self,
        relay: RelayId,
        started_at: Time,
        was_accepted: bool,
        now: Time,
    ) {
        self.postpone_relay(relay, started_at);
        self.last_attempt_time.take_if(|time| *time == started_at);
        // An attempt that has timed out has already waited.
        let backoff_start = if now < started_at + ABANDON_TIMEOUT { now } else { started_at };
        let delay = URGENT_BACKOFF.draw_delay(self.failure_count, &mut self.rng);
        self.urgent_time = self.urgent_time.max(backoff_start + delay);
        if was_accepted {
            let delay = SHED_BACKOFF.draw_delay(self.shed_count, &mut self.rng);
            self.relaxed_time = self.relaxed_time.max(now + delay);
            self.shed_count = self.shed_count.saturating_add(1);
        }
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Delays the next standby after a failure that other devices have noticed at the same time, until
    /// `deadline` at most.
    pub fn delay_replacement(&mut self, deadline: Time, now: Time) {
        self.forget_old_failures(now);
        if self.relaxed_time.max(self.replacement_time) <= now {
            self.replacement_time = now + self.rng.random_range(REPLACEMENT_DELAY);
        }
        self.replacement_time = self.replacement_time.min(deadline);
    }

    pub fn cancel_replacement_delay(&mut self) {
        self.replacement_time = Time::ZERO;
    }

    pub fn cancel_backoffs(&mut self) {
        self.urgent_time = Time::ZERO;
        self.candidates.iter_mut().for_each(|candidate| candidate.retry_time = Time::ZERO);
    }

    /// Also ends the interval between the attempts for a listener.
    pub fn forget_failures(&mut self) {
        self.cancel_backoffs();
        self.candidates.iter_mut().for_each(|candidate| candidate.last_failure_time = None);
    }

    /// Makes the zones decide again among the relays that have failed only during earlier outages.
    fn forget_old_failures(&mut self, now: Time) {
        for candidate in &mut self.candidates {
            candidate.last_failure_time.take_if(|time| now > *time + 2 * ABANDON_TIMEOUT);
        }
    }

    /// Records that a connection which had worked was lost or demoted.
    pub fn record_loss(&mut self, now: Time) {
        self.forget_old_failures(now);
        self.losses.increment(now);
        if let Some(excess_count) = self.losses.get(now).checked_sub(TOLERATED_LOSS_COUNT + 1) {
            self.urgent_time = now + CHURN_BACKOFF.draw_delay(excess_count, &mut self.rng);
        }
    }

    /// Prefers the other relays to `relay`, whose attempt from `started_at` has not succeeded.
    pub fn postpone_relay(&mut self, relay: RelayId, started_at: Time) {
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            candidate.last_failure_time = Some(started_at);
        }
    }

    /// Excludes `relay` for its backoff from `backoff_start`, and for the delay that it has asked for.
    pub fn exclude_relay(
        &mut self,
        relay: RelayId,
        retry_after_ms: Option<u32>,
        backoff_start: Time,
        now: Time,
    ) {
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            let backoff = RELAY_BACKOFF.draw_delay(candidate.failure_count, &mut self.rng);
            let requested = retry_after_ms.map(|delay| draw_retry_delay(delay, &mut self.rng));
            candidate.retry_time =
                (backoff_start + backoff).max(now + requested.unwrap_or_default());
            candidate.failure_count = candidate.failure_count.saturating_add(1);
        }
    }
}

fn find_candidate(candidates: &mut [Candidate], relay: RelayId) -> Option<&mut Candidate> {
    candidates.iter_mut().find(|candidate| candidate.entry.id == relay)
}
