//! The causal order of a group's applied control events.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::sync::Arc;

use hoska_wire::{Epoch, EventId, Seal};

use crate::control::ControlEvent;
use crate::crypto::ControlKey;
use crate::identity::Author;
use crate::index_set::IndexSet;

/// A position in the order of application, which is topological and differs between devices.
pub(super) type NodeIndex = usize;

#[derive(Clone, Debug, Default)]
pub(super) struct Dag {
    nodes: Vec<Node>,
    indices: BTreeMap<EventId, NodeIndex>,
    heads: BTreeSet<NodeIndex>,
    /// Interns the 64-byte authors, which repeat in thousands of rotations.
    authors: BTreeSet<Arc<Author>>,
}

#[derive(Clone, Debug)]
pub(super) struct Node {
    pub(super) id: EventId,
    pub(super) epoch: Epoch,
    pub(super) author: Arc<Author>,
    pub(super) kind: NodeKind,
    pub(super) dependencies: Box<[NodeIndex]>,
    /// The nodes in the causal past, this one included.
    past: IndexSet,
    /// The change log's changes in the causal past, this one included.
    pub(super) changes: Arc<IndexSet>,
}

#[derive(Clone, Debug)]
pub(super) enum NodeKind {
    Create {
        control_key: ControlKey,
    },
    Key {
        control_key: ControlKey,
        wraps_hash: [u8; 32],
    },
    /// Its only dependency is its key.
    Membership,
}

impl Node {
    pub(super) fn is_key(&self) -> bool {
        matches!(self.kind, NodeKind::Key { .. })
    }

    pub(super) fn control_key(&self) -> Option<&ControlKey> {
        match &self.kind {
            NodeKind::Create { control_key } | NodeKind::Key { control_key, .. } => {
                Some(control_key)
            }
            NodeKind::Membership => None,
        }
    }
}

impl Index<NodeIndex> for Dag {
    type Output = Node;

    fn index(&self, index: NodeIndex) -> &Node {
        &self.nodes[index]
    }
}

impl Dag {
    pub(super) fn insert(
        &mut self,
        event: &ControlEvent,
        dependencies: Vec<NodeIndex>,
        changes: Arc<IndexSet>,
    ) {
        let (index, header) = (self.nodes.len(), event.envelope.header());
        let control_key = event.control_key.clone();
        let kind = match &header.seal {
            Seal::Root { .. } => NodeKind::Create { control_key },
            Seal::Key(key) => NodeKind::Key { control_key, wraps_hash: key.wraps_hash },
            Seal::Member { .. } | Seal::Membership { .. } | Seal::Inbox { .. } => {
                NodeKind::Membership
            }
        };
        let author = self.authors.get(&event.author()).cloned();
        let author = author.unwrap_or_else(|| Arc::new(event.author()));
        self.authors.insert(author.clone());
        let past = self.merge_pasts(&dependencies);
        for dependency in &dependencies {
            self.heads.remove(dependency);
        }
        self.heads.insert(index);
        self.indices.insert(event.id(), index);
        self.nodes.push(Node {
            id: event.id(),
            epoch: header.epoch,
            author,
            kind,
            dependencies: dependencies.into(),
            past: past.with_index(index),
            changes,
        });
    }

    /// Returns the control key of the create event, which every current and former member has.
    pub(super) fn get_create_key(&self) -> Option<&ControlKey> {
        self.nodes.first()?.control_key()
    }

    pub(super) fn find_index(&self, id: EventId) -> Option<NodeIndex> {
        self.indices.get(&id).copied()
    }

    pub(super) fn find_key(&self, id: EventId) -> Option<NodeIndex> {
        self.find_index(id).filter(|&index| self[index].is_key())
    }

    pub(super) fn iter_nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter()
    }

    pub(super) fn iter_heads(&self) -> impl Iterator<Item = NodeIndex> {
        self.heads.iter().copied()
    }

    pub(super) fn to_sorted_ids(&self, indices: impl Iterator<Item = NodeIndex>) -> Vec<EventId> {
        let mut ids: Vec<_> = indices.map(|index| self[index].id).collect();
        ids.sort_unstable();
        ids
    }

    /// Returns true if `earlier` is `later` or in its causal past.
    pub(super) fn precedes(&self, earlier: NodeIndex, later: NodeIndex) -> bool {
        self[later].past.contains(earlier)
    }

    /// Returns the nodes in the causal pasts of `indices`.
    pub(super) fn merge_pasts(&self, indices: &[NodeIndex]) -> IndexSet {
        IndexSet::from_union(indices.iter().map(|&index| &self[index].past))
    }

    /// Returns the changes in the causal pasts of `indices`, shared with one of them if possible.
    pub(super) fn merge_changes(&self, indices: &[NodeIndex]) -> Arc<IndexSet> {
        let sets = || indices.iter().map(|&index| &self[index].changes);
        let union = IndexSet::from_union(sets().map(Arc::as_ref));
        sets().find(|set| ***set == union).cloned().unwrap_or_else(|| Arc::new(union))
    }

    /// Returns the epoch of a key event with `dependencies`.
    pub(super) fn compute_key_epoch(&self, dependencies: &[NodeIndex]) -> Epoch {
        1 + dependencies.iter().map(|&index| self[index].epoch).max().unwrap_or(0)
    }

    /// Returns the distinct `indices` that no other one follows.
    pub(super) fn select_maximal(
        &self,
        indices: impl Iterator<Item = NodeIndex>,
    ) -> Vec<NodeIndex> {
        let indices = BTreeSet::from_iter(indices);
        let dependencies = indices.iter().flat_map(|&index| &self[index].dependencies);
        let covered = IndexSet::from_union(dependencies.map(|&index| &self[index].past));
        indices.into_iter().rev().filter(|&index| !covered.contains(index)).collect()
    }

    /// Returns the maximal create and key events in the causal pasts of `indices`, by ID.
    pub(super) fn list_maximal_keys(&self, indices: &[NodeIndex]) -> Vec<NodeIndex> {
        let mut keys = self.select_maximal(indices.iter().map(|&index| match self[index].kind {
            NodeKind::Membership => self[index].dependencies[0],
            _ => index,
        }));
        keys.sort_by_key(|&index| self[index].id);
        keys
    }

    /// Returns the control keys that a key event with `dependencies` must hold, by ID.
    pub(super) fn list_held_keys(&self, dependencies: &[NodeIndex]) -> Vec<(EventId, ControlKey)> {
        let keys = self.list_maximal_keys(dependencies).into_iter().map(|index| &self[index]);
        keys.filter_map(|node| Some((node.id, node.control_key()?.clone()))).collect()
    }
}
