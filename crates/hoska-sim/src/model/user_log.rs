//! A user's links, revocations and resets, and the devices that they give.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Id;
use super::crypto::{Key, derive_device_id, derive_hash};

pub type Signature = [[u8; 32]; 2];

/// A causally closed set of one user's log entries.
#[derive(Clone, Deserialize)]
#[serde(from = "(Key, Vec<(Entry, Signature)>)")]
pub struct Log {
    pub user: Id,
    entries: BTreeMap<Id, Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    parents: Vec<Id>,
    /// `None` is the recovery key.
    signer: Option<Id>,
    action: Action,
    /// Derived from `action` once, because hashing dominates the evaluation.
    #[serde(skip)]
    linked_devices: Vec<Id>,
}

#[derive(Clone, Serialize, Deserialize)]
enum Action {
    Link(DeviceKeys),
    RevokeWithCutoffs(Unsupported),
    Revoke(Id),
    Recover {
        generation: u64,
        keys: DeviceKeys,
    },
    Reset {
        generation: u64,
        kept: Vec<DeviceKeys>,
    },
    /// A sibling key, which no rule of membership reads.
    Extension {
        is_critical: bool,
        payload: Vec<u8>,
    },
}

/// The signing key and the agreement key.
type DeviceKeys = (Key, Key);

/// Fails to decode. Only an earlier release writes the variant that contains it.
#[derive(Clone, Serialize, Deserialize)]
enum Unsupported {}

impl Log {
    pub fn new(user: Id) -> Self {
        Self { user, entries: BTreeMap::new() }
    }

