//! Concurrent branches, of which a device that one has admitted cannot open the others.

use hoska_wire::EventId;

use super::Group;
use super::branches::ViewSummary;
use super::dag::{NodeIndex, NodeKind};
use crate::identity::{DeviceKeys, LocalDevice};
use crate::index_set::IndexSet;
use crate::membership::{Evaluation, RosterEntry};

/// An excluded device can author any number of branches, and each costs an evaluation.
const MAX_STALE_BRANCHES: usize = 4;

/// A device's part in merging branches. See [`Group::find_merge_duty`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MergeDuty {
    /// The number of turns that the device leaves to others first. Each has twice as many devices as
    /// the one before, so few merge concurrently however many are offline.
    pub turn: u32,
    /// The last keys of the branches that need the merge, by ascending epoch.
    pub key_ids: Vec<EventId>,
}

/// The last key of a branch that needs a merging key.
#[derive(Clone, Debug)]
pub(super) struct UnmergedKey {
    index: NodeIndex,
    /// Whether a live device cannot send until the merge, so that every member takes a turn.
    is_urgent: bool,
}

impl Group {
    /// Selects among the last keys of `branches`, whose combined past has `changes`.
    ///
    /// A branch needs a merge if it has a live device that another lacks, and lacks a change, which that
    /// device may be unable to open. That is urgent if the branch still has an excluded device. It is
    /// urgent for all if a ratification has readmitted a device, and the ratifier's key is missing.
    pub(super) fn list_unmerged_keys(
        &self,
        branches: &[(NodeIndex, ViewSummary)],
        current: &ViewSummary,
        changes: &IndexSet,
    ) -> Vec<UnmergedKey> {
        let keys = Vec::from_iter(branches.iter().map(|(key, _)| *key));
        let covered_devices = IndexSet::from_union(branches.iter().map(|(_, it)| &it.roster));
        if self.change_log.has_ratification(&changes.subtract(&self.dag.merge_changes(&keys)))
            && !current.roster.subtract(&covered_devices).is_empty()
        {
            return keys.into_iter().map(|index| UnmergedKey { index, is_urgent: true }).collect();
        }
        let omissions =
            Vec::from_iter(branches.iter().map(|(_, it)| current.roster.subtract(&it.roster)));
        let omitted_devices = IndexSet::from_union(&omissions);
        let unmerged = branches.iter().zip(&omissions).filter(|((key, _), own_omissions)| {
            **own_omissions != omitted_devices
                && !self.change_log.has_all_but_cutoffs(&self.dag[*key].changes, changes)
        });
        let describe = |(index, summary): &(NodeIndex, ViewSummary)| UnmergedKey {
            index: *index,
            is_urgent: !summary.roster.subtract(&current.roster).is_empty(),
        };
        unmerged.map(|(branch, _)| describe(branch)).collect()
    }

    /// Returns when `local` should author a key that follows all branches: if the last key of a branch
    /// that needs one is its own, or if that is urgent.
    ///
    /// `has_live_key` is true if it has just uploaded a key. The authors of concurrent changes are then
    /// connected and all need a common key, so only one of them makes it at once.
    pub fn find_merge_duty(&self, local: LocalDevice, has_live_key: bool) -> Option<MergeDuty> {
        let (frontier, own) = (self.get_frontier(), local.to_author());
        let is_own = |&key: &NodeIndex| *self.dag[key].author == own;
        let leading_key = has_live_key.then(|| self.find_leading_key()).flatten();
        if leading_key.is_none() {
            frontier.unmerged_keys.iter().find(|key| key.is_urgent || is_own(&key.index))?;
        }
        let sort_keys = |mut keys: Vec<NodeIndex>| {
            keys.sort_by_key(|&key| (self.dag[key].epoch, self.dag[key].id));
            keys
        };
        // The authors of the last keys were connected recently, so they precede the roster.
        let last_keys = sort_keys(self.dag.list_maximal_keys(&frontier.heads));
        let rank = match last_keys.iter().rev().position(is_own) {
            Some(rank) => rank,
            None if leading_key.is_some() => last_keys.len(),
            None => last_keys.len() + self.get_current_view().find_index(own).unwrap_or(0),
        };
        let is_first_merge = match leading_key {
            Some(key) => is_own(&key),
            None => {
                last_keys.len() > 1
                    && last_keys.iter().any(|key| is_own(key) && self.ends_authors_change(*key))
            }
        };
        let unmerged_keys = frontier.unmerged_keys.iter().map(|key| key.index);
        let key_ids = sort_keys(unmerged_keys.chain(leading_key).collect());
        Some(MergeDuty {
            turn: if is_first_merge { 0 } else { 1 + (rank + 1).ilog2() },
            key_ids: key_ids.into_iter().map(|key| self.dag[key].id).collect(),
        })
    }

