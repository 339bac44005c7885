//! Compares again without being asked to, so that no gap in the live stream lasts indefinitely.
//!
//! The edge's heartbeats cause a step every second, so nothing here needs a timer.

use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::frame::Holder;
use rand::RngExt;

use super::Client;
use crate::sync::Time;
use crate::sync::reconciler::{HolderPreference, SYNCED_CLASSES, UploadPolicy};

/// Each topic is compared once in this time, one after another.
const RECHECK_PERIOD: Duration = Duration::from_mins(30);
/// Longer than it normally takes to replace a standby, and within the ten-second promise.
const AUDIT_TIMEOUT: Duration = Duration::from_secs(8);

#[derive(Default)]
pub(super) struct Recheck {
    /// When an auditor was last heard, or when the edge's session started.
    pub last_audit_time: Time,
    /// The `last_audit_time` for which the edge has made up.
    replaced_audit_time: Option<Time>,
    next_time: Option<Time>,
    topic_index: usize,
    separated_relays: Option<[RelayId; 2]>,
    /// The relays from which `needs_third_home` was derived, unless the topics have changed since.
    pub link_failure: Option<[RelayId; 3]>,
}

impl Client {
    /// A device that is catching up, or that finds relays busy, adds no load.
    pub(super) fn schedule_rechecks(&mut self, now: Time) {
        if self.is_caught_up && self.links.count_queued_handshakes() == 0 {
            self.recheck_next_topic(now);
            self.replace_audits(now);
            self.recheck_at_edge(now);
        }
    }

    /// If two homes have no link, the third can withhold what one of them stores from the other. A
    /// device whose two connections go to those homes therefore listens at the remaining one.
    pub(super) fn follow_link_failure(&mut self, now: Time) {
        let failure = self.links.find_link_failure(now);
        if std::mem::replace(&mut self.recheck.link_failure, failure) != failure
            || failure.is_none()
        {
            self.links.needs_third_home = failure.is_some_and(|relays| {
                let mut homes =
                    self.subscriptions.iter_subscribed().map(|it| self.links.list_homes(it));
                homes.any(|homes| relays.iter().all(|relay| homes.contains(relay)))
            });
        }
    }

    /// An audit never asks the edge's own store, because the other homes have copied it. A standby
    /// without a link to the edge may not have.
    fn recheck_at_edge(&mut self, now: Time) {
        let relays = self.links.find_separated_relays();
        let is_new = std::mem::replace(&mut self.recheck.separated_relays, relays) != relays;
        let (Some(relays), Some(edge), true) = (relays, &mut self.sessions.edge, is_new) else {
            return;
        };
        for topic in self.subscriptions.iter_subscribed() {
            let homes = self.links.list_homes(topic);
            if relays.iter().all(|relay| homes.contains(relay)) {
                for class in SYNCED_CLASSES {
                    let preferred = vec![Holder::Exactly(relays[0])];
                    let holders = HolderPreference { preferred, avoided: Vec::new() };
                    edge.reconciler.prefer_holders(topic, class, holders);
                }
                edge.reconciler.schedule_rounds(topic, &SYNCED_CLASSES, UploadPolicy::Confirm, now);
            }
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
            if link.has_answered_after(recheck.last_audit_time) {
                recheck.last_audit_time = link.last_progress;
            }
        }
        let audit_time = recheck.last_audit_time;
        if now < audit_time + AUDIT_TIMEOUT || recheck.replaced_audit_time == Some(audit_time) {
            return;
        }
        recheck.replaced_audit_time = Some(audit_time);
        for topic in self.subscriptions.iter_subscribed() {
            for class in SYNCED_CLASSES {
                let first_holder = edge.reconciler.get_last_holder(topic, class);
                let preferred = first_holder.map(Holder::Except).into_iter().collect();
                let holders = HolderPreference { preferred, avoided: Vec::new() };
                edge.reconciler.prefer_holders(topic, class, holders);
            }
            edge.reconciler.schedule_rounds(topic, &SYNCED_CLASSES, UploadPolicy::Confirm, now);
        }
    }
}
