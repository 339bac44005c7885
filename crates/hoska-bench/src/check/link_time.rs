//! The time that a link needs for its backlog, which is all that extends the ten seconds.

use std::ops::Range;

use super::relay_egress::RelayEgress;
use crate::clock::{Micros, to_micros};
use crate::report::ClassMeasurements;
use crate::scenario::Direction;
use crate::schedule::{Device, Schedule, SendIndex, add_time_between};

/// Target T4 allows a catch-up this multiple of its link time. The ten seconds do not.
pub const CATCH_UP_FACTOR: f64 = 1.25;

/// One direction of a device's link, which transmits whenever it is up and a message is waiting.
pub struct LinkQueue<'a> {
    device: &'a Device,
    bytes_per_second: f64,
    /// Disjoint, by ascending time. A client may reorder the messages of one period.
    busy_periods: Vec<Range<Micros>>,
}

/// The rates of all links, and the uplinks of all devices.
pub struct Links<'a> {
    schedule: &'a Schedule,
    references: &'a ClassMeasurements,
    /// By the index of the device.
    pub uplinks: Vec<LinkQueue<'a>>,
    pub relay_egress: RelayEgress,
    /// By the index of the send, the time at which it has left an uplink that keeps the order.
    departure_times: Vec<Micros>,
}

impl<'a> Links<'a> {
    pub fn new(schedule: &'a Schedule, references: &'a ClassMeasurements) -> Self {
        let relay_egress = RelayEgress::new(schedule);
        let mut links =
            Self { schedule, references, uplinks: vec![], relay_egress, departure_times: vec![] };
        links.uplinks = schedule
            .devices
            .iter()
            .map(|device| links.create_queue(device, Direction::Up))
            .collect();
        links.departure_times = (schedule.sends.iter())
            .map(|send| {
                links.uplinks[send.device as usize].enqueue(send.time, send.get_link_bytes())
            })
            .collect();
        links
    }

    pub fn create_queue(&self, device: &'a Device, direction: Direction) -> LinkQueue<'a> {
        let class = self.schedule.scenario.links.get(device.link_class);
        let nominal_rate = class.map_or(f64::INFINITY, |it| it.get_bytes_per_second(direction));
        // With loss, the link's capacity is what plain TCP gets from it.
        let measured_rate = (class.filter(|class| class.loss_percent > 0.0))
            .and_then(|_| self.references.find_reference_rate(device.link_class, direction));
        let bytes_per_second = measured_rate.map_or(nominal_rate, |rate| rate.min(nominal_rate));
        LinkQueue { device, bytes_per_second, busy_periods: Vec::new() }
    }

    pub fn get_departure_time(&self, send: SendIndex) -> Micros {
        self.departure_times[send as usize]
    }
}

impl LinkQueue<'_> {
    /// Adds a message, and returns the time at which it has passed. `time` must not decrease.
    pub fn enqueue(&mut self, time: Micros, bytes: u64) -> Micros {
        let duration = self.get_transmission_time(bytes);
        let period = self.busy_periods.pop_if(|period| period.end > time).unwrap_or(time..time);
        let outages = self.device.outages.iter().map(|outage| outage.interval.clone());
        let end = add_time_between(outages, period.end, duration);
        self.busy_periods.push(period.start..end);
        end
    }

    pub fn get_transmission_time(&self, bytes: u64) -> Micros {
        to_micros(bytes as f64 / self.bytes_per_second)
    }

    /// Returns the first time from `time` on at which no message is waiting.
    pub fn find_idle_time(&self, time: Micros) -> Micros {
        let index = self.busy_periods.partition_point(|period| period.end <= time);
        self.busy_periods.get(index).filter(|it| it.start <= time).map_or(time, |it| it.end)
    }
}
