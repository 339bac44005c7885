//! Subscriptions, and the loop that queues an event for each. One delivery costs a reference count
//! and a queue entry.

use std::collections::{BTreeMap, BTreeSet};
use std::num::NonZeroU32;
use std::time::Duration;

use bytes::Bytes;
use hoska_wire::fragment::MAX_INLINE_LENGTH;
use hoska_wire::frame::{
    Handle, MAX_SHARED_LENGTH, Refusal, RelayFrame, ReplicaVersion, Subscription, SubscriptionMode,
};
use hoska_wire::query::MAX_LISTED_IDS;
use hoska_wire::{Class, Envelope, Fingerprint, ShortId, Topic, WrapHint};

use super::outbox::{Generation, SharedFrame};
use super::requests::to_limit_error;
use super::{ANNOUNCE_TICKS, Shard};
use crate::endpoint::{ConnectionKey, Time};
use crate::message::RouterInput;
use crate::rate_limit::RateLimit;
use crate::refusal::OVERLOADED;

/// Waiting for more than one full TLS record saves little.
const COALESCING_LENGTH: usize = 32 << 10;
/// The broadcasts per second and topic that are passed on in an overload or on a congested uplink.
const CONGESTED_BROADCAST_RATE: NonZeroU32 = NonZeroU32::MIN;
/// Those that auditors get, which exceeds the rate of one requester. An auditor's edge delivers
/// them too, and a few requesters would otherwise fill a narrow link with the second copies.
const AUDITED_BROADCAST_RATE: NonZeroU32 = NonZeroU32::new(2).unwrap();

/// For one connection. Every delivery and removal of a topic takes time for each of its handles.
const MAX_HANDLES_PER_TOPIC: usize = 4;

/// The subscribers of one topic within a shard.
#[derive(Debug, Default)]
pub(super) struct TopicState {
    recipients: Vec<Subscriber>,
    auditors: Vec<Subscriber>,
    /// The start of the last delivered envelope. The header of a key event is longer than this, so
    /// it is the same for every recipient although their wraps differ.
    previous: Vec<u8>,
    unannounced_ids: Vec<ShortId>,
    next_announcement_tick: u64,
    broadcast_limit: RateLimit,
    audited_broadcast_limit: RateLimit,
    /// Whether a Web Push subscription needs its events.
    pub is_watched: bool,
    /// What leases state for the topic.
    pub control_fingerprint: Option<Fingerprint>,
}

#[derive(Debug)]
struct Subscriber {
    connection: ConnectionKey,
    handle: Handle,
    wrap_hint: WrapHint,
    /// The generation of the connection's outbox in which it was sent [`TopicState::previous`].
    generation: Option<Generation>,
}

impl TopicState {
    pub fn iter_subscribers(&self) -> impl Iterator<Item = (ConnectionKey, Handle)> {
        self.recipients.iter().chain(&self.auditors).map(|entry| (entry.connection, entry.handle))
    }

    /// Returns the mode that the subscription had.
    fn remove_subscriber(
        &mut self,
        connection: ConnectionKey,
        handle: Handle,
    ) -> Option<SubscriptionMode> {
        for (mode, subscribers) in [
            (SubscriptionMode::Deliver, &mut self.recipients),
            (SubscriptionMode::Audit, &mut self.auditors),
        ] {
            let is_match =
                |entry: &Subscriber| (entry.connection, entry.handle) == (connection, handle);
            if let Some(index) = subscribers.iter().position(is_match) {
                subscribers.swap_remove(index);
                return Some(mode);
            }
        }
        None
    }
}

