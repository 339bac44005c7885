//! Lets the standby compete with an edge that supplies a backlog slowly.
//!
//! An audit waits for the edge's round, and announcements cover only new events. So once in a slow
//! catch-up, a sample of the backlog counts as announced, and fetching it measures the standby.

use std::time::Duration;

use hoska_wire::Class;

use super::Client;
use crate::sync::Time;
use crate::sync::session::{CatchUp, Session};

/// Leaves time to measure the standby and to catch up there within ten seconds.
const SLOW_CATCH_UP_DURATION: Duration = Duration::from_secs(2);
/// A list costs kilobytes, so it waits for as long as a busy edge may hold a query back.
const LIST_DELAY: Duration = Duration::from_secs(3);

impl Client {
    /// Call it after the queries are dispatched, so that only those that must wait are queued.
    pub(super) fn sample_slow_catch_up(&mut self, now: Time) {
        let Some(edge) = &mut self.sessions.edge else { return };
        edge.catch_up = match edge.catch_up {
            _ if self.is_caught_up => CatchUp::Finished,
            CatchUp::Finished => CatchUp::RunningSince(now),
            running => running,
        };
        let CatchUp::RunningSince(start_time) = edge.catch_up else { return };
        if now < start_time + SLOW_CATCH_UP_DURATION || self.links.is_edge_fast(now) {
            return;
        }
        let is_standby = |session: &&Session| Some(session.connection) == self.links.standby();
        let Some(standby) = self.sessions.auditors.iter().find(is_standby) else { return };
        let connection = standby.connection;
        // On 2G, a second download would delay live events.
        if !self.links.has_2g_round_trip()
            && let Some((topic, ids)) = edge.reconciler.sample_queued_fetches()
        {
            edge.catch_up = CatchUp::Sampled;
            self.audit.add_announcement(connection, topic, ids);
        } else if edge.reconciler.get_stall_start().is_some_and(|time| now >= time + LIST_DELAY)
            && let Some(topic) = edge.reconciler.find_topic_to_sample(&standby.reconciler, now)
            && self.subscriptions.is_subscribed(topic)
            && !self.subscriptions.has_imports(topic)
        {
            edge.catch_up = CatchUp::Sampled;
            self.start_audit(connection, topic, Class::Message, now);
            if let Some(standby) = self.sessions.find_mut(connection) {
                standby.reconciler.limit_to_sample(topic);
            }
        }
    }
}
