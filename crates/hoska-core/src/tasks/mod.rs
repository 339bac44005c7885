//! The stored work that a higher layer does later, and the evidence that it waits for. A task is
//! queued, changed or failed here, but never sealed.

pub(crate) mod binding;
pub(crate) mod change_reports;
pub(crate) mod enrollment;
pub(crate) mod lookup_states;
pub(crate) mod lookups;
pub(crate) mod offboardings;
pub(crate) mod open_batches;
pub(crate) mod queued_changes;
pub(crate) mod queued_removals;
pub(crate) mod reviews;
pub(crate) mod rounds;
pub(crate) mod unconfirmed_grants;
pub(crate) mod withheld_imports;
