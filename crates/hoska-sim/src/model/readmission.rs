//! Members who are back after a removal, although nobody else has decided so.

use super::{EventSet, History, Id};

impl History {
    /// Lists the removals by another user among `events`, void or not, whose target is a member
    /// without a further grant by somebody else. Each comes with its target.
    pub fn list_reverted_removals(&self, events: &EventSet) -> Vec<(Id, Id)> {
        let view = self.evaluate_view(events);
        let is_creator = |user| {
            let mut controls = events.iter().map(|&id| self.get_control(id));
            controls.any(|control| control.past.len() == 1 && control.author.user == user)
        };
        let mut removals = Vec::new();
        for &removal in events.iter().filter(|&&id| self.get_control(id).is_removal()) {
            let control = self.get_control(removal);
            let is_reverted = |&&user: &&Id| {
                // A user cannot readmit itself. Nor can a creator through an admin that it has added,
                // whose grant needs no ratification.
                let is_own = |id: Id| {
                    self.get_control(id).author.user == user
                        && !control.past.contains(&id)
                        && (is_creator(user) || self.get_control(id).grants(user))
                };
                let is_readmission = |grant: Id| {
                    let get_authority = |&id: &Id| self.get_control(id).get_authority();
                    !control.past.contains(&grant)
                        && !view.void_events.contains(&grant)
                        && view.iter_removals(user, grant).all(|id| id != removal)
                        && !std::iter::successors(Some(grant), get_authority).any(is_own)
                };
                control.author.user != user
                    && control.removes(user)
                    && !view.iter_grants(user).any(|(grant, _)| is_readmission(grant))
            };
            removals.extend(view.members.iter().filter(is_reverted).map(|&user| (removal, user)));
        }
        removals
    }
}
