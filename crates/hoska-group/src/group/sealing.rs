//! The states of a group in which a device seals nothing although it is live.

use hoska_wire::EventId;
use rand::CryptoRng;

use super::amend::build_amendment;
use super::transaction::Transaction;
use super::{Authored, Group};
use crate::amendment::Amendment;
use crate::error::AuthorError;
use crate::identity::{LocalDevice, UserId};
use crate::membership::{CreatorRemoval, Evaluation};

/// What every send asks about. It is evaluated once per change.
#[derive(Clone, Debug)]
pub(super) struct SealingState {
    creator_removals: Vec<CreatorRemoval>,
    undecided_users: Vec<UserId>,
    hold_ids: Vec<EventId>,
    past_hold_ids: Vec<EventId>,
}

impl Group {
    /// Returns the user who has created the group.
    pub fn get_creator(&self) -> UserId {
        self.change_log.get_creator()
    }

    /// Lists the removals by other users that end the creator's original grant, and that no grant has
    /// answered. A device stores them for [`Self::list_reverted_removals`].
    pub fn list_creator_removals_in_effect(&self) -> Vec<EventId> {
        let removals = self.get_sealing_state().creator_removals.iter();
        removals.filter(|removal| removal.is_in_effect).map(|removal| removal.id).collect()
    }

    /// Returns false if [`Self::list_reverted_removals`] is empty on every device.
    pub fn may_have_reverted_removals(&self) -> bool {
        !self.get_sealing_state().creator_removals.is_empty()
            && self.get_current_view().find_member(self.get_creator()).is_some()
    }

    /// Lists the removals in spite of which the creator is a member, without a grant by an admin who
    /// is independent of it. A void one counts only if it is in `once_effective_ids`, or if it is void
    /// only by exclusions that await a ratification.
    pub fn list_reverted_removals(&self, once_effective_ids: &[EventId]) -> Vec<EventId> {
        let removals = self.get_sealing_state().creator_removals.iter();
        let is_reverted = |removal: &&CreatorRemoval| {
            self.may_have_reverted_removals()
                && (removal.stands || once_effective_ids.contains(&removal.id))
        };
        removals.filter(is_reverted).map(|removal| removal.id).collect()
    }

    /// Returns true if a grant of the creator by `user` would answer each of `removal_ids`.
    pub fn can_readmit_creator(&self, user: UserId, removal_ids: &[EventId]) -> bool {
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .can_readmit_creator(user, removal_ids)
    }

    /// Returns the authority with which `user` grants the creator, if that must answer a removal.
    pub(super) fn find_readmitting_authority(&self, user: UserId) -> Option<EventId> {
        if !self.may_have_reverted_removals() {
            return None;
        }
        Evaluation::new(&self.change_log, &self.collect_changes(), &[])
            .find_readmitting_authority(user)
    }

    /// Lists the dropped users whom the pending ratifications can make members again, by ID.
    pub fn list_undecided_users(&self) -> &[UserId] {
        &self.get_sealing_state().undecided_users
    }

    /// Returns true if an admin has chosen that devices seal only with evidence from relays.
    pub fn holds_unsynced_drafts(&self) -> bool {
        !self.get_sealing_state().hold_ids.is_empty()
    }

    /// Lists the settings by which [`Self::holds_unsynced_drafts`] is true.
    pub fn list_holds(&self) -> &[EventId] {
        &self.get_sealing_state().hold_ids
    }

    /// Like [`Self::list_holds`], with the settings that a release has ended.
    pub fn list_past_holds(&self) -> &[EventId] {
        &self.get_sealing_state().past_hold_ids
    }

    /// Sets [`Self::holds_unsynced_drafts`].
    pub fn set_unsynced_sealing(
        &self,
        local: LocalDevice,
        is_held: bool,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let item = Amendment::SetUnsyncedSealing { is_held };
        let mut transaction = Transaction::new(self.clone(), local, rng);
        // The frontier lacks the setting of an author who has been excluded concurrently.
        let key_id = transaction.prepare_membership_key(&self.get_sealing_state().hold_ids)?;
        transaction.append_under(key_id, |authority| build_amendment(authority, &[item]))?;
        Ok(transaction.authored)
    }

    fn get_sealing_state(&self) -> &SealingState {
        self.sealing_state.get_or_init(|| {
            let (changes, view) = (self.collect_changes(), self.get_current_view());
            let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
            let users = self.iter_granted_users().filter(|&user| view.find_member(user).is_none());
            SealingState {
                creator_removals: evaluation.list_creator_removals(),
                undecided_users: evaluation.select_undecided_users(users.collect()),
                hold_ids: evaluation.list_holds(),
                past_hold_ids: evaluation.list_past_holds(),
            }
        })
    }
}
