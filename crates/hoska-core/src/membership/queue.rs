//! Seals a group's queued changes and drafts in the order of their calls.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_group::{MAX_MEMBERS, Role};
use hoska_store::decode;
use hoska_wire::{Topic, codec};

use crate::authoring::sealer::Sealer;
use crate::authoring::{restored_drafts, sealer};
use crate::history::corrections;
use crate::membership::removals::MAX_BATCH_USER_COUNT;
use crate::membership::{changes, removals, repeated_invitations};
use crate::memory::change_batches::ChangeKind;
use crate::permits::admission::Admission;
use crate::permits::outbox_blockers::ReadyChange;
use crate::permits::permit::{SealPermit, Subject, Timing};
use crate::permits::{blockers, outbox_blockers, permit};
use crate::standing::failed_drafts;
use crate::tasks::queued_changes::{QueueEntry, QueuedChange};
use crate::tasks::{lookups, queued_changes};
use crate::transaction::Transaction;

/// A batch takes no further grant once its contacts have this many bytes.
const MAX_BATCH_LENGTH: usize = 64 << 10;
const RENAMED_MEANWHILE: &str =
    "the group was renamed while this rename was queued; repeat it if it is still intended";

/// The drafts that one transaction of pending work seals.
const MAX_SEALED_COUNT: usize = 2048;
const MAX_SEALED_BYTES: usize = 4 << 20;
/// A batch of this size fits into the reserve of a full disk, and frees the pages for the next.
const MAX_RESERVED_BYTES: usize = 64 << 10;

