//! The membership rules: which grants and devices are live in a given causal past.
//!
//! A *change* is a control event that can alter membership: a create or membership event, or a key
//! event that carries user logs. Plain rotations are not changes, so they cost nothing here.

mod change_log;
mod conflicts;
mod coverage;
mod cutoff;
mod decision;
mod dropped;
mod evaluation;
mod gaps;
mod handover;
mod invitees;
mod objection;
mod permission;
mod recording;
mod sealing;
mod succession;
mod summary;
mod view;

pub(crate) use crate::membership::change_log::ChangeLog;
pub use cutoff::Cutoff;
pub(crate) use decision::RatificationPlan;
pub use decision::{Decision, SyncProgress};
pub use dropped::DroppedUser;
pub(crate) use evaluation::Evaluation;
pub(crate) use gaps::GapStart;
pub(crate) use invitees::{InviteeHint, to_invitee_hint};
pub(crate) use sealing::CreatorRemoval;
pub use summary::{ChangeSummary, SummaryKind};
pub use view::{KeyView, Member, RosterEntry, View};
