//! Selects the dependencies of a new key event.

use std::collections::BTreeSet;
use std::sync::OnceLock;

use hoska_wire::envelope::MAX_DEPENDENCIES;
use hoska_wire::{Epoch, EventId};

use super::Group;
use super::dag::NodeIndex;
use super::merging::UnmergedKey;
use crate::index_set::IndexSet;
use crate::membership::Evaluation;

/// What this device builds on. Events of authors that are not live are part of it only where the
/// current state needs them or a member's revocation covers them, so a removed member can force
/// neither rotations nor dependencies.
#[derive(Clone, Debug)]
pub(super) struct Frontier {
    /// The dependencies of the next key event.
    pub(super) heads: Vec<NodeIndex>,
    /// The deepest keys in the past of `heads` that have the current state, by ID.
    pub(super) keys: Vec<CandidateKey>,
    /// The nodes in the pasts of `heads`.
    pub(super) past: IndexSet,
    /// The last keys in the past of `heads` that need a merging key.
    pub(super) unmerged_keys: Vec<UnmergedKey>,
}

#[derive(Clone, Debug)]
pub(super) struct CandidateKey {
    pub(super) index: NodeIndex,
    pub(super) has_passed_audit: OnceLock<bool>,
    pub(super) has_invited_roster: OnceLock<bool>,
}

impl Group {
    pub(super) fn get_frontier(&self) -> &Frontier {
        self.frontier.get_or_init(|| self.build_frontier())
    }

    fn build_frontier(&self) -> Frontier {
        let heads = self.select_dependencies(&[]);
        let (changes, last_keys) =
            (self.dag.merge_changes(&heads), self.dag.list_maximal_keys(&heads));
        let (keys, unmerged_keys) = match last_keys[..] {
            [key] if self.has_current_state(&[key]) => (last_keys, Vec::new()),
            _ => {
                let (current, summaries) = self.summarize_branches(&last_keys);
                let branches = Vec::from_iter(last_keys.into_iter().zip(summaries));
                let current_keys =
                    branches.iter().filter(|(_, it)| it.state_hash == current.state_hash);
                (
                    current_keys.map(|(key, _)| *key).collect(),
                    self.list_unmerged_keys(&branches, &current, &changes),
                )
            }
        };
        // A restored user may have an earlier key's secret, although that key's view lacks it.
        let restorations = self.change_log.list_restorations(&changes);
        let epoch = self.dag.compute_key_epoch(&heads) - 1;
        let keys = keys.into_iter().filter(|&index| {
            let node = &self.dag[index];
            node.is_key()
                && node.epoch == epoch
                && restorations.iter().all(|&change| node.changes.contains(change))
        });
        let keys = keys.map(|index| CandidateKey {
            index,
            has_passed_audit: OnceLock::new(),
            has_invited_roster: OnceLock::new(),
        });
        Frontier { keys: keys.collect(), past: self.dag.merge_pasts(&heads), heads, unmerged_keys }
    }

    /// Lists the applied keys whose epochs are higher than any in the frontier, the deepest first.
    pub fn list_keys_above_frontier(&self) -> Vec<(Epoch, EventId)> {
        let min_epoch = self.dag.compute_key_epoch(&self.get_frontier().heads);
        if self.dag.iter_heads().all(|head| self.dag[head].epoch < min_epoch) {
            return Vec::new();
        }
        let keys = self.dag.iter_nodes().filter(|node| node.is_key() && node.epoch >= min_epoch);
        BTreeSet::from_iter(keys.map(|node| (node.epoch, node.id))).into_iter().rev().collect()
    }

    /// Returns events whose combined past has the current state and includes `required`.
    pub(super) fn select_dependencies(&self, required: &[NodeIndex]) -> Vec<NodeIndex> {
        let mut heads = self.list_live_heads();
        heads.extend(required);
        self.add_revocation_heads(&mut heads);
        if heads.is_empty() || !self.has_current_state(&heads) {
            self.add_necessary_changes(&mut heads);
        }
        let heads = self.dag.select_maximal(heads.into_iter());
        if heads.len() <= MAX_DEPENDENCIES { heads } else { self.limit_heads(heads, required) }
    }

