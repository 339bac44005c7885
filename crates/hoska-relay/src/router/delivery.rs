//! Merges what the holders push into one stream of new events for the shards.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::hash::Hash;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::placement::Partition;
use hoska_wire::{Envelope, EventId, Topic};

use super::Router;
use crate::endpoint::Time;
use crate::message::{Client, Peer, ShardInput};
use crate::protocol::PeerFrame;
use crate::rate_limit::RateLimit;
use crate::store::{FIRST_TOPIC, LAST_TOPIC, TopicCursor, to_cursor};

/// A later copy of an event is delivered again, and the device discards it. Longer than a link
/// can be silent.
const EVENT_MEMORY: Duration = Duration::from_secs(12);
/// A comparer must outlast the memory of every event that arrived before it.
const COMPARER_MEMORY: Duration = Duration::from_secs(2 * EVENT_MEMORY.as_secs() + 1);
/// Equal broadcasts within this time are sent once.
const BROADCAST_MEMORY: Duration = Duration::from_millis(500);
const MAX_REMEMBERED_COUNT: usize = 200_000;
const TOPIC_BROADCASTS_PER_SECOND: NonZeroU32 = NonZeroU32::new(50).unwrap();
/// How often subscribers are told to compare while the edge reaches no home of their topic. They
/// then notice the incomplete answers, and can use another edge.
const ISOLATION_RESYNC_INTERVAL: Duration = Duration::from_secs(5);
const MAX_COMPARERS: usize = 4096;

#[derive(Debug, Default)]
pub(super) struct Deliveries {
    topics: BTreeMap<TopicCursor, TopicState>,
    /// The number of distinct events so far.
    sequence: u64,
    /// The value of `sequence` after the first copy of each event.
    recent_events: RecentMap<EventId, u64>,
    recent_broadcasts: RecentMap<(Topic, blake3::Hash), ()>,
    /// When the oldest comparer of a topic expires, once for each comparer.
    comparer_expiries: VecDeque<(Time, Topic)>,
    next_isolation_resync: Time,
}

#[derive(Debug, Default)]
struct TopicState {
    /// One bit for each shard with a subscriber.
    shards: u64,
    comparers: VecDeque<Comparer>,
    broadcast_limit: RateLimit,
}

/// A device that has recently compared with `holder`.
///
/// An event that was delivered before the device subscribed, but had not reached `holder` yet, is
/// neither in the device's live stream nor in its answer. The holder pushes it later, as
/// what would otherwise be a duplicate.
#[derive(Debug)]
struct Comparer {
    client: Client,
    holder: Peer,
    sequence: u64,
    expires_at: Time,
}

/// A map that forgets each entry after one to two periods.
#[derive(Debug)]
struct RecentMap<K, V> {
    current: HashMap<K, V>,
    previous: HashMap<K, V>,
    rotated_at: Time,
}

impl<K, V> Default for RecentMap<K, V> {
    fn default() -> Self {
        Self { current: HashMap::new(), previous: HashMap::new(), rotated_at: Time::ZERO }
    }
}

impl<K: Eq + Hash, V> RecentMap<K, V> {
    fn get(&self, key: &K) -> Option<&V> {
        self.current.get(key).or_else(|| self.previous.get(key))
    }

    fn expire(&mut self, period: Duration, now: Time) {
        if now >= self.rotated_at + period || self.current.len() >= MAX_REMEMBERED_COUNT {
            std::mem::swap(&mut self.current, &mut self.previous);
            self.current.clear();
            self.rotated_at = now;
        }
    }
}

impl Deliveries {
    pub fn iter_topics(&self) -> impl Iterator<Item = Topic> {
        self.topics.keys().map(|(_, topic)| *topic)
    }

    pub fn has_topic(&self, topic: Topic) -> bool {
        self.topics.contains_key(&to_cursor(topic))
    }

    pub fn iter_partition(&self, partition: Partition) -> impl Iterator<Item = Topic> {
        let range = (partition, FIRST_TOPIC)..=(partition, LAST_TOPIC);
        self.topics.range(range).map(|((_, topic), _)| *topic)
    }

    pub fn add_comparer(&mut self, topic: Topic, client: Client, holder: Peer, now: Time) {
        let Some(state) = self.topics.get_mut(&to_cursor(topic)) else { return };
        if state.comparers.len() >= MAX_COMPARERS {
            state.comparers.pop_front();
        }
        let expires_at = now + COMPARER_MEMORY;
        state.comparers.push_back(Comparer { client, holder, sequence: self.sequence, expires_at });
        self.comparer_expiries.push_back((expires_at, topic));
    }

    /// Returns the devices that compared with `holder`, among the last comparers that are `is_recent`.
    fn find_comparers(
        &self,
        topic: Topic,
        holder: Peer,
        is_recent: impl Fn(&Comparer) -> bool,
    ) -> Vec<Client> {
        let Some(state) = self.topics.get(&to_cursor(topic)) else { return Vec::new() };
        let later = state.comparers.iter().rev().take_while(|entry| is_recent(entry));
        let mut clients: Vec<Client> =
            later.filter(|entry| entry.holder == holder).map(|entry| entry.client).collect();
        clients.sort_unstable();
        clients.dedup();
        clients
    }

    fn iter_shards(&self, topic: Topic) -> impl Iterator<Item = usize> + use<> {
        let shards = self.topics.get(&to_cursor(topic)).map_or(0, |state| state.shards);
        (0..(u64::BITS - shards.leading_zeros()) as usize)
            .filter(move |index| shards >> index & 1 == 1)
    }
}

