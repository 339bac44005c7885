//! One congestion window for one kind of traffic on all connections.
//!
//! TCP keeps several segments in flight on each connection whatever it loses, so thousands of
//! them overrun any uplink. This window limits their sum, and shrinks when the uplink delays or
//! drops packets. `journal/uplink-congestion.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::thread::ThreadId;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;

use crate::endpoint::{Time, Traffic};

const INITIAL_LENGTH: usize = 256 << 10;
const MAX_LENGTH: usize = 256 << 20;
/// A period ends after this time if it has [`MIN_SAMPLE_COUNT`] samples.
const MIN_PERIOD: Duration = Duration::from_millis(50);
const MAX_PERIOD: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: usize = 8;
/// A window that has not been full for this long says nothing about the uplink.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
/// A burst is twice the bytes of the previous interval, plus the initial window. The kernel would
/// accept all of it before the first sample is late.
const BURST_INTERVAL: Duration = Duration::from_millis(200);
const BURST_ENFORCEMENT_TIME: Duration = Duration::from_secs(1);

#[derive(Clone, Copy)]
pub(super) struct Tuning {
    /// The queueing delay that the traffic may cause, or half the round trip if that is longer.
    pub target_delay: Duration,
    /// Whether a write is sampled although it queues behind earlier ones on the device's own link.
    pub samples_busy_sockets: bool,
    max_loss_percent: usize,
    /// Fewer late samples in a period, or no more lost ones, are put down to single devices.
    min_evidence_count: usize,
    min_length: usize,
    /// Otherwise only after a burst or a decrease, because it costs system calls.
    is_always_enforced: bool,
}

impl Tuning {
    /// Backlog yields long before deliveries do, which is what gives them priority.
    pub fn for_traffic(traffic: Traffic) -> Self {
        match traffic {
            Traffic::Deliveries => Self {
                target_delay: Duration::from_millis(200),
                samples_busy_sockets: true,
                max_loss_percent: 20,
                min_evidence_count: 4,
                min_length: 32 << 10,
                is_always_enforced: false,
            },
            Traffic::Backlog => Self {
                target_delay: Duration::from_millis(25),
                samples_busy_sockets: false,
                max_loss_percent: 5,
                min_evidence_count: 1,
                min_length: 8 << 10,
                is_always_enforced: true,
            },
        }
    }
}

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
    released_length: usize,
}

pub(super) struct UplinkWindow {
    tuning: Tuning,
    length: usize,
    used_length: usize,
    /// The bytes that may be sent although the window is full. A long frame makes it negative.
    credit: isize,
    /// The threads that have backlog to send. Only the first may, until the window is full.
    senders: VecDeque<ThreadId>,
    period: Period,
    last_full: Option<Time>,
    /// The window doubles in each period until this is set.
    last_decrease: Option<Time>,
    /// The end of the current [`BURST_INTERVAL`], and the bytes sent in it and in the one before.
    interval_end: Time,
    volumes: [usize; 2],
    burst_end: Time,
    gauge: Gauge,
}

impl UplinkWindow {
    pub fn new(traffic: Traffic, gauge: Gauge) -> Self {
        let tuning = Tuning::for_traffic(traffic);
        let (used_length, senders, period, last_full, last_decrease) = Default::default();
        let (interval_end, volumes, burst_end) = Default::default();
        let length = INITIAL_LENGTH;
        Self {
            tuning,
            length,
            used_length,
            credit: 0,
            senders,
            period,
            last_full,
            last_decrease,
            interval_end,
            volumes,
            burst_end,
            gauge,
        }
    }

    /// Returns how many bytes `sender` may send. It keeps its turn until [`Self::remove_sender`].
    pub fn request_room(&mut self, sender: ThreadId, now: Time) -> usize {
        if !self.senders.contains(&sender) {
            self.senders.push_back(sender);
        }
        if self.used_length >= self.length {
            self.last_full = Some(now.max(self.period.start));
            // What has queued up meanwhile must not be released at once.
            self.burst_end = self.burst_end.max(now + BURST_INTERVAL);
        }
        if self.senders.front() == Some(&sender) { self.get_room() } else { 0 }
    }

    fn get_room(&self) -> usize {
        self.length.saturating_sub(self.used_length).max(self.credit.max(0) as usize)
    }

    /// Lets the waiting senders send `length` more bytes, whatever the samples say.
    pub fn add_credit(&mut self, length: usize) {
        if !self.senders.is_empty() {
            self.credit += length as isize;
        }
    }

    pub fn remove_sender(&mut self, sender: ThreadId) {
        self.senders.retain(|other| *other != sender);
        if self.senders.is_empty() {
            self.credit = self.credit.min(0);
        }
    }

    /// Records sent bytes. Frames are not split, so `length` may exceed the room.
    pub fn reserve(&mut self, length: usize) {
        self.used_length += length;
        self.credit = self.credit.max(0) - length as isize;
        if self.get_room() == 0 && !self.senders.is_empty() {
            self.senders.rotate_left(1);
        }
    }

