//! Supplies the shards with what their [leases](hoska_wire::lease) state.
//!
//! An edge follows the fingerprint of each topic's control events at every replica of its set. A
//! periodic [`LeaseWatermark`] on each link says that all changes so far have been sent, so an idle
//! topic costs nothing.
//!
//! Whoever stops following a topic withdraws its fingerprint. One that is still in transit could
//! otherwise meet a new subscription, and a watermark that no longer covers it.

mod agreements;
mod followers;
mod watermarks;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::placement::get_partition;
use hoska_wire::{Fingerprint, Topic};

use self::agreements::Agreements;
use self::followers::Followers;
use self::watermarks::Watermarks;
use crate::endpoint::Time;
use crate::message::{LeaseBasis, Peer, ShardInput};
use crate::partition_set::PartitionSet;
use crate::peers::{PeerEvent, Peers};
use crate::protocol::{LeaseFrame, PeerFrame};
use crate::topology::Topology;
use crate::workers::Io;

const MAX_TOPICS_PER_FRAME: usize = 8192;
/// The shards are not woken for a smaller change of the time.
const MIN_BASIS_STEP: Duration = Duration::from_millis(100);

pub(crate) struct Leases {
    /// The replica's side.
    pub followers: Followers,
    /// The edge's side.
    agreements: Agreements,
    watermarks: Watermarks,
    /// That of the current fingerprints.
    basis: LeaseBasis,
    /// The last one that all shards were sent.
    common_basis: LeaseBasis,
}

impl Leases {
    pub fn new(topology: Arc<Topology>) -> Self {
        Self {
            followers: Followers::default(),
            agreements: Agreements::new(topology),
            watermarks: Watermarks::default(),
            basis: LeaseBasis::default(),
            common_basis: LeaseBasis::default(),
        }
    }

    pub fn subscribe_shard(&mut self, io: &mut Io, shard: usize, topics: &[Topic]) {
        let (mut new_topics, mut fingerprints) = (Vec::new(), Vec::new());
        for &topic in topics {
            new_topics.extend(self.agreements.add_shard(topic, shard).then_some(topic));
            fingerprints
                .extend(self.agreements.find_fingerprint(topic).map(|it| (topic, Some(it))));
        }
        send_to_replicas(&mut io.peers, &new_topics, LeaseFrame::Follow);
        if !fingerprints.is_empty() {
            self.send_to_shard(io, shard, fingerprints);
        }
    }

    pub fn unsubscribe_shard(&mut self, io: &mut Io, shard: usize, topics: &[Topic]) {
        let mut unused_topics = topics.to_vec();
        unused_topics.retain(|topic| self.agreements.remove_shard(*topic, shard));
        send_to_replicas(&mut io.peers, &unused_topics, LeaseFrame::Unfollow);
        self.send_to_shard(io, shard, topics.iter().map(|topic| (*topic, None)).collect());
    }

    pub fn handle_peer_event(&mut self, peers: &mut Peers, event: &PeerEvent) {
        match *event {
            PeerEvent::LinkUp(peer) => {
                let topics = self.agreements.list_topics(self.agreements.get_partitions(&peer.id));
                send_in_chunks(peers, peer, &topics, LeaseFrame::Follow);
            }
            PeerEvent::LinkDown(peer) => {
                self.followers.remove_edge(peer);
                self.agreements.remove_replica(&peer.id);
                self.watermarks.remove_peer(peer);
            }
            PeerEvent::Topology(ref topology) => self.set_topology(peers, topology.clone()),
            _ => {}
        }
    }

    /// Follows each topic at the replicas that it has gained, and no longer at the others.
    fn set_topology(&mut self, peers: &mut Peers, topology: Arc<Topology>) {
        let all_peers = Vec::from_iter(peers.iter_linked().chain([peers.get_local_peer()]));
        for peer in all_peers {
            let (old, new) =
                (self.agreements.get_partitions(&peer.id), topology.get_roles(&peer.id).replica);
            let [gained, lost] = [new - old, old - new].map(|it| self.agreements.list_topics(it));
            send_in_chunks(peers, peer, &gained, LeaseFrame::Follow);
            send_in_chunks(peers, peer, &lost, LeaseFrame::Unfollow);
        }
        self.agreements.set_topology(topology);
    }

    pub fn handle_frame(&mut self, io: &mut Io, peer: Peer, frame: LeaseFrame, now: Time) {
        match frame {
            LeaseFrame::Follow(topics) => self.followers.add_topics(io, peer, topics),
            LeaseFrame::Unfollow(topics) => self.followers.remove_topics(io, peer, topics),
            LeaseFrame::Fingerprints(fingerprints) => {
                self.agreements.record_fingerprints(&peer.id, fingerprints)
            }
            LeaseFrame::Watermark(watermark) => self.watermarks.record(peer, watermark, now),
        }
    }

    /// Sends the due watermarks, and passes the changes on to the shards. Call it once per tick.
    /// `counting` has the partitions in which this replica counts toward quorums.
    pub fn advance(&mut self, io: &mut Io, counting: PartitionSet, now: Time) {
        let (voters, time) = self.watermarks.advance(&mut io.peers, counting, now);
        self.agreements.set_voters(voters);
        let mut changes = BTreeMap::<usize, Vec<(Topic, Option<Fingerprint>)>>::new();
        self.agreements.update_fingerprints(|shard, change| {
            changes.entry(shard).or_default().push(change);
        });
        self.basis = LeaseBasis {
            time,
            directory_version: io.peers.topology().directory().version,
            excluded_partitions: self.agreements.excluded_partitions(),
        };
        let is_similar = LeaseBasis { time, ..self.common_basis } == self.basis
            && time.abs_diff(self.common_basis.time) < MIN_BASIS_STEP;
        if !is_similar {
            self.common_basis = self.basis;
            (0..io.workers.shard_count()).for_each(|shard| _ = changes.entry(shard).or_default());
        }
        for (shard, fingerprints) in changes {
            self.send_to_shard(io, shard, fingerprints);
        }
    }

    fn send_to_shard(&self, io: &mut Io, shard: usize, changes: Vec<(Topic, Option<Fingerprint>)>) {
        io.workers.send_to_shard(shard, ShardInput::LeaseBasis(self.basis.into(), changes));
    }
}

fn send_to_replicas(peers: &mut Peers, topics: &[Topic], to_frame: fn(Vec<Topic>) -> LeaseFrame) {
    let mut topics_by_peer = BTreeMap::<Peer, Vec<Topic>>::new();
    for topic in topics {
        let replicas = peers.topology().get_placement(get_partition(topic)).replicas();
        for (peer, _) in replicas.iter().filter_map(|id| peers.find_peer(id)) {
            topics_by_peer.entry(peer).or_default().push(*topic);
        }
    }
    for (peer, topics) in topics_by_peer {
        send_in_chunks(peers, peer, &topics, to_frame);
    }
}

fn send_in_chunks<T: Clone>(
    peers: &mut Peers,
    peer: Peer,
    items: &[T],
    to_frame: fn(Vec<T>) -> LeaseFrame,
) {
    for chunk in items.chunks(MAX_TOPICS_PER_FRAME) {
        peers.send_frame(peer, PeerFrame::Lease(to_frame(chunk.to_vec())));
    }
}
