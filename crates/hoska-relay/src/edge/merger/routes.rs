//! What a merger knows of the route of each partition.

use hoska_wire::Topic;
use hoska_wire::placement::{PRIMARY_COUNT, Partition, get_partition};

use super::ReplicaStatus;
use super::in_flight::Slot;
use crate::endpoint::ConnectionKey;
use crate::message::Peer;
use crate::partition_set::iter_partitions;

#[derive(Default)]
pub(crate) struct MergerRoute {
    pub replicas: Vec<(Peer, ReplicaStatus)>,
    /// The only replica that pushes messages, or `None` if all do.
    pub pusher: Option<Peer>,
}

impl MergerRoute {
    pub(super) fn iter_peers(&self) -> impl Iterator<Item = Peer> {
        self.replicas.iter().map(|(peer, _)| *peer)
    }

    pub(super) fn get_status(&self, peer: Peer) -> ReplicaStatus {
        let replica = self.replicas.iter().find(|(other, _)| *other == peer);
        replica.map_or(ReplicaStatus::Unreachable, |(_, status)| *status)
    }
}

/// Both vectors are indexed by partition.
pub(super) struct Routes {
    routes: Vec<MergerRoute>,
    /// The links and number of the replicas, densely, because every push and announcement needs them.
    /// The number is 0 for a longer route.
    links: Vec<([Option<ConnectionKey>; PRIMARY_COUNT], u8)>,
}

impl Routes {
    pub fn new() -> Self {
        let routes = iter_partitions().map(|_| MergerRoute::default()).collect();
        let links = iter_partitions().map(|_| ([None; PRIMARY_COUNT], 0)).collect();
        Self { routes, links }
    }

    pub fn get(&self, topic: &Topic) -> &MergerRoute {
        &self.routes[usize::from(get_partition(topic))]
    }

    pub fn set(&mut self, partition: Partition, route: MergerRoute) {
        let links = std::array::from_fn(|index| route.replicas.get(index)?.0.link);
        let count = Some(route.replicas.len()).filter(|count| *count <= PRIMARY_COUNT);
        self.links[usize::from(partition)] = (links, count.unwrap_or(0) as u8);
        self.routes[usize::from(partition)] = route;
    }

    pub fn find_slot(&self, topic: &Topic, replica: Peer) -> Option<Slot> {
        let (links, replica_count) = self.links[usize::from(get_partition(topic))];
        let index = (0..replica_count).find(|index| links[usize::from(*index)] == replica.link)?;
        Some(Slot { index, replica_count })
    }
}
