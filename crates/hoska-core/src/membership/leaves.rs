//! Seals or queues a leave.

use hoska_base::Error;
use hoska_base::model::GroupId;
use hoska_group::{AuthorError, RecoveryKey};

use crate::authoring::{restored_drafts, rotation};
use crate::membership::{changes, queue, removals};
use crate::permits::permit::{Subject, Timing, allows_queuing};
use crate::permits::{outbox_blockers, permit};
use crate::tasks::queued_changes;
use crate::tasks::queued_changes::QueuedChange;
use crate::transaction::Transaction;

pub fn request_leave(
    transaction: &mut Transaction,
    topic: GroupId,
    recovery_key: Option<&RecoveryKey>,
) -> Result<(), Error> {
    removals::seal_batched_removals(transaction, topic)?;
    // Drafts behind any other blocker may never be sealed.
    let verdict =
        permit::find_sealing_blocker(transaction, topic, Subject::Change, Timing::AfterSync)?;
    let can_queue = verdict.err().is_none_or(|blocker| allows_queuing(&blocker));
    if can_queue {
        restored_drafts::check_no_restored_drafts(transaction, topic)?;
    }
    queued_changes::cancel_queued_leaves(transaction, topic)?;
    // On a stale view, the last two admins could both leave. The recovery key cannot be stored.
    let needs_sync = recovery_key.is_none()
        && transaction.groups.is_live_in(topic)?
        && (transaction
            .groups
            .get_joined_group(topic)?
            .needs_successor(transaction.profile.get_user_id()?)
            || rotation::needs_own_key_to_leave(transaction, topic)?)
        && outbox_blockers::find_leave_blocker(transaction, topic, Timing::AfterSync)?.is_some();
    if !(queue::seal_ready_entries(transaction, topic)? || needs_sync) || !can_queue {
        return changes::leave(transaction, topic, recovery_key);
    }
    if recovery_key.is_some() {
        return Err(Error::NotPermitted(
            "the group has queued messages, and a leave with the recovery key cannot wait for \
             them; connect or export first"
                .into(),
        ));
    }
    check_queued_successor(transaction, topic)?;
    queue::queue_change(transaction, topic, &QueuedChange::Leave)
}

/// Fails if the group would have members but no admin after the queued grants and this user's leave.
fn check_queued_successor(transaction: &mut Transaction, topic: GroupId) -> Result<(), Error> {
    let (group, own_user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    let mut grants = queued_changes::list_queued_grants(transaction, topic)?;
    grants.retain(|(contact, _)| contact.log.user_id() != own_user);
    if grants.iter().any(|(_, role)| *role == hoska_group::Role::Admin) {
        return Ok(());
    }
    if group.get_current_view().members.len() == 1 && !grants.is_empty() {
        return Err(AuthorError::LastAdmin.into());
    }
    Ok(group.check_successor(own_user)?)
}