    /// Returns true if branches have concurrent changes, and no key has them all.
    pub fn has_unmerged_changes(&self) -> bool {
        self.find_leading_key().is_some()
    }

    /// Returns the deepest of their last keys that follows its author's change. That author merges.
    fn find_leading_key(&self) -> Option<NodeIndex> {
        let last_keys = self.dag.list_maximal_keys(&self.get_frontier().heads);
        if last_keys.len() < 2 || self.find_complete_key().is_some() {
            return None;
        }
        let change_keys = last_keys.into_iter().filter(|&key| self.ends_authors_change(key));
        change_keys.max_by_key(|&key| (self.dag[key].epoch, self.dag[key].id))
    }

    /// Returns true if the author of `key` has made a change, and only unbranched events since. Only
    /// such a key makes its author merge at once, so a merging key never causes another.
    fn ends_authors_change(&self, key: NodeIndex) -> bool {
        let (author, mut node) = (&self.dag[key].author, &self.dag[key]);
        while let (&[dependency], true) = (&node.dependencies[..], node.author == *author) {
            let previous = &self.dag[dependency];
            if !self.change_log.has_all_but_cutoffs(&previous.changes, &node.changes) {
                return true;
            }
            node = previous;
        }
        false
    }

    /// Lists the devices of former members that were admitted concurrently with a membership event
    /// that they cannot open, each with that event. It may be their user's removal or leave, and no
    /// later key has a wrap for them.
    pub fn list_unaware_devices(&self) -> Vec<(DeviceKeys, EventId)> {
        let mut keys = self.dag.list_maximal_keys(&Vec::from_iter(self.dag.iter_heads()));
        if keys.len() < 2 {
            return Vec::new();
        }
        let changes = self.collect_changes();
        keys.retain(|&key| !self.change_log.has_all_but_cutoffs(&self.dag[key].changes, &changes));
        keys.sort_unstable();
        let newest_keys = keys.into_iter().rev().take(MAX_STALE_BRANCHES);
        newest_keys.flat_map(|key| self.list_unaware_devices_of(key)).collect()
    }

    fn list_unaware_devices_of(&self, stale_key: NodeIndex) -> Vec<(DeviceKeys, EventId)> {
        let missed = self.get_frontier().past.subtract(&self.dag.merge_pasts(&[stale_key]));
        let events = missed.iter().map(|index| &self.dag[index]).filter_map(|node| {
            match (&node.kind, &node.dependencies[..]) {
                (NodeKind::Membership, &[key]) if !self.dag.precedes(key, stale_key) => {
                    Some((node.id, &*self.dag[key].changes))
                }
                _ => None,
            }
        });
        let (events, stale_changes) = (Vec::from_iter(events), &self.dag[stale_key].changes);
        let differences = Vec::from_iter(events.iter().flat_map(|(_, changes)| {
            [stale_changes.subtract(changes), changes.subtract(stale_changes)]
        }));
        let disputed_changes = IndexSet::from_union(&differences);
        // Only a log that one side lacks can give a user different devices on the two.
        let users = self.iter_granted_users().filter(|&user| {
            self.change_log.iter_logs(user, &disputed_changes).next().is_some()
                && self.get_current_view().find_member(user).is_none()
        });
        let users = Vec::from_iter(users);
        if users.is_empty() {
            return Vec::new();
        }
        let stale_view = self.build_key_view(stale_key).view;
        let entries = stale_view.iter_roster().filter(|entry| users.contains(&entry.author.user));
        let find_missed_event = |entry: RosterEntry| {
            let (id, _) = events.iter().find(|(_, changes)| {
                let mut evaluation = Evaluation::new(&self.change_log, changes, &[]);
                evaluation.is_member(entry.author.user)
                    && evaluation.find_member_keys(entry.author).is_none()
            })?;
            Some((entry.keys, *id))
        };
        entries.filter_map(find_missed_event).collect()
    }
}
