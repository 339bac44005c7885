//! The paths that requests can take: each connection, combined with each replica that it reaches.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use hoska_wire::placement::{
    FALLBACK_COUNT, Partition, REPLICA_COUNT, SAVED_RECEIPT_COUNT, get_partition,
};
use hoska_wire::{Directory, RelayId, Topic};

use crate::ranked_directory::RankedDirectory;
use crate::{ConnectionId, Time};

/// A connection and the replica that its relay asks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Path {
    pub connection: ConnectionId,
    /// The relay at the other end of `connection`.
    pub relay: RelayId,
    pub replica: RelayId,
}

impl Path {
    /// Returns the path on which `relay` answers itself, or chooses the replicas.
    pub fn to_relay(connection: ConnectionId, relay: RelayId) -> Self {
        Self { connection, relay, replica: relay }
    }

    pub fn contains(self, relay: RelayId) -> bool {
        self.relay == relay || self.replica == relay
    }

    /// Returns how many of this path's two roles are taken by relays of `other`.
    pub fn count_shared(self, other: Self) -> usize {
        usize::from(other.contains(self.relay)) + usize::from(other.contains(self.replica))
    }

    /// Returns whether no relay is on both paths, so that one faulty relay affects at most one.
    pub fn is_disjoint(self, other: Self) -> bool {
        self.count_shared(other) == 0
    }
}

/// The state of an established connection, as far as it decides where requests go.
#[derive(Clone, PartialEq)]
pub(super) struct Route {
    pub connection: ConnectionId,
    pub relay: RelayId,
    pub unreachable_relays: Vec<RelayId>,
    /// The replicas that another path should be preferred to.
    pub suspected_relays: Vec<RelayId>,
    pub is_responsive: bool,
    /// See [`crate::link::Link::is_avoided`].
    pub is_avoided: bool,
    /// Whether a query would wait long behind publishes, or its answer behind overdue fragments.
    pub is_backed_up: bool,
    /// When a fragment of a long envelope was last transferred.
    pub fragment_time: Time,
    pub round_trip: Duration,
    /// In bytes per second.
    pub receive_rate: f64,
}

impl Route {
    /// Returns the path to `replica`, unless the relay reports it as unreachable.
    pub fn find_path(&self, replica: RelayId) -> Option<Path> {
        let path = Path { connection: self.connection, relay: self.relay, replica };
        (self.is_responsive && !self.unreachable_relays.contains(&replica)).then_some(path)
    }
}

/// In the order of preference.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum ReplicaRole {
    Primary,
    /// The relay stores new events here, because it reaches too few primary replicas.
    ActiveFallbackReplica,
    /// It may have events from an earlier outage, which full primary replicas cannot copy.
    IdleFallbackReplica,
}

/// The paths of one topic, best first if nothing has been measured.
pub(super) type TopicPaths = Arc<[(Path, ReplicaRole)]>;

pub(super) struct Topology {
    directory: RankedDirectory,
    /// The edge is first.
    routes: Vec<Route>,
    /// Valid until the directory or the reach of a route changes.
    cache: BTreeMap<Partition, TopicPaths>,
    /// Spreads the devices over the primary replicas.
    salt: u8,
}

impl Topology {
    pub fn new(directory: Directory, salt: u8) -> Self {
        let directory = RankedDirectory::new(directory);
        Self { directory, routes: Vec::new(), cache: BTreeMap::new(), salt }
    }

    pub fn directory(&self) -> &RankedDirectory {
        &self.directory
    }

    pub fn routes(&self) -> &[Route] {
        &self.routes
    }

    pub fn find_route(&self, connection: ConnectionId) -> Option<&Route> {
        self.routes.iter().find(|route| route.connection == connection)
    }

    pub fn set_directory(&mut self, directory: Directory) {
        self.directory = RankedDirectory::new(directory);
        self.cache.clear();
    }

    /// Returns whether the paths have changed.
    pub fn set_routes(&mut self, routes: &[Route]) -> bool {
        fn get_reach(route: &Route) -> (ConnectionId, bool, [&[RelayId]; 2]) {
            (
                route.connection,
                route.is_responsive,
                [&route.unreachable_relays, &route.suspected_relays],
            )
        }
        let has_changed = routes.iter().map(get_reach).ne(self.routes.iter().map(get_reach));
        if has_changed {
            self.cache.clear();
        }
        routes.clone_into(&mut self.routes);
        has_changed
    }

    /// Returns false if every route reports two of the relays that may have saved an event of `topic`.
    pub fn may_complete(&self, topic: Topic) -> bool {
        if self.routes.iter().all(|route| route.unreachable_relays.is_empty()) {
            return true;
        }
        let placement = self.directory.get_placement(get_partition(&topic));
        let candidates = placement.ranking().iter().take(REPLICA_COUNT + FALLBACK_COUNT);
        self.routes.iter().any(|route| {
            let missing = candidates.clone().filter(|id| route.unreachable_relays.contains(id));
            missing.count() < SAVED_RECEIPT_COUNT
        })
    }

    /// Lists the paths to the reachable primary replicas, and to the first fallback replicas, of
    /// each responsive route.
    pub fn list_paths(&mut self, topic: Topic) -> TopicPaths {
        let partition = get_partition(&topic);
        let build_paths = || {
            let placement = self.directory.get_placement(partition);
            let (primaries, fallback_replicas) = (placement.primaries(), placement.fallbacks());
            let mut paths = Vec::new();
            for (route_index, route) in self.routes.iter().enumerate() {
                let primaries = primaries.iter().filter_map(|primary| route.find_path(*primary));
                let fallback_replicas =
                    fallback_replicas.iter().filter_map(|id| route.find_path(*id));
                let get_role = |index| match index + primaries.clone().count() {
                    ..SAVED_RECEIPT_COUNT => ReplicaRole::ActiveFallbackReplica,
                    _ => ReplicaRole::IdleFallbackReplica,
                };
                let fallback_replicas =
                    fallback_replicas.zip((0..SAVED_RECEIPT_COUNT).map(get_role));
                let all = primaries
                    .clone()
                    .map(|path| (path, ReplicaRole::Primary))
                    .chain(fallback_replicas);
                paths.extend(all.map(|(path, role)| (route_index, path, role)));
            }
            // A local replica saves a hop. Another route's relay is left to that route.
            paths.sort_by_key(|&(route_index, Path { relay, replica, .. }, role)| {
                let is_connected = self.routes.iter().any(|route| route.relay == replica);
                let spread = replica.0[usize::from(self.salt) % replica.0.len()] ^ self.salt;
                let is_suspected = self.routes.iter().any(|route| {
                    route.suspected_relays.iter().any(|id| [relay, replica].contains(id))
                });
                (role, is_suspected, route_index, replica != relay, is_connected, spread)
            });
            paths.into_iter().map(|(_, path, role)| (path, role)).collect()
        };
        self.cache.entry(partition).or_insert_with(build_paths).clone()
    }
}
