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
    /// The void links, each with the revocations that make it so.
    pub(super) void_links: BTreeMap<DeviceId, Vec<(usize, Vec<Revocation>)>>,
    pub(super) revocations: BTreeMap<DeviceId, Vec<Revocation>>,
}

pub(super) struct Link {
    pub(super) index: usize,
    pub(super) keys: DeviceKeys,
    pub(super) is_by_recovery_key: bool,
}

#[derive(Clone)]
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
    /// signer's links in its past are void. Later links do not count, so they reactivate nothing.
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

    /// Returns every revocation that excludes `device`, judged by the links that `is_in_past`
    /// selects. The flag is true for a revocation of `device`, and false for one that voids its link.
    pub(crate) fn list_exclusions(
        &self,
        device: DeviceId,
        is_in_past: impl Fn(usize) -> bool,
    ) -> Vec<(&Revocation, bool)> {
        if let Some(revocations) = self.list_signer_revocations(device, &is_in_past) {
            return revocations.into_iter().map(|revocation| (revocation, true)).collect();
        }
        let links = self.void_links.get(&device).into_iter().flatten();
        let causes = links.filter(|(index, _)| is_in_past(*index)).flat_map(|(_, causes)| causes);
        let direct = self.revocations.get(&device).into_iter().flatten();
        causes.map(|cause| (cause, false)).chain(direct.map(|direct| (direct, true))).collect()
    }

    /// Returns whether `device` has a link, void or not, that `is_in_past` selects.
    pub(crate) fn has_link(&self, device: DeviceId, is_in_past: impl Fn(usize) -> bool) -> bool {
        let links = self.links.get(&device).into_iter().flatten().map(|link| link.index);
        let void_links = self.void_links.get(&device).into_iter().flatten().map(|link| link.0);
        links.chain(void_links).any(is_in_past)
    }

    /// Returns the distinct revocations that make the link at `index` by `signer` void.
    pub(super) fn list_void_causes(
        &self,
        signer: DeviceId,
        index: usize,
        is_in_past: impl Fn(usize) -> bool,
    ) -> Vec<Revocation> {
        let mut exclusions = self.list_exclusions(signer, is_in_past);
        exclusions
            .retain(|(revocation, is_direct)| !(*is_direct && revocation.past.contains(index)));
        exclusions.sort_by_key(|(revocation, _)| revocation.index);
        exclusions.dedup_by_key(|(revocation, _)| revocation.index);
        exclusions.into_iter().map(|(revocation, _)| revocation.clone()).collect()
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
