//! The entries of a user log, and the devices that a set of entries gives.

use std::collections::BTreeMap;
use std::sync::Arc;

use hoska_wire::signature::Signature;
use hoska_wire::{EventId, Topic, codec, define_id};
use serde::{Deserialize, Serialize};

use super::device_table::{DeviceTable, Link, Revocation};
use super::{DeviceId, DeviceKeys, LogError, UserId};
use crate::crypto::derive_hash;
use crate::index_set::IndexSet;

define_id!(
    /// The hash of a user ID and a statement.
    EntryId,
    32
);

/// The end of one branch of a device's previous-message chain, as another device has seen it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastSeen {
    /// The message's author.
    pub device: DeviceId,
    /// The message's [`crate::Message::sequence`].
    pub sequence: u64,
    /// The message.
    pub id: EventId,
}

/// What a revocation accepts from its target in one group. See [`crate::Group::build_cutoff`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCutoff {
    /// The group.
    pub group: Topic,
    /// The target's grants are void unless they are among these events or precede one of them.
    pub heads: Vec<EventId>,
    /// The target's last messages.
    pub last_seen: Vec<LastSeen>,
}

/// A device with a link that is not void.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkedDevice {
    /// The hash of `keys`.
    pub id: DeviceId,
    /// The public keys.
    pub keys: DeviceKeys,
    /// A revocation is permanent.
    pub is_revoked: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Action {
    Link(DeviceKeys),
    Revoke { device: DeviceId, cutoffs: Vec<GroupCutoff> },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Statement {
    pub(super) parents: Vec<EntryId>,
    /// `None` is the recovery key.
    pub(super) signer: Option<DeviceId>,
    pub(super) action: Action,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Entry {
    pub(super) statement: Statement,
    pub(super) signature: Signature,
}

impl Statement {
    pub(super) fn derive_id(&self, user: UserId) -> EntryId {
        EntryId(derive_hash("hoska v1 log entry id", &[&user.0, &codec::encode(self)]))
    }
}

/// The causal order of the entries of one log.
pub(super) struct EntryGraph<'a>(Vec<EntryNode<'a>>);

struct EntryNode<'a> {
    statement: &'a Statement,
    /// The device that the entry links or revokes.
    subject: DeviceId,
    /// Includes the entry itself.
    past: Arc<IndexSet>,
}

impl<'a> EntryGraph<'a> {
    /// Fails unless `entries` are distinct and every parent precedes its child.
    pub(super) fn new(entries: &'a [(EntryId, Entry)]) -> Result<Self, LogError> {
        let mut indices = BTreeMap::<EntryId, usize>::new();
        let mut nodes = Vec::<EntryNode>::with_capacity(entries.len());
        for (index, (id, Entry { statement, .. })) in entries.iter().enumerate() {
            let parents: Option<Vec<&IndexSet>> =
                statement.parents.iter().map(|id| Some(&*nodes[*indices.get(id)?].past)).collect();
            let past = IndexSet::from_union(parents.ok_or(LogError::Unordered)?).with_index(index);
            let subject = match &statement.action {
                Action::Link(keys) => keys.derive_id(),
                Action::Revoke { device, .. } => *device,
            };
            if indices.insert(*id, index).is_some() {
                return Err(LogError::Unordered);
            }
            nodes.push(EntryNode { statement, subject, past: past.into() });
        }
        Ok(Self(nodes))
    }

    /// Checks each entry against its own causal past, so the union of valid logs is valid.
    pub(super) fn validate(&self) -> Result<(), LogError> {
        for (index, node) in self.0.iter().enumerate() {
            let table = self.evaluate(node.past.iter().filter(|&earlier| earlier != index));
            let require_live = |id| match table.find_device(id) {
                Some(LinkedDevice { is_revoked: false, .. }) => Ok(()),
                _ => Err(LogError::NotLive(id)),
            };
            node.statement.signer.map_or(Ok(()), require_live)?;
            match node.statement.action {
                Action::Link(_) if table.find_device(node.subject).is_some() => {
                    return Err(LogError::AlreadyLinked(node.subject));
                }
                Action::Link(_) => {}
                Action::Revoke { .. } if node.statement.signer == Some(node.subject) => {
                    return Err(LogError::SelfRevocation);
                }
                Action::Revoke { .. } => require_live(node.subject)?,
            }
        }
        Ok(())
    }

    pub(super) fn build_device_table(&self) -> DeviceTable {
        self.evaluate(0..self.0.len())
    }

    /// Returns the devices by ID, and the indices of the revocations that count against a device.
    pub(super) fn list_devices_and_revocations(&self) -> (Vec<LinkedDevice>, Vec<usize>) {
        let table = self.build_device_table();
        let mut devices = Vec::with_capacity(table.links.len());
        devices.extend(table.links.keys().filter_map(|&id| table.find_device(id)));
        let revocations = table.revocations.keys().flat_map(|&id| table.list_revocations(id));
        (devices, revocations.map(|revocation| revocation.index).collect())
    }

    fn evaluate(&self, indices: impl Iterator<Item = usize>) -> DeviceTable {
        let (mut table, mut links) = (DeviceTable::default(), Vec::new());
        for index in indices {
            let EntryNode { statement: &Statement { signer, ref action, .. }, subject, ref past } =
                self.0[index];
            if let Action::Link(keys) = *action {
                links.push(Link { index, keys, is_by_recovery_key: signer.is_none() });
            } else {
                let revocation = Revocation { index, signer, past: past.clone() };
                table.revocations.entry(subject).or_default().push(revocation);
            }
        }
        for link in links {
            let EntryNode { statement, subject, past } = &self.0[link.index];
            let is_valid = statement.signer.is_none_or(|signer| {
                let revocations = table.list_signer_revocations(signer, |it| past.contains(it));
                revocations.is_some_and(|all| all.iter().all(|it| it.past.contains(link.index)))
            });
            if is_valid {
                table.links.entry(*subject).or_default().push(link);
            }
        }
        table
    }
}
