//! Requests what held events wait for.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_group::RequestKind;
use hoska_wire::frame::DeviceFrame;
use hoska_wire::{Class, EventId, ShortId, Topic};
use rand::RngExt;

use super::Client;
use crate::reconciler::{Reconciler, SYNCED_CLASSES};
use crate::store::{Request, SyncStore};
use crate::{ConnectionId, Time};
use hoska_base::Error;

/// Bounds the polling rate if the store has more due requests than it returns at once.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// The most connected time that a restart can lose, while something is missing.
const MAX_UNREPORTED_TIME: Duration = Duration::from_mins(5);
/// The most by which a new delay is shortened. It also bounds the commits that prevent more.
const MAX_CLOCK_LAG: Duration = Duration::from_secs(1);

/// The bytes of a query apart from its IDs, and the paths on which a fetch of orphans is repeated.
const QUERY_LENGTH: usize = 100;
const FETCH_PATH_COUNT: usize = 4;

/// What pays for a request. The store repeats one that has no credit. The fetches of the device's own
/// groups need none: they involve no other member, and their priority falls with the second attempt.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum RequestAccount {
    /// Those of all groups that the device only forwards.
    ForwardedFetches,
    /// Those of one group, apart from its requests for keys.
    EventBroadcasts(Topic),
    KeyBroadcasts(Topic),
}

impl Client {
    pub(super) fn request_missing(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        if self.refused_downloads.advance(store, &mut self.reconciler, now)
            && store.get_request_delay().is_some()
            && let Err(error) = store.expedite_requests()
        {
            self.record_store_error(&error);
        }
        let Some(delay) = get_poll_delay(store).filter(|_| self.links.edge().is_some()) else {
            // Otherwise a backoff that is longer than every connection would never end.
            if store.get_request_delay().is_some() && !self.unreported_time.is_zero() {
                store.poll_requests(self.unreported_time)?;
            }
            (self.unreported_time, self.request_time) = (Duration::ZERO, None);
            return Ok(());
        };
        if self.unreported_time >= delay {
            self.poll_requests(store, now)?;
        }
        let delay = get_poll_delay(store);
        self.request_time = delay.map(|delay| now + delay.saturating_sub(self.unreported_time));
        Ok(())
    }

    /// Brings the store's clock up to date before an arrival or a group's work starts a delay,
    /// which the time that has already passed would otherwise end.
    pub(super) fn report_connected_time(
        &mut self,
        store: &mut impl SyncStore,
        now: Time,
    ) -> Result<(), Error> {
        let has_work = !self.arrivals.is_empty() || !store.get_groups_with_drafts().is_empty();
        if has_work
            && self.request_time.is_some()
            && self.unreported_time > MAX_CLOCK_LAG
            && self.store_retry_time.is_none()
        {
            self.poll_requests(store, now)?;
        }
        Ok(())
    }

    fn poll_requests(&mut self, store: &mut impl SyncStore, now: Time) -> Result<(), Error> {
        let mut topics_lacking_keys = BTreeSet::new();
        self.request_share.advance(self.publisher.get_uplink_rate(), now);
        for request in store.poll_requests(self.unreported_time)? {
            topics_lacking_keys.extend(find_repeated_key_request(&request));
            if !self.is_premature(&request)
                && let Some(request) = self.remove_unanswered_ids(request)
            {
                self.send_request(request, now);
            }
        }
        self.unreported_time = Duration::ZERO;
        topics_lacking_keys
            .into_iter()
            .try_for_each(|topic| self.reconciler.request_wraps(store, topic))
    }

