//! Announces messages to the edges that get them from another replica, and sends one on request.
//!
//! An announcement causes no write. It leaves with the link's next one, at the latest a heartbeat.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;
use foldhash::HashMap;
use hoska_wire::placement::get_partition;
use hoska_wire::{Envelope, EventId, Topic};

use crate::endpoint::{ConnectionKey, Time};
use crate::message::Peer;
use crate::partition_set::PartitionSet;
use crate::peers::Peers;
use crate::protocol::{MAX_REQUESTED_IDS, PeerFrame};

/// Longer than an edge waits for a message before its subscribers compare.
const CACHE_TTL: Duration = Duration::from_secs(3);
const MAX_CACHE_LENGTH: usize = 32 << 20;
const CACHE_ENTRY_OVERHEAD: usize = 128;

#[derive(Debug, Default)]
pub(crate) struct Announcements {
    edges: BTreeMap<ConnectionKey, Edge>,
    cache: MessageCache,
}

#[derive(Debug)]
struct Edge {
    peer: Peer,
    /// See [`PeerFrame::AnnounceOnly`].
    partitions: PartitionSet,
    unsent: Vec<(Topic, EventId)>,
}

impl Edge {
    fn flush(&mut self, peers: &mut Peers) {
        if !self.unsent.is_empty() {
            peers.send_frame(self.peer, PeerFrame::Announce(std::mem::take(&mut self.unsent)));
        }
    }
}

/// The messages that were announced last.
#[derive(Debug, Default)]
struct MessageCache {
    by_id: HashMap<EventId, Bytes>,
    expiry_times: VecDeque<(Time, EventId)>,
    length: usize,
}

impl MessageCache {
    fn insert(&mut self, envelope: &Envelope, now: Time) {
        if self.by_id.insert(envelope.id(), envelope.bytes().clone()).is_none() {
            self.expiry_times.push_back((now + CACHE_TTL, envelope.id()));
            self.length += envelope.bytes().len() + CACHE_ENTRY_OVERHEAD;
        }
        self.remove_expired(now);
    }

    fn remove_expired(&mut self, now: Time) {
        while let Some((_, id)) = self
            .expiry_times
            .pop_front_if(|(time, _)| *time <= now || self.length > MAX_CACHE_LENGTH)
        {
            self.length -= self.by_id.remove(&id).map_or(0, |it| it.len() + CACHE_ENTRY_OVERHEAD);
        }
    }
}

impl Announcements {
    /// Applies [`PeerFrame::AnnounceOnly`]. The edge may need what it has not been told of at once.
    pub fn set_partitions(&mut self, peers: &mut Peers, peer: Peer, partitions: PartitionSet) {
        let Some(connection) = peer.link else { return };
        self.flush(peers, connection);
        self.edges.insert(connection, Edge { peer, partitions, unsent: Vec::new() });
    }

    pub fn remove_edge(&mut self, peer: Peer) {
        self.edges.retain(|_, edge| edge.peer != peer);
    }

    /// Announces `messages` of one topic to those of `edges` that have asked for that, and returns
    /// the others.
    pub fn announce_messages(
        &mut self,
        peers: &mut Peers,
        edges: &[Peer],
        messages: &[Envelope],
        now: Time,
    ) -> Vec<Peer> {
        let (topic, mut other_edges) = (messages[0].topic(), Vec::new());
        for &peer in edges {
            let edge = peer.link.and_then(|connection| self.edges.get_mut(&connection));
            let Some(edge) = edge.filter(|it| it.partitions.contains(get_partition(&topic))) else {
                other_edges.push(peer);
                continue;
            };
            for message in messages {
                edge.unsent.push((topic, message.id()));
                if edge.unsent.len() == MAX_REQUESTED_IDS {
                    edge.flush(peers);
                }
            }
        }
        if other_edges.len() < edges.len() {
            messages.iter().for_each(|message| self.cache.insert(message, now));
        }
        other_edges
    }

    /// Queues the announcements for one link.
    pub fn flush(&mut self, peers: &mut Peers, connection: ConnectionKey) {
        self.edges.get_mut(&connection).into_iter().for_each(|edge| edge.flush(peers));
    }

    /// Queues the announcements for `edges`, which must precede a digest that includes their IDs.
    pub fn flush_edges(&mut self, peers: &mut Peers, edges: &[Peer]) {
        edges.iter().filter_map(|edge| edge.link).for_each(|link| self.flush(peers, link));
    }

    /// Sends those of `events` that are cached to `peer`, and returns their number.
    pub fn resend_messages(
        &self,
        peers: &mut Peers,
        peer: Peer,
        events: Vec<(Topic, EventId)>,
    ) -> usize {
        let mut count = 0;
        for (topic, id) in events.into_iter().take(MAX_REQUESTED_IDS) {
            if let Some(envelope) = self.cache.by_id.get(&id).cloned() {
                peers.send_frame(peer, PeerFrame::Resend { topic, id, envelope });
                count += 1;
            }
        }
        count
    }

    pub fn remove_expired(&mut self, now: Time) {
        self.cache.remove_expired(now);
    }
}
