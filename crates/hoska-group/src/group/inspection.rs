//! Queries with which tests author events on arbitrary causal pasts.

use hoska_wire::EventId;

use super::Group;
use super::dag::NodeIndex;
use crate::crypto::ControlKey;
use crate::identity::{Author, GroupCutoff, LastSeen, UserLog};
use crate::membership::{Evaluation, View};

impl Group {
    /// Returns the view of a key event with `dependencies` and `logs`.
    pub(crate) fn evaluate_past(&self, dependencies: &[EventId], logs: &[UserLog]) -> View {
        let changes = self.dag.merge_changes(&self.find_indices(dependencies));
        Evaluation::new(&self.change_log, &changes, logs).build_view()
    }

    /// Returns this group's part of a revocation of format version 1.
    pub(crate) fn build_cutoff(&self, target: Author, last_seen: Vec<LastSeen>) -> GroupCutoff {
        let heads = Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .list_cutoff_heads(target.user);
        GroupCutoff { group: self.id, heads, last_seen }
    }

    pub(crate) fn list_held_keys(&self, dependencies: &[EventId]) -> Vec<(EventId, ControlKey)> {
        self.dag.list_held_keys(&self.find_indices(dependencies))
    }

    /// Lists the dependencies of a new key event that follows `required`.
    pub(crate) fn list_key_dependencies(&self, required: &[EventId]) -> Vec<EventId> {
        self.dag.to_sorted_ids(self.select_dependencies(&self.find_indices(required)).into_iter())
    }

    fn find_indices(&self, ids: &[EventId]) -> Vec<NodeIndex> {
        ids.iter().map(|&id| self.dag.find_index(id).unwrap()).collect()
    }
}
