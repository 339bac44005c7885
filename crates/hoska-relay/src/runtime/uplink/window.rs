//! One congestion window for one kind of traffic on all connections.
//!
//! TCP keeps several segments in flight on each connection whatever it loses, so thousands of
//! them overrun any uplink. This window limits their sum, and shrinks when the uplink delays or
//! drops packets. `journal/uplink-congestion.md` has the measurements behind the constants.

use std::collections::VecDeque;
use std::thread::ThreadId;
use std::time::Duration;

use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::gauge::Gauge;
use prometheus_client::metrics::histogram::Histogram;

use super::volume_meter::{MIN_BURST_LENGTH, VOLUME_INTERVAL, VolumeMeter};
use crate::endpoint::{Time, Traffic};
use crate::metrics::Metrics;

const INITIAL_LENGTH: usize = 256 << 10;
const MAX_LENGTH: usize = 256 << 20;
/// A period ends after this time if it has [`MIN_SAMPLE_COUNT`] samples.
const MIN_PERIOD: Duration = Duration::from_millis(50);
const MAX_PERIOD: Duration = Duration::from_millis(200);
const MIN_SAMPLE_COUNT: usize = 8;
/// This many increases by an eighth more than undo a decrease. Further ones are by half, because
/// the uplink has then become faster.
const SLOW_INCREASE_COUNT: usize = 8;
/// The room that is reserved for the thread whose turn it is.
const MAX_EXCLUSIVE_ROOM: usize = 64 << 10;
/// A window that has not been full for this long says nothing about the uplink.
const IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const BURST_ENFORCEMENT_TIME: Duration = Duration::from_secs(1);

struct Tuning {
    /// The queueing delay that causes the first decrease, or half the round trip if that is longer.
    trigger_delay: Duration,
    /// The same for later decreases.
    target_delay: Duration,
    max_loss_percent: usize,
    /// Fewer late samples in a period, or no more lost ones, are attributed to single devices.
    min_evidence_count: usize,
    min_length: usize,
    /// Handshakes, heartbeats and acknowledgments are not paced, and grow with the number of
    /// connections. So does the minimum, or they could displace all other traffic.
    min_length_per_connection: usize,
    /// Otherwise only after a burst or a decrease, because it costs system calls.
    is_always_enforced: bool,
}

const LIVE_TUNING: Tuning = Tuning {
    trigger_delay: Duration::from_millis(200),
    target_delay: Duration::from_millis(100),
    max_loss_percent: 20,
    min_evidence_count: 4,
    min_length: 16 << 10,
    min_length_per_connection: 48,
    is_always_enforced: false,
};

/// Backlog yields long before live traffic does, which is what gives that priority.
const BACKLOG_TUNING: Tuning = Tuning {
    trigger_delay: Duration::from_millis(25),
    target_delay: Duration::from_millis(25),
    max_loss_percent: 5,
    min_evidence_count: 1,
    min_length: 8 << 10,
    min_length_per_connection: 12,
    is_always_enforced: true,
};

/// What happened to the first segment of a transfer. A live delivery would have fared the same.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Sample {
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
    /// The longest that a write has waited for the window.
    max_wait: Option<Duration>,
}

pub(crate) struct UplinkWindow {
    traffic: Traffic,
    tuning: Tuning,
    length: usize,
    used_length: usize,
    /// The bytes that may be sent although the window is full. A long frame makes it negative.
    credit: isize,
    /// The threads that have output to send, in the order of their turns.
    senders: VecDeque<ThreadId>,
    period: Period,
    last_full: Option<Time>,
    /// The window doubles in each period until this is set.
    last_decrease: Option<Time>,
    /// The increases since `last_decrease`.
    increase_count: usize,
    volume: VolumeMeter,
    burst_end: Time,
    connection_gauge: Gauge,
    length_gauge: Gauge,
    wait_histogram: Histogram,
    byte_counter: Counter,
}