impl Router {
    pub(super) fn subscribe_shard(&mut self, shard: usize, mut topics: Vec<Topic>) {
        topics.retain(|topic| {
            let state = self.deliveries.topics.entry(to_cursor(*topic)).or_default();
            let is_first = state.shards == 0;
            state.shards |= 1 << shard;
            is_first
        });
        self.send_to_holders(&topics, PeerFrame::Subscribe);
    }

    pub(super) fn unsubscribe_shard(&mut self, shard: usize, mut topics: Vec<Topic>) {
        topics.retain(|topic| {
            let cursor = to_cursor(*topic);
            let Some(state) = self.deliveries.topics.get_mut(&cursor) else { return false };
            state.shards &= !(1 << shard);
            state.shards == 0 && self.deliveries.topics.remove(&cursor).is_some()
        });
        topics.iter().for_each(|topic| self.under_replication.remove_topic(*topic));
        self.send_to_holders(&topics, PeerFrame::Unsubscribe);
    }

    pub(super) fn handle_push(
        &mut self,
        peer: Peer,
        topic: Topic,
        events: Vec<(EventId, Bytes)>,
        now: Time,
    ) {
        self.record_push(peer.id, topic, events.iter().map(|(id, _)| *id));
        for (id, bytes) in events {
            let first_sequence = self.deliveries.recent_events.get(&id);
            let comparers = first_sequence.map(|sequence| {
                self.deliveries.find_comparers(topic, peer, |it| it.sequence >= *sequence)
            });
            if comparers.as_ref().is_some_and(Vec::is_empty) {
                continue;
            }
            // A corrupt copy must not make the valid ones look like duplicates.
            let is_intact = |envelope: &Envelope| {
                (envelope.id(), envelope.topic()) == (id, topic) && envelope.is_complete()
            };
            let Some(envelope) = Envelope::parse(bytes).ok().filter(is_intact).map(Arc::new) else {
                tracing::debug!(relay = %peer.id, event = %id, "discarding a corrupt push");
                continue;
            };
            if self.context.is_omitted(&envelope) {
                continue;
            }
            if let Some(comparers) = comparers {
                for Client { shard, connection } in comparers {
                    self.send_live(shard, ShardInput::Redeliver(connection, envelope.clone()));
                }
                continue;
            }
            self.deliveries.sequence += 1;
            self.deliveries.recent_events.current.insert(id, self.deliveries.sequence);
            for shard in self.deliveries.iter_shards(topic) {
                self.send_live(
                    shard,
                    ShardInput::Deliver { envelope: envelope.clone(), arrived_at: now },
                );
            }
        }
    }

    pub(super) fn fan_out_broadcast(&mut self, topic: Topic, payload: Bytes, now: Time) {
        let key = (topic, blake3::hash(&payload));
        let Deliveries { topics, recent_broadcasts, .. } = &mut self.deliveries;
        if recent_broadcasts.get(&key).is_none()
            && let Some(state) = topics.get_mut(&to_cursor(topic))
            && state.broadcast_limit.try_consume(TOPIC_BROADCASTS_PER_SECOND, now)
        {
            recent_broadcasts.current.insert(key, ());
            for shard in self.deliveries.iter_shards(topic) {
                self.send_live(shard, ShardInput::Broadcast { topic, payload: payload.clone() });
            }
        }
    }

    /// Drops `input` if the shard is stalled. Its subscribers resync when it recovers.
    fn send_live(&mut self, shard: usize, input: ShardInput) {
        if !self.probes.is_shard_stalled(shard) {
            self.send_to_shard(shard, input);
        }
    }

    pub(super) fn resync_topics(&mut self, topics: impl IntoIterator<Item = Topic>) {
        let mut topics_by_shard = BTreeMap::<usize, Vec<Topic>>::new();
        for topic in topics {
            for shard in self.deliveries.iter_shards(topic) {
                topics_by_shard.entry(shard).or_default().push(topic);
            }
        }
        for (shard, topics) in topics_by_shard {
            self.send_live(shard, ShardInput::Resync(topics));
        }
    }

    /// Resyncs the devices that compared with `holder` within `max_age`, and still relied on its pushes.
    pub(super) fn resync_comparers(
        &mut self,
        topics: &[Topic],
        holder: Peer,
        max_age: Duration,
        now: Time,
    ) {
        let min_expiry = now + COMPARER_MEMORY.saturating_sub(max_age);
        for &topic in topics {
            let is_recent = |entry: &Comparer| entry.expires_at >= min_expiry;
            for Client { shard, connection } in
                self.deliveries.find_comparers(topic, holder, is_recent)
            {
                self.send_live(shard, ShardInput::ResyncConnection(connection, topic));
            }
        }
    }

    pub(super) fn expire_deliveries(&mut self, now: Time) {
        self.deliveries.recent_events.expire(EVENT_MEMORY, now);
        self.deliveries.recent_broadcasts.expire(BROADCAST_MEMORY, now);
        while let Some((_, topic)) =
            self.deliveries.comparer_expiries.pop_front_if(|entry| entry.0 <= now)
        {
            let Some(state) = self.deliveries.topics.get_mut(&to_cursor(topic)) else { continue };
            state.comparers.pop_front_if(|entry| entry.expires_at <= now);
            if state.comparers.is_empty() {
                state.comparers.shrink_to_fit();
            }
        }
        if now >= self.deliveries.next_isolation_resync {
            self.deliveries.next_isolation_resync = now + ISOLATION_RESYNC_INTERVAL;
            let is_isolated = |topic: &Topic| !self.get_route(topic).reaches_home();
            self.resync_topics(
                self.deliveries.iter_topics().filter(is_isolated).collect::<Vec<_>>(),
            );
        }
    }
}
