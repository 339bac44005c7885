//! A node's access link, which carries one packet at a time in each direction.

use std::num::NonZeroU32;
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

/// One direction of a link.
pub struct Bottleneck {
    pub bytes_per_second: NonZeroU32,
    /// When the last queued packet has passed.
    idle_time: Duration,
}

/// Returns the bytes that a link carries for `length` bytes of payload.
pub fn count_wire_bytes(length: usize) -> usize {
    length + length.div_ceil(PACKET_LENGTH).max(1) * PACKET_OVERHEAD
}

impl Link {
    pub fn new(profile: LinkProfile) -> Self {
        let [uplink, downlink] =
            [profile.uplink_bytes_per_second, profile.downlink_bytes_per_second]
                .map(|bytes_per_second| Bottleneck { bytes_per_second, idle_time: Duration::ZERO });
        Self { delay: Duration::from_millis(profile.delay_ms), uplink, downlink }
    }
}

impl Bottleneck {
    /// Queues a packet of `length` bytes, and returns the time at which it has passed.
    pub fn queue_packet(&mut self, length: usize, now: Duration) -> Duration {
        let transfer_time =
            Duration::from_secs(count_wire_bytes(length) as u64) / self.bytes_per_second.get();
        self.idle_time = self.idle_time.max(now) + transfer_time;
        self.idle_time
    }
}
