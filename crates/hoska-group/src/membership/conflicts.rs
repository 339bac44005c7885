//! The outcomes of concurrent changes that an honest device repairs or reports.

use hoska_wire::EventId;

use super::Evaluation;

use crate::control::Role;
use crate::identity::{UserId, UserLog};
use crate::membership::change_log::{Change, ChangeIndex};

impl Evaluation<'_> {
    /// Returns true if `user` is the creator, and a member only because it has disowned the demotion
    /// on which another admin's removal of it relies, although both events stand and were saved first.
    /// Each disowning change must be or follow one of `unsaved_ids`.
    pub(crate) fn has_evaded_removal(&mut self, user: UserId, unsaved_ids: &[EventId]) -> bool {
        let (change_log, past) = (self.change_log, self.past);
        if user != change_log.get_creator() || self.list_live_grants(user).is_empty() {
            return false;
        }
        let record = change_log.get_record(user);
        let removals = record.removals.iter().filter(|removal| past.contains(removal.change));
        let (resignations, removals): (Vec<_>, Vec<_>) =
            removals.partition(|removal| change_log.changes[removal.change].author.user == user);
        let unsaved = unsaved_ids.iter().filter_map(|id| change_log.change_indices.get(id));
        let get_generation = |change: ChangeIndex| {
            change_log.compute_generation(user, &change_log.changes[change].past)
        };
        removals.iter().filter(|removal| !removal.is_demotion).any(|removal| {
            // An admin whom the revoking device has not known, or has excluded, can be a thief's accomplice.
            let Change { author, authority, .. } = change_log.changes[removal.change];
            let is_remover_excluded =
                change_log.get_record(author.user).removals.iter().any(|it| {
                    change_log.changes[it.change].author.user == user
                        && !change_log.precedes(it.change, removal.change)
                });
            // A reset prevails over whatever a stolen device has done concurrently.
            let is_overruled = |resignation, disowner| {
                authority.is_some_and(|it| change_log.precedes(it, disowner))
                    && unsaved.clone().any(|&it| change_log.precedes(it, disowner))
                    && get_generation(disowner) <= get_generation(resignation)
            };
            self.iter_grants(user).all(|grant| !change_log.precedes(removal.change, grant.change))
                && !self.is_void(removal.change)
                && !is_remover_excluded
                && resignations.iter().any(|resignation| {
                    change_log.precedes(resignation.change, removal.change)
                        && change_log
                            .iter_disowners(resignation.change, past)
                            .all(|it| is_overruled(resignation.change, it))
                        && self.is_resignation_accepted(resignation.change)
                })
        })
    }

    /// Returns true if a leave by a device that is live in `log` ends that user's grant in the event `id`.
    pub(crate) fn is_ended_by_leave(&self, log: &UserLog, id: EventId) -> bool {
        let (change_log, user) = (self.change_log, log.user_id());
        change_log.change_indices.get(&id).is_some_and(|&grant| {
            let mut authors = self
                .iter_ending_removals(user, grant)
                .map(|it| change_log.changes[it.change].author);
            authors.any(|author| author.user == user && log.is_live(author.device))
        })
    }

    /// Returns the deepest removal or leave of the former member `user` that stands only by a
    /// ratification. The user may be able to open the objection and not the ratification.
    pub(crate) fn find_ratified_removal(&mut self, user: UserId) -> Option<EventId> {
        let change_log = self.change_log;
        let grant = self.iter_grants(user).max_by_key(|grant| change_log.get_rank(grant))?;
        let removals = self.iter_ending_removals(user, grant.change).map(|removal| removal.change);
        let is_ratified = |&removal: &ChangeIndex| {
            let mut changes = change_log.iter_authority_chain(removal);
            changes.any(|change| !self.list_objections(change).is_empty()) && !self.is_void(removal)
        };
        let changes = removals.filter(is_ratified).map(|removal| &change_log.changes[removal]);
        changes.map(|change| (change.epoch, change.id)).max().map(|(_, id)| id)
    }

    /// Returns the name and role in the grant `id` of the former member `user`, if a concurrent
    /// removal or leave has ended it, by itself or by its repetition.
    pub(crate) fn find_overridden_grant(
        &mut self,
        user: UserId,
        id: EventId,
    ) -> Option<(String, Role)> {
        let change_log = self.change_log;
        let grant =
            self.iter_grants(user).find(|grant| change_log.changes[grant.change].id == id)?;
        let mut removals = change_log.get_record(user).removals.iter().filter(|it| !it.is_demotion);
        let is_repeated = removals.any(|removal| {
            change_log.exempt_grants.contains(&(removal.change, grant.change))
                && !self.is_void(removal.change)
        });
        let mut removals = self.iter_ending_removals(user, grant.change);
        (is_repeated || removals.all(|removal| !change_log.precedes(grant.change, removal.change)))
            .then(|| (grant.name.to_string(), grant.role))
    }

    /// One ratification is not enough: an admin could add it to what a stolen device has backdated.
    fn is_resignation_accepted(&mut self, resignation: ChangeIndex) -> bool {
        let (change_log, past) = (self.change_log, self.past);
        let disowners = Vec::from_iter(change_log.iter_disowners(resignation, past));
        let ratifications = change_log.get_record(change_log.get_creator()).ratifications.iter();
        let mut decisions = ratifications.filter(|ratification| {
            past.contains(ratification.change)
                && disowners.iter().any(|&change| change_log.precedes(change, ratification.change))
        });
        !self.is_void(resignation)
            && decisions.all(|ratification| {
                change_log.precedes(resignation, ratification.change)
                    && !ratification.rejected.contains(&resignation)
            })
    }
}
