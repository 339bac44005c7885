//! Decides when each connection is written.
//!
//! A write costs far more than the bytes in it. So each connection has a budget of writes, which
//! shrinks as the [`Pressure`] grows. Deliveries within it are written at once, and the others wait
//! until several share a write. `journal/coalescing-under-pressure.md` has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use crate::endpoint::{ConnectionKey, Time};
use crate::pressure::Pressure;

/// A connection's budget gains one write in this time at half utilization.
const WRITE_INTERVAL: Duration = Duration::from_millis(5);
/// The writes that a budget can accumulate. Events that are close by chance are not delayed, because
/// hardly any other would join them.
const BURST_WRITE_COUNT: u32 = 4;
/// Delays are shortened to multiples of this, so that one wake-up serves the writes of many events.
const TIMER_NANOSECONDS: u32 = 4_000_000;
/// A delivery does not wake the thread if a timer does within this fraction of the write interval.
const WAKE_UP_DIVISOR: u32 = 4;

/// Where a connection is in the schedule.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum WriteState {
    /// No write is scheduled.
    #[default]
    Idle,
    /// A write of deliveries has been scheduled at this time.
    Scheduled(Time),
    /// A write has been due since this time. It stays due while the socket is full.
    Due(Time),
}

/// The scheduler's state for one connection.
#[derive(Debug, Default)]
pub(super) struct WriteSchedule {
    pub state: WriteState,
    /// When the budget is full again.
    refill_time: Time,
}

/// In order of time. An entry is stale unless its connection's state has the same time.
type WriteQueue = VecDeque<(Time, ConnectionKey)>;

#[derive(Debug, Default)]
pub(super) struct Scheduler {
    responses: WriteQueue,
    /// The deliveries within their connection's budget.
    deliveries: WriteQueue,
    /// The others, which are due after [`Self::get_delay`].
    coalescing: WriteQueue,
    write_interval: Duration,
    max_delay: Duration,
}

impl Scheduler {
    pub fn new(max_delay: Duration) -> Self {
        Self { max_delay, ..Self::default() }
    }

    pub fn set_pressure(&mut self, pressure: Pressure) {
        self.write_interval = pressure.scale_interval(WRITE_INTERVAL);
    }

    fn get_delay(&self) -> Duration {
        self.write_interval.min(self.max_delay)
    }

    pub fn write_now(
        &mut self,
        connection: ConnectionKey,
        schedule: &mut WriteSchedule,
        now: Time,
    ) {
        if !matches!(schedule.state, WriteState::Due(_)) {
            schedule.state = WriteState::Due(now);
            self.responses.push_back((now, connection));
        }
    }

    /// Schedules a write for `start`, or for one delay later if the connection has no budget.
    pub fn write_soon(
        &mut self,
        connection: ConnectionKey,
        schedule: &mut WriteSchedule,
        mut start: Time,
    ) {
        if schedule.state != WriteState::Idle {
            return;
        }
        let max_refill_time = start + self.write_interval * BURST_WRITE_COUNT;
        schedule.refill_time = schedule.refill_time.max(start) + self.write_interval;
        let queue = if schedule.refill_time > max_refill_time {
            // The delayed write uses what the budget gains meanwhile.
            schedule.refill_time = max_refill_time + self.get_delay();
            let nanoseconds = start.subsec_nanos() / TIMER_NANOSECONDS * TIMER_NANOSECONDS;
            start = Time::new(start.as_secs(), nanoseconds);
            &mut self.coalescing
        } else {
            &mut self.deliveries
        };
        queue.push_back((start, connection));
        schedule.state = WriteState::Scheduled(start);
    }

    /// Returns true if new deliveries may wait for the next delayed write.
    pub fn can_defer_deliveries(&self, now: Time) -> bool {
        self.get_coalescing_deadline() <= now + self.write_interval / WAKE_UP_DIVISOR
    }

    fn get_coalescing_deadline(&self) -> Time {
        get_first_time(&self.coalescing).saturating_add(self.get_delay())
    }

    /// Returns the next connection to write, and the state that it has unless the entry is stale.
    pub fn pop_due(&mut self, now: Time) -> Option<(ConnectionKey, WriteState)> {
        let coalescing_deadline = self.get_coalescing_deadline();
        let deadline = coalescing_deadline.min(get_first_time(&self.deliveries));
        // Responses go first, unless that has postponed deliveries by the longest delay.
        let is_overdue = |time: Time| time.saturating_sub(self.max_delay) > deadline;
        if let Some((time, connection)) = self.responses.pop_front_if(|it| !is_overdue(it.0)) {
            return Some((connection, WriteState::Due(time)));
        }
        let is_coalesced = deadline == coalescing_deadline;
        let queue = if is_coalesced { &mut self.coalescing } else { &mut self.deliveries };
        let (time, connection) = queue.pop_front_if(|_| deadline <= now)?;
        Some((connection, WriteState::Scheduled(time)))
    }

    /// Returns when the next write is due.
    pub fn get_deadline(&self) -> Time {
        let first_times = [&self.responses, &self.deliveries].map(get_first_time);
        first_times.into_iter().fold(self.get_coalescing_deadline(), Time::min)
    }
}

fn get_first_time(queue: &WriteQueue) -> Time {
    queue.front().map_or(Time::MAX, |entry| entry.0)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::endpoint::ConnectionTable;

    /// Delivers to one connection every `period_ms` for 3 s. Returns the number of writes and the
    /// longest delay in milliseconds.
    fn run_deliveries(utilization: f64, period_ms: u64) -> (usize, u128) {
        let mut scheduler = Scheduler::new(Duration::from_millis(30));
        scheduler.set_pressure(Pressure::from_utilization(utilization));
        let connection = ConnectionTable::default().insert(());
        let (mut schedule, mut first_arrival, mut delays) =
            (WriteSchedule::default(), None, vec![]);
        for time_ms in 0..3000 {
            let now = Time::from_millis(time_ms);
            if time_ms % period_ms == 0 {
                first_arrival.get_or_insert(now);
                scheduler.write_soon(connection, &mut schedule, now);
            }
            if scheduler.pop_due(now).is_some() {
                schedule.state = WriteState::Idle;
                delays.extend(first_arrival.take().map(|time| (now - time).as_millis()));
            }
        }
        (delays.len(), delays.into_iter().max().unwrap())
    }

    #[test]
    fn relay_with_spare_capacity_delays_no_delivery_at_any_rate() {
        assert_eq!(run_deliveries(0.15, 1), (3000, 0));
    }

    #[test]
    fn half_utilized_relay_delays_only_connections_whose_deliveries_share_writes() {
        assert_eq!(run_deliveries(0.5, 75), (40, 0));
        let (write_count, max_delay) = run_deliveries(0.5, 1);
        assert!(write_count <= 760 && max_delay <= 5, "{write_count} writes, {max_delay} ms");
    }

    #[test]
    fn saturated_relay_delays_every_busy_connection_by_at_most_the_limit() {
        let (write_count, max_delay) = run_deliveries(1.0, 20);
        assert!(write_count <= 80 && max_delay <= 30, "{write_count} writes, {max_delay} ms");
    }
}
