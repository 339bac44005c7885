//! What each change has done, as people would describe it. No rule reads this.

use std::collections::BTreeMap;
use std::sync::Arc;

use hoska_wire::{Epoch, EventId};

use super::Evaluation;
use super::change_log::{CREATE_INDEX, ChangeIndex, ChangeLog};
use crate::control::Role;
use crate::identity::UserId;
use crate::index_set::IndexSet;

/// What a [`ChangeSummary`] does. One event's summaries are in this order.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum SummaryKind {
    /// Creates the group.
    Create,
    /// Grants users who were no members in the event's past.
    Add,
    /// Grants the admin role to users who lacked it there.
    Promote,
    /// Takes the admin role from users.
    Demote,
    /// Removes other users.
    Remove,
    /// Gives the group this name.
    Rename(Arc<str>),
    /// Closes the group.
    Close,
    /// Removes the author's user.
    Leave,
}

/// The items of one kind in one control event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ChangeSummary {
    /// The event.
    pub id: EventId,
    /// Its epoch.
    pub epoch: Epoch,
    /// What the items do.
    pub kind: SummaryKind,
    /// The author's user, and its name then.
    pub actor: (UserId, Arc<str>),
    /// The targets and their names then, by ID.
    pub users: Vec<(UserId, Arc<str>)>,
    /// Whether the rules void the event now.
    pub is_void: bool,
}

impl Evaluation<'_> {
    /// Summarizes the changes from `first_epoch` on, by epoch and then ID. `get_key_past` returns the
    /// changes in the past of a membership event's key.
    pub(crate) fn summarize_changes<'a>(
        &mut self,
        first_epoch: Epoch,
        get_key_past: impl Fn(EventId) -> Option<&'a IndexSet>,
    ) -> Vec<ChangeSummary> {
        let log = self.change_log;
        let mut items = BTreeMap::<_, Vec<UserId>>::new();
        let mut add_item = |change: ChangeIndex, kind, user: Option<UserId>| {
            let (epoch, id) = (log.changes[change].epoch, log.changes[change].id);
            items.entry((epoch, id, kind, change)).or_default().extend(user);
        };
        add_item(CREATE_INDEX, SummaryKind::Create, None);
        for (&user, record) in &log.users {
            for grant in
                record.grants.iter().filter(|it| log.changes[it.change].epoch >= first_epoch)
            {
                let past = get_key_past(log.changes[grant.change].id);
                let role = past.and_then(|past| Evaluation::new(log, past, &[]).find_role(user));
                if grant.change == CREATE_INDEX && grant.role == Role::Admin {
                    continue;
                }
                if role.is_none() {
                    add_item(grant.change, SummaryKind::Add, Some(user));
                }
                if grant.role == Role::Admin && role != Some(Role::Admin) {
                    add_item(grant.change, SummaryKind::Promote, Some(user));
                }
            }
            for removal in &record.removals {
                match (removal.is_demotion, log.changes[removal.change].author.user == user) {
                    (true, _) => add_item(removal.change, SummaryKind::Demote, Some(user)),
                    (false, false) => add_item(removal.change, SummaryKind::Remove, Some(user)),
                    (false, true) => add_item(removal.change, SummaryKind::Leave, None),
                }
            }
        }
        for (change, name) in &log.renames {
            add_item(*change, SummaryKind::Rename(name.clone()), None);
        }
        log.closures.iter().for_each(|&change| add_item(change, SummaryKind::Close, None));
        let items = items.into_iter().filter(|((epoch, ..), _)| *epoch >= first_epoch);
        Vec::from_iter(items.map(|((epoch, id, kind, change), users)| ChangeSummary {
            id,
            epoch,
            kind,
            actor: log.name_user(log.changes[change].author.user, change),
            users: Vec::from_iter(users.into_iter().map(|user| log.name_user(user, change))),
            is_void: self.is_void(change),
        }))
    }

    fn find_role(&mut self, user: UserId) -> Option<Role> {
        let grants = self.list_live_grants(user);
        let is_admin = grants.iter().any(|grant| self.get_role(user, grant) == Role::Admin);
        (!grants.is_empty()).then_some(if is_admin { Role::Admin } else { Role::Member })
    }
}

impl ChangeLog {
    /// Returns `user` with the name in its deepest grant in the past of `change`.
    fn name_user(&self, user: UserId, change: ChangeIndex) -> (UserId, Arc<str>) {
        let grants = self.get_record(user).grants.iter();
        let known = grants.filter(|grant| self.changes[change].past.contains(grant.change));
        let deepest = known.max_by_key(|grant| self.get_rank(grant));
        (user, deepest.map(|grant| grant.name.clone()).unwrap_or_default())
    }
}
