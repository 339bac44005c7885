//! A clock that all processes of a machine share.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use serde::{Deserialize, Serialize};

/// A time or a duration in microseconds. Schedules count from the start of the run.
pub type Micros = i64;

pub const SECOND: Micros = 1_000_000;

/// Returns the machine's monotonic time.
pub fn get_time() -> Micros {
    let time = clock_gettime(ClockId::Monotonic);
    time.tv_sec * SECOND + time.tv_nsec / 1000
}

pub fn to_micros(seconds: f64) -> Micros {
    (seconds * SECOND as f64) as Micros
}

pub fn to_seconds(time: Micros) -> f64 {
    time as f64 / SECOND as f64
}

/// Sleeps until [`get_time`] reaches `time`.
pub async fn sleep_until(time: Micros) {
    if let Ok(remaining @ 1..) = u64::try_from(time.saturating_sub(get_time())) {
        tokio::time::sleep(Duration::from_micros(remaining)).await;
    }
}

/// Converts between the machine's time and the time of a run.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct RunClock {
    /// The machine's time at which the run starts.
    pub origin: Micros,
}

impl RunClock {
    pub fn get_time(self) -> Micros {
        get_time() - self.origin
    }

    pub async fn sleep_until(self, time: Micros) {
        sleep_until(self.origin.saturating_add(time)).await;
    }
}
