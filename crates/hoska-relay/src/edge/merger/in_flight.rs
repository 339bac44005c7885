//! Follows an event from its first mention until it is passed on and every replica has named it.
//!
//! Such an event changes no digest delta, so its [`DigestTracker`] needs only the sum of the IDs. A
//! tracker is in no cache, and an edge would otherwise visit it for each replica. Whatever else happens
//! to a topic first [replays](InFlightEvents::replay) its events, as if the tracker had seen them all along.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::{Digest, EventId, Topic};

use super::digest_tracker::DigestTracker;
use crate::endpoint::Time;

/// Above the interval of heartbeats, which carry announcements, and below every timeout of a tracker.
const MAX_AGE: Duration = Duration::from_secs(1);
const MAX_EVENT_COUNT: usize = 1 << 17;

/// How a replica has named an event.
#[derive(Clone, Copy)]
pub(super) enum Mention<'a> {
    /// The edge has passed this copy on.
    NewPush,
    /// A duplicate or a corrupt copy.
    OtherPush,
    /// With whether the edge expects to pass the event on soon, unless it has done so.
    Announcement(&'a dyn Fn() -> bool),
}

/// The index of a replica in its route, and so in the trackers of that route.
#[derive(Clone, Copy)]
pub(super) struct Slot {
    pub index: u8,
    /// At most 8.
    pub replica_count: u8,
}

#[derive(Debug, Default)]
pub(super) struct InFlightEvents {
    /// In the order of their serial numbers. A finished event stays until it is the first.
    events: VecDeque<Event>,
    /// The serial number before that of the first event.
    base_serial: u64,
    /// Those of the unfinished events.
    serials: HashMap<EventId, u64>,
}

#[derive(Debug)]
struct Event {
    /// One bit for each replica that has not named it.
    awaited_replicas: u8,
    /// The index of the replica whose copy was passed on.
    pusher: Option<u8>,
    is_finished: bool,
    topic: Topic,
    id: EventId,
    time: Time,
    /// That of the topic's previous event.
    previous_serial: u64,
}

/// What the tracker of one topic has not been told.
#[derive(Debug, Default)]
pub(super) struct Untracked {
    /// The events that were passed on.
    stream: Digest,
    last_serial: u64,
}

impl InFlightEvents {
    /// Applies a mention that needs no state of the topic, and returns whether the event is still to be
    /// passed on. Otherwise it returns `None` and changes nothing.
    pub fn record_copy(
        &mut self,
        (topic, id): (Topic, EventId),
        slot: Slot,
        mention: Mention<'_>,
    ) -> Option<bool> {
        let event = self.find_awaited(topic, id, slot)?;
        let is_missing = event.pusher.is_none();
        match mention {
            Mention::OtherPush | Mention::Announcement(_) if !is_missing => {}
            Mention::Announcement(is_awaited) if is_awaited() => {}
            _ => return None,
        }
        event.awaited_replicas &= !(1 << slot.index);
        if event.awaited_replicas == 0 && !is_missing {
            event.is_finished = true;
            self.serials.remove(&id);
        }
        Some(is_missing)
    }

    /// Like [`Self::record_copy`] for the first announcement and for the copy that is passed on. The
    /// topic's tracker must be balanced.
    pub fn record_first(
        &mut self,
        untracked: &mut Untracked,
        (topic, id): (Topic, EventId),
        slot: Slot,
        mention: Mention<'_>,
        now: Time,
    ) -> Option<bool> {
        if !self.serials.contains_key(&id) {
            let is_new = match mention {
                Mention::NewPush => true,
                Mention::OtherPush => false,
                Mention::Announcement(is_awaited) => is_awaited(),
            };
            if !is_new || self.events.len() >= MAX_EVENT_COUNT {
                return None;
            }
            let serial = self.base_serial + self.events.len() as u64 + 1;
            self.serials.insert(id, serial);
            self.events.push_back(Event {
                awaited_replicas: u8::MAX >> (u8::BITS as u8 - slot.replica_count),
                pusher: None,
                is_finished: false,
                topic,
                id,
                time: now,
                previous_serial: std::mem::replace(&mut untracked.last_serial, serial),
            });
        }
        let Mention::NewPush = mention else { return self.record_copy((topic, id), slot, mention) };
        let event = self.find_awaited(topic, id, slot).filter(|event| event.pusher.is_none())?;
        event.pusher = Some(slot.index);
        untracked.stream += id;
        self.record_copy((topic, id), slot, Mention::OtherPush)
    }

    /// Returns the event if the replica at `slot` has not named it yet.
    fn find_awaited(&mut self, topic: Topic, id: EventId, slot: Slot) -> Option<&mut Event> {
        let event = self.find_event(*self.serials.get(&id)?)?;
        (event.topic == topic && event.awaited_replicas >> slot.index & 1 == 1).then_some(event)
    }

    fn find_event(&mut self, serial: u64) -> Option<&mut Event> {
        self.events.get_mut(serial.checked_sub(self.base_serial + 1)? as usize)
    }

    /// Tells `tracker` everything, and forgets the events of its topic.
    pub fn replay(&mut self, untracked: &mut Untracked, tracker: &mut DigestTracker) {
        let Untracked { mut stream, last_serial: mut serial } = std::mem::take(untracked);
        let mut unfinished = Vec::new();
        while let Some(event) = self.find_event(serial) {
            serial = event.previous_serial;
            if !std::mem::replace(&mut event.is_finished, true) {
                unfinished.push((event.id, event.awaited_replicas, event.pusher, event.time));
            }
        }
        for (id, awaited_replicas, pusher, time) in unfinished.into_iter().rev() {
            self.serials.remove(&id);
            let mut pushing_replica = None;
            for (index, replica) in (0..).zip(tracker.list_replicas()) {
                if pusher == Some(index) {
                    pushing_replica = Some(replica);
                } else if awaited_replicas >> index & 1 == 0 {
                    tracker.record_stored(replica, id, || true, time);
                }
            }
            if pushing_replica.is_some() {
                stream -= id;
                tracker.record_delivery(id, pushing_replica, time);
            }
        }
        tracker.record_finished(stream);
    }

    /// Returns the topic of the oldest unfinished event if that must be replayed.
    pub fn find_overdue_topic(&mut self, now: Time) -> Option<Topic> {
        while self.events.pop_front_if(|event| event.is_finished).is_some() {
            self.base_serial += 1;
        }
        self.events.front().filter(|event| now >= event.time + MAX_AGE).map(|event| event.topic)
    }
}
