//! Decides when another connection takes over from the edge or the standby.

use std::time::Duration;

use super::Links;
use crate::link::{MIN_SLACK, Phase};
use crate::{ConnectionId, Time};

/// Failovers from an edge that still responds are this far apart, so that they cannot oscillate.
const SUSPICION_INTERVAL: Duration = Duration::from_secs(10);

/// A test of whether the edge is silent or the device's own link is.
#[derive(Clone, Copy)]
pub(super) struct Probe {
    /// The edge and the standby. Any change of roles ends the probe.
    connections: (ConnectionId, ConnectionId),
    sent_at: Time,
    answered_at: Option<Time>,
}

impl Links {
    /// Replaces an edge that responds by an `auditor` that is much faster at delivering events.
    /// If they are on different sides of a partition, each lacks what the other has.
    pub fn prefer_auditor(&mut self, auditor: ConnectionId, now: Time) {
        let Some(index @ 1..) = self.subscribed.iter().position(|id| *id == auditor) else {
            return;
        };
        let (edge, link) = (&self.links[&self.subscribed[0]], &self.links[&auditor]);
        let is_split = self.is_partitioned(self.edge())
            && self.is_partitioned(Some(auditor))
            && edge.unreachable_relays != link.unreachable_relays;
        // The timeout of an overdue heartbeat decides instead.
        let is_edge_late = now > edge.get_heartbeat_time() + edge.get_base_timeout() / 2;
        let is_too_soon = self.suspicions.has_increased_within(SUSPICION_INTERVAL, now)
            || self.is_overloaded(now);
        if !is_split && !is_edge_late && !is_too_soon && self.is_healthy(Some(auditor), now) {
            self.suspicions.increment(now);
            self.replace_edge(index, "another relay is much faster at delivering events", now);
        }
    }

    /// Returns by how much the edge may be late with a delivery. Late heartbeats do not raise it,
    /// because an earlier outage would then excuse an edge that omits events. Recent failovers do,
    /// because they suggest that every relay is overloaded.
    pub fn get_delivery_timeout(&self, now: Time) -> Duration {
        let timeout = self.edge().map_or(Duration::ZERO, |id| self.links[&id].get_base_timeout());
        timeout * (1 << self.suspicions.get(now).min(2))
    }

    /// Lets a working listener replace a standby that does not work.
    pub(super) fn supervise_standby(&mut self, now: Time) {
        while !self.has_working_standby(now)
            && self
                .iter_listeners()
                .any(|id| self.links[&id].phase == Phase::Welcomed && self.is_working(id, now))
        {
            self.close_standby(now);
        }
    }

    /// Fails over only if the standby answers while the edge stays silent. When the device's own
    /// link stalls, both are silent and both are kept.
    pub(super) fn supervise_edge(&mut self, now: Time) {
        let Some(connections @ (edge, standby)) = self.edge().zip(self.standby()) else { return };
        if !self.links[&edge].is_serving && self.is_healthy(Some(standby), now) {
            return self.replace_edge(1, "relay is draining", now);
        }
        self.probe =
            self.get_probe().filter(|probe| self.links[&edge].last_progress < probe.sent_at);
        let is_probe_due = self.get_probe_time().is_some_and(|time| now >= time);
        match &mut self.probe {
            None if is_probe_due => {
                let auditors =
                    self.links.iter_mut().filter(|(id, _)| self.subscribed[1..].contains(id));
                auditors.for_each(|(_, link)| link.request_heartbeats(link.intervals, now));
                self.probe = Some(Probe { connections, sent_at: now, answered_at: None });
            }
            Some(probe) if self.links[&standby].has_answered_after(probe.sent_at) => {
                probe.answered_at.get_or_insert(self.links[&standby].last_progress);
            }
            _ => {}
        }
        if self.get_failover_time().is_some_and(|time| now >= time) {
            self.replace_edge(1, "edge is silent", now);
        }
    }

    pub(super) fn has_working_standby(&self, now: Time) -> bool {
        self.standby().is_some_and(|standby| self.is_working(standby, now))
    }

    /// Once the edge is silent, an auditor that has not answered its probe gets no further time.
    fn is_working(&self, auditor: ConnectionId, now: Time) -> bool {
        let is_unanswered = self
            .get_probe()
            .is_some_and(|probe| !self.links[&auditor].has_answered_after(probe.sent_at));
        self.is_healthy(Some(auditor), now) && (!is_unanswered || self.is_healthy(self.edge(), now))
    }

    pub(super) fn close_standby(&mut self, now: Time) {
        if let Some(standby) = self.standby() {
            self.dialer.exclude_relay(self.links[&standby].relay, None, now, now);
            self.remove_link(standby);
        }
    }

    pub(super) fn get_probe_time(&self) -> Option<Time> {
        let edge = &self.links[&self.edge()?];
        Some(edge.get_heartbeat_time() + edge.get_timeout() / 2)
    }

    /// After the standby has answered, the edge has a round trip to answer as well. The report
    /// of a suspicion is such an answer.
    pub(super) fn get_failover_time(&self) -> Option<Time> {
        let edge = &self.links[&self.edge()?];
        if let Some(time) = edge.suspicion_time
            && self.links[&self.standby()?].last_progress >= time
        {
            return Some(edge.get_silence_time());
        }
        let grace_period = edge.round_trip.max(MIN_SLACK);
        Some(edge.get_silence_time().max(self.get_probe()?.answered_at? + grace_period))
    }

    fn get_probe(&self) -> Option<Probe> {
        self.probe.filter(|probe| self.edge().zip(self.standby()) == Some(probe.connections))
    }

    /// Promotes the connection at `index`, and keeps the old edge as the standby, so a failover from
    /// a relay that is only slow costs no handshake. The new edge gets twice the timeout, so overload
    /// cannot make the roles oscillate.
    fn replace_edge(&mut self, index: usize, reason: &str, now: Time) {
        let old_edge = &self.links[&self.subscribed[0]];
        tracing::debug!(relay = %old_edge.relay, reason, "demoting the edge");
        self.last_error = Some(format!("relay {}: {reason}", old_edge.relay));
        let (timeout, replacement_deadline) =
            (old_edge.get_timeout(), old_edge.get_replacement_deadline());
        if let Some(new_edge) = self.links.get_mut(&self.subscribed[index]) {
            new_edge.record_lateness(timeout, now);
        }
        self.subscribed[..=index].rotate_right(1);
        self.probe = None;
        self.failover_count += 1;
        self.dialer.record_loss(now);
        self.dialer.delay_replacement(replacement_deadline, now);
    }
}
