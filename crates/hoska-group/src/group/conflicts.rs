//! The outcomes of concurrent changes that an honest device repairs or reports.

use hoska_wire::EventId;

use super::Group;
use crate::control::Role;
use crate::identity::{Contact, UserId, UserLog};
use crate::membership::Evaluation;

impl Group {
    /// Returns true if `user` is the creator and must leave: its stale revocation has undone a removal
    /// of it that was saved first. `unsaved_ids` are the events that relays lacked at its device's sync.
    pub fn has_evaded_removal(&self, user: UserId, unsaved_ids: &[EventId]) -> bool {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .has_evaded_removal(user, unsaved_ids)
    }

    /// Returns true if a revocation by `user` on this view can lead to [`Self::has_evaded_removal`].
    pub fn can_evade_removal(&self, user: UserId) -> bool {
        let mut members = self.get_current_view().members.iter();
        user == self.change_log.get_creator()
            && members.any(|it| it.user != user && it.role == Role::Admin)
    }

    /// Returns true if leaves by live devices of `log` have ended that user's grant in each of `grant_ids`.
    /// Only an entry of `log` can make such a leave void.
    pub fn are_ended_by_leaves(&self, log: &UserLog, grant_ids: &[EventId]) -> bool {
        let changes = self.collect_changes();
        let evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        grant_ids.iter().all(|&id| evaluation.is_ended_by_leave(log, id))
    }

    /// Lists the former members whose removal or leave stands by a ratification, each with that event.
    pub fn list_ratified_removals(&self) -> Vec<(UserId, EventId)> {
        let (changes, view) = (self.collect_changes(), self.get_current_view());
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        let users = self.iter_granted_users().filter(|&user| view.find_member(user).is_none());
        users.filter_map(|user| Some((user, evaluation.find_ratified_removal(user)?))).collect()
    }

    /// Returns the contact and role in the grant `id` of the former member `user`, if a concurrent
    /// removal or leave has ended that grant.
    pub fn find_overridden_grant(&self, user: UserId, id: EventId) -> Option<(Contact, Role)> {
        let (name, role) = Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .find_overridden_grant(user, id)?;
        Some((self.build_contact(&name, &self.get_user_log(user)?), role))
    }
}