/// Seals the group's outbox if the group is synced, and returns whether anything remains.
pub(super) fn seal_ready_entries(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<bool, Error> {
    while queued_changes::has_outbox_entries(transaction, topic)?
        && seal_outbox(transaction, topic, Timing::AfterSync)?.is_none()
    {}
    queued_changes::has_outbox_entries(transaction, topic)
}

pub(super) fn queue_change(
    transaction: &mut Transaction,
    topic: Topic,
    change: &QueuedChange,
) -> Result<(), Error> {
    transaction.work.add_group(topic);
    lookups::prepare_outbox_entry(transaction, topic)?;
    queued_changes::insert_change(transaction, topic, change, None)?;
    queued_changes::update_invitee_inboxes(transaction, topic)
}

/// Seals or fails the group's first queued change, or returns what blocks it. A grant takes along the
/// following ones that precede the draft at `draft_position`.
fn seal_first_change(
    transaction: &mut Transaction,
    topic: Topic,
    draft_position: i64,
    timing: Timing,
) -> Result<Option<SealingBlocker>, Error> {
    // The next change may follow further drafts.
    if queued_changes::fail_excluded_grants(transaction, topic)? {
        return Ok(None);
    }
    let Some(entry) = queued_changes::find_first_change(transaction, topic)? else {
        return Ok(None);
    };
    let QueueEntry { position, mut change, heads, .. } = entry;
    let (group, own_user) =
        (transaction.groups.get_joined_group(topic)?, transaction.profile.get_user_id()?);
    let was_excluded = group.has_exclusion_outside(own_user, Role::Member, &heads);
    let new_name = group.has_rename_outside(None, &heads).then(|| group.get_name().to_owned());
    drop(group);
    let mut positions = vec![position];
    let result =
        match outbox_blockers::prepare_queued_change(transaction, topic, &mut change, timing)? {
            Err(blocker) => return Ok(Some(blocker)),
            Ok(change)
                if outbox_blockers::is_batched_addition(transaction, topic, &change, timing)? =>
            {
                transaction.change_batches.join(topic, ChangeKind::Addition);
                return Ok(Some(SealingBlocker::new(
                    BlockerKind::Unsynced,
                    Vec::new(),
                    Vec::new(),
                )));
            }
            Ok(ReadyChange::Grant(permit, mut admission, role)) => {
                positions.extend(extend_grant(
                    transaction,
                    topic,
                    &mut admission,
                    role,
                    draft_position,
                    timing,
                )?);
                changes::grant(transaction, &permit, &admission, role)
            }
            Ok(ReadyChange::Rename(_, name)) if new_name.is_some_and(|it| it != name) => {
                return queued_changes::fail_change(transaction, position, RENAMED_MEANWHILE)
                    .map(|()| None);
            }
            Ok(ReadyChange::Rename(permit, name)) => {
                changes::rename_group(transaction, &permit, &name)
            }
            // The user has left since the call, and has been granted again.
            Ok(ReadyChange::Leave) if was_excluded => Ok(()),
            Ok(ReadyChange::Leave) => changes::leave(transaction, topic, None),
        };
    match result {
        Err(error) if error.is_refused_by_rules() => {
            queued_changes::fail_change(transaction, position, &error.to_string())?
        }
        Err(error) => return Err(error),
        Ok(()) => positions
            .into_iter()
            .try_for_each(|it| queued_changes::delete_queued_change(transaction, it))?,
    }
    Ok(None)
}

/// Adds to `admission`, which is the first queued change, the ready grants that follow it directly.
/// Returns their positions. It takes only users who are new to the group, so a refusal of the event
/// has no cause among them.
fn extend_grant(
    transaction: &mut Transaction,
    topic: Topic,
    admission: &mut Admission,
    role: Role,
    draft_position: i64,
    timing: Timing,
) -> Result<Vec<i64>, Error> {
    let (group, mut positions) = (transaction.groups.get_joined_group(topic)?, Vec::new());
    let known_users = BTreeSet::from_iter(group.iter_granted_users());
    let are_new = |it: &Admission| it.list_users().iter().all(|user| !known_users.contains(user));
    let room = MAX_MEMBERS.saturating_sub(group.get_current_view().members.len());
    if role != Role::Member || !are_new(admission) {
        return Ok(positions);
    }
    let entries = queued_changes::list_queued_changes(transaction, topic)?
        .into_iter()
        .filter(|it| it.error.is_none());
    let mut length = 0;
    for mut entry in entries.skip(1).take_while(|it| it.after_operation < draft_position) {
        length += codec::encode(&entry.change).len();
        let Ok(ReadyChange::Grant(_, next, Role::Member)) =
            outbox_blockers::prepare_queued_change(transaction, topic, &mut entry.change, timing)?
        else {
            break;
        };
        let user_count = admission.list_users().len() + next.list_users().len();
        if !are_new(&next)
            || user_count > room.min(MAX_BATCH_USER_COUNT)
            || length > MAX_BATCH_LENGTH
        {
            break;
        }
        admission.append(next);
        positions.push(entry.position);
    }
    Ok(positions)
}

/// Seals a bounded batch of drafts and queued changes, in the order of their calls. Returns what
/// blocks the first of them.
pub fn seal_outbox(
    transaction: &mut Transaction,
    topic: Topic,
    timing: Timing,
) -> Result<Option<SealingBlocker>, Error> {
    let mut sealer = None;
    let change_position = queued_changes::find_first_change_position(transaction, topic)?;
    let max_bytes = if transaction.is_space_short { MAX_RESERVED_BYTES } else { MAX_SEALED_BYTES };
    let mut byte_count = 0;
    for _ in 0..MAX_SEALED_COUNT {
        let next = transaction.operations.find_first_draft(topic)?;
        let next_position = next.as_ref().map_or(i64::MAX, |(position, ..)| *position);
        if change_position.is_some_and(|position| position < next_position) {
            let blocker = seal_first_change(transaction, topic, next_position, timing)?;
            if blocker.is_none() {
                repeated_invitations::announce_unchecked_grants(transaction, topic)?;
                queued_changes::update_invitee_inboxes(transaction, topic)?;
            }
            return Ok(blocker);
        }
        let Some((position, id, draft)) = next.filter(|_| byte_count < max_bytes) else {
            break;
        };
        let sealer = match &mut sealer {
            Some(sealer) => sealer,
            None => {
                match permit::find_sealing_blocker(transaction, topic, Subject::Message, timing)? {
                    Ok(permit) => sealer.insert(Sealer::new(permit)),
                    Err(blocker) => return Ok(Some(blocker)),
                }
            }
        };
        byte_count += draft.len();
        let draft = decode(&draft)?;
        if restored_drafts::adopt_sent_draft(transaction, topic, position, id, &draft)? {
            continue;
        }
        if let Some(refusal) =
            corrections::find_refusal(transaction, topic, draft.correction.as_ref())?
        {
            transaction.operations.fail_permanently(id, refusal)?;
            continue;
        }
        match sealer::seal_operation(transaction, sealer, position, Some(id), draft) {
            Err(error) if error.is_refused_by_rules() => {
                return failed_drafts::fail_drafts(transaction, topic, &error.to_string())
                    .map(|()| None);
            }
            result => result?,
        }
    }
    Ok(None)
}

/// Like [`crate::permits::permit::find_sealing_blocker`], for a call that cannot be queued.
pub fn require_permit(
    transaction: &mut Transaction,
    topic: Topic,
    subject: Subject,
) -> Result<SealPermit, Error> {
    removals::seal_batched_removals(transaction, topic)?;
    permit::find_sealing_blocker(transaction, topic, subject, Timing::Immediate)?
        .or_else(|blocker| Err(blockers::convert_blocker(transaction, topic, blocker)?))
}
