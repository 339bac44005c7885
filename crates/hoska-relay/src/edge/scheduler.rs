//! Decides when each connection is written.
//!
//! A write costs far more than the bytes in it, so a busy relay delays deliveries until several
//! share one. `journal/relay-fan-out.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::time::Duration;

use crate::endpoint::{ConnectionKey, Time};

/// The deliveries per second of the whole relay at which the delay starts to grow from zero, and
/// at which it reaches its maximum.
const COALESCING_RATES: std::ops::Range<f64> = 2_000.0..8_000.0;
/// The time constant of the average that estimates the rate.
const RATE_AVERAGING_TIME: Duration = Duration::from_millis(500);

/// Delays are shortened to multiples of this, so that one wake-up serves the writes of many events.
const TIMER_NANOSECONDS: u32 = 4_000_000;

/// Where a connection is in the schedule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum WriteState {
    /// No write is scheduled.
    #[default]
    Idle,
    /// A write is due one coalescing delay after this time.
    Coalescing(Time),
    /// A write has been due since this time. It stays due while the socket is full.
    Due(Time),
}

#[derive(Debug)]
pub(super) struct Scheduler {
    due: VecDeque<(Time, ConnectionKey)>,
    /// In order of time. An entry is stale unless its connection's state has the same time.
    coalescing: VecDeque<(Time, ConnectionKey)>,
    delay: Duration,
    max_delay: Duration,
    delivery_rate: f64,
}

impl Scheduler {
    pub fn new(max_delay: Duration) -> Self {
        let (due, coalescing) = Default::default();
        Self { due, coalescing, delay: Duration::ZERO, max_delay, delivery_rate: 0.0 }
    }

    pub fn write_now(&mut self, connection: ConnectionKey, state: &mut WriteState, now: Time) {
        if !matches!(state, WriteState::Due(_)) {
            *state = WriteState::Due(now);
            self.due.push_back((now, connection));
        }
    }

    /// Schedules a write for one delay after `start`.
    pub fn write_soon(&mut self, connection: ConnectionKey, state: &mut WriteState, start: Time) {
        if *state == WriteState::Idle {
            let nanoseconds = start.subsec_nanos() / TIMER_NANOSECONDS * TIMER_NANOSECONDS;
            let start = Time::new(start.as_secs(), nanoseconds);
            *state = WriteState::Coalescing(start);
            self.coalescing.push_back((start, connection));
        }
    }

    pub fn is_coalescing(&self) -> bool {
        !self.coalescing.is_empty()
    }

    /// Returns the next connection to write, and the state that it has unless the entry is stale.
    pub fn pop_due(&mut self, now: Time) -> Option<(ConnectionKey, WriteState)> {
        // Responses go first, unless that has postponed deliveries by a whole delay.
        let coalescing_start = self.coalescing.front().map_or(Time::MAX, |entry| entry.0);
        let is_overdue = |time: Time| time.saturating_sub(2 * self.max_delay) > coalescing_start;
        if let Some((time, connection)) = self.due.pop_front_if(|entry| !is_overdue(entry.0)) {
            return Some((connection, WriteState::Due(time)));
        }
        let (time, connection) =
            self.coalescing.pop_front_if(|entry| entry.0 + self.delay <= now)?;
        Some((connection, WriteState::Coalescing(time)))
    }

    /// Returns when the next write is due.
    pub fn get_deadline(&self) -> Time {
        let coalescing = self.coalescing.front().map(|entry| entry.0 + self.delay);
        coalescing
            .into_iter()
            .chain(self.due.front().map(|entry| entry.0))
            .min()
            .unwrap_or(Time::MAX)
    }

    /// Adjusts the delay after the relay has queued `delivery_count` deliveries in `elapsed`.
    pub fn adapt_delay(&mut self, delivery_count: u64, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(RATE_AVERAGING_TIME).min(1.0);
        let rate = delivery_count as f64 / elapsed.as_secs_f64();
        self.delivery_rate += weight * (rate - self.delivery_rate);
        let std::ops::Range { start, end } = COALESCING_RATES;
        let fraction = (self.delivery_rate - start) / (end - start);
        self.delay = self.max_delay.mul_f64(fraction.clamp(0.0, 1.0));
    }
}
