//! Obtains the messages that a replica has announced and that the pusher has not supplied.
//!
//! Whatever is not obtained here remains in a digest delta, so subscribers compare and fetch it.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::{EventId, Topic};

use super::Merger;
use super::in_flight::Mention;
use crate::endpoint::Time;
use crate::message::{Peer, RouterInput};
use crate::protocol::{MAX_REQUESTED_IDS, PeerFrame};

/// A pusher is late this long after an announcement. Above the time for which it delays a write.
const PUSH_TIMEOUT: Duration = Duration::from_millis(100);
/// After this long, the next announcer is asked. A shorter wait would add copies to a congestion.
const RESEND_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_MISSING_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct MissingMessages {
    by_id: HashMap<EventId, MissingMessage>,
    /// Indexed by [`MissingMessage::is_requested`], so each is in the order of its deadlines. An entry
    /// is stale unless its message has that deadline.
    timers: [VecDeque<(Time, EventId)>; 2],
    last_serial: u64,
    unsent_requests: BTreeMap<Peer, Vec<(Topic, EventId)>>,
}

struct MissingMessage {
    /// The replicas that have not been asked yet, each with the topic that it has named.
    announcers: Vec<(Peer, Topic)>,
    /// The pusher or, with `is_requested`, the announcer that was asked last.
    source: Peer,
    is_requested: bool,
    deadline: Time,
    serial: u64,
}

impl MissingMessages {
    pub fn remove_message(&mut self, id: EventId) {
        self.by_id.remove(&id);
    }

    fn add_announcer(&mut self, id: EventId, announcer: (Peer, Topic), source: Peer, now: Time) {
        let message = self.by_id.entry(id).or_insert_with(|| {
            self.last_serial += 1;
            let (deadline, serial) = (now + PUSH_TIMEOUT, self.last_serial);
            self.timers[0].push_back((deadline, id));
            MissingMessage { announcers: Vec::new(), source, is_requested: false, deadline, serial }
        });
        if message.announcers.iter().all(|(peer, _)| *peer != announcer.0) {
            message.announcers.push(announcer);
        }
    }

    /// Requests the message `id` from its announcer at `index`.
    fn request_message(&mut self, id: EventId, index: usize, now: Time) {
        let Some(message) = self.by_id.get_mut(&id) else { return };
        let (peer, topic) = message.announcers.remove(index);
        self.unsent_requests.entry(peer).or_default().push((topic, id));
        (message.source, message.is_requested, message.deadline) =
            (peer, true, now + RESEND_TIMEOUT);
        self.timers[1].push_back((message.deadline, id));
    }

    /// Lists the messages of `timers` by deadline, and then in the order of announcement, which puts
    /// parents first.
    fn sort_timers(&self, timers: impl Iterator<Item = (Time, EventId)>) -> Vec<EventId> {
        let timers = timers.filter_map(|(deadline, id)| {
            let message = self.by_id.get(&id).filter(|message| message.deadline == deadline)?;
            Some((deadline, message.serial, id))
        });
        BTreeSet::from_iter(timers).into_iter().map(|(_, _, id)| id).collect()
    }

    fn take_overdue(&mut self, now: Time) -> Vec<EventId> {
        let overdue = self.timers.iter_mut().flat_map(|timers| {
            timers.drain(..timers.partition_point(|(deadline, _)| *deadline <= now))
        });
        let overdue = Vec::from_iter(overdue);
        self.sort_timers(overdue.into_iter())
    }
}

impl Merger {
    pub(super) fn handle_announcement(
        &mut self,
        replica: Peer,
        event @ (topic, id): (Topic, EventId),
        now: Time,
    ) {
        let has_capacity = self.missing_messages.by_id.len() < MAX_MISSING_COUNT;
        let mention = Mention::Announcement(&|| has_capacity && !self.deliveries.is_recent(&id));
        let slot = self.routes.find_slot(&topic, replica);
        if self.topics.record_mention(event, (replica, slot), mention, now) {
            let pusher = self.routes.get(&topic).pusher.unwrap_or(replica);
            self.missing_messages.add_announcer(id, (replica, topic), pusher, now);
            self.request_from_pusher(id, now);
        }
    }

    pub(super) fn request_from_new_pushers(&mut self, now: Time) {
        let timers = self.missing_messages.by_id.iter().map(|(id, it)| (it.deadline, *id));
        for id in self.missing_messages.sort_timers(timers) {
            self.request_from_pusher(id, now);
        }
    }

    /// Requests the message `id` if a replica has announced it before it became the pusher.
    fn request_from_pusher(&mut self, id: EventId, now: Time) {
        let is_pusher = |(peer, topic): &(Peer, Topic)| {
            self.routes.get(topic).pusher.is_none_or(|pusher| pusher == *peer)
        };
        if let Some(message) = self.missing_messages.by_id.get(&id)
            && (!message.is_requested || self.suspected_relays.contains(&message.source.id))
            && let Some(index) = message.announcers.iter().position(is_pusher)
        {
            self.missing_messages.request_message(id, index, now);
        }
    }

    /// Requests each overdue message from its next announcer, and has its pusher replaced.
    pub(super) fn request_overdue_messages(&mut self, now: Time) {
        let (missing, mut late_pushers) = (&mut self.missing_messages, BTreeSet::new());
        for id in missing.take_overdue(now) {
            let Some(message) = missing.by_id.get(&id) else { continue };
            if !message.is_requested {
                late_pushers.insert(message.source.id);
                self.context.metrics.late_messages.inc();
            }
            match message.announcers.is_empty() {
                true => missing.remove_message(id),
                false => missing.request_message(id, 0, now),
            }
        }
        if !late_pushers.is_empty() {
            self.output.send_to_router(RouterInput::LatePushers(late_pushers));
        }
    }

    pub(super) fn send_resend_requests(&mut self) {
        for (peer, events) in std::mem::take(&mut self.missing_messages.unsent_requests) {
            for events in events.chunks(MAX_REQUESTED_IDS) {
                let frame = PeerFrame::RequestResend(events.to_vec());
                self.output.send_to_router(RouterInput::Send(peer, frame));
            }
        }
    }
}
