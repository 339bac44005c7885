//! Jittered exponential delays, which keep a fleet from retrying in step.

use std::time::Duration;

use rand::RngExt;
use rand::rngs::StdRng;

use crate::Time;

/// Counts failures, and forgets them after a time without another.
pub(super) struct RecentCount {
    count: u32,
    last_time: Time,
    memory: Duration,
}

impl RecentCount {
    pub fn new(memory: Duration) -> Self {
        Self { count: 0, last_time: Time::ZERO, memory }
    }

    pub fn increment(&mut self, now: Time) {
        (self.count, self.last_time) = (self.get(now).saturating_add(1), now);
    }

    pub fn get(&self, now: Time) -> u32 {
        if self.has_increased_within(self.memory, now) { self.count } else { 0 }
    }

    pub fn has_increased_within(&self, duration: Duration, now: Time) -> bool {
        self.count > 0 && now < self.last_time + duration
    }
}

/// A delay that doubles with each failure.
pub(super) struct Backoff {
    pub initial: Duration,
    pub max: Duration,
}

impl Backoff {
    /// Returns between half and all of the delay that follows `earlier_failure_count` failures.
    pub fn draw_delay(&self, earlier_failure_count: u32, rng: &mut StdRng) -> Duration {
        let delay = self.initial.saturating_mul(1 << earlier_failure_count.min(16)).min(self.max);
        rng.random_range(delay / 2..=delay)
    }
}

/// Returns between one and one and a half times the delay that a relay asked for. The relay is not
/// trusted to suspend a device for long.
pub(super) fn draw_retry_delay(retry_after_ms: u32, rng: &mut StdRng) -> Duration {
    let delay = Duration::from_millis(retry_after_ms.clamp(10, 5000).into());
    rng.random_range(delay..=delay * 3 / 2)
}
