//! Which relays the device reaches through each connection, by the reports of those connections.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_wire::placement::{HOME_COUNT, SAVED_RECEIPT_COUNT, get_partition, rank_relays};
use hoska_wire::{RelayId, Topic};

use super::Links;
use crate::sync::link::{Link, Phase};
use crate::sync::{ConnectionId, Time};

/// Also the time for which connections must disagree. They report a failed relay closer together.
const UPDATE_INTERVAL: Duration = Duration::from_millis(500);

/// A connection that reaches only one other home of a topic depends on that relay's honesty. The
/// homes that it does not reach are **cut** if another connection reaches them, so they are running.
#[derive(Default)]
pub(super) struct CutHomes {
    relays: BTreeSet<RelayId>,
    /// `None` while the connections agree.
    pub update_time: Option<Time>,
}

impl Links {
    /// Records a report, which is also evidence against the device's own connections to `relays`.
    pub fn handle_unreachable(
        &mut self,
        connection: ConnectionId,
        relays: Vec<RelayId>,
        now: Time,
    ) {
        // The reporter can replace these without a handshake, so their old lateness is no excuse.
        for id in self.edge.into_iter().chain(self.standby).take_while(|id| *id != connection) {
            let link = self.links.get_mut(&id).filter(|link| relays.contains(&link.relay));
            link.into_iter().for_each(Link::forget_lateness);
        }
        // In a partition, they would otherwise count as routes until a heartbeat is overdue.
        if relays.len() >= SAVED_RECEIPT_COUNT {
            let links = self.links.values_mut().filter(|link| relays.contains(&link.relay));
            links.for_each(|link| link.send_ping(now));
        }
        if let Some(link) = self.links.get_mut(&connection) {
            link.unreachable_relays = relays;
        }
    }

    /// Returns the homes of `topic`, then its stand-ins.
    pub fn rank_holders(&self, topic: Topic) -> Vec<RelayId> {
        rank_relays(&self.directory, get_partition(&topic))
    }

    pub fn list_homes(&self, topic: Topic) -> Vec<RelayId> {
        self.rank_holders(topic).iter().take(HOME_COUNT).copied().collect()
    }

    /// Lists the homes that the relay of `connection` has not reported as unreachable.
    pub fn list_reachable_homes(&self, connection: ConnectionId, topic: Topic) -> Vec<RelayId> {
        let mut homes = self.list_homes(topic);
        if let Some(link) = self.links.get(&connection) {
            homes.retain(|home| link.reaches_relay(home));
        }
        homes
    }

    pub(super) fn is_partitioned(&self, connection: Option<ConnectionId>) -> bool {
        connection.is_some_and(|id| self.links[&id].unreachable_relays.len() >= SAVED_RECEIPT_COUNT)
    }

    pub fn is_cut_home(&self, relay: &RelayId) -> bool {
        self.cut_homes.relays.contains(relay)
    }

    /// Returns whether two homes of `topic` have no link and both reach the third. That one can keep
    /// the events of each from the other, and nothing would report it.
    pub fn is_bridged(&self, topic: Topic) -> bool {
        !self.cut_homes.relays.is_empty() && {
            let homes = self.list_homes(topic);
            homes.iter().any(|home| self.is_cut_home(home))
                && homes.iter().any(|home| self.iter_reported_relays().all(|relay| relay != home))
        }
    }

    /// Derives the [`CutHomes`] if that is due, and returns those of `topics` that have a new one.
    pub fn update_cut_homes(
        &mut self,
        topics: impl Iterator<Item = Topic>,
        now: Time,
    ) -> Vec<Topic> {
        if !self.iter_reported_relays().any(|relay| self.is_reached(relay, now)) {
            self.cut_homes = CutHomes::default();
            return Vec::new();
        }
        if now < *self.cut_homes.update_time.get_or_insert(now + UPDATE_INTERVAL) {
            return Vec::new();
        }
        let (mut relays, mut affected_topics) = (BTreeSet::new(), Vec::new());
        for topic in topics {
            let homes = self.list_cut_homes(topic, now);
            affected_topics.extend(homes.iter().any(|it| !self.is_cut_home(it)).then_some(topic));
            relays.extend(homes);
        }
        self.cut_homes = CutHomes { relays, update_time: Some(now + UPDATE_INTERVAL) };
        affected_topics
    }

    /// Returns whether fewer than two responsive connections other than `excluded` reach `relay`.
    pub(super) fn lacks_two_routes(
        &self,
        relay: &RelayId,
        excluded: Option<ConnectionId>,
        now: Time,
    ) -> bool {
        let links = self.iter_subscribed().filter(|(id, _)| Some(*id) != excluded);
        links.filter(|(_, link)| link.is_responsive(now) && link.reaches_relay(relay)).count() < 2
    }

    /// Iterates over the edge and the auditors.
    pub(super) fn iter_subscribed(&self) -> impl Iterator<Item = (ConnectionId, &Link)> {
        self.edge.into_iter().chain(self.iter_auditors()).map(|id| (id, &self.links[&id]))
    }

    pub(super) fn iter_reported_relays(&self) -> impl Iterator<Item = &RelayId> {
        self.iter_subscribed().flat_map(|(_, link)| &link.unreachable_relays)
    }

    fn is_reached(&self, relay: &RelayId, now: Time) -> bool {
        self.iter_subscribed().any(|(_, link)| {
            link.phase == Phase::Welcomed && link.is_responsive(now) && link.reaches_relay(relay)
        })
    }

    fn list_cut_homes(&self, topic: Topic, now: Time) -> Vec<RelayId> {
        let (homes, mut cut_homes) = (self.list_homes(topic), Vec::new());
        for (_, link) in self.iter_subscribed() {
            let sources = homes.iter().filter(|it| **it != link.relay && link.reaches_relay(it));
            if sources.count() < 2 {
                let is_cut =
                    |home: &&RelayId| !link.reaches_relay(home) && self.is_reached(home, now);
                cut_homes.extend(homes.iter().filter(is_cut));
            }
        }
        cut_homes
    }
}
