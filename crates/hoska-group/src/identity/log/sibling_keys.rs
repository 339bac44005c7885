//! The log entries that publish a key of the user's [`crate::SiblingInbox`].
//!
//! A device adds its own only to its contact and to the logs in the revocation inbox, and no entry
//! follows it. So these entries do not accumulate.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{EvaluatedLog, LogSigner, MAX_LIVE_DEVICES, UserLog};
use crate::extension::Extension;
use crate::identity::log_entry::{Action, EntryId, Statement};
use crate::identity::{AgreementKey, DeviceSecrets};
use crate::sibling_inbox::SiblingSecret;

/// The payload of an [`Action::Extension`].
#[derive(Serialize, Deserialize)]
enum LogItem {
    SiblingKey(AgreementKey),
}

impl UserLog {
    /// Returns the log with the sibling key of `device`, and no other. A log that is full, or in
    /// which `device` is not live, gets none.
    pub fn with_sibling_key(&self, device: &DeviceSecrets) -> Self {
        let mut log = self.without_sibling_keys();
        let item = LogItem::SiblingKey(SiblingSecret::derive(device, self).to_public_key());
        let action = Action::Extension(Extension::encode(&item, false));
        _ = log.append_entry(LogSigner::Device(device), action);
        log
    }

    /// Returns the log without the sibling keys that no entry follows.
    pub fn without_sibling_keys(&self) -> Self {
        self.retain_sibling_keys(&[])
    }

    /// Takes the sibling keys of `other` if this log has none, and returns true in that case. Call it
    /// after [`Self::merge`], which ignores a log that changes no device.
    pub fn adopt_sibling_keys(&mut self, other: &Self) -> bool {
        if !self.list_sibling_keys().is_empty() || other.list_sibling_keys().is_empty() {
            return false;
        }
        let union = self.to_union(other).prune_sibling_keys();
        let has_keys = !union.list_sibling_keys().is_empty();
        if has_keys {
            *self = union;
        }
        has_keys
    }

    /// Lists the keys whose secrets no device that this log excludes was given.
    pub fn list_sibling_keys(&self) -> Vec<AgreementKey> {
        self.list_current_entries().into_iter().map(|(_, key)| key).collect()
    }

    /// Lists the revocations and resets, sorted.
    pub(crate) fn list_exclusion_ids(&self) -> Vec<EntryId> {
        let entries = self.0.entries.iter();
        let exclusions = entries.filter(|(_, entry)| entry.statement.action.is_exclusion());
        Vec::from_iter(BTreeSet::from_iter(exclusions.map(|(id, _)| *id)))
    }

    /// Drops the outdated sibling keys, and the current ones too if the log has no room for them.
    pub(super) fn prune_sibling_keys(&self) -> Self {
        let current_ids = Vec::from_iter(self.list_current_entries().into_iter().map(|(id, _)| id));
        let log = self.retain_sibling_keys(&current_ids);
        if log.check_limits().is_ok() { log } else { self.without_sibling_keys() }
    }

    /// Lists one entry for each key that a live device has signed after every exclusion.
    fn list_current_entries(&self) -> Vec<(EntryId, AgreementKey)> {
        let (exclusion_ids, mut current) = (self.list_exclusion_ids(), Vec::new());
        for (id, entry) in &self.0.entries {
            if let Some(key) = find_sibling_key(&entry.statement)
                && current.len() < MAX_LIVE_DEVICES
                && current.iter().all(|&(_, listed_key)| listed_key != key)
                && entry.statement.signer.is_some_and(|signer| self.is_live(signer))
                && self.collect_past(*id).is_superset(&exclusion_ids.iter().copied().collect())
            {
                current.push((*id, key));
            }
        }
        current
    }

    fn retain_sibling_keys(&self, retained_ids: &[EntryId]) -> Self {
        let parent_ids = self.0.entries.iter().flat_map(|(_, entry)| &entry.statement.parents);
        let retained_ids = BTreeSet::from_iter(parent_ids.chain(retained_ids));
        let entries = self.0.entries.iter().filter(|(id, entry)| {
            retained_ids.contains(id) || find_sibling_key(&entry.statement).is_none()
        });
        let (entries, devices) = (entries.cloned().collect(), self.0.devices.clone());
        Self(Arc::new(EvaluatedLog { entries, devices, ..*self.0 }))
    }
}

fn find_sibling_key(statement: &Statement) -> Option<AgreementKey> {
    match &statement.action {
        Action::Extension(extension) if !extension.is_critical => {
            extension.decode().map(|LogItem::SiblingKey(key)| key)
        }
        _ => None,
    }
}
