//! From a call to signed events that are applied locally and queued for upload.

mod administration;
mod admission;
mod control;
mod decisions;
mod devices;
mod drafts;
mod drop_notices;
mod group_work;
mod invitations;
mod key_requests;
mod membership;
mod own_additions;
mod queued_changes;
mod queued_removals;
mod resets;
mod restored_drafts;
mod reviews;
mod rotation;
mod sealing;
mod sync_check;
mod unchecked_grants;
mod unconfirmed_grants;
mod unsaved_grants;
mod unsynced_leaves;
mod uploads;

pub use admission::Admission;
pub use drafts::{Draft, check_file, check_message, derive_file_id};
pub use key_requests::BROADCAST_ATTEMPT_COUNT;
