//! Transfers long envelopes in fragments, below the requests of the rest of the client.
//!
//! A transfer belongs to the device and not to a connection. The connection of its newest request
//! continues it, so neither a reconnection nor a hedge repeats bytes.

mod downloads;
mod uploads;

use std::collections::VecDeque;
use std::time::Duration;

use hoska_wire::fragment::{MAX_FRAGMENT_LENGTH, Manifest};

pub(super) use self::downloads::Downloads;
pub(super) use self::uploads::Uploads;
use super::Time;

/// A shorter publish would fit into the smallest window twice.
pub(super) const MIN_FRAGMENTED_LENGTH: usize = 2 * MIN_WINDOW;
/// The queue that fragments may add to a link, and so to the latency of small frames.
const TARGET_DELAY: Duration = Duration::from_millis(300);
/// About the initial window of TCP.
const INITIAL_WINDOW: usize = 12 << 10;
const MIN_WINDOW: usize = 4 << 10;
const MAX_WINDOW: usize = 512 << 10;
const FRAGMENTS_PER_WINDOW: usize = 4;

/// Limits the unanswered fragments of one connection in one direction.
pub(super) struct FragmentWindow {
    size: usize,
    /// Each with its range and the time of its request, oldest first.
    in_flight: VecDeque<(Manifest, std::ops::Range<u32>, Time)>,
}

impl Default for FragmentWindow {
    fn default() -> Self {
        Self { size: INITIAL_WINDOW, in_flight: VecDeque::new() }
    }
}

impl FragmentWindow {
    /// Returns the length of the fragment at `offset`, unless the window or the envelope is exhausted.
    fn try_reserve(&mut self, manifest: Manifest, offset: u32, now: Time) -> Option<u32> {
        let used: usize = self.in_flight.iter().map(|(_, range, _)| range.len()).sum();
        let length = (self.size / FRAGMENTS_PER_WINDOW).min(MAX_FRAGMENT_LENGTH) as u32;
        let length = length.min(manifest.length.saturating_sub(offset));
        (length > 0 && used < self.size).then(|| {
            self.in_flight.push_back((manifest, offset..offset + length, now));
            length
        })
    }

    /// Removes the oldest request for `manifest`, and returns the end of its range.
    fn release(&mut self, manifest: Manifest, round_trip: Duration, now: Time) -> Option<u32> {
        let index = self.in_flight.iter().position(|(other, ..)| *other == manifest)?;
        let (_, range, request_time) = self.in_flight.remove(index)?;
        self.size = match now <= request_time + round_trip + TARGET_DELAY {
            true => MAX_WINDOW.min(self.size + 2 * range.len()),
            false => MIN_WINDOW.max(self.size.saturating_sub(range.len() / 2)),
        };
        Some(range.end)
    }

    fn has_request(&self, manifest: Manifest) -> bool {
        self.in_flight.iter().any(|(other, ..)| *other == manifest)
    }
}
