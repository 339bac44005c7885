//! Obtains the messages that a replica has announced and that the pusher has not supplied.
//!
//! Whatever is not obtained here remains in a digest delta, so subscribers compare and fetch it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::{EventId, Topic};

use super::Coordinator;
use super::in_flight::Mention;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::{MAX_REQUESTED_IDS, PeerFrame};
use crate::workers::Io;

/// A pusher is late this long after an announcement. Above the time for which it delays a write.
const PUSH_TIMEOUT: Duration = Duration::from_millis(100);
/// After this long, the next announcer is asked. A shorter wait would add copies to a congestion.
const RESEND_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_MISSING_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct MissingMessages {
    by_id: HashMap<EventId, MissingMessage>,
    /// By deadline, and then in the order of announcement, which puts parents first.
    timers: BTreeSet<(Time, u64, EventId)>,
    last_serial: u64,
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

#[derive(Default)]
struct Requests(BTreeMap<Peer, Vec<(Topic, EventId)>>);

impl Requests {
    fn send(self, io: &mut Io) {
        for (peer, events) in self.0 {
            for events in events.chunks(MAX_REQUESTED_IDS) {
                io.peers.send_frame(peer, PeerFrame::RequestResend(events.to_vec()));
            }
        }
    }
}

impl MissingMessages {
    pub fn remove_message(&mut self, id: EventId) {
        if let Some(message) = self.by_id.remove(&id) {
            self.timers.remove(&(message.deadline, message.serial, id));
        }
    }

    fn add_announcer(&mut self, id: EventId, announcer: (Peer, Topic), source: Peer, now: Time) {
        let message = self.by_id.entry(id).or_insert_with(|| {
            self.last_serial += 1;
            let (deadline, serial) = (now + PUSH_TIMEOUT, self.last_serial);
            self.timers.insert((deadline, serial, id));
            MissingMessage { announcers: Vec::new(), source, is_requested: false, deadline, serial }
        });
        if message.announcers.iter().all(|(peer, _)| *peer != announcer.0) {
            message.announcers.push(announcer);
        }
    }

    /// Requests the message `id` from its announcer at `index`.
    fn request_message(&mut self, id: EventId, index: usize, requests: &mut Requests, now: Time) {
        let Some(message) = self.by_id.get_mut(&id) else { return };
        let (peer, topic) = message.announcers.remove(index);
        requests.0.entry(peer).or_default().push((topic, id));
        self.timers.remove(&(message.deadline, message.serial, id));
        (message.source, message.is_requested, message.deadline) =
            (peer, true, now + RESEND_TIMEOUT);
        self.timers.insert((message.deadline, message.serial, id));
    }
}

impl Coordinator {
    pub fn handle_announcement(
        &mut self,
        io: &mut Io,
        peer: Peer,
        events: Vec<(Topic, EventId)>,
        now: Time,
    ) {
        let mut requests = Requests::default();
        for (topic, id) in events {
            let has_capacity = self.missing_messages.by_id.len() < MAX_MISSING_COUNT;
            let mention =
                Mention::Announcement(&|| has_capacity && !self.deliveries.is_recent(&id));
            let slot = self.get_route(&topic).find_slot(peer);
            if self.trackers.record_mention((topic, id), (peer, slot), mention, now) {
                let pusher = self.pushers.find_pusher(&topic).unwrap_or(peer);
                self.missing_messages.add_announcer(id, (peer, topic), pusher, now);
                self.request_from_pusher(io, id, &mut requests, now);
            }
        }
        requests.send(io);
    }

    pub(super) fn request_from_new_pushers(&mut self, io: &mut Io, now: Time) {
        let mut requests = Requests::default();
        for id in Vec::from_iter(self.missing_messages.timers.iter().map(|(_, _, id)| *id)) {
            self.request_from_pusher(io, id, &mut requests, now);
        }
        requests.send(io);
    }

    /// Requests the message `id` if a replica has announced it before it became the pusher.
    fn request_from_pusher(&mut self, io: &Io, id: EventId, requests: &mut Requests, now: Time) {
        let is_pusher = |(peer, topic): &(Peer, Topic)| {
            self.pushers.find_pusher(topic).is_none_or(|pusher| pusher == *peer)
        };
        if let Some(message) = self.missing_messages.by_id.get(&id)
            && (!message.is_requested || io.peers.is_suspected(&message.source.id))
            && let Some(index) = message.announcers.iter().position(is_pusher)
        {
            self.missing_messages.request_message(id, index, requests, now);
        }
    }

    /// Requests each overdue message from its next announcer, and replaces its pusher.
    pub(super) fn request_overdue_messages(&mut self, io: &mut Io, now: Time) {
        let (missing, mut requests) = (&mut self.missing_messages, Requests::default());
        let (mut late_pushers, mut late_count) = (BTreeSet::new(), 0);
        let overdue = missing.timers.iter().take_while(|(deadline, ..)| *deadline <= now);
        for id in Vec::from_iter(overdue.map(|(_, _, id)| *id)) {
            let Some(message) = missing.by_id.get(&id) else { continue };
            if !message.is_requested {
                late_pushers.insert(message.source.id);
                late_count += 1;
            }
            match message.announcers.is_empty() {
                true => missing.remove_message(id),
                false => missing.request_message(id, 0, &mut requests, now),
            }
        }
        requests.send(io);
        self.context.metrics.late_messages.inc_by(late_count);
        self.update_penalties(io, &late_pushers, now);
    }
}
