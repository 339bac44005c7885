//! Replaces a key whose message count is high, or whose group lacks a link or a revocation.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::Membership;
use hoska_group::{Group, KeyOptions, LocalDevice, SyncProgress};
use hoska_wire::{EventId, Topic};

use crate::authoring::control;
use crate::history::{late, marks};
use crate::logs::delegation;
use crate::notices;
use crate::permits::{blockers, invitations};
use crate::standing::{merges, reactivation, updates};
use crate::tasks::{reviews, rounds, withheld_imports};
use crate::transaction::Transaction;

/// Authors a key event that follows `parent_key` and has every log entry that this device knows.
pub fn rotate_key(
    transaction: &mut Transaction,
    topic: Topic,
    parent_key: Option<EventId>,
) -> Result<(), Error> {
    let is_withheld = send_unsynced_revocations(transaction, topic)?
        && transaction
            .groups
            .get_joined_group(topic)?
            .can_evade_removal(transaction.profile.get_user_id()?)
        && reviews::has_review(transaction, topic)?;
    let users = Vec::from_iter(transaction.groups.get_joined_group(topic)?.iter_granted_users());
    let (logs, distrusted) = (
        transaction
            .user_logs
            .list_revoking_logs(transaction.profile.get_user_id()?, users.into_iter())?,
        reviews::list_distrusted(transaction, topic, false)?,
    );
    let options =
        KeyOptions { logs: &logs, required: parent_key.as_slice(), distrusted: &distrusted };
    let signer = transaction.profile.get_signer()?;
    let authored = transaction.groups.get_joined_group(topic)?.rotate_key(
        signer.as_local().with_deferral(invitations::defers_invitations(transaction, topic)?),
        options,
        &mut transaction.environment.rng,
    )?;
    if !is_withheld {
        return control::submit(transaction, authored);
    }
    // The next sync shows whether a removal of the creator was saved before this key.
    authored
        .events
        .iter()
        .try_for_each(|event| withheld_imports::withhold_event(transaction, event))?;
    control::submit_events(transaction, authored, true)
}

/// Sends the user's log to the group's inbox if a key will carry its revocations without a sync.
/// Members that this device does not know get no wrap for that key. Returns true in that case.
fn send_unsynced_revocations(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    let log = &signer.contact.log;
    if log.has_revocation_outside(group.get_user_log(log.user_id()).as_ref())
        && group.lacks_log_entries(log)
        && transaction.freshness.get_sync_progress(topic) == SyncProgress::FilesOnly
        && let Some(inbox) = group.derive_inbox()
    {
        let notice = inbox.seal_log(&signer.secrets, log, &mut transaction.environment.rng)?;
        notices::submit_notice(transaction, &notice)?;
        return Ok(true);
    }
    Ok(false)
}

