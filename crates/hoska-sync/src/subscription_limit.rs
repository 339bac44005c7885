//! Keeps the subscriptions within the relays' limit, and polls the topics that exceed it. See
//! `journal/subscription-limit.md`.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use hoska_wire::{Directory, RelayId, Topic};

use crate::Time;
use crate::store::{SyncStore, TopicInterest, TopicMode};
use crate::subscriptions::Subscriptions;

/// Leaves half of the ten seconds of a delivery for the round.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(5);
/// Bounds the polls of many topics to a few kilobytes per second.
const POLL_INTERVAL_PER_TOPIC: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct SubscriptionLimit {
    /// What each relay has last announced.
    relay_limits: BTreeMap<RelayId, usize>,
    /// The topics that would be subscribed without the limit.
    polled_topics: BTreeSet<Topic>,
    /// The groups that had drafts when the polled topics were selected.
    ranked_groups: BTreeSet<Topic>,
    poll_time: Option<Time>,
}

impl SubscriptionLimit {
    /// Returns whether the limit of the device has changed.
    pub fn record_limit(&mut self, relay: RelayId, limit: usize, directory: &Directory) -> bool {
        let old_limit = self.get_limit();
        self.relay_limits.retain(|relay, _| directory.find_relay(relay).is_some());
        self.relay_limits.insert(relay, limit);
        self.get_limit() != old_limit
    }

    /// The highest limit counts, so that a single relay cannot end the subscriptions at the others.
    fn get_limit(&self) -> usize {
        self.relay_limits.values().copied().max().unwrap_or(usize::MAX)
    }

    /// Returns whether a polled group has drafts while the limit may have room for it.
    pub fn has_new_drafts(&self, groups_with_drafts: &BTreeSet<Topic>) -> bool {
        !self.polled_topics.is_disjoint(groups_with_drafts)
            && *groups_with_drafts != self.ranked_groups
    }

    /// Changes the mode of the interests above the limit. The inboxes rank first, then the groups with
    /// drafts, because only a subscribed group can seal them, and then the current subscriptions.
    pub fn apply_limit(
        &mut self,
        interests: &mut [TopicInterest],
        store: &impl SyncStore,
        subscriptions: &Subscriptions,
        now: Time,
    ) {
        let is_subscribed = |interest: &&mut TopicInterest| interest.mode == TopicMode::Subscribed;
        let mut subscribed = Vec::from_iter(interests.iter_mut().filter(is_subscribed));
        let (limit, topic_count) = (self.get_limit(), subscribed.len());
        if topic_count > limit {
            self.ranked_groups.clone_from(store.get_groups_with_drafts());
            let inbox = store.get_inbox();
            subscribed.sort_by_cached_key(|interest| {
                // The messages of a subscribed group have no last epoch.
                let topic = interest.topic;
                let is_inbox = topic == inbox || interest.message_epochs == Some(0..=0);
                let has_drafts = self.ranked_groups.contains(&topic);
                Reverse((is_inbox, has_drafts, subscriptions.is_subscribed(topic)))
            });
            if self.polled_topics.is_empty() {
                tracing::warn!(topic_count, limit, "polling the groups above max_subscriptions");
            }
        }
        self.polled_topics.clear();
        for interest in subscribed.into_iter().skip(limit) {
            interest.mode = TopicMode::Archived;
            self.polled_topics.insert(interest.topic);
        }
        let poll_time = self.poll_time.unwrap_or(now + MIN_POLL_INTERVAL);
        self.poll_time = (topic_count > limit).then_some(poll_time);
    }

    /// Returns the topics whose poll is due, and schedules the next one.
    pub fn take_due_topics(&mut self, now: Time) -> impl Iterator<Item = Topic> {
        let is_due = self.poll_time.is_some_and(|time| time <= now);
        if is_due {
            let interval = POLL_INTERVAL_PER_TOPIC * self.polled_topics.len() as u32;
            self.poll_time = Some(now + interval.max(MIN_POLL_INTERVAL));
        }
        self.polled_topics.iter().copied().take_while(move |_| is_due)
    }

    pub fn get_deadline(&self) -> Option<Time> {
        self.poll_time
    }
}
