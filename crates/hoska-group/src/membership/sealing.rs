//! What a history says about sealing, beyond its view. None of it decides which events are valid.

use hoska_wire::EventId;

use super::Evaluation;
use super::change_log::{CREATE_INDEX, ChangeIndex};
use crate::Role;
use crate::identity::UserId;

/// Another user's removal of the creator, which no grant has answered.
#[derive(Clone, Copy, Debug)]
pub(crate) struct CreatorRemoval {
    pub(crate) id: EventId,
    /// Whether it ends the creator's original grant now.
    pub(crate) is_in_effect: bool,
    /// Whether it is not void, or void only by exclusions that await a ratification.
    pub(crate) stands: bool,
}

impl Evaluation<'_> {
    /// Lists the removals of the creator that no independent admin's grant follows. Only the creator
    /// can return without a grant: it disowns the resignation on which such a removal relies.
    pub(crate) fn list_creator_removals(&mut self) -> Vec<CreatorRemoval> {
        let (change_log, creator) = (self.change_log, self.change_log.get_creator());
        let removals = change_log.get_record(creator).removals.iter();
        let mut changes =
            Vec::from_iter(removals.filter(|it| !it.is_demotion).map(|removal| removal.change));
        changes.retain(|&change| {
            self.past.contains(change)
                && change_log.changes[change].author.user != creator
                && !self.is_answered_by_grant(change)
        });
        if changes.is_empty() {
            return Vec::new();
        }
        let mut lenient = self.ignore_unratified(|_, _| true);
        let describe_removal = |change: ChangeIndex| CreatorRemoval {
            id: change_log.changes[change].id,
            is_in_effect: self
                .iter_ending_removals(creator, CREATE_INDEX)
                .any(|removal| removal.change == change),
            stands: !lenient.is_void(change),
        };
        changes.into_iter().map(describe_removal).collect()
    }

    /// Returns true if a grant by `user` would answer each of `removal_ids`.
    pub(crate) fn can_readmit_creator(&mut self, user: UserId, removal_ids: &[EventId]) -> bool {
        let change_log = self.change_log;
        let mut removals = removal_ids.iter().filter_map(|id| change_log.change_indices.get(id));
        user != change_log.get_creator()
            && self.find_readmitting_authority(user).is_some_and(|id| {
                let grant = change_log.change_indices[&id];
                removals.all(|&removal| self.is_independent_of_creator(grant, removal))
            })
    }

    /// Returns the authority with which `user` grants the creator: its most senior admin grant among
    /// those that answer the most removals of the creator.
    pub(crate) fn find_readmitting_authority(&mut self, user: UserId) -> Option<EventId> {
        let (change_log, removals) = (self.change_log, self.list_creator_removals());
        let grants = self.list_live_grants(user).into_iter();
        let count_unanswered = |grant: ChangeIndex| {
            let removals = removals.iter().map(|removal| change_log.change_indices[&removal.id]);
            removals.filter(|&removal| !self.is_independent_of_creator(grant, removal)).count()
        };
        (grants.filter(|grant| self.get_role(user, grant) == Role::Admin))
            .min_by_key(|grant| count_unanswered(grant.change))
            .map(|grant| change_log.changes[grant.change].id)
    }

    /// Lists the `non_members` who would be members if the exclusions that await a ratification
    /// objected to nothing.
    pub(crate) fn select_undecided_users(&self, mut non_members: Vec<UserId>) -> Vec<UserId> {
        non_members.retain(|&user| {
            let mut grants = self.iter_grants(user);
            grants.any(|grant| self.iter_ending_removals(user, grant.change).next().is_none())
        });
        if !non_members.is_empty() {
            let mut lenient = self.ignore_unratified(|_, _| true);
            non_members.retain(|&user| !lenient.list_live_grants(user).is_empty());
        }
        non_members
    }

    /// Lists the settings that hold unsynced drafts. No merge ends one without a current admin's decision:
    /// it counts while it awaits a ratification, and no setting that needs one ends it.
    pub(crate) fn list_holds(&mut self) -> Vec<EventId> {
        let change_log = self.change_log;
        let settings = change_log.sealing_settings.iter().filter(|it| self.past.contains(it.0));
        let (mut holds, mut releases): (Vec<(ChangeIndex, bool)>, Vec<_>) =
            settings.partition(|(_, is_held)| *is_held);
        releases.retain(|&(change, _)| {
            self.list_objections(change).is_empty() && !self.is_void(change)
        });
        holds.retain(|&(hold, _)| releases.iter().all(|it| !change_log.precedes(hold, it.0)));
        self.select_valid_holds(holds)
    }

    /// Lists the settings that [`Self::list_holds`] would have if there were no release.
    pub(crate) fn list_past_holds(&mut self) -> Vec<EventId> {
        let settings = self.change_log.sealing_settings.iter();
        let holds = settings.filter(|&&(change, is_held)| is_held && self.past.contains(change));
        self.select_valid_holds(holds.copied().collect())
    }

    fn select_valid_holds(&mut self, mut holds: Vec<(ChangeIndex, bool)>) -> Vec<EventId> {
        if holds.iter().any(|&(hold, _)| self.is_void(hold)) {
            let mut lenient = self.ignore_unratified(|_, _| true);
            holds.retain(|&(hold, _)| !lenient.is_void(hold));
        }
        holds.into_iter().map(|(hold, _)| self.change_log.changes[hold].id).collect()
    }

    fn is_answered_by_grant(&mut self, removal: ChangeIndex) -> bool {
        let change_log = self.change_log;
        self.iter_grants(change_log.get_creator()).any(|grant| {
            !change_log.ends_grant(removal, grant.change)
                && self.is_independent_of_creator(grant.change, removal)
                && !self.is_void(grant.change)
        })
    }

    /// Returns false if `grant`, or one that authorizes it, is by the creator and outside the past of
    /// `removal`. The creator could otherwise add an admin who readmits it.
    fn is_independent_of_creator(&self, grant: ChangeIndex, removal: ChangeIndex) -> bool {
        let change_log = self.change_log;
        change_log.iter_authority_chain(grant).all(|change| {
            change_log.changes[change].author.user != change_log.get_creator()
                || change_log.precedes(change, removal)
        })
    }
}
