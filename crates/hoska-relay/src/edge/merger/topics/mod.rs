//! The topics that the edge follows, each with its shards and its [`DigestTracker`].

#[cfg(test)]
mod tests;

use std::num::NonZeroU32;

use foldhash::HashMap;
use hoska_wire::frame::ReplicaVersion;
use hoska_wire::{EventId, Topic};

use super::digest_tracker::{DigestTracker, ReplicaStatus};
use super::in_flight::{InFlightEvents, Mention, Slot, Untracked};
use crate::endpoint::Time;
use crate::message::Peer;
use crate::rate_limit::RateLimit;

const TOPIC_BROADCASTS_PER_SECOND: NonZeroU32 = NonZeroU32::new(50).unwrap();

#[derive(Debug, Default)]
pub(super) struct Topics {
    by_topic: HashMap<Topic, TopicState>,
    /// The topics whose trackers have changed or are not balanced. The others cost nothing.
    active_topics: Vec<Topic>,
    /// Only those of topics that are not active.
    in_flight: InFlightEvents,
}

#[derive(Debug, Default)]
struct TopicState {
    /// One bit for each shard with a subscriber.
    shards: u64,
    /// Whether it is in `active_topics`.
    is_active: bool,
    untracked: Untracked,
    tracker: Box<DigestTracker>,
    broadcast_limit: RateLimit,
}

impl Topics {
    pub fn list_topics(&self) -> Vec<Topic> {
        let mut topics = Vec::from_iter(self.by_topic.keys().copied());
        topics.sort_unstable();
        topics
    }

    pub fn get_shards(&self, topic: Topic) -> u64 {
        self.by_topic.get(&topic).map_or(0, |state| state.shards)
    }

    /// Starts to follow `topic` at `replicas` with its first shard, and ends that with its last.
    pub fn set_shards(
        &mut self,
        topic: Topic,
        shards: u64,
        replicas: impl Iterator<Item = Peer>,
        now: Time,
    ) {
        if shards == 0 {
            if let Some(mut state) = self.by_topic.remove(&topic) {
                self.in_flight.replay(&mut state.untracked, &mut state.tracker);
            }
        } else if std::mem::replace(&mut self.by_topic.entry(topic).or_default().shards, shards)
            == 0
        {
            self.edit(topic, |tracker| tracker.set_replicas(replicas, now));
        }
    }

    pub fn try_admit_broadcast(&mut self, topic: Topic, now: Time) -> bool {
        let state = self.by_topic.get_mut(&topic);
        state.is_some_and(|it| it.broadcast_limit.try_consume(TOPIC_BROADCASTS_PER_SECOND, now))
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
                let state = self.by_topic.get_mut(&topic).filter(|it| !it.is_active)?;
                self.in_flight.record_first(&mut state.untracked, event, slot, mention, now)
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
        let TopicState { is_active, untracked, tracker, .. } = self.by_topic.get_mut(&topic)?;
        if !std::mem::replace(is_active, true) {
            self.in_flight.replay(untracked, tracker);
            self.active_topics.push(topic);
        }
        Some(edit_tracker(tracker))
    }

    /// Advances the active trackers, and returns the topics whose subscribers must compare.
    pub fn advance(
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
            let Some(state) = self.by_topic.get_mut(&topic) else { return false };
            let versions = state.tracker.advance(|peer| get_status(topic, peer), now);
            checkpoints.extend((!versions.is_empty()).then_some((topic, versions)));
            state.is_active = !state.tracker.is_balanced();
            state.is_active
        });
        checkpoints
    }
}
