//! Which events of one user's devices the revocations and resets in one generation of its log cover.

use std::collections::BTreeMap;

use super::objection::{Exclusion, Origin};
use crate::identity::{DeviceTable, Revocation, UserLog};
use crate::index_set::IndexSet;
use crate::membership::change_log::{ChangeIndex, ChangeLog};

pub(super) struct Coverage<'a> {
    change_log: &'a ChangeLog,
    past: &'a IndexSet,
    log: UserLog,
    table: DeviceTable,
    /// The heads that count, by the index of their revocation.
    heads: BTreeMap<usize, Vec<ChangeIndex>>,
}

impl<'a> Coverage<'a> {
    /// A head counts if `is_admissible` accepts it and the revocations of its own signer cover it.
    /// Otherwise a stolen device could list a head, and release it after its revocation.
    pub(super) fn new(
        change_log: &'a ChangeLog,
        past: &'a IndexSet,
        log: UserLog,
        is_admissible: impl Fn(ChangeIndex) -> bool,
    ) -> Self {
        let table = log.build_device_table();
        let mut coverage = Self { change_log, past, table, log, heads: BTreeMap::new() };
        // A depth-first traversal. A revocation on the stack has no heads, so a cycle gets none.
        let (mut roots, mut stack) =
            (Vec::from_iter(coverage.table.iter_revocations()), Vec::new());
        while let Some(revocation) = stack.pop().or_else(|| roots.pop()) {
            let Revocation { index, signer, ref past } = *revocation;
            coverage.heads.entry(index).or_default();
            let revocations = signer.map_or(Some(Vec::new()), |signer| {
                coverage.table.list_signer_revocations(signer, |link| past.contains(link))
            });
            let Some(revocations) = revocations else { continue };
            if let Some(next) =
                revocations.iter().find(|other| !coverage.heads.contains_key(&other.index))
            {
                stack.extend([revocation, next]);
                continue;
            }
            let heads = coverage.log.iter_heads(index, change_log.group);
            let mut heads =
                Vec::from_iter(heads.filter_map(|id| change_log.change_indices.get(id).copied()));
            heads.retain(|&head| {
                is_admissible(head)
                    && revocations.iter().all(|other| coverage.is_covered(head, other.index, true))
            });
            coverage.heads.insert(index, heads);
        }
        coverage
    }

    /// Lists the entries that exclude the device that authored `change` and do not cover `change`.
    pub(super) fn list_objections(&self, change: ChangeIndex) -> Vec<Exclusion> {
        let (change_log, author) = (self.change_log, self.change_log.changes[change].author);
        // A reset links the kept devices again, so their later revocations count too.
        let is_counted = |link| {
            let mut logs =
                change_log.iter_logs(author.user, &change_log.changes[change].past).rev();
            self.log.is_reset(link) || logs.any(|(_, log)| self.log.is_entry_in(link, log))
        };
        let entries = self.log.list_exclusions(&self.table, author.device, is_counted).into_iter();
        // Release 0.1.0 could void only grants, so its heads do not list other changes.
        let needs_head = change_log.changes[change].granted_role.is_some();
        entries
            .filter(|&(index, is_direct)| !self.is_covered(change, index, is_direct))
            .filter(|&(index, _)| needs_head || !self.precedes_carriers(change, index))
            .map(|(index, _)| change_log.describe_entry(&self.log, index, self.past))
            .collect()
    }

    pub(super) fn iter_heads(&self) -> impl Iterator<Item = ChangeIndex> {
        self.heads.values().flatten().copied()
    }

    /// An entry without cutoffs covers what precedes *every* event that carries it, so that a
    /// backdated carrier can suspend a change but never admit one.
    fn is_covered(&self, change: ChangeIndex, index: usize, is_direct: bool) -> bool {
        let follows = |&later: &ChangeIndex| self.change_log.precedes(change, later);
        if self.log.find_cutoffs(index, self.change_log.group).is_some() {
            return is_direct && self.heads.get(&index).into_iter().flatten().any(follows);
        }
        self.precedes_carriers(change, index)
    }

    fn precedes_carriers(&self, change: ChangeIndex, index: usize) -> bool {
        let carriers = self.change_log.describe_entry(&self.log, index, self.past).carriers;
        carriers.iter().all(|&carrier| self.change_log.precedes(change, carrier))
    }
}

impl ChangeLog {
    /// Describes the revocation or reset at `index` of `log`.
    pub(super) fn describe_entry(&self, log: &UserLog, index: usize, past: &IndexSet) -> Exclusion {
        let user = log.user_id();
        let logs = self.iter_logs(user, past).filter(|(_, other)| log.is_entry_in(index, other));
        Exclusion {
            id: log.get_exclusion_id(index),
            user,
            carriers: logs.map(|(change, _)| *change).collect(),
            origin: Origin::Log(log.generation()),
        }
    }
}