    /// Replaces each of `heads` that follows one of `avoided` by its dependencies.
    pub(super) fn avoid_events(
        &self,
        heads: &[NodeIndex],
        avoided: &[NodeIndex],
    ) -> Vec<NodeIndex> {
        let (mut pending, mut remaining) = (BTreeSet::from_iter(heads.iter().copied()), Vec::new());
        while let Some(index) = pending.pop_last() {
            if avoided.iter().any(|&event| self.dag.precedes(event, index)) {
                pending.extend(&self.dag[index].dependencies);
            } else {
                remaining.push(index);
            }
        }
        self.dag.select_maximal(remaining.into_iter())
    }

    fn has_current_state(&self, heads: &[NodeIndex]) -> bool {
        let changes = self.dag.merge_changes(heads);
        *changes == self.collect_changes()
            || self.evaluate_view(&changes).state_hash == self.get_current_view().state_hash
    }

    /// Returns events with live authors whose pasts include every other such event.
    fn list_live_heads(&self) -> Vec<NodeIndex> {
        let mut pending: BTreeSet<NodeIndex> = self.dag.iter_heads().collect();
        let mut live_heads = Vec::new();
        while let Some(index) = pending.pop_last() {
            let node = &self.dag[index];
            if self.is_live(*node.author) {
                live_heads.push(index);
            } else if !live_heads.iter().any(|&head| self.dag.precedes(index, head)) {
                pending.extend(&node.dependencies);
            }
        }
        live_heads
    }

    /// Adds the heads that count for members' revocations. A removal that omitted one would void
    /// the grants that it covers, and a regrant would omit the removals of their users.
    fn add_revocation_heads(&self, heads: &mut Vec<NodeIndex>) {
        let changes = self.collect_changes();
        if *self.dag.merge_changes(heads) == changes {
            return;
        }
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        for member in &self.get_current_view().members {
            let ids = evaluation.list_counted_heads(member.user);
            heads.extend(ids.into_iter().filter_map(|id| self.dag.find_index(id)));
        }
    }

    /// Adds every change that `heads` lack, and then drops each that the state does not need.
    fn add_necessary_changes(&self, heads: &mut Vec<NodeIndex>) {
        let (past, fixed_count) = (self.dag.merge_changes(heads), heads.len());
        let missing = self.change_log.iter_changes_outside(&past);
        heads.extend(missing.filter_map(|id| self.dag.find_index(id)));
        self.drop_unnecessary_heads(heads, fixed_count, fixed_count.max(1));
    }

    /// Leaves surplus heads to later rotations. A chain of partial merges would be simpler, but
    /// its first keys would be wrapped for members that the omitted heads remove.
    fn limit_heads(&self, mut heads: Vec<NodeIndex>, required: &[NodeIndex]) -> Vec<NodeIndex> {
        let is_required = |head| required.iter().any(|&index| self.dag.precedes(index, head));
        heads.sort_by_key(|&head| (!is_required(head), std::cmp::Reverse(self.dag[head].epoch)));
        let mut change_sets = BTreeSet::new();
        let (mut selected, redundant): (Vec<_>, Vec<_>) =
            heads.into_iter().partition(|&head| change_sets.insert(&self.dag[head].changes));
        self.drop_unnecessary_heads(
            &mut selected,
            required.len().clamp(1, MAX_DEPENDENCIES / 2),
            MAX_DEPENDENCIES,
        );
        if selected.len() == change_sets.len() {
            let spare_count = MAX_DEPENDENCIES.saturating_sub(selected.len());
            selected.extend(redundant.into_iter().take(spare_count));
        }
        selected
    }

    /// Drops heads after the first `fixed_count`, from the end, while that keeps the current state
    /// and at least `min_count` heads. Halving the run that it tries to drop keeps the number of
    /// evaluations logarithmic in the number of unnecessary heads.
    fn drop_unnecessary_heads(
        &self,
        heads: &mut Vec<NodeIndex>,
        fixed_count: usize,
        min_count: usize,
    ) {
        let mut runs = vec![(fixed_count, heads.len())];
        while let Some((start, end)) = runs.pop().filter(|_| heads.len() > min_count) {
            let remaining = [&heads[..start], &heads[end..]].concat();
            if remaining.len() >= min_count && self.has_current_state(&remaining) {
                *heads = remaining;
            } else if end - start > 1 {
                let middle = start.midpoint(end);
                runs.extend([(start, middle), (middle, end)]);
            }
        }
    }
}
