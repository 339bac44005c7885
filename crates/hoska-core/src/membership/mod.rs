//! Adding and removing members, and deciding what stands after an exclusion.

pub(crate) mod administration;
mod admission;
pub(crate) mod batches;
pub(crate) mod changes;
pub(crate) mod checked_grants;
mod decisions;
pub(crate) mod exclusion_reviews;
pub(crate) mod gaps;
pub(crate) mod invitees;
pub(crate) mod leaves;
pub(crate) mod offboarding;
pub(crate) mod queue;
pub(crate) mod removals;
pub(crate) mod repeated_invitations;
pub(crate) mod requests;
