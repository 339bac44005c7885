//! The append-only record of a group's changes, indexed by user.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hoska_wire::{Epoch, EventId, Topic};

use super::Evaluation;
use crate::control::{ControlEvent, Operation, Role};
use crate::identity::{Author, Contact, DeviceId, LastSeen, UserId, UserLog};
use crate::index_set::IndexSet;

/// A position in [`Ledger::changes`]. It depends on arrival order, so no rule may compare two.
pub(super) type ChangeIndex = usize;

/// Orders grants from the most senior: by causal depth, then event ID, then operation index.
pub(super) type Rank = (Epoch, EventId, usize);

/// Every applied change of one group.
#[derive(Clone, Debug)]
pub(crate) struct Ledger {
    pub(super) group: Topic,
    /// In the order of application, which is topological.
    pub(super) changes: Vec<Change>,
    pub(super) change_indices: BTreeMap<EventId, ChangeIndex>,
    pub(super) users: BTreeMap<UserId, UserRecord>,
    /// The logs that count in no view. A revocation in them voids no grant.
    former_logs: BTreeMap<UserId, Vec<(ChangeIndex, UserLog)>>,
    /// The pairs of a removal and a concurrent grant that it does not end.
    exempt_grants: BTreeSet<(ChangeIndex, ChangeIndex)>,
}

#[derive(Clone, Debug)]
pub(super) struct Change {
    pub(super) id: EventId,
    pub(super) epoch: Epoch,
    pub(super) author: Author,
    /// The change that holds the author's grant. Create and key events have none.
    pub(super) authority: Option<ChangeIndex>,
    pub(super) is_grant: bool,
    /// Includes the change itself.
    pub(super) past: Arc<IndexSet>,
}

/// The changes that concern one user.
#[derive(Clone, Debug, Default)]
pub(super) struct UserRecord {
    pub(super) logs: Vec<(ChangeIndex, UserLog)>,
    pub(super) grants: Vec<Grant>,
    pub(super) removals: Vec<(ChangeIndex, Vec<LastSeen>)>,
}

#[derive(Clone, Debug)]
pub(super) struct Grant {
    pub(super) change: ChangeIndex,
    operation_index: usize,
    pub(super) role: Role,
    pub(super) name: Arc<str>,
}

impl Ledger {
    pub(crate) fn new(group: Topic) -> Self {
        Self {
            group,
            changes: Vec::new(),
            change_indices: BTreeMap::new(),
            users: BTreeMap::new(),
            former_logs: BTreeMap::new(),
            exempt_grants: BTreeSet::new(),
        }
    }

    pub(crate) fn count_changes(&self) -> usize {
        self.changes.len()
    }

    /// Iterates over the IDs of the changes that are not in `past`, in the order of application.
    pub(crate) fn iter_changes_outside(&self, past: &IndexSet) -> impl Iterator<Item = EventId> {
        let outside = self.changes.iter().enumerate().filter(|(index, _)| !past.contains(*index));
        outside.map(|(_, change)| change.id)
    }

