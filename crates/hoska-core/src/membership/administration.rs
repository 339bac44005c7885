//! Changing a group's name and roles, closing it, and readmitting dropped users.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_base::model::{GroupId, LeaveOptions, Role, UnsyncedSealing, UserId};
use hoska_group::{Contact, RecoveryKey};
use hoska_store::reserve::Priority;
use hoska_sync::store::{LookupOutcome, LookupOutcomes};
use hoska_wire::EventId;

use crate::authoring::{control, rotation};
use crate::membership::{changes, leaves, queue, removals, requests};
use crate::permits::admission::Admission;
use crate::permits::permit::{Subject, Timing};
use crate::permits::reverted_removals::list_reverted_removals;
use crate::permits::{blockers, holds, permit, unopened_keys};
use crate::standing::updates;
use crate::tasks::queued_changes::QueuedChange;
use crate::tasks::{queued_changes, queued_removals, rounds};
use crate::transaction::Transaction;

/// See [`crate::Engine::request_rename`].
pub fn request_rename(
    transaction: &mut Transaction,
    group_id: GroupId,
    name: &str,
) -> Result<(), Error> {
    let is_current = transaction.groups.get_joined_group(group_id)?.get_name() == name;
    if queued_changes::cancel_queued_rename(transaction, group_id)? && is_current {
        return Ok(());
    }
    let can_wait = rounds::uses_relays(transaction)? && transaction.groups.is_live_in(group_id)?;
    let timing = if can_wait { Timing::AfterSync } else { Timing::Immediate };
    match permit::find_sealing_blocker(transaction, group_id, Subject::Change, timing)? {
        Ok(permit) => return changes::rename_group(transaction, &permit, name),
        Err(blocker) => permit::check_can_queue(transaction, group_id, blocker)?,
    }
    // The event is discarded. It shows that the rename is permitted now.
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(group_id)?);
    group.rename(signer.as_local(), name, &mut transaction.environment.rng)?;
    queue::queue_change(transaction, group_id, &QueuedChange::Rename { name: name.to_owned() })
}

/// See [`crate::Engine::set_unsynced_sealing`].
pub fn set_unsynced_sealing(
    transaction: &mut Transaction,
    group_id: GroupId,
    setting: UnsyncedSealing,
) -> Result<(), Error> {
    let is_held = setting == UnsyncedSealing::Hold;
    let is_acceptance = !is_held
        && !transaction.groups.get_joined_group(group_id)?.holds_unsynced_drafts()
        && holds::has_unconfirmed_release(transaction, group_id)?;
    if !is_acceptance {
        transaction.groups.get_joined_group(group_id)?;
        blockers::check_not_blocked(transaction, group_id)?;
        removals::seal_batched_removals(transaction, group_id)?;
        rotation::rotate_before_membership_event(transaction, group_id)?;
        control::author_events(transaction, group_id, |group, local, rng| {
            group.set_unsynced_sealing(local, is_held, rng)
        })?;
        updates::update_changed_groups(transaction)?;
    }
    if !is_held {
        holds::confirm_releases(transaction, group_id)?;
        transaction.work.add_group(group_id);
    }
    Ok(())
}

/// See [`crate::Engine::leave_group`].
pub fn leave_group(
    transaction: &mut Transaction,
    group_id: GroupId,
    options: &LeaveOptions,
    recovery_key: Option<RecoveryKey>,
) -> Result<(), Error> {
    // Only a group that the user has left can be deleted.
    transaction.priority = Priority::Deletion;
    match (options.successor, options.close) {
        (None, false) => {}
        (None, true) => close_group(transaction, group_id)?,
        (Some(_), true) => {
            return Err(Error::from_argument("successor", "a closed group has none"));
        }
        (Some(user_id), false) if user_id == transaction.profile.get_user_id()? => {
            return Err(Error::from_argument("successor", "it is the caller's own user"));
        }
        (Some(user_id), false) => {
            // A leave with the recovery key cannot wait for the promotion.
            let timing = recovery_key.as_ref().map_or(Timing::AfterSync, |_| Timing::Immediate);
            queued_changes::cancel_queued_leaves(transaction, group_id)?;
            queued_changes::cancel_succession(transaction, group_id)?;
            let was_queued = queued_changes::has_queued_promotion(transaction, group_id, user_id)?;
            set_role(transaction, group_id, user_id, Role::Admin, timing)?;
            if !was_queued && queued_changes::has_queued_promotion(transaction, group_id, user_id)?
            {
                queued_changes::mark_succession(transaction, group_id)?;
            }
        }
    }
    leaves::request_leave(transaction, group_id, recovery_key.as_ref())
}

