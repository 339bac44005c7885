//! What the user is told about a group's queued drafts and changes.

use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_group::SyncProgress;
use hoska_wire::Topic;

use super::permit::{Timing, describe_hold};
use crate::transaction::Transaction;

/// Returns what keeps the outbox queued. While no relay has synced a group that holds its drafts, that
/// setting is the cause: no timeout may ever run, but an export would otherwise seal them.
pub(crate) fn report_outbox_blocker(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<SealingBlocker>, Error> {
    let Some(blocker) = transaction.find_outbox_blocker(topic, Timing::AfterSync)? else {
        return Ok(None);
    };
    if (blocker.kind, blocker.is_held) != (BlockerKind::Unsynced, false)
        || transaction.memory.get_sync_progress(topic) != SyncProgress::FilesOnly
    {
        return Ok(Some(blocker));
    }
    let group = transaction.groups.get_joined_group(topic)?;
    Ok(Some(if transaction.holds_drafts(&group)? {
        describe_hold(&group, blocker)
    } else {
        blocker
    }))
}
