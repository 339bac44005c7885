//! Records the signs of overload in what a relay sends to devices.

use std::collections::{BTreeMap, BTreeSet};

use bytes::BytesMut;
use hoska_wire::frame::{Refusal, RelayFrame};

use super::frames::split_frames;

/// The maps are indexed by device.
#[derive(Default)]
pub struct OverloadLog {
    /// Requests and connections that were refused with `Overloaded`.
    pub refusal_counts: BTreeMap<usize, u64>,
    pub resync_counts: BTreeMap<usize, u64>,
    pub checkpoint_count: u64,
    /// The devices whose connection was refused under the current limits.
    pub refused_devices: BTreeSet<usize>,
    /// The most bytes that have waited for one device's full socket.
    pub max_queue_length: usize,
}

impl OverloadLog {
    /// `bytes` must be whole frames.
    pub fn record_output(&mut self, device: usize, bytes: &[u8]) {
        for frame in split_frames(&mut BytesMut::new(), bytes) {
            match frame {
                RelayFrame::Refused { refusal: Refusal::Overloaded { .. }, .. }
                | RelayFrame::Close(Refusal::Overloaded { .. }) => {
                    *self.refusal_counts.entry(device).or_default() += 1;
                    self.refused_devices
                        .extend(matches!(frame, RelayFrame::Close(_)).then_some(device));
                }
                RelayFrame::Skipped(_) => *self.resync_counts.entry(device).or_default() += 1,
                RelayFrame::DigestChanged { .. } => self.checkpoint_count += 1,
                _ => {}
            }
        }
    }
}
