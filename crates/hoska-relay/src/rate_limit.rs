//! A rate limit with bursts.

use std::num::NonZeroU32;
use std::time::Duration;

use crate::endpoint::Time;

/// How much unused quota accumulates.
const BURST: Duration = Duration::from_secs(2);

/// The generic cell rate algorithm. One request may exceed the burst, and delays later ones.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct RateLimit {
    /// When everything admitted so far would have finished at the sustained rate.
    idle_at: Time,
}

impl RateLimit {
    /// Returns how long a request must wait. Zero admits it.
    pub fn get_delay(&self, now: Time) -> Duration {
        self.idle_at.saturating_sub(now + BURST)
    }

    /// Returns true if the limit is in the same state as a new one.
    pub fn is_idle(&self, now: Time) -> bool {
        self.idle_at <= now
    }

    /// Records an admitted request of `amount` units.
    pub fn consume(&mut self, amount: usize, per_second: NonZeroU32, now: Time) {
        self.idle_at =
            self.idle_at.max(now) + Duration::from_secs(amount as u64) / per_second.get();
    }

    /// Records one unit and returns true, unless it must wait.
    pub fn try_consume(&mut self, per_second: NonZeroU32, now: Time) -> bool {
        let is_admitted = self.get_delay(now).is_zero();
        if is_admitted {
            self.consume(1, per_second, now);
        }
        is_admitted
    }
}
