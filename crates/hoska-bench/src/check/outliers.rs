//! Describes a device's slowest send and delivery, which say where to look when the tail is long.

use std::collections::HashMap;

use super::DeviceCheck;
use crate::clock::{Micros, to_seconds};
use crate::device::plan::is_save_timed;
use crate::record::Entry;
use crate::report::SendSample;
use crate::schedule::SendIndex;

impl DeviceCheck<'_> {
    pub(super) fn record_send_delays(&mut self, apply_times: &HashMap<SendIndex, Micros>) {
        let schedule = self.schedule;
        if !schedule.get_device(self.device).outages.is_empty() {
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
            let scheduled_time = Some(schedule.get_send(index).time).filter(|&time| time >= 0)?;
            times.get(&index).map(|time| time - scheduled_time)
        };
        for &send in call_times.keys() {
            let delays = get_delay(&call_times, send).zip(get_delay(apply_times, send));
            let Some((called, sealed)) = delays else { continue };
            self.measurements.seal_delay.record(sealed);
            let saved = get_delay(&save_times, send).filter(|_| is_save_timed(send));
            self.measurements.stages.sends.push(SendSample { send, called, sealed, saved });
        }
        let delays =
            save_times.keys().filter_map(|&send| Some((get_delay(&save_times, send)?, send)));
        self.measurements.slowest_sends.extend(delays.max().map(|(delay, send)| {
            let [called, sealed, saved] = [&call_times, apply_times, &save_times]
                .map(|times| get_delay(times, send).map_or(f64::NAN, to_seconds));
            let stages =
                format!("called +{called:.3} s, sealed +{sealed:.3} s, saved +{saved:.1} s");
            (delay, format!("{}: {stages}", schedule.describe_send(send)))
        }));
    }

    /// Records the highest of the send-to-apply latencies that were measured for this device.
    pub(super) fn record_slowest_delivery(&mut self, latency: Micros, send: SendIndex) {
        let (send, seconds) = (self.schedule.describe_send(send), to_seconds(latency));
        let description = format!("{send}: applied by device {} +{seconds:.3} s", self.device);
        self.measurements.slowest_deliveries.extend([(latency, description)]);
    }
}
