//! Compares the messages that a device applied with those that it must and must not get.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;

use super::DeviceCheck;
use crate::clock::{Micros, SECOND, to_micros, to_seconds};
use crate::device::LinkProfile;
use crate::report::Promise;
use crate::schedule::{DeviceIndex, Membership, Schedule, Send, SendIndex};

/// The longest time from when an event is reachable until a connected device applies it.
const DELIVERY_LIMIT: Micros = 10 * SECOND;
/// A device counts as connected from this long after it could have received its backlog.
const RECONNECT_TIME: Micros = 2 * SECOND;
/// A catch-up may take this multiple of its link time, plus [`RECONNECT_TIME`].
const CATCH_UP_FACTOR: f64 = 1.25;
/// The bytes that a link may spend on a message beyond its text.
const MESSAGE_OVERHEAD: f64 = 220.0;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Expectation {
    Required,
    /// The message is concurrent with the end of the device's access.
    Optional,
    Forbidden,
}

impl DeviceCheck<'_> {
    pub(super) fn check_deliveries(&mut self, apply_times: &HashMap<SendIndex, Micros>) {
        let schedule = self.schedule;
        let memberships = schedule.list_memberships(self.device);
        let outages = self.check_catch_ups(apply_times);
        let mut slowest = None;
        for membership in memberships {
            for &send in &schedule.get_group(membership.group).sends {
                let latency = self.check_delivery(
                    membership,
                    send,
                    apply_times.get(&send).copied(),
                    &outages,
                );
                slowest = slowest.max(latency.map(|latency| (latency, send)));
            }
        }
        if let Some((latency, send)) = slowest {
            self.record_slowest_delivery(latency, send);
        }
        let user = schedule.get_device(self.device).user;
        for &send in apply_times.keys() {
            if schedule.find_membership(user, schedule.get_send(send).group).is_none() {
                let description = format_args!("read send {send} of a group that it was never in");
                self.add_violation(Promise::Removal, description);
            }
        }
    }

    /// Returns the send-to-apply latency, if it is finite and counts.
    fn check_delivery(
        &mut self,
        membership: &Membership,
        index: SendIndex,
        apply_time: Option<Micros>,
        outages: &[Range<Micros>],
    ) -> Option<Micros> {
        let send = self.schedule.get_send(index);
        let (reachable_time, is_connected) = self.find_reachable_time(send, outages);
        match (self.get_expectation(membership, index, reachable_time), apply_time) {
            (Expectation::Required, _) => {}
            (Expectation::Forbidden, Some(_)) => {
                let description = format_args!("read send {index}, which is not sealed for it");
                self.add_violation(Promise::Removal, description);
                return None;
            }
            _ => return None,
        }
        let is_measured = is_connected && send.device != self.device;
        if is_measured {
            let window = self.measurements.get_window(self.schedule.get_window(send.time));
            match apply_time {
                Some(time) => window.latency.record(time - send.time),
                None => window.latency.record_infinite(),
            }
        }
        let origin = self.schedule.describe_send(index);
        match apply_time {
            None if self.outcomes.is_saved(index) => {
                self.add_violation(Promise::Saved, format_args!("never applied {origin}"));
            }
            Some(time) if reachable_time >= 0 && time > reachable_time + DELIVERY_LIMIT => {
                let [time, reachable_time] = [time, reachable_time].map(to_seconds);
                let description = format_args!(
                    "applied {origin} at {time:.1} s; reachable from {reachable_time:.1} s"
                );
                self.add_violation(Promise::TenSeconds, description);
            }
            _ => {}
        }
        apply_time.filter(|_| is_measured).map(|time| time - send.time)
    }

    fn get_expectation(
        &self,
        membership: &Membership,
        send: SendIndex,
        reachable_time: Micros,
    ) -> Expectation {
        let is_sealed_after = |change| self.outcomes.is_sealed_after(self.schedule, send, change);
        let revocation = self.schedule.get_device(self.device).revocation;
        let mut endings = [membership.removal, revocation].into_iter().flatten();
        if !membership.grant.is_none_or(is_sealed_after) || endings.clone().any(is_sealed_after) {
            return Expectation::Forbidden;
        }
        let deadline = reachable_time.max(0) + DELIVERY_LIMIT;
        if endings.any(|change| self.schedule.get_change(change).time < deadline) {
            return Expectation::Optional;
        }
        Expectation::Required
    }

    /// Returns the start of the first [`DELIVERY_LIMIT`] in which nothing keeps `send` from this
    /// device, and whether both ends were connected when it was sent.
    fn find_reachable_time(&self, send: &Send, outages: &[Range<Micros>]) -> (Micros, bool) {
        let interruptions =
            iter_interruptions(self.schedule, send, self.device).chain(outages.iter().cloned());
        let find_interruption = |range: Range<Micros>| {
            interruptions.clone().find(|interruption| {
                interruption.start < range.end && range.start < interruption.end
            })
        };
        let mut time = send.time;
        while let Some(interruption) = find_interruption(time..time + DELIVERY_LIMIT) {
            time = interruption.end;
        }
        let measured_interval = send.time - RECONNECT_TIME..send.time + DELIVERY_LIMIT;
        (time, send.time >= 0 && find_interruption(measured_interval).is_none())
    }

    /// Measures the device's return from each outage, and returns the outages extended by the time
    /// that its link needs for the backlog.
    fn check_catch_ups(&mut self, apply_times: &HashMap<SendIndex, Micros>) -> Vec<Range<Micros>> {
        let schedule = self.schedule;
        let device = schedule.get_device(self.device);
        let mut received: Vec<(&Send, Micros)> = (apply_times.iter())
            .map(|(&send, &time)| (schedule.get_send(send), time))
            .filter(|(send, _)| send.device != self.device)
            .collect();
        received.sort_unstable_by_key(|&(send, time)| (send.time, Reverse(time)));
        let spare_rate = self.compute_spare_rate(&received);
        let mut extended_outages = Vec::new();
        for interval in device.outages.iter().map(|outage| &outage.interval) {
            let backlog = received.iter().filter(|(send, _)| interval.contains(&send.time));
            let link_time =
                backlog.clone().map(|(send, _)| get_size(send)).sum::<f64>() / spare_rate;
            let end = interval.end + to_micros(link_time * CATCH_UP_FACTOR);
            extended_outages.push(interval.start..end);
            let deadline = end + RECONNECT_TIME;
            let next_outage = device.outages.iter().find(|it| it.interval.start > interval.end);
            if next_outage.is_some_and(|next| next.interval.start < deadline) {
                continue;
            }
            // A message whose sender was cut off too was not reachable when this device returned.
            let waiting = backlog.filter(|(send, _)| {
                let mut interruptions = iter_interruptions(schedule, send, self.device);
                !interruptions.any(|interruption| {
                    interruption.start < deadline && send.time < interruption.end
                })
            });
            let Some(last_time) = waiting.clone().map(|&(_, time)| time).max() else { continue };
            let catch_ups = self.measurements.catch_ups.entry(device.link_class).or_default();
            catch_ups.duration.record(last_time - interval.end);
            catch_ups.slow_count += u64::from(last_time > deadline);
            catch_ups.samples.push((link_time, to_seconds(last_time - interval.end)));
            if let Some((_, time)) = waiting.clone().next_back() {
                catch_ups.newest_message_delay.record(time - interval.end);
            }
        }
        extended_outages
    }

    /// Returns the bytes per second that the device's link has left beside its live traffic.
    fn compute_spare_rate(&self, received: &[(&Send, Micros)]) -> f64 {
        let scenario = &self.schedule.scenario;
        let link_class = self.schedule.get_device(self.device).link_class;
        let rate = LinkProfile::get(scenario, link_class).down_bytes_per_second;
        let live_sends = received.iter().filter(|(send, _)| send.time >= 0);
        let live_rate =
            live_sends.map(|(send, _)| get_size(send)).sum::<f64>() / scenario.duration_s;
        // A link that live traffic fills catches up when that ends.
        (rate - live_rate).max(rate / 10.0)
    }
}

/// Iterates over the times in which `send` cannot leave its sender for `recipient`: partitions, and
/// the sender's outages extended by the time that its link needs for its drafts.
fn iter_interruptions<'a>(
    schedule: &'a Schedule,
    send: &Send,
    recipient: DeviceIndex,
) -> impl Iterator<Item = Range<Micros>> + Clone + use<'a> {
    let sender = schedule.get_device(send.device);
    let outages = sender.outages.iter().map(|outage| {
        let size = outage.draft_text_bytes as f64 + outage.draft_count as f64 * MESSAGE_OVERHEAD;
        let rate = LinkProfile::get(&schedule.scenario, sender.link_class).up_bytes_per_second;
        outage.interval.start..outage.interval.end + to_micros(size / rate * CATCH_UP_FACTOR)
    });
    outages.chain(schedule.iter_separations([sender.user, schedule.get_device(recipient).user]))
}

fn get_size(send: &Send) -> f64 {
    f64::from(send.text_length) + MESSAGE_OVERHEAD
}