impl Shard {
    pub(super) fn add_subscriptions(
        &mut self,
        connection: ConnectionKey,
        mode: SubscriptionMode,
        subscriptions: Vec<Subscription>,
        now: Time,
    ) -> Result<(), Refusal> {
        let Some(session) = self.sessions.get_mut(connection) else { return Ok(()) };
        let limit = self.context.limits.max_subscriptions;
        let is_new =
            |entry: &&Subscription| !session.requests.subscriptions.contains_key(&entry.handle);
        let added_count = subscriptions.iter().filter(is_new).count();
        let count = session.requests.subscriptions.len() + added_count;
        if count > limit || subscriptions.len() > limit {
            return Err(to_limit_error("subscription list", count.max(subscriptions.len()), limit));
        }
        let is_followed = |entry: &&Subscription| self.topics.contains_key(&entry.topic);
        let new_topic_count =
            subscriptions.len() - subscriptions.iter().filter(is_followed).count();
        let limits = &self.context.limits;
        session.requests.quota.lock().admit_subscriptions(
            added_count,
            new_topic_count,
            limits,
            now,
        )?;
        let previous_count = session.requests.subscriptions.len();
        session.outbox.restart_front_coding();
        if !session.outbox.is_empty() {
            // A standby that becomes active needs its announcements now.
            self.scheduler.write_now(connection, &mut session.schedule, now);
        }
        let (mut new_topics, mut replaced_topics) = (Vec::new(), Vec::new());
        let (mut changed_handles, mut result) = (BTreeSet::new(), Ok(()));
        for Subscription { handle, topic, wrap_hint } in subscriptions {
            let replaced = session.requests.subscriptions.insert(handle, topic);
            if replaced != Some(topic) {
                session.record_subscription_change(handle, now);
            }
            if let Some(replaced) = replaced
                && let Some(state) = self.topics.get_mut(&replaced)
            {
                if state.remove_subscriber(connection, handle) != Some(mode) {
                    session.requests.resubscribed_at = now;
                    changed_handles.insert(handle);
                }
                replaced_topics.push(replaced);
            }
            let state = self.topics.entry(topic).or_insert_with(|| {
                new_topics.push(topic);
                TopicState::default()
            });
            let subscribers = match mode {
                SubscriptionMode::Deliver => &mut state.recipients,
                SubscriptionMode::Audit => &mut state.auditors,
            };
            subscribers.push(Subscriber { connection, handle, wrap_hint, generation: None });
            let count = subscribers.iter().filter(|entry| entry.connection == connection).count();
            if count > MAX_HANDLES_PER_TOPIC {
                result = Err(to_limit_error("a topic's handle list", count, MAX_HANDLES_PER_TOPIC));
                break;
            }
        }
        session.requests.quota.lock().subscription_count +=
            session.requests.subscriptions.len() - previous_count;
        // A device ignores what a demoted edge delivers, and compares again.
        if mode == SubscriptionMode::Audit && self.live_delay.is_some() {
            session.outbox.discard_live(&changed_handles);
        }
        // It also ignores the answers to the queries of its previous role.
        if !changed_handles.is_empty() {
            let (request_ids, length) = session.outbox.discard_backlog();
            self.query_memory.release(session.get_requester(), length);
            request_ids
                .into_iter()
                .for_each(|id| self.refuse_request(connection, id, OVERLOADED, now));
            self.dispatch_requests(connection, now);
        }
        if !new_topics.is_empty() {
            self.send_to_router(RouterInput::Subscribe { shard: self.index, topics: new_topics });
        }
        self.remove_unused_topics(replaced_topics);
        result
    }

    pub(super) fn list_subscriptions(&self, connection: ConnectionKey) -> Vec<Subscription> {
        let Some(session) = self.sessions.get(connection) else { return Vec::new() };
        let find_subscription = |(&handle, &topic)| {
            let TopicState { recipients, auditors, .. } = self.topics.get(&topic)?;
            let is_match =
                |entry: &&Subscriber| (entry.connection, entry.handle) == (connection, handle);
            let wrap_hint = recipients.iter().chain(auditors).find(is_match)?.wrap_hint;
            Some(Subscription { handle, topic, wrap_hint })
        };
        session.requests.subscriptions.iter().filter_map(find_subscription).collect()
    }

    /// Gives all subscriptions of `connection` the `mode`, and returns those that had the other. Unlike
    /// a change by the device, it keeps the queued output, and announces what is still unannounced.
    pub(super) fn move_subscriptions(
        &mut self,
        connection: ConnectionKey,
        mode: SubscriptionMode,
    ) -> Vec<Subscription> {
        let Some(session) = self.sessions.get_mut(connection) else { return Vec::new() };
        let mut moved = Vec::new();
        for (&handle, &topic) in &session.requests.subscriptions {
            let Some(state) = self.topics.get_mut(&topic) else { continue };
            let (source, target) = match mode {
                SubscriptionMode::Deliver => (&mut state.auditors, &mut state.recipients),
                SubscriptionMode::Audit => (&mut state.recipients, &mut state.auditors),
            };
            let is_match = |it: &Subscriber| (it.connection, it.handle) == (connection, handle);
            let Some(index) = source.iter().position(is_match) else { continue };
            let subscriber = Subscriber { generation: None, ..source.swap_remove(index) };
            moved.push(Subscription { handle, topic, wrap_hint: subscriber.wrap_hint });
            target.push(subscriber);
            if mode == SubscriptionMode::Deliver {
                for ids in state.unannounced_ids.chunks(MAX_LISTED_IDS) {
                    let frame = SharedFrame::encode_announcement(ids.to_vec());
                    session.outbox.push_live(handle, &frame, self.last_tick);
                }
            }
        }
        moved
    }

