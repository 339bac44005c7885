//! Fetches the events that an auditor has announced and the edge has not delivered.

use std::time::Duration;

use hoska_wire::Topic;
use hoska_wire::frame::Holder;
use rand::seq::SliceRandom;

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::audit::{FETCH_ATTEMPT_COUNT, Omission};
use crate::sync::reconciler::Fetch;
use crate::sync::{ConnectionId, Time};

/// An announced event is fetched after at most this long, because a joiner needs several in a row.
/// An edge that is still within its tolerance then keeps its role.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(2);

impl Client {
    pub(super) fn fetch_omissions(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        let allowed_delay = self.links.get_request_tolerance(now) * 3 / 2;
        let grace_period = allowed_delay.min(MAX_GRACE_PERIOD);
        for omission in self.audit.find_omissions(replica, grace_period, now)? {
            if omission.attempt >= FETCH_ATTEMPT_COUNT {
                // Unlike a fetch, a round is repeated until it succeeds.
                if self.is_fetching_from(omission.announcer) {
                    self.audit.schedule_check(now + grace_period, omission);
                } else {
                    self.schedule_audits(omission.announcer, omission.topic, now);
                }
                continue;
            }
            let is_queued_at_edge = self.is_queued_at_edge(omission.topic, now);
            let is_announcer_busy = self.is_fetching_from(omission.announcer);
            let is_queued_at_announcer = omission.attempt > 0
                && is_announcer_busy
                && self
                    .links
                    .get(omission.announcer)
                    .is_some_and(|it| it.receive_rate.is_high(now));
            if !is_queued_at_edge && !is_queued_at_announcer {
                self.audit.schedule_retry(now + grace_period, &omission);
                let is_audit = omission.is_overdue && allowed_delay <= grace_period;
                self.fetch_omission(omission, Fetch { is_audit, ..Fetch::default() }, now);
            } else if omission.is_overdue {
                if !is_announcer_busy && !self.links.has_compared_rates(now) {
                    let first_attempt = Omission { attempt: 0, ..omission.clone() };
                    self.fetch_omission(
                        first_attempt,
                        Fetch { is_probe: true, ..Fetch::default() },
                        now,
                    );
                }
                self.audit.schedule_check(now + grace_period, omission);
            }
        }
        Ok(())
    }

    /// Asks the relay that announced the events, and the edge if that one has not supplied them.
    fn fetch_omission(&mut self, omission: Omission, template: Fetch, now: Time) {
        let Omission { announcer, topic, mut ids, attempt, .. } = omission;
        // The edge may be sending the same events, oldest first or newest first.
        ids.shuffle(&mut self.rng);
        let announcer = Some(announcer).filter(|id| attempt == 0 && self.is_responsive(*id, now));
        let (mut fallbacks, has_second_route) =
            (self.list_holders(topic, attempt), announcer.is_some());
        // The announcer might choose the edge as the holder, whose link may be what is slow.
        let edge = self.links.edge().filter(|edge| announcer.is_some_and(|id| id != *edge));
        let edge = edge.and_then(|edge| self.links.get(edge)).map(|edge| edge.relay);
        fallbacks.extend(self.links.find_slow_relay(now).or(edge).map(Holder::Except));
        if let Some(connection) = announcer.or(self.links.edge()) {
            self.start_fetch(
                connection,
                topic,
                Fetch { ids, fallbacks, has_second_route, ..template },
            );
        }
    }

    /// Returns whether events of `topic` probably wait for the downlink, so that a fetch would only
    /// duplicate them.
    fn is_queued_at_edge(&self, topic: Topic, now: Time) -> bool {
        self.links.is_edge_limited_by_downlink(now)
            && self.audit.is_catching_up(topic, now)
            && self.links.find_slow_relay(now).is_none()
    }

    fn is_fetching_from(&self, connection: ConnectionId) -> bool {
        let mut sessions = self.sessions.iter();
        sessions.any(|it| it.connection == connection && it.reconciler.get_stall_start().is_some())
    }
}
