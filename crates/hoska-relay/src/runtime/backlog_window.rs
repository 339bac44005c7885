//! One congestion window for the backlog of all connections.
//!
//! TCP keeps several segments in flight on each connection whatever it loses, so thousands of
//! downloads overrun any uplink. This window limits their sum, and shrinks when the uplink delays or
//! drops packets. `journal/backlog-egress.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::thread::ThreadId;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;

use crate::endpoint::Time;

const MIN_LENGTH: usize = 8 << 10;
const INITIAL_LENGTH: usize = 256 << 10;
const MAX_LENGTH: usize = 256 << 20;
/// A period ends after this time if it has [`MIN_SAMPLE_COUNT`] samples.
const MIN_PERIOD: Duration = Duration::from_millis(50);
const MAX_PERIOD: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: usize = 8;
/// A window that has not been full for this long says nothing about the uplink.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);

/// What happened to the first segment of a transfer. A live delivery would have fared the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Sample {
    Timely,
    Late,
    /// Reported in addition to one of the others.
    Lost,
}

#[derive(Default)]
struct Period {
    start: Time,
    timely_count: usize,
    late_count: usize,
    lost_count: usize,
}

pub(super) struct BacklogWindow {
    length: usize,
    used_length: usize,
    /// The threads that have backlog to send. Only the first may, until the window is full.
    senders: VecDeque<ThreadId>,
    period: Period,
    last_full: Option<Time>,
    /// The window doubles in each period until this is set.
    last_decrease: Option<Time>,
    gauge: Gauge,
}

impl BacklogWindow {
    pub fn new(gauge: Gauge) -> Self {
        gauge.set(INITIAL_LENGTH as i64);
        let (used_length, senders, period, last_full, last_decrease) = Default::default();
        Self {
            length: INITIAL_LENGTH,
            used_length,
            senders,
            period,
            last_full,
            last_decrease,
            gauge,
        }
    }

    /// Returns how many bytes `sender` may send. It keeps its turn until [`Self::remove_sender`].
    pub fn request_room(&mut self, sender: ThreadId, now: Time) -> usize {
        self.adapt_length(now);
        if !self.senders.contains(&sender) {
            self.senders.push_back(sender);
        }
        let room = self.length.saturating_sub(self.used_length);
        if room == 0 {
            self.last_full = Some(now.max(self.period.start));
        }
        if self.senders.front() == Some(&sender) { room } else { 0 }
    }

    pub fn remove_sender(&mut self, sender: ThreadId) {
        self.senders.retain(|other| *other != sender);
    }

    /// Records sent bytes. Frames are not split, so `length` may exceed the room.
    pub fn reserve(&mut self, length: usize) {
        self.used_length += length;
        if self.used_length >= self.length && !self.senders.is_empty() {
            self.senders.rotate_left(1);
        }
    }

    pub fn release(&mut self, length: usize) {
        self.used_length -= length;
    }

    pub fn record_sample(&mut self, sample: Sample, sent_at: Time) {
        match sample {
            // The window has already reacted to the queue that this segment met.
            _ if Some(sent_at) <= self.last_decrease => {}
            Sample::Timely => self.period.timely_count += 1,
            Sample::Late => self.period.late_count += 1,
            Sample::Lost => self.period.lost_count += 1,
        }
    }

    fn adapt_length(&mut self, now: Time) {
        let Period { start, timely_count, late_count, lost_count } = self.period;
        let sample_count = timely_count + late_count;
        if now < start + if sample_count < MIN_SAMPLE_COUNT { MAX_PERIOD } else { MIN_PERIOD } {
            return;
        }
        self.period = Period { start: now, ..Period::default() };
        // A queue at the uplink delays every connection, and a device's own link only one.
        let is_congested =
            2 * late_count > sample_count || (lost_count > 1 && 20 * lost_count > sample_count);
        if self.last_full.is_none_or(|time| now > time + IDLE_TIMEOUT) && !is_congested {
            (self.length, self.last_decrease) = (INITIAL_LENGTH, None);
        } else if is_congested {
            self.length = (self.length / 4 * 3).max(MIN_LENGTH);
            (self.last_decrease, self.last_full) = (Some(now), Some(start));
        } else if self.last_full >= Some(start) {
            let divisor = if self.last_decrease.is_some() { 8 } else { 1 };
            self.length = (self.length + self.length / divisor).min(MAX_LENGTH);
        }
        self.gauge.set(self.length as i64);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for `period_count` periods that each have these samples.
    fn run_periods(window: &mut BacklogWindow, period_count: usize, counts: [usize; 3]) -> usize {
        let sender = std::thread::current().id();
        window.used_length = MAX_LENGTH;
        for _ in 0..period_count {
            let start = window.period.start;
            window.request_room(sender, start);
            for (sample, count) in [Sample::Timely, Sample::Late, Sample::Lost].iter().zip(counts) {
                (0..count).for_each(|_| window.record_sample(*sample, start + MIN_PERIOD / 2));
            }
            window.request_room(sender, start + MIN_PERIOD);
        }
        window.length
    }

    #[test]
    fn window_shrinks_for_common_delay_or_loss_and_not_for_some_bad_links() {
        let mut window = BacklogWindow::new(Gauge::default());
        assert_eq!(run_periods(&mut window, 2, [60, 40, 3]), 1024 << 10);
        assert_eq!(run_periods(&mut window, 1, [40, 60, 0]), 768 << 10);
        assert_eq!(run_periods(&mut window, 1, [100, 0, 10]), 576 << 10);
        assert_eq!(run_periods(&mut window, 1, [100, 0, 0]), 648 << 10);
        assert_eq!(run_periods(&mut window, 30, [0, 100, 0]), MIN_LENGTH);
        window.release(MAX_LENGTH);
        let later = window.period.start + 2 * IDLE_TIMEOUT;
        assert_eq!(window.request_room(std::thread::current().id(), later), INITIAL_LENGTH);
    }

    #[test]
    fn threads_take_turns_at_a_full_window() {
        let mut window = BacklogWindow::new(Gauge::default());
        let (first, second) =
            (std::thread::current().id(), std::thread::spawn(|| ()).thread().id());
        let room = window.request_room(first, Time::ZERO);
        assert_eq!(window.request_room(second, Time::ZERO), 0);
        window.reserve(room);
        window.release(100);
        assert_eq!([first, second].map(|id| window.request_room(id, Time::ZERO)), [0, 100]);
        window.remove_sender(second);
        assert_eq!(window.request_room(first, Time::ZERO), 100);
    }
}
