//! Keeps the edge subscribed at every replica of each topic that one of its shards follows.

use std::collections::BTreeMap;

use hoska_wire::Topic;
use hoska_wire::placement::{Partition, get_partition};

use super::Coordinator;
use super::routes::Route;
use crate::edge::merger::MergerInput;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::protocol::PeerFrame;
use crate::store::{FIRST_TOPIC, LAST_TOPIC, to_topic_cursor};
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
    /// Records whether `shard` has a subscriber of each of `topics`.
    pub fn set_subscribed(
        &mut self,
        io: &mut Io,
        shard: usize,
        topics: Vec<Topic>,
        is_subscribed: bool,
        now: Time,
    ) {
        let (mut changes, no_route) = (SubscriptionChanges::default(), Route::default());
        for topic in topics {
            let previous = self.topics.remove(&to_topic_cursor(topic)).unwrap_or(0);
            let shards = previous & !(1 << shard) | u64::from(is_subscribed) << shard;
            self.topics.extend((shards != 0).then_some((to_topic_cursor(topic), shards)));
            if previous == 0 || shards == 0 {
                let select_route =
                    |shards| if shards == 0 { &no_route } else { self.get_route(&topic) };
                changes.move_topics(&[topic], select_route(previous), select_route(shards));
            }
            io.workers.send_to_merger(
                get_partition(&topic),
                MergerInput::Shards { topic, shards },
                now,
            );
        }
        self.send_subscription_changes(io, changes);
    }

    pub(super) fn list_topics(&self, partition: Partition) -> Vec<Topic> {
        let range = (partition, FIRST_TOPIC)..=(partition, LAST_TOPIC);
        self.topics.range(range).map(|((_, topic), _)| *topic).collect()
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
