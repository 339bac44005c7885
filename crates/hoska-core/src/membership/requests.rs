//! Seals or queues an addition or a promotion.

use hoska_base::Error;
use hoska_base::model::GroupId;
use hoska_group::UserLog;

use crate::membership::{admission, changes, queue, removals};
use crate::memory::change_batches::ChangeKind;
use crate::permits::admission::Admission;
use crate::permits::permit::{Subject, Timing};
use crate::permits::{blockers, permit};
use crate::tasks::queued_changes::QueuedChange;
use crate::tasks::{lookups, open_batches, queued_changes, rounds};
use crate::transaction::Transaction;

pub fn admit_members(
    transaction: &mut Transaction,
    topic: GroupId,
    admission: &Admission,
    role: hoska_group::Role,
    timing: Timing,
) -> Result<(), Error> {
    // In the order of the calls, the grant would follow the leave.
    if queued_changes::has_queued_leave(transaction, topic)? {
        return Err(Error::NotPermitted("this user's leave of the group is queued".into()));
    }
    // The caller has taken the user for a member, and the grant would undo the removal.
    if removals::has_batched_removal_of(transaction, topic, admission)? {
        return Err(Error::NotPermitted("the user's removal is queued".into()));
    }
    let (contacts, group) = (
        admission::update_contacts(transaction, admission)?,
        transaction.groups.get_joined_group(topic)?,
    );
    let users = || admission.iter_logs().map(UserLog::user_id);
    let has_joiner = users().any(|user| group.get_current_view().find_member(user).is_none());
    let mut queued_admins = queued_changes::list_queued_grants(transaction, topic)?;
    queued_admins.retain(|(_, role)| *role == hoska_group::Role::Admin);
    let is_redundant = |contact: &hoska_group::Contact| {
        let user = contact.log.user_id();
        (group.is_admin(user) && !group.lacks_log_entries(&contact.log))
            || queued_admins.iter().any(|(queued, _)| queued.log == contact.log)
    };
    if role == hoska_group::Role::Member
        && !admission.is_readmission
        && !contacts.is_empty()
        && contacts.iter().all(is_redundant)
    {
        return Err(Error::NotPermitted(format!(
            "{} is already an admin; change the role to make an admin a member",
            contacts[0].name
        )));
    }
    drop(group);
    for user in users() {
        queued_changes::cancel_queued_grants(transaction, topic, user, true)?;
    }
    let needs_relays = (has_joiner || role == hoska_group::Role::Admin || admission.is_readmission)
        && rounds::uses_relays(transaction)?;
    let timing = if needs_relays { timing } else { Timing::Immediate };
    if timing == Timing::Immediate {
        removals::seal_batched_removals(transaction, topic)?;
    }
    // A readmission need not wait for drafts, because it restores their interval anyway.
    let follows_drafts =
        has_joiner && !admission.is_readmission && queue::seal_ready_entries(transaction, topic)?;
    let joins_batch = timing == Timing::AfterSync
        && has_joiner
        && !admission.is_readmission
        && open_batches::awaits_batch(transaction, topic)?;
    match permit::find_sealing_blocker(transaction, topic, Subject::Grant(admission), timing)? {
        Ok(permit) if !follows_drafts && !joins_batch => {
            return changes::grant(transaction, &permit, admission, role);
        }
        Ok(_) => {}
        Err(blocker) if timing == Timing::AfterSync || follows_drafts || blocker.is_held => {
            permit::check_can_queue(transaction, topic, blocker)?;
        }
        Err(blocker) => return Err(blockers::convert_blocker(transaction, topic, blocker)?),
    }
    // The events are discarded. They show that the grant is permitted now.
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    let (local, rng) = (signer.as_local(), &mut transaction.environment.rng);
    match admission.is_readmission {
        true => group.readmit(local, &contacts, role, rng)?,
        false => group.grant(local, &contacts, role, rng)?,
    };
    changes::check_restorable(transaction, topic, admission)?;
    for inbox in admission.iter_inboxes() {
        lookups::track_unsaved_grant(
            transaction,
            topic,
            inbox,
            admission.lookups.get(&inbox.user_id()).copied(),
        )?;
    }
    if joins_batch {
        transaction.change_batches.join(topic, ChangeKind::Addition);
    }
    let change = match admission.is_readmission {
        true => QueuedChange::Readmission { contacts, role },
        false => QueuedChange::Grant { contacts, role },
    };
    queue::queue_change(transaction, topic, &change)
}
