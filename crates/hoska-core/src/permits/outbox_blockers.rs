//! What the user is told about a group's queued drafts and changes.

use hoska_base::Error;
use hoska_base::model::{BlockerKind, GroupId, SealingBlocker};
use hoska_group::{Role, SyncProgress};
use hoska_wire::Topic;

use crate::permits::admission::Admission;
use crate::permits::permit::{SealPermit, Subject, Timing, describe_hold};
use crate::permits::{blockers, holds, permit};
use crate::tasks::queued_changes::QueuedChange;
use crate::tasks::{lookups, open_batches, queued_changes, queued_removals, rounds};
use crate::transaction::Transaction;

/// A [`QueuedChange`] that nothing blocks.
pub enum ReadyChange {
    Grant(SealPermit, Admission, Role),
    Rename(SealPermit, String),
    Leave,
}

/// A leave needs no permit, because it gives nobody anything to read. A queued one waits only for a
/// view that shows whether an admin remains.
pub fn find_leave_blocker(
    transaction: &mut Transaction,
    topic: GroupId,
    timing: Timing,
) -> Result<Option<SealingBlocker>, Error> {
    let is_current = timing == Timing::Immediate
        || (rounds::has_current_round(transaction, topic)?
            && !queued_removals::has_queued_removals(transaction, topic)?);
    let unsynced = || SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new());
    Ok(blockers::describe_blocker(transaction, topic)?.or_else(|| (!is_current).then(unsynced)))
}

/// Returns what blocks the group's first queued change.
fn find_first_change_blocker(
    transaction: &mut Transaction,
    topic: Topic,
    timing: Timing,
) -> Result<Option<SealingBlocker>, Error> {
    let Some(mut entry) = queued_changes::find_first_change(transaction, topic)? else {
        return Ok(None);
    };
    match prepare_queued_change(transaction, topic, &mut entry.change, timing)? {
        Ok(change) => Ok(is_batched_addition(transaction, topic, &change, timing)?
            .then(|| SealingBlocker::new(BlockerKind::Unsynced, Vec::new(), Vec::new()))),
        Err(blocker) => Ok(Some(blocker)),
    }
}

pub fn prepare_queued_change(
    transaction: &mut Transaction,
    topic: Topic,
    change: &mut QueuedChange,
    timing: Timing,
) -> Result<Result<ReadyChange, SealingBlocker>, Error> {
    let is_readmission = matches!(change, QueuedChange::Readmission { .. });
    if let QueuedChange::Rename { name } = change {
        let verdict = permit::find_sealing_blocker(transaction, topic, Subject::Change, timing)?;
        return Ok(verdict.map(|permit| ReadyChange::Rename(permit, name.clone())));
    }
    let Some((contacts, role)) = change.edit_grant() else {
        return Ok(
            find_leave_blocker(transaction, topic, timing)?.map_or(Ok(ReadyChange::Leave), Err)
        );
    };
    let mut admission = Admission::from_contacts(contacts.clone());
    admission.is_readmission = is_readmission;
    let outdated_users = lookups::list_outdated_lookups(transaction, topic)?;
    for user in admission.list_users().into_iter().filter(|it| !outdated_users.contains(it)) {
        admission
            .lookups
            .extend(lookups::find_lookup_outcome(transaction, topic, user)?.map(|it| (user, it)));
    }
    let verdict =
        permit::find_sealing_blocker(transaction, topic, Subject::Grant(&admission), timing)?;

    Ok(verdict.map(|permit| ReadyChange::Grant(permit, admission, role)))
}

/// Returns true if `change` is an addition that waits for the open batch.
pub fn is_batched_addition(
    transaction: &Transaction,
    topic: Topic,
    change: &ReadyChange,
    timing: Timing,
) -> Result<bool, Error> {
    let is_addition = matches!(change, ReadyChange::Grant(_, admission, Role::Member) if !admission.is_readmission);
    Ok(is_addition
        && timing == Timing::AfterSync
        && open_batches::awaits_batch(transaction, topic)?)
}

/// Returns what keeps the outbox queued. While no relay has synced a group that holds its drafts, that
/// setting is the cause: no timeout may ever run, but an export would otherwise seal them.
pub fn report_outbox_blocker(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<SealingBlocker>, Error> {
    let Some(blocker) = find_outbox_blocker(transaction, topic, Timing::AfterSync)? else {
        return Ok(None);
    };
    if (blocker.kind, blocker.is_held) != (BlockerKind::Unsynced, false)
        || transaction.freshness.get_sync_progress(topic) != SyncProgress::FilesOnly
    {
        return Ok(Some(blocker));
    }
    let group = transaction.groups.get_joined_group(topic)?;
    Ok(Some(if holds::holds_drafts(transaction, &group)? {
        describe_hold(&group, blocker)
    } else {
        blocker
    }))
}

/// Returns what keeps the first entry of the outbox queued. Without one, it returns what would keep
/// a draft queued even with a connection.
pub fn find_outbox_blocker(
    transaction: &mut Transaction,
    topic: Topic,
    timing: Timing,
) -> Result<Option<SealingBlocker>, Error> {
    let draft_position = transaction.operations.find_first_draft_position(topic)?;
    let change_position = queued_changes::find_first_change_position(transaction, topic)?;
    if change_position.is_some_and(|it| it < draft_position.unwrap_or(i64::MAX)) {
        return find_first_change_blocker(transaction, topic, timing);
    }
    let blocker = permit::find_sealing_blocker(transaction, topic, Subject::Message, timing)?.err();
    Ok(blocker.filter(|blocker| draft_position.is_some() || !blocker.kind.is_transient()))
}
