//! A user's links and revocations, and the devices that they give.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use super::Id;
use super::body::LastSeen;
use super::crypto::{DeviceKey, Key, derive_device_id, derive_hash};

pub type Signature = [[u8; 32]; 2];

/// A causally closed set of one user's log entries.
#[derive(Clone, Deserialize)]
#[serde(from = "(Key, Vec<(Entry, Signature)>)")]
pub struct Log {
    pub user: Id,
    /// Only a decoded log has it.
    recovery_key: Option<Key>,
    entries: BTreeMap<Id, Entry>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Entry {
    parents: Vec<Id>,
    /// `None` is the recovery key.
    signer: Option<Id>,
    action: Action,
}

#[derive(Clone, Serialize, Deserialize)]
enum Action {
    Link { signing_key: Key, agreement_key: Key },
    Revoke { device: Id, cutoffs: Vec<Cutoff> },
}

/// What a revocation accepts from its target in one group.
#[derive(Clone, Serialize, Deserialize)]
pub struct Cutoff {
    pub group: Id,
    pub heads: Vec<Id>,
    pub last_seen: Vec<LastSeen>,
}

impl Log {
    pub fn new(user: Id) -> Self {
        Self { user, recovery_key: None, entries: BTreeMap::new() }
    }

    /// Adds the entries of `other` if it belongs to the same user.
    pub fn merge(&mut self, other: &Self) {
        for (id, entry) in other.entries.iter().filter(|_| other.user == self.user) {
            self.entries.entry(*id).or_insert_with(|| entry.clone());
        }
    }

    /// Returns the log with only the entries on which the links of `device` depend.
    pub fn select_links(&self, device: Id) -> Self {
        let is_needed = |id: Id| self.iter_links(device).any(|link| self.precedes(id, link));
        let entries = self.entries.iter().filter(|(id, _)| is_needed(**id));
        Self { entries: entries.map(|(id, entry)| (*id, entry.clone())).collect(), ..*self }
    }

    pub(super) fn derive_revocation_inbox(&self) -> Option<DeviceKey> {
        DeviceKey::from_seed(&derive_hash("hoska v1 revocation inbox", &[&self.recovery_key?]))
    }

    pub fn list_live_devices(&self) -> Vec<Id> {
        let devices = self.entries.values().filter_map(Entry::get_linked_device);
        devices.filter(|&device| self.is_live(device)).collect()
    }

    pub fn is_live(&self, device: Id) -> bool {
        self.is_linked(device) && !self.is_revoked(device)
    }

    pub fn has_link(&self, device: Id) -> bool {
        self.iter_links(device).next().is_some()
    }

    /// Returns whether `device` has a link that is not void.
    pub fn is_linked(&self, device: Id) -> bool {
        self.iter_links(device).any(|link| self.is_valid_link(link))
    }

    pub fn is_revoked(&self, device: Id) -> bool {
        self.iter_revocations(device).next().is_some()
    }

    pub fn iter_revoked_devices(&self) -> impl Iterator<Item = Id> {
        self.entries.values().filter_map(|entry| match entry.action {
            Action::Revoke { device, .. } => self.is_revoked(device).then_some(device),
            Action::Link { .. } => None,
        })
    }

    /// Iterates over the entries that revoke `target`, each with its cutoffs.
    pub fn iter_revocations(&self, target: Id) -> impl Iterator<Item = (Id, &[Cutoff])> {
        self.select_revocations(target, self.iter_links(target).collect())
    }

    /// Returns whether `accepts_revocation` holds for every revocation of `signer`, as seen from
    /// the links that `is_in_past` selects. It is false if those are all void.
    pub(super) fn check_signer(
        &self,
        signer: Id,
        is_in_past: &dyn Fn(Id) -> bool,
        accepts_revocation: &dyn Fn(Id) -> bool,
    ) -> bool {
        let links = Vec::from_iter(self.iter_links(signer).filter(|&link| is_in_past(link)));
        links.iter().any(|&link| self.is_valid_link(link))
            && self.select_revocations(signer, links).all(|(id, _)| accepts_revocation(id))
    }

    pub(super) fn has_entry(&self, id: Id) -> bool {
        self.entries.contains_key(&id)
    }

    /// Returns whether the revocation `chain[0]` has a head for which `reaches(head, event)` holds
    /// and that the revocations of its signer cover. The rest of `chain` detects cycles.
    pub(super) fn covers_event(
        &self,
        chain: &[Id],
        event: Id,
        reaches: &dyn Fn(Id, Id) -> bool,
    ) -> bool {
        let Action::Revoke { cutoffs, .. } = &self.entries[&chain[0]].action else { return false };
        let is_covering = |&head: &Id| {
            let covers_head = |next| self.covers_event(&[&[next], chain].concat(), head, reaches);
            reaches(head, event) && self.check_entry_signer(chain[0], &covers_head)
        };
        !chain[1..].contains(&chain[0]) && cutoffs.iter().flat_map(|it| &it.heads).any(is_covering)
    }

    /// If the recovery key signed some of `links`, only a revocation that follows one counts.
    fn select_revocations(
        &self,
        target: Id,
        mut links: Vec<Id>,
    ) -> impl Iterator<Item = (Id, &[Cutoff])> {
        links.retain(|link| self.entries[link].signer.is_none());
        let is_effective =
            move |id| links.is_empty() || links.iter().any(|&link| self.precedes(link, id));
        self.entries.iter().filter_map(move |(id, entry)| match &entry.action {
            Action::Revoke { device, cutoffs } if *device == target && is_effective(*id) => {
                Some((*id, &cutoffs[..]))
            }
            _ => None,
        })
    }

    /// A link by a revoked device outside the revocation's past is void, and so are the links by
    /// the device that it links.
    fn is_valid_link(&self, link: Id) -> bool {
        self.check_entry_signer(link, &|revocation| self.precedes(link, revocation))
    }

    fn check_entry_signer(&self, entry: Id, accepts_revocation: &dyn Fn(Id) -> bool) -> bool {
        self.entries[&entry].signer.is_none_or(|signer| {
            self.check_signer(signer, &|link| self.precedes(link, entry), accepts_revocation)
        })
    }

    fn iter_links(&self, device: Id) -> impl Iterator<Item = Id> {
        let entries = self.entries.iter();
        entries
            .filter(move |(_, entry)| entry.get_linked_device() == Some(device))
            .map(|(id, _)| *id)
    }

    fn precedes(&self, earlier: Id, later: Id) -> bool {
        earlier == later
            || self.entries[&later].parents.iter().any(|&parent| self.precedes(earlier, parent))
    }
}

impl Entry {
    fn get_linked_device(&self) -> Option<Id> {
        let Action::Link { signing_key, agreement_key } = &self.action else { return None };
        Some(derive_device_id(signing_key, agreement_key))
    }
}

impl From<(Key, Vec<(Entry, Signature)>)> for Log {
    fn from((recovery_key, entries): (Key, Vec<(Entry, Signature)>)) -> Self {
        let user = Id(derive_hash("hoska v1 user id", &[&recovery_key]));
        let identify = |(entry, _): (Entry, Signature)| {
            let mut encoding = Vec::new();
            postcard::to_extend(&entry, &mut encoding).expect("writing to a Vec cannot fail");
            (Id(derive_hash("hoska v1 log entry id", &[&user.0, &encoding])), entry)
        };
        Self {
            user,
            recovery_key: Some(recovery_key),
            entries: entries.into_iter().map(identify).collect(),
        }
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (user, entry_count) = (self.user, self.entries.len());
        write!(formatter, "Log({user:?}, {entry_count} entries, {:?})", self.list_live_devices())
    }
}
