//! Which relays the device reaches through each connection, by the reports of those connections.

use std::time::Duration;

use hoska_wire::frame::{DeviceFrame, Replica, RequestId};
use hoska_wire::placement::get_partition;
use hoska_wire::query::Query;
use hoska_wire::{RelayId, Topic, WrapHint};

use super::Links;
use crate::link::{Link, Phase};
use crate::path::{Path, Route};
use crate::{ConnectionId, Time};

impl Links {
    pub fn send_query(
        &mut self,
        path: Path,
        topic: Topic,
        wrap_hint: WrapHint,
        query: Query,
    ) -> RequestId {
        let replica = Replica::Exactly(path.replica);
        let build_frame =
            |request_id| DeviceFrame::Query { request_id, topic, wrap_hint, replica, query };
        // A request on a connection that has just closed is released with the others.
        self.get_mut(path.connection).map_or(RequestId::MAX, |link| link.send_request(build_frame))
    }

    pub fn send(&mut self, connection: ConnectionId, frame: &DeviceFrame) {
        self.get_mut(connection).into_iter().for_each(|link| link.send(frame));
    }

    /// Lists the subscribed connections, edge first.
    pub fn list_routes(
        &self,
        is_backed_up: impl Fn(ConnectionId) -> bool,
        now: Time,
    ) -> Vec<Route> {
        let to_route = |(connection, link): (ConnectionId, &Link)| Route {
            connection,
            relay: link.relay,
            unreachable_relays: link.unreachable_relays.clone(),
            suspected_relays: link.get_suspected_relays(now).to_vec(),
            is_responsive: link.is_responsive(now),
            is_avoided: link.is_avoided(),
            is_backed_up: is_backed_up(connection),
            fragment_time: link.last_fragment_progress,
            round_trip: link.round_trip,
            receive_rate: link.receive_rate.get_rate(now),
        };
        self.iter_subscribed().map(to_route).collect()
    }

    /// Records a report, which is also evidence against the device's own connections to `relays`.
    pub fn handle_unreachable(
        &mut self,
        connection: ConnectionId,
        relays: Vec<RelayId>,
        now: Time,
    ) {
        // The reporter can replace these without a handshake, so their old lateness is no excuse.
        for id in self.subscribed.iter().take_while(|id| **id != connection) {
            let link = self.links.get_mut(id).filter(|link| relays.contains(&link.relay));
            link.into_iter().for_each(Link::forget_lateness);
        }
        // They would otherwise count as routes until a heartbeat is overdue.
        for link in self.links.values_mut().filter(|link| relays.contains(&link.relay)) {
            link.send_ping(now);
            // All devices of a failed relay get this report at once.
            self.dialer.delay_replacement(link.get_replacement_deadline(), now);
        }
        if let Some(link) = self.links.get_mut(&connection) {
            link.unreachable_relays = relays;
        }
    }

    /// Returns the primary replicas of `topic`, then its fallback replicas.
    pub fn rank_replicas(&self, topic: Topic) -> Vec<RelayId> {
        self.directory.get_placement(get_partition(&topic)).ranking().to_vec()
    }

    pub fn list_primaries(&self, topic: Topic) -> Vec<RelayId> {
        self.directory.get_placement(get_partition(&topic)).primaries().to_vec()
    }

    /// Lists the primary replicas that the relay of `connection` has not reported as unreachable.
    pub fn list_reachable_primaries(&self, connection: ConnectionId, topic: Topic) -> Vec<RelayId> {
        let mut primaries = self.list_primaries(topic);
        if let Some(link) = self.links.get(&connection) {
            primaries.retain(|primary| link.reaches_relay(primary));
        }
        primaries
    }

    /// Returns whether the relays that `is_reached` selects include a read quorum of `topic`.
    pub fn reaches_quorum(&self, topic: Topic, is_reached: impl Fn(&RelayId) -> bool) -> bool {
        let placement = self.directory.get_placement(get_partition(&topic));
        placement.replicas().iter().filter(|id| is_reached(id)).count() >= placement.quorums().read
    }

    /// Iterates over the standby and then the listeners.
    pub fn iter_auditors(&self) -> impl Iterator<Item = ConnectionId> {
        self.subscribed.iter().skip(1).copied()
    }

    /// Iterates over the subscribed connections whose relays owe no frame that was due by `time`.
    pub fn iter_answering(&self, time: Time) -> impl Iterator<Item = ConnectionId> {
        let links = self.iter_subscribed().filter(move |(_, link)| link.is_answering(time));
        links.map(|(connection, _)| connection)
    }

    /// Returns whether an attempt has been neither accepted nor refused.
    pub fn has_unanswered_attempt(&self) -> bool {
        self.links.values().any(|link| link.phase == Phase::Connecting)
    }

    /// Returns the least time that a relay took to accept a connection whose handshake is pending.
    pub fn find_accept_delay(&self) -> Option<Duration> {
        self.iter_accept_delays(Time::ZERO).min()
    }

    /// Returns the greatest such time among the connections accepted since `time`. A hung relay may have
    /// accepted an earlier one while the link was faster.
    pub fn find_max_accept_delay_since(&self, time: Time) -> Option<Duration> {
        self.iter_accept_delays(time).max()
    }

    fn iter_accept_delays(&self, min_accept_time: Time) -> impl Iterator<Item = Duration> {
        let links = self.links.values().filter(move |link| link.last_progress >= min_accept_time);
        links.filter_map(|link| match link.phase {
            Phase::Accepted => Some(link.last_progress.saturating_sub(link.started_at)),
            Phase::Connected | Phase::AwaitingWelcome(_) if self.has_refused(link) => {
                Some(link.round_trip)
            }
            _ => None,
        })
    }

    /// Iterates over the edge and the auditors.
    pub(super) fn iter_subscribed(&self) -> impl Iterator<Item = (ConnectionId, &Link)> {
        self.subscribed.iter().map(|id| (*id, &self.links[id]))
    }

    pub(super) fn iter_reported_relays(&self) -> impl Iterator<Item = &RelayId> {
        self.iter_subscribed().flat_map(|(_, link)| &link.unreachable_relays)
    }
}
