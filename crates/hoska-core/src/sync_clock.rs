//! The clock by which the age of a round is measured. It can only overstate an age.

use std::time::{Duration, SystemTime};

use crate::suspensions::{Reading, SuspensionDetector, measure_change};
use hoska_sync::store::{MAX_SYNC_AGE, SyncTime};

#[derive(Default)]
pub struct SyncClock {
    time: SyncTime,
    resume_time: SyncTime,
    /// With its previous reading. An engine without a [`crate::DeviceCore`] follows `wall_time` instead.
    detector: Option<(SuspensionDetector, Reading)>,
    wall_time: Option<SystemTime>,
}

impl SyncClock {
    pub fn set_detector(&mut self, detector: SuspensionDetector) {
        let reading = detector.take_reading();
        self.detector = Some((detector, reading));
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
        self.detector.iter().for_each(|(detector, _)| detector.extend_monitoring());
    }

    /// Returns the earliest start of a round that allows sealing at the latest reading. The next
    /// readings then tell a suspension from a writer that waits or is busy.
    pub fn get_min_sync_time(&self) -> SyncTime {
        self.extend_monitoring();
        self.time.saturating_sub(MAX_SYNC_AGE).max(self.resume_time)
    }

    /// Takes a reading, which exceeds all earlier ones.
    pub fn advance(&mut self, wall_time: SystemTime) -> SyncTime {
        let (interval, has_gap) = match &mut self.detector {
            Some((detector, reading)) => {
                let previous = std::mem::replace(reading, detector.take_reading());
                (reading.time - previous.time, reading.gap_count > previous.gap_count)
            }
            None => {
                let previous = self.wall_time.replace(wall_time).unwrap_or(wall_time);
                (measure_change(previous, wall_time), false)
            }
        };
        self.time += interval + Duration::from_nanos(1);
        if has_gap {
            self.resume_time = self.time;
        }
        self.time
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Environment;

    #[test]
    fn round_before_an_unmonitored_second_allows_no_sealing() {
        let mut clock = SyncClock::default();
        clock.set_detector(SuspensionDetector::new(Environment::default().platform));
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
