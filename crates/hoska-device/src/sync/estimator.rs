//! Estimates latency and goodput from completed requests. Windows and timeouts derive from both.

use std::ops::RangeInclusive;
use std::time::Duration;

/// The queueing delay that a backlog may add to live traffic, and the least slack of a timeout.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// The factor by which one round trip can enlarge a window.
const MAX_GROWTH: usize = 4;

/// The latency of requests in one direction of the device's link, as in RFC 6298.
#[derive(Default)]
pub(super) struct LatencyEstimator {
    /// The lowest latency seen.
    round_trip: Option<Duration>,
    /// What a request takes beyond that without waiting behind others of this device.
    service_time: Duration,
    /// The latest samples. One stall must not raise the service time.
    recent: [Duration; 3],
    smoothed: Duration,
    deviation: Duration,
    /// How long input has recently waited for this device to read it.
    pub local_delay: Duration,
}

impl LatencyEstimator {
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(self.round_trip.map_or(round_trip, |old| old.min(round_trip)));
    }

    /// Only a sample that `is_unloaded` raises the service time, so the device's own queue cannot.
    /// A queue also hides that a busy relay has recovered, so the service time decays under one.
    pub fn record_sample(&mut self, latency: Duration, is_unloaded: bool) {
        self.record_round_trip(latency);
        let service_time = latency - self.round_trip.unwrap_or_default();
        self.recent = [self.recent[1], self.recent[2], service_time];
        if is_unloaded {
            self.service_time = self.recent.into_iter().fold(service_time, Duration::min);
        } else if latency > self.get_base() * 5 / 4 {
            self.service_time -= self.service_time / 8;
        }
        self.service_time = self.service_time.min(service_time);
        let smoothed = self.smoothed.max(self.get_base());
        self.deviation = (self.deviation * 7 + smoothed.abs_diff(latency)) / 8;
        self.smoothed = (smoothed * 7 + latency) / 8;
    }

    /// Returns the latency at which a window is large enough. A standing queue adds no deviation,
    /// whereas retransmissions do, and a window must cover those to keep the connection busy.
    pub fn get_target(&self) -> Duration {
        let jitter = self.deviation.min(self.get_base()) * 2;
        self.get_base() * 5 / 4 + TARGET_QUEUE_DELAY.max(jitter) + self.local_delay
    }

    /// Returns the time after which a short request is overdue on a connection with `round_trip`.
    pub fn get_timeout(&self, round_trip: Duration) -> Duration {
        let slack = TARGET_QUEUE_DELAY.max(self.deviation * 4);
        self.smoothed.max(round_trip) + slack + self.local_delay
    }

    fn get_base(&self) -> Duration {
        self.round_trip.unwrap_or_default() + self.service_time
    }
}

/// The bytes that may be in flight: the measured goodput times the target latency.
pub(super) struct Window {
    size: usize,
    bounds: RangeInclusive<usize>,
    delivered_length: usize,
}

/// The state of a [`Window`] when a request was sent.
#[derive(Clone, Copy)]
pub(super) struct SendSnapshot {
    pub size: usize,
    delivered_length: usize,
}

impl Window {
    pub fn new(initial_size: usize, bounds: RangeInclusive<usize>) -> Self {
        Self { size: initial_size, bounds, delivered_length: 0 }
    }

    pub fn size(&self) -> usize {
        self.size
    }

    pub fn take_snapshot(&self) -> SendSnapshot {
        SendSnapshot { size: self.size, delivered_length: self.delivered_length }
    }

    /// Adapts to a request that has delivered `length` bytes, and has taken `latency_ratio` times
    /// the target latency.
    pub fn record_delivery(&mut self, sent: SendSnapshot, length: usize, latency_ratio: f64) {
        self.delivered_length = self.delivered_length.wrapping_add(length);
        let delivered_length = self.delivered_length.wrapping_sub(sent.delivered_length);
        let estimate = (delivered_length as f64 / latency_ratio) as usize;
        // A fast sample may come from a window that was not full, so it is only a lower bound.
        self.resize(if latency_ratio <= 1.0 {
            estimate.min(sent.size * MAX_GROWTH).max(self.size)
        } else {
            estimate.max(sent.size / 2).min(self.size)
        });
    }

    /// Halves the window, once for all requests that were sent together.
    pub fn record_congestion(&mut self, sent: SendSnapshot) {
        self.limit_size(sent.size / 2);
    }

    pub fn limit_size(&mut self, max_size: usize) {
        self.resize(self.size.min(max_size));
    }

    fn resize(&mut self, size: usize) {
        self.size = size.clamp(*self.bounds.start(), *self.bounds.end());
    }
}
