//! Describes a device's slowest send and delivery, which say where to look when the tail is long.

use std::collections::HashMap;

use super::DeviceCheck;
use crate::clock::{Micros, to_seconds};
use crate::record::Entry;
use crate::schedule::SendIndex;

impl DeviceCheck<'_> {
    pub(super) fn record_outliers(&mut self, apply_times: &HashMap<SendIndex, Micros>) {
        let (schedule, device) = (self.schedule, self.device);
        let is_always_connected = |device| schedule.get_device(device).outages.is_empty();
        if !is_always_connected(device) {
            return;
        }
        let (mut call_times, mut save_times) = (HashMap::new(), HashMap::new());
        for entry in self.iter_entries() {
            match *entry {
                Entry::Sending { send, time } => call_times.insert(send, time - self.clock.origin),
                Entry::Saved { send, time, .. } => {
                    save_times.insert(send, time - self.clock.origin)
                }
                _ => None,
            };
        }
        let get_delay = |times: &HashMap<SendIndex, Micros>, index| {
            let send = schedule.get_send(index);
            let is_measured = send.time >= 0 && is_always_connected(send.device);
            times.get(&index).filter(|_| is_measured).map(|time| time - send.time)
        };
        let find_slowest = |times: &HashMap<SendIndex, Micros>| {
            times.keys().filter_map(|&send| Some((get_delay(times, send)?, send))).max()
        };

        for delay in call_times.keys().filter_map(|&send| get_delay(apply_times, send)) {
            self.measurements.seal_delay.record(delay);
        }
        self.measurements.slowest_sends.extend(find_slowest(&save_times).map(|(delay, send)| {
            let [called, sealed, saved] = [&call_times, apply_times, &save_times]
                .map(|times| get_delay(times, send).map_or(f64::NAN, to_seconds));
            let stages =
                format!("called +{called:.3} s, sealed +{sealed:.3} s, saved +{saved:.1} s");
            (delay, format!("{}: {stages}", schedule.describe_send(send)))
        }));
        self.measurements.slowest_deliveries.extend(find_slowest(apply_times).map(
            |(delay, send)| {
                let (send, seconds) = (schedule.describe_send(send), to_seconds(delay));
                (delay, format!("{send}: applied by device {device} +{seconds:.3} s"))
            },
        ));
    }
}