impl UplinkWindow {
    pub fn new(traffic: Traffic, metrics: &Metrics) -> Self {
        let (tuning, length_gauge, wait_histogram, byte_counter) = match traffic {
            Traffic::Live => (
                LIVE_TUNING,
                &metrics.live_window_bytes,
                &metrics.live_wait_seconds,
                &metrics.live_sent_bytes,
            ),
            Traffic::Backlog => (
                BACKLOG_TUNING,
                &metrics.backlog_window_bytes,
                &metrics.backlog_wait_seconds,
                &metrics.backlog_sent_bytes,
            ),
        };
        Self {
            traffic,
            tuning,
            length: INITIAL_LENGTH,
            used_length: 0,
            credit: 0,
            senders: VecDeque::new(),
            period: Period::default(),
            last_full: None,
            last_decrease: None,
            increase_count: 0,
            volume: VolumeMeter::default(),
            burst_end: Time::ZERO,
            connection_gauge: metrics.device_connections.clone(),
            length_gauge: length_gauge.clone(),
            wait_histogram: wait_histogram.clone(),
            byte_counter: byte_counter.clone(),
        }
    }

    /// Returns the queueing delay above which a sample is late.
    pub fn get_delay_limit(&self) -> Duration {
        self.last_decrease.map_or(self.tuning.trigger_delay, |_| self.tuning.target_delay)
    }

