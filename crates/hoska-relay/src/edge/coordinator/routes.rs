//! Chooses the replicas of each partition.

use std::collections::BTreeMap;

use hoska_wire::Topic;
use hoska_wire::placement::{PRIMARY_COUNT, Partition, SAVED_RECEIPT_COUNT, get_partition};

use super::Coordinator;
use super::subscriptions::SubscriptionChanges;
use crate::edge::merger::ReplicaStatus;
use crate::endpoint::Time;
use crate::message::Peer;
use crate::partition_set::iter_partitions;
use crate::peers::Peers;
use crate::protocol::ReplicaState;
use crate::workers::Io;

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(super) struct Route {
    /// The available primary replicas, even silent or full ones, and as many fallback replicas as
    /// it takes to save an event. The full fallback replicas before those remain, because they may
    /// have saved events earlier.
    replicas: Vec<RouteReplica>,
    needs_fallback: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RouteReplica {
    pub peer: Peer,
    pub role: Role,
    /// Whether it is one of two primary replicas that this edge hears and that do not hear each
    /// other.
    pub lacks_link: bool,
    is_responsive: bool,
    pub is_full: bool,
}

/// In the order in which queries prefer them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Role {
    CompletePrimary,
    IncompletePrimary,
    FallbackReplica,
}

impl Route {
    pub fn replicas(&self) -> &[RouteReplica] {
        &self.replicas
    }

    pub fn iter_peers(&self) -> impl Iterator<Item = Peer> {
        self.replicas.iter().map(|replica| replica.peer)
    }

    fn count_responsive_replicas(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.is_responsive).count()
    }

    pub fn count_writable_replicas(&self) -> usize {
        self.replicas.iter().filter(|replica| replica.is_responsive && !replica.is_full).count()
    }

    pub fn has_writable_primary(&self) -> bool {
        let mut primaries =
            self.replicas.iter().filter(|replica| replica.role != Role::FallbackReplica);
        primaries.any(|primary| primary.is_responsive && !primary.is_full)
    }

    pub fn reaches_primary(&self) -> bool {
        self.replicas
            .iter()
            .any(|replica| replica.role != Role::FallbackReplica && replica.is_responsive)
    }

    /// Returns true if the other replicas depend on one primary replica for each other's events.
    /// That one may be dishonest, so no answer counts as complete.
    pub fn depends_on_one_primary(&self) -> bool {
        self.is_split() || self.replicas.iter().any(|replica| replica.role == Role::FallbackReplica)
    }

    fn is_split(&self) -> bool {
        self.replicas.iter().any(|replica| replica.lacks_link)
    }

    /// Lists the replicas of this route of `partition` for its digest trackers.
    pub fn list_statuses(&self, peers: &Peers, partition: Partition) -> Vec<(Peer, ReplicaStatus)> {
        let is_degraded = self.iter_peers().any(|peer| {
            peers.find_peer(&peer.id).is_none_or(|(_, state)| state.degraded.contains(partition))
        });
        let get_status = |replica: &RouteReplica| match replica.role {
            _ if !replica.is_responsive => ReplicaStatus::Unreachable,
            role if role != Role::FallbackReplica && !is_degraded => ReplicaStatus::Replicating {
                is_complete: role == Role::CompletePrimary,
                is_full: replica.is_full,
            },
            _ => ReplicaStatus::Isolated,
        };
        self.replicas.iter().map(|replica| (replica.peer, get_status(replica))).collect()
    }

    pub fn contains(&self, peer: Peer) -> bool {
        self.iter_peers().any(|other| other == peer)
    }
}

impl Coordinator {
    pub(super) fn get_route(&self, topic: &Topic) -> &Route {
        &self.routes[usize::from(get_partition(topic))]
    }

    fn build_route(&self, io: &Io, partition: Partition) -> Route {
        let build_replica = |peer, role| RouteReplica {
            peer,
            role,
            lacks_link: false,
            is_responsive: io.peers.is_responsive(peer),
            is_full: false,
        };
        let primaries = io
            .peers
            .topology()
            .get_primaries(partition)
            .iter()
            .filter_map(|id| io.peers.find_peer(id));
        let primaries = primaries.filter(|(_, state)| state.is_available).map(|(peer, state)| {
            let is_complete = state.complete.contains(partition);
            let role = if is_complete { Role::CompletePrimary } else { Role::IncompletePrimary };
            RouteReplica {
                lacks_link: state.degraded.contains(partition),
                is_full: state.is_full,
                ..build_replica(peer, role)
            }
        });
        let mut route = Route { replicas: primaries.collect(), needs_fallback: false };
        let responsive_count = route.count_responsive_replicas();
        let degraded_count = route.replicas.iter().filter(|primary| primary.lacks_link).count();
        // A failed link has two ends. Anything else is the failure of a primary replica.
        if responsive_count < PRIMARY_COUNT || degraded_count < 2 {
            route.replicas.iter_mut().for_each(|primary| primary.lacks_link = false);
        }
        let mut fallback_replicas = iter_fallback_replicas(&io.peers, partition);
        // One replica suffices for deliveries, and each further one costs the devices a comparison.
        let is_bypassed = |route: &Route| route.iter_peers().all(|it| io.peers.is_bypassed(&it.id));
        let needs_fallback = |route: &Route| {
            route.count_writable_replicas() < SAVED_RECEIPT_COUNT || is_bypassed(route)
        };
        route.needs_fallback = needs_fallback(&route);
        while needs_fallback(&route)
            && let Some((peer, state)) = fallback_replicas.next()
        {
            route.replicas.push(RouteReplica {
                is_full: state.is_full,
                ..build_replica(peer, Role::FallbackReplica)
            });
        }
        route
    }

    pub fn update_routes(&mut self, io: &mut Io, now: Time) {
        let mut subscription_changes = SubscriptionChanges::default();
        let mut changed_topics = BTreeMap::new();
        let partitions =
            self.route_inputs.update(&io.peers) | std::mem::take(&mut self.fallback_partitions);
        for partition in partitions.iter() {
            let route = self.build_route(io, partition);
            if route.needs_fallback {
                self.fallback_partitions.insert(partition);
            }
            let previous = &self.routes[usize::from(partition)];
            if route == *previous {
                continue;
            }
            let topics = self.list_topics(partition);
            subscription_changes.move_topics(&topics, previous, &route);
            changed_topics.insert(partition, topics);
            self.routes[usize::from(partition)] = route;
        }
        debug_assert!(
            iter_partitions().map(|it| self.build_route(io, it)).eq(self.routes.iter().cloned()),
            "RouteInputs lacks an input of build_route"
        );
        self.select_pushers(io, partitions, changed_topics, now);
        self.send_subscription_changes(io, subscription_changes);
        self.report_unreachable_relays(io, now);
        self.advance_publishes(io, now);
        self.advance_queries(io, now);
        io.peers.advertise_state();
        self.report_active_fallback_replicas(io);
    }
}

/// Iterates over the available fallback replicas of `partition`, in the order that every edge uses.
pub(super) fn iter_fallback_replicas(
    peers: &Peers,
    partition: Partition,
) -> impl Iterator<Item = (Peer, &ReplicaState)> {
    let ids = if peers.is_starting() {
        &[]
    } else {
        peers.topology().get_placement(partition).fallbacks()
    };
    let replicas = ids.iter().filter_map(|id| peers.find_peer(id));
    replicas.filter(|(peer, state)| state.is_available && peers.is_responsive(*peer))
}