    /// Returns the union of those of `logs` that belong to `user`.
    pub fn from_union<'a>(user: Id, logs: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut union = Self::new(user);
        logs.into_iter().for_each(|log| union.merge(log));
        union
    }

    /// Returns, for each generation among the `logs` of `user`, the union of the logs up to it.
    pub fn list_generations(user: Id, logs: &[&Self]) -> Vec<Self> {
        let logs = || logs.iter().copied().filter(|log| log.user == user);
        let generations = BTreeSet::from_iter(logs().map(Self::get_generation));
        let unite =
            |last| Self::from_union(user, logs().filter(|log| log.get_generation() <= last));
        generations.into_iter().map(unite).collect()
    }

    /// Adds the entries of `other` if it belongs to the same user, less what a reset discards.
    pub fn merge(&mut self, other: &Self) {
        if other.user != self.user {
            return;
        }
        for (id, entry) in &other.entries {
            self.entries.entry(*id).or_insert_with(|| entry.clone());
        }
        if let generation @ 1.. = self.get_generation() {
            let ids = self.entries.keys().copied();
            let retained = BTreeSet::from_iter(ids.filter(|&id| self.is_retained(id, generation)));
            self.entries.retain(|id, _| retained.contains(id));
        }
    }

    /// Returns the generation of the highest reset, or 0.
    pub fn get_generation(&self) -> u64 {
        let generations = self.entries.values().filter_map(|entry| match entry.action {
            Action::Reset { generation, .. } => Some(generation),
            _ => None,
        });
        generations.max().unwrap_or(0)
    }

    /// Returns the log with only the entries on which the links of `device` depend.
    pub fn select_links(&self, device: Id) -> Self {
        let is_needed = |id: Id| self.iter_links(device).any(|link| self.precedes(id, link));
        let entries = self.entries.iter().filter(|(id, _)| is_needed(**id));
        Self { entries: entries.map(|(id, entry)| (*id, entry.clone())).collect(), ..*self }
    }

    pub fn list_live_devices(&self) -> Vec<Id> {
        self.list_devices().into_iter().filter(|&device| self.is_live(device)).collect()
    }

    pub fn is_live(&self, device: Id) -> bool {
        self.is_linked(device) && !self.is_revoked(device)
    }

    pub fn has_link(&self, device: Id) -> bool {
        self.iter_links(device).next().is_some()
    }

    /// Returns whether `device` has a link that is not void.
    pub fn is_linked(&self, device: Id) -> bool {
        self.iter_links(device).any(|link| !self.is_void_link(link))
    }

    pub fn is_revoked(&self, device: Id) -> bool {
        !self.select_revocations(device, &Vec::from_iter(self.iter_links(device))).is_empty()
    }

    pub fn iter_revoked_devices(&self) -> impl Iterator<Item = Id> {
        self.list_devices().into_iter().filter(|&device| self.is_revoked(device))
    }

    /// Lists the entries that exclude `device`, by its resets and the links that `is_in_past` selects.
    pub(super) fn list_exclusions(&self, device: Id, is_in_past: &dyn Fn(Id) -> bool) -> Vec<Id> {
        let links = self.iter_links(device).filter(|&link| is_in_past(link) || self.is_reset(link));
        let links = Vec::from_iter(links);
        if links.is_empty() {
            return self.entries.keys().copied().filter(|&id| self.is_reset(id)).collect();
        }
        let mut exclusions = self.select_revocations(device, &links);
        if links.iter().all(|&link| self.is_void_link(link)) {
            exclusions.extend(links.iter().flat_map(|&link| self.list_void_causes(link)));
        }
        exclusions
    }

    pub(super) fn has_entry(&self, id: Id) -> bool {
        self.entries.contains_key(&id)
    }

    fn is_retained(&self, id: Id, highest: u64) -> bool {
        self.entries.get(&id).is_some_and(|Entry { parents, action, .. }| match *action {
            Action::Reset { generation, .. } => generation == highest,
            Action::Recover { generation, .. } => generation > highest,
            _ => !parents.is_empty() && parents.iter().all(|&id| self.is_retained(id, highest)),
        })
    }

    fn is_reset(&self, id: Id) -> bool {
        matches!(self.entries[&id].action, Action::Reset { .. })
    }

    /// Lists the devices with any link.
    pub fn list_devices(&self) -> BTreeSet<Id> {
        self.entries.values().flat_map(Entry::iter_linked_devices).collect()
    }

    /// If the recovery key signed some of `links`, only a revocation that follows one counts. A
    /// reset revokes the devices that only other resets keep.
    fn select_revocations(&self, target: Id, links: &[Id]) -> Vec<Id> {
        let is_recovery =
            |link: &&Id| self.entries[*link].signer.is_none() && !self.is_reset(**link);
        let recoveries = Vec::from_iter(links.iter().filter(is_recovery));
        let is_kept = self.iter_links(target).any(|link| self.is_reset(link));
        let revocations = self.entries.iter().filter(|(id, entry)| {
            let is_revocation = match entry.action {
                Action::Revoke(device) => device == target,
                Action::Reset { .. } => {
                    is_kept && entry.iter_linked_devices().all(|device| device != target)
                }
                _ => false,
            };
            is_revocation
                && (recoveries.is_empty()
                    || recoveries.iter().any(|&&link| self.precedes(link, **id)))
        });
        revocations.map(|(id, _)| *id).collect()
    }

    fn is_void_link(&self, link: Id) -> bool {
        !self.list_void_causes(link).is_empty()
    }

    /// Lists the revocations of the signer of `link` that do not follow it, and those that void
    /// that signer. The signer is judged by its links in the past of `link`.
    fn list_void_causes(&self, link: Id) -> Vec<Id> {
        let Some(signer) = self.entries[&link].signer else { return Vec::new() };
        let links = Vec::from_iter(self.iter_links(signer).filter(|&id| self.precedes(id, link)));
        let mut causes = self.select_revocations(signer, &links);
        causes.retain(|&revocation| !self.precedes(link, revocation));
        let signer_causes = Vec::from_iter(links.iter().map(|&id| self.list_void_causes(id)));
        if signer_causes.iter().all(|causes| !causes.is_empty()) {
            causes.extend(signer_causes.concat());
        }
        causes
    }

    fn iter_links(&self, device: Id) -> impl Iterator<Item = Id> {
        let entries = self.entries.iter();
        entries
            .filter(move |(_, entry)| entry.iter_linked_devices().any(|linked| linked == device))
            .map(|(id, _)| *id)
    }

    fn precedes(&self, earlier: Id, later: Id) -> bool {
        earlier == later
            || self.entries[&later].parents.iter().any(|&parent| self.precedes(earlier, parent))
    }
}

impl Entry {
    fn iter_linked_devices(&self) -> impl Iterator<Item = Id> {
        self.linked_devices.iter().copied()
    }
}

impl From<(Key, Vec<(Entry, Signature)>)> for Log {
    fn from((recovery_key, entries): (Key, Vec<(Entry, Signature)>)) -> Self {
        let user = Id(derive_hash("hoska v1 user id", &[&recovery_key]));
        let identify = |(mut entry, _): (Entry, Signature)| {
            let linked_keys = match &entry.action {
                Action::Link(keys) | Action::Recover { keys, .. } => std::slice::from_ref(keys),
                Action::Reset { kept, .. } => kept,
                _ => &[],
            };
            entry.linked_devices =
                linked_keys.iter().map(|keys| derive_device_id(&keys.0, &keys.1)).collect();
            let mut encoding = Vec::new();
            postcard::to_extend(&entry, &mut encoding).expect("writing to a Vec cannot fail");
            (Id(derive_hash("hoska v1 log entry id", &[&user.0, &encoding])), entry)
        };
        Self { user, entries: entries.into_iter().map(identify).collect() }
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (user, entry_count) = (self.user, self.entries.len());
        write!(formatter, "Log({user:?}, {entry_count} entries, {:?})", self.list_live_devices())
    }
}