    /// Returns how many bytes `sender` may send. It keeps its turn until [`Self::remove_sender`].
    pub fn request_room(&mut self, sender: ThreadId, wait: Duration, now: Time) -> usize {
        if !self.senders.contains(&sender) {
            self.senders.push_back(sender);
        }
        self.period.max_wait = self.period.max_wait.max(Some(wait));
        if self.used_length >= self.length {
            self.last_full = Some(now.max(self.period.start));
            // What has queued up meanwhile must not be released at once.
            self.burst_end = self.burst_end.max(now + VOLUME_INTERVAL);
        }
        // Turns matter only while room is scarce, and would otherwise serialize the threads.
        let room = self.get_room();
        if self.senders.front() == Some(&sender) || room > MAX_EXCLUSIVE_ROOM { room } else { 0 }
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

    /// Counts `length` bytes as unacknowledged. Frames are not split, so it may exceed the room.
    pub fn reserve(&mut self, length: usize) {
        self.used_length += length;
        self.credit = self.credit.max(0) - length as isize;
        if self.get_room() == 0 && !self.senders.is_empty() {
            self.senders.rotate_left(1);
        }
    }

    pub fn release(&mut self, length: usize) {
        self.used_length -= length;
        self.period.released_length += length;
    }

    /// Records sent bytes, paced or not, and returns whether the window is enforced.
    pub fn record_volume(&mut self, length: usize, now: Time) -> bool {
        self.byte_counter.inc_by(length as u64);
        if self.volume.record_write(length, now) {
            if !self.is_enforced(now) {
                self.length = self.volume.previous_length() + MIN_BURST_LENGTH;
                self.period = Period { start: now, ..Period::default() };
            }
            self.burst_end = now + BURST_ENFORCEMENT_TIME;
        }
        self.is_enforced(now)
    }

    /// Returns true if the uplink has delayed or dropped packets, and has not been idle since.
    pub fn is_congested(&self) -> bool {
        self.last_decrease.is_some()
    }

    fn is_enforced(&self, now: Time) -> bool {
        self.tuning.is_always_enforced || self.last_decrease.is_some() || now < self.burst_end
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
        let is_conclusive = late_count >= MIN_SAMPLE_COUNT.max(timely_count + 1)
            || (released_length >= self.length && timely_count + late_count >= MIN_SAMPLE_COUNT);
        let max_period = MAX_PERIOD + self.get_delay_limit();
        if now >= start + if is_conclusive { MIN_PERIOD } else { max_period } {
            let period =
                std::mem::replace(&mut self.period, Period { start: now, ..Period::default() });
            self.finish_period(&period, now);
            self.report_period(&period);
        }
        self.is_enforced(now)
    }

    fn finish_period(&mut self, period: &Period, now: Time) {
        if self.shows_congestion(period) {
            let min_length = self.tuning.min_length
                + self.tuning.min_length_per_connection * self.connection_gauge.get() as usize;
            self.length = self.compute_reduced_length(period, now).max(min_length);
            (self.last_decrease, self.last_full) = (Some(now), Some(period.start));
            self.increase_count = 0;
        } else if self.last_full >= Some(period.start) {
            let divisor = match self.last_decrease {
                None => 1,
                Some(_) if self.increase_count < SLOW_INCREASE_COUNT => 8,
                Some(_) => 2,
            };
            self.length = (self.length + self.length / divisor).min(MAX_LENGTH);
            self.increase_count += 1;
        } else if now < self.burst_end {
            if period.late_count == 0 && period.released_length >= self.length {
                // The uplink has carried the burst without filling the window.
                self.burst_end = now;
                self.volume.accept_burst();
            }
        } else if self.last_full.is_none_or(|time| now > time + IDLE_TIMEOUT) {
            (self.length, self.last_decrease) = (INITIAL_LENGTH, None);
        }
    }

    /// A queue at the uplink delays every connection, and a device's own link only one.
    fn shows_congestion(&self, period: &Period) -> bool {
        let Period { timely_count, late_count, lost_count, .. } = *period;
        let exceeds =
            |count: usize, percent: usize| 100 * count > percent * (timely_count + late_count);
        let min_count = self.last_decrease.map_or(self.tuning.min_evidence_count, |_| 1);
        (late_count >= min_count && exceeds(late_count, 50))
            || (lost_count > min_count && exceeds(lost_count, self.tuning.max_loss_percent))
    }

    fn compute_reduced_length(&self, period: &Period, now: Time) -> usize {
        if !self.is_enforced(now) {
            // `length` is then unrelated to the uplink, and only the samples are acknowledged.
            return self.volume.previous_length();
        }
        let scale = VOLUME_INTERVAL.div_duration_f64(now - period.start);
        let carried_length = (period.released_length as f64 * scale) as usize;
        carried_length.clamp(self.length / 2, self.length / 4 * 3)
    }

    fn report_period(&self, period: &Period) {
        self.length_gauge.set(self.last_decrease.map_or(0, |_| self.length as i64));
        if let Some(wait) = period.max_wait {
            self.wait_histogram.observe(wait.as_secs_f64());
            let Period { timely_count, late_count, lost_count, released_length, .. } = period;
            tracing::debug!(
                traffic = ?self.traffic, length = self.length, used_length = self.used_length,
                released_length, timely_count, late_count, lost_count, ?wait, "uplink window"
            );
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
            window.request_room(sender, Duration::ZERO, start);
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
        let mut window = UplinkWindow::new(Traffic::Backlog, &Metrics::default());
        assert_eq!(run_periods(&mut window, 2, [60, 40, 3]), 1024 << 10);
        assert_eq!(run_periods(&mut window, 1, [40, 60, 0]), 768 << 10);
        assert_eq!(run_periods(&mut window, 1, [100, 0, 10]), 576 << 10);
        assert_eq!(run_periods(&mut window, 1, [100, 0, 0]), 648 << 10);
        assert_eq!(run_periods(&mut window, 30, [0, 100, 0]), 8 << 10);
        window.release(MAX_LENGTH);
        let later = window.period.start + 2 * IDLE_TIMEOUT;
        window.adapt_length(later);
        assert_eq!(
            window.request_room(std::thread::current().id(), Duration::ZERO, later),
            256 << 10
        );
    }

    #[test]
    fn deliveries_are_paced_only_during_severe_congestion() {
        let mut window = UplinkWindow::new(Traffic::Live, &Metrics::default());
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
    fn live_window_starts_at_the_measured_volume_and_keeps_a_minimum_per_connection() {
        let metrics = Metrics::default();
        metrics.device_connections.set(1024);
        let mut window = UplinkWindow::new(Traffic::Live, &metrics);
        (0..2).for_each(|index| _ = window.record_volume(100 << 10, index * VOLUME_INTERVAL));
        (0..10).for_each(|_| window.record_sample(Sample::Late, Time::ZERO));
        assert!(window.adapt_length(VOLUME_INTERVAL));
        assert_eq!(window.length, 100 << 10);
        assert_eq!(run_periods(&mut window, 30, [0, 100, 0]), 64 << 10);
    }

    #[test]
    fn threads_take_turns_at_a_full_window() {
        let mut window = UplinkWindow::new(Traffic::Backlog, &Metrics::default());
        let (first, second) =
            (std::thread::current().id(), std::thread::spawn(|| ()).thread().id());
        let room = window.request_room(first, Duration::ZERO, Time::ZERO);
        assert_eq!(window.request_room(second, Duration::ZERO, Time::ZERO), room);
        window.reserve(room);
        window.release(100);
        assert_eq!(
            [first, second].map(|id| window.request_room(id, Duration::ZERO, Time::ZERO)),
            [0, 100]
        );
        window.remove_sender(second);
        assert_eq!(window.request_room(first, Duration::ZERO, Time::ZERO), 100);
    }
}
