//! Pushes new events and digests to the edges that have subscribed to their topics.
//!
//! The subscriptions are here and not with the store. A query is handed to a reader after the
//! subscription that precedes it, so an event is either committed before the read, or pushed or
//! announced.

use std::collections::BTreeMap;

use foldhash::HashMap;
use hoska_wire::query::MAX_PAGE_BYTES;
use hoska_wire::{Class, Digest, Envelope, EventId, Topic};
use prometheus_client::metrics::counter::Counter;

use super::announcements::Announcements;
use crate::endpoint::Time;
use crate::message::{Peer, ReplicaInput};
use crate::metrics::Metrics;
use crate::peers::Peers;
use crate::protocol::PeerFrame;
use crate::workers::Io;

#[derive(Debug)]
pub(crate) struct Subscriptions {
    topics: HashMap<Topic, ServedTopic>,
    pub announcements: Announcements,
    pushed_events: Counter,
}

#[derive(Debug, Default)]
struct ServedTopic {
    edges: Vec<Peer>,
    /// `None` until the replica has read it.
    digest: Option<Digest>,
    /// What commits have changed, apart from their pushes, since the edges were last told.
    unreported: Digest,
}

impl Subscriptions {
    pub fn new(metrics: &Metrics) -> Self {
        let (topics, announcements) = Default::default();
        Self { topics, announcements, pushed_events: metrics.pushed_events.clone() }
    }

    pub fn unsubscribe(&mut self, edge: Peer, topics: Vec<Topic>) {
        for topic in topics {
            if self.topics.get_mut(&topic).is_some_and(|it| !remove_edge(&mut it.edges, edge)) {
                self.topics.remove(&topic);
            }
        }
    }

    pub fn remove_edge(&mut self, edge: Peer) {
        self.topics.retain(|_, served| remove_edge(&mut served.edges, edge));
        self.announcements.remove_edge(edge);
    }

    pub fn subscribe(&mut self, io: &mut Io, edge: Peer, topics: Vec<Topic>) {
        let mut new_topics = Vec::new();
        for topic in topics {
            let served = self.topics.entry(topic).or_insert_with(|| {
                new_topics.push(topic);
                ServedTopic::default()
            });
            if !served.edges.contains(&edge) {
                served.edges.reserve_exact(1);
                served.edges.push(edge);
            }
            if let Some(digest) = served.digest {
                self.announcements.flush_edges(&mut io.peers, &[edge]);
                io.peers.send_frame(edge, PeerFrame::Digest { topic, digest });
            }
        }
        if !new_topics.is_empty() {
            io.workers.send_to_replica(ReplicaInput::ReadDigests(new_topics));
        }
    }

    pub fn push_digest(&mut self, peers: &mut Peers, topic: Topic, digest: Digest) {
        let Some(served) = self.topics.get_mut(&topic) else { return };
        self.announcements.flush_edges(peers, &served.edges);
        let (unreported, mut initial) = (std::mem::take(&mut served.unreported), digest);
        // A device may have compared before this change, so the edges must see it as one.
        if served.digest.replace(digest).is_none() && unreported != Digest::default() {
            initial -= unreported;
            self.send_to_subscribers(peers, &topic, PeerFrame::Digest { topic, digest: initial });
        }
        self.send_to_subscribers(peers, &topic, PeerFrame::Digest { topic, digest });
    }

    /// Pushes the events of a commit, and the digests that do not follow from them.
    pub fn push_commit(
        &mut self,
        peers: &mut Peers,
        pushes: &[Envelope],
        mut changes: BTreeMap<Topic, Digest>,
        now: Time,
    ) {
        self.push_events(peers, pushes, now);
        for envelope in pushes {
            changes.entry(envelope.topic()).or_default();
            if let Some(served) = self.topics.get_mut(&envelope.topic()) {
                served.unreported -= envelope.id();
            }
        }
        for (topic, change) in changes {
            let Some(served) = self.topics.get_mut(&topic) else { continue };
            served.unreported += change;
            served.digest.iter_mut().for_each(|digest| *digest += change);
            if let Some(digest) = served.digest.filter(|_| served.unreported != Digest::default()) {
                self.push_digest(peers, topic, digest);
            }
        }
    }

    pub fn send_to_subscribers(&self, peers: &mut Peers, topic: &Topic, frame: PeerFrame) {
        if let Some(served) = self.topics.get(topic) {
            peers.send_to_all(served.edges.iter().copied(), frame);
        }
    }

    pub fn resend_messages(&self, peers: &mut Peers, edge: Peer, events: Vec<(Topic, EventId)>) {
        self.pushed_events.inc_by(self.announcements.resend_messages(peers, edge, events) as u64);
    }

    /// Only runs of ordinary messages are announced. No other event waits for the detection of a late
    /// pusher, or passes the messages before it in its commit.
    fn push_events(&mut self, peers: &mut Peers, envelopes: &[Envelope], now: Time) {
        for run in envelopes.chunk_by(|left, right| left.topic() == right.topic()) {
            let topic = run[0].topic();
            let Some(ServedTopic { edges, .. }) = self.topics.get(&topic) else { continue };
            let edges = match run.iter().all(|event| event.header().class == Class::Message) {
                true => self.announcements.announce_messages(peers, edges, run, now),
                false => edges.clone(),
            };
            let remote_count = edges.iter().filter(|edge| edge.link.is_some()).count();
            self.pushed_events.inc_by((remote_count * run.len()) as u64);
            let (mut events, mut length) = (Vec::new(), 0);
            for (index, envelope) in run.iter().enumerate() {
                events.push((envelope.id(), envelope.bytes().clone()));
                length += envelope.bytes().len();
                if length >= MAX_PAGE_BYTES as usize || index + 1 == run.len() {
                    let events = std::mem::take(&mut events);
                    peers.send_to_all(edges.iter().copied(), PeerFrame::Push { topic, events });
                    length = 0;
                }
            }
        }
    }
}

/// Returns true if other edges remain.
fn remove_edge(edges: &mut Vec<Peer>, edge: Peer) -> bool {
    edges.retain(|other| *other != edge);
    !edges.is_empty()
}
