//! Members who were added again while their removal or leave was void and undecided.

use rand::CryptoRng;

use super::transaction::Transaction;
use super::{Authored, Group};
use crate::amendment::Amendment;
use crate::error::AuthorError;
use crate::identity::{LocalDevice, UserId};
use crate::membership::{Absence, Evaluation};

impl Group {
    /// Lists the members' absences that [`Self::readmit`] would restore, by user ID.
    pub fn list_absences(&self) -> Vec<Absence> {
        let changes = self.collect_changes();
        let mut evaluation = Evaluation::new(&self.ledger, &changes, &[]);
        let users = self.get_current_view().members.iter().map(|member| member.user);
        let returned_users = users.filter(|&user| self.ledger.count_grants(user) > 1);
        returned_users.filter_map(|user| evaluation.find_absence(user)).collect()
    }

    /// Returns true if a device of `user` should call [`Self::restore_due_absences`].
    pub fn has_due_absences(&self, user: UserId) -> bool {
        self.is_admin(user) && self.list_absences().iter().any(|absence| absence.is_due)
    }

    /// Entitles members to the keys of their due absences, and rotates.
    pub fn restore_due_absences(
        &self,
        local: LocalDevice,
        rng: &mut (impl CryptoRng + ?Sized),
    ) -> Result<Authored, AuthorError> {
        let absences = self.list_absences().into_iter().filter(|absence| absence.is_due);
        let mut transaction = Transaction::new(self.clone(), local, rng);
        transaction.append_amendments(&Vec::from_iter(absences.map(build_restoration)))?;
        transaction.rotate_and_finish(&Vec::from_iter(self.get_current_view().iter_roster()))
    }
}

pub(super) fn build_restoration(Absence { user, since, .. }: Absence) -> Amendment {
    Amendment::Restore { user, since }
}
