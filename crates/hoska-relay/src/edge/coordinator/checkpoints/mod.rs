//! Keeps a [`DigestTracker`] for each topic that the edge follows, and sends what it finds to
//! subscribers.

#[cfg(test)]
mod tests;

use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::frame::ReplicaVersion;
use hoska_wire::placement::get_partition;
use hoska_wire::{EventId, Topic};

use super::Coordinator;
use super::digest_tracker::{DigestTracker, ReplicaStatus};
use super::in_flight::{InFlightEvents, Mention, Slot, Untracked};
use super::routes::Role;
use crate::endpoint::Time;
use crate::message::{DeviceQuery, Peer, ShardInput};
use crate::workers::Io;

/// A primary replica that is full or catching up keeps thousands of trackers active, so they skip
/// most ticks.
const ADVANCE_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct DigestTrackers {
    by_topic: HashMap<Topic, TrackedTopic>,
    /// The topics whose trackers have changed or are not balanced. The others cost nothing.
    active_topics: Vec<Topic>,
    /// Only those of topics that are not active.
    in_flight: InFlightEvents,
    next_advance_time: Time,
}

#[derive(Debug, Default)]
struct TrackedTopic {
    /// Whether it is in `active_topics`.
    is_active: bool,
    untracked: Untracked,
    tracker: Box<DigestTracker>,
}

impl DigestTrackers {
    pub fn add_topic(&mut self, topic: Topic) {
        self.by_topic.insert(topic, TrackedTopic::default());
    }

    pub fn remove_topic(&mut self, topic: Topic) {
        if let Some(mut tracked) = self.by_topic.remove(&topic) {
            self.in_flight.replay(&mut tracked.untracked, &mut tracked.tracker);
        }
    }

    pub fn record_answer(&mut self, topic: Topic, replica: Peer) {
        self.by_topic.entry(topic).and_modify(|it| it.tracker.record_answer(replica));
    }

    /// Records that the replica has named the event, and returns true if the edge now waits for that.
    pub fn record_mention(
        &mut self,
        event @ (topic, id): (Topic, EventId),
        (replica, slot): (Peer, Option<Slot>),
        mention: Mention<'_>,
        now: Time,
    ) -> bool {
        let is_missing = slot.and_then(|slot| {
            self.in_flight.record_copy(event, slot, mention).or_else(|| {
                let tracked = self.by_topic.get_mut(&topic).filter(|it| !it.is_active)?;
                self.in_flight.record_first(&mut tracked.untracked, event, slot, mention, now)
            })
        });
        let record_in_tracker = |tracker: &mut DigestTracker| match mention {
            Mention::Announcement(is_awaited) => {
                tracker.record_stored(replica, id, is_awaited, now)
            }
            Mention::NewPush | Mention::OtherPush => {
                tracker.record_push(replica, id, matches!(mention, Mention::NewPush), now);
                false
            }
        };
        is_missing.or_else(|| self.edit(topic, record_in_tracker)).unwrap_or(false)
    }

    /// Returns `None` if the edge does not follow `topic`.
    pub fn edit<T>(
        &mut self,
        topic: Topic,
        edit_tracker: impl FnOnce(&mut DigestTracker) -> T,
    ) -> Option<T> {
        let TrackedTopic { is_active, untracked, tracker } = self.by_topic.get_mut(&topic)?;
        if !std::mem::replace(is_active, true) {
            self.in_flight.replay(untracked, tracker);
            self.active_topics.push(topic);
        }
        Some(edit_tracker(tracker))
    }

    /// Advances the active trackers, and returns the topics whose subscribers must compare.
    fn advance(
        &mut self,
        get_status: impl Fn(Topic, Peer) -> ReplicaStatus,
        now: Time,
    ) -> Vec<(Topic, Vec<ReplicaVersion>)> {
        while let Some(topic) = self.in_flight.find_overdue_topic(now)
            && self.edit(topic, |_| ()).is_some()
        {}
        // A topic that was removed and added again is listed twice.
        self.active_topics.sort();
        self.active_topics.dedup();
        let mut checkpoints = Vec::new();
        self.active_topics.retain(|&topic| {
            let Some(tracked) = self.by_topic.get_mut(&topic) else { return false };
            let versions = tracked.tracker.advance(|peer| get_status(topic, peer), now);
            checkpoints.extend((!versions.is_empty()).then_some((topic, versions)));
            tracked.is_active = !tracked.tracker.is_balanced();
            tracked.is_active
        });
        checkpoints
    }
}

impl Coordinator {
    pub(super) fn send_checkpoints(&mut self, io: &mut Io, now: Time) {
        if now < self.trackers.next_advance_time {
            return;
        }
        let mut trackers = std::mem::take(&mut self.trackers);
        trackers.next_advance_time = now + ADVANCE_INTERVAL;
        let get_status = |topic, peer| self.get_replica_status(io, topic, peer);
        for (topic, versions) in trackers.advance(get_status, now) {
            for shard in self.deliveries.iter_shards(topic) {
                let (connection, ids, versions) = (None, Vec::new(), versions.clone());
                let input = ShardInput::DigestChanged { topic, connection, ids, versions };
                io.workers.send_unless_stalled(shard, input);
            }
        }
        self.trackers = trackers;
    }

    /// Tells a device that compares with `replica` what else it needs to be level with the live
    /// stream.
    pub(super) fn complete_comparison(&mut self, io: &mut Io, query: &DeviceQuery, replica: Peer) {
        let DeviceQuery { client, topic, known_version, .. } = *query;
        let mut trackers = std::mem::take(&mut self.trackers);
        let get_status = |peer| self.get_replica_status(io, topic, peer);
        let (ids, versions) = trackers
            .edit(topic, |tracker| tracker.record_comparison(replica, known_version, get_status))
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
