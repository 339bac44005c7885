//! Limits the output that is written to a device's socket and not yet sent.
//!
//! No answer, receipt or heartbeat can pass those bytes, so they must drain within about a second.
//! A fixed limit would either take half a minute on 2G or let a fast link idle.

use std::time::Duration;

use crate::endpoint::{OUTPUT_CHUNK_LENGTH, Time};

/// The most live bytes in one write to a device, which is one TLS record. The first write of a burst
/// precedes any measurement of the link.
pub(super) const MAX_LIVE_CHUNK_LENGTH: usize = 16 << 10;
pub(super) const MIN_UNSENT_LENGTH: usize = 4 << 10;
pub(super) const MAX_UNSENT_LENGTH: usize = 128 << 10;
/// The limit doubles if a full socket has room again sooner, and halves if that takes longer.
const DRAIN_TIMES: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(500)];
/// A measurement is discarded after this long, because the device may have moved to a slower link.
const MEASUREMENT_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct SendLimit {
    /// The limit, and when the socket last became full or had room again.
    measurement: Option<(usize, Time)>,
}

impl SendLimit {
    pub fn get_unsent_length(&self) -> usize {
        self.measurement.map_or(MIN_UNSENT_LENGTH, |(length, _)| length)
    }

    /// A socket that has not been full has kept up with whole chunks.
    pub fn get_chunk_length(&self) -> usize {
        self.measurement.map_or(OUTPUT_CHUNK_LENGTH, |(length, _)| length.min(OUTPUT_CHUNK_LENGTH))
    }

    pub fn record_write(&mut self, is_full: bool, now: Time) {
        self.measurement.take_if(|(_, time)| now > *time + MEASUREMENT_LIFETIME);
        if is_full {
            self.measurement = Some((self.get_unsent_length(), now));
        }
    }

    /// Records that the socket, which was full, has room.
    pub fn record_drain(&mut self, now: Time) {
        if let Some((length, time)) = &mut self.measurement {
            match now.saturating_sub(std::mem::replace(time, now)) {
                duration if duration < DRAIN_TIMES[0] => *length *= 2,
                duration if duration > DRAIN_TIMES[1] => *length /= 2,
                _ => {}
            }
            *length = (*length).clamp(MIN_UNSENT_LENGTH, MAX_UNSENT_LENGTH);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_rate_of_the_link() {
        let (mut limit, mut now) = (SendLimit::default(), Time::ZERO);
        for (bytes_per_second, expected_length) in [(10e6, MAX_UNSENT_LENGTH), (6250.0, 4 << 10)] {
            for _ in 0..10 {
                limit.record_write(true, now);
                now += Duration::from_secs_f64(limit.get_chunk_length() as f64 / bytes_per_second);
                limit.record_drain(now);
            }
            assert_eq!(limit.get_unsent_length(), expected_length);
        }
        assert_eq!(limit.get_chunk_length(), 4 << 10);
        limit.record_write(false, now + 2 * MEASUREMENT_LIFETIME);
        assert_eq!(limit.get_chunk_length(), OUTPUT_CHUNK_LENGTH);
    }
}
