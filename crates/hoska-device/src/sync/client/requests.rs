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
        for (topic, ids) in self.audit.find_omissions(replica, grace_period, now)? {
            self.fetch_omitted(topic, ids);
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
        let standby = self.links.standby().and_then(|connection| self.links.get(connection));
        let has_standby = standby.is_some_and(|link| link.is_responsive(now));
        match request {
            Request::Fetch { topic, ids, attempt } => {
                let ids = ids.iter().map(EventId::to_short).collect();
                let fetch =
                    Fetch { ids, fallbacks: self.list_holders(topic, attempt), is_audit: false };
                // Attempts alternate between the two edges, so neither can withhold an event.
                let standby = self.standby.as_mut().filter(|_| has_standby && attempt % 2 == 1);
                if let Some(session) = standby.or(self.edge.as_mut()) {
                    session.reconciler.fetch_events(
                        topic,
                        self.subscriptions.get_wrap_hint(topic),
                        fetch,
                    );
                }
            }
            Request::Broadcast { topic, payload } => {
                let standby = self.links.standby().filter(|_| has_standby && self.rng.random());
                if let Some(link) =
                    standby.or(self.links.edge()).and_then(|id| self.links.get_mut(id))
                {
                    link.send(&DeviceFrame::Broadcast { topic, payload });
                }
            }
        }
    }

    fn fetch_omitted(&mut self, topic: Topic, ids: Vec<ShortId>) {
        let fetch = Fetch { ids, fallbacks: self.list_holders(topic, 0), is_audit: true };
        if let Some(session) = self.standby.as_mut().or(self.edge.as_mut()) {
            session.reconciler.fetch_events(topic, self.subscriptions.get_wrap_hint(topic), fetch);
        }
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
