//! A verified directory with its placement computed.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::credential::{Authorization, Delegation};
use hoska_wire::directory::SettingsId;
use hoska_wire::placement::{
    FALLBACK_COUNT, PRIMARY_COUNT, Partition, Placement, Quorums, REPLICA_COUNT,
};
use hoska_wire::signature::{InvalidSignature, PublicKey, Signature};
use hoska_wire::{Directory, RelayId, SignedDirectory};

use crate::partition_set::{PartitionSet, iter_partitions};

/// Which relays exist, what each stores, and which devices they admit.
#[derive(Debug)]
pub struct Topology {
    operator_key: PublicKey,
    signed: SignedDirectory,
    directory: Directory,
    settings_id: SettingsId,
    /// Indexed by partition.
    placements: Vec<Placement>,
    roles: BTreeMap<RelayId, Roles>,
    revoked_credentials: BTreeSet<PublicKey>,
}

impl Topology {
    /// Verifies `signed` and ranks the relays for every partition.
    pub fn new(operator_key: PublicKey, signed: SignedDirectory) -> Result<Self, InvalidSignature> {
        let directory = signed.verify(&operator_key)?.clone();
        let placements = Vec::from_iter(
            iter_partitions().map(|partition| Placement::new(&directory, partition)),
        );
        let (settings_id, roles) =
            (directory.get_settings_id(), assign_roles(&directory, &placements));
        let revoked_credentials = directory.revoked_credentials.iter().copied().collect();
        Ok(Self {
            operator_key,
            signed,
            directory,
            settings_id,
            placements,
            roles,
            revoked_credentials,
        })
    }

    /// Returns the directory.
    pub fn directory(&self) -> &Directory {
        &self.directory
    }

    /// Returns the directory with its signature.
    pub fn signed(&self) -> &SignedDirectory {
        &self.signed
    }

    pub(crate) fn operator_key(&self) -> &PublicKey {
        &self.operator_key
    }

    /// Returns the topology of `signed`, if the same operator signed it and it descends from this one.
    pub(crate) fn try_update(&self, signed: SignedDirectory) -> Option<Self> {
        self.update_if(signed, Directory::descends_from)
    }

    /// The same for a directory that a relay has checked, whose predecessors this one may have missed.
    pub(crate) fn try_update_from_peer(&self, signed: SignedDirectory) -> Option<Self> {
        self.update_if(signed, Directory::may_descend_from)
    }

    fn update_if(
        &self,
        signed: SignedDirectory,
        is_descendant: fn(&Directory, &Directory) -> bool,
    ) -> Option<Self> {
        let own_version = self.directory.version;
        if signed.get_version() <= own_version {
            return None;
        }
        let directory = signed.verify(&self.operator_key).ok()?;
        if !is_descendant(directory, &self.directory) {
            let version = directory.version;
            tracing::warn!(version, own_version, "refused a directory that lacks earlier changes");
            return None;
        }
        Self::new(self.operator_key, signed).ok()
    }

    pub(crate) fn settings_id(&self) -> SettingsId {
        self.settings_id
    }

    pub(crate) fn get_placement(&self, partition: Partition) -> &Placement {
        &self.placements[usize::from(partition)]
    }

    pub(crate) fn get_primaries(&self, partition: Partition) -> &[RelayId] {
        self.get_placement(partition).primaries()
    }

    /// Returns the size of every replica set.
    pub(crate) fn get_replica_count(&self) -> usize {
        self.get_placement(0).replicas().len()
    }

    pub(crate) fn get_quorums(&self) -> Quorums {
        self.get_placement(0).quorums()
    }

    pub(crate) fn is_primary(&self, relay: &RelayId, partition: Partition) -> bool {
        self.get_primaries(partition).contains(relay)
    }

    pub(crate) fn get_roles(&self, relay: &RelayId) -> Roles {
        self.roles.get(relay).copied().unwrap_or_default()
    }

    /// Iterates over the relays of the directory other than `own_id`.
    pub(crate) fn iter_other_relays(
        &self,
        own_id: RelayId,
    ) -> impl Iterator<Item = (&RelayId, &Roles)> {
        self.roles.iter().filter(move |(id, _)| **id != own_id)
    }

    pub(crate) fn is_revoked(&self, revocation_ids: &[PublicKey]) -> bool {
        revocation_ids.iter().any(|id| self.revoked_credentials.contains(id))
    }

    /// Returns `None` unless `signature` makes `client_key` a credential that has not been revoked.
    pub(crate) fn authorize(
        &self,
        delegation: &Delegation,
        client_key: &PublicKey,
        signature: &Signature,
    ) -> Option<Authorization> {
        let authorization = delegation.verify(&self.operator_key, client_key, signature).ok()?;
        (!self.is_revoked(&authorization.revocation_ids)).then_some(authorization)
    }
}

/// The partitions in which one relay has each role. Each set includes the previous one.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct Roles {
    /// It stores all events.
    pub primary: PartitionSet,
    /// It stores the control events.
    pub replica: PartitionSet,
    /// It is expected to store saved events, as a replica, an early fallback or a draining relay.
    pub candidate: PartitionSet,
}

fn assign_roles(directory: &Directory, placements: &[Placement]) -> BTreeMap<RelayId, Roles> {
    let mut roles = BTreeMap::from_iter(directory.relays.iter().map(|relay| {
        let candidate = if relay.is_draining { PartitionSet::ALL } else { PartitionSet::default() };
        (relay.id, Roles { candidate, ..Roles::default() })
    }));
    for (partition, placement) in iter_partitions().zip(placements) {
        let candidates = placement.ranking().iter().take(REPLICA_COUNT + FALLBACK_COUNT);
        for (rank, id) in candidates.enumerate() {
            let Roles { primary, replica, candidate } = roles.entry(*id).or_default();
            candidate.insert(partition);
            if rank < REPLICA_COUNT {
                replica.insert(partition);
            }
            if rank < PRIMARY_COUNT {
                primary.insert(partition);
            }
        }
    }
    roles
}

/// For each fallback replica, the partitions in which it answers queries because no primary replica
/// is reachable.
pub(crate) type ActiveFallbackReplicas = BTreeMap<RelayId, PartitionSet>;

#[cfg(test)]
mod tests {
    use hoska_wire::signature::SigningKey;

    use super::*;

    #[test]
    fn directory_without_a_history_is_not_replaced_by_one_with_other_settings() {
        let key = SigningKey::from_seed(&[1; 32]);
        let own = Directory { version: 3, ..Directory::default() };
        let outdated = Directory { version: 4, retention_seconds: Some(30), ..own.clone() };
        let topology = Topology::new(key.public_key(), own.clone().sign(&key)).unwrap();
        assert!(topology.try_update(outdated.clone().sign(&key)).is_none());
        assert!(topology.try_update(own.build_successor(outdated).sign(&key)).is_some());
    }
}
