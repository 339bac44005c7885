//! Tells peers, devices, the replica and the operator what follows from the state of the links.

use std::time::Duration;

use hoska_wire::RelayId;
use hoska_wire::placement::{Partition, SAVED_RECEIPT_COUNT};

use super::Router;
use super::outages::Outages;
use super::routes::{Role, Route};
use crate::endpoint::Time;
use crate::message::{ReplicaInput, ShardInput};
use crate::protocol::{PeerFrame, ReplicaState};
use crate::topology::{ActiveFallbackReplicas, iter_partitions};

/// Edges notice a failed primary replica within this time of each other, so none takes it for a
/// broken link.
const DEGRADATION_DELAY: Duration = Duration::from_millis(500);

/// The last reports. Only changes are sent.
#[derive(Default)]
pub(super) struct Reports {
    outages: Outages,
    /// To devices.
    unreachable_relays: Vec<RelayId>,
    /// When [`ReplicaState::degraded`] next follows `unreachable_relays`.
    degradation_time: Option<Time>,
    /// To the replica.
    active_fallback_replicas: ActiveFallbackReplicas,
}

impl Router {
    pub(super) fn set_state(&mut self, state: ReplicaState) {
        let previous = std::mem::replace(&mut self.state, state);
        self.are_routes_stale |= previous != state;
        if previous.can_store() != state.can_store() {
            self.is_completeness_stale = true;
            if state.can_store() {
                // The others have saved events without this relay.
                self.request_copy_reports();
            }
        }
    }

    pub(super) fn advertise_state(&mut self) {
        let state = self.state;
        if std::mem::replace(&mut self.advertised_state, state) != state {
            self.send_to_links(PeerFrame::State(state));
        }
    }

    /// Names the relays that do not respond, which may save events that this edge would never see.
    /// A device that reaches one of them can listen there too.
    pub(super) fn report_unreachable_relays(&mut self, now: Time) {
        let relays = self.topology.directory().relays.iter().map(|relay| relay.id);
        let relays = relays.filter(|id| !self.is_starting && !self.is_reachable(id)).collect();
        let relays = self.reports.outages.select_reported(relays, now);
        if relays != self.reports.unreachable_relays {
            for shard in 0..self.context.shard_count {
                self.send_to_shard(shard, ShardInput::Unreachable(relays.clone()));
            }
            self.reports.unreachable_relays = relays;
            self.reports.degradation_time.get_or_insert(now + DEGRADATION_DELAY);
        }
    }

    pub(super) fn update_degradation(&mut self, now: Time) {
        if self.reports.degradation_time.take_if(|time| *time <= now).is_some() {
            let is_degraded = |partition: &Partition| {
                let primaries = self.topology.get_primaries(*partition);
                primaries.contains(&self.context.id)
                    && primaries.iter().any(|id| self.reports.unreachable_relays.contains(id))
            };
            let degraded = iter_partitions().filter(is_degraded).collect();
            self.set_state(ReplicaState { degraded, ..self.state });
        }
    }

    pub(super) fn report_active_fallback_replicas(&mut self) {
        let mut active_fallback_replicas = ActiveFallbackReplicas::new();
        for (partition, route) in iter_partitions().zip(&self.routes) {
            // Full primary replicas cannot take what fallback replicas outside the route have
            // saved, and devices do not ask those.
            let (id, reaches_primary) = (self.context.id, route.reaches_primary());
            let is_asked = self.topology.is_primary(&id, partition)
                || route.iter_peers().any(|peer| peer.id == id);
            // The copies of a full fallback replica would fill the next one, and so on.
            let is_full_fallback_replica = self.state.is_full && is_asked;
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
            self.send_to_replica(ReplicaInput::ActiveFallbackReplicas(
                active_fallback_replicas.clone(),
            ));
            self.reports.active_fallback_replicas = active_fallback_replicas;
        }
    }

    pub(super) fn report_readiness(&self) {
        let (id, metrics) = (&self.context.id, &self.context.metrics);
        let min_replica_count = SAVED_RECEIPT_COUNT.min(self.topology.get_primaries(0).len());
        let can_save = |route: &Route| {
            route.reaches_primary() && route.count_writable_replicas() >= min_replica_count
        };
        let is_ready = self.state.is_available
            && self.context.is_directory_confirmed()
            && metrics.damaged_events.get() == 0
            && self.completeness.is_caught_up()
            && self.routes.iter().all(can_save);
        let directory = self.topology.directory();
        metrics.ready.set(is_ready.into());
        metrics.draining.set(directory.find_relay(id).is_none_or(|relay| relay.is_draining).into());
    }
}
