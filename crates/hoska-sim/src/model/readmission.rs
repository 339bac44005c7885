//! Members who are back after a removal, although nobody else has decided so.

use super::{EventSet, History, Id};

impl History {
    /// Lists the removals by another user among `events`, void or not, whose target is a member
    /// without a further grant by somebody else. Each comes with its target.
    pub fn list_reverted_removals(&self, events: &EventSet) -> Vec<(Id, Id)> {
        let view = self.evaluate_view(events);
        let mut removals = Vec::new();
        for &removal in events.iter().filter(|&&id| self.get_control(id).is_removal()) {
            let control = self.get_control(removal);
            let is_reverted = |&&user: &&Id| {
                let is_readmission = |grant: Id| {
                    !control.past.contains(&grant)
                        && !view.is_void(grant)
                        && view.iter_removals(user, grant).all(|id| id != removal)
                        && self.is_independent(grant, user, removal)
                };
                control.author.user != user
                    && control.removes(user)
                    && !view.iter_grants(user).any(|(grant, _)| is_readmission(grant))
            };
            removals.extend(view.members.iter().filter(is_reverted).map(|&user| (removal, user)));
        }
        removals
    }

    /// Returns whether a grant by `admin` would end every reverted removal among `events`.
    pub fn can_readmit(&self, admin: Id, events: &EventSet) -> bool {
        let (view, removals) = (self.evaluate_view(events), self.list_reverted_removals(events));
        view.iter_grants(admin).any(|(id, grant)| {
            view.is_grant_live(admin, id)
                && grant.has_admin_role()
                && removals
                    .iter()
                    .all(|&(removal, user)| user != admin && self.is_independent(id, user, removal))
        })
    }

    /// A user cannot readmit itself after `removal`. Nor can a creator through an admin that it has
    /// added since, whose grant needs no ratification. Returns whether `grant` is neither.
    fn is_independent(&self, grant: Id, user: Id, removal: Id) -> bool {
        let is_creator = (self.find_event(removal))
            .is_some_and(|event| self.get_control(event.topic).author.user == user);
        let is_own = |id: Id| {
            let control = self.get_control(id);
            control.author.user == user
                && !self.precedes(id, removal)
                && (is_creator || control.grants(user))
        };
        !std::iter::successors(Some(grant), |&id| self.get_control(id).get_authority()).any(is_own)
    }
}
