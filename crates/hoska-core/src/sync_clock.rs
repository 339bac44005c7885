//! The clock by which the age of a round is measured.
//!
//! The monotonic clock stops while a machine sleeps, and the wall clock can be set. This one advances
//! by the greater change of the two, in either direction, so it can only overstate an age.

use std::time::{Duration, Instant, SystemTime};

use crate::suspension_monitor::SuspensionMonitor;
use hoska_sync::store::{MAX_SYNC_AGE, SyncTime};

/// A device that has just compared a topic reads the clock more often, unless it is suspended.
const MAX_READING_INTERVAL: Duration = Duration::from_secs(4);

#[derive(Default)]
pub struct SyncClock {
    time: SyncTime,
    wall_time: Option<SystemTime>,
    /// `None` in a simulation, whose only clock is the wall clock.
    instant: Option<Instant>,
    /// Likewise.
    monitor: Option<SuspensionMonitor>,
    resume_time: SyncTime,
}

impl SyncClock {
    pub fn enable_monotonic_clock(&mut self) {
        (self.instant, self.monitor) = (Some(Instant::now()), Some(SuspensionMonitor::new()));
    }

    /// Returns the latest reading.
    pub fn get_time(&self) -> SyncTime {
        self.time
    }

    /// Returns the first reading after the latest possible suspension.
    pub fn get_resume_time(&self) -> SyncTime {
        self.resume_time
    }

    pub fn extend_monitoring(&self) {
        self.monitor.iter().for_each(SuspensionMonitor::extend_monitoring);
    }

    /// Returns the earliest start of a round that allows sealing at the latest reading. The next
    /// readings then tell a suspension from a writer that waits or is busy.
    pub fn get_min_sync_time(&self) -> SyncTime {
        self.extend_monitoring();
        self.time.saturating_sub(MAX_SYNC_AGE).max(self.resume_time)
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
        if self.monitor.as_ref().is_some_and(SuspensionMonitor::take_suspension) {
            self.resume_time = self.time;
        }
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_before_an_unmonitored_second_allows_no_sealing() {
        let mut clock = SyncClock::default();
        clock.enable_monotonic_clock();
        let start_time = clock.advance(SystemTime::now());
        // Without the monitor's thread, a sleep looks as a suspension does with it.
        std::thread::sleep(Duration::from_secs(1));
        let resume_time = clock.advance(SystemTime::now());
        assert!(
            (start_time + Duration::from_secs(1)..=resume_time)
                .contains(&clock.get_min_sync_time())
        );
    }
}
