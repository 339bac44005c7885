//! Keeps the topics that drafts wait for current, and decides when LAN peers stand in for relays.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::Topic;

use super::Client;
use crate::Time;
use crate::confirmations::get_fallback_timeout;
use crate::freshness::LOSSY_ROUND_TRIP_COUNT;
use crate::store::{MAX_SYNC_AGE, SyncStore, SyncTime};

/// How long a running device dials relays before it presumes them unreachable.
const UNREACHABLE_TIMEOUT: Duration = Duration::from_secs(6);

/// How long it waits for relays after a start, a suspension or a draft's first query. That covers a
/// name server that times out and a handshake over 2G, and lets a LAN deliver within ten seconds.
const FIRST_ANSWER_TIMEOUT: Duration = Duration::from_millis(8500);
/// In this time a reachable relay accepts a new connection over 2G, even if the first one is down.
const MIN_DIAL_TIME: Duration = Duration::from_millis(2500);

/// A time in which no relay responds.
pub(super) struct Outage {
    /// From when the relays count as unreachable.
    pub(super) deadline: Time,
    /// Whether a relay has accepted a connection meanwhile, which restarts the timeout.
    is_accepted: bool,
    /// The store's clock at the latest step.
    step_time: SyncTime,
    /// Since when each group has had drafts.
    draft_times: BTreeMap<Topic, Time>,
}

/// `accept_delay` is a round trip, unless it includes an outage.
fn estimate_handshake_time(accept_delay: Duration) -> Duration {
    accept_delay.min(MAX_SYNC_AGE) + MIN_DIAL_TIME
}

impl Client {
    /// Call it at each step, before any round starts. An outage lasts until the step after it.
    pub(super) fn follow_outage(&mut self, store: &mut impl SyncStore, now: Time) {
        let (is_silent, request_time) =
            (self.links.has_outage(now), self.freshness.get_request_time());
        self.confirmations.set_suspended(store, is_silent);
        if is_silent || self.outage.is_some() {
            self.freshness.record_gap(store);
        }
        let step_time = store.read_clock();
        let edge = self.links.edge().and_then(|id| self.links.get(id));
        let round_trip = edge.map(|link| link.get_bounded_round_trip()).unwrap_or_default();
        if self.freshness.follow_suspension(store, get_fallback_timeout(round_trip), now) {
            self.links.restart_attempts();
        }
        // A device that was suspended has not dialed meanwhile.
        let mut outage = self.outage.take().filter(|outage| {
            step_time - outage.step_time < MAX_SYNC_AGE
                && store.get_resume_time() <= outage.step_time
        });
        if is_silent && !self.links.is_offline {
            store.monitor_suspensions();
        }
        for topic in store.take_groups_to_redial() {
            outage.iter_mut().for_each(|outage| _ = outage.draft_times.remove(&topic));
        }
        let groups = store.get_groups_with_drafts();
        let find_draft_time = |topic| outage.as_ref()?.draft_times.get(topic).copied();
        if outage.is_some() && groups.iter().any(|topic| find_draft_time(topic).is_none()) {
            self.links.expedite_attempts();
        }
        let start_time = request_time.filter(|_| outage.is_none()).unwrap_or(now);
        let draft_times = groups
            .iter()
            .map(|topic| (*topic, find_draft_time(topic).unwrap_or(start_time)))
            .collect();
        let accept_delay = self.links.find_accept_delay();
        let is_accepted = accept_delay.is_some();
        self.outage = is_silent.then(|| match outage {
            // A captive portal accepts every attempt, so only the first one is progress.
            Some(outage) if outage.is_accepted || !is_accepted => {
                Outage { step_time, draft_times, ..outage }
            }
            _ => {
                let timeout = match (&outage, request_time) {
                    (None, _) if self.edge.is_none() => FIRST_ANSWER_TIMEOUT,
                    // On a link that has been late before, the silence takes seconds to notice.
                    (None, Some(time)) => (time + FIRST_ANSWER_TIMEOUT)
                        .saturating_sub(now)
                        .clamp(MIN_DIAL_TIME, UNREACHABLE_TIMEOUT),
                    _ => UNREACHABLE_TIMEOUT,
                };
                let timeout = timeout
                    .max(self.links.get_persistent_queue_delay() * LOSSY_ROUND_TRIP_COUNT)
                    .max(accept_delay.map(estimate_handshake_time).unwrap_or_default());
                let deadline = now + self.estimate_subscription_time(now) + timeout;
                // One refusal does not show that a relay stays closed to the device.
                let retry_time = self.links.find_refusal_retry_time();
                let deadline =
                    retry_time.map_or(deadline, |time| deadline.max(time + MIN_DIAL_TIME));
                let deadline = outage.map_or(deadline, |outage| deadline.max(outage.deadline));
                Outage { deadline, is_accepted, step_time, draft_times }
            }
        });
        store.set_relays_unreachable(
            self.links.is_offline
                || self.outage.as_ref().is_some_and(|outage| now >= outage.deadline)
                || self.freshness.is_unanswered,
        );
        let redials = self.iter_redial_deadlines().filter(|(_, deadline)| now >= *deadline);
        let is_dialing = is_silent && !self.links.is_offline;
        store.set_redialed_groups(is_dialing.then(|| redials.map(|(topic, _)| topic).collect()));
    }

    /// Iterates over the groups with drafts in an outage, each with the time at which the attempts
    /// since its first draft have failed. Earlier ones do not show whether the uplink has returned.
    fn iter_redial_deadlines(&self) -> impl Iterator<Item = (Topic, Time)> {
        let draft_times = self.outage.iter().flat_map(|outage| &outage.draft_times);
        draft_times.map(|(topic, time)| {
            let accept_delay = self.links.find_max_accept_delay_since(*time);
            let timeout = match accept_delay.or(self.links.find_accept_delay()) {
                Some(delay) => UNREACHABLE_TIMEOUT + 2 * delay.min(MAX_SYNC_AGE),
                None if self.links.has_unanswered_attempt() => UNREACHABLE_TIMEOUT,
                None => MIN_DIAL_TIME,
            };
            (*topic, *time + timeout)
        })
    }

    pub(super) fn get_outage_deadline(&self, now: Time) -> Option<Time> {
        let outage = self.outage.as_ref().filter(|_| !self.links.is_offline)?;
        let deadlines = self.iter_redial_deadlines().map(|(_, deadline)| deadline);
        deadlines.chain([outage.deadline]).filter(|time| *time > now).min()
    }

    pub(super) fn refresh_awaited_topics(&mut self, store: &mut impl SyncStore, now: Time) {
        let groups = store.get_groups_with_drafts().iter().copied();
        let mut topics: BTreeSet<Topic> =
            groups.filter(|topic| self.subscriptions.is_subscribed(*topic)).collect();
        if self.outage.is_some() {
            topics.clear();
        } else if !topics.is_empty() {
            topics.insert(store.get_inbox());
        }
        self.freshness.advance(store, &mut self.reconciler, &self.links, &topics, now);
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
