//! The time that the sync client sees.

use std::time::{Duration, Instant, SystemTime};

use crate::sync::Time;

/// The most time that one iteration of the writer adds to the clock. Sockets are not polled during
/// an iteration, so a long commit would otherwise expire the timeouts of healthy connections. A
/// much lower value would slow the retries of a device that is always busy.
const MAX_ITERATION_TIME: Duration = Duration::from_millis(500);

/// A wake-up that is later than its deadline by this much means that the process was suspended.
const SUSPENSION_THRESHOLD: Duration = Duration::from_secs(3);

/// A monotonic clock that excludes the time in which the writer could not use its sockets.
pub(super) struct Clock {
    origin: Instant,
    iteration_start: Instant,
    /// The monotonic clock stops while a machine sleeps, so suspension is detected by wall time.
    latest_expected_wake_up: Option<SystemTime>,
}

impl Clock {
    pub fn new() -> Self {
        let origin = Instant::now();
        Self { origin, iteration_start: origin, latest_expected_wake_up: None }
    }

    /// Starts an iteration and returns whether the process was suspended since the last one.
    pub fn start_iteration(&mut self) -> bool {
        self.iteration_start = Instant::now();
        self.latest_expected_wake_up.is_some_and(|latest| SystemTime::now() > latest)
    }

    pub fn get_time(&self) -> Time {
        self.iteration_start - self.origin + self.iteration_start.elapsed().min(MAX_ITERATION_TIME)
    }

    /// Ends an iteration and converts the deadline of the next one.
    pub fn finish_iteration(&mut self, deadline: Option<Time>) -> Option<Instant> {
        let now = Instant::now();
        self.origin += (now - self.iteration_start).saturating_sub(MAX_ITERATION_TIME);
        let deadline = deadline.map(|deadline| self.origin + deadline);
        self.latest_expected_wake_up = deadline.map(|deadline| {
            SystemTime::now() + deadline.saturating_duration_since(now) + SUSPENSION_THRESHOLD
        });
        deadline
    }
}
