//! Which events of one user's devices the revocations in its log cover.

use std::collections::BTreeMap;

use super::ledger::{ChangeIndex, Ledger};
use crate::identity::{DeviceTable, Revocation, UserLog};

pub(super) struct Coverage<'a> {
    ledger: &'a Ledger,
    log: UserLog,
    table: DeviceTable,
    /// The heads that count, by the index of their revocation.
    heads: BTreeMap<usize, Vec<ChangeIndex>>,
}

impl<'a> Coverage<'a> {
    /// A head counts if `is_admissible` accepts it and the revocations of its own signer cover it.
    /// Otherwise a stolen device could list a head, and release it after its revocation.
    pub(super) fn new(
        ledger: &'a Ledger,
        log: UserLog,
        is_admissible: impl Fn(ChangeIndex) -> bool,
    ) -> Self {
        let mut coverage =
            Self { ledger, table: log.build_device_table(), log, heads: BTreeMap::new() };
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
                revocations.iter().find(|it| !coverage.heads.contains_key(&it.index))
            {
                stack.extend([revocation, next]);
                continue;
            }
            let heads = coverage.log.iter_heads(index, ledger.group);
            let mut heads =
                Vec::from_iter(heads.filter_map(|id| ledger.change_indices.get(id).copied()));
            heads.retain(|&head| is_admissible(head) && coverage.is_covered(head, &revocations));
            coverage.heads.insert(index, heads);
        }
        coverage
    }

    /// Returns true if `grant` follows a link of its device that is not void, and every revocation
    /// of that device covers it.
    pub(super) fn is_grant_covered(&self, grant: ChangeIndex) -> bool {
        let (ledger, author) = (self.ledger, self.ledger.changes[grant].author);
        let is_in_past = |link| {
            let logs = ledger.users.get(&author.user).into_iter().flat_map(|record| &record.logs);
            let mut logs = logs.filter(|(change, _)| ledger.precedes(*change, grant)).rev();
            logs.any(|(_, log)| self.log.is_entry_in(link, log))
        };
        let revocations = self.table.list_signer_revocations(author.device, is_in_past);
        revocations.is_some_and(|revocations| self.is_covered(grant, &revocations))
    }

    pub(super) fn iter_heads(&self) -> impl Iterator<Item = ChangeIndex> {
        self.heads.values().flatten().copied()
    }

    fn is_covered(&self, change: ChangeIndex, revocations: &[&Revocation]) -> bool {
        revocations.iter().all(|revocation| {
            let mut heads = self.heads.get(&revocation.index).into_iter().flatten();
            heads.any(|&head| self.ledger.precedes(change, head))
        })
    }
}
