//! Keeps the topics that drafts wait for current, and decides when LAN peers stand in for relays.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::Topic;

use super::Client;
use crate::replica::{MAX_SYNC_AGE, Replica, SyncTime};
use crate::sync::Time;

/// How long a running device dials relays before it presumes them unreachable.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(6);

/// A time in which no relay responds.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    /// From when the relays count as unreachable.
    pub deadline: Time,
    /// The replica's clock at the latest step.
    step_time: SyncTime,
}

impl Client {
    /// Call it at each step, before any round starts. An outage lasts until the step after it.
    pub(super) fn follow_outage(&mut self, replica: &mut impl Replica, now: Time) {
        let is_silent = self.links.is_silent(now);
        self.confirmations.set_suspended(replica, is_silent);
        if is_silent || self.outage.is_some() {
            self.freshness.record_gap(replica);
        }
        let step_time = replica.read_clock();
        // A device that was suspended has not dialed meanwhile.
        let outage = self.outage.filter(|outage| step_time - outage.step_time < MAX_SYNC_AGE);
        let new_deadline = || now + UNREACHABLE_TIMEOUT + self.estimate_subscription_time();
        self.outage = is_silent.then(|| Outage {
            deadline: outage.map_or_else(new_deadline, |outage| outage.deadline),
            step_time,
        });
        replica.set_relays_unreachable(
            self.links.is_offline
                || self.outage.is_some_and(|outage| now >= outage.deadline)
                || self.freshness.is_unanswered,
        );
    }

    pub(super) fn refresh_awaited_topics(&mut self, replica: &mut impl Replica, now: Time) {
        let groups = replica.get_groups_with_drafts().iter().copied();
        let mut topics: BTreeSet<Topic> =
            groups.filter(|topic| self.subscriptions.is_subscribed(*topic)).collect();
        if self.outage.is_some() {
            topics.clear();
        } else if !topics.is_empty() {
            topics.insert(replica.get_inbox());
        }
        self.freshness.advance(replica, &mut self.reconciler, &self.links, &topics, now);
    }

    /// Returns for how long the device's own subscriptions may keep its relays from answering.
    pub(super) fn estimate_subscription_time(&self) -> Duration {
        self.subscriptions.estimate_slow_transfer_time() * self.links.count_slow_connections()
    }
}
