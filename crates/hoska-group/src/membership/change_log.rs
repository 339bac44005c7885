//! The append-only record of a group's changes, indexed by user.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use hoska_wire::{Epoch, EventId, Topic};

use super::Evaluation;
use super::objection::{Exclusion, Origin};
use crate::amendment::ExclusionId;
use crate::control::Role;
use crate::identity::{Author, DeviceId, Generation, LastSeen, UserId, UserLog};
use crate::index_set::IndexSet;

/// A position in [`ChangeLog::changes`]. It depends on arrival order, so no rule may compare two.
pub(super) type ChangeIndex = usize;

/// Orders grants from the most senior: by causal depth, then event ID, then operation index.
pub(super) type Rank = (Epoch, EventId, usize);

/// The create event is the first change of every change log.
pub(super) const CREATE_INDEX: ChangeIndex = 0;

/// Every applied change of one group.
#[derive(Clone, Debug)]
pub(crate) struct ChangeLog {
    pub(super) group: Topic,
    /// In the order of application, which is topological.
    pub(super) changes: Vec<Change>,
    pub(super) change_indices: BTreeMap<EventId, ChangeIndex>,
    pub(super) users: BTreeMap<UserId, UserRecord>,
    /// The logs that count in no view. A revocation in them voids no grant.
    pub(super) former_logs: BTreeMap<UserId, Vec<(ChangeIndex, UserLog)>>,
    /// The pairs of a removal and a concurrent grant that it does not end.
    pub(super) exempt_grants: BTreeSet<(ChangeIndex, ChangeIndex)>,
    pub(super) ratifying_changes: Vec<ChangeIndex>,
    pub(super) renames: Vec<(ChangeIndex, Arc<str>)>,
    pub(super) closures: Vec<ChangeIndex>,
    pub(super) key_dismissals: Vec<(ChangeIndex, Vec<EventId>)>,
    /// Each with whether it holds unsynced drafts.
    pub(super) sealing_settings: Vec<(ChangeIndex, bool)>,
    /// Each with the creator's resignations that count in its past.
    pub(super) successions: BTreeMap<ChangeIndex, Vec<ChangeIndex>>,
}

#[derive(Clone, Debug)]
pub(super) struct Change {
    pub(super) id: EventId,
    pub(super) epoch: Epoch,
    pub(super) author: Author,
    /// The change that holds the author's grant. Create and key events have none.
    pub(super) authority: Option<ChangeIndex>,
    /// The highest role that a grant or succession gives.
    pub(super) granted_role: Option<Role>,
    /// Whether it has only cutoffs, which affect no grant.
    pub(super) is_cutoff: bool,
    /// Includes the change itself.
    pub(super) past: Arc<IndexSet>,
}

/// The changes that concern one user.
#[derive(Clone, Debug, Default)]
pub(super) struct UserRecord {
    pub(super) logs: Vec<(ChangeIndex, UserLog)>,
    pub(super) grants: Vec<Grant>,
    pub(super) removals: Vec<RemovalRecord>,
    pub(super) ratifications: Vec<Ratification>,
    /// The changes with a `RatifyMessages`.
    pub(super) message_ratifications: Vec<ChangeIndex>,
    pub(super) cutoffs: Vec<CutoffRecord>,
    /// Each with the changes whose successors it entitles the user to.
    pub(super) restorations: Vec<(ChangeIndex, Vec<ChangeIndex>)>,
}

/// A removal, leave or demotion.
#[derive(Clone, Debug)]
pub(super) struct RemovalRecord {
    pub(super) change: ChangeIndex,
    /// `None` if it is open.
    pub(super) last_seen: Option<Vec<LastSeen>>,
    pub(super) is_demotion: bool,
    /// Whether it is a leave for which the creator would need the recovery key.
    pub(super) is_irrevocable: bool,
}

#[derive(Clone, Debug)]
pub(super) struct Ratification {
    pub(super) change: ChangeIndex,
    pub(super) exclusions: Vec<ExclusionId>,
    pub(super) rejected: BTreeSet<ChangeIndex>,
}

#[derive(Clone, Debug)]
pub(super) struct CutoffRecord {
    pub(super) change: ChangeIndex,
    pub(super) exclusions: Vec<ExclusionId>,
    pub(super) last_seen: Vec<LastSeen>,
    pub(super) is_final: bool,
    pub(super) unread_keys: Vec<EventId>,
    /// The value of its `CutoffTime`, or 0.
    pub(super) unix_seconds: u64,
}

static EMPTY_RECORD: UserRecord = UserRecord {
    logs: Vec::new(),
    grants: Vec::new(),
    removals: Vec::new(),
    ratifications: Vec::new(),
    message_ratifications: Vec::new(),
    cutoffs: Vec::new(),
    restorations: Vec::new(),
};

#[derive(Clone, Debug)]
pub(super) struct Grant {
    pub(super) change: ChangeIndex,
    pub(super) operation_index: usize,
    pub(super) role: Role,
    pub(super) name: Arc<str>,
}

