//! Which changes stand after their author has been excluded.
//!
//! An exclusion *objects* to each change of its target that it does not cover. A change with an
//! objection is void until an admin ratifies it. Ratifying is never more than that admin could
//! grant itself, so nothing becomes live without the consent of an admin who is.

use std::collections::BTreeSet;
use std::rc::Rc;

use super::Evaluation;
use super::coverage::Coverage;
use crate::amendment::ExclusionId;
use crate::identity::{Generation, UserId};
use crate::membership::change_log::{ChangeIndex, Ratification, RemovalRecord};

/// A removal, leave, demotion, revocation or reset.
#[derive(Clone, Debug)]
pub(super) struct Exclusion {
    pub(super) id: ExclusionId,
    /// The target.
    pub(super) user: UserId,
    /// The changes that bring it into the group.
    pub(super) carriers: Vec<ChangeIndex>,
    pub(super) origin: Origin,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Origin {
    /// A membership event, by the target itself or by an admin.
    Event { author: UserId, is_demotion: bool },
    /// An entry in that generation of the target's log.
    Log(Generation),
}

/// Evaluates as if some exclusions objected to nothing, which shows what a ratification would give.
#[derive(Debug, Default)]
pub(super) struct Leniency {
    pub(super) exclusions: BTreeSet<ExclusionId>,
    /// The changes to which they still object.
    pub(super) exceptions: BTreeSet<ChangeIndex>,
    /// Whether void ratifications overrule an objection if all that name its exclusion would.
    pub(super) counts_void_ratifications: bool,
    /// Whether a `RatifyMessages` counts.
    pub(super) counts_message_ratifications: bool,
}

impl Exclusion {
    /// Returns the user who has made it.
    pub(super) fn get_author(&self) -> UserId {
        match self.origin {
            Origin::Event { author, .. } => author,
            Origin::Log(_) => self.user,
        }
    }
}

impl Evaluation<'_> {
    /// Returns true if `change`, or any grant that authorizes it, has an objection that no
    /// ratification overrules. Authority chains can be long, so this does not recurse.
    pub(super) fn is_void(&mut self, change: ChangeIndex) -> bool {
        let mut chain = Vec::new();
        let mut current = change;
        let is_void = loop {
            if let Some(&is_void) = self.void_flags.get(&current) {
                break is_void;
            }
            let Some(authority) = self.change_log.changes[current].authority else { break false };
            chain.push(current);
            if !self.list_sustained_objections(current).is_empty() {
                break true;
            }
            current = authority;
        };
        self.void_flags.extend(chain.into_iter().map(|change| (change, is_void)));
        is_void
    }

    /// Lists the objections to `change` itself that no ratification overrules.
    pub(super) fn list_sustained_objections(&mut self, change: ChangeIndex) -> Vec<Exclusion> {
        let objections = self.list_objections(change);
        objections
            .iter()
            .filter(|objection| !self.is_overruled(change, objection))
            .cloned()
            .collect()
    }

    pub(super) fn list_objections(&mut self, change: ChangeIndex) -> Rc<[Exclusion]> {
        if let Some(objections) = self.objections.get(&change) {
            return objections.clone();
        }
        let (change_log, past) = (self.change_log, self.past);
        let Some(authority) = change_log.changes[change].authority else { return Rc::default() };
        let user = change_log.changes[change].author.user;
        let removals = Vec::from_iter(self.iter_ending_removals(user, authority));
        // What follows a demotion needs no admin role, or it would be invalid.
        let demotions = self.iter_demotions(user, authority);
        let demotions = demotions.filter(|demotion| !change_log.precedes(demotion.change, change));
        let mut objections: Vec<_> = (removals.iter().copied().chain(demotions))
            .filter(|removal| !change_log.precedes(change, removal.change))
            .map(|removal| change_log.describe_removal(user, removal))
            .collect();
        objections.extend(change_log.find_succession_objection(change, past));

        // Once `authority` has ended or a reset has come, only heads in the past of each count.
        // Otherwise a user could keep a grant void until all others are removed, and release a head.
        let is_admissible = |head, generation| {
            let mut resets =
                change_log.iter_logs(user, past).filter(|(_, log)| log.generation() > generation);
            past.contains(head)
                && removals.iter().all(|removal| change_log.precedes(head, removal.change))
                && resets.all(|&(carrier, _)| change_log.precedes(head, carrier))
        };
        let own_generation = change_log.compute_generation(user, &change_log.changes[change].past);
        for log in self.list_generations(user).iter() {
            if log.generation() >= own_generation && log.has_exclusions() {
                let coverage = self.coverages.entry((user, authority, log.generation()));
                let build = || {
                    Coverage::new(change_log, past, log.clone(), |head| {
                        is_admissible(head, log.generation())
                    })
                };
                objections.extend(coverage.or_insert_with(build).list_objections(change));
            }
        }
        self.objections.entry(change).or_insert(objections.into()).clone()
    }

