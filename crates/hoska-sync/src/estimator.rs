//! Estimates latency and goodput from completed requests. Windows and timeouts derive from both.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Time;

/// The queueing delay that a backlog may add to live traffic, and the least slack of a timeout.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(150);
/// Leaves time for a hedge and a second fault within ten seconds.
const MAX_TIMEOUT: Duration = Duration::from_secs(3);
/// Live traffic on a full link looks like a slow relay, and a larger window would add to its queue.
const MAX_SERVICE_TIME: Duration = Duration::from_secs(1);
/// The number of windows over which a stall is remembered.
const STALL_MEMORY: f64 = 16.0;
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
    /// The longest recent pause of a path that had requests in flight.
    stall: Duration,
    smoothed: Duration,
    deviation: Duration,
    /// How long responses have recently waited in the link's other direction.
    reverse_delay: Duration,
    /// What the caller knows to delay every request, such as the time until it reads its input.
    pub local_delay: Duration,
}

impl LatencyEstimator {
    pub fn record_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = Some(self.round_trip.map_or(round_trip, |old| old.min(round_trip)));
    }

    pub fn get_round_trip(&self) -> Duration {
        self.round_trip.unwrap_or_default()
    }

    /// Only a sample that `is_unloaded` raises the service time, so the device's own queue cannot.
    /// A queue also hides that a busy relay has recovered, so the service time decays under one.
    /// Fast samples lower it by their `window_share`, because a relay that queues pages still
    /// answers short requests at once.
    pub fn record_sample(&mut self, latency: Duration, is_unloaded: bool, window_share: f64) {
        self.record_round_trip(latency);
        let known_delay = self.get_round_trip() + self.reverse_delay + self.local_delay;
        let service_time = latency.saturating_sub(known_delay);
        self.recent = [self.recent[1], self.recent[2], service_time];
        let mut sorted = self.recent;
        sorted.sort();
        if is_unloaded {
            self.service_time =
                service_time.min(sorted[1]).clamp(self.service_time, MAX_SERVICE_TIME);
        } else if latency > self.get_base() * 5 / 4 {
            self.service_time -= self.service_time / 8;
        }
        let excess = self.service_time.saturating_sub(sorted[2]);
        self.service_time -= excess.mul_f64(window_share).min(excess);
        let smoothed = self.smoothed.max(self.get_base());
        self.deviation = (self.deviation * 7 + smoothed.abs_diff(latency)) / 8;
        self.smoothed = (smoothed * 7 + latency) / 8;
    }

    /// Records that a path has delivered nothing for `duration`, beyond the time for its bytes.
    /// Earlier stalls fade with the `window_share` that has been delivered.
    pub fn record_stall(&mut self, duration: Duration, window_share: f64) {
        let faded = self.stall.mul_f64(1.0 - window_share / STALL_MEMORY);
        self.stall = faded.max(duration);
    }

    pub fn record_reverse_delay(&mut self, delay: Duration) {
        self.reverse_delay = delay.max(self.reverse_delay * 3 / 4);
    }

    /// Returns how long requests have recently waited in their own direction.
    pub fn get_queue_delay(&self) -> Duration {
        let delay = self.smoothed.min(self.get_target());
        delay.saturating_sub(self.get_base() + self.reverse_delay)
    }

    /// Returns the latency at which a window is large enough. It must cover the stalls of
    /// retransmissions to keep a lossy connection busy. A full link has none.
    pub fn get_target(&self) -> Duration {
        let slack = TARGET_QUEUE_DELAY.max(self.stall.saturating_sub(self.reverse_delay));
        let reverse_delay = self.reverse_delay.min(2 * MAX_TIMEOUT);
        (self.get_base() + reverse_delay + self.local_delay) * 5 / 4 + slack
    }

    /// Returns the time after which a short request is overdue on a connection with `round_trip`.
    pub fn get_timeout(&self, round_trip: Duration) -> Duration {
        let slack = TARGET_QUEUE_DELAY.max(self.deviation * 4);
        (self.smoothed.max(round_trip) + slack).min(MAX_TIMEOUT) + self.local_delay
    }

    fn get_base(&self) -> Duration {
        self.get_round_trip() + self.service_time
    }
}

