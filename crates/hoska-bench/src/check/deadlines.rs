//! Computes when each message is due at one recipient.

use std::ops::Range;

use super::Outcomes;
use super::link_time::{LinkQueue, Links};
use crate::clock::Micros;
use crate::scenario::Direction;
use crate::schedule::{
    Change, DELIVERY_LIMIT, Device, GroupIndex, Schedule, Send, SendIndex, add_time_between,
    count_time_between,
};

pub struct Deadlines<'a> {
    schedule: &'a Schedule,
    outcomes: &'a Outcomes,
    links: &'a Links<'a>,
    recipient: &'a Device,
    pub downlink: LinkQueue<'a>,
}

/// When one message is due.
#[derive(Clone, Copy)]
pub struct Deadline {
    /// The time by which the links could have carried it, with no interruption until `time`.
    pub reachable_time: Micros,
    pub time: Micros,
}

impl<'a> Deadlines<'a> {
    /// `incoming` are the messages of other devices that `recipient` may read.
    pub fn new(
        schedule: &'a Schedule,
        outcomes: &'a Outcomes,
        links: &'a Links<'a>,
        recipient: &'a Device,
        incoming: impl Iterator<Item = SendIndex>,
    ) -> Self {
        let downlink = links.create_queue(recipient, Direction::Down);
        let mut deadlines = Self { schedule, outcomes, links, recipient, downlink };
        let mut arrivals: Vec<_> =
            incoming.map(|it| (deadlines.get_arrival_time(it), it)).collect();
        arrivals.sort_unstable();
        for (time, send) in arrivals {
            deadlines.downlink.enqueue(time, schedule.get_send(send).get_link_bytes());
        }
        deadlines
    }

    /// Returns the end of the first [`DELIVERY_LIMIT`] in which nothing keeps the message from the
    /// recipient. The downtime of a link with short uptime pauses that time without restarting it.
    /// Once the message is saved, its sender's link and outages have no effect.
    pub fn find_deadline(&self, index: SendIndex) -> Deadline {
        let (send, save_time) = (self.schedule.get_send(index), self.outcomes.get_save_time(index));
        self.compute_deadline(send, self.get_arrival_time(index), save_time)
    }

    /// The same for the event of a grant or removal, as if it were an empty message.
    pub fn find_change_deadline(&self, change: &Change, group: GroupIndex) -> Deadline {
        let send =
            Send { time: change.time, device: change.actor, group, text_length: 0, reply: None };
        self.compute_deadline(&send, change.time, Micros::MAX)
    }

    fn compute_deadline(&self, send: &Send, arrival_time: Micros, save_time: Micros) -> Deadline {
        let uplink = &self.links.uplinks[send.device as usize];
        let upload_end = uplink.find_idle_time(send.time).min(save_time);
        let mut reachable_time = (self.downlink.find_idle_time(arrival_time))
            .max(upload_end + self.downlink.get_transmission_time(send.get_link_bytes()));
        let downtime = self.list_downtime(send, save_time);
        loop {
            let time = add_time_between(downtime.iter().cloned(), reachable_time, DELIVERY_LIMIT);
            let mut interruptions = self.iter_interruptions(send, save_time);
            match interruptions.find(|it| it.start < time && reachable_time < it.end) {
                Some(interruption) => reachable_time = interruption.end,
                None => return Deadline { reachable_time, time },
            }
        }
    }

    /// Returns whether the message counts for send-to-apply latency.
    pub fn is_measured(&self, send: &Send) -> bool {
        let mut interruptions = self.iter_interruptions(send, Micros::MAX);
        send.time >= 0 && !interruptions.any(|it| send.is_affected_by(&it))
    }

    /// Returns the time from `send` until `apply_time`, less the downtime of a link that it needs.
    pub fn compute_latency(&self, send: SendIndex, apply_time: Micros) -> Micros {
        let (send, save_time) = (self.schedule.get_send(send), self.outcomes.get_save_time(send));
        count_time_between(self.list_downtime(send, save_time).into_iter(), send.time..apply_time)
    }

    /// Iterates over the times in which `send` cannot leave its sender for the recipient:
    /// partitions, and until `save_time` the sender's outages, extended by the time that its link
    /// needs for its drafts.
    pub fn iter_sender_interruptions(
        &self,
        send: &Send,
        save_time: Micros,
    ) -> impl Iterator<Item = Range<Micros>> {
        let sender = self.schedule.get_device(send.device);
        let uplink = &self.links.uplinks[send.device as usize];
        let outages = sender.iter_interruptions().map(|it| it.start..uplink.find_idle_time(it.end));
        truncate_intervals(outages, save_time)
            .chain(self.schedule.iter_separations([sender.user, self.recipient.user]))
    }

    fn iter_interruptions(
        &self,
        send: &Send,
        save_time: Micros,
    ) -> impl Iterator<Item = Range<Micros>> {
        let outages = self.recipient.iter_interruptions();
        let outages = outages.map(|it| it.start..self.downlink.find_idle_time(it.end));
        outages.chain(self.iter_sender_interruptions(send, save_time))
    }

    /// Returns the earliest time at which a relay on the recipient's side can have the message.
    fn get_arrival_time(&self, send: SendIndex) -> Micros {
        let sender = self.schedule.get_device(self.schedule.get_send(send).device);
        let separations = self.schedule.iter_separations([sender.user, self.recipient.user]);
        add_time_between(separations, self.links.get_departure_time(send), 0)
    }

    fn list_downtime(&self, send: &Send, save_time: Micros) -> Vec<Range<Micros>> {
        let sender = self.schedule.get_device(send.device);
        let sender_gaps = truncate_intervals(sender.iter_downtime(), save_time);
        let mut gaps: Vec<_> = sender_gaps.chain(self.recipient.iter_downtime()).collect();
        gaps.sort_unstable_by_key(|gap| gap.start);
        gaps
    }
}

/// Iterates over the parts of `intervals` before `end`.
fn truncate_intervals(
    intervals: impl Iterator<Item = Range<Micros>>,
    end: Micros,
) -> impl Iterator<Item = Range<Micros>> {
    intervals.map(move |it| it.start..it.end.min(end)).filter(|it| !it.is_empty())
}
