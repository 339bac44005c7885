//! Passes requests for missing events between LAN peers and the relays' side of a group.

use std::collections::BTreeMap;
use std::time::Duration;

use hoska_group::RequestKind;
use hoska_wire::{EventId, ShortId, Topic};

use super::Client;
use crate::Time;
use crate::backoff::Backoff;
use crate::reconciler::Reconciler;

/// A peer repeats its requests every second, also for events that no relay has.
const FETCH_BACKOFF: Backoff =
    Backoff { initial: Duration::from_secs(1), max: Duration::from_secs(30) };
/// Further IDs wait until earlier ones have arrived or are no longer requested.
const MAX_PEER_FETCH_COUNT: usize = 1 << 12;
/// Further requests are dropped until the caller takes these. Members repeat them.
const MAX_MEMBER_REQUEST_COUNT: usize = 16;

#[derive(Default)]
pub(super) struct Gateway {
    /// For each event that a peer has requested, the number of fetches and the time of the next.
    peer_fetches: BTreeMap<ShortId, (u32, Time)>,
    member_requests: Vec<(Topic, Vec<ShortId>)>,
}

impl Gateway {
    pub fn record_broadcast(&mut self, topic: Topic, payload: &[u8]) {
        if self.member_requests.len() < MAX_MEMBER_REQUEST_COUNT
            && let Ok(request) = hoska_group::Request::decode(payload)
            && request.kind == RequestKind::LostEvents
        {
            self.member_requests.push((topic, request.ids.iter().map(EventId::to_short).collect()));
        }
    }
}

impl Client {
    /// Fetches the events `ids`, which a LAN peer and this device lack, at the lowest priority. It
    /// drops the request while many queries wait, so the peer must repeat it.
    pub fn fetch_for_peer(&mut self, topic: Topic, mut ids: Vec<ShortId>, now: Time) {
        if self.links.edge().is_none()
            || !self.subscriptions.is_subscribed(topic)
            || self.reconciler.has_long_queue()
        {
            return;
        }
        let fetches = &mut self.gateway.peer_fetches;
        fetches.retain(|_, (_, time)| now < *time + FETCH_BACKOFF.max);
        // Events that are requested together stay in one query.
        let mut delays = BTreeMap::new();
        ids.retain(|id| {
            let has_room = fetches.len() < MAX_PEER_FETCH_COUNT;
            if !fetches.get(id).map_or(has_room, |(_, time)| *time <= now)
                || !self.refused_downloads.admit_request(*id)
            {
                return false;
            }
            let (count, time) = fetches.entry(*id).or_default();
            let draw_delay = || FETCH_BACKOFF.draw_delay(*count, &mut self.rng);
            *time = now + *delays.entry(*count).or_insert_with(draw_delay);
            *count = count.saturating_add(1);
            true
        });
        let wrap_hint = self.subscriptions.get_wrap_hint(topic);
        self.reconciler.fetch_missing(topic, wrap_hint, ids, Reconciler::FIRST_REPEATED_ATTEMPT);
    }

    /// Returns the events that members have requested through relays, which a LAN peer may have.
    pub fn take_member_requests(&mut self) -> Vec<(Topic, Vec<ShortId>)> {
        std::mem::take(&mut self.gateway.member_requests)
    }
}
