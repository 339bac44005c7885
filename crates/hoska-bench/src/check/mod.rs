//! Checks records against the promises, and measures latency.
//!
//! Each shard checks its own devices. What should have reached them follows from the schedule and
//! from [`Outcomes`], which lists only the ways in which the run departed from the schedule.

mod catch_ups;
mod deadlines;
mod deliveries;
mod feed;
mod link_time;
mod missing_causes;
mod outcomes;
mod outliers;
mod relay_egress;
mod stages;
mod state;
#[cfg(test)]
mod tests;

pub use link_time::Links;
pub use missing_causes::MissingSends;
pub use outcomes::Outcomes;
pub use stages::compute_sample_interval;

use crate::clock::RunClock;
use crate::record::{Entry, Record};
use crate::report::{Measurements, Promise};
use crate::schedule::{DeviceIndex, Schedule};

/// What the checks of all devices share.
#[derive(Clone, Copy)]
pub struct Checker<'a> {
    pub schedule: &'a Schedule,
    pub outcomes: &'a Outcomes,
    pub missing_sends: &'a MissingSends,
    pub links: &'a Links<'a>,
    pub clock: RunClock,
    /// The result of [`compute_sample_interval`].
    pub sample_interval: u64,
}

/// The check of one device.
struct DeviceCheck<'a> {
    schedule: &'a Schedule,
    outcomes: &'a Outcomes,
    missing_sends: &'a MissingSends,
    links: &'a Links<'a>,
    clock: RunClock,
    sample_interval: u64,
    device: DeviceIndex,
    record: &'a Record,
    measurements: Measurements,
}

impl Checker<'_> {
    pub fn check_device(self, device: DeviceIndex, record: &Record) -> Measurements {
        let Self { schedule, outcomes, missing_sends, links, clock, sample_interval } = self;
        let measurements = Measurements::default();
        let mut check = DeviceCheck {
            schedule,
            outcomes,
            missing_sends,
            links,
            clock,
            sample_interval,
            device,
            record,
            measurements,
        };
        check.measurements.totals.device_count = 1;
        check.check_sends();
        check.check_changes();
        let feed = check.join_feeds();
        let apply_times = check.check_feed(&feed);
        check.check_deliveries(&feed, &apply_times);
        check.record_send_delays(&apply_times);
        check.measurements.count_connections(schedule, clock, record);
        check.check_final_state(&feed);
        check.measurements
    }
}

impl<'a> DeviceCheck<'a> {
    fn iter_entries(&self) -> impl Iterator<Item = &'a Entry> + use<'a> {
        self.record.iter().flatten()
    }

    fn add_violation(&mut self, promise: Promise, description: std::fmt::Arguments) {
        let device = self.device;
        self.measurements.add_violation(promise, || format!("device {device}: {description}"));
    }
}
