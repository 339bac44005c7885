//! Limits the bytes in flight, so that a backlog fills the link but not the queues in front of it.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::Time;

/// The delay that a backlog may add to live traffic.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);

/// The factor by which one round trip can enlarge the window.
const MAX_GROWTH: usize = 4;

/// A window that tracks the product of the delivery rate and the target latency.
pub(super) struct Window {
    size: usize,
    bounds: RangeInclusive<usize>,
    delivered_bytes: usize,
}

/// The state of a [`Window`] when a request was sent.
#[derive(Clone, Copy)]
pub(super) struct Departure {
    pub time: Time,
    size: usize,
    delivered_bytes: usize,
}

impl Window {
    pub fn new(initial_size: usize, bounds: RangeInclusive<usize>) -> Self {
        Self { size: initial_size, bounds, delivered_bytes: 0 }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn set_min_size(&mut self, min_size: usize) {
        self.bounds = min_size..=*self.bounds.end();
        self.resize(self.size);
    }

    pub fn record_departure(&self, now: Time) -> Departure {
        Departure { time: now, size: self.size, delivered_bytes: self.delivered_bytes }
    }

    /// Adapts the window to a request that has transferred `length` bytes.
    pub fn record_completion(
        &mut self,
        departure: Departure,
        length: usize,
        round_trip: Duration,
        now: Time,
    ) {
        self.delivered_bytes = self.delivered_bytes.wrapping_add(length);
        let latency = now.saturating_sub(departure.time).max(Duration::from_micros(1));
        let target = get_target_latency(round_trip);
        let delivered_bytes = self.delivered_bytes.wrapping_sub(departure.delivered_bytes);
        let estimate = (delivered_bytes as f64 * target.div_duration_f64(latency)) as usize;
        // A fast sample may come from a window that was not full, so it is only a lower bound.
        let size = if latency <= target {
            estimate.min(departure.size * MAX_GROWTH).max(self.size)
        } else {
            estimate.max(departure.size / 2).min(self.size)
        };
        self.resize(size);
    }

    /// Reacts to a refusal for overload.
    pub fn record_overload(&mut self, departure: Departure) {
        self.resize(self.size.min(departure.size / 2));
    }

    /// Estimates the time that the link needs for `length` bytes.
    pub fn estimate_transfer_time(&self, length: usize, round_trip: Duration) -> Duration {
        get_target_latency(round_trip).mul_f64(length as f64 / self.size as f64)
    }

    fn resize(&mut self, size: usize) {
        self.size = size.clamp(*self.bounds.start(), *self.bounds.end());
    }
}

fn get_target_latency(round_trip: Duration) -> Duration {
    round_trip * 5 / 4 + TARGET_QUEUE_DELAY
}
