//! Which messages of an author that is no longer live were seen before its removal.

use std::collections::{BTreeMap, BTreeSet};

use hoska_wire::{Epoch, EventId};

use super::Evaluation;
use super::objection::{Exclusion, Leniency, Origin};
use crate::amendment::ExclusionId;
use crate::identity::{Author, DeviceId, LastSeen, UserId};
use crate::membership::change_log::{ChangeIndex, RemovalRecord};

/// What one removal or revocation vouches for. The default covers nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cutoff {
    /// These messages are covered, and all that their previous-message links reach.
    pub last_seen: Vec<LastSeen>,
    /// Messages under keys of a lower epoch are covered too, because the remover was not entitled
    /// to them. It is 0 if `last_seen` is not empty, which then has an entry for them.
    pub exempt_below_epoch: Epoch,
    /// So are the messages under these later keys, to which the remover was not entitled either.
    pub exempt_keys: Vec<EventId>,
    /// So are those whose `sent_at_seconds` is lower. It is 0 unless the cutoff is provisional.
    pub exempt_before_seconds: u64,
    /// Whether its author has decided without the messages that relays have.
    pub is_provisional: bool,
    /// Whether an exclusion of its author objects to it.
    pub is_void: bool,
}

impl Evaluation<'_> {
    /// Returns the cutoffs of `author`, which is not live. There are none while it is undecided
    /// which of its messages stand. `undecided` is the result of [`Self::collect_undecided`].
    pub(crate) fn list_cutoffs(
        &self,
        author: Author,
        undecided: &BTreeSet<ExclusionId>,
    ) -> Vec<Cutoff> {
        let [mut decided, mut lenient] = [false, true].map(|counts_message_ratifications| {
            self.to_lenient(Leniency {
                exclusions: undecided.clone(),
                counts_void_ratifications: true,
                counts_message_ratifications,
                ..Leniency::default()
            })
        });
        let is_member = !decided.list_live_grants(author.user).is_empty();
        // An honest ratifier grants such a user again. Otherwise no removal would ever mark it.
        if !is_member && !lenient.list_live_grants(author.user).is_empty() {
            return vec![Cutoff::default()];
        }
        let mut causes = lenient.list_device_cutoffs(author);
        if !is_member {
            causes.extend(lenient.list_removal_cutoffs(author));
        } else if causes.is_empty() && !lenient.is_linked(author) {
            return vec![Cutoff::default()];
        }
        // Nobody need replace the provisional cutoff of an excluded device, and a final one knows better.
        let mut cutoffs = Vec::from_iter(causes.into_iter().flatten());
        if cutoffs.iter().any(|cutoff| !cutoff.is_provisional && !cutoff.is_void) {
            cutoffs.retain(|cutoff| !cutoff.is_provisional || !cutoff.is_void);
        }
        cutoffs
    }

    /// Returns true if the device has a link and no revocation. One that is beyond the limit of live
    /// devices has, and no entry is evidence against its messages.
    fn is_linked(&mut self, author: Author) -> bool {
        let log = self.merge_logs(author.user);
        log.is_some_and(|log| log.find_device(author.device).is_some_and(|it| !it.is_revoked))
    }

    /// Returns the cutoffs of each entry that excludes the device since its last link.
    fn list_device_cutoffs(&mut self, author: Author) -> Vec<Vec<Cutoff>> {
        let (change_log, mut causes) = (self.change_log, Vec::new());
        for log in self.list_generations(author.user).iter().rev() {
            let table = log.build_device_table();
            for (index, is_direct) in log.list_exclusions(&table, author.device, |_| true) {
                let exclusion = change_log.describe_entry(log, index, self.past);
                causes.push(match log.find_cutoffs(index, change_log.group) {
                    Some(cutoffs) if is_direct => {
                        let messages = cutoffs.flat_map(|cutoff| &cutoff.last_seen);
                        let last_seen = select_device(messages, author.device);
                        vec![Cutoff { last_seen, ..Cutoff::default() }]
                    }
                    None if self.is_entry_open(&exclusion) => {
                        self.list_decided_cutoffs(&exclusion, author)
                    }
                    _ => vec![Cutoff::default()],
                });
            }
            if table.has_link(author.device, |_| true) {
                break;
            }
        }
        causes
    }

    /// A removal counts if it ends a grant that is not void, and no such grant follows it. If concurrent
    /// branches end each other's regrants, a grant follows every removal, and the last removals count.
    fn list_removal_cutoffs(&mut self, author: Author) -> Vec<Vec<Cutoff>> {
        let (change_log, user) = (self.change_log, author.user);
        let grants = self.iter_grants(user).map(|grant| grant.change);
        let grants: Vec<_> = grants.filter(|&grant| !self.is_void(grant)).collect();
        if grants.is_empty() {
            return self.list_void_grant_cutoffs(author);
        }
        let removals = grants.iter().flat_map(|&grant| self.iter_ending_removals(user, grant));
        let removals = BTreeMap::from_iter(removals.map(|removal| (removal.change, removal)));
        let is_followed = |removal: ChangeIndex, changes: &[ChangeIndex]| {
            changes.iter().any(|&later| later != removal && change_log.precedes(removal, later))
        };
        let indices = Vec::from_iter(removals.keys().copied());
        let are_all_followed = indices.iter().all(|&removal| is_followed(removal, &grants));
        let superseding = if are_all_followed { &indices } else { &grants };
        let causes: Vec<_> = (removals.into_values())
            .filter(|removal| !is_followed(removal.change, superseding))
            .map(|removal| self.list_cutoffs_of_removal(removal, author))
            .collect();
        if causes.is_empty() { vec![vec![Cutoff::default()]] } else { causes }
    }

    fn list_cutoffs_of_removal(&mut self, removal: &RemovalRecord, author: Author) -> Vec<Cutoff> {
        let (change_log, user) = (self.change_log, author.user);
        match &removal.last_seen {
            None => self.list_decided_cutoffs(&change_log.describe_removal(user, removal), author),
            Some(last_seen) if change_log.changes[removal.change].author.user == user => {
                let last_seen = select_device(last_seen.iter(), author.device);
                vec![Cutoff { last_seen, ..Cutoff::default() }]
            }
            Some(last_seen) => vec![self.build_cutoff(removal.change, last_seen, author)],
        }
    }

    /// A user whose grants are all void may have joined before the exclusions that void them. Their
    /// cutoffs therefore divide its messages too, and its own removals can mark further ones.
    fn list_void_grant_cutoffs(&mut self, author: Author) -> Vec<Vec<Cutoff>> {
        let (change_log, user) = (self.change_log, author.user);
        let (mut objections, mut removals) = (BTreeMap::new(), BTreeMap::new());
        for grant in self.iter_grants(user) {
            removals
                .extend(self.iter_ending_removals(user, grant.change).map(|it| (it.change, it)));
            for change in change_log.iter_authority_chain(grant.change) {
                let sustained = self.list_sustained_objections(change).into_iter();
                objections.extend(sustained.map(|it| ((it.user, it.id), it)));
            }
        }
        // An exclusion outside the frontier gets no cutoff, except from the accomplices themselves.
        let mut strict = self.to_lenient(Leniency::default());
        if !objections.values().any(|objection| strict.has_decision(objection)) {
            return vec![vec![Cutoff::default()]];
        }
        let mut causes = Vec::new();
        for objection in objections.values() {
            if matches!(objection.origin, Origin::Event { is_demotion: true, .. })
                || !self.is_open(objection)
            {
                return vec![vec![Cutoff::default()]];
            }
            let mut cutoffs = self.list_decided_cutoffs(objection, author);
            // Otherwise an accomplice with a backdated grant could post unmarked in those epochs.
            cutoffs.iter_mut().for_each(|cutoff| cutoff.exempt_below_epoch = 0);
            causes.push(cutoffs);
        }
        causes.extend(removals.values().map(|it| self.list_cutoffs_of_removal(it, author)));
        causes
    }

    /// Returns true if a cutoff or ratification that is not void names and follows `exclusion`.
    fn has_decision(&mut self, exclusion: &Exclusion) -> bool {
        let (change_log, past) = (self.change_log, self.past);
        let ratifications =
            change_log.get_record(exclusion.user).ratifications.iter().filter(|it| {
                past.contains(it.change)
                    && it.exclusions.contains(&exclusion.id)
                    && exclusion
                        .carriers
                        .iter()
                        .any(|&carrier| change_log.precedes(carrier, it.change))
            });
        let cutoffs = self.iter_cutoffs(exclusion).map(|cutoff| cutoff.change);
        cutoffs.chain(ratifications.map(|it| it.change)).any(|change| !self.is_void(change))
    }

    /// A void cutoff counts too, because a further one can only mark more messages.
    fn list_decided_cutoffs(&mut self, exclusion: &Exclusion, author: Author) -> Vec<Cutoff> {
        let is_decided = self.has_final_cutoff(exclusion);
        let cutoffs = self.iter_cutoffs(exclusion).filter(|cutoff| cutoff.is_final || !is_decided);
        cutoffs
            .map(|cutoff| Cutoff {
                exempt_keys: cutoff.unread_keys.clone(),
                exempt_before_seconds: cutoff.unix_seconds,
                is_provisional: !cutoff.is_final,
                is_void: self.is_void(cutoff.change),
                ..self.build_cutoff(cutoff.change, &cutoff.last_seen, author)
            })
            .collect()
    }

    fn build_cutoff(&self, change: ChangeIndex, last_seen: &[LastSeen], target: Author) -> Cutoff {
        let last_seen = select_device(last_seen.iter(), target.device);
        let decider = self.change_log.changes[change].author.user;
        let exempt_below_epoch =
            if last_seen.is_empty() { self.find_admission_epoch(decider, change) } else { 0 };
        Cutoff { last_seen, exempt_below_epoch, ..Cutoff::default() }
    }

    /// Returns the first epoch after the earliest grant of `user` that is not ended. A void one
    /// counts, because the ratification beside a cutoff can reactivate it.
    pub(crate) fn find_readmission_epoch(&mut self, user: UserId) -> Epoch {
        let grants = self.list_unended_grants(user).into_iter();
        grants.map(|grant| self.change_log.changes[grant].epoch + 1).min().unwrap_or(0)
    }

    pub(crate) fn list_unended_grants(&self, user: UserId) -> Vec<ChangeIndex> {
        let grants = self.iter_grants(user).map(|grant| grant.change);
        grants.filter(|&grant| self.iter_ending_removals(user, grant).next().is_none()).collect()
    }

    /// Returns the first epoch of the membership that `user` had when it authored `change`.
    fn find_admission_epoch(&self, user: UserId, change: ChangeIndex) -> Epoch {
        let past = &self.change_log.changes[change].past;
        Evaluation::new(self.change_log, past, &[]).find_first_live_epoch(user)
    }

    /// Returns the first epoch after the most senior live grant of `user`, or 0.
    pub(crate) fn find_first_live_epoch(&mut self, user: UserId) -> Epoch {
        let grants = self.list_live_grants(user);
        grants.first().map_or(0, |grant| self.change_log.changes[grant.change].epoch + 1)
    }
}

fn select_device<'a>(
    messages: impl Iterator<Item = &'a LastSeen>,
    device: DeviceId,
) -> Vec<LastSeen> {
    messages.filter(|message| message.device == device).copied().collect()
}
