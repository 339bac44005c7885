//! The entries of a user log, and the devices that a set of entries gives.

use std::collections::BTreeMap;

use hoska_wire::signature::Signature;
use hoska_wire::{EventId, Topic, codec, define_id};
use serde::{Deserialize, Serialize};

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
    past: IndexSet,
}

impl<'a> EntryGraph<'a> {
    /// Fails unless `entries` are distinct and every parent precedes its child.
    pub(super) fn new(entries: &'a [(EntryId, Entry)]) -> Result<Self, LogError> {
        let mut indices = BTreeMap::<EntryId, usize>::new();
        let mut nodes = Vec::<EntryNode>::with_capacity(entries.len());
        for (index, (id, Entry { statement, .. })) in entries.iter().enumerate() {
            let parents: Option<Vec<&IndexSet>> =
                statement.parents.iter().map(|id| Some(&nodes[*indices.get(id)?].past)).collect();
            let past = IndexSet::from_union(parents.ok_or(LogError::Unordered)?).with_index(index);
            let subject = match &statement.action {
                Action::Link(keys) => keys.derive_id(),
                Action::Revoke { device, .. } => *device,
            };
            if indices.insert(*id, index).is_some() {
                return Err(LogError::Unordered);
            }
            nodes.push(EntryNode { statement, subject, past });
        }
        Ok(Self(nodes))
    }

    /// Checks each entry against its own causal past, so the union of valid logs is valid.
    pub(super) fn validate(&self) -> Result<(), LogError> {
        for (index, node) in self.0.iter().enumerate() {
            let devices = self.evaluate(node.past.iter().filter(|&earlier| earlier != index));
            let require_live = |id| match devices.get(&id) {
                Some(LinkedDevice { is_revoked: false, .. }) => Ok(()),
                _ => Err(LogError::NotLive(id)),
            };
            node.statement.signer.map_or(Ok(()), require_live)?;
            match node.statement.action {
                Action::Link(_) if devices.contains_key(&node.subject) => {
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

    /// Returns the devices that all entries give, by ID.
    pub(super) fn list_devices(&self) -> Vec<LinkedDevice> {
        self.evaluate(0..self.0.len()).into_values().collect()
    }

    /// Returns the indices of the revocations that count.
    pub(super) fn list_revocations(&self) -> Vec<usize> {
        self.select_revocations(&Vec::from_iter(0..self.0.len()))
    }

    /// Anyone who knows a device's keys can link them in a fork, so a device that the recovery key
    /// has linked is revoked only by a revocation that follows that link.
    fn select_revocations(&self, indices: &[usize]) -> Vec<usize> {
        let (mut revocations, mut recovery_links) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for &index in indices {
            let EntryNode { statement, subject, .. } = self.0[index];
            match statement.action {
                Action::Revoke { .. } => revocations.push(index),
                Action::Link(_) if statement.signer.is_none() => {
                    recovery_links.entry(subject).or_default().push(index);
                }
                Action::Link(_) => {}
            }
        }
        revocations.retain(|&index| {
            let EntryNode { subject, past, .. } = &self.0[index];
            recovery_links.get(subject).is_none_or(|it| it.iter().any(|&link| past.contains(link)))
        });
        revocations
    }

    fn evaluate(&self, indices: impl Iterator<Item = usize>) -> BTreeMap<DeviceId, LinkedDevice> {
        let indices = Vec::from_iter(indices);
        let mut revocations = BTreeMap::<DeviceId, Vec<&IndexSet>>::new();
        for index in self.select_revocations(&indices) {
            revocations.entry(self.0[index].subject).or_default().push(&self.0[index].past);
        }
        let mut valid_links = BTreeMap::<DeviceId, Vec<usize>>::new();
        let mut devices = BTreeMap::new();
        for index in indices {
            let node = &self.0[index];
            let Action::Link(keys) = node.statement.action else { continue };
            let is_valid = node.statement.signer.is_none_or(|signer| {
                let mut signer_links = valid_links.get(&signer).into_iter().flatten();
                let mut revocation_pasts = revocations.get(&signer).into_iter().flatten();
                signer_links.any(|&link| node.past.contains(link))
                    && revocation_pasts.all(|past| past.contains(index))
            });
            if is_valid {
                let id = node.subject;
                valid_links.entry(id).or_default().push(index);
                devices.insert(
                    id,
                    LinkedDevice { id, keys, is_revoked: revocations.contains_key(&id) },
                );
            }
        }
        devices
    }
}
