//! The topics that the device synchronizes, and the handles that abbreviate them.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_wire::frame::{
    ComparisonPurpose, DeviceFrame, Handle, RequestId, Subscription, SubscriptionMode,
    to_relay_prefix,
};
use hoska_wire::query::Query;
use hoska_wire::{Epoch, Topic, WrapHint};

use crate::ConnectionId;
use crate::links::Links;
use crate::path::Path;
use crate::reconciler::QuerySink;
use crate::session::Session;
use crate::store::{TopicInterest, TopicMode};

/// The time of one subscription on a 2G uplink.
const SLOW_SUBSCRIPTION_TIME: Duration = Duration::from_millis(7);

/// A change of the topics, as a pair of the old and the new interest.
pub(super) type InterestChange = (Option<TopicInterest>, Option<TopicInterest>);

#[derive(Default)]
pub(super) struct Subscriptions {
    interests: BTreeMap<Topic, TopicInterest>,
    /// Handles are never reassigned, so a frame that crosses an `Unsubscribe` is unambiguous.
    handles: BTreeMap<Topic, Handle>,
    /// Indexed by handle.
    topics: Vec<Topic>,
}

impl Subscriptions {
    /// Replaces the interests and returns those that differ.
    pub fn replace_interests(&mut self, interests: Vec<TopicInterest>) -> Vec<InterestChange> {
        let mut old_interests = std::mem::take(&mut self.interests);
        let mut changes = Vec::new();
        for interest in interests {
            let old = old_interests.remove(&interest.topic);
            self.handles.entry(interest.topic).or_insert_with(|| {
                self.topics.push(interest.topic);
                self.topics.len() as Handle - 1
            });
            if old.as_ref() != Some(&interest) {
                changes.push((old, Some(interest.clone())));
            }
            self.interests.insert(interest.topic, interest);
        }
        changes.extend(old_interests.into_values().map(|old| (Some(old), None)));
        changes
    }

    /// Returns the changes that lead from no topics to the current ones.
    pub fn list_as_changes(&self) -> Vec<InterestChange> {
        self.interests.values().map(|interest| (None, Some(interest.clone()))).collect()
    }

    pub fn list_topics(&self) -> Vec<Topic> {
        self.interests.keys().copied().collect()
    }

    pub fn iter_subscribed(&self) -> impl Iterator<Item = Topic> {
        let interests = self.interests.values();
        interests
            .filter(|interest| interest.mode == TopicMode::Subscribed)
            .map(|interest| interest.topic)
    }

    /// Iterates over the subscribed topics, with the first epoch of their messages if it is known.
    pub fn iter_first_epochs(&self) -> impl Iterator<Item = (Topic, Option<Epoch>)> {
        let interests =
            self.interests.values().filter(|interest| interest.mode == TopicMode::Subscribed);
        interests.map(|interest| {
            (interest.topic, interest.message_epochs.as_ref().map(|epochs| *epochs.start()))
        })
    }

    pub fn count_topics(&self) -> usize {
        self.interests.len()
    }

    pub fn is_subscribed(&self, topic: Topic) -> bool {
        self.interests.get(&topic).is_some_and(|interest| interest.mode == TopicMode::Subscribed)
    }

    pub fn is_forwarded(&self, topic: Topic) -> bool {
        self.interests.get(&topic).is_some_and(|interest| interest.mode == TopicMode::Forwarded)
    }

    /// Returns how long the subscriptions of one connection occupy a 2G uplink.
    pub fn estimate_slow_transfer_time(&self) -> Duration {
        SLOW_SUBSCRIPTION_TIME * self.interests.len() as u32
    }

    pub fn has_imports(&self, topic: Topic) -> bool {
        self.interests.get(&topic).is_some_and(|interest| interest.has_imports)
    }

    pub fn find_topic(&self, handle: Handle) -> Option<Topic> {
        self.topics.get(handle as usize).copied()
    }

    /// Held events can belong to a topic that is not synchronized, so any topic's hint stands in.
    pub fn get_wrap_hint(&self, topic: Topic) -> WrapHint {
        let interest = self.interests.get(&topic).or(self.interests.values().next());
        interest.map_or(WrapHint([0; 4]), |interest| interest.wrap_hint)
    }

    /// Returns the frames that apply `changes` to a connection.
    pub fn build_frames(
        &self,
        changes: &[InterestChange],
        mode: SubscriptionMode,
    ) -> Vec<DeviceFrame> {
        let to_subscription = |interest: &Option<TopicInterest>| {
            let &TopicInterest { topic, wrap_hint, .. } =
                interest.as_ref().filter(|interest| interest.mode == TopicMode::Subscribed)?;
            Some(Subscription { handle: *self.handles.get(&topic)?, topic, wrap_hint })
        };
        let (mut subscriptions, mut handles) = (Vec::new(), Vec::new());
        for (old, new) in changes {
            match (to_subscription(old), to_subscription(new)) {
                (Some(old), None) => handles.push(old.handle),
                (old, new) if old != new => subscriptions.extend(new),
                _ => {}
            }
        }
        let unsubscribe = (!handles.is_empty()).then_some(DeviceFrame::Unsubscribe(handles));
        let subscribe =
            (!subscriptions.is_empty()).then_some(DeviceFrame::Subscribe { mode, subscriptions });
        unsubscribe.into_iter().chain(subscribe).collect()
    }
}

/// Abbreviates the comparisons of subscribed topics, and sends their deferred subscriptions.
impl QuerySink for (&mut Links, &Subscriptions, &mut BTreeMap<ConnectionId, Session>) {
    fn send_query(
        &mut self,
        path: Path,
        topic: Topic,
        wrap_hint: WrapHint,
        query: Query,
        purpose: ComparisonPurpose,
    ) -> RequestId {
        let (links, subscriptions, sessions) = self;
        let handle =
            subscriptions.handles.get(&topic).filter(|_| subscriptions.is_subscribed(topic));
        let (Query::Compare(ranges), Some(&handle), Some(link)) =
            (&query, handle, links.get_mut(path.connection))
        else {
            return links.send_query(path, topic, wrap_hint, query);
        };
        if let Some(session) = sessions.get_mut(&path.connection)
            && session.deferred_topics.remove(&topic)
        {
            let subscriptions = vec![Subscription { handle, topic, wrap_hint }];
            link.send(&DeviceFrame::Subscribe { mode: session.mode, subscriptions });
        }
        let replica = to_relay_prefix(&path.replica);
        let ranges =
            ranges.iter().map(|&(range, own)| (range, (own.count > 0).then_some(own))).collect();
        let known_version =
            sessions.get(&path.connection).map_or(0, |session| session.get_known_version(topic));
        link.send_request(|request_id| DeviceFrame::Compare {
            request_id,
            handle,
            replica,
            known_version,
            purpose,
            ranges,
        })
    }
}
