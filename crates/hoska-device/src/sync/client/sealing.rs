//! Keeps the topics that drafts wait for current, and decides when LAN peers stand in for relays.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::Topic;

use super::Client;
use crate::replica::{MAX_SYNC_AGE, Replica, SyncTime};
use crate::sync::Time;

/// How long a running device dials relays before it presumes them unreachable.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(6);

/// How long it waits for relays after a start, a suspension or a draft's first query. That covers a
/// name server that times out and a handshake over 2G, and lets a LAN deliver within ten seconds.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(8500);
/// In this time a reachable relay accepts a new connection over 2G, even if the first one is down.
const MIN_DIAL_TIME: Duration = Duration::from_millis(2500);

/// A time in which no relay responds.
#[derive(Clone, Copy)]
pub(super) struct Outage {
    /// From when the relays count as unreachable.
    pub deadline: Time,
    /// Whether a relay has accepted a connection meanwhile, which restarts the timeout.
    is_accepted: bool,
    /// The replica's clock at the latest step.
    step_time: SyncTime,
}

impl Client {
    /// Call it at each step, before any round starts. An outage lasts until the step after it.
    pub(super) fn follow_outage(&mut self, replica: &mut impl Replica, now: Time) {
        let (is_silent, request_time) =
            (self.links.is_silent(now), self.freshness.get_request_time());
        self.confirmations.set_suspended(replica, is_silent);
        if is_silent || self.outage.is_some() {
            self.freshness.record_gap(replica);
        }
        let step_time = replica.read_clock();
        // A device that was suspended has not dialed meanwhile.
        let outage = self.outage.filter(|outage| {
            step_time - outage.step_time < MAX_SYNC_AGE
                && replica.get_resume_time() <= outage.step_time
        });
        if is_silent && !self.links.is_offline {
            replica.monitor_suspensions();
        }
        let is_accepted = self.links.has_accepted_attempt();
        self.outage = is_silent.then(|| match outage {
            // A captive portal accepts every attempt, so only the first one is progress.
            Some(outage) if outage.is_accepted || !is_accepted => Outage { step_time, ..outage },
            _ => {
                let timeout = match (outage, request_time) {
                    (None, _) if self.edge.is_none() => FIRST_ANSWER_TIMEOUT,
                    // On a link that has been late before, the silence takes seconds to notice.
                    (None, Some(time)) => (time + FIRST_ANSWER_TIMEOUT)
                        .saturating_sub(now)
                        .clamp(MIN_DIAL_TIME, UNREACHABLE_TIMEOUT),
                    _ => UNREACHABLE_TIMEOUT,
                };
                let deadline = now + self.estimate_subscription_time(now) + timeout;
                let deadline = outage.map_or(deadline, |outage| deadline.max(outage.deadline));
                Outage { deadline, is_accepted, step_time }
            }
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
        // A batch can be loaded after one step, and be saved before the next.
        let saved_topics = std::mem::take(&mut self.publisher.saved_topics);
        let is_publishing =
            |topic| saved_topics.contains(&topic) || self.publisher.has_active_batch(topic);
        self.freshness.renew_topics(replica, &mut self.reconciler, is_publishing);
    }

    /// Returns how much longer the subscriptions of a new edge may occupy a slow uplink, and so keep
    /// relays from answering.
    pub(super) fn estimate_subscription_time(&self, now: Time) -> Duration {
        let edge = self.links.edge().and_then(|id| self.links.get(id));
        let duration = self.subscriptions.estimate_slow_transfer_time();
        let end_time = edge.filter(|link| !link.is_fast()).map(|link| link.started_at + duration);
        end_time.unwrap_or_default().saturating_sub(now)
    }
}
