//! Lets the removals, or the additions, of a burst share one event and one key.
//! See `journal/membership-batches.md`.
//!
//! A key has a wrap for every device, so it can occupy the uplink for seconds. A change that is requested
//! meanwhile could not leave the device anyway. It stays queued until relays have answered the upload of the
//! device's last key, and is then sealed with the others. A draft or an export ends that wait.

use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::{GroupId, UserId};
use hoska_wire::Topic;

use crate::members;
use crate::membership::removals::can_remove_in_batch;
use crate::membership::{changes, removals};
use crate::memory::change_batches::ChangeKind;
use crate::tasks::{open_batches, queued_changes, queued_removals};
use crate::transaction::Transaction;

/// See [`crate::Engine::finish_batched_removal`].
pub fn finish_batched_removal(
    transaction: &mut Transaction,
    group_id: GroupId,
    user_id: UserId,
) -> Result<(), Error> {
    if queued_removals::is_removal_queued(transaction, group_id, user_id)? {
        removals::run_queued_removals(transaction, group_id)?;
    }
    match queued_removals::list_removing_groups(transaction, user_id)?.contains(&group_id)
        || !members::is_granted_in(transaction, group_id, user_id)?
    {
        true => Ok(()),
        false => changes::seal_removal(transaction, group_id, &[user_id]),
    }
}

/// Advances the deadlines by `elapsed`, and ends the batches that no longer wait. Removals need no
/// sync, so they are sealed at once.
pub fn poll_batches(transaction: &mut Transaction, elapsed: Duration) -> Result<(), Error> {
    for topic in transaction.change_batches.list_topics() {
        let is_open = open_batches::is_batch_open(transaction, topic)?;
        if transaction.change_batches.advance(topic, elapsed, is_open) {
            end_batch(transaction, topic)?;
        }
    }
    Ok(())
}

fn end_batch(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    transaction.work.add_group(topic);
    if transaction.change_batches.has_changes(topic, ChangeKind::Removal) {
        removals::run_queued_removals(transaction, topic)?;
    }
    let are_additions_due = !queued_changes::list_queued_grants(transaction, topic)?.is_empty();
    transaction.change_batches.replace(topic, are_additions_due);
    Ok(())
}

/// Queues the removal of `user` and returns true, if it can wait for an open batch.
pub fn join_removal_batch(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    if !open_batches::is_batch_open(transaction, topic)?
        || !transaction.groups.is_live_in(topic)?
        || !can_remove_in_batch(
            &*transaction.groups.get_joined_group(topic)?,
            transaction.profile.get_user_id()?,
            user,
        )
        || queued_removals::is_restored_removal(transaction, user)?
    {
        return Ok(false);
    }
    queued_changes::cancel_queued_grants(transaction, topic, user, false)?;
    queued_removals::queue_batched_removal(transaction, topic, user)?;
    transaction.change_batches.join(topic, ChangeKind::Removal);
    Ok(true)
}
