//! Compares the messages that a device applied with those that it must and must not get.

use std::collections::HashMap;

use hoska_device::model::{Change, EventKind};

use super::DeviceCheck;
use super::deadlines::{Deadline, Deadlines};
use super::feed::TimedEntry;
use super::missing_causes::index_changes;
use crate::clock::{Micros, to_seconds};
use crate::record::Entry;
use crate::report::{MissingCause, Promise};
use crate::schedule::{DELIVERY_LIMIT, Membership, SendIndex};
use crate::text::EventKey;

impl DeviceCheck<'_> {
    pub(super) fn check_deliveries(
        &mut self,
        feed: &[TimedEntry],
        apply_times: &HashMap<SendIndex, Micros>,
    ) {
        let schedule = self.schedule;
        let device = schedule.get_device(self.device);
        let mut entitled = Vec::new();
        for membership in schedule.list_memberships(self.device) {
            let access_end = self.find_access_end(membership, feed);
            for &send in &schedule.get_group(membership.group).sends {
                if self.check_entitlement(membership, send, apply_times.contains_key(&send)) {
                    entitled.push((access_end, send));
                }
            }
        }
        let incoming: Vec<_> = (entitled.iter().map(|&(_, send)| send))
            .filter(|&send| schedule.get_send(send).device != self.device)
            .collect();
        let deadlines =
            Deadlines::new(schedule, self.outcomes, self.links, device, incoming.iter().copied());
        self.measure_catch_ups(&deadlines, &incoming, apply_times);
        self.check_change_deadlines(&deadlines, feed);
        let changes = index_changes(feed);
        let latencies = entitled.into_iter().filter_map(|(access_end, send)| {
            let apply_time = apply_times.get(&send).copied();
            Some((self.check_delivery(&deadlines, &changes, access_end, send, apply_time)?, send))
        });
        let latencies: Vec<_> = latencies.collect();
        self.sample_deliveries(feed, &latencies);
        if let Some(&(latency, send)) = latencies.iter().max() {
            self.record_slowest_delivery(latency, send);
        }
        for &send in apply_times.keys() {
            if schedule.find_membership(device.user, schedule.get_send(send).group).is_none() {
                let description = format_args!("read send {send} of a group that it was never in");
                self.add_violation(Promise::Removal, description);
            }
        }
    }

    /// Checks that each grant and removal reaches the devices that are members throughout the run.
    fn check_change_deadlines(&mut self, deadlines: &Deadlines, feed: &[TimedEntry]) {
        let (schedule, device) = (self.schedule, self.schedule.get_device(self.device));
        let is_permanent = |it: &&Membership| {
            it.grant.or(it.removal).or(device.link).or(device.revocation).is_none()
        };
        for &Membership { group, .. } in
            schedule.list_memberships(self.device).iter().filter(is_permanent)
        {
            for &index in &schedule.get_group(group).changes {
                let change = schedule.get_change(index);
                let event = self.outcomes.find_change_event(index, group);
                let entry = feed.iter().find(|(_, it)| {
                    (it.change, it.kind, Some(it.event))
                        == (Change::Applied, EventKind::Membership, event)
                });
                let due_time = deadlines.find_change_deadline(change, group).time;
                // The final member list shows a change that is never applied.
                if let Some(&(time, _)) = entry.filter(|(time, _)| *time > due_time) {
                    let [time, due_time] = [time, due_time].map(to_seconds);
                    let description = format_args!(
                        "applied change {index} at {time:.1} s; due at {due_time:.1} s"
                    );
                    self.add_violation(Promise::DeliveryDeadline, description);
                }
            }
        }
    }

    /// Returns whether `send` is sealed for this device.
    fn check_entitlement(
        &mut self,
        membership: &Membership,
        send: SendIndex,
        is_applied: bool,
    ) -> bool {
        let schedule = self.schedule;
        let revocation = schedule.get_device(self.device).revocation;
        if membership
            .has_access(revocation, &|change| self.outcomes.is_sealed_after(schedule, send, change))
        {
            return true;
        }
        let send_time = schedule.get_send(send).time;
        if is_applied {
            let description = format_args!("read send {send}, which is not sealed for it");
            self.add_violation(Promise::Removal, description);
        } else if membership
            .has_access(revocation, &|change| schedule.get_change(change).time <= send_time)
        {
            self.add_missing_delivery(MissingCause::SealedForOtherMembers, send);
        }
        false
    }

    /// Returns the time from which the device is no member device: when it applied its user's
    /// removal, or when a sibling revoked it. A removal that has not reached it exempts nothing.
    fn find_access_end(&self, membership: &Membership, feed: &[TimedEntry]) -> Micros {
        let device = self.schedule.get_device(self.device);
        let removal_time = membership.removal.and_then(|change| {
            let event = self.outcomes.find_change_event(change, membership.group)?;
            let mut entries = feed.iter().filter(|(_, entry)| {
                (entry.change, entry.group) == (Change::Applied, Some(membership.group))
            });
            // A device that is linked after its user's removal never enters the group.
            if device.link.is_some() && entries.clone().next().is_none() {
                return Some(self.schedule.get_change(change).time);
            }
            entries.find(|(_, entry)| entry.event == event).map(|&(time, _)| time)
        });
        let revocation_time = (device.revocation)
            .filter(|&change| self.outcomes.has_revocation(change))
            .map(|change| self.schedule.get_change(change).time);
        removal_time.into_iter().chain(revocation_time).min().unwrap_or(Micros::MAX)
    }

    /// Returns the send-to-apply latency, if it is finite and counts.
    fn check_delivery(
        &mut self,
        deadlines: &Deadlines,
        changes: &HashMap<EventKey, Change>,
        access_end: Micros,
        index: SendIndex,
        apply_time: Option<Micros>,
    ) -> Option<Micros> {
        let (schedule, deadline) = (self.schedule, deadlines.find_deadline(index));
        if access_end < deadline.time.max(DELIVERY_LIMIT) {
            if apply_time.is_none() {
                self.add_missing_delivery(MissingCause::AccessEnded, index);
            }
            return None;
        }
        let error_time = self.outcomes.find_removal_error_time(schedule, index);
        match apply_time {
            None if error_time.is_some_and(|time| time <= deadline.time) => {
                self.add_missing_delivery(MissingCause::SenderRemoved, index);
                return None;
            }
            None => self.attribute_missing_delivery(index, deadline, changes),
            Some(time) if deadline.reachable_time >= 0 && time > deadline.time => {
                let [time, due_time] = [time, deadline.time].map(to_seconds);
                let origin = schedule.describe_send(index);
                let description =
                    format_args!("applied {origin} at {time:.1} s; due at {due_time:.1} s");
                self.add_violation(Promise::DeliveryDeadline, description);
            }
            Some(_) => {}
        }
        let send = schedule.get_send(index);
        if send.device == self.device || !deadlines.is_measured(send) {
            return None;
        }
        let latency = apply_time.map(|time| deadlines.compute_latency(index, time));
        self.measurements.record_latency(schedule, send.time, latency);
        let classes = [send.device, self.device].map(|it| schedule.get_device(it).link_class);
        self.measurements.links.deliveries.entry(classes.into()).or_default().record(latency);
        latency
    }

    /// Records why the device has not applied a message that it is entitled to.
    fn attribute_missing_delivery(
        &mut self,
        send: SendIndex,
        deadline: Deadline,
        changes: &HashMap<EventKey, Change>,
    ) {
        let cause = match self.outcomes.get_unsaved_cause(send) {
            Some(cause) => cause,
            None => {
                let origin = self.schedule.describe_send(send);
                self.add_violation(Promise::Saved, format_args!("never applied {origin}"));
                match self.record.last().and_then(|entries| entries.last()) {
                    Some(Entry::Final(_))
                        if deadline.time > self.schedule.scenario.get_drain_end() =>
                    {
                        MissingCause::RunEndedBeforeDeadline
                    }
                    Some(Entry::Final(state)) => {
                        self.missing_sends.find_cause(send, changes, state)
                    }
                    _ => MissingCause::RecipientExited,
                }
            }
        };
        self.add_missing_delivery(cause, send);
    }

    fn add_missing_delivery(&mut self, cause: MissingCause, send: SendIndex) {
        let (device, origin) = (self.device, self.schedule.describe_send(send));
        self.measurements
            .missing
            .entry(cause)
            .or_default()
            .add(|| format!("device {device}: {origin}"));
    }
}
