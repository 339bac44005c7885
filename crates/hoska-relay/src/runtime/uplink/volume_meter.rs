//! Measures how much is written to all connections, and detects bursts.

use std::time::Duration;

use crate::endpoint::Time;

pub(super) const VOLUME_INTERVAL: Duration = Duration::from_millis(200);
/// A burst is twice the bytes of the previous interval, plus this many. The kernel would accept all
/// of it before the first sample is late.
pub(super) const MIN_BURST_LENGTH: usize = 256 << 10;

#[derive(Default)]
pub(super) struct VolumeMeter {
    interval_end: Time,
    current_length: usize,
    previous_length: usize,
}

impl VolumeMeter {
    /// The bytes of the last complete [`VOLUME_INTERVAL`].
    pub fn previous_length(&self) -> usize {
        self.previous_length
    }

    /// Records `length` bytes, and returns true if they are part of a burst.
    pub fn record_write(&mut self, length: usize, now: Time) -> bool {
        if now >= self.interval_end {
            self.interval_end = now + VOLUME_INTERVAL;
            self.previous_length = std::mem::take(&mut self.current_length);
        }
        self.current_length += length;
        self.current_length > 2 * self.previous_length + MIN_BURST_LENGTH
    }

    /// Makes the current volume the normal one.
    pub fn accept_burst(&mut self) {
        self.previous_length = self.previous_length.max(self.current_length);
    }
}
