//! Seals the events that create a group, or change its members, roles or name.

use hoska_base::Error;
use hoska_base::model::{GroupId, NewGroup, UserId};
use hoska_group::{
    AuthorError, GroupInfo, KeyOptions, RecoveryKey, Rejection, SyncProgress, UserLog, create_group,
};

use crate::authoring::{control, rotation};
use crate::events::ConditionKind;
use crate::logs::recovery_inbox;
use crate::members;
use crate::membership::{admission, decisions};
use crate::memory::change_batches::ChangeKind;
use crate::permits::admission::Admission;
use crate::permits::holds;
use crate::permits::permit::SealPermit;
use crate::permits::reverted_removals::list_reverted_removals;
use crate::standing::unsynced_leaves;
use crate::tasks::{binding, open_batches, queued_changes, queued_removals, reviews};
use crate::transaction::Transaction;

/// See [`crate::Engine::create_prepared_group`].
pub fn create_prepared_group(
    transaction: &mut Transaction,
    group: &NewGroup,
    admission: &Admission,
) -> Result<GroupId, Error> {
    let info = GroupInfo {
        name: group.name.clone(),
        is_direct: group.direct,
        predecessor: group.predecessor,
    };
    let (signer, contacts) =
        (transaction.profile.get_signer()?, admission::update_contacts(transaction, admission)?);
    let local =
        signer.as_local().with_deferral(admission::defers_admission(transaction, None, admission)?);
    let rng = &mut transaction.environment.rng;
    let authored = create_group(local, &signer.contact.name, info, &contacts, rng)?;
    let group_id = authored.group;
    admission::submit_admission(transaction, authored, admission)?;
    if let Some(predecessor) = group.predecessor
        && let Some(predecessor) = transaction.groups.find_group(predecessor)?
        && holds::holds_drafts(transaction, &predecessor)?
    {
        control::author_events(transaction, group_id, |group, local, rng| {
            group.set_unsynced_sealing(local, true, rng)
        })?;
    }
    for log in admission.iter_logs() {
        queued_removals::cancel_queued_removal(transaction, group_id, log.user_id())?;
    }
    Ok(group_id)
}

/// Fails if a grant would end the dropped state of a user without the messages that it has missed.
/// They could not be restored afterwards, and only an admin can tell that user from an accomplice.
/// It passes for a user whose grant a void removal or leave has ended, who cannot be removed again.
pub(super) fn check_restorable(
    transaction: &mut Transaction,
    topic: GroupId,
    admission: &Admission,
) -> Result<(), Error> {
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    let rng = &mut transaction.environment.rng;
    for user in admission.iter_logs().map(UserLog::user_id) {
        if !admission.is_readmission
            && let Some(dropped) = group.find_dropped_user(user)
            && !group.is_restored_by_grant(&dropped)
            && group.remove_unsynced(signer.as_local(), user, rng).is_ok()
        {
            return Err(Error::NotPermitted(format!(
                "{} is a dropped user; readmit it to give it the messages that it has missed, \
                 or remove it first to add it without them",
                dropped.contact.name
            )));
        }
    }
    Ok(())
}