/// Rotates if this device knows of a link or revocation that the group lacks. Call it before
/// sealing anything, so that a device that is revoked anywhere is revoked here.
pub fn rotate_if_logs_are_missing(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<(), Error> {
    updates::update_changed_groups(transaction)?;
    // Its view can be months old, and a key would admit it to that view.
    if delegation::awaits_admission(transaction, topic)? {
        return Err(Error::NotPermitted(Membership::DevicePending.describe().into()));
    }
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    if group.lacks_log_entries(&signer.contact.log)
        || transaction
            .user_logs
            .lacks_member_revocation(transaction.profile.get_user_id()?, &group)?
    {
        drop(group);
        rotate_key(transaction, topic, None)?;
    }
    Ok(())
}

/// Like [`rotate_if_logs_are_missing`]. It also rotates if a message would sort before an
/// unmarked one, whose key an exclusion has taken out of the frontier.
pub(super) fn rotate_before_message(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<(), Error> {
    rotate_if_logs_are_missing(transaction, topic)?;
    for (epoch, key_id) in transaction.groups.get_joined_group(topic)?.list_keys_above_frontier() {
        // An excluded author's further messages are marked, so it cannot force rotations.
        late::update_late_marks(transaction)?;
        if transaction.keyring.find_verified_secret(key_id)?.is_some()
            && transaction.buckets.count_messages(topic, epoch, key_id)?
                > marks::count_late_messages(transaction, key_id)?
        {
            return rotate_key(transaction, topic, Some(key_id));
        }
    }
    Ok(())
}

/// Like [`rotate_if_logs_are_missing`], also for the revocations of users who are no
/// members. An admin can pass an existing key on with a grant of an outdated contact, or has
/// done so concurrently. The group must not learn of strangers, so a key cannot show whether
/// its holders know their revocations. See `journal/stranger-revocations.md`.
pub fn rotate_before_membership_event(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<(), Error> {
    rotate_if_logs_are_missing(transaction, topic)?;
    let group = transaction.groups.get_joined_group(topic)?;
    if lacks_non_member_revocation(transaction, &group)? {
        drop(group);
        rotate_key(transaction, topic, None)?;
    }
    Ok(())
}

/// Returns true if a leave would be under a key of this user. Devices that were admitted
/// concurrently cannot open that key, and after the leave its author cannot merge the branches.
pub fn needs_own_key_to_leave(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    Ok(!group.has_membership_key_of_other_user(signer.as_local())
        || transaction
            .user_logs
            .lacks_member_revocation(transaction.profile.get_user_id()?, &group)?
        || lacks_non_member_revocation(transaction, &group)?)
}

fn lacks_non_member_revocation(transaction: &Transaction, group: &Group) -> Result<bool, Error> {
    let logs = transaction
        .user_logs
        .list_revoking_logs(transaction.profile.get_user_id()?, group.iter_granted_users())?;
    let is_key_current =
        transaction.freshness.is_synced(group.id()) && transaction.user_logs.precedes_keys(group);
    Ok((!is_key_current && has_revoking_stranger(transaction, group)?)
        || logs.iter().any(|log| group.lacks_former_revocation(log)))
}

/// Returns true if a stored log excludes a device of a user whom `group` has never granted. Most
/// logs exclude none: the lookup before an addition finds one for each user with two devices.
fn has_revoking_stranger(transaction: &Transaction, group: &Group) -> Result<bool, Error> {
    let known_users =
        BTreeSet::from_iter(group.iter_granted_users().chain([transaction.profile.get_user_id()?]));
    for user in transaction.user_logs.list_users()? {
        if !known_users.contains(&user)
            && transaction
                .user_logs
                .find_known_log(transaction.profile.find_contact(), user)?
                .is_some_and(|log| log.has_exclusions())
        {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Returns true if a send should wait as a draft, because the key that it needs is probably on
/// its way. A comparison with relays then fetches that key, where each sender would otherwise
/// make its own. A draft never waits again. See `journal/concurrent-keys.md`.
pub fn sync_if_rotation_is_expected(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<bool, Error> {
    let is_expected = evaluate_key_usage(transaction, topic, |group, local, count_messages| {
        group.is_rotation_expected(local, count_messages)
    })?;
    if is_expected {
        rounds::request_fresh_sync(transaction, topic);
    }
    Ok(is_expected)
}

/// Marks the groups with new messages as having work if this device should replace their key.
pub fn schedule_due_rotations(transaction: &mut Transaction) -> Result<(), Error> {
    while let Some(topic) = transaction.active_groups.pop_first() {
        if transaction.freshness.is_followed(topic) && is_rotation_due(transaction, topic)? {
            transaction.work.add_group(topic);
        }
    }
    Ok(())
}

pub fn rotate_if_due(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    // Only relays can show whether an exclusion by this device needs a merging key.
    if transaction.freshness.get_sync_progress(topic) > SyncProgress::FilesOnly
        || !reviews::has_local_review(transaction, topic)?
    {
        transaction.groups.clear_required_rotation(topic)?;
    }
    let result = match transaction.groups.is_live_in(topic)? {
        true => rotate_if_due_for_members(transaction, topic),
        false => rotate_for_readmission(transaction, topic),
    };
    match result {
        // The next send meets the same refusal and reports it.
        Err(error) if error.is_refused_by_rules() => Ok(()),
        result => result,
    }
}

fn rotate_if_due_for_members(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if delegation::delegate_log_delivery(transaction, topic)? {
        return Ok(());
    }
    let duty = transaction
        .groups
        .get_joined_group(topic)
        .and_then(|group| merges::find_merge_duty(transaction, &group))?;
    let is_merge_due = transaction.merge_schedule.update(topic, duty.as_ref());
    if duty.is_some() && !is_merge_due {
        transaction.groups.require_rotation(topic)?;
    }
    if is_merge_due {
        // The devices that the key reaches may have keys that this one lacks.
        transaction.gate.resume_requests(topic)?;
    }
    match is_merge_due || is_rotation_due(transaction, topic)? {
        true => rotate_key(transaction, topic, None),
        false => rotate_if_logs_are_missing(transaction, topic),
    }
}

fn rotate_for_readmission(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let group = transaction.groups.find_group(topic)?;
    if !group.map_or(Ok(false), |group| reactivation::can_readmit_itself(transaction, &group))? {
        return Ok(());
    }
    match transaction.freshness.get_sync_progress(topic) {
        SyncProgress::FilesOnly => transaction.groups.require_rotation(topic),
        _ => rotate_key(transaction, topic, None),
    }
}

fn is_rotation_due(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    evaluate_key_usage(transaction, topic, |group, local, count_messages| {
        group.is_rotation_due(local, count_messages)
    })
}

/// Calls `predicate` with a function that counts the messages under a key of the group.
fn evaluate_key_usage(
    transaction: &mut Transaction,
    topic: Topic,
    predicate: impl FnOnce(&Group, LocalDevice, &mut dyn FnMut(EventId) -> u32) -> bool,
) -> Result<bool, Error> {
    let (Ok(signer), Some(group)) =
        (transaction.profile.get_signer(), transaction.groups.find_group(topic)?)
    else {
        return Ok(false);
    };
    let mut failure = None;
    let result = predicate(&group, signer.as_local(), &mut |key_id| {
        let epoch = group.get_epoch(key_id).unwrap_or(0);
        transaction
            .buckets
            .count_messages(topic, epoch, key_id)
            .map_err(|error| failure = Some(error))
            .unwrap_or(0)
    });
    failure.map_or(Ok(result), Err)
}

/// Makes the key that replaces the group's queued invitation notices, if their sync and lookups
/// have ended.
pub fn invite_deferred_devices(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !transaction.deferred_events.has_queued_invitations(topic)?
        || invitations::defers_invitations(transaction, topic)?
        || !transaction.groups.is_live_in(topic)?
        || blockers::find_blocker(transaction, topic)?.is_some()
        || !transaction.groups.get_joined_group(topic)?.has_uninvited_devices()
    {
        return Ok(());
    }
    match rotate_key(transaction, topic, None) {
        Err(error) if error.is_refused_by_rules() => Ok(()),
        result => result,
    }
}
