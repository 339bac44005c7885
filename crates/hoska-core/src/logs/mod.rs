//! The users' device logs, and the notices that take the own log to siblings and groups.

pub(crate) mod delegation;
pub(crate) mod known_logs;
pub(crate) mod labels;
pub(crate) mod own_log;
pub(crate) mod recovery_inbox;
pub(crate) mod sibling_inbox;
pub(crate) mod unchecked_exclusions;
