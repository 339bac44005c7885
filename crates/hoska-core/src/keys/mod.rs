//! When this device makes, requests or waits for a key.

pub(crate) mod announcements;
pub(crate) mod blockers;
pub(crate) mod key_requests;
pub(crate) mod reactivation;
pub(crate) mod rotation;
pub(crate) mod unopened_keys;
pub(crate) mod wrap_repair;
