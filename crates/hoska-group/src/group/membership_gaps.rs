//! Members who were added again while their removal or leave was void and undecided.

use rand::CryptoRng;

use super::transaction::Transaction;
use super::{Authored, Group};
use crate::amendment::Amendment;
use crate::error::AuthorError;
use crate::identity::{LocalDevice, UserId};
use crate::membership::{Evaluation, MembershipGap};

impl Group {
    /// Lists the members' membership gaps that [`Self::readmit`] would restore, by user ID.
    pub fn list_membership_gaps(&self) -> Vec<MembershipGap> {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.change_log, &changes, &[]);
        let users = self.get_current_view().members.iter().map(|member| member.user);
        let returned_users = users.filter(|&user| self.change_log.count_grants(user) > 1);
        returned_users.filter_map(|user| evaluation.find_membership_gap(user)).collect()
    }

    /// Returns true if a device of `user` should call [`Self::restore_due_membership_gaps`].
    pub fn has_due_membership_gaps(&self, user: UserId) -> bool {
        self.is_admin(user)
            && self.list_membership_gaps().iter().any(|membership_gap| membership_gap.is_due)
    }

    /// Entitles members to the keys of their due membership gaps, and rotates.
    pub fn restore_due_membership_gaps(
        &self,
        local: LocalDevice,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let membership_gaps =
            self.list_membership_gaps().into_iter().filter(|membership_gap| membership_gap.is_due);
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_amendments(&Vec::from_iter(membership_gaps.map(build_restoration)))?;
        transaction.rotate_and_finish(&Vec::from_iter(self.get_current_view().iter_roster()))
    }
}

pub(super) fn build_restoration(MembershipGap { user, since, .. }: MembershipGap) -> Amendment {
    Amendment::Restore { user, since }
}