    /// Records sent bytes, paced or not, and returns whether the window is enforced.
    pub fn record_volume(&mut self, length: usize, now: Time) -> bool {
        if now >= self.interval_end {
            (self.interval_end, self.volumes) = (now + BURST_INTERVAL, [0, self.volumes[0]]);
        }
        self.volumes[0] += length;
        if self.volumes[0] > 2 * self.volumes[1] + INITIAL_LENGTH {
            if !self.is_enforced(now) {
                self.length = self.volumes[1] + INITIAL_LENGTH;
                self.period = Period { start: now, ..Period::default() };
            }
            self.burst_end = now + BURST_ENFORCEMENT_TIME;
        }
        self.is_enforced(now)
    }

    fn is_enforced(&self, now: Time) -> bool {
        self.tuning.is_always_enforced || self.last_decrease.is_some() || now < self.burst_end
    }

    pub fn release(&mut self, length: usize) {
        self.used_length -= length;
        self.period.released_length += length;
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

    /// Ends the period if it is over, and returns whether the window is enforced.
    pub fn adapt_length(&mut self, now: Time) -> bool {
        let Period { start, timely_count, late_count, released_length, .. } = self.period;
        // Timely samples come first, so they count only once a whole window has been acknowledged.
        let sample_count =
            late_count + if released_length >= self.length { timely_count } else { 0 };
        let max_period = MAX_PERIOD + self.tuning.target_delay;
        if now >= start + if sample_count >= MIN_SAMPLE_COUNT { MIN_PERIOD } else { max_period } {
            self.finish_period(now);
            self.gauge.set(self.last_decrease.map_or(0, |_| self.length as i64));
        }
        self.is_enforced(now)
    }

    fn finish_period(&mut self, now: Time) {
        let Period { start, timely_count, late_count, lost_count, released_length } =
            std::mem::replace(&mut self.period, Period { start: now, ..Period::default() });
        if timely_count + late_count > 0 {
            tracing::trace!(self.length, self.used_length, target = ?self.tuning.target_delay, timely_count, late_count, lost_count, "uplink window");
        }
        let exceeds =
            |count: usize, percent: usize| 100 * count > percent * (timely_count + late_count);
        let Tuning { min_evidence_count, max_loss_percent, .. } = self.tuning;
        let min_evidence_count = self.last_decrease.map_or(min_evidence_count, |_| 1);
        // A queue at the uplink delays every connection, and a device's own link only one.
        if (late_count >= min_evidence_count && exceeds(late_count, 50))
            || (lost_count > min_evidence_count && exceeds(lost_count, max_loss_percent))
        {
            self.length = (self.length / 4 * 3).max(self.tuning.min_length);
            (self.last_decrease, self.last_full) = (Some(now), Some(start));
        } else if self.last_full >= Some(start) {
            let divisor = if self.last_decrease.is_some() { 8 } else { 1 };
            self.length = (self.length + self.length / divisor).min(MAX_LENGTH);
        } else if now < self.burst_end && late_count == 0 && released_length >= self.length {
            // The uplink has carried the burst without filling the window.
            (self.burst_end, self.volumes[1]) = (now, self.volumes[1].max(self.volumes[0]));
        } else if now >= self.burst_end
            && self.last_full.is_none_or(|time| now > time + IDLE_TIMEOUT)
        {
            (self.length, self.last_decrease) = (INITIAL_LENGTH, None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Keeps the window full for `period_count` periods that each have these samples.
    fn run_periods(window: &mut UplinkWindow, period_count: usize, counts: [usize; 3]) -> usize {
        let sender = std::thread::current().id();
        window.used_length = MAX_LENGTH;
        for _ in 0..period_count {
            let start = window.period.start;
            window.request_room(sender, start);
            for (sample, count) in [Sample::Timely, Sample::Late, Sample::Lost].iter().zip(counts) {
                (0..count).for_each(|_| window.record_sample(*sample, start + MIN_PERIOD / 2));
            }
            window.period.released_length = window.length;
            window.adapt_length(start + MIN_PERIOD);
        }
        window.length
    }

    #[test]
    fn window_shrinks_for_common_delay_or_loss_and_not_for_some_bad_links() {
        let mut window = UplinkWindow::new(Traffic::Backlog, Gauge::default());
        assert_eq!(run_periods(&mut window, 2, [60, 40, 3]), 1024 << 10);
        assert_eq!(run_periods(&mut window, 1, [40, 60, 0]), 768 << 10);
        assert_eq!(run_periods(&mut window, 1, [100, 0, 10]), 576 << 10);
        assert_eq!(run_periods(&mut window, 1, [100, 0, 0]), 648 << 10);
        assert_eq!(run_periods(&mut window, 30, [0, 100, 0]), 8 << 10);
        window.release(MAX_LENGTH);
        let later = window.period.start + 2 * IDLE_TIMEOUT;
        window.adapt_length(later);
        assert_eq!(window.request_room(std::thread::current().id(), later), 256 << 10);
    }

    #[test]
    fn deliveries_are_paced_only_during_severe_congestion() {
        let mut window = UplinkWindow::new(Traffic::Deliveries, Gauge::default());
        let mut run_period = |late_count, now| {
            (0..late_count).for_each(|_| window.record_sample(Sample::Late, now));
            window.adapt_length(now)
        };
        let periods = [(3, 1), (10, 2), (0, 3), (0, 9)];
        let verdicts =
            periods.map(|(late_count, time)| run_period(late_count, Time::from_secs(time)));
        assert_eq!(verdicts, [false, true, true, false]);
    }

    #[test]
    fn threads_take_turns_at_a_full_window() {
        let mut window = UplinkWindow::new(Traffic::Backlog, Gauge::default());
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
