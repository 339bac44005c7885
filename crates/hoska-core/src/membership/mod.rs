//! Adding and removing members, and deciding what stands after an exclusion.

pub(crate) mod administration;
pub(crate) mod admission;
pub(crate) mod batches;
pub(crate) mod binding;
pub(crate) mod changes;
pub(crate) mod decisions;
pub(crate) mod drop_notices;
pub(crate) mod gaps;
pub(crate) mod invitees;
pub(crate) mod late;
pub(crate) mod lookup_states;
pub(crate) mod own_additions;
pub(crate) mod queued_changes;
pub(crate) mod queued_removals;
pub(crate) mod removal_reports;
pub(crate) mod reverted_removals;
pub(crate) mod review_delays;
pub(crate) mod reviews;
pub(crate) mod unchecked_grants;
pub(crate) mod unconfirmed_grants;
pub(crate) mod unsaved_grants;
pub(crate) mod unsynced_leaves;
pub(crate) mod withheld_imports;