/// See [`crate::Engine::try_demote`].
pub fn try_demote(
    transaction: &mut Transaction,
    group_id: GroupId,
    user_id: UserId,
) -> Result<bool, Error> {
    let mut grants = queued_changes::list_queued_grants(transaction, group_id)?.into_iter();
    let is_conclusive = transaction.groups.get_joined_group(group_id)?.is_admin(user_id)
        || grants.any(|(contact, _)| contact.log.user_id() == user_id)
        || blockers::has_current_view(transaction, group_id)?
        || !rounds::uses_relays(transaction)?;
    set_role(transaction, group_id, user_id, Role::Member, Timing::AfterSync)?;
    Ok(is_conclusive)
}

/// See [`crate::Engine::readmit_checked_users`].
pub fn readmit_checked_users(
    transaction: &mut Transaction,
    group_id: GroupId,
    user_ids: &[UserId],
    lookups: &LookupOutcomes,
) -> Result<(), Error> {
    removals::seal_batched_removals(transaction, group_id)?;
    let users = get_readmitted_users(transaction, group_id, user_ids)?;
    for role in [hoska_group::Role::Admin, hoska_group::Role::Member] {
        let users = users.iter().filter(|(_, former_role)| *former_role == role);
        let contacts = Vec::from_iter(users.map(|(contact, _)| contact.clone()));
        if !contacts.is_empty() {
            let mut admission = Admission::from_contacts(contacts);
            (admission.is_readmission, admission.lookups) = (true, lookups.clone());
            requests::admit_members(transaction, group_id, &admission, role, Timing::AfterSync)?;
        }
    }
    Ok(())
}

pub fn get_readmitted_users(
    transaction: &mut Transaction,
    topic: GroupId,
    user_ids: &[UserId],
) -> Result<Vec<(Contact, hoska_group::Role)>, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let membership_gaps = group.list_membership_gaps();
    let is_reverted = !list_reverted_removals(&transaction.gate, &group)?.is_empty();
    let find_user = |&user_id| {
        if is_reverted
            && user_id == group.get_creator()
            && let Some(member) = group.get_current_view().find_member(user_id)
        {
            return Ok((group.build_contact(&member.name, &member.log), hoska_group::Role::Member));
        }
        if let Some(member) = group.get_current_view().find_member(user_id)
            && membership_gaps.iter().any(|membership_gap| membership_gap.user == user_id)
        {
            return Ok((group.build_contact(&member.name, &member.log), member.role));
        }
        let user = group.find_dropped_user(user_id);
        let user = user.ok_or_else(|| Error::from_unknown_id("dropped user", user_id))?;
        Ok((group.build_contact(&user.contact.name, &user.contact.log), user.role))
    };
    user_ids.iter().map(find_user).collect()
}

pub fn close_group(transaction: &mut Transaction, topic: GroupId) -> Result<(), Error> {
    removals::seal_batched_removals(transaction, topic)?;
    blockers::check_not_blocked(transaction, topic)?;
    if queue::seal_ready_entries(transaction, topic)? {
        let reason =
            "the group has queued messages or changes; connect, export or cancel them first";
        return Err(Error::NotPermitted(reason.into()));
    }
    rotation::rotate_before_membership_event(transaction, topic)?;
    control::author_events(transaction, topic, |group, local, rng| group.close(local, rng))
}

