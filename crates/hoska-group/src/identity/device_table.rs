//! The links and revocations of a user log by device, and which revocations count against what.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::{DeviceId, DeviceKeys, LinkedDevice};
use crate::index_set::IndexSet;

/// Every index is that of an entry in the log.
#[derive(Default)]
pub(crate) struct DeviceTable {
    /// The links that are not void.
    pub(super) links: BTreeMap<DeviceId, Vec<Link>>,
    pub(super) revocations: BTreeMap<DeviceId, Vec<Revocation>>,
}

pub(super) struct Link {
    pub(super) index: usize,
    pub(super) keys: DeviceKeys,
    pub(super) is_by_recovery_key: bool,
}

pub(crate) struct Revocation {
    pub(crate) index: usize,
    /// `None` is the recovery key.
    pub(crate) signer: Option<DeviceId>,
    pub(crate) past: Arc<IndexSet>,
}

impl DeviceTable {
    /// Iterates over all revocations, including those that count against nothing.
    pub(crate) fn iter_revocations(&self) -> impl Iterator<Item = &Revocation> {
        self.revocations.values().flatten()
    }

    /// Returns the revocations that count against an entry or grant of `signer`, or `None` if the
    /// signer's links in its past are void. Later links do not count, so they revive nothing.
    pub(crate) fn list_signer_revocations(
        &self,
        signer: DeviceId,
        is_in_past: impl Fn(usize) -> bool,
    ) -> Option<Vec<&Revocation>> {
        let links = self.links.get(&signer)?.iter().filter(|link| is_in_past(link.index));
        let mut links = links.peekable();
        links.peek()?;
        Some(self.select_revocations(signer, links))
    }

    /// Returns the revocations that count against `device` itself.
    pub(super) fn list_revocations(&self, device: DeviceId) -> Vec<&Revocation> {
        self.select_revocations(device, self.links.get(&device).into_iter().flatten())
    }

    pub(super) fn find_device(&self, id: DeviceId) -> Option<LinkedDevice> {
        let keys = self.links.get(&id)?.first()?.keys;
        Some(LinkedDevice { id, keys, is_revoked: !self.list_revocations(id).is_empty() })
    }

    /// Anyone who knows a device's keys can link them in a fork, so if the recovery key has signed
    /// some of `links`, only a revocation that follows one of those counts.
    fn select_revocations<'a>(
        &self,
        device: DeviceId,
        links: impl Iterator<Item = &'a Link>,
    ) -> Vec<&Revocation> {
        let Some(revocations) = self.revocations.get(&device) else { return Vec::new() };
        let recovery_links = Vec::from_iter(links.filter(|link| link.is_by_recovery_key));
        let is_counted = |revocation: &&Revocation| {
            recovery_links.is_empty()
                || recovery_links.iter().any(|link| revocation.past.contains(link.index))
        };
        revocations.iter().filter(is_counted).collect()
    }
}
