//! Requests particular events: missing dependencies, and those that only the standby announced.

use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, Holder};
use hoska_wire::placement::HOME_COUNT;
use hoska_wire::{EventId, ShortId, Topic};
use rand::RngExt;

use super::Client;
use crate::Error;
use crate::replica::{Replica, Request};
use crate::sync::Time;
use crate::sync::reconciler::Fetch;

/// Bounds the polling rate if the replica has more due requests than it returns at once.
const MIN_REQUEST_INTERVAL: Duration = Duration::from_millis(50);

impl Client {
    pub(super) fn request_missing(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        let edge = self.links.edge().and_then(|connection| self.links.get(connection));
        let grace_period = edge.map(|link| link.get_tolerance() * 3 / 2).unwrap_or_default();
        for (topic, ids, attempt) in self.audit.find_omissions(replica, grace_period, now)? {
            self.fetch_events(topic, ids, attempt, true, now);
        }

        let Some(delay) = replica.get_request_delay().filter(|_| self.edge.is_some()) else {
            (self.unreported_time, self.request_time) = (Duration::ZERO, None);
            return Ok(());
        };
        if self.unreported_time >= delay.max(MIN_REQUEST_INTERVAL) {
            for request in replica.poll_requests(self.unreported_time)? {
                self.send_request(request, now);
            }
            self.unreported_time = Duration::ZERO;
        }
        let delay = replica.get_request_delay().map(|delay| delay.max(MIN_REQUEST_INTERVAL));
        self.request_time = delay.map(|delay| now + delay.saturating_sub(self.unreported_time));
        Ok(())
    }

    fn send_request(&mut self, request: Request, now: Time) {
        match request {
            Request::Fetch { topic, ids, attempt } => {
                let ids = ids.iter().map(EventId::to_short).collect();
                self.fetch_events(topic, ids, attempt, false, now);
            }
            Request::Broadcast { topic, payload } => {
                let has_standby = self.has_responsive_standby(now);
                let standby = self.links.standby().filter(|_| has_standby && self.rng.random());
                if let Some(link) =
                    standby.or(self.links.edge()).and_then(|id| self.links.get_mut(id))
                {
                    link.send(&DeviceFrame::Broadcast { topic, payload });
                }
            }
        }
    }

    /// Attempts alternate between the two connections, so neither can withhold an event. An audit
    /// starts at the standby.
    fn fetch_events(
        &mut self,
        topic: Topic,
        ids: Vec<ShortId>,
        attempt: u32,
        is_audit: bool,
        now: Time,
    ) {
        let has_second_route = self.has_responsive_standby(now);
        let fallbacks = self.list_holders(topic, attempt);
        let fetch = Fetch { ids, fallbacks, is_audit, has_second_route };
        let uses_standby = has_second_route && attempt.is_multiple_of(2) == is_audit;
        if let Some(session) = self.standby.as_mut().filter(|_| uses_standby).or(self.edge.as_mut())
        {
            session.reconciler.fetch_events(topic, self.subscriptions.get_wrap_hint(topic), fetch);
        }
    }

    fn has_responsive_standby(&self, now: Time) -> bool {
        let standby = self.links.standby().and_then(|connection| self.links.get(connection));
        standby.is_some_and(|link| link.is_responsive(now))
    }

    /// Lists the holders to ask, last first: the edge's choice, which may be a stand-in, then each
    /// home, and from the second attempt on one of the other relays in turn.
    fn list_holders(&self, topic: Topic, attempt: u32) -> Vec<Holder> {
        let relays = self.links.rank_holders(topic);
        let (homes, others) = relays.split_at(HOME_COUNT.min(relays.len()));
        let other = attempt
            .checked_sub(1)
            .and_then(|index| others.iter().cycle().nth(index as usize % others.len().max(1)));
        let relays = other.into_iter().chain(homes);
        relays.map(|relay| Holder::Exactly(*relay)).chain([Holder::Any]).collect()
    }
}
