//! A node's access link, which carries one packet at a time in each direction.

use std::num::NonZeroU32;
use std::ops::Range;
use std::time::Duration;

use crate::scenario::LinkProfile;

/// The most payload of one packet.
pub const PACKET_LENGTH: usize = 1400;
/// The headers of IP, TCP and TLS.
const PACKET_OVERHEAD: usize = 74;

pub struct Link {
    pub delay: Duration,
    pub uplink: Bottleneck,
    pub downlink: Bottleneck,
}

/// Something that passes a limited number of bytes per second, and the times at which it was busy.
pub struct Bottleneck {
    bytes_per_second: NonZeroU32,
    /// Disjoint and in order. The last may end in the future.
    busy_periods: Vec<Range<Duration>>,
}

impl Link {
    pub fn new(profile: LinkProfile) -> Self {
        Self {
            delay: Duration::from_millis(profile.delay_ms),
            uplink: Bottleneck::new(profile.uplink_bytes_per_second),
            downlink: Bottleneck::new(profile.downlink_bytes_per_second),
        }
    }
}

impl Bottleneck {
    pub fn new(bytes_per_second: NonZeroU32) -> Self {
        Self { bytes_per_second, busy_periods: Vec::new() }
    }

    /// Returns the time for `length` bytes of payload.
    pub fn get_transfer_time(&self, length: usize) -> Duration {
        let packet_count = length.div_ceil(PACKET_LENGTH).max(1);
        Duration::from_secs((length + packet_count * PACKET_OVERHEAD) as u64)
            / self.bytes_per_second.get()
    }

    /// Queues a packet of `length` bytes, and returns the time at which it has passed.
    pub fn queue_packet(&mut self, length: usize, now: Duration) -> Duration {
        let start = self.busy_periods.last().map_or(now, |period| period.end.max(now));
        let end = start + self.get_transfer_time(length);
        self.add_busy_period(start..end);
        end
    }

    /// `period` must not start before an earlier one.
    pub fn add_busy_period(&mut self, period: Range<Duration>) {
        match self.busy_periods.last_mut() {
            Some(last) if last.end >= period.start => last.end = last.end.max(period.end),
            _ => self.busy_periods.push(period),
        }
    }

    /// Returns the busy periods that were longer than one packet, latest first.
    pub fn iter_backlog_periods(&self) -> impl Iterator<Item = Range<Duration>> {
        let packet_time = self.get_transfer_time(PACKET_LENGTH);
        let periods = self.busy_periods.iter().rev().cloned();
        periods.filter(move |period| period.end - period.start > packet_time)
    }
}
