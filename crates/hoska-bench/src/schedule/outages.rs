//! Selects the devices of each fault, and generates intermittent connectivity.

use std::ops::Range;

use rand::RngExt;

use super::{Device, HISTORY_TIME, Outage, OutageKind, Schedule, derive_rng, draw_exponential};
use crate::clock::{Micros, to_micros};
use crate::scenario::Action;

impl Schedule {
    pub(super) fn generate_outages(&mut self) {
        let scenario = &self.scenario;
        let mut rng = derive_rng(scenario.seed, "outages", 0);
        for device in &mut self.devices {
            if let Some(history) = &scenario.history
                && rng.random_bool(history.absent_share)
            {
                let interval = HISTORY_TIME..to_micros(history.return_at_s);
                device.add_outage(interval, OutageKind::Disconnect);
            }
            for (index, entry) in scenario.timeline.iter().enumerate() {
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
        self.scenario.timeline.iter().filter_map(move |entry| match entry.action {
            Action::Partition { region, .. }
                if (regions[0] == region) != (regions[1] == region) =>
            {
                Some(entry.get_interval())
            }
            _ => None,
        })
    }
}

impl Device {
    /// Adds an outage unless it overlaps one that the device already has.
    pub(super) fn add_outage(&mut self, interval: Range<Micros>, kind: OutageKind) {
        let index = self.outages.partition_point(|other| other.interval.end < interval.start);
        if self.outages.get(index).is_none_or(|next| interval.end < next.interval.start) {
            self.outages
                .insert(index, Outage { interval, kind, draft_count: 0, draft_text_bytes: 0 });
        }
    }

    pub fn has_crash(&self) -> bool {
        self.outages.iter().any(|outage| outage.kind == OutageKind::Crash)
    }
}