    fn is_overruled(&mut self, change: ChangeIndex, objection: &Exclusion) -> bool {
        let Leniency { exclusions, exceptions, .. } = &self.leniency;
        if exclusions.contains(&objection.id) && !exceptions.contains(&change) {
            return true;
        }
        let (ratifications, past) =
            (&self.change_log.get_record(objection.user).ratifications, self.past);
        let mut ratifications = ratifications.iter().filter(|next| past.contains(next.change));
        let naming = ratifications.clone().filter(|next| next.exclusions.contains(&objection.id));
        let mut verdicts = naming.map(|next| self.can_overrule(next, change, objection)).peekable();
        // No honest ratification names a removal that is not open, so none would disagree.
        let is_final = |removal: &RemovalRecord| {
            removal.last_seen.is_some()
                && self.change_log.changes[removal.change].id.0 == objection.id.0
        };
        if self.leniency.counts_void_ratifications
            && !self.change_log.get_record(objection.user).removals.iter().any(is_final)
            && verdicts.peek().is_some()
            && verdicts.all(|overrules| overrules)
        {
            return true;
        }
        ratifications.any(|ratification| {
            self.can_overrule(ratification, change, objection)
                && self.is_ratification_valid(ratification.change)
        })
    }

    /// A ratification overrules what its author knew. An exclusion that it did not know could be
    /// the honest one, unless its source had lost the right to make any.
    fn can_overrule(
        &self,
        ratification: &Ratification,
        change: ChangeIndex,
        objection: &Exclusion,
    ) -> bool {
        let (change_log, user) = (self.change_log, objection.user);
        let known = &change_log.changes[ratification.change];
        let is_superseded = || {
            matches!(objection.origin, Origin::Log(generation)
                if generation < change_log.compute_generation(user, &known.past))
        };
        let is_by_removed_user = || {
            let Some(authority) = change_log.changes[change].authority else { return false };
            objection.get_author() == user
                && Evaluation::new(change_log, &known.past, &[])
                    .iter_ending_removals(user, authority)
                    .any(|removal| change_log.changes[removal.change].author.user != user)
        };
        let ignores_seniority = self.leniency.counts_message_ratifications
            && change_log.get_record(user).message_ratifications.contains(&ratification.change);
        change != ratification.change
            && known.past.contains(change)
            && !ratification.rejected.contains(&change)
            && (ignores_seniority
                || known
                    .authority
                    .is_some_and(|authority| change_log.can_ratify(authority, change)))
            && (objection.carriers.iter().any(|&carrier| known.past.contains(carrier))
                || is_superseded()
                || is_by_removed_user())
    }

    /// Computes the least fixed point, so that no ratification supports its own author's grant.
    fn is_ratification_valid(&mut self, change: ChangeIndex) -> bool {
        if self.valid_ratifications.is_none() {
            self.valid_ratifications = Some(BTreeSet::new());
            let mut candidates = self.change_log.ratifying_changes.clone();
            candidates.retain(|&candidate| self.past.contains(candidate));
            loop {
                self.void_flags.clear();
                let valid =
                    Vec::from_iter(candidates.extract_if(.., |&mut next| !self.is_void(next)));
                if valid.is_empty() {
                    break;
                }
                self.valid_ratifications.get_or_insert_default().extend(valid);
            }
        }
        self.valid_ratifications.as_ref().is_some_and(|valid| valid.contains(&change))
    }
}
