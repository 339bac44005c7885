//! Leases: a relay's standing statement of which control events a device needs before it seals.
//!
//! For each subscribed topic, the relay names the fingerprint of the control events on which enough
//! replicas agree. A [`Lease`] then states a time, and claims that those events include every one
//! that was binding before it. See `journal/leases.md`.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::digest::Fingerprint;
use crate::frame::Handle;
use crate::placement::{PRIMARY_COUNT, Partition, Quorums};

/// A relay counts no replica whose last watermark is older, so no lease is older when it is sent.
pub const MAX_WATERMARK_AGE: Duration = Duration::from_secs(1);

/// The rates of two correct clocks differ by less than one part in this many.
const DRIFT_DIVISOR: u32 = 5000;

/// Starts, changes or ends the leases of a connection. The relay answers with a [`Lease`] at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseRequest {
    /// Identifies this request in later leases.
    pub number: u32,
    /// The relay sends leases only while its own directory has this version.
    pub directory_version: u64,
    /// The age at which the relay renews a lease, even if it has nothing else to send. Zero ends the leases.
    pub renewal_age_ms: u32,
    /// Whether the relay also renews as soon as it can state a time after this request.
    pub follows_gap: bool,
}

/// Renews all [`LeaseTerms`] of a connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Lease {
    /// The latest [`LeaseRequest::number`].
    pub request_number: u32,
    /// The time of the claim, relative to the arrival of that request. Any delay in either direction
    /// therefore makes the lease look older.
    pub offset_ms: i32,
}

/// What has changed since the previous terms. They apply from the next [`Lease`] on.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LeaseTerms {
    /// Whether all previous terms are void.
    pub is_initial: bool,
    /// `None` if too few replicas agree, or if the subscription has ended.
    pub fingerprints: Vec<(Handle, Option<Fingerprint>)>,
    /// All subscribed partitions in which too few replicas count, ascending. No lease covers them.
    pub excluded_partitions: Vec<Partition>,
}

/// Returns the least time that passes on any correct clock while `elapsed` passes on this one.
pub fn discount_drift(elapsed: Duration) -> Duration {
    elapsed - elapsed / DRIFT_DIVISOR
}

/// Returns how many replicas of a set of `set_size` must have the same control events, when
/// `voter_count` of them count and have sent a recent watermark.
///
/// A read quorum has every binding event. A write quorum makes every later quorum read include the
/// same events. In a set of three, two suffice only while the third is not heard.
pub fn get_agreement_size(set_size: usize, voter_count: usize) -> usize {
    let Quorums { write, read } = Quorums::for_set_size(set_size);
    if set_size == PRIMARY_COUNT { write.max(voter_count) } else { write.max(read) }
}

impl Lease {
    /// States `time` for a request that has arrived at `request_time` on the same clock.
    pub fn new(request_number: u32, request_time: Duration, time: Duration) -> Self {
        let to_ms = |duration: Duration| i32::try_from(duration.as_millis()).unwrap_or(i32::MAX);
        let offset_ms = match time.checked_sub(request_time) {
            Some(elapsed) => to_ms(discount_drift(elapsed)),
            None => {
                let age = request_time - time;
                -to_ms(age + age / DRIFT_DIVISOR + Duration::from_millis(1))
            }
        };
        Self { request_number, offset_ms }
    }

    /// Returns a lower bound of the stated time, on the clock by which the request has left at `request_time`.
    pub fn get_time(self, request_time: Duration) -> Option<Duration> {
        let offset = Duration::from_millis(self.offset_ms.unsigned_abs().into());
        if self.offset_ms < 0 {
            request_time.checked_sub(offset)
        } else {
            request_time.checked_add(offset)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stated_time_is_never_late_on_a_clock_within_the_drift() {
        let (relay_origin, device_origin) = (Duration::from_secs(50), Duration::from_secs(900));
        for elapsed_us in [-1_000_000, -1500, -1, 0, 1, 999, 8_500_300, 600_000_000_i64] {
            let shift = |origin: Duration, rate: f64| {
                Duration::from_secs_f64(origin.as_secs_f64() + elapsed_us as f64 * rate / 1e6)
            };
            let lease = Lease::new(1, relay_origin, shift(relay_origin, 1.0));
            let time = lease.get_time(device_origin).unwrap();
            for rate in [0.999_801, 1.0, 1.000_199] {
                assert!(time <= shift(device_origin, rate), "{elapsed_us} us at rate {rate}");
            }
            assert!(time + Duration::from_millis(122) > shift(device_origin, 1.0));
        }
    }
}
