//! Selects the devices of each fault, and generates intermittent connectivity.

use std::ops::Range;

use rand::RngExt;

use super::{
    Device, HISTORY_TIME, Outage, OutageKind, Schedule, count_time_between, derive_rng,
    draw_exponential,
};
use crate::clock::{Micros, to_micros};
use crate::scenario::{Action, TimelineEntry};

impl Schedule {
    pub(super) fn generate_outages(&mut self) {
        let scenario = &self.scenario;
        let mut rng = derive_rng(scenario.seed, "outages", 0);
        for device in &mut self.devices {
            if let Some(history) = &scenario.history
                && rng.random_bool(history.absent_share)
                && history.link.is_none_or(|link| link == device.link_class)
            {
                let interval = HISTORY_TIME..to_micros(history.return_at_s);
                device.add_outage(interval, OutageKind::Disconnect);
            }
            for (index, entry) in scenario.timeline.iter().enumerate() {
                if entry.action == (Action::CaptivePortal { link: device.link_class }) {
                    device.add_outage(entry.get_interval(), OutageKind::CaptivePortal);
                }
                if !entry.action.get_device_share().is_some_and(|share| rng.random_bool(share)) {
                    continue;
                }
                let interval = entry.get_interval();
                match entry.action {
                    Action::DisconnectDevices { .. } => {
                        device.add_outage(interval, OutageKind::Disconnect);
                    }
                    Action::CrashDevices { .. } => device.add_outage(interval, OutageKind::Crash),
                    Action::StallDevices { .. } => device.add_outage(interval, OutageKind::Stall),
                    _ => device.injections.push(index),
                }
            }
            let link = scenario.links.get(device.link_class);
            if let Some(uptime) = link.and_then(|link| link.uptime.as_ref()) {
                let [up, period] = [uptime.up_s, uptime.period_s].map(to_micros);
                for start in (0..scenario.get_drain_end()).step_by(period as usize) {
                    device.add_outage(start + up..start + period, OutageKind::NoSignal);
                }
            }
            if let Some(periods) = link.and_then(|link| link.intermittent.as_ref()) {
                let mut start = draw_exponential(&mut rng, periods.online_s);
                while start < scenario.duration_s {
                    let end = start + draw_exponential(&mut rng, periods.offline_s);
                    let interval = to_micros(start)..to_micros(end.min(scenario.duration_s));
                    device.add_outage(interval, OutageKind::Disconnect);
                    start = end + draw_exponential(&mut rng, periods.online_s);
                }
            }
        }
    }

    /// Iterates over the times in which a partition separates two users or relays, by index.
    pub fn iter_separations(
        &self,
        indexes: [u32; 2],
    ) -> impl Iterator<Item = Range<Micros>> + Clone + '_ {
        let regions = indexes.map(|index| self.scenario.get_region(index));
        let partitions =
            self.scenario.timeline.iter().filter(move |it| it.action.separates(regions));
        partitions.map(TimelineEntry::get_interval)
    }
}

impl Device {
    /// Adds an outage unless it overlaps one that the device already has.
    pub(super) fn add_outage(&mut self, interval: Range<Micros>, kind: OutageKind) {
        let index = self.outages.partition_point(|other| other.interval.end < interval.start);
        if self.outages.get(index).is_none_or(|next| interval.end < next.interval.start) {
            self.outages.insert(index, Outage { interval, kind });
        }
    }

    /// Iterates over the outages after which the ten seconds start again.
    pub fn iter_interruptions(&self) -> impl Iterator<Item = Range<Micros>> {
        let outages = self.outages.iter().filter(|outage| outage.kind != OutageKind::NoSignal);
        outages.map(|outage| outage.interval.clone())
    }

    /// Iterates over the other outages. A link with short uptime may never be up for ten seconds.
    pub fn iter_downtime(&self) -> impl Iterator<Item = Range<Micros>> {
        let outages = self.outages.iter().filter(|outage| outage.kind == OutageKind::NoSignal);
        outages.map(|outage| outage.interval.clone())
    }

    pub fn count_uptime(&self, interval: Range<Micros>) -> Micros {
        count_time_between(self.iter_downtime(), interval)
    }

    pub fn has_crash(&self) -> bool {
        self.outages.iter().any(|outage| outage.kind == OutageKind::Crash)
    }
}
