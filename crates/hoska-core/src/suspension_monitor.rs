//! Detects a suspension of the process that is shorter than the intervals of a healthy writer.
//!
//! The writer can sleep or commit for seconds, so its own readings cannot tell. A second thread only
//! reads the clocks. It runs while the device has something to seal or reaches no relay, so a connected idle device has no timer.

use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;

use hoska_sync::store::MAX_SYNC_AGE;

/// A longer time between two readings counts as a suspension. A false one costs a round.
const MAX_READING_INTERVAL: Duration = Duration::from_millis(500);
const THREAD_READING_INTERVAL: Duration = Duration::from_millis(100);
const THREAD_STACK_LENGTH: usize = 64 << 10;

pub struct SuspensionMonitor(Arc<Mutex<State>>);

struct State {
    instant: Instant,
    /// The monotonic clock stops while a machine sleeps.
    wall_time: SystemTime,
    has_suspension: bool,
    /// When the thread ends, if it is running.
    end_time: Option<Instant>,
}

impl SuspensionMonitor {
    pub fn new() -> Self {
        let (instant, wall_time) = (Instant::now(), SystemTime::now());
        let state = State { instant, wall_time, has_suspension: false, end_time: None };
        Self(Arc::new(Mutex::new(state)))
    }

    /// Returns whether the process may have been suspended since the previous call.
    pub fn take_suspension(&self) -> bool {
        let mut state = self.0.lock();
        state.read_clocks();
        std::mem::take(&mut state.has_suspension)
    }

    /// Keeps the thread running for as long as a round that starts now allows sealing.
    pub fn extend_monitoring(&self) {
        let mut state = self.0.lock();
        if state.end_time.replace(Instant::now() + MAX_SYNC_AGE).is_some() {
            return;
        }
        let weak_state = Arc::downgrade(&self.0);
        let run_thread = move || {
            while weak_state.upgrade().is_some_and(|state| state.lock().advance_thread()) {
                thread::sleep(THREAD_READING_INTERVAL);
            }
        };
        let builder = thread::Builder::new().name("hoska-monitor".to_owned());
        if let Err(error) = builder.stack_size(THREAD_STACK_LENGTH).spawn(run_thread) {
            tracing::warn!(%error, "cannot start the suspension monitor, so rounds may be repeated");
            state.end_time = None;
        }
    }
}

impl State {
    fn read_clocks(&mut self) {
        let (instant, wall_time) = (Instant::now(), SystemTime::now());
        let wall_interval =
            wall_time.duration_since(self.wall_time).unwrap_or_else(|error| error.duration());
        self.has_suspension |= wall_interval.max(instant - self.instant) > MAX_READING_INTERVAL;
        (self.instant, self.wall_time) = (instant, wall_time);
    }

    /// Takes a reading, and returns whether the thread continues.
    fn advance_thread(&mut self) -> bool {
        self.read_clocks();
        self.end_time = self.end_time.filter(|time| *time > self.instant);
        self.end_time.is_some()
    }
}
