//! Which messages of an author that is no longer live were seen before its removal.

use hoska_wire::Epoch;

use super::Evaluation;
use super::ledger::ChangeIndex;
use crate::identity::{Author, DeviceId, LastSeen, UserId};

/// What one removal or revocation vouches for. The default covers nothing.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Cutoff {
    /// These messages are covered, and all that their previous-message links reach.
    pub last_seen: Vec<LastSeen>,
    /// Messages under keys of a lower epoch are covered too, because the remover was not entitled
    /// to them. It is 0 if `last_seen` is not empty: the links then reach those messages.
    pub exempt_below_epoch: Epoch,
}

impl Evaluation<'_> {
    /// Returns the cutoffs of `author`, which is not live. The result is never empty.
    pub(crate) fn list_cutoffs(&mut self, author: Author) -> Vec<Cutoff> {
        let log = self.merge_logs(author.user);
        let Some(log) = log.filter(|log| log.find_device(author.device).is_some()) else {
            return vec![Cutoff::default()];
        };
        let mut cutoffs = self.list_removal_cutoffs(author);
        cutoffs.extend(log.iter_revocations(author.device).map(|groups| {
            let groups = groups.iter().filter(|cutoff| cutoff.group == self.ledger.group);
            let last_seen =
                select_device(groups.flat_map(|cutoff| &cutoff.last_seen), author.device);
            Cutoff { last_seen, exempt_below_epoch: 0 }
        }));
        if cutoffs.is_empty() { vec![Cutoff::default()] } else { cutoffs }
    }

    /// A removal counts if it ends a grant that is not void, and no such grant follows it. So a
    /// user whose grants are all void gains nothing by leaving. If concurrent branches end each
    /// other's regrants, a grant follows every removal, and the last removals count instead.
    fn list_removal_cutoffs(&mut self, author: Author) -> Vec<Cutoff> {
        if !self.list_live_grants(author.user).is_empty() {
            return Vec::new();
        }
        let ledger = self.ledger;
        let grants = self.iter_grants(author.user).map(|grant| grant.change);
        let grants: Vec<_> = grants.filter(|&grant| !self.is_void(grant)).collect();
        let removals = ledger.users.get(&author.user).into_iter().flat_map(|user| &user.removals);
        let removals = removals
            .filter(|(removal, _)| grants.iter().any(|&grant| ledger.ends_grant(*removal, grant)));
        let is_followed = |removal: ChangeIndex, changes: &[ChangeIndex]| {
            changes.iter().any(|&later| later != removal && ledger.precedes(removal, later))
        };
        let indices: Vec<_> = removals.clone().map(|(removal, _)| *removal).collect();
        let are_all_followed = indices.iter().all(|&removal| is_followed(removal, &grants));
        let superseding = if are_all_followed { &indices } else { &grants };
        let cutoffs: Vec<_> = removals
            .filter(|(removal, _)| !is_followed(*removal, superseding))
            .map(|(removal, last_seen)| {
                let last_seen = select_device(last_seen.iter(), author.device);
                let remover = ledger.changes[*removal].author.user;
                let is_exempting = last_seen.is_empty() && remover != author.user;
                let exempt_below_epoch =
                    if is_exempting { self.find_admission_epoch(remover, *removal) } else { 0 };
                Cutoff { last_seen, exempt_below_epoch }
            })
            .collect();
        if cutoffs.is_empty() { vec![Cutoff::default()] } else { cutoffs }
    }

    /// Returns the first epoch of the membership that `user` had when it authored `change`.
    fn find_admission_epoch(&self, user: UserId, change: ChangeIndex) -> Epoch {
        let past = &self.ledger.changes[change].past;
        let grants = Evaluation::new(self.ledger, past, &[]).list_live_grants(user);
        grants.first().map_or(0, |grant| self.ledger.changes[grant.change].epoch + 1)
    }
}

fn select_device<'a>(
    messages: impl Iterator<Item = &'a LastSeen>,
    device: DeviceId,
) -> Vec<LastSeen> {
    messages.filter(|message| message.device == device).copied().collect()
}
