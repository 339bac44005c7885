//! Chooses the relay for the next connection attempt.

use std::time::Duration;

use hoska_wire::{Directory, RelayEntry, RelayId, Topic};
use rand::rngs::StdRng;

use super::Time;
use super::backoff::Backoff;

const RANK_CONTEXT: &str = "hoska v1 edge rank";

const RECONNECT_BACKOFF: Backoff =
    Backoff { initial: Duration::from_millis(250), max: Duration::from_secs(4) };

struct Candidate {
    entry: RelayEntry,
    failure_count: u32,
    retry_time: Time,
}

/// The relays in this device's own order. Rendezvous hashing spreads a fleet evenly, also when one
/// relay fails and its devices move.
#[derive(Default)]
pub(super) struct Candidates(Vec<Candidate>);

impl Candidates {
    pub fn new(directory: &Directory, inbox: Topic) -> Self {
        let mut entries = directory.relays.clone();
        entries.sort_by_cached_key(|entry| {
            blake3::derive_key(RANK_CONTEXT, &[inbox.0, entry.id.0].concat())
        });
        let to_candidate = |entry| Candidate { entry, failure_count: 0, retry_time: Time::ZERO };
        Self(entries.into_iter().map(to_candidate).collect())
    }

    /// Returns the best relay that is not in use and when it may be tried, which is `now` or later.
    /// A draining relay is a last resort, because it still serves newer directories.
    pub fn select_relay(
        &self,
        is_usable: impl Fn(&RelayEntry) -> bool,
        now: Time,
    ) -> Option<(&RelayEntry, Time)> {
        let candidates = self.0.iter().filter(|candidate| is_usable(&candidate.entry));
        let best = candidates.min_by_key(|candidate| {
            (candidate.retry_time.max(now), candidate.entry.is_draining, candidate.failure_count)
        })?;
        Some((&best.entry, best.retry_time.max(now)))
    }

    pub fn record_success(&mut self, relay: RelayId) {
        if let Some(candidate) = self.find_candidate(relay) {
            candidate.failure_count = 0;
        }
    }

    /// Excludes `relay` for its backoff and at least for `min_delay`.
    pub fn record_failure(
        &mut self,
        relay: RelayId,
        min_delay: Duration,
        rng: &mut StdRng,
        now: Time,
    ) {
        if let Some(candidate) = self.find_candidate(relay) {
            let delay = RECONNECT_BACKOFF.draw_delay(candidate.failure_count, rng);
            candidate.retry_time = now + delay.max(min_delay);
            candidate.failure_count = candidate.failure_count.saturating_add(1);
        }
    }

    fn find_candidate(&mut self, relay: RelayId) -> Option<&mut Candidate> {
        self.0.iter_mut().find(|candidate| candidate.entry.id == relay)
    }
}
