//! The entries of a user log, and the devices that a set of entries gives.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hoska_wire::signature::Signature;
use hoska_wire::{EventId, Topic, codec, define_id};
use serde::{Deserialize, Serialize};

use super::device_table::{DeviceTable, Link, Revocation};
use super::{DeviceId, DeviceKeys, LogError, MAX_LIVE_DEVICES, UserId};
use crate::crypto::derive_hash;
use crate::extension::Extension;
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

/// What a revocation of format version 1 accepts from its target in one group.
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
    /// Format version 1 only. It names groups, and its cutoffs are final however stale they are.
    RevokeWithCutoffs {
        device: DeviceId,
        cutoffs: Vec<GroupCutoff>,
    },
    /// Each group decides which events of the device stand.
    Revoke(DeviceId),
    /// A link that needs no earlier entry, and survives the resets of lower generations.
    Recover {
        generation: Generation,
        keys: DeviceKeys,
    },
    /// Discards every entry of a lower generation, and links the devices `kept`.
    Reset {
        generation: Generation,
        kept: Vec<DeviceKeys>,
    },
    Extension(Extension),
}

/// Orders the uses of a recovery key. The highest reset wins.
pub type Generation = u64;

impl Action {
    pub(super) fn list_linked_keys(&self) -> &[DeviceKeys] {
        match self {
            Self::Link(keys) | Self::Recover { keys, .. } => std::slice::from_ref(keys),
            Self::Reset { kept, .. } => kept,
            _ => &[],
        }
    }

    pub(super) fn find_revoked_device(&self) -> Option<DeviceId> {
        match *self {
            Self::RevokeWithCutoffs { device, .. } | Self::Revoke(device) => Some(device),
            _ => None,
        }
    }

    /// Returns the generation of a recovery or reset.
    pub(super) fn find_generation(&self) -> Option<Generation> {
        match *self {
            Self::Recover { generation, .. } | Self::Reset { generation, .. } => Some(generation),
            _ => None,
        }
    }

    pub(super) fn is_exclusion(&self) -> bool {
        matches!(self, Self::RevokeWithCutoffs { .. } | Self::Revoke(_) | Self::Reset { .. })
    }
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

/// Returns the generation of the highest reset in `entries`, or 0.
pub(super) fn compute_generation(entries: &[(EntryId, Entry)]) -> Generation {
    let generations = entries.iter().filter_map(|(_, entry)| match entry.statement.action {
        Action::Reset { generation, .. } => Some(generation),
        _ => None,
    });
    generations.max().unwrap_or(0)
}

/// Removes the entries that the highest reset supersedes, and all that follow one of them.
pub(super) fn discard_superseded(entries: &mut Vec<(EntryId, Entry)>) {
    let (highest, mut retained) = (compute_generation(entries), BTreeSet::new());
    if highest == 0 {
        return;
    }
    entries.retain(|(id, Entry { statement, .. })| {
        let is_current = match statement.action {
            Action::Reset { generation, .. } => generation == highest,
            Action::Recover { generation, .. } => generation > highest,
            _ => !statement.parents.is_empty(),
        };
        is_current
            && statement.parents.iter().all(|id| retained.contains(id))
            && retained.insert(*id)
    });
}

/// The causal order of the entries of one log.
pub(super) struct EntryGraph<'a>(Vec<EntryNode<'a>>);

struct EntryNode<'a> {
    statement: &'a Statement,
    /// The devices that the entry links.
    linked: Vec<(DeviceId, DeviceKeys)>,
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
            let linked = statement.action.list_linked_keys().iter();
            let linked = linked.map(|keys| (keys.derive_id(), *keys)).collect();
            if indices.insert(*id, index).is_some() {
                return Err(LogError::Unordered);
            }
            nodes.push(EntryNode { statement, linked, past: past.into() });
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
            let Statement { parents, signer, action } = node.statement;
            if let Some(generation) = action.find_generation()
                && (generation == 0 || signer.is_some() || !parents.is_empty())
            {
                return Err(LogError::InvalidRoot);
            }
            if node.linked.len() > MAX_LIVE_DEVICES {
                return Err(LogError::TooManyDevices);
            }
            if let Some((id, _)) =
                node.linked.iter().find(|(id, _)| table.find_device(*id).is_some())
            {
                return Err(LogError::AlreadyLinked(*id));
            }
            match action.find_revoked_device() {
                Some(device) if *signer == Some(device) => return Err(LogError::SelfRevocation),
                device => device.map_or(Ok(()), require_live)?,
            }
        }
        Ok(())
    }

    pub(super) fn build_device_table(&self) -> DeviceTable {
        self.evaluate(0..self.0.len())
    }

    /// Returns the devices by ID.
    pub(super) fn list_devices(&self) -> Vec<LinkedDevice> {
        let table = self.build_device_table();
        let mut devices = Vec::with_capacity(table.links.len());
        devices.extend(table.links.keys().filter_map(|&id| table.find_device(id)));
        devices
    }

    fn evaluate(&self, indices: impl Iterator<Item = usize> + Clone) -> DeviceTable {
        let mut table = DeviceTable::default();
        let is_reset =
            |&index: &usize| matches!(self.0[index].statement.action, Action::Reset { .. });
        let resets = Vec::from_iter(indices.clone().filter(is_reset));
        let kept = resets.iter().flat_map(|&index| &self.0[index].linked);
        let kept = BTreeSet::from_iter(kept.map(|(id, _)| *id));
        for index in indices.clone() {
            let EntryNode { statement, linked, past } = &self.0[index];
            // Resets of one generation intersect: each revokes what only the others keep.
            let omitted = kept.iter().copied().filter(|id| {
                is_reset(&index) && linked.iter().all(|(linked_id, _)| linked_id != id)
            });
            for device in omitted.chain(statement.action.find_revoked_device()) {
                let revocation = Revocation { index, signer: statement.signer, past: past.clone() };
                table.revocations.entry(device).or_default().push(revocation);
            }
        }
        for index in indices {
            let EntryNode { statement, linked, past } = &self.0[index];
            for &(device, keys) in linked {
                let causes = statement.signer.map_or_else(Vec::new, |signer| {
                    table.list_void_causes(signer, index, |earlier| past.contains(earlier))
                });
                if causes.is_empty() {
                    let is_by_recovery_key = statement.signer.is_none() && !is_reset(&index);
                    let link = Link { index, keys, is_by_recovery_key };
                    table.links.entry(device).or_default().push(link);
                } else {
                    table.void_links.entry(device).or_default().push((index, causes));
                }
            }
        }
        table
    }
}
