//! Finds the partitions whose routes a change of the links concerns, so that the cost of a failure
//! does not grow with the number of relays that report it.

use std::collections::BTreeMap;

use hoska_wire::RelayId;

use crate::message::Peer;
use crate::partition_set::PartitionSet;
use crate::peers::Peers;
use crate::protocol::ReplicaState;

/// Everything that the routes and pushers were last derived from.
#[derive(Default)]
pub(super) struct RouteInputs {
    /// The directory version, and whether the relay was starting.
    network: Option<(u64, bool)>,
    relays: BTreeMap<RelayId, Option<RelayInputs>>,
}

#[derive(PartialEq, Eq)]
struct RelayInputs {
    peer: Peer,
    state: ReplicaState,
    is_responsive: bool,
    is_suspected: bool,
    is_bypassed: bool,
}

impl RouteInputs {
    /// Reads the inputs again, and returns the partitions of whose primary replicas one has changed.
    pub fn update(&mut self, peers: &Peers) -> PartitionSet {
        let (topology, mut changed) = (peers.topology(), PartitionSet::default());
        let network = Some((topology.directory().version, peers.is_starting()));
        if std::mem::replace(&mut self.network, network) != network {
            self.relays = topology.directory().relays.iter().map(|it| (it.id, None)).collect();
            changed = PartitionSet::ALL;
        }
        for (id, previous) in &mut self.relays {
            let inputs = peers.find_peer(id).map(|(peer, state)| RelayInputs {
                peer,
                state: *state,
                is_responsive: peers.is_responsive(peer),
                is_suspected: peers.is_suspected(id),
                is_bypassed: peers.is_bypassed(id),
            });
            if *previous != inputs {
                (*previous, changed) = (inputs, changed | topology.get_roles(id).primary);
            }
        }
        changed
    }
}
