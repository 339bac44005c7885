//! Builds, checks and opens the author proofs of one group.

use hoska_wire::Envelope;

use super::Group;
use crate::author_proof::{AuthorProof, SignedStatement};
use crate::control::ControlEvent;
use crate::error::Rejection;
use crate::identity::{LocalDevice, UserLog};
use crate::index_set::IndexSet;
use crate::membership::Evaluation;

impl Group {
    /// Returns the author proof of `envelope` if its signature is valid. That needs neither the
    /// event's key nor its dependencies, and does not show that the signer is a member.
    pub fn open_proof(&self, envelope: &Envelope) -> Option<AuthorProof> {
        self.open_statement(envelope).map(SignedStatement::into_proof)
    }

    /// Fails if `event` has an author proof that is not by its author.
    pub(super) fn check_proof(&self, event: &ControlEvent) -> Result<(), Rejection> {
        let is_valid = !event.envelope.header().has_proof()
            || self.open_statement(&event.envelope).is_some_and(|it| it.signer == event.author());
        is_valid.then_some(()).ok_or(Rejection::InvalidProof)
    }

    /// Returns the proof for a key event of `local` that follows `past` and carries `logs`.
    pub(super) fn build_key_proof(
        &self,
        local: LocalDevice,
        past: &IndexSet,
        logs: &[UserLog],
    ) -> AuthorProof {
        let mut evaluation = Evaluation::new(&self.change_log, past, &[]);
        let has_link = evaluation.find_member_keys(local.to_author()).is_none();
        let excludes_device = |log: &&UserLog| {
            evaluation.merge_logs(log.user_id()).is_some_and(|known| {
                let union = known.to_union(log);
                known.iter_live_devices().any(|device| !union.is_live(device.id))
            })
        };
        AuthorProof::new(
            local,
            false,
            has_link,
            logs.iter().filter(excludes_device).cloned().collect(),
        )
    }

    fn open_statement(&self, envelope: &Envelope) -> Option<SignedStatement> {
        SignedStatement::open(envelope, self.dag.get_create_key()?)
    }
}
