//! Tells the store when it has caught up with a topic. Sealing also needs [`crate::freshness`].
//!
//! One replica may be stale or dishonest, so a class is confirmed by rounds on two disjoint paths
//! with complete replicas. A read quorum syncs a topic for sealing without that, but only partially.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::{Class, Topic};

use crate::Time;
use crate::reconciler::SYNCED_CLASSES;
use crate::store::SyncStore;

/// How long drafts wait for a confirmation after the first round. A side of a partition may never
/// get one, and must still deliver within ten seconds.
const FALLBACK_TIMEOUT: Duration = Duration::from_secs(3);
/// Added to it: a second handshake, a comparison and a page.
const FALLBACK_ROUND_TRIP_COUNT: u32 = 4;

/// Returns how long after a first round the device may still reach a path that confirms it.
pub(super) fn get_fallback_timeout(round_trip: Duration) -> Duration {
    FALLBACK_TIMEOUT + round_trip * FALLBACK_ROUND_TRIP_COUNT
}

#[derive(Default)]
pub(super) struct Confirmations {
    confirmed: BTreeSet<(Topic, Class)>,
    /// The topics with a round of control events that wait for a further one.
    fallbacks: BTreeMap<Topic, Fallback>,
    /// The other topics with such a round. A step does not visit them.
    settled_topics: BTreeSet<Topic>,
    /// Those of both whose rounds have read a quorum.
    quorum_topics: BTreeSet<Topic>,
    is_suspended: bool,
}

struct Fallback {
    /// When the topic counts as synced, unless control events are being downloaded.
    time: Time,
    /// When it does in any case.
    max_time: Time,
}

impl Confirmations {
    /// Records a committed round of a subscribed topic.
    pub fn record_round(
        &mut self,
        store: &mut impl SyncStore,
        (topic, class): (Topic, Class),
        is_confirmed: bool,
        timeout: Duration,
        now: Time,
    ) {
        if class == Class::Control && is_confirmed {
            self.settle_topic(store, topic);
        } else if class == Class::Control && !self.settled_topics.contains(&topic) {
            let fallback = Fallback { time: now + timeout, max_time: now + 2 * timeout };
            self.fallbacks.entry(topic).or_insert(fallback);
        }
        if is_confirmed
            && self.confirmed.insert((topic, class))
            && SYNCED_CLASSES.iter().all(|class| self.confirmed.contains(&(topic, *class)))
        {
            store.set_history_confirmed(topic, true);
        }
    }

    /// Records that the rounds of `topic` so far include every binding control event.
    pub fn record_quorum(&mut self, store: &mut impl SyncStore, topic: Topic) {
        if self.quorum_topics.insert(topic) {
            self.report_state(store, topic);
        }
    }

    /// Applies the fallbacks that are due.
    pub fn advance(
        &mut self,
        store: &mut impl SyncStore,
        is_downloading: impl Fn(Topic) -> bool,
        now: Time,
    ) {
        let due = self.fallbacks.iter().filter(|(topic, fallback)| {
            now >= if is_downloading(**topic) { fallback.max_time } else { fallback.time }
        });
        for topic in Vec::from_iter(due.map(|(topic, _)| *topic)) {
            self.settle_topic(store, topic);
        }
    }

    /// No topic is synced while every connection is silent.
    pub fn set_suspended(&mut self, store: &mut impl SyncStore, is_suspended: bool) {
        if std::mem::replace(&mut self.is_suspended, is_suspended) != is_suspended {
            let topics = self.fallbacks.keys().chain(&self.settled_topics);
            topics.for_each(|topic| self.report_state(store, *topic));
        }
    }

    pub fn get_deadline(&self, now: Time) -> Option<Time> {
        (self.fallbacks.values())
            .map(|fallback| if now < fallback.time { fallback.time } else { fallback.max_time })
            .min()
    }

    /// Forgets the rounds of messages, because the device may lack some of the epochs it can read.
    pub fn reset_messages(&mut self, store: &mut impl SyncStore, topic: Topic) {
        SYNCED_CLASSES[1..].iter().for_each(|class| self.reset_class(store, topic, *class));
    }

    /// Forgets the rounds of `class`. The caller must restart them.
    pub fn reset_class(&mut self, store: &mut impl SyncStore, topic: Topic, class: Class) {
        self.confirmed.remove(&(topic, class));
        store.set_history_confirmed(topic, false);
    }

    /// Forgets all rounds of a topic whose live events the device may have missed.
    pub fn reset_topic(&mut self, store: &mut impl SyncStore, topic: Topic) {
        self.reset_messages(store, topic);
        self.confirmed.remove(&(topic, Class::Control));
        self.fallbacks.remove(&topic);
        self.settled_topics.remove(&topic);
        self.quorum_topics.remove(&topic);
        self.report_state(store, topic);
    }

    fn settle_topic(&mut self, store: &mut impl SyncStore, topic: Topic) {
        self.fallbacks.remove(&topic);
        self.settled_topics.insert(topic);
        self.report_state(store, topic);
    }

    fn report_state(&self, store: &mut impl SyncStore, topic: Topic) {
        let is_settled = self.settled_topics.contains(&topic);
        let is_partial = !is_settled && self.quorum_topics.contains(&topic);
        store.set_control_synced(topic, (is_settled || is_partial) && !self.is_suspended);
        store.set_control_partial(topic, is_partial);
    }
}
