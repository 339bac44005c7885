//! From a call to signed events that are applied locally and queued for upload.

pub(crate) mod blocker_reports;
pub(crate) mod control;
pub(crate) mod counts;
pub(crate) mod draft_identity;
pub(crate) mod drafts;
pub(crate) mod evidence;
pub(crate) mod group_work;
pub(crate) mod holds;
pub(crate) mod invitations;
pub(crate) mod operation_states;
pub(crate) mod operations;
pub(crate) mod permit;
pub(crate) mod restored_drafts;
pub(crate) mod saving;
pub(crate) mod sealing;
pub(crate) mod sync_check;
pub(crate) mod uploads;
