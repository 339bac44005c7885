//! The time that the sync protocols see.

use std::sync::Arc;
use std::time::Duration;

use hoska_base::platform::Platform;
use hoska_sync::Time;

/// The most time that one network step adds to the clock. Sockets are not read during a step, so a
/// long commit would otherwise expire the timeouts of healthy connections. A much lower value would
/// slow the retries of a device that is always busy.
const MAX_STEP_TIME: Duration = Duration::from_millis(500);

/// The platform's monotonic clock, without the time in which the device could not use its sockets.
pub(super) struct Clock {
    platform: Arc<dyn Platform>,
    excluded_time: Duration,
    /// The platform's time at which the clock stops if the current step has not finished.
    step_limit: Option<Duration>,
}

impl Clock {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        Self { platform, excluded_time: Duration::ZERO, step_limit: None }
    }

    /// Returns the platform's time, by which work is measured.
    pub fn read_platform_time(&self) -> Duration {
        self.platform.read_monotonic_clock()
    }

    pub fn get_time(&self) -> Time {
        let now = self.read_platform_time();
        self.step_limit.map_or(now, |limit| limit.min(now)) - self.excluded_time
    }

    /// Call it just before the sockets are read.
    pub fn start_step(&mut self) {
        self.step_limit = Some(self.read_platform_time() + MAX_STEP_TIME);
    }

    pub fn finish_step(&mut self) {
        let now = self.read_platform_time();
        self.excluded_time += now.saturating_sub(self.step_limit.take().unwrap_or(now));
    }
}
