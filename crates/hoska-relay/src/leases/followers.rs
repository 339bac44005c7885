//! Tells the edges that follow a topic of each change to its control events.

use std::collections::{BTreeMap, HashMap};

use hoska_wire::{Fingerprint, Topic};

use super::send_in_chunks;
use crate::message::{Peer, ReplicaInput};
use crate::peers::Peers;
use crate::protocol::LeaseFrame;
use crate::workers::Io;

#[derive(Default)]
pub(crate) struct Followers {
    topics: HashMap<Topic, FollowedTopic>,
}

#[derive(Default)]
struct FollowedTopic {
    edges: Vec<Peer>,
    /// `None` until the store's writer has read it.
    fingerprint: Option<Fingerprint>,
}

impl FollowedTopic {
    /// Returns true if other edges remain.
    fn remove_edge(&mut self, edge: Peer) -> bool {
        self.edges.retain(|other| *other != edge);
        !self.edges.is_empty()
    }
}

impl Followers {
    pub(super) fn add_topics(&mut self, io: &mut Io, edge: Peer, topics: Vec<Topic>) {
        let (mut new_topics, mut fingerprints) = (Vec::new(), Vec::new());
        for topic in topics {
            let followed = self.topics.entry(topic).or_insert_with(|| {
                new_topics.push(topic);
                FollowedTopic::default()
            });
            if !followed.edges.contains(&edge) {
                followed.edges.reserve_exact(1);
                followed.edges.push(edge);
            }
            fingerprints.extend(followed.fingerprint.map(|it| (topic, Some(it))));
        }
        send_in_chunks(&mut io.peers, edge, &fingerprints, LeaseFrame::Fingerprints);
        if !new_topics.is_empty() {
            io.workers.send_to_replica(ReplicaInput::ReadControlFingerprints(new_topics));
        }
    }

    pub(super) fn remove_topics(&mut self, io: &mut Io, edge: Peer, topics: Vec<Topic>) {
        for topic in &topics {
            if self.topics.get_mut(topic).is_some_and(|followed| !followed.remove_edge(edge)) {
                self.topics.remove(topic);
            }
        }
        let withdrawals = Vec::from_iter(topics.into_iter().map(|topic| (topic, None)));
        send_in_chunks(&mut io.peers, edge, &withdrawals, LeaseFrame::Fingerprints);
    }

    pub(super) fn remove_edge(&mut self, edge: Peer) {
        self.topics.retain(|_, followed| followed.remove_edge(edge));
    }

    /// Passes on what the store's writer has read.
    pub fn push_fingerprints(&mut self, peers: &mut Peers, values: Vec<(Topic, Fingerprint)>) {
        let mut changes = BTreeMap::<Peer, Vec<_>>::new();
        for (topic, fingerprint) in values {
            if let Some(followed) = self.topics.get_mut(&topic)
                && followed.fingerprint.replace(fingerprint) != Some(fingerprint)
            {
                for &edge in &followed.edges {
                    changes.entry(edge).or_default().push((topic, Some(fingerprint)));
                }
            }
        }
        for (edge, fingerprints) in changes {
            send_in_chunks(peers, edge, &fingerprints, LeaseFrame::Fingerprints);
        }
    }
}
