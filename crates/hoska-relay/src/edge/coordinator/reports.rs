//! Tells peers, devices and the replica what follows from the state of the links.

use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::placement::{Partition, SAVED_RECEIPT_COUNT};

use super::Coordinator;
use super::outages::Outages;
use super::routes::{Role, Route};
use crate::endpoint::Time;
use crate::message::{ReplicaInput, ShardInput};
use crate::partition_set::iter_partitions;
use crate::topology::ActiveFallbackReplicas;
use crate::workers::Io;

/// Edges notice a failed primary replica within this time of each other, so none takes it for a
/// broken link.
const DEGRADATION_DELAY: Duration = Duration::from_millis(500);

/// The last reports. Only changes are sent.
#[derive(Default)]
pub(super) struct Reports {
    outages: Outages,
    /// To devices.
    unreachable_relays: Vec<RelayId>,
    /// When [`crate::protocol::ReplicaState::degraded`] next follows `unreachable_relays`.
    degradation_time: Option<Time>,
    /// To the replica.
    active_fallback_replicas: ActiveFallbackReplicas,
}

impl Reports {
    /// Returns false if only a change of the links can change the unreachable relays.
    pub fn has_outages(&self) -> bool {
        !self.outages.is_empty()
    }
}

impl Coordinator {
    /// Names the relays that do not respond, which may save events that this edge would never see.
    /// A device that reaches one of them can listen there too.
    pub(super) fn report_unreachable_relays(&mut self, io: &mut Io, now: Time) {
        let relays = io.peers.topology().directory().relays.iter().map(|relay| relay.id);
        let relays =
            relays.filter(|id| !io.peers.is_starting() && !io.peers.is_reachable(id)).collect();
        let relays = self.reports.outages.select_reported(relays, now);
        if relays != self.reports.unreachable_relays {
            io.workers.send_to_shards(|| ShardInput::Unreachable(relays.clone()));
            self.reports.unreachable_relays = relays;
            self.reports.degradation_time.get_or_insert(now + DEGRADATION_DELAY);
        }
    }

    pub(super) fn update_degradation(&mut self, io: &mut Io, now: Time) {
        if self.reports.degradation_time.take_if(|time| *time <= now).is_some() {
            let is_degraded = |partition: &Partition| {
                let primaries = io.peers.topology().get_primaries(*partition);
                primaries.contains(&self.context.id)
                    && primaries.iter().any(|id| self.reports.unreachable_relays.contains(id))
            };
            let degraded = iter_partitions().filter(is_degraded).collect();
            io.peers.edit_state(|state| state.degraded = degraded);
        }
    }

    pub(super) fn report_active_fallback_replicas(&mut self, io: &mut Io) {
        let mut active_fallback_replicas = ActiveFallbackReplicas::new();
        for (partition, route) in self.iter_fallback_routes() {
            // Full primary replicas cannot take what fallback replicas outside the route have
            // saved, and devices do not ask those.
            let (id, reaches_primary) = (self.context.id, route.reaches_primary());
            let is_asked = io.peers.topology().is_primary(&id, partition)
                || route.iter_peers().any(|peer| peer.id == id);
            // The copies of a full fallback replica would fill the next one, and so on.
            let is_full_fallback_replica = io.peers.state().is_full && is_asked;
            if is_full_fallback_replica
                || (reaches_primary && (route.has_writable_primary() || is_asked))
            {
                continue;
            }
            for replica in
                route.replicas().iter().filter(|replica| replica.role == Role::FallbackReplica)
            {
                if !replica.is_full {
                    active_fallback_replicas.entry(replica.peer.id).or_default().insert(partition);
                }
            }
        }
        if active_fallback_replicas != self.reports.active_fallback_replicas {
            io.workers.send_to_replica(ReplicaInput::ActiveFallbackReplicas(
                active_fallback_replicas.clone(),
            ));
            self.reports.active_fallback_replicas = active_fallback_replicas;
        }
    }

    /// Returns true if this edge can save events, and reaches a primary replica of each partition
    /// whose replica set includes this relay.
    pub fn can_save_events(&self, io: &Io) -> bool {
        let min_replica_count = SAVED_RECEIPT_COUNT.min(io.peers.topology().get_replica_count());
        let own_partitions = io.peers.topology().get_roles(&self.context.id).replica;
        self.iter_fallback_routes().all(|(partition, route)| {
            route.count_writable_replicas() >= min_replica_count
                && (route.reaches_primary() || !own_partitions.contains(partition))
        })
    }

    /// Every other route has two writable primary replicas.
    fn iter_fallback_routes(&self) -> impl Iterator<Item = (Partition, &Route)> {
        self.fallback_partitions.iter().map(|it| (it, &self.routes[usize::from(it)]))
    }
}
