//! A verified directory with its placement computed.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{BitAnd, BitOr, Sub};

use hoska_wire::placement::{self, PARTITION_COUNT, PRIMARY_COUNT, Partition};
use hoska_wire::signature::{InvalidSignature, PublicKey, Signature};
use hoska_wire::{Credential, Directory, RelayId, SignedDirectory};
use serde::{Deserialize, Serialize};

/// Which relays exist, what each stores, and which devices they admit.
#[derive(Debug)]
pub struct Topology {
    operator_key: PublicKey,
    signed: SignedDirectory,
    directory: Directory,
    rankings: Vec<Vec<RelayId>>,
    revoked_credentials: BTreeSet<PublicKey>,
}

impl Topology {
    /// Verifies `signed` and ranks the relays for every partition.
    pub fn new(operator_key: PublicKey, signed: SignedDirectory) -> Result<Self, InvalidSignature> {
        let directory = signed.verify(&operator_key)?.clone();
        let rank = |partition| placement::rank_relays(&directory, partition);
        let rankings = iter_partitions().map(rank).collect();
        let revoked_credentials = directory.revoked_credentials.iter().copied().collect();
        Ok(Self { operator_key, signed, directory, rankings, revoked_credentials })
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

    pub(crate) fn get_primaries(&self, partition: Partition) -> &[RelayId] {
        self.split_ranking(partition).0
    }

    pub(crate) fn get_fallback_replicas(&self, partition: Partition) -> &[RelayId] {
        self.split_ranking(partition).1
    }

    pub(crate) fn is_primary(&self, relay: &RelayId, partition: Partition) -> bool {
        self.get_primaries(partition).contains(relay)
    }

    pub(crate) fn list_primary_partitions(&self, relay: &RelayId) -> PartitionSet {
        iter_partitions().filter(|partition| self.is_primary(relay, *partition)).collect()
    }

    pub(crate) fn is_revoked(&self, client_key: &PublicKey) -> bool {
        self.revoked_credentials.contains(client_key)
    }

    /// Returns true if `signature` makes `client_key` a credential that has not been revoked.
    pub(crate) fn is_authorized(&self, client_key: &PublicKey, signature: &Signature) -> bool {
        !self.is_revoked(client_key)
            && Credential::verify(&self.operator_key, client_key, signature).is_ok()
    }

    fn split_ranking(&self, partition: Partition) -> (&[RelayId], &[RelayId]) {
        let ranking = &self.rankings[usize::from(partition)];
        ranking.split_at(PRIMARY_COUNT.min(ranking.len()))
    }
}

pub(crate) fn iter_partitions() -> impl Iterator<Item = Partition> {
    0..PARTITION_COUNT
}

/// For each fallback replica, the partitions in which it answers queries because no primary replica
/// is reachable.
pub(crate) type ActiveFallbackReplicas = BTreeMap<RelayId, PartitionSet>;

/// A set of partitions, one bit each.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PartitionSet([u64; PARTITION_COUNT as usize / 64]);

impl PartitionSet {
    pub const ALL: Self = Self([u64::MAX; _]);

    pub fn len(&self) -> usize {
        self.0.iter().map(|word| word.count_ones() as usize).sum()
    }

    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    pub fn contains(&self, partition: Partition) -> bool {
        self.0[usize::from(partition / 64)] >> (partition % 64) & 1 == 1
    }

    pub fn insert(&mut self, partition: Partition) {
        self.0[usize::from(partition / 64)] |= 1 << (partition % 64);
    }
}

impl BitOr for PartitionSet {
    type Output = Self;

    fn bitor(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] | other.0[index]))
    }
}

impl BitAnd for PartitionSet {
    type Output = Self;

    fn bitand(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & other.0[index]))
    }
}

impl Sub for PartitionSet {
    type Output = Self;

    fn sub(self, other: Self) -> Self {
        Self(std::array::from_fn(|index| self.0[index] & !other.0[index]))
    }
}

impl FromIterator<Partition> for PartitionSet {
    fn from_iter<I: IntoIterator<Item = Partition>>(partitions: I) -> Self {
        let mut set = Self::default();
        partitions.into_iter().for_each(|partition| set.insert(partition));
        set
    }
}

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
