//! Decides when the standby takes over from the edge.

use std::time::Duration;

use super::Links;
use crate::sync::link::Phase;
use crate::sync::{ConnectionId, Time};

/// After the standby has answered a probe, the edge has at least this long to answer as well.
const MIN_PROBE_GRACE: Duration = Duration::from_millis(100);
/// Until `Welcome`, the round trip is that of the handshake, which may have waited for seconds.
const WELCOME_TIMEOUT: Duration = Duration::from_secs(3);
/// Failovers from an edge that still responds are this far apart, so that they cannot oscillate.
const SUSPICION_INTERVAL: Duration = Duration::from_secs(10);
const MAX_DELIVERY_TIMEOUT: Duration = Duration::from_secs(2);
/// Failovers within this time suggest that every relay is overloaded, so they raise the timeouts.
pub(super) const FAILOVER_MEMORY: Duration = Duration::from_secs(60);

/// A test of whether the edge is silent or the device's own link is.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    sent_at: Time,
    answered_at: Option<Time>,
}

impl Links {
    /// Replaces an edge that responds, but has failed at something that the standby then did.
    /// If they are on different sides of a partition, each lacks what the other has.
    pub fn suspect_edge(&mut self, reason: &str, now: Time) {
        let get_unreachable = |role: Option<_>| role.map(|id| &self.links[&id].unreachable_relays);
        let is_split = self.is_partitioned(self.edge)
            && self.is_partitioned(self.standby)
            && get_unreachable(self.edge) != get_unreachable(self.standby);
        let is_too_soon = self.suspicions.has_increased_within(SUSPICION_INTERVAL, now);
        if !is_split && !is_too_soon && self.is_healthy(self.standby, now) {
            self.suspicions.increment(now);
            self.swap_roles(reason, now);
        }
    }

    /// Returns by how much the edge may be late with a delivery. Late heartbeats do not
    /// raise it, because an earlier outage would then excuse an edge that omits events.
    pub fn get_delivery_timeout(&self, now: Time) -> Duration {
        let timeout = self.edge.map_or(Duration::ZERO, |id| self.links[&id].get_base_timeout());
        (timeout * (1 << self.suspicions.get(now).min(2))).min(MAX_DELIVERY_TIMEOUT)
    }

    /// Returns whether the edge's heartbeat is overdue, in which case its timeout decides.
    pub fn is_edge_late(&self, now: Time) -> bool {
        let edge = self.edge.map(|id| &self.links[&id]);
        edge.is_some_and(|link| now > link.get_heartbeat_time() + link.get_base_timeout() / 2)
    }

    /// Fails over only if the standby answers while the edge stays silent. When the device's own
    /// link stalls, both are silent and both are kept.
    pub(super) fn supervise_edge(&mut self, now: Time) {
        let Some((edge, standby)) = self.edge.zip(self.standby) else { return };
        if !self.links[&edge].is_serving && self.is_healthy(self.standby, now) {
            return self.swap_roles("relay is draining", now);
        }
        if self.get_welcome_deadline().is_some_and(|time| now >= time)
            && self.links[&standby].phase == Phase::Welcomed
            && self.is_healthy(self.standby, now)
        {
            return self.swap_roles("edge does not answer Hello", now);
        }
        let edge_progress = self.links[&edge].last_progress;
        self.probe = self.probe.filter(|probe| edge_progress < probe.sent_at);
        let is_probe_due = self.get_probe_time().is_some_and(|time| now >= time);
        let Some(standby) = self.links.get_mut(&standby) else { return };
        match &mut self.probe {
            None if is_probe_due => {
                standby.request_heartbeats(standby.intervals, now);
                self.probe = Some(Probe { sent_at: now, answered_at: None });
            }
            Some(probe) if standby.has_answered_after(probe.sent_at) => {
                probe.answered_at.get_or_insert(standby.last_progress);
            }
            _ => {}
        }
        if self.get_failover_time().is_some_and(|time| now >= time) {
            self.swap_roles("edge is silent", now);
        }
    }

    /// Once the edge is silent, a standby that has not answered its probe gets no further time.
    pub fn has_working_standby(&self, now: Time) -> bool {
        let is_probe_unanswered = self.probe.is_some_and(|probe| probe.answered_at.is_none());
        self.is_healthy(self.standby, now)
            && (!is_probe_unanswered || self.is_healthy(self.edge, now))
    }

    pub(super) fn get_welcome_deadline(&self) -> Option<Time> {
        let Phase::AwaitingWelcome(hello_time) = self.links[&self.edge?].phase else { return None };
        Some(hello_time + WELCOME_TIMEOUT)
    }

    pub(super) fn get_probe_time(&self) -> Option<Time> {
        let edge = &self.links[&self.edge?];
        Some(edge.get_heartbeat_time() + edge.get_timeout() / 2)
    }

    pub(super) fn get_failover_time(&self) -> Option<Time> {
        let edge = &self.links[&self.edge?];
        let grace = edge.round_trip.max(MIN_PROBE_GRACE);
        Some(edge.get_silence_time().max(self.probe?.answered_at? + grace))
    }

    /// Keeps the old edge as the standby, so a failover from a relay that is only slow costs no
    /// handshake. The new edge gets twice the timeout, so overload cannot make the roles oscillate.
    fn swap_roles(&mut self, reason: &str, now: Time) {
        let Some((edge, standby)) = self.edge.zip(self.standby) else { return };
        let Some(old_edge) = self.links.get_mut(&edge) else { return };
        tracing::debug!(relay = %old_edge.relay, reason, "demoting the edge");
        self.last_error = Some(format!("relay {}: {reason}", old_edge.relay));
        let timeout = old_edge.get_timeout();
        if let Some(new_edge) = self.links.get_mut(&standby) {
            new_edge.record_lateness(timeout, now);
        }
        (self.standby, self.probe) = (Some(edge), None);
        self.promote_link(standby, now);
        self.request_heartbeats(edge, now);
        self.dialer.record_loss(now);
        self.dialer.delay_replacement(now);
    }

    pub(super) fn promote_link(&mut self, connection: ConnectionId, now: Time) {
        self.edge = Some(connection);
        self.failover_count += 1;
        self.request_heartbeats(connection, now);
    }
}
