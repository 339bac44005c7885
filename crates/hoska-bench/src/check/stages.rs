//! Collects what explains a device's latencies: samples of the stages, and its connections.

use std::collections::HashSet;

use super::DeviceCheck;
use super::feed::TimedEntry;
use crate::clock::{Micros, RunClock, to_micros};
use crate::record::{Entry, Record};
use crate::report::{DeliverySample, Measurements};
use crate::schedule::{Schedule, SendIndex};

/// About this many deliveries of a run are sampled.
const MAX_SAMPLE_COUNT: u64 = 500_000;

/// Returns the number of deliveries for each sample.
pub fn compute_sample_interval(schedule: &Schedule) -> u64 {
    schedule.estimate_delivery_count().div_ceil(MAX_SAMPLE_COUNT).max(1)
}

impl DeviceCheck<'_> {
    /// Samples the deliveries that have one of `latencies`.
    pub(super) fn sample_deliveries(
        &mut self,
        feed: &[TimedEntry],
        latencies: &[(Micros, SendIndex)],
    ) {
        let sampled: HashSet<_> = (latencies.iter())
            .filter(|_| rand::random_range(0..self.sample_interval) == 0)
            .map(|&(_, send)| send)
            .collect();
        for &(time, entry) in feed {
            let send = entry.message.map(|it| it.send).filter(|send| sampled.contains(send));
            let Some(send) = send else { continue };
            let scheduled_time = self.schedule.get_send(send).time;
            let origin = self.clock.origin + scheduled_time;
            let arrival = entry.arrival.map(|it| it.count_from(origin));
            let (device, applied) = (self.device, time - scheduled_time);
            let sample = DeliverySample { send, device, arrival, applied };
            self.measurements.stages.deliveries.push(sample);
        }
    }
}

impl Measurements {
    /// Counts the connections of one device that were opened in each window, and those open at its end.
    pub fn count_connections(&mut self, schedule: &Schedule, clock: RunClock, record: &Record) {
        let scenario = &schedule.scenario;
        // The number of open connections after each change. A restarted process has none.
        let mut counts = Vec::new();
        for entries in record {
            let mut open_count = 0_u64;
            for entry in entries {
                let (time, change) = match *entry {
                    Entry::Connected { time } => (time - clock.origin, 1),
                    Entry::Disconnected { time } => (time - clock.origin, -1),
                    _ => continue,
                };
                if change > 0 && (0..to_micros(scenario.duration_s)).contains(&time) {
                    self.get_window(schedule.get_window(time)).dial_count += 1;
                }
                open_count = open_count.saturating_add_signed(change);
                counts.push((time, open_count));
            }
        }
        for index in 0..scenario.get_window_count() {
            let end = to_micros(((index + 1) as f64 * scenario.window_s).min(scenario.duration_s));
            let last = counts[..counts.partition_point(|&(time, _)| time < end)].last();
            self.get_window(index).connection_count += last.map_or(0, |it| it.1);
        }
    }
}
