//! Events that this device cannot apply, and without which it must not seal.
//!
//! Only the word of a live device counts, so removing a member that lies ends the block.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_base::model::{BlockerKind, Membership, SealingBlocker};
use hoska_group::{
    Author, ControlKey, DeviceId, DeviceKeys, SyncProgress, UserId, authenticate_unsupported,
};
use hoska_wire::{Envelope, EventId, Topic};

use crate::permits::{announcements, removal_reports, unopened_keys};
use crate::transaction::Transaction;

/// Anyone can send notices, so only the newest from devices that are not known as live are kept.
const MAX_UNVERIFIED_BLOCKERS: usize = 4096;
/// The stored values of `send_blockers.kind`.
const DROPPED: u8 = 0;
const UNSUPPORTED: u8 = 1;

/// A blocker, with the member whose event or notice is its source, and that device if it is known.
pub type SourcedBlocker = (BlockerKind, UserId, Option<DeviceId>);

/// Returns why this device lacks a part of the group although nobody has removed it. Sealing
/// needs more; see [`crate::permits::permit::find_sealing_blocker`].
pub fn find_blocker(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<BlockerKind>, Error> {
    if !transaction.groups.is_live_in(topic)?
        && let (Some(group), Some(own)) =
            (transaction.groups.find_group(topic)?, transaction.profile.get_author())
        && !transaction.profile.is_revoked()
        && group.find_dropped_user(own.user).is_some()
    {
        return Ok(Some(BlockerKind::Dropped));
    }
    match list_blockers(transaction, topic)?.first() {
        Some(&(blocker, ..)) => Ok(Some(blocker)),
        None => Ok(transaction.groups.is_pending_in(topic)?.then_some(BlockerKind::Pending)),
    }
}

/// Like [`find_blocker`], with the users and devices that cause it.
pub fn describe_blocker(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<SealingBlocker>, Error> {
    let Some(kind) = find_blocker(transaction, topic)? else { return Ok(None) };
    let mut sources = list_blockers(transaction, topic)?;
    sources.retain(|(other, ..)| *other == kind);
    let users = sources.iter().map(|(_, user, _)| *user).collect();
    let devices = sources.iter().filter_map(|(.., device)| *device).collect();
    Ok(Some(SealingBlocker::new(kind, users, devices)))
}

/// Lists the blockers that count.
pub fn list_blockers(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<SourcedBlocker>, Error> {
    let reported = removal_reports::find_reported_membership(transaction, topic)?
        .map(|(_, user)| (BlockerKind::Dropped, user, None));
    let mut blockers = Vec::from_iter(reported);
    blockers.extend(list_stored_blockers(transaction, topic)?);
    let events = unopened_keys::list_blocking_events(transaction, topic)?.into_iter();
    let signers = BTreeSet::from_iter(events.filter(|it| it.is_cause).map(|it| it.signer));
    if !signers.is_empty() && transaction.groups.is_live_in(topic)? {
        let describe = |it: Author| (BlockerKind::UnopenedKey, it.user, Some(it.device));
        blockers.extend(signers.into_iter().map(describe));
    }
    Ok(blockers)
}

fn list_stored_blockers(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<SourcedBlocker>, Error> {
    let query = "SELECT device, kind, id FROM send_blockers WHERE topic = ? ORDER BY kind";
    let rows: Vec<([u8; 32], u8, [u8; 32])> =
        transaction.gate.query_all(query, [topic.0], |row| row.try_into())?;
    let group = if rows.is_empty() { None } else { transaction.groups.find_group(topic)? };
    // A device that knows its own exclusion needs no other reason.
    let own = transaction.profile.get_author().filter(|_| !transaction.profile.is_revoked());
    let group = group.filter(|group| {
        own.is_some_and(|own| group.get_current_view().find_member(own.user).is_some())
    });
    let Some(group) = group else { return Ok(Vec::new()) };
    let roster = group.get_current_view().iter_roster();
    let mut users = BTreeMap::from_iter(roster.map(|it| (it.author.device, it.author.user)));
    // If a member's devices have revoked each other, none is less credible than another.
    for member in group.get_current_view().members.iter() {
        if member.log.iter_live_devices().next().is_none() {
            users.extend(member.log.iter_revoked_devices().map(|id| (id, member.user)));
        }
    }
    users.retain(|&device, &mut user| {
        !transaction.profile.is_excluded_sibling(Author { user, device })
    });
    let blockers = rows.into_iter().filter_map(|(device, kind, id)| {
        let blocker =
            if kind == DROPPED { BlockerKind::Dropped } else { BlockerKind::UpgradeRequired };
        let user = users.get(&DeviceId(device)).filter(|_| !group.contains(EventId(id)))?;
        Some((blocker, *user, Some(DeviceId(device))))
    });
    Ok(blockers.collect())
}

/// Fails for the result of [`find_blocker`]. It is for events that need no permit.
pub fn check_not_blocked(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    match describe_blocker(transaction, topic)? {
        Some(blocker) => Err(convert_blocker(transaction, topic, blocker)?),
        None => Ok(()),
    }
}

/// Handles a [`hoska_group::Notice::Dropped`], which can arrive before the events of its group.
pub fn record_drop(
    transaction: &mut Transaction,
    topic: Topic,
    cause: EventId,
    sender: DeviceKeys,
) -> Result<(), Error> {
    let group = transaction.groups.find_group(topic)?;
    // In the inboxes of earlier builds, the create event withdraws the sender's notice.
    if cause.0 == topic.0 {
        let delete = "DELETE FROM send_blockers WHERE topic = ? AND device = ? AND kind = ?";
        let row = (topic.0, sender.derive_id().0, DROPPED);
        if transaction.gate.execute(delete, row)? > 0 {
            transaction.changed_groups.insert(topic);
        }
        return Ok(());
    }
    let query = "SELECT 1 FROM withdrawn_drops WHERE topic = ? AND device = ? AND cause = ?";
    if group.as_ref().is_some_and(|group| group.contains(cause))
        || transaction.gate.has_row(query, (topic.0, sender.derive_id().0, cause.0))?
    {
        return Ok(());
    }
    if transaction.profile.is_revoked() {
        transaction.changed_groups.insert(topic);
    }
    let is_live = group.is_some_and(|group| {
        group.get_current_view().iter_roster().any(|entry| entry.keys == sender)
    });
    add_blocker(transaction, topic, sender.derive_id(), DROPPED, cause, is_live)
}

/// Handles a [`hoska_group::Notice::Withdrawal`], which can arrive before the notice that it names.
pub fn record_withdrawal(
    transaction: &mut Transaction,
    topic: Topic,
    cause: EventId,
    sender: DeviceKeys,
) -> Result<(), Error> {
    let row = (topic.0, sender.derive_id().0, cause.0);
    transaction.gate.execute("REPLACE INTO withdrawn_drops VALUES (?, ?, ?)", row)?;
    transaction.gate.execute(
        "DELETE FROM withdrawn_drops WHERE rowid <= (SELECT max(rowid) FROM withdrawn_drops) - ?",
        [MAX_UNVERIFIED_BLOCKERS],
    )?;
    let delete = "DELETE FROM send_blockers WHERE topic = ? AND device = ? AND id = ? AND kind = ?";
    if transaction.gate.execute(delete, (row.0, row.1, row.2, DROPPED))? > 0 {
        transaction.changed_groups.insert(topic);
    }
    Ok(())
}

/// Blocks the group if a live device has signed the unsupported `envelope`.
pub fn record_unsupported(
    transaction: &mut Transaction,
    envelope: &Envelope,
    control_key: &ControlKey,
) -> Result<(), Error> {
    let Some(group) = transaction.groups.find_group(envelope.topic())? else { return Ok(()) };
    let find_keys = |author| Some(group.get_current_view().find_entry(author)?.keys);
    authenticate_unsupported(envelope, control_key, find_keys).map_or(Ok(()), |author| {
        add_blocker(transaction, group.id(), author.device, UNSUPPORTED, envelope.id(), true)
    })
}

/// Deletes the blockers that wait for the control event `id`, which has an outcome now.
pub fn clear_blockers(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    announcements::delete_announcements(transaction, topic, id)?;
    if transaction
        .gate
        .execute("DELETE FROM send_blockers WHERE topic = ? AND id = ?", (topic.0, id.0))?
        > 0
    {
        transaction.changed_groups.insert(topic);
    }
    Ok(())
}

fn add_blocker(
    transaction: &mut Transaction,
    topic: Topic,
    device: DeviceId,
    kind: u8,
    id: EventId,
    is_live: bool,
) -> Result<(), Error> {
    let row = (topic.0, device.0, kind, id.0, is_live);
    transaction.gate.execute("REPLACE INTO send_blockers VALUES (?, ?, ?, ?, ?)", row)?;
    transaction.gate.execute(
        "DELETE FROM send_blockers
         WHERE NOT was_live AND rowid <= (SELECT max(rowid) FROM send_blockers) - ?",
        [MAX_UNVERIFIED_BLOCKERS],
    )?;
    Ok(())
}

/// Returns the cause that any stored notice of a drop names.
pub fn find_drop_cause(transaction: &Transaction, topic: Topic) -> Result<Option<EventId>, Error> {
    let query = "SELECT id FROM send_blockers WHERE topic = ? AND kind = ?";
    Ok(transaction.gate.query_optional(query, (topic.0, DROPPED), |row| row.get(0).map(EventId))?)
}

/// Returns why this device can never seal a message in the group. A dropped user's drafts wait.
pub fn find_send_refusal(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<&'static str>, Error> {
    if transaction.groups.is_closed(topic)? {
        return Ok(Some("the group is closed"));
    }
    let membership = get_membership(transaction, topic)?;
    let can_queue = matches!(membership, Membership::Member | Membership::Dropped);
    Ok((!can_queue).then(|| membership.describe()))
}

pub fn get_membership(transaction: &mut Transaction, topic: Topic) -> Result<Membership, Error> {
    if let Some((membership, _)) = removal_reports::find_reported_membership(transaction, topic)? {
        return Ok(membership);
    }
    if find_blocker(transaction, topic)? == Some(BlockerKind::Dropped) {
        return Ok(Membership::Dropped);
    }
    if transaction.groups.is_live_in(topic)? {
        return Ok(Membership::Member);
    }
    let group = transaction.groups.get_joined_group(topic)?;
    Ok(match group.get_current_view().find_member(transaction.profile.get_user_id()?) {
        None => Membership::Removed,
        Some(_) if transaction.profile.is_revoked() => Membership::DeviceRevoked,
        Some(_) => Membership::DevicePending,
    })
}

/// Returns true if the device has caught up with the group at some time. That allows no sealing.
pub fn has_current_view(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    Ok((transaction.freshness.get_sync_progress(topic) > SyncProgress::FilesOnly
        || transaction.freshness.is_synced(topic))
        && transaction.gate.get_counts().pending == 0
        && !transaction.gate.is_refetching(topic)?
        && find_blocker(transaction, topic)? != Some(BlockerKind::UnopenedKey))
}

/// Returns the error of a call that `blocker` refuses.
pub fn convert_blocker(
    transaction: &mut Transaction,
    topic: Topic,
    blocker: SealingBlocker,
) -> Result<Error, Error> {
    Ok(
        match (blocker.to_warning(), removal_reports::find_reported_membership(transaction, topic)?)
        {
            (None, _) => Error::NotSynced(topic),
            (_, Some((membership, _))) => Error::NotPermitted(membership.describe().into()),
            (Some(message), None) => Error::NotPermitted(message),
        },
    )
}
