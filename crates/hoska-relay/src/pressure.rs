//! How scarce the means for writing to sockets are. See `journal/coalescing-under-pressure.md`.

use std::time::Duration;

use crate::load::SATURATION_UTILIZATION;

/// Bounds the factor of [`Pressure::scale_interval`] to about 1,000.
const MAX_UTILIZATION: f64 = 0.97;
/// That at half utilization.
const TIMEOUT_ALLOWANCE: Duration = Duration::from_millis(100);
pub(crate) const MAX_TIMEOUT_ALLOWANCE: Duration = Duration::from_secs(2);
/// A mean wait for a core of this length counts as half utilization.
const HALF_UTILIZATION_SCHEDULING_DELAY: Duration = Duration::from_millis(2);

/// A lost packet is repeated after about three round trips through the queue.
const SILENCE_QUEUE_COUNT: u32 = 4;
/// Well below the timeout of a link.
const MAX_SILENCE_ALLOWANCE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub(crate) struct Pressure {
    /// Grows without a threshold from 0 on an idle relay, through 1 at half utilization.
    factor: f64,
    queue_delay: Duration,
}

impl Pressure {
    /// `utilization` is that of the scarcest resource, from 0 to 1.
    ///
    /// The ratio of busy to idle time is what queueing delay grows with. Its square keeps
    /// intervals negligible while most of the resource is unused.
    pub fn from_utilization(utilization: f64) -> Self {
        let utilization = utilization.clamp(0.0, MAX_UTILIZATION);
        Self { factor: (utilization / (1.0 - utilization)).powi(2), ..Self::default() }
    }

    pub fn is_saturated(self) -> bool {
        self.factor > Self::from_utilization(SATURATION_UTILIZATION).factor
    }

    /// Adds the queue that most links to other relays have.
    pub fn with_queue_delay(self, queue_delay: Duration) -> Self {
        Self { queue_delay, ..self }
    }

    /// Adds the time for which a thread waits for a core. Each frame waits for it at both ends, and
    /// the relay gains as much from a shared write as if its own thread were busy.
    pub fn with_scheduling_delay(self, delay: Duration) -> Self {
        let factor = delay.div_duration_f64(HALF_UTILIZATION_SCHEDULING_DELAY).powi(2);
        let factor = factor.clamp(self.factor, Self::from_utilization(1.0).factor);
        Self { factor, queue_delay: self.queue_delay + 2 * delay }
    }

    /// Returns how much longer a live relay can be silent. Each false suspicion makes devices probe
    /// and change their edges, which adds packets to the queue that has caused it.
    pub fn get_silence_allowance(self) -> Duration {
        (self.queue_delay * SILENCE_QUEUE_COUNT).min(MAX_SILENCE_ALLOWANCE)
    }

    /// Returns true below a third of utilization, where a thread can take on the work of others.
    pub fn is_low(self) -> bool {
        self.factor < 0.25
    }

    /// Returns the current length of an interval that has `length` at half utilization.
    pub fn scale_interval(self, length: Duration) -> Duration {
        length.mul_f64(self.factor)
    }

    /// Returns how much longer to wait for another relay. This one's own queues delay the response,
    /// and devices repeat on every other path what has timed out.
    pub fn get_timeout_allowance(self) -> Duration {
        self.scale_interval(TIMEOUT_ALLOWANCE).min(MAX_TIMEOUT_ALLOWANCE)
    }
}