impl ChangeLog {
    pub(crate) fn new(group: Topic) -> Self {
        Self {
            group,
            changes: Vec::new(),
            change_indices: BTreeMap::new(),
            users: BTreeMap::new(),
            former_logs: BTreeMap::new(),
            exempt_grants: BTreeSet::new(),
            ratifying_changes: Vec::new(),
            renames: Vec::new(),
            closures: Vec::new(),
            key_dismissals: Vec::new(),
            sealing_settings: Vec::new(),
            successions: BTreeMap::new(),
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

    /// Lists the devices that a grant did not have as live because it is concurrent with their link, each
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
                // A concurrent reset can keep a device that the grant knew as revoked.
                let known = LazyCell::new(|| Evaluation::new(self, past, &[]).merge_logs(user));
                let is_unknown =
                    |device: &DeviceId| !known.as_ref().is_some_and(|log| log.is_live(*device));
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

    /// Returns the position of the last applied removal or leave of `user` among the changes.
    pub(crate) fn find_last_removal(&self, user: UserId) -> Option<usize> {
        let removals = self.get_record(user).removals.iter();
        removals.filter(|removal| !removal.is_demotion).map(|removal| removal.change).max()
    }

    /// Returns the users of whom some log has a revocation or reset.
    pub(crate) fn collect_revoking_users(&self) -> BTreeSet<UserId> {
        let logs = self.users.values().map(|record| &record.logs).chain(self.former_logs.values());
        logs.flatten()
            .filter(|(_, log)| log.has_exclusions())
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

    /// Returns true if `past` has every change of `changes` except cutoffs.
    pub(crate) fn has_all_but_cutoffs(&self, past: &IndexSet, changes: &IndexSet) -> bool {
        changes.subtract(past).iter().all(|index| self.changes[index].is_cutoff)
    }

    pub(crate) fn has_exclusion_outside(&self, user: UserId, role: Role, past: &IndexSet) -> bool {
        self.get_record(user).removals.iter().any(|removal| {
            !past.contains(removal.change) && (!removal.is_demotion || role == Role::Admin)
        })
    }

    pub(crate) fn has_rename_outside(&self, name: Option<&str>, past: &IndexSet) -> bool {
        self.renames.iter().any(|(change, new_name)| {
            !past.contains(*change) && name.is_none_or(|name| name == &**new_name)
        })
    }

    pub(crate) fn has_ratification(&self, changes: &IndexSet) -> bool {
        self.ratifying_changes.iter().any(|&change| changes.contains(change))
    }

    pub(crate) fn get_creator(&self) -> UserId {
        self.changes[CREATE_INDEX].author.user
    }

    /// Lists the changes in `past` that restore a user.
    pub(crate) fn list_restorations(&self, past: &IndexSet) -> Vec<usize> {
        let restorations = self.users.values().flat_map(|record| &record.restorations);
        restorations.map(|(change, _)| *change).filter(|&change| past.contains(change)).collect()
    }

    pub(crate) fn has_restorations(&self, user: UserId) -> bool {
        !self.get_record(user).restorations.is_empty()
    }

    pub(super) fn get_record(&self, user: UserId) -> &UserRecord {
        self.users.get(&user).unwrap_or(&EMPTY_RECORD)
    }

    /// Iterates over the logs of `user` that count in `past`, each with the change that carries it.
    pub(crate) fn iter_logs<'a>(
        &'a self,
        user: UserId,
        past: &'a IndexSet,
    ) -> impl DoubleEndedIterator<Item = &'a (ChangeIndex, UserLog)> {
        self.get_record(user).logs.iter().filter(|(change, _)| past.contains(*change))
    }

    pub(super) fn compute_generation(&self, user: UserId, past: &IndexSet) -> Generation {
        self.iter_logs(user, past).map(|(_, log)| log.generation()).max().unwrap_or(0)
    }

    /// Iterates over the membership events by `user` in `past`.
    pub(super) fn iter_changes_by<'a>(
        &'a self,
        user: UserId,
        past: &'a IndexSet,
    ) -> impl Iterator<Item = ChangeIndex> + use<'a> {
        past.iter().filter(move |&index| {
            self.changes[index].author.user == user && self.changes[index].authority.is_some()
        })
    }

    /// Iterates over `change` and the grants that authorize it.
    pub(super) fn iter_authority_chain(
        &self,
        change: ChangeIndex,
    ) -> impl Iterator<Item = ChangeIndex> {
        std::iter::successors(Some(change), |&change| self.changes[change].authority)
    }

    pub(super) fn describe_removal(&self, user: UserId, removal: &RemovalRecord) -> Exclusion {
        let Change { id, author, .. } = self.changes[removal.change];
        let origin = Origin::Event { author: author.user, is_demotion: removal.is_demotion };
        Exclusion { id: ExclusionId(id.0), user, carriers: vec![removal.change], origin }
    }

    /// Returns false if `change` grants an admin role that is senior to `authority`. An admin could
    /// otherwise outrank others with a grant that a former admin backdates for it.
    pub(super) fn can_ratify(&self, authority: ChangeIndex, change: ChangeIndex) -> bool {
        let (authority, change) = (&self.changes[authority], &self.changes[change]);
        change.granted_role != Some(Role::Admin)
            || (authority.epoch, authority.id) < (change.epoch, change.id)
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
}
