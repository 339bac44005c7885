//! Who becomes admin in a group that has none. See `journal/succession.md`.
//!
//! A past without an admin stays without one in every superset, because an ended grant stays ended
//! and only an admin can ratify a void one. So a backdated branch gives nobody the role while the
//! group has an admin. This module handles the two exceptions: a disowned resignation, and a head of
//! a revocation of format version 1.

use hoska_wire::EventId;

use super::Evaluation;
use super::objection::{Exclusion, Origin};
use crate::amendment::ExclusionId;
use crate::control::Role;
use crate::identity::UserId;
use crate::index_set::IndexSet;
use crate::membership::change_log::{ChangeIndex, ChangeLog};

impl Evaluation<'_> {
    /// Returns the most senior member, if the group is open and has no admin.
    pub(crate) fn find_successor(&mut self) -> Option<UserId> {
        let (change_log, past) = (self.change_log, self.past);
        let mut ranks = Vec::new();
        for &user in change_log.users.keys() {
            if self.find_admin_grant(user).is_some() {
                return None;
            }
            let grants = self.list_live_grants(user);
            ranks.extend(grants.first().map(|grant| (change_log.get_rank(grant), user)));
        }
        let is_applied = |id: &EventId| {
            change_log.change_indices.get(id).is_some_and(|&head| past.contains(head))
        };
        let is_open = !self.is_closed();
        let (_, successor) = ranks.into_iter().min()?;
        (is_open && self.list_admin_heads().iter().all(is_applied)).then_some(successor)
    }

    /// Lists the heads in the revocations of current and former admins. A succession follows them
    /// all, because each could otherwise reactivate an admin grant when it arrives.
    pub(crate) fn list_admin_heads(&self) -> Vec<EventId> {
        let (change_log, past) = (self.change_log, self.past);
        let was_admin =
            |&user: &UserId| self.iter_grants(user).any(|grant| grant.role == Role::Admin);
        let admins = change_log.iter_granted_users().filter(was_admin);
        let logs = admins.flat_map(|user| change_log.iter_logs(user, past));
        logs.flat_map(|(_, log)| log.iter_all_heads(change_log.group)).copied().collect()
    }
}

impl ChangeLog {
    /// Returns the objection to `change`, if it is a succession that relies on a resignation which
    /// `past` disowns. It acts like a demotion by the creator.
    pub(super) fn find_succession_objection(
        &self,
        change: ChangeIndex,
        past: &IndexSet,
    ) -> Option<Exclusion> {
        let resignations = self.successions.get(&change)?;
        let counted = self.list_resignations(past);
        let disowned = resignations.iter().filter(|resignation| !counted.contains(resignation));
        let carriers = Vec::from_iter(
            disowned.flat_map(|&resignation| self.iter_disowners(resignation, past)),
        );
        let id = carriers.iter().map(|&carrier| self.changes[carrier].id).min()?;
        Some(Exclusion {
            id: ExclusionId(id.0),
            user: self.changes[change].author.user,
            carriers,
            origin: Origin::Event { author: self.get_creator(), is_demotion: true },
        })
    }
}
