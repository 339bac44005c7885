//! Records the signs of overload in what a relay sends to devices.

use std::collections::BTreeMap;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::BytesMut;
use hoska_wire::frame::{Refusal, RelayFrame};

use super::frames::split_frames;
use super::link::Bottleneck;

/// A relay refuses once a credential is this far ahead of its quota.
const QUOTA_BURST: Duration = Duration::from_secs(2);

/// The maps are indexed by device.
#[derive(Default)]
pub struct OverloadLog {
    /// Requests and connections that were refused with `Overloaded`.
    pub refusal_counts: BTreeMap<usize, u64>,
    pub resync_counts: BTreeMap<usize, u64>,
    /// When a device had exhausted the relay's current publish quota.
    pub quotas: BTreeMap<usize, Bottleneck>,
    /// Whether a connection was refused under the current limits.
    pub has_refused_connection: bool,
    /// The most bytes that have waited for one device's full socket.
    pub max_queue_length: usize,
}

impl OverloadLog {
    /// `bytes` must be whole frames.
    pub fn record_output(
        &mut self,
        device: usize,
        bytes: &[u8],
        quota: Option<NonZeroU32>,
        now: Duration,
    ) {
        for frame in split_frames(&mut BytesMut::new(), bytes) {
            match frame {
                RelayFrame::Refused { refusal: Refusal::Overloaded { retry_after_ms }, .. }
                | RelayFrame::Close(Refusal::Overloaded { retry_after_ms }) => {
                    *self.refusal_counts.entry(device).or_default() += 1;
                    self.has_refused_connection |= matches!(frame, RelayFrame::Close(_));
                    let Some(quota) = quota else { continue };
                    let end = now + Duration::from_millis(retry_after_ms.into()) + QUOTA_BURST;
                    let quota = self.quotas.entry(device).or_insert(Bottleneck::new(quota));
                    quota.add_busy_period(now..end);
                }
                RelayFrame::Resync(_) => *self.resync_counts.entry(device).or_default() += 1,
                _ => {}
            }
        }
    }
}