    /// Records a valid `event` that follows the changes in `past`. Returns the changes of its view.
    pub(crate) fn record(&mut self, event: &ControlEvent, past: Arc<IndexSet>) -> Arc<IndexSet> {
        let (author, operation) = (event.author(), &event.body.operation);
        let authority = match operation {
            Operation::Rotate { logs, former_logs, .. }
                if logs.is_empty() && former_logs.is_empty() =>
            {
                return past;
            }
            Operation::Create { .. } | Operation::Rotate { .. } => None,
            Operation::Grant { authority, .. }
            | Operation::Remove { authority, .. }
            | Operation::Leave { authority, .. } => self.change_indices.get(authority).copied(),
        };
        let index = self.changes.len();
        let past = Arc::new(past.with_index(index));
        self.change_indices.insert(event.id(), index);
        self.changes.push(Change {
            id: event.id(),
            epoch: event.envelope.header().epoch,
            author,
            authority,
            is_grant: matches!(operation, Operation::Grant { .. }),
            past: past.clone(),
        });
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
                self.record_removals(index, removals.iter().map(|r| (r.user, &r.last_seen)));
            }
            Operation::Leave { last_seen, .. } => {
                self.record_removals(index, [(author.user, last_seen)].into_iter());
            }
        }
        past
    }

    /// Returns the epoch below which no key has `user` in its view.
    pub(crate) fn find_first_epoch(&self, user: UserId) -> Option<Epoch> {
        let grants = self.users.get(&user)?.grants.iter();
        grants.map(|grant| self.changes[grant.change].epoch + 1).min()
    }

    /// Lists the devices that a grant did not know because it is concurrent with their link, each
    /// with that grant, where the event `id` is the later applied of the two.
    pub(crate) fn list_uninvited_devices(&self, id: EventId) -> BTreeSet<(Author, EventId)> {
        let mut uninvited = BTreeSet::new();
        let Some(&index) = self.change_indices.get(&id) else { return uninvited };
        let is_concurrent = |other| other < index && !self.changes[index].past.contains(other);
        for (&user, UserRecord { logs, grants, .. }) in &self.users {
            if logs.last().is_none_or(|(change, _)| *change < index) {
                continue;
            }
            for grant in grants.iter().filter(|it| it.change == index || is_concurrent(it.change)) {
                let Change { id, past, .. } = &self.changes[grant.change];
                let is_unknown = |device: &DeviceId| {
                    !logs
                        .iter()
                        .any(|(at, log)| past.contains(*at) && log.find_device(*device).is_some())
                };
                let links = logs.iter().filter(|(link, _)| {
                    if grant.change == index { is_concurrent(*link) } else { *link == index }
                });
                let devices = links.flat_map(|(_, log)| log.iter_live_devices()).map(|it| it.id);
                uninvited.extend(
                    devices.filter(is_unknown).map(|device| (Author { user, device }, *id)),
                );
            }
        }
        uninvited
    }

    /// Returns every device that is linked in some log that the group has received.
    pub(crate) fn collect_authors(&self) -> BTreeSet<Author> {
        let logs = self.users.values().flat_map(|record| &record.logs);
        logs.flat_map(|(_, log)| {
            let to_author = |device: DeviceId| Author { user: log.user_id(), device };
            log.devices().iter().map(move |device| to_author(device.id))
        })
        .collect()
    }

    /// Iterates over the users who have or had a grant.
    pub(crate) fn iter_granted_users(&self) -> impl Iterator<Item = UserId> {
        self.users.keys().copied()
    }

    /// Returns the users of whom some log shows a revoked device.
    pub(crate) fn collect_revoking_users(&self) -> BTreeSet<UserId> {
        let logs = self.users.values().map(|record| &record.logs).chain(self.former_logs.values());
        logs.flatten()
            .filter(|(_, log)| log.devices().iter().any(|device| device.is_revoked))
            .map(|(_, log)| log.user_id())
            .collect()
    }

    /// Returns the union of the logs of `user` in `past`, including those that count in no view.
    pub(crate) fn merge_known_logs(&self, user: UserId, past: &IndexSet) -> Option<UserLog> {
        self.iter_known_logs(user)
            .filter(|(change, _)| past.contains(*change))
            .map(|(_, log)| log.clone())
            .reduce(|merged, log| merged.to_union(&log))
    }

    /// Iterates over the logs of `user`, each with the change that carries it.
    pub(crate) fn iter_known_logs(
        &self,
        user: UserId,
    ) -> impl Iterator<Item = &(ChangeIndex, UserLog)> {
        let counted = self.users.get(&user).map(|record| &record.logs);
        counted.into_iter().chain(self.former_logs.get(&user)).flatten()
    }

    pub(super) fn get_rank(&self, grant: &Grant) -> Rank {
        let change = &self.changes[grant.change];
        (change.epoch, change.id, grant.operation_index)
    }

    /// Returns true if `earlier` is `later` or in its causal past.
    pub(super) fn precedes(&self, earlier: ChangeIndex, later: ChangeIndex) -> bool {
        self.changes[later].past.contains(earlier)
    }

    /// Returns true if `removal` ends `grant`, given that both name the same user. The answer
    /// depends only on the two causal pasts, so no later event undoes a removal.
    pub(super) fn ends_grant(&self, removal: ChangeIndex, grant: ChangeIndex) -> bool {
        !self.precedes(removal, grant) && !self.exempt_grants.contains(&(removal, grant))
    }

    fn record_log(&mut self, change: ChangeIndex, log: &UserLog) {
        let logs = &mut self.users.entry(log.user_id()).or_default().logs;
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
            let record = self.users.entry(contact.log.user_id()).or_default();
            record.grants.reserve_exact(1);
            record.grants.push(Grant {
                change,
                operation_index,
                role,
                name: contact.name[..].into(),
            });
            pairs.extend(record.removals.iter().map(|(removal, _)| (*removal, change)));
        }
        self.resolve_conflicts(pairs);
    }

    fn record_removals<'a>(
        &mut self,
        change: ChangeIndex,
        removals: impl Iterator<Item = (UserId, &'a Vec<LastSeen>)>,
    ) {
        let mut pairs = BTreeSet::new();
        for (user, last_seen) in removals {
            let record = self.users.entry(user).or_default();
            record.removals.push((change, last_seen.clone()));
            pairs.extend(record.grants.iter().map(|grant| (change, grant.change)));
        }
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
                && authority.is_some_and(|grant| evaluation.is_grant_live(author.user, grant));
            if !is_authorized {
                self.exempt_grants.insert((removal, grant));
            }
        }
    }
}
