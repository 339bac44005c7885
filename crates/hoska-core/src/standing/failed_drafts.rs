//! Fails the outbox of a group that this device cannot send to, and queues it again.

use hoska_base::Error;
use hoska_base::model::Membership;
use hoska_group::Group;
use hoska_wire::Topic;

use crate::members;
use crate::permits::blockers;
use crate::tasks::{queued_changes, queued_removals};
use crate::transaction::Transaction;

/// Queues the drafts again that a removal has failed, once it is void or its report has ended.
/// Call it before a change of the membership fails any draft.
pub(super) fn review_failed_drafts(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    let (topic, membership) = (group.id(), blockers::get_membership(transaction, group.id())?);
    // Only a plain grant shows that the removal has stood. A readmission has a restoration too.
    let grant_count = group.count_plain_grants(transaction.profile.get_user_id()?) as u32;
    if membership == Membership::Removed {
        transaction.operations.mark_drafts_revivable(topic, grant_count)?;
    } else if matches!(membership, Membership::Member | Membership::Dropped) {
        transaction.operations.requeue_revivable_drafts(topic, grant_count)?;
    }
    Ok(())
}

/// Fails the group's drafts, which keep their text, and its queued changes.
pub fn fail_drafts(transaction: &mut Transaction, topic: Topic, cause: &str) -> Result<(), Error> {
    transaction.operations.fail_drafts(topic, cause)?;
    transaction.operations.fail_restored_drafts(topic, cause)?;
    if blockers::get_membership(transaction, topic)? == Membership::Removed {
        queued_changes::cancel_queued_leaves(transaction, topic)?;
        // With an invitation, the events that admit this device are still to come.
        if !transaction.invitations.has_invitation(topic)? {
            queued_removals::cancel_queued_removals(transaction, topic)?;
        }
    }
    // A member can leave a closed group, and a direct conversation that the other user has left.

    let can_leave = transaction.groups.is_live_in(topic)?
        && (transaction.groups.is_closed(topic)?
            || members::find_missing_peer_refusal(transaction, topic)?.is_some());
    queued_changes::fail_group_changes(transaction, topic, cause, can_leave)?;
    queued_changes::update_invitee_inboxes(transaction, topic)
}
