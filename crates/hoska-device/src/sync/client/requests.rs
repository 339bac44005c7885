//! Requests what held events wait for.

use std::time::Duration;

use hoska_group::RequestKind;
use hoska_wire::frame::{DeviceFrame, Holder};
use hoska_wire::placement::HOME_COUNT;
use hoska_wire::{Class, EventId, Topic};
use rand::RngExt;

use super::Client;
use crate::Error;
use crate::replica::{Replica, Request};
use crate::sync::reconciler::{Fetch, SYNCED_CLASSES};
use crate::sync::session::Session;
use crate::sync::{ConnectionId, Time};

/// Bounds the polling rate if the replica has more due requests than it returns at once.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);
/// A chain of dependencies is fetched one by one, so each fetch starts where the last has succeeded.
const ROUTE_MEMORY: Duration = Duration::from_secs(2);

impl Client {
    pub(super) fn request_missing(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        let Some(delay) = replica.get_request_delay().filter(|_| self.sessions.edge.is_some())
        else {
            (self.unreported_time, self.request_time) = (Duration::ZERO, None);
            return Ok(());
        };
        if self.unreported_time >= delay.max(MIN_REQUEST_INTERVAL) {
            for request in replica.poll_requests(self.unreported_time)? {
                if !self.is_premature(&request, now) {
                    self.send_request(request, now);
                }
            }
            self.unreported_time = Duration::ZERO;
        }
        let delay = replica.get_request_delay().map(|delay| delay.max(MIN_REQUEST_INTERVAL));
        self.request_time = delay.map(|delay| now + delay.saturating_sub(self.unreported_time));
        Ok(())
    }

    /// Returns whether a running round may still bring the events. After an outage every device
    /// would ask, and the copies and the members' uploads would displace the downloads. Only a first
    /// fetch overtakes a backlog of messages.
    fn is_premature(&self, request: &Request, now: Time) -> bool {
        let Some(Session { reconciler, .. }) = &self.sessions.edge else { return false };
        match request {
            Request::Fetch { topic, attempt, .. } => {
                reconciler.is_downloading(*topic, Class::Control)
                    || (*attempt > 0 && reconciler.is_downloading(*topic, Class::Message))
            }
            Request::Broadcast { topic, payload } => {
                SYNCED_CLASSES.iter().any(|class| reconciler.is_comparing(*topic, *class, now))
                    && hoska_group::Request::decode(payload)
                        .is_ok_and(|it| it.kind == RequestKind::LostEvents)
            }
        }
    }

    /// Attempts alternate between the edge and the standby, so neither can withhold an event.
    /// Listeners hear other relays, so each is asked every time.
    fn send_request(&mut self, request: Request, now: Time) {
        let standby = self.links.standby().filter(|id| self.is_responsive(*id, now));
        let starts_at_standby =
            self.standby_fetch_time.is_some_and(|time| now < time + ROUTE_MEMORY);
        let uses_standby = match request {
            Request::Fetch { attempt, .. } => (attempt % 2 == 0) == starts_at_standby,
            Request::Broadcast { .. } => self.rng.random(),
        };
        let first_route = standby.filter(|_| uses_standby).or(self.links.edge());
        let routes = Vec::from_iter(first_route.into_iter().chain(self.links.iter_listeners()));
        for connection in routes {
            match request.clone() {
                Request::Fetch { topic, ids, attempt } => {
                    let fetch = Fetch {
                        ids: ids.iter().map(EventId::to_short).collect(),
                        fallbacks: self.list_holders(topic, attempt),
                        is_audit: false,
                        is_repeated: attempt >= 2,
                        is_probe: false,
                        has_second_route: Some(connection) == first_route && standby.is_some(),
                    };
                    self.start_fetch(connection, topic, fetch);
                }
                Request::Broadcast { topic, payload } => {
                    if let Some(link) = self.links.get_mut(connection) {
                        link.send(&DeviceFrame::Broadcast { topic, payload });
                    }
                }
            }
        }
    }

    pub(super) fn start_fetch(&mut self, connection: ConnectionId, topic: Topic, fetch: Fetch) {
        let wrap_hint = self.subscriptions.get_wrap_hint(topic);
        if let Some(session) = self.sessions.find_mut(connection) {
            session.reconciler.fetch_events(topic, wrap_hint, fetch);
        }
    }

    pub(super) fn is_responsive(&self, connection: ConnectionId, now: Time) -> bool {
        self.links.get(connection).is_some_and(|link| link.is_responsive(now))
    }

    /// Lists the holders to ask, last first: the edge's choice, which may be a stand-in, then each
    /// home, and from the second attempt on one of the other relays in turn.
    pub(super) fn list_holders(&self, topic: Topic, attempt: u32) -> Vec<Holder> {
        let relays = self.links.rank_holders(topic);
        let (homes, others) = relays.split_at(HOME_COUNT.min(relays.len()));
        let other = attempt
            .checked_sub(1)
            .and_then(|index| others.iter().cycle().nth(index as usize % others.len().max(1)));
        let relays = other.into_iter().chain(homes);
        relays.map(|relay| Holder::Exactly(*relay)).chain([Holder::Any]).collect()
    }
}