/// Measures the queue from a relay to the device by the relay's clock, as in RFC 6817.
pub(super) struct RelayClock {
    /// The wrapping difference of the clocks in milliseconds, for the latest frame.
    offset: u32,
    /// The same for a frame that has not waited.
    base_offset: u32,
}

impl RelayClock {
    pub fn new(time_ms: u32, now: Time) -> Self {
        let offset = (now.as_millis() as u32).wrapping_sub(time_ms);
        Self { offset, base_offset: offset }
    }

    pub fn record_time(&mut self, time_ms: u32, now: Time) {
        self.offset = Self::new(time_ms, now).offset;
    }

    /// Returns how long the latest frame has waited. A result outside `0..=max_delay` is impossible,
    /// so it corrects the base, which thereby follows the drift of the clocks.
    pub fn measure_delay(&mut self, max_delay: Duration) -> Duration {
        let delay_ms = self.offset.wrapping_sub(self.base_offset).cast_signed().max(0);
        let delay = Duration::from_millis(delay_ms.cast_unsigned().into()).min(max_delay);
        self.base_offset = self.offset.wrapping_sub(delay.as_millis() as u32);
        delay
    }
}

/// The bytes that may be in flight: the measured goodput times the target latency.
pub(super) struct Window {
    /// Unlike the size, it can fall below the bounds.
    estimate: usize,
    /// False while the estimate is only a lower bound.
    pub is_saturated: bool,
    bounds: RangeInclusive<usize>,
    delivered_length: usize,
    last_delivery_time: Time,
}

/// The state of a [`Window`] when a request was sent.
#[derive(Clone, Copy)]
pub(super) struct SendSnapshot {
    pub size: usize,
    delivered_length: usize,
}

impl Window {
    pub fn new(initial_size: usize, bounds: RangeInclusive<usize>) -> Self {
        Self {
            estimate: initial_size,
            is_saturated: false,
            bounds,
            delivered_length: 0,
            last_delivery_time: Time::ZERO,
        }
    }

    pub fn size(&self) -> usize {
        self.estimate.max(*self.bounds.start())
    }

    /// Returns the bytes that are delivered in the target latency.
    pub fn get_estimate(&self) -> usize {
        self.estimate
    }

    pub fn take_snapshot(&self) -> SendSnapshot {
        SendSnapshot { size: self.size(), delivered_length: self.delivered_length }
    }

    /// Returns the time since the previous delivery, and starts the next interval.
    pub fn take_interval(&mut self, now: Time) -> Duration {
        now.saturating_sub(std::mem::replace(&mut self.last_delivery_time, now))
    }

    /// Returns how long `length` bytes take, if the window takes `target`.
    pub fn get_transfer_time(&self, length: usize, target: Duration) -> Duration {
        target.mul_f64(length as f64 / self.estimate as f64)
    }

    /// Adapts to a request that has delivered `length` bytes after `latency`.
    pub fn record_delivery(
        &mut self,
        sent: SendSnapshot,
        length: usize,
        latency: Duration,
        target: Duration,
    ) {
        self.delivered_length = self.delivered_length.wrapping_add(length);
        let delivered_length = self.delivered_length.wrapping_sub(sent.delivered_length);
        let estimate = (delivered_length as f64 * target.div_duration_f64(latency)) as usize;
        let max_estimate = (sent.size * MAX_GROWTH).min(*self.bounds.end());
        self.is_saturated |= latency > target;
        // A fast sample may come from a window that was not full, so it is only a lower bound. A slow
        // one is a measurement of goodput only if much was delivered meanwhile.
        self.estimate = if latency <= target {
            estimate.min(max_estimate).max(self.size())
        } else if delivered_length > 2 * sent.size {
            estimate.clamp(1, max_estimate)
        } else {
            estimate.max(sent.size / 2).max(*self.bounds.start()).min(self.estimate)
        };
    }

    /// Halves the window, once for all requests that were sent together.
    pub fn record_congestion(&mut self, sent: SendSnapshot) {
        self.limit_size(sent.size / 2);
    }

    pub fn limit_size(&mut self, max_size: usize) {
        self.estimate = self.estimate.min(max_size.max(*self.bounds.start()));
    }
}
