//! The clock by which the age of a round is measured.
//!
//! The monotonic clock stops while a machine sleeps, and the wall clock can be set. This one advances
//! by the greater change of the two, in either direction, so it can only overstate an age.

use std::time::{Duration, Instant, SystemTime};

use crate::replica::{MAX_SYNC_AGE, SyncTime};

/// A device that has just compared a topic reads the clock more often, unless it is suspended.
const MAX_READING_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct SyncClock {
    time: SyncTime,
    wall_time: Option<SystemTime>,
    /// `None` in a simulation, whose only clock is the wall clock.
    instant: Option<Instant>,
}

impl SyncClock {
    pub fn enable_monotonic_clock(&mut self) {
        self.instant = Some(Instant::now());
    }

    /// Returns the latest reading.
    pub fn get_time(&self) -> SyncTime {
        self.time
    }

    /// Takes a reading, which exceeds all earlier ones. After a possible suspension it exceeds them by
    /// more than [`MAX_SYNC_AGE`], so that no earlier round counts.
    pub fn advance(&mut self, wall_time: SystemTime) -> SyncTime {
        let previous = self.wall_time.replace(wall_time).unwrap_or(wall_time);
        let mut interval =
            wall_time.duration_since(previous).unwrap_or_else(|error| error.duration());
        if let Some(instant) = &mut self.instant {
            let previous = std::mem::replace(instant, Instant::now());
            interval = interval.max(*instant - previous);
        }
        if interval > MAX_READING_INTERVAL {
            interval = MAX_SYNC_AGE;
        }
        self.time += interval + Duration::from_nanos(1);
        self.time
    }
}
