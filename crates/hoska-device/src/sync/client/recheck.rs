//! Compares again without being asked to, so that no gap in the live stream lasts indefinitely.
//!
//! The edge's heartbeats cause a step every second, so nothing here needs a timer.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::{Envelope, Topic};
use rand::RngExt;

use super::Client;
use crate::sync::Time;
use crate::sync::links::Links;

/// Each topic is compared once in this time, one after another.
const RECHECK_PERIOD: Duration = Duration::from_mins(30);
/// Leaves time to confirm a gap and to upload within ten seconds.
const DISPUTE_INTERVAL: Duration = Duration::from_secs(4);
/// Limits the rate of repeated comparisons of a device in many groups.
const MIN_INTERVAL_PER_TOPIC: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Recheck {
    /// The topics with a disputed home that are compared at `dispute_time`.
    disputed_topics: BTreeSet<Topic>,
    dispute_time: Time,
    next_time: Option<Time>,
    topic_index: usize,
}

impl Recheck {
    pub fn record_arrivals(&mut self, arrivals: &[Envelope], links: &Links) {
        let runs = arrivals.chunk_by(|left, right| left.topic() == right.topic());
        let topics = runs.map(|run| run[0].topic());
        self.disputed_topics.extend(topics.filter(|topic| links.has_disputed_home(*topic)));
    }
}

impl Client {
    /// A device that is catching up, or that finds relays busy, adds no load.
    pub(super) fn schedule_rechecks(&mut self, now: Time) {
        if self.is_caught_up && !self.links.are_relays_busy() {
            self.recheck_next_topic(now);
            self.recheck_disputed_topics(now);
        }
    }

    /// Compares a topic when one of its homes becomes disputed, and then after new events. Only
    /// this device may be able to carry those from some holders to the others.
    fn recheck_disputed_topics(&mut self, now: Time) {
        let recheck = &mut self.recheck;
        let topics = self.links.update_disputes(self.subscriptions.iter_subscribed(), now);
        recheck.disputed_topics.extend(topics);
        if now < recheck.dispute_time || recheck.disputed_topics.is_empty() {
            return;
        }
        let audit_count = recheck.disputed_topics.len() * (self.sessions.len() - 1);
        recheck.dispute_time = now + scale_interval(DISPUTE_INTERVAL, audit_count);
        for topic in std::mem::take(&mut recheck.disputed_topics) {
            for &connection in self.sessions.keys() {
                self.reconciler.compare_topic(topic, connection, None);
                let homes = self.links.list_reachable_homes(connection, topic);
                for home in homes.into_iter().filter(|home| self.links.is_disputed(home)) {
                    self.reconciler.compare_topic(topic, connection, Some(home));
                }
            }
        }
    }

    fn recheck_next_topic(&mut self, now: Time) {
        let (Some(edge), recheck) = (self.links.edge(), &mut self.recheck) else { return };
        let draw_start = || now + self.rng.random_range(RECHECK_PERIOD / 2..RECHECK_PERIOD);
        if now < *recheck.next_time.get_or_insert_with(draw_start) {
            return;
        }
        let topic_count = self.subscriptions.iter_subscribed().count().max(1);
        recheck.next_time = Some(now + RECHECK_PERIOD / topic_count as u32);
        recheck.topic_index = (recheck.topic_index + 1) % topic_count;
        if let Some(topic) = self.subscriptions.iter_subscribed().nth(recheck.topic_index) {
            self.reconciler.compare_topic(topic, edge, None);
        }
    }
}

fn scale_interval(interval: Duration, topic_count: usize) -> Duration {
    interval.max(MIN_INTERVAL_PER_TOPIC * topic_count as u32)
}
