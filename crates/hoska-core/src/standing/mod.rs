//! What follows from a change of a group or of the own log. It sends notices and queues tasks, but
//! authors no control event.

pub(crate) mod drop_notices;
pub(crate) mod failed_drafts;
pub(crate) mod key_requests;
pub(crate) mod merges;
pub(crate) mod own_additions;
pub(crate) mod reactivation;
pub(crate) mod reopened_events;
mod review_schedule;
pub(crate) mod unsynced_leaves;
pub(crate) mod updates;
