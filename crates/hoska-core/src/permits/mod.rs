//! Whether this device may seal, share a secret or invite, and what blocks it. It authors no
//! control event and no message.

pub(crate) mod admission;
pub(crate) mod announcements;
pub(crate) mod blockers;
pub(crate) mod holds;
pub(crate) mod invitations;
pub(crate) mod key_shares;
pub(crate) mod outbox_blockers;
pub(crate) mod permit;
pub(crate) mod removal_reports;
pub(crate) mod reverted_removals;
pub(crate) mod unopened_keys;
