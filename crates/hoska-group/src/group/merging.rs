//! Concurrent branches, of which a device that one has admitted cannot open the others.

use hoska_wire::EventId;

use super::Group;
use super::dag::{NodeIndex, NodeKind};
use crate::identity::{DeviceKeys, LocalDevice};

/// An excluded device can author any number of branches, and each costs an evaluation.
const MAX_STALE_BRANCHES: usize = 4;

impl Group {
    /// Returns true if a key of this device ends a branch that has admitted a device, and another
    /// branch has changes under keys that the admitted device cannot open. That device would seal
    /// for users whom those changes remove, until a key that follows both branches opens them.
    pub fn is_merge_due(&self, local: LocalDevice) -> bool {
        let heads = &self.get_frontier().heads;
        let keys = self.dag.list_maximal_keys(heads);
        let own_key = keys.iter().find(|&&key| *self.dag[key].author == local.to_author());
        let Some(&own_key) = own_key.filter(|_| keys.len() > 1) else { return false };
        let changes = self.dag.merge_changes(heads);
        if self.change_log.has_all_but_cutoffs(&self.dag[own_key].changes, &changes) {
            return false;
        }
        let own_view = self.build_key_view(own_key).view;
        keys.iter().filter(|&&key| key != own_key).any(|&key| {
            let view = self.build_key_view(key).view;
            let mut authors = own_view.iter_roster().map(|entry| entry.author);
            authors.any(|author| view.find_index(author).is_none() && self.is_live(author))
        })
    }

    /// Returns true if a branch still has an excluded device, and a live one that another branch
    /// lacks. The latter may be unable to open the exclusion, and the authors of the branches' last
    /// keys may be gone or unaware too, so every member merges them.
    pub fn has_unopened_exclusion(&self) -> bool {
        let heads = &self.get_frontier().heads;
        let keys = self.dag.list_maximal_keys(heads);
        if keys.len() < 2 {
            return false;
        }
        let changes = self.dag.merge_changes(heads);
        let is_stale =
            |key: &&usize| !self.change_log.has_all_but_cutoffs(&self.dag[**key].changes, &changes);
        keys.iter().filter(is_stale).any(|&stale_key| {
            let stale_view = self.build_key_view(stale_key).view;
            let authors = stale_view.iter_roster().map(|entry| entry.author);
            let (live, excluded): (Vec<_>, Vec<_>) =
                authors.partition(|&author| self.is_live(author));
            !excluded.is_empty()
                && keys.iter().filter(|&&key| key != stale_key).any(|&key| {
                    let view = self.build_key_view(key).view;
                    live.iter().any(|&author| view.find_index(author).is_none())
                })
        })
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
        let (stale_view, mut devices) = (self.build_key_view(stale_key).view, Vec::new());
        let mut entries = Vec::from_iter(stale_view.iter_roster());
        entries.retain(|entry| self.get_current_view().find_member(entry.author.user).is_none());
        for node in self.dag.iter_nodes() {
            if let (NodeKind::Membership, &[key]) = (&node.kind, &node.dependencies[..])
                && !entries.is_empty()
                && !self.dag.precedes(key, stale_key)
                && self.is_in_frontier(node.id)
            {
                let key = self.build_key_view(key);
                let unaware = entries.extract_if(.., |entry| {
                    key.has_member(entry.author.user) && key.view.find_index(entry.author).is_none()
                });
                devices.extend(unaware.map(|entry| (entry.keys, node.id)));
            }
        }
        devices
    }
}
