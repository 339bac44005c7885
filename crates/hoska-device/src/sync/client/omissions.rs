//! Fetches the events that an auditor has announced and the edge has not delivered.

use std::time::Duration;

use rand::seq::SliceRandom;

use hoska_wire::Class;
use hoska_wire::frame::Holder;

use super::Client;
use crate::Error;
use crate::replica::Replica;
use crate::sync::Time;
use crate::sync::audit::Omission;
use crate::sync::reconciler::Fetch;

/// An announced event is fetched after at most this long, because a joiner needs several in a row.
/// An edge that is still within its tolerance then keeps its role.
const MAX_GRACE_PERIOD: Duration = Duration::from_secs(2);
/// In bytes per second: most of a 2G downlink. Below it, the edge is the likelier bottleneck.
const MIN_DELIVERY_RATE: f64 = 20_000.0;
/// The same during a round, which pauses for its round trips.
const MIN_PAGE_RATE: f64 = 8000.0;

impl Client {
    pub(super) fn fetch_omissions(
        &mut self,
        replica: &mut impl Replica,
        now: Time,
    ) -> Result<(), Error> {
        let allowed_delay = self.links.get_request_tolerance(now) * 3 / 2;
        let grace_period = allowed_delay.min(MAX_GRACE_PERIOD);
        for omission in self.audit.find_omissions(replica, grace_period, now)? {
            if !self.is_behind_backlog(&omission, now) {
                self.audit.schedule_retry(now + grace_period, &omission);
                let is_audit = omission.is_overdue && allowed_delay <= grace_period;
                self.fetch_omission(omission, is_audit, now);
            } else if omission.is_overdue {
                self.audit.schedule_check(now + grace_period, omission);
            }
        }
        Ok(())
    }

    /// Asks the relay that announced the events, and the edge if that one has not supplied them.
    fn fetch_omission(&mut self, omission: Omission, is_audit: bool, now: Time) {
        let Omission { announcer, topic, mut ids, attempt, .. } = omission;
        // The edge may be sending the same events, oldest first or newest first.
        ids.shuffle(&mut self.rng);
        let announcer = Some(announcer).filter(|id| attempt == 0 && self.is_responsive(*id, now));
        let (mut fallbacks, has_second_route) =
            (self.list_holders(topic, attempt), announcer.is_some());
        // The announcer might choose the edge as the holder, whose link may be what is slow.
        let edge = self.links.edge().and_then(|edge| self.links.get(edge));
        fallbacks.extend(announcer.and(edge).map(|edge| Holder::Except(edge.relay)));
        if let Some(connection) = announcer.or(self.links.edge()) {
            self.start_fetch(
                connection,
                topic,
                Fetch { ids, fallbacks, is_audit, has_second_route, is_repeated: false },
            );
        }
    }

    /// Returns whether the events are probably queued, so that a fetch would only duplicate them.
    fn is_behind_backlog(&self, omission: &Omission, now: Time) -> bool {
        let Omission { announcer, topic, attempt, .. } = *omission;
        let edge = self.sessions.edge.as_ref();
        let has_round =
            edge.is_some_and(|it| it.reconciler.is_comparing(topic, Class::Message, now));
        let min_rate = if has_round { MIN_PAGE_RATE } else { MIN_DELIVERY_RATE };
        let is_queued_at_edge = self.links.is_link_slow()
            && self.links.is_edge_limited_by_downlink(now)
            && self.audit.get_catch_up_rate(topic, now) >= min_rate;
        let is_queued_at_announcer = attempt > 0
            && self.links.get(announcer).is_some_and(|link| link.receive_rate.is_high(now))
            && self.sessions.iter().any(|session| {
                session.connection == announcer && session.reconciler.get_stall_start().is_some()
            });
        is_queued_at_edge || is_queued_at_announcer
    }
}
