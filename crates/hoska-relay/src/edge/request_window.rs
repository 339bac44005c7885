//! Limits the publishes and queries that a shard has in flight, so that they finish before the
//! timeouts of relays and devices, each of which would add work.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{RelayPrefix, RequestId};

use crate::endpoint::{ConnectionKey, Time};

/// The mean latency at which a saturated relay settles, unless its window is below the initial size.
const TARGET_LATENCY: Duration = Duration::from_millis(250);
/// Few requests share neither writes nor commits, so the target of a small window rises up to this.
const MAX_TARGET_LATENCY: Duration = Duration::from_secs(1);
/// No request shrinks the window more than one with this many times the target.
const MAX_LATENCY_RATIO: f64 = 4.0;
const MIN_SIZE: f64 = 2.0;
/// An unused window returns to this size.
const INITIAL_SIZE: f64 = 32.0;
const MAX_SIZE: f64 = 4096.0;
/// The growth for each request that takes no time.
const GAIN: f64 = 0.25;
/// The factor by which a full window grows in a tick without saturation, and an unused one shrinks.
const TICK_FACTOR: f64 = 1.25;

pub(super) struct RequestWindow {
    /// Whether a thread is saturated. Otherwise fewer requests would be no faster: an uplink has
    /// windows of its own, and deliveries fill whatever room requests leave there.
    pub is_saturated: bool,
    size: f64,
    /// The serial number distinguishes the requests of a device that repeats an ID.
    slots: BTreeMap<(ConnectionKey, RequestId, u64), Slot>,
    next_serial: u64,
    /// The most slots in use since the last tick.
    peak_count: usize,
}

struct Slot {
    start_time: Time,
    /// The only replica that can answer.
    replica: Option<RelayPrefix>,
}

impl Default for RequestWindow {
    fn default() -> Self {
        Self {
            is_saturated: false,
            size: INITIAL_SIZE,
            slots: BTreeMap::new(),
            next_serial: 0,
            peak_count: 0,
        }
    }
}

impl RequestWindow {
    pub fn get_size(&self) -> usize {
        self.size as usize
    }

    pub fn has_room(&self) -> bool {
        self.slots.len() < self.get_size()
    }

    pub fn start_request(
        &mut self,
        (connection, request_id): (ConnectionKey, RequestId),
        replica: Option<RelayPrefix>,
        now: Time,
    ) {
        self.next_serial += 1;
        let slot = Slot { start_time: now, replica };
        self.slots.insert((connection, request_id, self.next_serial), slot);
        self.peak_count = self.peak_count.max(self.slots.len());
    }

    pub fn finish_request(&mut self, (connection, id): (ConnectionKey, RequestId), now: Time) {
        let keys = (connection, id, 0)..=(connection, id, u64::MAX);
        let slot = self.slots.extract_if(keys, |_, _| true).next();
        if let Some((_, slot)) = slot {
            self.record_latency(now.saturating_sub(slot.start_time));
        }
    }

    /// Frees the slots that wait for a suspected replica. Returns whether requests
    /// are slow. Call it once per tick.
    pub fn advance(&mut self, is_suspected: impl Fn(&RelayPrefix) -> bool, now: Time) -> bool {
        self.slots.retain(|_, slot| !slot.replica.as_ref().is_some_and(&is_suspected));
        let peak_count = std::mem::replace(&mut self.peak_count, self.slots.len());
        let is_full = peak_count >= self.get_size();
        if !self.is_saturated && (is_full || self.size < INITIAL_SIZE) {
            self.size = (self.size * TICK_FACTOR).min(MAX_SIZE);
        } else if self.size > INITIAL_SIZE.max(2.0 * peak_count as f64) {
            self.size = (self.size / TICK_FACTOR).max(INITIAL_SIZE);
        }
        let slow_slots = self.slots.values().filter(|it| now > it.start_time + TARGET_LATENCY);
        // A few can be due to one replica.
        slow_slots.count() > self.get_size().min(INITIAL_SIZE as usize) / 8
    }

    fn record_latency(&mut self, latency: Duration) {
        let target = TARGET_LATENCY.mul_f64((INITIAL_SIZE / self.size).max(1.0));
        let ratio = latency.div_duration_f64(target.min(MAX_TARGET_LATENCY));
        let error = 1.0 - ratio.min(MAX_LATENCY_RATIO);
        if error > 0.0 || self.is_saturated {
            self.size = (self.size + GAIN * error).clamp(MIN_SIZE, MAX_SIZE);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::endpoint::{ConnectionTable, TICK_INTERVAL};

    /// Keeps the window full for 20 s. Returns its size, and whether requests were slow.
    fn fill_window(is_saturated: bool, get_latency: fn(usize) -> Duration) -> (usize, bool) {
        let mut window = RequestWindow { is_saturated, ..RequestWindow::default() };
        let (connection, mut ids) = (ConnectionTable::default().insert(()), 0..);
        let (mut end_times, mut is_slow) = (BTreeMap::new(), false);
        for now in (0..400).map(|tick| TICK_INTERVAL * tick) {
            for (id, time) in Vec::from_iter(end_times.extract_if(.., |_, time| *time <= now)) {
                window.finish_request((connection, id), time);
            }
            is_slow |= window.advance(|_| false, now);
            while let Some(id) = ids.next().filter(|_| window.has_room()) {
                window.start_request((connection, id), None, now);
                end_times.insert(id, now + get_latency(window.get_size()));
            }
        }
        (window.get_size(), is_slow)
    }

    #[test]
    fn saturated_relay_settles_at_the_requests_that_it_finishes_in_the_target_latency() {
        let (size, _) = fill_window(true, |size| Duration::from_millis(size as u64));
        assert!((200..300).contains(&size), "size {size}");
        let (size, is_slow) = fill_window(true, |size| Duration::from_millis(200 * size as u64));
        assert!((4..=6).contains(&size) && is_slow, "size {size}");
    }

    #[test]
    fn latency_without_saturation_limits_nothing() {
        assert_eq!(fill_window(false, |_| Duration::from_secs(2)), (MAX_SIZE as usize, true));
    }
}