    /// Delivers an earlier event to a subscription that has just become a recipient.
    pub(super) fn replay_event(
        &mut self,
        connection: ConnectionKey,
        subscription: Subscription,
        envelope: &Envelope,
        now: Time,
    ) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let encoding = envelope.trim_wraps(subscription.wrap_hint);
        let frame = match envelope.core_bytes().len() > MAX_INLINE_LENGTH {
            true => SharedFrame::encode_offer(self.context.fragments.add_download(&encoding)),
            false => SharedFrame::encode_delivery(&[], &encoding),
        };
        session.outbox.push_live(subscription.handle, &frame, now);
        self.context.metrics.deliveries.inc();
    }

    pub(super) fn remove_subscriptions(&mut self, connection: ConnectionKey, handles: Vec<Handle>) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let mut topics = Vec::new();
        for handle in handles {
            if let Some(topic) = session.requests.subscriptions.remove(&handle)
                && let Some(state) = self.topics.get_mut(&topic)
            {
                state.remove_subscriber(connection, handle);
                session.record_subscription_change(handle, self.last_tick);
                topics.push(topic);
            }
        }
        session.requests.quota.lock().subscription_count -= topics.len();
        self.remove_unused_topics(topics);
    }

    pub(super) fn clear_subscriptions(&mut self, connection: ConnectionKey) {
        if let Some(session) = self.sessions.get(connection) {
            self.remove_subscriptions(
                connection,
                session.requests.subscriptions.keys().copied().collect(),
            );
        }
    }

    pub(super) fn remove_unused_topics(&mut self, mut topics: Vec<Topic>) {
        let is_unused = |state: &TopicState| {
            state.recipients.is_empty() && state.auditors.is_empty() && !state.is_watched
        };
        topics.retain(|topic| {
            self.topics.get(topic).is_some_and(is_unused) && self.topics.remove(topic).is_some()
        });
        if !topics.is_empty() {
            self.send_to_router(RouterInput::Unsubscribe { shard: self.index, topics });
        }
    }

    /// Returns the number of recipients.
    pub(super) fn deliver_event(
        &mut self,
        envelope: &Envelope,
        arrived_at: Time,
        now: Time,
    ) -> u64 {
        let Some(state) = self.topics.get_mut(&envelope.topic()) else { return 0 };
        if !state.auditors.is_empty() {
            if state.unannounced_ids.is_empty() {
                self.unannounced_topics.push(envelope.topic());
            }
            state.unannounced_ids.push(envelope.id().to_short());
        }
        if state.is_watched {
            super::push::report_event(&self.context, envelope);
        }
        if state.recipients.is_empty() {
            return 0;
        }
        let (has_wraps, is_urgent) =
            (envelope.key_seal().is_some(), envelope.header().class == Class::Urgent);
        let is_long = envelope.core_bytes().len() > MAX_INLINE_LENGTH;
        // Indexed by whether the recipient has the previous envelope.
        let mut frames: [Option<SharedFrame>; 2] = [None, None];
        let short_id = envelope.id().to_short();
        let publisher = self.publishers.get(&short_id).copied();
        for subscriber in &mut state.recipients {
            let Some(session) = self.sessions.get_mut(subscriber.connection) else { continue };
            if publisher == Some(subscriber.connection) {
                subscriber.generation = None;
                let frame = SharedFrame::encode_announcement(vec![short_id]);
                session.outbox.push_live(subscriber.handle, &frame, now);
                self.scheduler.write_soon(subscriber.connection, &mut session.schedule, now);
                continue;
            }
            let generation = session.outbox.generation();
            let is_overtaking = is_urgent && session.outbox.is_behind();
            subscriber.generation.take_if(|_| is_overtaking);
            let has_previous = !is_long
                && !is_overtaking
                && subscriber.generation.replace(generation) == Some(generation);
            let frame = &mut frames[usize::from(has_previous)];
            if has_wraps {
                *frame = None;
            }
            let frame = frame.get_or_insert_with(|| {
                if is_long {
                    let encoding = envelope.trim_wraps(subscriber.wrap_hint);
                    return SharedFrame::encode_offer(
                        self.context.fragments.add_download(&encoding),
                    );
                }
                let previous = if has_previous { &state.previous[..] } else { &[] };
                SharedFrame::encode_delivery(previous, &envelope.trim_wraps(subscriber.wrap_hint))
            });
            session.outbox.push_frame(subscriber.handle, frame, is_overtaking, now);
            if is_urgent || session.outbox.live_length() >= COALESCING_LENGTH {
                self.scheduler.write_now(subscriber.connection, &mut session.schedule, now);
            } else {
                self.scheduler.write_soon(subscriber.connection, &mut session.schedule, arrived_at);
            }
        }
        if !is_long {
            let core = envelope.core_bytes();
            core[..core.len().min(MAX_SHARED_LENGTH)].clone_into(&mut state.previous);
        }
        state.recipients.len() as u64
    }

    /// Auditors get it too, or an edge that drops broadcasts could keep its devices from ever
    /// answering a key request.
    pub(super) fn deliver_broadcast(&mut self, topic: &Topic, payload: Bytes, now: Time) {
        let Some(state) = self.topics.get_mut(topic) else { return };
        // Every device that waits for keys asks all members for them, and again while the answer is late.
        let is_congested = self.page_queue.is_active()
            || self.live_delay > Some(Duration::ZERO)
            || self.context.load.is_overloaded(now);
        if is_congested && !state.broadcast_limit.try_consume(CONGESTED_BROADCAST_RATE, now) {
            return;
        }
        let frame = SharedFrame::encode_broadcast(payload);
        let is_audited = state.audited_broadcast_limit.try_consume(AUDITED_BROADCAST_RATE, now);
        let auditors = state.auditors.iter().filter(|_| is_audited);
        for subscriber in state.recipients.iter().chain(auditors) {
            if let Some(session) = self.sessions.get_mut(subscriber.connection) {
                session.outbox.push_live(subscriber.handle, &frame, now);
                self.scheduler.write_soon(subscriber.connection, &mut session.schedule, now);
            }
        }
    }

    pub(super) fn send_checkpoint(
        &mut self,
        topic: &Topic,
        only_connection: Option<ConnectionKey>,
        ids: &[ShortId],
        versions: &[ReplicaVersion],
        now: Time,
    ) {
        let Some(state) = self.topics.get(topic) else { return };
        let subscribers = state.recipients.iter().chain(&state.auditors);
        let is_selected =
            |it: &&Subscriber| only_connection.is_none_or(|only| only == it.connection);
        for &Subscriber { connection, handle, .. } in subscribers.filter(is_selected) {
            let Some(session) = self.sessions.get_mut(connection) else { continue };
            for ids in ids.chunks(MAX_LISTED_IDS) {
                let frame = SharedFrame::encode_announcement(ids.to_vec());
                session.outbox.push_live(handle, &frame, now);
            }
            if !versions.is_empty() {
                self.context.metrics.checkpoints.inc();
                let frame = SharedFrame::encode_checkpoint(versions.to_vec());
                session.outbox.push_live(handle, &frame, now);
            }
            self.scheduler.write_soon(connection, &mut session.schedule, now);
        }
    }

    pub(super) fn report_skipped_topics(&mut self, topics: &[Topic], now: Time) {
        let mut handles = BTreeMap::<ConnectionKey, Vec<Handle>>::new();
        for state in topics.iter().filter_map(|topic| self.topics.get(topic)) {
            for subscriber in state.recipients.iter().chain(&state.auditors) {
                handles.entry(subscriber.connection).or_default().push(subscriber.handle);
            }
        }
        for (connection, handles) in handles {
            self.context.metrics.resyncs.inc_by(handles.len() as u64);
            self.send_response(connection, &RelayFrame::Skipped(handles), now);
        }
    }

    /// Returns the length of the longest outbox.
    pub fn get_max_queue_length(&mut self) -> usize {
        let outboxes = self.sessions.iter_mut().map(|(_, session)| &session.outbox);
        let lengths =
            outboxes.map(|it| it.live_length() + it.responses_length() + it.answers_length());
        lengths.max().unwrap_or(0)
    }

    /// Queues announcements without scheduling writes, which the sweep spreads over time.
    pub(super) fn queue_announcements(&mut self, now: Time) {
        for topic in std::mem::take(&mut self.unannounced_topics) {
            let Some(state) = self.topics.get_mut(&topic) else { continue };
            if self.tick_count < state.next_announcement_tick {
                self.unannounced_topics.push(topic);
                continue;
            }
            state.next_announcement_tick = self.tick_count + ANNOUNCE_TICKS;
            for ids in std::mem::take(&mut state.unannounced_ids).chunks(MAX_LISTED_IDS) {
                let frame = SharedFrame::encode_announcement(ids.to_vec());
                for auditor in &state.auditors {
                    if let Some(session) = self.sessions.get_mut(auditor.connection) {
                        session.outbox.push_live(auditor.handle, &frame, now);
                    }
                }
            }
        }
    }
}
