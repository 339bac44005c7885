//! The outcomes of concurrent changes that an honest device repairs or reports.

use hoska_wire::EventId;

use super::Group;
use crate::control::Role;
use crate::identity::{Contact, UserId};
use crate::membership::Evaluation;

impl Group {
    /// Returns true if `user` is the creator and must leave: its stale revocation has undone a removal
    /// of it that was saved first.
    pub fn has_evaded_removal(&self, user: UserId) -> bool {
        Evaluation::new(&self.ledger, &self.collect_changes(), &[]).has_evaded_removal(user)
    }

    /// Lists the former members whose removal or leave stands by a ratification, each with that event.
    pub fn list_ratified_removals(&self) -> Vec<(UserId, EventId)> {
        let (changes, view) = (self.collect_changes(), self.get_current_view());
        let mut evaluation = Evaluation::new(&self.ledger, &changes, &[]);
        let users = self.iter_granted_users().filter(|&user| view.find_member(user).is_none());
        users.filter_map(|user| Some((user, evaluation.find_ratified_removal(user)?))).collect()
    }

    /// Returns the contact and role in the grant `id` of the former member `user`, if a concurrent
    /// removal or leave has ended that grant.
    pub fn find_overridden_grant(&self, user: UserId, id: EventId) -> Option<(Contact, Role)> {
        let (name, role) = Evaluation::new(&self.ledger, &self.collect_changes(), &[])
            .find_overridden_grant(user, id)?;
        Some((self.build_contact(&name, &self.get_user_log(user)?), role))
    }

    /// Returns true if the change `id` is void by its own user's demotion of itself.
    pub fn is_void_by_self_demotion(&self, id: EventId) -> bool {
        Evaluation::new(&self.ledger, &self.collect_changes(), &[]).is_void_by_self_demotion(id)
    }
}
