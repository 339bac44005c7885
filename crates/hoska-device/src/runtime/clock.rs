//! The time that the sync client sees.

use std::time::{Duration, Instant, SystemTime};

use hoska_sync::Time;

/// The most time that one step of the client adds to the clock. Sockets are not polled during a
/// step, so a long commit would otherwise expire the timeouts of healthy connections. A much lower
/// value would slow the retries of a device that is always busy.
const MAX_STEP_TIME: Duration = Duration::from_millis(500);

/// A wake-up that is later than its deadline by this much means that the process was suspended.
const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(3);

/// A monotonic clock that excludes the time in which the writer could not use its sockets.
pub(super) struct Clock {
    origin: Instant,
    /// The time at which the clock stops if the current step has not finished.
    step_limit: Option<Instant>,
    /// The monotonic clock stops while a machine sleeps, so suspension is detected by wall time.
    latest_expected_wake_up: Option<SystemTime>,
}

impl Clock {
    pub fn new() -> Self {
        Self { origin: Instant::now(), step_limit: None, latest_expected_wake_up: None }
    }

    /// Returns whether the process was suspended since the last step.
    pub fn has_been_suspended(&self) -> bool {
        self.latest_expected_wake_up.is_some_and(|latest| SystemTime::now() > latest)
    }

    /// Call it just before the sockets are polled.
    pub fn start_step(&mut self) {
        self.step_limit = Some(Instant::now() + MAX_STEP_TIME);
    }

    pub fn get_time(&self) -> Time {
        let now = Instant::now();
        self.step_limit.map_or(now, |limit| limit.min(now)) - self.origin
    }

    /// Ends a step and converts the deadline of the next one.
    pub fn finish_step(&mut self, deadline: Option<Time>) -> Option<Instant> {
        let now = Instant::now();
        self.origin += now.saturating_duration_since(self.step_limit.take().unwrap_or(now));
        let deadline = deadline.map(|deadline| self.origin + deadline);
        self.latest_expected_wake_up = deadline.map(|deadline| {
            SystemTime::now() + deadline.saturating_duration_since(now) + SUSPENSION_THRESHOLD
        });
        deadline
    }
}
