//! Detects threads that are blocked, as in a read or an fsync of a hung disk. The components compute
//! the relay's readiness on those threads, so their last result is no evidence by itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::thread_meter::ThreadMeter;
use crate::admin::RelayStatus;
use crate::context::Context;

/// The time in which a saved message must be delivered.
const MAX_STEP_DURATION: Duration = Duration::from_secs(10);
const IDLE: u64 = u64::MAX;

/// Has a [`StepTimer`] for each thread.
#[derive(Default)]
pub(super) struct Watchdog {
    timers: Mutex<Vec<Arc<StepTimer>>>,
    pub thread_meter: Arc<ThreadMeter>,
}

pub(super) struct StepTimer {
    origin: Instant,
    /// The start of the running step in milliseconds since `origin`, or [`IDLE`].
    start_ms: AtomicU64,
}

/// Ends a step when it is dropped.
pub(super) struct Step<'a>(&'a StepTimer);

impl Watchdog {
    pub fn register_thread(&self) -> Arc<StepTimer> {
        let timer = Arc::new(StepTimer { origin: Instant::now(), start_ms: IDLE.into() });
        self.timers.lock().push(timer.clone());
        timer
    }

    /// Returns the relay's status, which is not ready while a thread is blocked.
    pub fn get_status(&self, context: &Context) -> RelayStatus {
        let mut status = context.get_status();
        status.is_ready &= self.count_blocked_threads(Instant::now()) == 0;
        status
    }

    /// Counts the threads whose step has exceeded [`MAX_STEP_DURATION`] at `now`.
    pub fn count_blocked_threads(&self, now: Instant) -> usize {
        let is_blocked = |timer: &&Arc<StepTimer>| {
            let start = Duration::from_millis(timer.start_ms.load(Ordering::Relaxed));
            now.duration_since(timer.origin).saturating_sub(start) > MAX_STEP_DURATION
        };
        self.timers.lock().iter().filter(is_blocked).count()
    }
}

impl StepTimer {
    /// The step must not include a wait for input.
    pub fn start_step(&self) -> Step<'_> {
        self.start_ms.store(self.origin.elapsed().as_millis() as u64, Ordering::Relaxed);
        Step(self)
    }
}

impl Drop for Step<'_> {
    fn drop(&mut self) {
        self.0.start_ms.store(IDLE, Ordering::Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_thread_in_an_overdue_step_is_blocked() {
        let watchdog = Watchdog::default();
        let [busy, _idle] = [(); 2].map(|()| watchdog.register_thread());
        let (start, step) = (Instant::now(), busy.start_step());
        let later = Instant::now() + 2 * MAX_STEP_DURATION;
        assert_eq!(watchdog.count_blocked_threads(start), 0);
        assert_eq!(watchdog.count_blocked_threads(later), 1);
        drop(step);
        assert_eq!(watchdog.count_blocked_threads(later), 0);
    }
}
