//! What a group defers until it is synced: sealing its outbox, a due rotation and a review.

use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::BlockerKind;
use hoska_group::SyncProgress;
use hoska_wire::Topic;

use crate::authoring::{restored_drafts, rotation};
use crate::identity::{devices, recovery};
use crate::ingest::key_answers;
use crate::logs::sibling_inbox;
use crate::membership::{exclusion_reviews, queue, removals, repeated_invitations};
use crate::memory::change_batches::ChangeKind;
use crate::permits::permit::Timing;
use crate::permits::{blockers, holds, invitations, key_shares};
use crate::standing::{key_requests, unsynced_leaves, updates};
use crate::tasks::{
    lookups, open_batches, queued_changes, queued_removals, reviews, unconfirmed_grants,
};
use crate::transaction::Transaction;
use crate::work::wrap_repair;

/// How often deferred work checks whether the expired events of its group have returned.
const REFETCH_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// Seals a bounded batch of drafts and makes a due rotation, in one group that is synced.
pub fn run_group_work(transaction: &mut Transaction) -> Result<(), Error> {
    let topic = transaction.work.select_group(transaction.freshness);
    topic.map_or(Ok(()), |topic| lookups::repeat_grant_lookups(transaction, topic))?;
    match topic.filter(|&topic| transaction.freshness.is_synced(topic)) {
        Some(topic) if transaction.gate.is_refetching(topic)? => {
            transaction.work.remove_group(topic);
            transaction.work.limit_work_delay(REFETCH_POLL_INTERVAL);
            Ok(())
        }
        Some(topic) => run_group_work_step(transaction, topic, Timing::AfterSync),
        None => Ok(()),
    }
}

/// Does one bounded step of the work of a group, synced or not.
pub fn run_group_work_step(
    transaction: &mut Transaction,
    topic: Topic,
    timing: Timing,
) -> Result<(), Error> {
    if transaction.profile.is_recovery_inbox(topic) {
        transaction.work.remove_group(topic);
        return recovery::finish_recovery(transaction);
    }
    if topic == transaction.profile.get_inbox() {
        transaction.work.remove_group(topic);
        devices::publish_migrated_log(transaction)?;
        return removals::queue_removals_from_new_groups(transaction);
    }
    if transaction.profile.is_sibling_inbox(topic) {
        transaction.work.remove_group(topic);
        return sibling_inbox::run_sibling_inbox_work(transaction, topic);
    }
    updates::update_changed_groups(transaction)?;
    if transaction.freshness.is_synced(topic) {
        invitations::release_admissions(transaction, topic)?;
    }
    let has_relays = transaction.freshness.get_sync_progress(topic) > SyncProgress::FilesOnly;
    let is_batched = transaction.change_batches.has_changes(topic, ChangeKind::Removal);
    if timing == Timing::Immediate
        || !is_batched
        || !open_batches::awaits_batch(transaction, topic)?
    {
        removals::run_queued_removals(transaction, topic)?;
    }
    // An exclusion requests a round. Without that wait, its review would decide as for an export.
    if has_relays && transaction.freshness.get_sync_progress(topic) == SyncProgress::FilesOnly {
        return Ok(());
    }
    rotation::rotate_if_due(transaction, topic)?;
    exclusion_reviews::run_review(transaction, topic)?;
    key_shares::send_keyrings(transaction, topic)?;
    unsynced_leaves::share_head_keys(transaction, topic)?;
    recovery::record_migrated_group(transaction, topic)?;
    // A readmission can release events, which may include a removal.
    if transaction.gate.get_counts().pending > 0 {
        return Ok(());
    }

    holds::review_releases(transaction, topic)?;
    key_answers::share_requested_keys(transaction, topic)?;
    key_requests::answer_key_requests(transaction, topic)?;
    repeated_invitations::invite_unconfirmed_users(transaction, topic)?;
    rotation::invite_deferred_devices(transaction, topic)?;
    repeated_invitations::announce_unchecked_grants(transaction, topic)?;
    // An export merges only the branches that this device has, so it releases none.
    if transaction.freshness.is_synced(topic) || !transaction.groups.is_live_in(topic)? {
        invitations::release_invitations(transaction, topic)?;
    }
    restored_drafts::review_restored_drafts(transaction, topic)?;
    if blockers::find_blocker(transaction, topic)? == Some(BlockerKind::UnopenedKey)
        && key_requests::needs_blocking_keys(transaction, topic)?
    {
        key_requests::request_blocking_keys(transaction, topic)?;
    }
    let awaits_repair = wrap_repair::repair_bad_keys(transaction, topic, timing)?;
    let blocker = queue::seal_outbox(transaction, topic, timing)?;
    // Any other blocker may need the review to end.
    let is_turn_pending = blocker.as_ref().is_some_and(|it| {
        matches!(it.kind, BlockerKind::Unsynced | BlockerKind::IncompleteLookup) && !it.is_held
    });
    let keeps_work = match blocker {
        None => queued_changes::has_outbox_entries(transaction, topic)?,
        // An export's caller waits for reachable relays, and then repeats the step.
        Some(blocker) if timing == Timing::Immediate && blocker.to_warning().is_none() => {
            return Err(Error::NotSynced(topic));
        }
        Some(blocker) => key_shares::wait_for_exit(transaction, topic, &blocker)?,
    };
    if !keeps_work && !awaits_repair {
        transaction.work.remove_group(topic);
        if !is_turn_pending {
            reviews::resume_local_review(transaction, topic)?;
        }
    }
    Ok(())
}

/// Marks the groups that have an outbox, or need a rotation or review, as having work.
pub fn load_group_work(transaction: &mut Transaction) -> Result<(), Error> {
    *transaction.review_delays = Default::default();
    load_due_group_work(transaction)
}

/// Like [`load_group_work`], without the reviews whose delays are running.
pub fn load_due_group_work(transaction: &mut Transaction) -> Result<(), Error> {
    let mut topics = queued_changes::list_groups_with_changes(transaction)?;
    topics.extend(unsynced_leaves::list_groups_with_leaves(transaction)?);
    topics.extend(key_requests::list_groups_with_due_answers(transaction)?);
    topics.extend(transaction.deferred_events.list_queued_topics()?);
    topics.extend(transaction.deferred_events.list_keyring_topics()?);
    topics.extend(transaction.operations.list_restored_topics()?);
    topics.extend(transaction.wrap_audits.iter_bad_keys().map(|(topic, _)| topic));
    let live_topics = queued_removals::list_groups_with_removals(transaction)?;
    for row in transaction.groups.list_rows()? {
        if row.needs_rotation
            || row.needs_recovery_entry
            || topics.contains(&row.topic)
            || (row.is_live() && live_topics.contains(&row.topic))
            || transaction.operations.has_drafts(row.topic)?
        {
            transaction.work.add_group(row.topic);
        }
    }
    if queued_removals::has_queued_removals(transaction, transaction.profile.get_inbox())?
        || devices::has_unpublished_log(transaction)?
        || queued_removals::has_former_siblings(transaction)?
    {
        transaction.work.add_group(transaction.profile.get_inbox());
    }
    transaction.work.add_groups(unconfirmed_grants::list_groups_with_due_invitations(transaction)?);
    transaction.work.add_groups(holds::list_groups_with_releases(transaction)?);
    queued_changes::load_invitee_inboxes(transaction)?;
    reviews::load_reviews(transaction)
}