    /// Returns whether a running round may still bring the events. After an outage every device
    /// would ask, and the copies and the members' uploads would displace the downloads. Only a first
    /// fetch overtakes a backlog of messages.
    fn is_premature(&self, request: &Request) -> bool {
        let is_downloading = |topic, class| self.reconciler.is_downloading(topic, class);
        match *request {
            Request::Fetch { topic, attempt, .. } => {
                is_downloading(topic, Class::Control)
                    || (attempt > 0 && is_downloading(topic, Class::Message))
            }
            Request::Broadcast { topic, ref payload } => {
                SYNCED_CLASSES.iter().any(|class| self.reconciler.is_catching_up(topic, *class))
                    && hoska_group::Request::decode(payload)
                        .is_ok_and(|request| request.kind == RequestKind::LostEvents)
            }
        }
    }

    /// Members upload what they are asked for, so they are not asked for an event whose fetch only
    /// waits for the link or for space.
    fn remove_unanswered_ids(&self, request: Request) -> Option<Request> {
        let Request::Broadcast { topic, payload } = &request else { return Some(request) };
        match hoska_group::Request::decode(payload) {
            Ok(mut decoded) if decoded.kind == RequestKind::LostEvents => {
                let unanswered_ids = self.reconciler.list_unanswered_ids(*topic);
                decoded.ids.retain(|id| {
                    !unanswered_ids.contains(&id.to_short())
                        && !self.refused_downloads.has_chunk(id.to_short())
                });
                let (topic, payload) = (*topic, decoded.encode().into());
                (!decoded.ids.is_empty()).then_some(Request::Broadcast { topic, payload })
            }
            _ => Some(request),
        }
    }

    fn send_request(&mut self, request: Request, now: Time) {
        match request {
            Request::Fetch { topic, mut ids, mut attempt } => {
                if self.subscriptions.is_forwarded(topic) {
                    let length =
                        FETCH_PATH_COUNT * (QUERY_LENGTH + ids.len() * size_of::<ShortId>());
                    if !self.request_share.try_charge(RequestAccount::ForwardedFetches, length) {
                        return;
                    }
                    attempt = attempt.max(Reconciler::FIRST_REPEATED_ATTEMPT);
                }
                ids.retain(|id| self.refused_downloads.admit_request(id.to_short()));
                let ids = ids.iter().map(EventId::to_short).collect();
                let wrap_hint = self.subscriptions.get_wrap_hint(topic);
                self.reconciler.fetch_missing(topic, wrap_hint, ids, attempt);
            }
            // Members answer no device that is outside their group.
            Request::Broadcast { topic, .. } if self.subscriptions.is_forwarded(topic) => {}
            Request::Broadcast { topic, payload } => {
                let account = match hoska_group::Request::decode(&payload).map(|it| it.kind) {
                    Ok(RequestKind::Keys) => RequestAccount::KeyBroadcasts(topic),
                    _ => RequestAccount::EventBroadcasts(topic),
                };
                if !self.request_share.try_charge(account, payload.len()) {
                    return;
                }
                // Neither the edge nor the standby can withhold every attempt. Listeners hear other relays.
                let standby = self.links.standby().filter(|id| self.is_responsive(*id, now));
                let first = standby.filter(|_| self.rng.random()).or(self.links.edge());
                let frame = DeviceFrame::Broadcast { topic, payload };
                for connection in
                    Vec::from_iter(first.into_iter().chain(self.links.iter_listeners()))
                {
                    self.links.send(connection, &frame);
                }
            }
        }
    }

    pub(super) fn is_responsive(&self, connection: ConnectionId, now: Time) -> bool {
        self.links.get(connection).is_some_and(|link| link.is_responsive(now))
    }
}

/// Returns the topic of a request for keys that a fetch has not opened.
fn find_repeated_key_request(request: &Request) -> Option<Topic> {
    let Request::Broadcast { topic, payload } = request else { return None };
    let request = hoska_group::Request::decode(payload).ok()?;
    (request.kind == RequestKind::Keys && request.attempt > 0).then_some(*topic)
}

fn get_poll_delay(store: &impl SyncStore) -> Option<Duration> {
    store.get_request_delay().map(|delay| delay.clamp(MIN_REQUEST_INTERVAL, MAX_UNREPORTED_TIME))
}
