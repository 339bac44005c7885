//! Measures a device's returns from its outages.

use std::collections::HashMap;

use super::DeviceCheck;
use super::deadlines::Deadlines;
use super::link_time::CATCH_UP_FACTOR;
use crate::clock::{Micros, to_seconds};
use crate::record::Entry;
use crate::report::Transfer;
use crate::scenario::Direction;
use crate::schedule::{RECONNECT_TIME, SendIndex};

impl DeviceCheck<'_> {
    pub(super) fn measure_catch_ups(
        &mut self,
        deadlines: &Deadlines,
        incoming: &[SendIndex],
        apply_times: &HashMap<SendIndex, Micros>,
    ) {
        let schedule = self.schedule;
        let device = schedule.get_device(self.device);
        let incoming =
            incoming.iter().map(|it| (schedule.get_send(*it), apply_times.get(it).copied()));
        for interval in device.iter_interruptions() {
            let backlog_time = deadlines.downlink.find_idle_time(interval.end) - interval.end;
            let idle_time = (interval.end + (backlog_time as f64 * CATCH_UP_FACTOR) as Micros)
                .max(self.links.relay_egress.find_idle_time(interval.end));
            let deadline = idle_time + RECONNECT_TIME;
            let next_outage = device.outages.iter().find(|it| it.interval.start > interval.end);
            if next_outage.is_some_and(|next| next.interval.start < deadline) {
                continue;
            }
            // A message whose sender was cut off too was not reachable when this device returned.
            let waiting = incoming.clone().filter_map(|(send, time)| {
                let mut interruptions = deadlines.iter_sender_interruptions(send, Micros::MAX);
                let is_waiting = interval.contains(&send.time)
                    && !interruptions.any(|it| it.start < deadline && send.time < it.end);
                Some((send.time, time.filter(|_| is_waiting)?))
            });
            let Some(last_time) = waiting.clone().map(|(_, time)| time).max() else { continue };
            let link_time = to_seconds(idle_time - interval.end) / CATCH_UP_FACTOR;
            let catch_ups = self.measurements.catch_ups.entry(device.link_class).or_default();
            catch_ups.duration.record(last_time - interval.end);
            catch_ups.slow_count += u64::from(last_time > deadline);
            catch_ups.samples.push((link_time, to_seconds(last_time - interval.end)));
            if let Some((_, time)) = waiting.max_by_key(|&(send_time, time)| (send_time, -time)) {
                catch_ups.newest_message_delay.record(time - interval.end);
            }
        }
        if schedule.scenario.links.get(device.link_class).is_some_and(|class| class.tcp_reference) {
            let download = Transfer::measure(schedule, self.device, incoming);
            for (direction, transfer) in
                Direction::ALL.into_iter().zip([download, self.measure_upload()])
            {
                if let Some(transfer) = transfer {
                    self.measurements
                        .links
                        .backlogs
                        .insert((device.link_class, direction), vec![transfer]);
                }
            }
        }
    }

    /// Measures the time until the device's drafts were saved.
    fn measure_upload(&self) -> Option<Transfer> {
        let mut save_times = HashMap::new();
        for entry in self.iter_entries() {
            if let Entry::Saved { send, time, .. } = *entry {
                save_times.entry(send).or_insert(time - self.clock.origin);
            }
        }
        let sends = (0..).zip(&self.schedule.sends).filter(|(_, send)| send.device == self.device);
        let messages = sends.map(|(index, send)| (send, save_times.get(&index).copied()));
        Transfer::measure(self.schedule, self.device, messages)
    }
}
