//! Compares again without being asked to, so that no gap in the live stream lasts indefinitely.
//!
//! The edge's heartbeats cause a step every second, so nothing here needs a timer.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::frame::Holder;
use hoska_wire::{Envelope, Topic};
use rand::RngExt;

use super::Client;
use crate::sync::Time;
use crate::sync::links::Links;
use crate::sync::reconciler::{HolderPreference, SYNCED_CLASSES, UploadPolicy};

/// Each topic is compared once in this time, one after another.
const RECHECK_PERIOD: Duration = Duration::from_mins(30);
/// Longer than it normally takes to connect a standby.
const FIRST_AUDIT_TIMEOUT: Duration = Duration::from_secs(4);
/// Longer than it normally takes to notice a silent standby and to replace it.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(6);
/// Leaves time to confirm a gap and to upload within ten seconds.
const DISPUTE_INTERVAL: Duration = Duration::from_secs(4);
/// Limits the rate of repeated comparisons of a device in many groups.
const MIN_INTERVAL_PER_TOPIC: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Recheck {
    /// When the edge compares again, unless an auditor is heard before.
    audit_deadline: Time,
    /// The topics with a disputed home that are compared at `dispute_time`.
    disputed_topics: BTreeSet<Topic>,
    dispute_time: Time,
    next_time: Option<Time>,
    topic_index: usize,
}

impl Recheck {
    pub fn handle_new_edge(&mut self, now: Time) {
        self.audit_deadline = now + FIRST_AUDIT_TIMEOUT;
    }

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
            self.replace_audits(now);
            self.recheck_disputed_topics(now);
        }
    }

    /// Compares a topic when one of its homes becomes disputed, and then after new events. Only
    /// this device may be able to carry those from some holders to the others.
    fn recheck_disputed_topics(&mut self, now: Time) {
        let (Some(edge), recheck) = (&mut self.sessions.edge, &mut self.recheck) else { return };
        let topics = self.links.update_disputes(self.subscriptions.iter_subscribed(), now);
        recheck.disputed_topics.extend(topics);
        if now < recheck.dispute_time || recheck.disputed_topics.is_empty() {
            return;
        }
        let audit_count = recheck.disputed_topics.len() * self.sessions.auditors.len();
        recheck.dispute_time = now + scale_interval(DISPUTE_INTERVAL, audit_count);
        for topic in std::mem::take(&mut recheck.disputed_topics) {
            edge.reconciler.schedule_rounds(topic, &SYNCED_CLASSES, UploadPolicy::Confirm, now);
        }
    }

    fn recheck_next_topic(&mut self, now: Time) {
        let (Some(edge), recheck) = (&mut self.sessions.edge, &mut self.recheck) else { return };
        let draw_start = || now + self.rng.random_range(RECHECK_PERIOD / 2..RECHECK_PERIOD);
        if now < *recheck.next_time.get_or_insert_with(draw_start) {
            return;
        }
        let topic_count = self.subscriptions.iter_subscribed().count().max(1);
        recheck.next_time = Some(now + RECHECK_PERIOD / topic_count as u32);
        recheck.topic_index = (recheck.topic_index + 1) % topic_count;
        if let Some(topic) = self.subscriptions.iter_subscribed().nth(recheck.topic_index) {
            edge.reconciler.schedule_rounds(topic, &SYNCED_CLASSES, UploadPolicy::Confirm, now);
        }
    }

    /// Without an auditor, the second comparison goes through the edge, preferably to another holder.
    fn replace_audits(&mut self, now: Time) {
        let (Some(edge), recheck) = (&mut self.sessions.edge, &mut self.recheck) else { return };
        for link in self.links.iter_auditors().filter_map(|id| self.links.get(id)) {
            if link.has_answered_after(Time::ZERO) {
                recheck.audit_deadline =
                    recheck.audit_deadline.max(link.last_progress + AUDIT_TIMEOUT);
            }
        }
        if now < recheck.audit_deadline || self.links.directory().relays.len() < 2 {
            return;
        }
        let topic_count = self.subscriptions.iter_subscribed().count();
        recheck.audit_deadline = now + scale_interval(AUDIT_TIMEOUT, topic_count);
        for topic in self.subscriptions.iter_subscribed() {
            let has_choice = self.links.list_reachable_homes(edge.connection, topic).len() > 1;
            for class in SYNCED_CLASSES {
                let first_holder =
                    edge.reconciler.get_last_holder(topic, class).filter(|_| has_choice);
                let preferred = first_holder.map(Holder::Except).into_iter().collect();
                let holders = HolderPreference { preferred, ..HolderPreference::default() };
                edge.reconciler.prefer_holders(topic, class, holders);
            }
            edge.reconciler.schedule_rounds(topic, &SYNCED_CLASSES, UploadPolicy::Confirm, now);
        }
    }
}

fn scale_interval(interval: Duration, topic_count: usize) -> Duration {
    interval.max(MIN_INTERVAL_PER_TOPIC * topic_count as u32)
}
