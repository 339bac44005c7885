//! Measures the rate at which bytes arrive.

use std::time::Duration;

use crate::Time;

const AVERAGING_TIME: Duration = Duration::from_secs(1);

/// A moving average of bytes per second.
#[derive(Default)]
pub(super) struct RateMeter {
    rate: f64,
    update_time: Time,
}

impl RateMeter {
    pub fn record_bytes(&mut self, length: usize, now: Time) {
        self.rate = self.get_rate(now) + length as f64 / AVERAGING_TIME.as_secs_f64();
        self.update_time = now;
    }

    pub fn get_rate(&self, now: Time) -> f64 {
        self.rate / (1.0 + now.saturating_sub(self.update_time).div_duration_f64(AVERAGING_TIME))
    }
}
