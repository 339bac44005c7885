//! From a call to signed events that are applied locally and queued in the outbox.

pub(crate) mod blocker_reports;
pub(crate) mod control;
pub(crate) mod counts;
pub(crate) mod draft_identity;
pub(crate) mod evidence;
pub(crate) mod group_work;
pub(crate) mod holds;
pub(crate) mod invitations;
pub(crate) mod permit;
pub(crate) mod restored_drafts;
pub(crate) mod sealer;
pub(crate) mod sends;
pub(crate) mod sync_check;
pub(crate) mod uploads;
