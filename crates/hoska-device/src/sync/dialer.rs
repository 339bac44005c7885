//! Decides which relay to dial and when.
//!
//! A handshake is the most expensive thing that a device asks of a relay, and an overloaded relay
//! looks like a failed one. So every sign of trouble makes the device dial less, not more.

use std::ops::Range;
use std::time::Duration;

use hoska_wire::{Directory, RelayEntry, RelayId, Topic};
use rand::RngExt;
use rand::rngs::StdRng;

use super::Time;
use super::backoff::{Backoff, RecentCount, draw_retry_delay};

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
/// Lost connections are forgotten after this long without another.
const LOSS_MEMORY: Duration = Duration::from_secs(30);
/// Spreads the handshakes of the devices that have lost the same relay and still have an edge. It
/// leaves time to notice within ten seconds what that edge omits.
const REPLACEMENT_DELAY: Range<Duration> = Duration::from_millis(500)..Duration::from_secs(3);
/// The longest delay of the first standby, without which an edge's omissions go unnoticed.
const MAX_FIRST_STANDBY_DELAY: Duration = Duration::from_secs(2);
/// An attempt that takes longer than this is joined by one to the next relay.
const ATTEMPT_STAGGER: Duration = Duration::from_millis(500);
/// Replaces it once a relay has accepted an attempt, which then costs that relay a handshake.
const QUEUED_ATTEMPT_STAGGER: Duration = Duration::from_secs(1);
/// The whole fleet dials the relays that are reported unreachable. This leaves time to catch up
/// within ten seconds at one that returns on another side of a partition.
const LISTENER_ATTEMPT_INTERVAL: Duration = Duration::from_secs(6);

/// A paused relay accepts connections too, so a device without an edge tries this many at the full
/// rate before it concludes that they are busy.
pub(super) const URGENT_QUEUED_COUNT: usize = 4;

/// Why a device needs a connection.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Need {
    /// Events are not arriving.
    Urgent,
    /// Only the standby is missing.
    Relaxed,
    /// The edge or the standby does not reach some relays, which have probably failed.
    Listener,
}

struct Candidate {
    entry: RelayEntry,
    failure_count: u32,
    retry_time: Time,
    /// Replaces `retry_time` for [`Need::Listener`], if it is later.
    listener_retry_time: Time,
    /// Other relays are preferred until this time.
    postponed_until: Time,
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
            losses: RecentCount::new(LOSS_MEMORY),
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
            listener_retry_time: Time::ZERO,
            postponed_until: Time::ZERO,
        };
        self.candidates = entries.into_iter().map(to_candidate).collect();
    }

    /// Returns the best usable relay and when to dial it, which is `now` or later. A draining
    /// relay is a last resort, because it still serves newer directories.
    ///
    /// Each of `queued_count` handshakes that a relay has accepted and not answered doubles the
    /// wait, because it will still cost that relay its time.
    pub fn select_relay(
        &self,
        need: Need,
        queued_count: usize,
        is_usable: impl Fn(&RelayEntry) -> bool,
        now: Time,
    ) -> Option<(&RelayEntry, Time)> {
        let (time, doubling_count) = match need {
            Need::Urgent | Need::Listener => {
                (self.urgent_time, queued_count.saturating_sub(URGENT_QUEUED_COUNT))
            }
            Need::Relaxed => (
                self.urgent_time.max(self.relaxed_time).max(self.replacement_time),
                2 * queued_count,
            ),
        };
        let stagger = match queued_count {
            0 => ATTEMPT_STAGGER,
            _ => QUEUED_ATTEMPT_STAGGER * (1 << doubling_count.min(6)),
        };
        let earliest =
            now.max(time).max(self.last_attempt_time.map_or(now, |start| start + stagger));
        let candidates = self.candidates.iter().filter(|candidate| is_usable(&candidate.entry));
        let get_time = |candidate: &Candidate| match need {
            Need::Listener => earliest.max(candidate.retry_time).max(candidate.listener_retry_time),
            _ => earliest.max(candidate.retry_time),
        };
        let best = candidates.min_by_key(|candidate| {
            let Candidate { entry, failure_count, postponed_until, .. } = candidate;
            (get_time(candidate), entry.is_draining, now.max(*postponed_until), *failure_count)
        })?;
        Some((&best.entry, get_time(best)))
    }

    pub fn record_attempt(&mut self, now: Time) {
        self.last_attempt_time = Some(now);
    }

    /// The next handshake waits in proportion to this one, which was slow if relays are busy.
    pub fn record_handshake(&mut self, duration: Duration, now: Time) {
        (self.last_attempt_time, self.replacement_time) = (None, Time::ZERO);
        let max_delay = duration.min(MAX_FIRST_STANDBY_DELAY);
        self.relaxed_time = now + self.rng.random_range(Duration::ZERO..=max_delay);
    }

    pub fn record_welcome(&mut self, relay: RelayId) {
        (self.failure_count, self.shed_count) = (0, 0);
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            candidate.failure_count = 0;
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
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            candidate.listener_retry_time = started_at + LISTENER_ATTEMPT_INTERVAL;
        }
        self.last_attempt_time.take_if(|time| *time == started_at);
        self.urgent_time = self
            .urgent_time
            .max(now + URGENT_BACKOFF.draw_delay(self.failure_count, &mut self.rng));
        if was_accepted {
            let delay = SHED_BACKOFF.draw_delay(self.shed_count, &mut self.rng);
            self.relaxed_time = self.relaxed_time.max(now + delay);
            self.shed_count = self.shed_count.saturating_add(1);
        }
        self.failure_count = self.failure_count.saturating_add(1);
    }

    /// Delays the next standby after a failure that other devices have noticed at the same time.
    pub fn delay_replacement(&mut self, now: Time) {
        if self.relaxed_time.max(self.replacement_time) <= now {
            self.replacement_time = now + self.rng.random_range(REPLACEMENT_DELAY);
        }
    }

    pub fn cancel_replacement_delay(&mut self) {
        self.replacement_time = Time::ZERO;
    }

    /// Records that a connection which had worked was lost or demoted.
    pub fn record_loss(&mut self, now: Time) {
        self.losses.increment(now);
        if let Some(excess_count) = self.losses.get(now).checked_sub(TOLERATED_LOSS_COUNT + 1) {
            self.urgent_time = now + CHURN_BACKOFF.draw_delay(excess_count, &mut self.rng);
        }
    }

    /// Prefers the other relays to `relay` until `time`, without counting a failure.
    pub fn postpone_relay(&mut self, relay: RelayId, time: Time) {
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            candidate.postponed_until = time;
        }
    }

    /// Excludes `relay` for its backoff, and for the delay that it has asked for.
    pub fn exclude_relay(&mut self, relay: RelayId, retry_after_ms: Option<u32>, now: Time) {
        if let Some(candidate) = find_candidate(&mut self.candidates, relay) {
            let backoff = RELAY_BACKOFF.draw_delay(candidate.failure_count, &mut self.rng);
            let requested = retry_after_ms.map(|delay| draw_retry_delay(delay, &mut self.rng));
            candidate.retry_time = now + backoff.max(requested.unwrap_or_default());
            candidate.failure_count = candidate.failure_count.saturating_add(1);
        }
    }
}

fn find_candidate(candidates: &mut [Candidate], relay: RelayId) -> Option<&mut Candidate> {
    candidates.iter_mut().find(|candidate| candidate.entry.id == relay)
}
