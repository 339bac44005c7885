//! Measures the [`Pressure`] on one event loop.

use std::num::NonZeroUsize;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

use crate::endpoint::{TICK_INTERVAL, Time};
use crate::pressure::Pressure;

/// The time constant of the average. Coalescing lowers the utilization that causes it, and a
/// shorter one would make both oscillate.
const AVERAGING_TIME: Duration = Duration::from_millis(500);

pub(super) struct LoadMeter {
    core_count: u32,
    period_start: Time,
    /// That of the whole process at `period_start`.
    cpu_time: Duration,
    /// The time of the period's steps, including their waits for a core.
    busy_time: Duration,
    utilization: f64,
}

impl LoadMeter {
    pub fn new(now: Time) -> Self {
        Self {
            core_count: std::thread::available_parallelism().map_or(1, NonZeroUsize::get) as u32,
            period_start: now,
            cpu_time: read_cpu_time(),
            busy_time: Duration::ZERO,
            utilization: 0.0,
        }
    }

    /// Records a step from `start` to `end`, and returns true if the period is over.
    pub fn record_step(&mut self, start: Time, end: Time) -> bool {
        self.busy_time += end - start;
        end >= self.period_start + TICK_INTERVAL
    }

    /// Returns the pressure on the scarcest of this thread, the process's cores and the uplink.
    pub fn finish_period(&mut self, uplink_utilization: f64, now: Time) -> Pressure {
        let period = now - std::mem::replace(&mut self.period_start, now);
        let previous_cpu_time = std::mem::replace(&mut self.cpu_time, read_cpu_time());
        let time_per_core = self.cpu_time.saturating_sub(previous_cpu_time) / self.core_count;
        let used_time = std::mem::take(&mut self.busy_time).max(time_per_core);
        let sample = used_time.div_duration_f64(period).max(uplink_utilization);
        let weight = period.div_duration_f64(AVERAGING_TIME).min(1.0);
        self.utilization += weight * (sample - self.utilization);
        Pressure::from_utilization(self.utilization)
    }
}

fn read_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap_or_default()
}
