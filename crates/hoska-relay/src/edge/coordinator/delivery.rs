//! Merges what the replicas push into one stream of new events for the shards.

use std::collections::BTreeSet;
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use hoska_wire::placement::Partition;
use hoska_wire::{Envelope, EventId, Topic};

use super::Coordinator;
use super::in_flight::Mention;
use crate::endpoint::Time;
use crate::event_batch::Arena;
use crate::message::{Peer, ShardInput};
use crate::rate_limit::RateLimit;
use crate::recent_map::RecentMap;
use crate::store::{FIRST_TOPIC, LAST_TOPIC, TopicCursor, to_topic_cursor};
use crate::workers::Io;

/// A later copy of an event is delivered again, and the device discards it. Longer than a link
/// can be silent.
const EVENT_TTL: Duration = Duration::from_secs(12);
/// Equal broadcasts within this time are sent once.
const BROADCAST_TTL: Duration = Duration::from_millis(500);
const TOPIC_BROADCASTS_PER_SECOND: NonZeroU32 = NonZeroU32::new(50).unwrap();

#[derive(Debug, Default)]
pub(super) struct Deliveries {
    topics: HashMap<Topic, TopicState>,
    /// The keys of `topics`, by partition.
    cursors: BTreeSet<TopicCursor>,
    recent_events: RecentMap<EventId, ()>,
    arena: Arena,
    recent_broadcasts: RecentMap<(Topic, blake3::Hash), ()>,
}

#[derive(Debug, Default)]
struct TopicState {
    /// One bit for each shard with a subscriber.
    shards: u64,
    broadcast_limit: RateLimit,
}

impl Deliveries {
    pub fn iter_topics(&self) -> impl Iterator<Item = Topic> {
        self.cursors.iter().map(|(_, topic)| *topic)
    }

    pub fn iter_partition(&self, partition: Partition) -> impl Iterator<Item = Topic> {
        let range = (partition, FIRST_TOPIC)..=(partition, LAST_TOPIC);
        self.cursors.range(range).map(|(_, topic)| *topic)
    }

    /// Returns true if `shard` is the first with a subscriber of `topic`.
    pub fn add_shard(&mut self, topic: Topic, shard: usize) -> bool {
        let state = self.topics.entry(topic).or_default();
        state.shards |= 1 << shard;
        self.cursors.insert(to_topic_cursor(topic))
    }

    /// Returns true if `shard` was the last with a subscriber of `topic`.
    pub fn remove_shard(&mut self, topic: Topic, shard: usize) -> bool {
        let Some(state) = self.topics.get_mut(&topic) else { return false };
        state.shards &= !(1 << shard);
        state.shards == 0
            && self.topics.remove(&topic).is_some()
            && self.cursors.remove(&to_topic_cursor(topic))
    }

    /// Returns true if the event `id` has been passed on.
    pub fn is_recent(&self, id: &EventId) -> bool {
        self.recent_events.get(id).is_some()
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.recent_events.remove_expired(EVENT_TTL, now);
        self.recent_broadcasts.remove_expired(BROADCAST_TTL, now);
    }

    fn get_shards(&self, topic: Topic) -> u64 {
        self.topics.get(&topic).map_or(0, |state| state.shards)
    }

    pub fn iter_shards(&self, topic: Topic) -> impl Iterator<Item = usize> + use<> {
        let shards = self.get_shards(topic);
        (0..(u64::BITS - shards.leading_zeros()) as usize)
            .filter(move |index| shards >> index & 1 == 1)
    }
}

impl Coordinator {
    pub fn handle_push(
        &mut self,
        io: &mut Io,
        peer: Peer,
        topic: Topic,
        events: Vec<(EventId, Bytes)>,
        now: Time,
    ) {
        let slot = self.get_route(&topic).find_slot(peer);
        for (id, bytes) in events {
            let is_duplicate = self.deliveries.is_recent(&id);
            let new_event =
                if is_duplicate { None } else { self.verify_push(peer, topic, id, bytes) };
            let mention = if new_event.is_some() { Mention::NewPush } else { Mention::OtherPush };
            self.trackers.record_mention((topic, id), (peer, slot), mention, now);
            if let Some(envelope) = new_event {
                self.deliver_event(io, envelope, now);
            }
        }
    }

    pub fn handle_resend(
        &mut self,
        io: &mut Io,
        peer: Peer,
        topic: Topic,
        id: EventId,
        bytes: Bytes,
        now: Time,
    ) {
        if !self.deliveries.is_recent(&id)
            && let Some(envelope) = self.verify_push(peer, topic, id, bytes)
        {
            self.trackers.edit(topic, |tracker| tracker.record_delivery(id, None, now));
            self.deliver_event(io, envelope, now);
        }
    }

    /// Returns the event if it is intact. A corrupt copy must not make later ones count as duplicates.
    fn verify_push(
        &mut self,
        peer: Peer,
        topic: Topic,
        id: EventId,
        bytes: Bytes,
    ) -> Option<Envelope> {
        let is_intact = |envelope: &Envelope| {
            (envelope.id(), envelope.topic()) == (id, topic) && envelope.is_complete()
        };
        let bytes = self.deliveries.arena.store(bytes);
        let Some(envelope) = Envelope::parse(bytes).ok().filter(is_intact) else {
            tracing::debug!(relay = %peer.id, event = %id, "discarding a corrupt push");
            return None;
        };
        (!self.context.is_omitted(&envelope)).then_some(envelope)
    }

    fn deliver_event(&mut self, io: &mut Io, envelope: Envelope, now: Time) {
        self.deliveries.recent_events.insert(envelope.id(), ());
        self.missing_messages.remove_message(envelope.id());
        let shards = self.deliveries.get_shards(envelope.topic());
        io.workers.send_event(envelope, shards, now);
    }

    pub fn fan_out_broadcast(&mut self, io: &mut Io, topic: Topic, payload: Bytes, now: Time) {
        let key = (topic, blake3::hash(&payload));
        let Deliveries { topics, recent_broadcasts, .. } = &mut self.deliveries;
        if recent_broadcasts.get(&key).is_none()
            && let Some(state) = topics.get_mut(&topic)
            && state.broadcast_limit.try_consume(TOPIC_BROADCASTS_PER_SECOND, now)
        {
            recent_broadcasts.insert(key, ());
            for shard in self.deliveries.iter_shards(topic) {
                io.workers.send_unless_stalled(
                    shard,
                    ShardInput::Broadcast { topic, payload: payload.clone() },
                );
            }
        }
    }
}
