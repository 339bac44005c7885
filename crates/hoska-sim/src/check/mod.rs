//! One checker per promise. Each compares what devices have reported with the reference model.

pub(crate) mod admission;
pub(crate) mod at_most_once;
mod blockers;
mod convergence;
pub(crate) mod delivery_deadline;
pub(crate) mod dependencies;
pub(crate) mod exits;
pub(crate) mod expectations;
pub(crate) mod held;
mod membership_gaps;
mod reachability;
pub(crate) mod refusal;
pub(crate) mod removal;
pub(crate) mod saved;

pub(crate) use delivery_deadline::DELIVERY_TIMEOUT;
pub use delivery_deadline::{LateDeliveries, LateDelivery};
pub(crate) use removal::Seal;
use serde::{Deserialize, Serialize};

use crate::Simulation;

/// Returns a [`Violation`] of the promise unless the condition holds.
macro_rules! ensure {
    ($condition:expr, $promise:ident, $($message:tt)+) => {
        if !$condition {
            return Err($crate::Promise::$promise.report(format!($($message)+)));
        }
    };
}
pub(crate) use ensure;

/// What the system guarantees.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Promise {
    /// An event that is reported as saved is on two relays with its dependencies, and stays.
    Saved,
    /// No event is applied or shown before its dependencies, and only unreadable ones are opaque.
    DependenciesFirst,
    /// Every received event is in exactly one queryable state, also after a crash.
    Held,
    /// Each event is applied once and each message is shown once.
    AtMostOnce,
    /// Nobody can decrypt what was sealed after their removal, or a message from before their grant.
    Removal,
    /// A connected device applies an event within ten seconds of its becoming reachable.
    DeliveryDeadline,
    /// An operation takes effect, or fails with an explicit error and has no effect.
    Refusal,
    /// The same events give the same members and messages.
    Convergence,
    /// A member whom nobody has removed stays a member, or is told.
    StaysOrIsTold,
    /// A message or grant that was saved before its author's exclusion is not marked or voided.
    SavedStands,
    /// A removal that was saved before a sender reconnects binds it while one relay is faulty.
    SavedRemovalBinds,
    /// A removal that is reported as binding binds every seal that is not marked `sealed_unsynced`.
    BindingRemovalBinds,
    /// Nobody can decrypt a message that was written before its author added them.
    DraftBeforeGrant,
    /// A device seals nothing for a user whose removal it has applied, until it applies a further
    /// grant of that user by somebody else.
    NoImplicitReadmission,
    /// The remedy that a blocker names ends it.
    BlockerHasExit,
    /// An admin can restore what a member has missed while it was dropped.
    GapIsRestored,
    /// Not a stated promise: no panic, no unexpected error, and only valid events are authored.
    Soundness,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{promise:?}: {description}")]
pub struct Violation {
    /// The promise.
    pub promise: Promise,
    /// The evidence.
    pub description: String,
    /// The late deliveries of the run. They do not end it, so they can precede any violation.
    pub late_deliveries: Option<Box<LateDeliveries>>,
}

impl Promise {
    pub(crate) fn report(self, description: impl Into<String>) -> Violation {
        Violation { promise: self, description: description.into(), late_deliveries: None }
    }
}

impl From<hoska_device::Error> for Violation {
    fn from(error: hoska_device::Error) -> Self {
        Promise::Soundness.report(format!("unexpected error: {error}"))
    }
}

/// Makes the checks that cover a whole history.
pub(crate) fn check_final_state(simulation: &mut Simulation) -> Result<(), Violation> {
    removal::check_ciphertexts(simulation)?;
    saved::check_survival(simulation)?;
    for device in 0..simulation.records.len() {
        held::check_states(simulation, device)?;
    }
    convergence::check_devices(simulation)?;
    expectations::check_synced_state(simulation)?;
    membership_gaps::count_gaps(simulation);
    refusal::check_outboxes(simulation)
}