pub fn set_role(
    transaction: &mut Transaction,
    topic: GroupId,
    user_id: UserId,
    role: Role,
    timing: Timing,
) -> Result<(), Error> {
    removals::seal_batched_removals(transaction, topic)?;
    if role == Role::Member && queued_changes::has_queued_promotion(transaction, topic, user_id)? {
        queued_removals::queue_demotion(transaction, topic, user_id)?;
    }
    // This call replaces the member's queued grants. Their device updates need not wait.
    for (contact, _) in queued_changes::list_queued_grants(transaction, topic)? {
        if contact.log.user_id() == user_id
            && transaction.groups.get_joined_group(topic)?.lacks_log_entries(&contact.log)
        {
            // As a mere change, it readmits no creator.
            if let Ok(permit) = permit::find_sealing_blocker(
                transaction,
                topic,
                Subject::Change,
                Timing::Immediate,
            )? {
                changes::grant(
                    transaction,
                    &permit,
                    &Admission::from_contacts(vec![contact]),
                    Role::Member.into(),
                )?;
            }
        }
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let member = group.get_current_view().find_member(user_id);
    if member.is_none()
        && role == Role::Member
        && queued_changes::demote_queued_grants(transaction, topic, user_id)?
    {
        return Ok(());
    }
    if member.is_none() && role == Role::Admin {
        let mut contacts =
            queued_changes::list_queued_grants(transaction, topic)?.into_iter().map(|(it, _)| it);
        if let Some(contact) = contacts.rfind(|contact| contact.log.user_id() == user_id) {
            drop(group);
            let admission = Admission::from_contacts(vec![contact]);
            return requests::admit_members(transaction, topic, &admission, role.into(), timing);
        }
    }
    let member = member.ok_or_else(|| Error::from_unknown_id("member", user_id))?;
    queued_changes::cancel_queued_grants(transaction, topic, user_id, false)?;
    if member.role == role.into() {
        return Ok(());
    }
    if role == Role::Admin {
        let contact = group.build_contact(&member.name, &member.log);
        drop(group);
        // A member's revocations reach the group itself, so no lookup precedes its promotion.
        let mut admission = Admission::from_contacts(vec![contact]);
        admission.lookups.insert(user_id, LookupOutcome::Waived);
        return requests::admit_members(transaction, topic, &admission, role.into(), timing);
    }
    drop(group);
    if user_id == transaction.profile.get_user_id()?
        && seal_ready_admin_changes(transaction, topic)?
    {
        let reason = "this user's queued changes of members, roles or the name need its admin \
                      role; connect first, or cancel them";
        return Err(Error::NotPermitted(reason.into()));
    }
    changes::seal_demotion(transaction, topic, user_id)
}

/// Seals what is ready, and returns whether a queued change that needs the admin role remains.
fn seal_ready_admin_changes(transaction: &mut Transaction, topic: GroupId) -> Result<bool, Error> {
    Ok(queued_removals::has_queued_removals(transaction, topic)?
        || queue::seal_ready_entries(transaction, topic)?
            && (!queued_changes::list_queued_grants(transaction, topic)?.is_empty()
                || queued_changes::find_queued_rename(transaction, topic)?
                    .is_some_and(|(_, it)| it.error.is_none())))
}

/// See [`crate::Engine::dismiss_keys`].
pub fn dismiss_keys(
    transaction: &mut Transaction,
    group_id: GroupId,
    keys: &[EventId],
) -> Result<(), Error> {
    transaction.groups.get_joined_group(group_id)?;
    let (mut blocking_keys, keys) =
        (unopened_keys::list_blocking_keys(transaction, group_id)?, BTreeSet::from_iter(keys));
    blocking_keys.retain(|id| keys.contains(id));
    if blocking_keys.is_empty() {
        return Err(Error::from_argument("keys", "none is among the group's unopened_keys"));
    }
    rotation::rotate_before_membership_event(transaction, group_id)?;
    control::author_events(transaction, group_id, |group, local, rng| {
        group.dismiss_keys(local, &blocking_keys, rng)
    })
}
