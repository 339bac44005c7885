//! Decides which events of an excluded user or device stand, once this device has all that were
//! saved before the exclusion, and tells the users who are dropped. See `journal/open-exclusions.md`.

use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::BlockerKind;
use hoska_group::{DroppedUser, RevocationInbox, SyncProgress};
use hoska_wire::Topic;

use crate::logs::{delegation, known_logs};
use crate::membership::decisions;
use crate::permits::blockers;
use crate::standing::drop_notices;
use crate::tasks::reviews::{MAX_KEY_WAIT_COUNT, SECRET_WAIT_INTERVAL};
use crate::tasks::{lookups, reviews};
use crate::transaction::Transaction;

/// A synced device that has waited this long for a confirmed history makes a provisional cutoff.
const HISTORY_TIMEOUT: Duration = Duration::from_secs(10);

/// Decides what the group's sync progress allows. The review ends when nothing is left.
pub fn run_review(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let Some(attempt_count) = reviews::find_due_review(transaction, topic)? else { return Ok(()) };
    if !transaction.groups.is_live_in(topic)? {
        return reviews::end_review(transaction, topic);
    }
    let progress = transaction.freshness.get_sync_progress(topic);
    if progress == SyncProgress::Control && transaction.freshness.is_control_partial(topic) {
        transaction.work.start_history_wait(topic);
        return Ok(());
    }
    if progress > SyncProgress::FilesOnly {
        transaction.unverified_imports.release_imports(topic, transaction.changes)?;
    }
    // What has dropped this device can also hide messages, which a cutoff would mark.
    if blockers::find_blocker(transaction, topic)? == Some(BlockerKind::Dropped) {
        transaction.work.limit_work_delay(SECRET_WAIT_INTERVAL);
        return Ok(());
    }
    if progress > SyncProgress::FilesOnly
        && reviews::awaits_keys(transaction, topic, attempt_count)?
    {
        return reviews::postpone_review(transaction, topic);
    }
    if progress > SyncProgress::FilesOnly
        && (look_up_dropped_users(transaction, topic)? || awaits_merging_key(transaction, topic)?)
    {
        return Ok(());
    }
    // A held reply is no last seen message until its parent is fetched, so a cutoff would mark it.
    let has_held_events = progress == SyncProgress::Messages
        && attempt_count < MAX_KEY_WAIT_COUNT
        && transaction.gate.list_held_counts()?.get(&topic).is_some_and(|&count| count > 0);
    if has_held_events {
        reviews::postpone_review(transaction, topic)?;
    }
    let progress = if has_held_events { SyncProgress::Control } else { progress };
    match decisions::decide_exclusions(transaction, topic, progress) {
        Err(error) if error.is_refused_by_rules() => {
            return reviews::end_review(transaction, topic);
        }
        result => result?,
    }
    if !transaction.groups.is_live_in(topic)? {
        return reviews::end_review(transaction, topic);
    }
    let group = transaction.groups.get_joined_group(topic)?;
    // On relays, other members tell a dropped user only when it asks for a key.
    let is_sender =
        progress == SyncProgress::FilesOnly || group.is_admin(transaction.profile.get_user_id()?);
    drop_notices::notify_dropped_users(transaction, &group, is_sender)?;
    let log = transaction.profile.get_signer()?.contact.log.clone();
    known_logs::notify_excluded_siblings(
        transaction,
        &log,
        &group.list_linked_devices(log.user_id()),
    )?;
    if group
        .list_decisions(transaction.profile.get_user_id()?, SyncProgress::Messages, &[])
        .is_empty()
    {
        return reviews::end_review(transaction, topic);
    }
    transaction.work.start_history_wait(topic);
    // A blocked device authors no final cutoff, however much it has.
    let is_blocked = blockers::find_blocker(transaction, topic)? == Some(BlockerKind::UnopenedKey);
    let progress = transaction.freshness.get_sync_progress(topic);
    if progress == SyncProgress::Control || (progress == SyncProgress::Messages && is_blocked) {
        limit_history_wait(transaction, topic)?;
    }
    Ok(())
}

/// No replica is complete while two relays are down or full, and the target could post
/// meanwhile.
fn limit_history_wait(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let now = transaction.freshness.clock().get_time();
    let deadline = transaction.work.ensure_history_deadline(topic, now + HISTORY_TIMEOUT);
    if now < deadline {
        transaction.work.limit_work_delay(deadline - now);
        return Ok(());
    }
    match decisions::cut_off_without_history(transaction, topic) {
        Err(error) if error.is_refused_by_rules() => Ok(()),
        result => result,
    }
}

/// Gives each exclusion of this device a provisional cutoff, which the events that follow in a
/// file are then outside of.
pub fn cut_off_before_import(transaction: &mut Transaction) -> Result<(), Error> {
    for topic in reviews::list_local_reviews(transaction)? {
        if transaction.groups.is_live_in(topic)?
            && !delegation::delegate_log_delivery(transaction, topic)?
        {
            match decisions::decide_exclusions(transaction, topic, SyncProgress::FilesOnly) {
                Err(error) if error.is_refused_by_rules() => {}
                result => result?,
            }
        }
    }
    Ok(())
}

/// Returns true if a ratification waits for lookups. It gives the users whom it readmits a key, and
/// the group can lack their revocations.
fn look_up_dropped_users(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let (group, mut is_waiting) = (transaction.groups.get_joined_group(topic)?, false);
    if group
        .list_decisions(transaction.profile.get_user_id()?, SyncProgress::Control, &[])
        .is_empty()
    {
        return Ok(false);
    }
    for DroppedUser { contact, .. } in group.list_dropped_users() {
        if lookups::find_lookup_outcome(transaction, topic, contact.log.user_id())?.is_none() {
            lookups::track_unsaved_grant(
                transaction,
                topic,
                &RevocationInbox::new(&contact.log),
                None,
            )?;
            is_waiting = true;
        }
    }
    Ok(is_waiting)
}

/// Returns true if the due cutoffs can be under the key of another device whose turn it is to merge.
/// A ratification does not wait, because drafts wait for it.
fn awaits_merging_key(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    if !transaction.merge_schedule.is_first_wait(topic) {
        return Ok(false);
    }
    let (group, user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    Ok(transaction.freshness.find_live_key(topic).is_some()
        && group.has_unmerged_changes()
        && group.list_decisions(user, SyncProgress::Control, &[]).is_empty()
        && !group.is_successor(user))
}
