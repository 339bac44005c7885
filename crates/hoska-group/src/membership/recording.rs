//! Adds the operations of a valid control event to the change log.

use std::collections::BTreeSet;
use std::sync::Arc;

use hoska_wire::EventId;

use super::Evaluation;
use crate::amendment::Amendment;
use crate::control::{ControlEvent, MAX_NAME_LENGTH, Operation, Role};
use crate::identity::{Contact, UserId, UserLog};
use crate::index_set::IndexSet;
use crate::membership::change_log::{
    Change, ChangeIndex, ChangeLog, CutoffRecord, Grant, Ratification, RemovalRecord, UserRecord,
};

impl ChangeLog {
    /// Records a valid `event` that follows the changes in `past`. Returns the changes of its view.
    pub(crate) fn record(&mut self, event: &ControlEvent, past: Arc<IndexSet>) -> Arc<IndexSet> {
        let (author, operation) = (event.author(), &event.body.operation);
        if matches!(operation, Operation::Rotate { logs, former_logs, .. }
            if logs.is_empty() && former_logs.is_empty())
        {
            return past;
        }
        let authority =
            operation.find_authority().and_then(|id| self.change_indices.get(&id).copied());
        let amendments = event.list_amendments();
        let is_succession = amendments.iter().any(|item| matches!(item, Amendment::Succeed { .. }));
        let granted_role = match operation {
            Operation::Grant { grants, .. } => grants.iter().map(|(_, role)| *role).max(),
            _ => is_succession.then_some(Role::Admin),
        };
        let is_cutoff = amendments.iter().any(|item| matches!(item, Amendment::Cutoff { .. }))
            && amendments.iter().all(|item| {
                matches!(item, Amendment::Cutoff { .. } | Amendment::CutoffTime { .. })
            });
        let (index, id, epoch) = (self.changes.len(), event.id(), event.envelope.header().epoch);
        let changes = Arc::new(past.with_index(index));
        self.change_indices.insert(id, index);
        self.changes.push(Change {
            id,
            epoch,
            author,
            authority,
            granted_role,
            is_cutoff,
            past: changes.clone(),
        });
        let open_removal = RemovalRecord {
            change: index,
            last_seen: None,
            is_demotion: false,
            is_irrevocable: false,
        };
        match operation {
            Operation::Create { contacts, .. } => {
                let roles = [Role::Admin].into_iter().chain(std::iter::repeat(Role::Member));
                self.record_grants(index, contacts.iter().zip(roles));
            }
            Operation::Rotate { logs, former_logs, .. } => {
                logs.iter().for_each(|log| self.record_log(index, log));
                for log in former_logs {
                    self.former_logs.entry(log.user_id()).or_default().push((index, log.clone()));
                }
            }
            Operation::Grant { grants, .. } => {
                self.record_grants(index, grants.iter().map(|(contact, role)| (contact, *role)));
            }
            Operation::Remove { removals, .. } => {
                for removal in removals {
                    let last_seen = Some(removal.last_seen.clone());
                    self.record_removal(removal.user, RemovalRecord { last_seen, ..open_removal });
                }
            }
            Operation::Leave { last_seen, .. } => {
                let last_seen = Some(last_seen.clone());
                let leave = RemovalRecord { last_seen, is_irrevocable: true, ..open_removal };
                self.record_removal(author.user, leave);
            }
            Operation::Amend { .. } => {
                for amendment in amendments {
                    self.record_amendment(amendment, open_removal.clone(), &past);
                }
            }
        }
        changes
    }

