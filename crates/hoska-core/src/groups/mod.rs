//! Each group's view and keys.

pub(crate) mod announcements;
pub(crate) mod blockers;
pub(crate) mod control_events;
pub(crate) mod former_groups;
pub(crate) mod key_requests;
pub(crate) mod keyring;
pub(crate) mod merge_schedule;
pub(crate) mod queries;
pub(crate) mod reactivation;
pub(crate) mod revocation_order;
pub(crate) mod revocations;
pub(crate) mod rotation;
pub(crate) mod standing;
pub(crate) mod state;
pub(crate) mod unopened_events;
pub(crate) mod unopened_keys;
