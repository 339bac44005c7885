//! Schedules the review of another device's exclusion.

use std::time::Duration;

use hoska_base::Error;
use hoska_group::{Group, SyncProgress, UserId};
use rand::RngExt;

use crate::standing::drop_notices;
use crate::tasks::reviews;
use crate::transaction::Transaction;

/// The device that has made an exclusion gets this long to decide before another one does.
const REVIEW_DELAY: Duration = Duration::from_secs(3);
/// Other devices wait longer, by a random part of this much per admin, so that few decide at once.
const REVIEW_JITTER_PER_ADMIN: Duration = Duration::from_millis(500);

/// Returns true if a synced device of `user` has anything to author in a review of `group`.
fn has_pending_decision(group: &Group, user: UserId) -> bool {
    !group.list_decisions(user, SyncProgress::Messages, &[]).is_empty()
        || group.is_successor(user)
        || group.has_exclusions_to_repeat(user)
}

/// Schedules a review if `group`, which has changed, needs one from this device.
pub(super) fn schedule_review(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let (topic, user) = (group.id(), transaction.profile.get_user_id()?);
    if reviews::has_review(transaction, topic)? {
        // Drafts wait for a ratification.
        if transaction.review_delays.is_running(topic)
            && group.list_decisions(user, SyncProgress::Control, &[]).is_empty()
            && !group.is_successor(user)
            && drop_notices::list_unnotified(transaction, group)?.is_empty()
        {
            transaction.review_delays.postpone(topic, group.count_changes());
        }
        return Ok(());
    }
    if !has_pending_decision(group, user)
        && drop_notices::list_unnotified(transaction, group)?.is_empty()
    {
        return Ok(());
    }
    reviews::insert_remote_review(transaction, topic)?;
    let members = group.get_current_view().members.iter();
    let admin_count = members.filter(|member| group.is_admin(member.user)).count() as u32;
    let jitter =
        (REVIEW_JITTER_PER_ADMIN * admin_count).mul_f32(transaction.environment.rng.random());
    transaction.review_delays.start(topic, REVIEW_DELAY + jitter, group.count_changes());
    Ok(())
}
