//! Keeps the edge subscribed at every replica of each topic that one of its shards follows.

use std::collections::BTreeMap;

use hoska_wire::Topic;
use hoska_wire::placement::get_partition;

use super::Coordinator;
use super::routes::Route;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::PeerFrame;
use crate::workers::Io;

const MAX_TOPICS_PER_FRAME: usize = 8192;

/// The subscriptions that begin and end at each replica.
#[derive(Default)]
pub(super) struct SubscriptionChanges {
    added: BTreeMap<Peer, Vec<Topic>>,
    removed: BTreeMap<Peer, Vec<Topic>>,
}

impl SubscriptionChanges {
    /// Moves `topics` from the replicas of `old_route` to those of `new_route`.
    pub fn move_topics(&mut self, topics: &[Topic], old_route: &Route, new_route: &Route) {
        for peer in new_route.iter_peers().filter(|peer| !old_route.contains(*peer)) {
            self.added.entry(peer).or_default().extend(topics);
        }
        for peer in old_route.iter_peers().filter(|peer| !new_route.contains(*peer)) {
            self.removed.entry(peer).or_default().extend(topics);
        }
    }
}

impl Coordinator {
    pub fn subscribe_shard(&mut self, io: &mut Io, shard: usize, topics: Vec<Topic>, now: Time) {
        let mut changes = SubscriptionChanges::default();
        for topic in topics {
            if self.deliveries.add_shard(topic, shard) {
                let route = &self.routes[usize::from(get_partition(&topic))];
                changes.move_topics(&[topic], &Route::default(), route);
                self.trackers.add_topic(topic);
                self.trackers.edit(topic, |tracker| tracker.set_replicas(route.iter_peers(), now));
            }
        }
        self.send_subscription_changes(io, changes);
    }

    pub fn unsubscribe_shard(&mut self, io: &mut Io, shard: usize, topics: Vec<Topic>) {
        let mut changes = SubscriptionChanges::default();
        for topic in topics {
            if self.deliveries.remove_shard(topic, shard) {
                self.trackers.remove_topic(topic);
                changes.move_topics(&[topic], self.get_route(&topic), &Route::default());
            }
        }
        self.send_subscription_changes(io, changes);
    }

    pub(super) fn send_subscription_changes(&mut self, io: &mut Io, changes: SubscriptionChanges) {
        self.send_topics(io, changes.added, PeerFrame::Subscribe);
        self.send_topics(io, changes.removed, PeerFrame::Unsubscribe);
    }

    fn send_topics(
        &mut self,
        io: &mut Io,
        topics_by_peer: BTreeMap<Peer, Vec<Topic>>,
        to_frame: fn(Vec<Topic>) -> PeerFrame,
    ) {
        for (peer, topics) in topics_by_peer {
            for topics in topics.chunks(MAX_TOPICS_PER_FRAME) {
                io.peers.send_frame(peer, to_frame(topics.to_vec()));
            }
        }
    }
}
