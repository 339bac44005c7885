//! Keeps a [`DigestTracker`] for each topic that the edge follows, and sends what it finds to
//! subscribers.

use std::collections::HashMap;
use std::time::Duration;

use hoska_wire::Topic;
use hoska_wire::placement::get_partition;

use super::Coordinator;
use super::digest_tracker::{DigestTracker, ReplicaStatus};
use super::routes::Role;
use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer, ShardInput};
use crate::workers::Io;

/// A primary replica that is full or catching up keeps thousands of trackers active, so they skip
/// most ticks.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct DigestTrackers {
    /// Each with whether it is in `active_topics`.
    by_topic: HashMap<Topic, (DigestTracker, bool)>,
    /// The topics whose trackers have changed or are not balanced. The others cost nothing.
    active_topics: Vec<Topic>,
    next_advance_time: Time,
}

impl DigestTrackers {
    pub fn add_topic(&mut self, topic: Topic) {
        self.by_topic.insert(topic, Default::default());
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        self.by_topic.remove(&topic);
    }

    pub fn record_answer(&mut self, topic: Topic, replica: Peer) {
        self.by_topic.entry(topic).and_modify(|(tracker, _)| tracker.record_answer(replica));
    }

    pub fn edit(&mut self, topic: Topic, edit_tracker: impl FnOnce(&mut DigestTracker)) {
        if let Some((tracker, is_active)) = self.by_topic.get_mut(&topic) {
            edit_tracker(tracker);
            if !std::mem::replace(is_active, true) {
                self.active_topics.push(topic);
            }
        }
    }
}

impl Coordinator {
    pub(super) fn send_checkpoints(&mut self, io: &mut Io, now: Time) {
        if now < self.trackers.next_advance_time {
            return;
        }
        let mut trackers = std::mem::take(&mut self.trackers);
        trackers.next_advance_time = now + ADVANCE_INTERVAL;
        // A topic that was removed and added again is listed twice.
        trackers.active_topics.sort();
        trackers.active_topics.dedup();
        trackers.active_topics.retain(|&topic| {
            let Some((tracker, is_active)) = trackers.by_topic.get_mut(&topic) else {
                return false;
            };
            let versions = tracker.advance(|peer| self.get_replica_status(io, topic, peer), now);
            let shards = (!versions.is_empty()).then(|| self.deliveries.iter_shards(topic));
            for shard in shards.into_iter().flatten() {
                let (connection, ids, versions) = (None, Vec::new(), versions.clone());
                let input = ShardInput::DigestChanged { topic, connection, ids, versions };
                io.workers.send_unless_stalled(shard, input);
            }
            *is_active = !tracker.is_balanced();
            *is_active
        });
        self.trackers = trackers;
    }

    /// Tells a device that compares with `replica` what else it needs to be level with the live
    /// stream.
    pub(super) fn complete_comparison(&mut self, io: &mut Io, query: &DeviceQuery, replica: Peer) {
        let DeviceQuery { client, topic, known_version, .. } = *query;
        let mut trackers = std::mem::take(&mut self.trackers);
        let tracker = trackers.by_topic.get_mut(&topic);
        let get_status = |peer| self.get_replica_status(io, topic, peer);
        let (ids, versions) = tracker
            .map(|(tracker, _)| tracker.record_comparison(replica, known_version, get_status))
            .unwrap_or_default();
        self.trackers = trackers;
        if !ids.is_empty() || !versions.is_empty() {
            let connection = Some(client.connection);
            let input = ShardInput::DigestChanged { topic, connection, ids, versions };
            io.workers.send_unless_stalled(client.shard, input);
        }
    }

    fn get_replica_status(&self, io: &Io, topic: Topic, peer: Peer) -> ReplicaStatus {
        let route = self.get_route(&topic);
        let is_degraded = |peer: Peer| {
            let state = io.peers.find_peer(&peer.id).map(|(_, state)| state);
            state.is_none_or(|state| state.degraded.contains(get_partition(&topic)))
        };
        match route.replicas().iter().find(|replica| replica.peer == peer).map(|it| it.role) {
            _ if !io.peers.is_responsive(peer) => ReplicaStatus::Unreachable,
            Some(role) if role != Role::FallbackReplica && !route.iter_peers().any(is_degraded) => {
                ReplicaStatus::Replicating { is_complete: role == Role::CompletePrimary }
            }
            _ => ReplicaStatus::Isolated,
        }
    }
}
