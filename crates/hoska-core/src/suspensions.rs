//! Detects that the process has not run: a machine's sleep, a stopped process, a change of the clock.
//!
//! The writer can sleep or commit for seconds, so its own readings cannot show a short suspension.
//! A periodic task also reads the clocks, for as long as [`SuspensionDetector::extend_monitoring`] asks.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use hoska_base::platform::Platform;
use hoska_sync::store::MAX_SYNC_AGE;
use parking_lot::Mutex;

/// A longer time between two readings may have been a suspension. A false one costs a round.
const MAX_READING_INTERVAL: Duration = Duration::from_millis(500);
const MONITOR_INTERVAL: Duration = Duration::from_millis(300);

/// A clock that includes suspensions, and marks the intervals in which nothing has read it.
///
/// The monotonic clock stops while a machine sleeps, and the wall clock can be set. This one advances
/// by the greater change of the two, in either direction, so it can only overstate an interval.
#[derive(Clone)]
pub struct SuspensionDetector {
    platform: Arc<dyn Platform>,
    state: Arc<Mutex<State>>,
}

/// A reading of a [`SuspensionDetector`].
#[derive(Clone, Copy, Default)]
pub struct Reading {
    /// The time since the detector was created.
    pub time: Duration,
    /// The number of intervals so far in which the process may have been suspended.
    pub gap_count: u64,
}

struct State {
    monotonic_time: Duration,
    wall_time: SystemTime,
    reading: Reading,
    /// The monotonic time at which the periodic task ends, if it is running.
    end_time: Option<Duration>,
}

impl SuspensionDetector {
    pub fn new(platform: Arc<dyn Platform>) -> Self {
        let (monotonic_time, wall_time) =
            (platform.read_monotonic_clock(), platform.read_wall_clock());
        let state =
            State { monotonic_time, wall_time, reading: Reading::default(), end_time: None };
        Self { platform, state: Arc::new(Mutex::new(state)) }
    }

    pub fn take_reading(&self) -> Reading {
        self.state.lock().read_clocks(&*self.platform)
    }

    /// Keeps the periodic task running for as long as a round that starts now allows sealing.
    pub fn extend_monitoring(&self) {
        let end_time = self.platform.read_monotonic_clock() + MAX_SYNC_AGE;
        if self.state.lock().end_time.replace(end_time).is_some() {
            return;
        }
        // A platform may own its tasks.
        let (state, platform) = (Arc::downgrade(&self.state), Arc::downgrade(&self.platform));
        let task = move || {
            let owners = state.upgrade().zip(platform.upgrade());
            owners.is_some_and(|(state, platform)| state.lock().run_monitor(&*platform))
        };
        if let Err(error) = self.platform.start_periodic_task(MONITOR_INTERVAL, Box::new(task)) {
            tracing::warn!(%error, "cannot start the suspension monitor, so rounds may be repeated");
            self.state.lock().end_time = None;
        }
    }
}

impl State {
    fn read_clocks(&mut self, platform: &dyn Platform) -> Reading {
        let (monotonic_time, wall_time) =
            (platform.read_monotonic_clock(), platform.read_wall_clock());
        let interval = measure_change(self.wall_time, wall_time)
            .max(monotonic_time.saturating_sub(self.monotonic_time));
        (self.monotonic_time, self.wall_time) = (monotonic_time, wall_time);
        self.reading.time += interval;
        self.reading.gap_count += u64::from(interval > MAX_READING_INTERVAL);
        self.reading
    }

    /// Takes a reading, and returns whether the periodic task continues.
    fn run_monitor(&mut self, platform: &dyn Platform) -> bool {
        self.read_clocks(platform);
        self.end_time = self.end_time.filter(|time| *time > self.monotonic_time);
        self.end_time.is_some()
    }
}

/// Returns by how much the wall clock has changed, in either direction.
pub fn measure_change(previous: SystemTime, current: SystemTime) -> Duration {
    current.duration_since(previous).unwrap_or_else(|error| error.duration())
}