pub(super) fn grant(
    transaction: &mut Transaction,
    permit: &SealPermit,
    admission: &Admission,
    role: hoska_group::Role,
) -> Result<(), Error> {
    let (topic, contacts) =
        (permit.get_topic(), admission::update_contacts(transaction, admission)?);
    // The rotation may already carry these logs.
    let is_device_update = {
        let group = transaction.groups.get_joined_group(topic)?;
        role == hoska_group::Role::Member
            && !contacts.is_empty()
            && contacts.iter().all(|contact| group.lacks_log_entries(&contact.log))
    };
    // A grant of the creator follows its removals, which change no state once it is back.
    let group = transaction.groups.get_joined_group(topic)?;
    let mut removal_ids = list_reverted_removals(&transaction.gate, &group)?;
    removal_ids.retain(|&id| !group.is_in_frontier(id));
    drop(group);
    removal_ids
        .into_iter()
        .try_for_each(|id| rotation::rotate_key(transaction, topic, Some(id)))?;
    rotation::rotate_before_membership_event(transaction, topic)?;
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    let local = signer.as_local().with_deferral(admission::defers_admission(
        transaction,
        Some(topic),
        admission,
    )?);
    let rng = &mut transaction.environment.rng;
    let result = match admission.is_readmission {
        true => group.readmit(local, &contacts, role, rng),
        false => group.grant(local, &contacts, role, rng),
    };
    let authored = match result {
        Err(AuthorError::Invalid(Rejection::NotAdmin)) if is_device_update => {
            let logs: Vec<_> = contacts.into_iter().map(|contact| contact.log).collect();
            group.rotate_key(local, KeyOptions { logs: &logs, ..KeyOptions::default() }, rng)?
        }
        result => result?,
    };
    drop(group);
    check_restorable(transaction, topic, admission)?;
    admission::submit_admission(transaction, authored, admission)?;
    open_batches::start_batch(transaction, topic, ChangeKind::Addition);
    for user in admission.iter_logs().map(UserLog::user_id) {
        queued_removals::cancel_queued_removal(transaction, topic, user)?;
        if role == hoska_group::Role::Admin {
            queued_removals::cancel_queued_demotion(transaction, topic, user)?;
        }
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let lacks_role = |&user: &UserId| {
        group.get_current_view().find_member(user).is_none_or(|member| member.role < role)
    };
    match admission.iter_logs().map(UserLog::user_id).find(lacks_role) {
        Some(user) => Err(Error::NotPermitted(format!(
            "the grant to user {user} would be void, because a revocation in its contacts \
             voids the admin grant that authorizes it"
        ))),
        None => Ok(()),
    }
}

pub(super) fn remove_member(
    transaction: &mut Transaction,
    topic: GroupId,
    user: UserId,
) -> Result<(), Error> {
    let is_granted = members::is_granted_in(transaction, topic, user)?;
    if is_granted {
        seal_removal(transaction, topic, &[user])?;
    }
    match (is_granted, queued_changes::cancel_queued_grants(transaction, topic, user, false)?) {
        (true, _) => Ok(()),
        (false, true) => queued_removals::record_removed_invitee(transaction, topic, user),
        (false, false) => Err(AuthorError::from(Rejection::NotMember(user)).into()),
    }
}

pub(super) fn seal_removal(
    transaction: &mut Transaction,
    topic: GroupId,
    users: &[UserId],
) -> Result<(), Error> {
    rotation::rotate_before_membership_event(transaction, topic)?;
    let names = users.iter().map(|&user| members::get_member_name(transaction, topic, user));
    let names: Vec<_> = names.collect::<Result<_, _>>()?;
    control::author_events(transaction, topic, |group, local, rng| {
        group.remove_users(local, users, rng)
    })?;
    for (&user, name) in users.iter().zip(names) {
        binding::track_removal_binding(transaction, topic, user, &name)?;
        reviews::record_exclusion_time(transaction, topic, user)?;
    }
    recovery_inbox::record_own_removal_for_recovery(transaction, topic)?;
    open_batches::start_batch(transaction, topic, ChangeKind::Removal);
    reviews::start_local_review(transaction, topic)
}

pub(super) fn leave(
    transaction: &mut Transaction,
    topic: GroupId,
    recovery_key: Option<&RecoveryKey>,
) -> Result<(), Error> {
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    let user = signer.contact.log.user_id();
    group.check_successor(user)?;
    // A sibling's events may be in transit, and those of a replaced device may lack their keys
    // here. An admin has to decide then.
    let has_all_own_events = transaction.freshness.get_sync_progress(topic)
        == SyncProgress::Messages
        && signer.contact.log.devices().len() == 1
        && !signer.contact.log.has_exclusions()
        && !transaction
            .gate
            .has_roots(topic, ConditionKind::CONTROL_KEY..=ConditionKind::SECRET)?;
    let is_final =
        has_all_own_events && (recovery_key.is_some() || !group.needs_recovery_key(user));
    drop(group);
    rotation::rotate_before_membership_event(transaction, topic)?;
    let last_seen = decisions::list_covered_messages(transaction, topic, user)?;
    control::author_events(transaction, topic, |group, local, rng| match is_final {
        true => group.leave(local, last_seen, recovery_key, rng),
        false => group.leave_unsynced(local, recovery_key, rng),
    })?;
    unsynced_leaves::track_leave(transaction, topic)
}

pub fn rename_group(
    transaction: &mut Transaction,
    permit: &SealPermit,
    name: &str,
) -> Result<(), Error> {
    let topic = permit.get_topic();
    rotation::rotate_before_membership_event(transaction, topic)?;
    control::author_events(transaction, topic, |group, local, rng| group.rename(local, name, rng))?;
    // Display order has only the epoch with which to put later messages after the rename.
    rotation::rotate_key(transaction, topic, None)
}

pub(super) fn seal_demotion(
    transaction: &mut Transaction,
    topic: GroupId,
    user_id: UserId,
) -> Result<(), Error> {
    transaction.groups.get_joined_group(topic)?.check_successor(user_id)?;
    rotation::rotate_before_membership_event(transaction, topic)?;
    control::author_events(transaction, topic, |group, local, rng| {
        group.demote(local, user_id, rng)
    })?;
    reviews::start_local_review(transaction, topic)
}
