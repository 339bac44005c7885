//! The second layer: each group's view and keys, and the users' logs. It authors nothing.

pub(crate) mod invitations;
pub(crate) mod keyring;
pub(crate) mod merge_schedule;
mod revocation_order;
pub(crate) mod revocations;
pub(crate) mod state;
pub(crate) mod unopened_events;
pub(crate) mod verifier;
pub(crate) mod wrap_audits;

/// The part of this layer's state that outlasts a transaction.
#[derive(Default)]
pub struct GroupCaches {
    pub states: state::StateCache,
    pub keys: keyring::KeyCache,
    pub logs: revocations::LogCache,
    pub audits: wrap_audits::AuditState,
}

impl GroupCaches {
    /// Forgets what a transaction that was rolled back may have changed.
    pub fn clear(&mut self) {
        self.states.clear();
        self.keys.clear();
        self.logs.clear();
        self.audits.requeue_audits();
    }
}
