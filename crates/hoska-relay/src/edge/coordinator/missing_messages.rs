//! Obtains the messages that a replica has announced and that the pusher has not supplied.
//!
//! Whatever is not obtained here remains in a digest delta, so subscribers compare and fetch it.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Duration;

use hoska_wire::{EventId, RelayId, Topic};

use super::Coordinator;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::{MAX_REQUESTED_IDS, PeerFrame};
use crate::workers::Io;

/// After this long, the next announcer is asked. Above the time for which a push waits for a write.
const RESEND_TIMEOUT: Duration = Duration::from_millis(100);
const MAX_TIMER_COUNT: usize = 1 << 16;

#[derive(Default)]
pub(super) struct MissingMessages {
    by_id: HashMap<EventId, MissingMessage>,
    /// In the order of their deadlines. One that is not the deadline of its message has no effect.
    timers: VecDeque<(Time, EventId)>,
}

struct MissingMessage {
    /// The replicas that have not been asked yet, each with the topic that it has named.
    announcers: Vec<(Peer, Topic)>,
    /// The pusher that is late at the deadline. `None` once an announcer has been asked.
    pusher: Option<RelayId>,
    deadline: Time,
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
    pub fn remove_message(&mut self, id: &EventId) {
        self.by_id.remove(id);
    }

    fn add_announcer(&mut self, id: EventId, announcer: (Peer, Topic), pusher: RelayId, now: Time) {
        let message = self.by_id.entry(id).or_insert_with(|| {
            let deadline = now + RESEND_TIMEOUT;
            self.timers.push_back((deadline, id));
            MissingMessage { announcers: Vec::new(), pusher: Some(pusher), deadline }
        });
        if message.announcers.iter().all(|(peer, _)| *peer != announcer.0) {
            message.announcers.push(announcer);
        }
    }

    /// Requests the message `id` from the first announcer that `is_selected`, if there is one.
    fn request_message(
        &mut self,
        id: EventId,
        is_selected: impl Fn(Peer, &Topic) -> bool,
        requests: &mut Requests,
        now: Time,
    ) -> Option<()> {
        let message = self.by_id.get_mut(&id)?;
        let index =
            message.announcers.iter().position(|(peer, topic)| is_selected(*peer, topic))?;
        let (peer, topic) = message.announcers.remove(index);
        requests.0.entry(peer).or_default().push((topic, id));
        (message.pusher, message.deadline) = (None, now + RESEND_TIMEOUT);
        self.timers.push_back((message.deadline, id));
        Some(())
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
        let (missing, mut requests) = (&mut self.missing_messages, Requests::default());
        for (topic, id) in events {
            let is_awaited =
                || !self.deliveries.is_recent(&id) && missing.timers.len() < MAX_TIMER_COUNT;
            let mut is_missing = false;
            self.trackers.edit(topic, |tracker| {
                is_missing = tracker.record_stored(peer, id, is_awaited, now);
            });
            if is_missing {
                let pusher = self.pushers.find_pusher(&topic).unwrap_or(peer);
                missing.add_announcer(id, (peer, topic), pusher.id, now);
                if pusher == peer {
                    // It has stored the message before it became the pusher.
                    missing.request_message(id, |other, _| other == peer, &mut requests, now);
                }
            }
        }
        requests.send(io);
    }

    /// Requests the missing messages that a replica has announced before it became their pusher.
    pub(super) fn request_from_new_pushers(&mut self, io: &mut Io, now: Time) {
        let (missing, mut requests) = (&mut self.missing_messages, Requests::default());
        let is_pusher =
            |peer, topic: &Topic| self.pushers.find_pusher(topic).is_none_or(|it| it == peer);
        for id in Vec::from_iter(missing.timers.iter().map(|(_, id)| *id)) {
            missing.request_message(id, is_pusher, &mut requests, now);
        }
        requests.send(io);
    }

    /// Requests each overdue message from its next announcer, and replaces its pusher.
    pub(super) fn request_overdue_messages(&mut self, io: &mut Io, now: Time) {
        let (missing, mut requests) = (&mut self.missing_messages, Requests::default());
        let mut late_pushers = Vec::new();
        while let Some((deadline, id)) = missing.timers.pop_front_if(|(time, _)| *time <= now) {
            let Some(message) = missing.by_id.get(&id).filter(|it| it.deadline == deadline) else {
                continue;
            };
            late_pushers.extend(message.pusher);
            if missing.request_message(id, |_, _| true, &mut requests, now).is_none() {
                missing.by_id.remove(&id);
            }
        }
        requests.send(io);
        self.context.metrics.late_messages.inc_by(late_pushers.len() as u64);
        self.update_penalties(io, &late_pushers, now);
    }
}
