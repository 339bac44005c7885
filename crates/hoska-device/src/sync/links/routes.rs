//! Which relays the device reaches through each connection, by the reports of those connections.

use hoska_wire::placement::{HOME_COUNT, SAVED_RECEIPT_COUNT, get_partition, rank_relays};
use hoska_wire::{RelayId, Topic};

use super::Links;
use crate::sync::{ConnectionId, Time};

impl Links {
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
            homes.retain(|home| !link.unreachable_relays.contains(home));
        }
        homes
    }

    pub(super) fn is_partitioned(&self, connection: Option<ConnectionId>) -> bool {
        connection.is_some_and(|id| self.links[&id].unreachable_relays.len() >= SAVED_RECEIPT_COUNT)
    }

    /// Returns whether fewer than two responsive connections other than `excluded` reach `relay`.
    pub(super) fn lacks_two_routes(
        &self,
        relay: &RelayId,
        excluded: Option<ConnectionId>,
        now: Time,
    ) -> bool {
        let connections = self.edge.into_iter().chain(self.iter_auditors());
        let links = connections.filter(|id| Some(*id) != excluded).map(|id| &self.links[&id]);
        links.filter(|it| it.is_responsive(now) && !it.unreachable_relays.contains(relay)).count()
            < 2
    }
}
