//! Measures by the relay's clock how long the frames of a connection wait behind its live events.

use std::time::Duration;

use crate::Time;
use crate::estimator::RelayClock;
use crate::link::MIN_TIMEOUT;

/// Two clocks drift apart by less than one part in this many.
const DRIFT_DIVISOR: u32 = 1000;

/// With fewer bytes of live events between two samples, other traffic has caused the lag.
const MIN_LIVE_LENGTH: usize = 2 << 10;

/// The time within which a relay writes all frames of a burst.
const MAX_BURST_WRITE_TIME: Duration = Duration::from_millis(500);
/// Frames that arrive in less time are not worth a new connection.
const MIN_BURST_ARRIVAL_TIME: Duration = Duration::from_secs(3);

pub(super) struct LagMeter {
    /// The bytes of live events since the latest sample.
    pub live_length: usize,
    clock: RelayClock,
    /// That of the latest `Clock` frame, and when it arrived.
    lag: Duration,
    sample_time: Time,
    /// The first and the last of the consecutive samples of live events that have exceeded the limit.
    excess_period: Option<(Time, Time)>,
    /// The relay's clock in the first sample of the latest [`MAX_BURST_WRITE_TIME`], and its arrival.
    /// `None` if that was late already: a relay also writes many frames at once when its socket drains.
    burst_start: Option<(u32, Time)>,
}

impl LagMeter {
    pub fn new(time_ms: u32, now: Time) -> Self {
        Self {
            live_length: 0,
            clock: RelayClock::new(time_ms, now),
            lag: Duration::ZERO,
            sample_time: now,
            excess_period: None,
            burst_start: None,
        }
    }

    pub fn record_time(&mut self, time_ms: u32, max_lag: Duration, now: Time) {
        self.clock.record_time(time_ms, now);
        let drift = now.saturating_sub(self.sample_time) / DRIFT_DIVISOR;
        let lag = self.clock.measure_delay(Duration::MAX).saturating_sub(drift);
        (self.lag, self.sample_time) = (self.clock.measure_delay(lag), now);
        let is_same_burst = |&(start_ms, _): &(u32, Time)| {
            Duration::from_millis(time_ms.wrapping_sub(start_ms).into()) <= MAX_BURST_WRITE_TIME
        };
        self.burst_start =
            self.burst_start.filter(is_same_burst).or((lag <= max_lag).then_some((time_ms, now)));
        if lag <= max_lag {
            (self.live_length, self.excess_period) = (0, None);
        } else if self.live_length >= MIN_LIVE_LENGTH {
            // The previous sample must have been in the queue together with this one.
            let period = self.excess_period.filter(|(_, end)| now < *end + lag);
            let start = period.map_or(now, |(start, _)| start);
            (self.live_length, self.excess_period) = (0, Some((start, now)));
        }
    }

    /// Returns whether the queue of the last sample has exceeded the limit, and may not have drained.
    pub fn has_queue(&self, now: Time) -> bool {
        self.excess_period.is_some_and(|(_, end)| now < end + self.lag)
    }

    /// Returns whether a queue persists. The frames that a stall has delayed arrive together instead.
    pub fn is_lagging(&self, now: Time) -> bool {
        self.has_queue(now)
            && self.excess_period.is_some_and(|(start, end)| end >= start + MIN_TIMEOUT)
    }

    /// Returns whether that queue is a burst, such as another device's drafts, and not a steady excess.
    pub fn has_burst(&self, now: Time) -> bool {
        let is_long = |(_, start): (u32, Time)| self.sample_time >= start + MIN_BURST_ARRIVAL_TIME;
        self.is_lagging(now) && self.burst_start.is_some_and(is_long)
    }
}