    fn record_amendment(&mut self, amendment: Amendment, removal: RemovalRecord, past: &IndexSet) {
        let change = removal.change;
        let author = self.changes[change].author.user;
        let select_changes = |ids: Vec<EventId>| {
            let indices = ids.into_iter().filter_map(|id| self.change_indices.get(&id).copied());
            Vec::from_iter(indices.filter(|&index| past.contains(index)))
        };
        match amendment {
            Amendment::Remove { user } => self.record_removal(user, removal),
            Amendment::Demote { user } => {
                self.record_removal(user, RemovalRecord { is_demotion: true, ..removal });
            }
            Amendment::Leave { recovery_signature } => {
                let is_irrevocable = recovery_signature.is_some();
                self.record_removal(author, RemovalRecord { is_irrevocable, ..removal });
            }
            Amendment::Ratify { user, exclusions, rejected } => {
                let rejected = select_changes(rejected).into_iter().collect();
                self.edit_record(user).ratifications.push(Ratification {
                    change,
                    exclusions,
                    rejected,
                });
                if self.ratifying_changes.last() != Some(&change) {
                    self.ratifying_changes.push(change);
                }
            }
            Amendment::RatifyMessages { user } => {
                self.edit_record(user).message_ratifications.push(change);
            }
            Amendment::Cutoff { user, exclusions, last_seen, is_final, unread_keys } => {
                let cutoff = CutoffRecord {
                    change,
                    exclusions,
                    last_seen,
                    is_final,
                    unread_keys,
                    unix_seconds: 0,
                };
                self.edit_record(user).cutoffs.push(cutoff);
            }
            Amendment::CutoffTime { user, unix_seconds } => {
                let cutoff = self.users.get_mut(&user).and_then(|record| record.cutoffs.last_mut());
                if let Some(cutoff) = cutoff.filter(|it| it.change == change && !it.is_final) {
                    cutoff.unix_seconds = unix_seconds;
                }
            }
            Amendment::Restore { user, since } => {
                let since = select_changes(since);
                self.edit_record(user).restorations.push((change, since));
            }
            // An item that a release may ignore never invalidates its event, or releases would disagree.
            Amendment::Rename { name } => {
                if name.len() <= MAX_NAME_LENGTH && self.has_admin_authority(change, past) {
                    self.renames.push((change, name.into()));
                }
            }
            Amendment::DismissKeys { keys } => {
                if self.has_admin_authority(change, past) {
                    self.key_dismissals.push((change, keys));
                }
            }
            Amendment::Close => self.closures.push(change),
            Amendment::SetUnsyncedSealing { is_held } => {
                self.sealing_settings.push((change, is_held))
            }
            Amendment::Succeed { name } => {
                self.successions.insert(change, self.list_resignations(past));
                let grant =
                    Grant { change, operation_index: 0, role: Role::Admin, name: name.into() };
                let pairs = self.add_grant(author, grant);
                self.resolve_conflicts(pairs);
            }
        }
    }

    fn has_admin_authority(&self, change: ChangeIndex, past: &IndexSet) -> bool {
        let Change { author, authority, .. } = self.changes[change];
        let evaluation = Evaluation::new(self, past, &[]);
        evaluation.iter_grants(author.user).any(|grant| {
            Some(grant.change) == authority
                && evaluation.get_role(author.user, grant) == Role::Admin
        })
    }

    fn edit_record(&mut self, user: UserId) -> &mut UserRecord {
        self.users.entry(user).or_default()
    }

    fn record_log(&mut self, change: ChangeIndex, log: &UserLog) {
        let logs = &mut self.edit_record(log.user_id()).logs;
        // A regrant usually repeats the previous log, whose entries can then be shared.
        let shared = logs.last().map(|(_, last)| last).filter(|last| *last == log).unwrap_or(log);
        let shared = shared.clone();
        logs.reserve_exact(1);
        logs.push((change, shared));
    }

    fn record_grants<'a>(
        &mut self,
        change: ChangeIndex,
        grants: impl Iterator<Item = (&'a Contact, Role)>,
    ) {
        let mut pairs = BTreeSet::new();
        for (operation_index, (contact, role)) in grants.enumerate() {
            self.record_log(change, &contact.log);
            let grant = Grant { change, operation_index, role, name: contact.name[..].into() };
            pairs.extend(self.add_grant(contact.log.user_id(), grant));
        }
        self.resolve_conflicts(pairs);
    }

    /// Returns the pairs of a removal of `user` and `grant`, for [`Self::resolve_conflicts`].
    fn add_grant(&mut self, user: UserId, grant: Grant) -> BTreeSet<(ChangeIndex, ChangeIndex)> {
        let record = self.edit_record(user);
        let pairs = record.removals.iter().map(|removal| (removal.change, grant.change)).collect();
        record.grants.reserve_exact(1);
        record.grants.push(grant);
        pairs
    }

    fn record_removal(&mut self, user: UserId, removal: RemovalRecord) {
        let record = self.edit_record(user);
        let pairs = record.grants.iter().map(|grant| (removal.change, grant.change)).collect();
        record.removals.push(removal);
        self.resolve_conflicts(pairs);
    }

    /// Decides each concurrent pair of a removal and a grant once, when the second is applied. All
    /// pairs in their pasts are decided by then, so the recursive rule needs no recursion.
    fn resolve_conflicts(&mut self, pairs: BTreeSet<(ChangeIndex, ChangeIndex)>) {
        for (removal, grant) in pairs {
            if self.precedes(removal, grant) || self.precedes(grant, removal) {
                continue;
            }
            let Change { author, authority, past, .. } = &self.changes[removal];
            // The removal itself is excluded, because a leave ends its own authority.
            let combined =
                IndexSet::from_union([&**past, &self.changes[grant].past]).without_index(removal);
            let mut evaluation = Evaluation::new(self, &combined, &[]);
            let is_authorized = evaluation.find_live_device(*author).is_some()
                && authority.is_some_and(|grant| evaluation.is_grant_live(author.user, grant))
                && (self.has_admin_authority(removal, &combined)
                    || self
                        .get_record(author.user)
                        .removals
                        .iter()
                        .any(|own| own.change == removal));
            if !is_authorized {
                self.exempt_grants.insert((removal, grant));
            }
        }
    }
}
