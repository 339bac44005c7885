//! Lets a standby deliver in place of a suspected edge, before the device has noticed anything.
//!
//! Each device names its other relay. When that one is suspected, the shard tells the device. If it
//! was the edge, the shard also delivers the recent events and all further ones, until the device
//! sets its mode or its partner again.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use hoska_wire::frame::{Partner, RelayFrame, RelayPrefix, SubscriptionMode};
use hoska_wire::{Envelope, Topic};

use super::Shard;
use super::session::Phase;
use crate::endpoint::{ConnectionKey, Time};
use crate::event_batch::EventBatch;

/// How long before its last sign of life an edge may have received an event that it has not written.
const REPLAY_MARGIN: Duration = Duration::from_millis(100);
/// Devices get older events by comparing.
const CACHE_DURATION: Duration = Duration::from_secs(1);
/// The shards cache the same batches, so this is also about the limit of the relay.
const MAX_CACHE_LENGTH: usize = 32 << 20;

#[derive(Default)]
pub(super) struct Takeovers {
    /// Each with the last time at which it has sent anything.
    suspected_relays: BTreeMap<RelayPrefix, Time>,
    /// The recent events, with their arrival times.
    cache: VecDeque<(Time, Arc<EventBatch>)>,
    cache_length: usize,
}

/// The part of a session that concerns the device's other relay.
#[derive(Default)]
pub(super) struct PartnerState {
    partner: Option<Partner>,
    is_taken_over: bool,
    /// Earlier events are not replayed, because a device disconnects a relay that repeats itself.
    replay_start: Time,
}

impl Takeovers {
    pub fn is_suspected(&self, relay: &RelayPrefix) -> bool {
        self.suspected_relays.contains_key(relay)
    }

    pub fn cache_batch(&mut self, batch: Arc<EventBatch>, now: Time) {
        self.cache_length += batch.length;
        self.cache.push_back((now, batch));
        self.remove_expired(now);
    }

    pub fn remove_expired(&mut self, now: Time) {
        while let Some((_, batch)) = self.cache.pop_front_if(|(time, _)| {
            self.cache_length > MAX_CACHE_LENGTH || now > *time + CACHE_DURATION
        }) {
            self.cache_length -= batch.length;
        }
    }
}

type CacheIndex<'a> = HashMap<Topic, Vec<(Time, &'a Envelope)>>;

/// Groups the events of `shard` by topic, oldest first.
fn index_cache(cache: &VecDeque<(Time, Arc<EventBatch>)>, shard: usize) -> CacheIndex<'_> {
    let mut index = CacheIndex::default();
    for (time, batch) in cache {
        for envelope in batch.iter_events(shard) {
            index.entry(envelope.topic()).or_default().push((*time, envelope));
        }
    }
    index
}

impl PartnerState {
    pub fn get_relay(&self) -> Option<RelayPrefix> {
        self.partner.map(|partner| partner.relay)
    }

    /// Records that the device has chosen the mode of all subscriptions itself. No takeover follows
    /// until it names an edge again, because the end of one would revert that mode.
    pub fn record_mode(&mut self, now: Time) {
        (self.is_taken_over, self.replay_start) = (false, now);
        self.partner.iter_mut().for_each(|partner| partner.is_edge = false);
    }
}

impl Shard {
    /// Ends a takeover, because the device has heard from its edge or has another one.
    pub(super) fn set_partner(&mut self, connection: ConnectionKey, partner: Partner, now: Time) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let state = &mut session.requests.partner;
        let is_new = state.partner.replace(partner).is_none_or(|old| old.relay != partner.relay);
        if state.is_taken_over {
            (state.is_taken_over, state.replay_start) = (false, now);
            self.move_subscriptions(connection, SubscriptionMode::Audit);
        }
        if is_new && self.takeovers.suspected_relays.contains_key(&partner.relay) {
            self.send_suspected_relays(connection, now);
        }
    }

    /// Tells only the devices whose other relay is suspected, so a failure costs no write to the rest.
    pub(super) fn set_suspected_relays(&mut self, relays: BTreeMap<RelayPrefix, Time>, now: Time) {
        let previous = std::mem::replace(&mut self.takeovers.suspected_relays, relays);
        let relays = &self.takeovers.suspected_relays;
        if relays.keys().all(|relay| previous.contains_key(relay)) {
            return;
        }
        let mut affected = Vec::new();
        for (connection, session) in self.sessions.iter_mut() {
            if let Some(Partner { relay, is_edge }) = session.requests.partner.partner
                && let Some(&silence_start) = relays.get(&relay)
                && session.phase == Phase::Authorized
            {
                let is_due = is_edge && !previous.contains_key(&relay);
                affected.push((connection, is_due.then_some(silence_start)));
            }
        }
        // Second copies would delay the first ones of a congested uplink.
        let can_replay = self.live_delay.is_none_or(|it| it < REPLAY_MARGIN);
        let batches = can_replay.then(|| self.takeovers.cache.clone());
        let cache = batches.as_ref().map(|batches| index_cache(batches, self.index));
        for (connection, silence_start) in affected {
            self.send_suspected_relays(connection, now);
            if let Some((cache, silence_start)) = cache.as_ref().zip(silence_start) {
                self.take_over(connection, cache, silence_start, now);
            }
        }
    }

    fn send_suspected_relays(&mut self, connection: ConnectionKey, now: Time) {
        let relays = self.takeovers.suspected_relays.keys().copied().collect();
        self.send_response(connection, &RelayFrame::Suspected(relays), now);
    }

    fn take_over(
        &mut self,
        connection: ConnectionKey,
        cache: &CacheIndex<'_>,
        silence_start: Time,
        now: Time,
    ) {
        let Some(session) = self.sessions.get_mut(connection) else { return };
        let state = &mut session.requests.partner;
        state.is_taken_over = true;
        let start = silence_start.saturating_sub(REPLAY_MARGIN).max(state.replay_start);
        self.context.metrics.takeovers.inc();
        for subscription in self.move_subscriptions(connection, SubscriptionMode::Deliver) {
            let events = cache.get(&subscription.topic).into_iter().flatten();
            for (_, envelope) in events.filter(|(time, _)| *time > start) {
                self.replay_event(connection, subscription, envelope, now);
            }
        }
    }
}
