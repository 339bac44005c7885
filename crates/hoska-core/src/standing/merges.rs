//! Schedules the key that opens concurrent branches to each other's devices.

use std::time::Duration;

use hoska_base::Error;
use hoska_group::{Group, MergeDuty};
use hoska_wire::Topic;

use crate::tasks::{reviews, rounds};
use crate::transaction::Transaction;

/// Schedules the key that opens concurrent branches to each other's devices. Returns true if it is due.
pub(super) fn schedule_merge(transaction: &mut Transaction, group: &Group) -> Result<bool, Error> {
    let (topic, duty) = (group.id(), find_merge_duty(transaction, group)?);
    let was_waiting = transaction.merge_schedule.is_first_wait(topic);
    let is_due = transaction.merge_schedule.update(topic, duty.as_ref());
    let has_wait_ended = was_waiting && !transaction.merge_schedule.is_first_wait(topic);
    if is_due || (has_wait_ended && reviews::has_review(transaction, topic)?) {
        transaction.work.add_group(topic);
    }
    duty.map_or(Ok(()), |_| transaction.groups.require_rotation(topic))?;
    Ok(is_due)
}

pub fn find_merge_duty(
    transaction: &Transaction,
    group: &Group,
) -> Result<Option<MergeDuty>, Error> {
    let has_live_key = transaction.freshness.find_live_key(group.id()).is_some();
    Ok(group.find_merge_duty(transaction.profile.get_signer()?.as_local(), has_live_key))
}

/// Advances the merge timers by `elapsed`. A live connection can lag, so a device whose turn has come
/// first compares with relays, which fetches the merging key of an earlier turn.
pub fn poll_merges(transaction: &mut Transaction, elapsed: Duration) -> Result<(), Error> {
    for topic in transaction.merge_schedule.advance(elapsed) {
        if let Some(group) = transaction.groups.find_group(topic)?
            && transaction.groups.is_live_in(topic)?
        {
            if schedule_merge(transaction, &group)? {
                rounds::request_fresh_sync(transaction, topic);
            } else if reviews::has_review(transaction, topic)? {
                transaction.work.add_group(topic);
            }
        }
    }
    Ok(())
}

/// Makes a merge of `topic` due now, because a file reaches devices that no other member's key does.
pub fn expedite_merge(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if transaction.groups.is_live_in(topic)? {
        let group = transaction.groups.get_joined_group(topic)?;
        schedule_merge(transaction, &group)?;
        transaction.merge_schedule.end_timer(topic);
    }
    Ok(())
}
