//! Passes on the first intact copy of each event and broadcast.

use std::time::Duration;

use bytes::Bytes;
use hoska_wire::{Envelope, EventId, Topic};

use super::Merger;
use super::in_flight::Mention;
use crate::endpoint::Time;
use crate::message::{Peer, ShardInput};
use crate::recent_map::RecentMap;

/// A later copy of an event is delivered again, and the device discards it. Longer than a link
/// can be silent.
const EVENT_TTL: Duration = Duration::from_secs(12);
/// Equal broadcasts within this time are sent once.
const BROADCAST_TTL: Duration = Duration::from_millis(500);

#[derive(Debug, Default)]
pub(super) struct Deliveries {
    recent_events: RecentMap<EventId, ()>,
    recent_broadcasts: RecentMap<(Topic, blake3::Hash), ()>,
}

impl Deliveries {
    /// Returns true if the event `id` has been passed on.
    pub fn is_recent(&self, id: &EventId) -> bool {
        self.recent_events.get(id).is_some()
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.recent_events.remove_expired(EVENT_TTL, now);
        self.recent_broadcasts.remove_expired(BROADCAST_TTL, now);
    }
}

impl Merger {
    pub(super) fn handle_push(
        &mut self,
        replica: Peer,
        event @ (topic, _): (Topic, EventId),
        bytes: Bytes,
        now: Time,
    ) {
        let is_new = self.deliver_if_new(replica, event, bytes, now);
        let mention = if is_new { Mention::NewPush } else { Mention::OtherPush };
        let slot = self.routes.find_slot(&topic, replica);
        self.topics.record_mention(event, (replica, slot), mention, now);
    }

    pub(super) fn handle_resend(
        &mut self,
        replica: Peer,
        event @ (topic, id): (Topic, EventId),
        bytes: Bytes,
        now: Time,
    ) {
        if self.deliver_if_new(replica, event, bytes, now) {
            self.topics.edit(topic, |tracker| tracker.record_delivery(id, None, now));
        }
    }

    /// Returns true if the event is new and intact. A corrupt copy must not make later ones count as
    /// duplicates.
    fn deliver_if_new(
        &mut self,
        replica: Peer,
        (topic, id): (Topic, EventId),
        bytes: Bytes,
        now: Time,
    ) -> bool {
        if self.deliveries.is_recent(&id) {
            return false;
        }
        let is_intact = |envelope: &Envelope| {
            (envelope.id(), envelope.topic()) == (id, topic) && envelope.is_complete()
        };
        let Some(envelope) = Envelope::parse(bytes).ok().filter(is_intact) else {
            tracing::debug!(relay = %replica.id, event = %id, "discarding a corrupt push");
            return false;
        };
        if self.context.is_omitted(&envelope) {
            return false;
        }
        self.deliveries.recent_events.insert(id, ());
        self.missing_messages.remove_message(id);
        self.output.send_event(envelope, self.topics.get_shards(topic), now);
        true
    }

    pub(super) fn fan_out_broadcast(&mut self, topic: Topic, payload: Bytes, now: Time) {
        let key = (topic, blake3::hash(&payload));
        let recent_broadcasts = &mut self.deliveries.recent_broadcasts;
        if recent_broadcasts.get(&key).is_none() && self.topics.try_admit_broadcast(topic, now) {
            recent_broadcasts.insert(key, ());
            let build_input = || ShardInput::Broadcast { topic, payload: payload.clone() };
            self.output.send_unless_stalled(self.topics.get_shards(topic), build_input);
        }
    }
}
