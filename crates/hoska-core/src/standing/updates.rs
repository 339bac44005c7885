//! What follows from a change of a group's members or devices, or of the user's own log.
//!
//! A group can carry entries of the own log, and that log decides where this device is live. The two
//! updates therefore call each other until neither changes anything, and only this file recurses so.
//! They run once per transaction, so that a long control history evaluates few views.

use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::{BlockerKind, Membership};
use hoska_group::{Group, LogError, LogSigner, UserLog};
use hoska_wire::Envelope;

use crate::groups::state::EpochRange;
use crate::groups::unopened_events;
use crate::history::{acknowledgments, deletions, erasure, late};
use crate::logs::{delegation, known_logs, labels, own_log, sibling_inbox, unchecked_exclusions};
use crate::notices;
use crate::permits::reverted_removals::record_creator_removals;
use crate::permits::{announcements, blockers, holds, invitations};
use crate::standing::{
    drop_notices, failed_drafts, key_requests, merges, own_additions, reactivation,
    reopened_events, review_schedule,
};
use crate::tasks::{binding, queued_changes, queued_removals, reviews, unconfirmed_grants};
use crate::transaction::Transaction;

/// The sibling that changed the log has usually rotated in every group. Its key events get this
/// long to arrive before this device rotates too.
const ROTATION_DELAY: Duration = Duration::from_secs(2);
/// Other users' devices wait longer, by this much per device before them in the roster. Few of
/// those that know a revocation then rotate concurrently.
const ROTATION_JITTER_PER_DEVICE: Duration = Duration::from_millis(100);

pub fn update_changed_groups(transaction: &mut Transaction) -> Result<(), Error> {
    while let Some(topic) = transaction.changed_groups.pop_first() {
        let Some(group) = transaction.groups.find_group(topic)? else { continue };
        group
            .list_revoking_logs()
            .iter()
            .try_for_each(|log| known_logs::record_revocations(transaction, log))?;
        let is_new = transaction.groups.find_epoch_range(topic)?.is_none();
        update_standing(transaction, &group)?;
        late::track_late_authors(transaction, &group)?;
        erasure::queue_void_retractions(transaction, &group)?;
        acknowledgments::resolve_acknowledgments(transaction, topic)?;
        if is_new && transaction.groups.find_epoch_range(topic)?.is_some() {
            notices::list_notices(transaction, topic)?
                .iter()
                .try_for_each(|notice| read_group_notice(transaction, notice))?;
        }
    }
    Ok(())
}

/// Handles the verified `log` of a notice, which can arrive before any group of its user.
pub fn receive_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    if log.user_id() == transaction.profile.get_user_id()? {
        return merge_own_log(transaction, log);
    }
    let previous = transaction.user_logs.find_revoking_log(log.user_id())?;
    known_logs::record_log(transaction, log)?;
    update_changed_groups(transaction)?;
    if previous.is_none_or(|mut previous| previous.merge(log) == Ok(true)) {
        delegation::forward_log(transaction, log)?;
    }
    for topic in transaction.groups.list_live_groups()? {
        let group = transaction.groups.get_joined_group(topic)?;
        if group.lacks_log_entries(log) {
            schedule_log_delivery(transaction, &group)?;
        }
    }
    Ok(())
}

/// Adds the entries of `log` to the user's own, and schedules their entry into every group.
pub fn merge_own_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    known_logs::record_excluding_log(transaction, log)?;
    let previous = transaction.profile.get_signer()?.contact;
    let mut merged = previous.log.clone();
    // Anyone can send another user's log, which is not an error of this device.
    let result = merged.merge(log);
    if let Err(LogError::TooLong(_) | LogError::TooLarge(_)) = result {
        transaction.user_logs.record_displaced_log(transaction.profile.find_contact(), log)?;
    }
    if result == Ok(true) {
        let own_device = transaction.profile.get_device_id();
        // A reset can also reactivate a sibling, which needs the keys of former groups.
        if merged.is_live(own_device) != previous.log.is_live(own_device)
            || merged.generation() != previous.log.generation()
        {
            transaction.changed_groups.extend(
                transaction.groups.list_epoch_ranges()?.into_iter().map(|(topic, _)| topic),
            );
        }
        if merged.is_live(own_device) && merged.has_revocation_outside(Some(&previous.log)) {
            // The sibling that revoked may never reach a relay.
            notices::publish_revocations(transaction, &merged)?;
        }
        // The author of a reset or revocation cannot tell the devices that it did not know.
        let devices = previous.log.iter_live_devices().copied();
        let unlisted =
            devices.filter(|it| it.id != own_device && merged.find_device(it.id).is_none());
        known_logs::notify_excluded_siblings(transaction, &merged, &Vec::from_iter(unlisted))?;
        own_log::store_own_log(transaction, merged)?;
        labels::share_labels(transaction, |device| !previous.log.is_live(device))?;
        transaction.groups.require_all_rotations()?;
        transaction.work.limit_work_delay(ROTATION_DELAY);
        repeat_revocations(transaction)?;
    }
    Ok(())
}

fn update_standing(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let (topic, Some(author)) = (group.id(), transaction.profile.get_author()) else {
        return Ok(());
    };
    let Some(first_epoch) = group.find_first_epoch(author.user) else { return Ok(()) };
    for log in group.list_encodable_logs(author.user) {
        merge_own_log(transaction, &log)?;
    }
    crate::tasks::offboardings::queue_offboarding_check(transaction, topic)?;
    evaluate_unopened_events(transaction, group)?;
    announcements::apply_announcements(transaction, group)?;
    let stored = transaction.groups.find_epoch_range(topic)?;
    // A revoked device cannot read the key event that revokes it, but its inbox has the log.
    let is_live = (group.is_live(author)
        || reactivation::is_sole_member_reactivated(transaction, group, author)?)
        && transaction.profile.get_signer()?.contact.log.is_live(author.device)
        && !reactivation::has_stale_view(transaction, group, author)?;
    let last_epoch = (!is_live).then(|| {
        group.list_heads().into_iter().filter_map(|id| group.get_epoch(id)).max().unwrap_or(0)
    });
    let standing = EpochRange { first_epoch, last_epoch };
    if stored != Some(standing) {
        transaction.groups.store_epoch_range(group, standing, transaction.changes)?;
        if is_live {
            transaction.gate.resume_requests(topic)?;
        }
        if is_live && stored.is_some_and(|stored| stored.last_epoch.is_some()) {
            drop_notices::withdraw_drop_notices(transaction, group)?;
        }
    }
    // After a reported removal, a readmission may leave the standing as it was.
    deletions::show_readmitted_group(transaction, group)?;
    store_properties(transaction, group)?;
    record_creator_removals(&transaction.gate, group)?;
    transaction.groups.set_possible_reversal(topic, group.may_have_reverted_removals())?;
    transaction.groups.set_possible_gaps(topic, group.may_have_membership_gaps())?;
    if group.list_undecided_users().is_empty() {
        transaction.ratification_waits.end_wait(topic);
    }
    reopened_events::reevaluate_restored_messages(transaction, group)?;
    failed_drafts::review_failed_drafts(transaction, group)?;
    key_requests::resume_key_requests(transaction, group)?;
    if is_live {
        holds::update_holds(transaction, group)?;
        schedule_log_delivery(transaction, group)?;
        merges::schedule_merge(transaction, group)?;
        drop_notices::notify_unaware_devices(transaction, group)?;
        drop_notices::report_removals(transaction, group)?;
        own_additions::fail_overridden_additions(transaction, group)?;
        review_schedule::schedule_review(transaction, group)?;
    } else {
        reviews::end_review(transaction, topic)?;
        invitations::release_invitations(transaction, topic)?;
        // With an invitation, the events that admit this device are still to come.
        if !transaction.invitations.has_invitation(topic)? {
            delegation::delegate_log_delivery(transaction, topic)?;
            drop_notices::notify_after_exclusion(transaction, group)?;
        }
        reactivation::share_keys_with_reactivated_siblings(transaction, group)?;
        if reactivation::can_readmit_itself(transaction, group)? {
            transaction.groups.require_rotation(topic)?;
            transaction.work.add_group(topic);
        }
    }
    // A reactivated device can have drafts, which wait for its admission.
    if let Some(cause) = blockers::find_send_refusal(transaction, topic)?
        && (!transaction.groups.is_pending_in(topic)? || transaction.groups.is_closed(topic)?)
    {
        failed_drafts::fail_drafts(transaction, topic, cause)?;
    }
    // The change may have ended a block.
    if queued_changes::has_outbox_entries(transaction, topic)?
        || (is_live
            && (queued_removals::has_queued_removals(transaction, topic)?
                || transaction.deferred_events.has_queued_keyrings(topic)?))
    {
        transaction.work.add_group(topic);
    }
    Ok(())
}

/// Stores what lists show, so that they load no group.
fn store_properties(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    transaction.groups.store_properties(group, transaction.profile.get_user_id()?)?;
    let (topic, membership) = (group.id(), blockers::get_membership(transaction, group.id())?);
    // A report of a removal may be false, so it ends no subscription of a member or dropped user.
    let is_dropped = blockers::find_blocker(transaction, topic)? == Some(BlockerKind::Dropped);
    if transaction.groups.set_wait_flags(
        topic,
        membership == Membership::DevicePending,
        is_dropped,
    )? {
        transaction.changes.has_new_interests = true;
        transaction.gate.resume_requests(topic)?;
    }
    Ok(())
}

/// After a grant of an outdated contact, members that lack the revocation seal for its device.
/// A device that has it therefore rotates without waiting for a message of its own.
fn schedule_log_delivery(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let delay = if group.lacks_log_entries(&transaction.profile.get_signer()?.contact.log) {
        ROTATION_DELAY
    } else if transaction
        .user_logs
        .lacks_member_revocation(transaction.profile.get_user_id()?, group)?
    {
        // The shortest delay is kept, so a rank that each change drew again would approach 0.
        let own = transaction.profile.get_signer()?.as_local().to_author();
        let rank = group.get_current_view().find_index(own).unwrap_or(0) as u32;
        ROTATION_DELAY + ROTATION_JITTER_PER_DEVICE * rank
    } else {
        return Ok(());
    };
    transaction.groups.require_rotation(group.id())?;
    transaction.work.limit_work_delay(delay);
    Ok(())
}

pub fn publish_exclusion(transaction: &mut Transaction, log: UserLog) -> Result<(), Error> {
    notices::publish_revocations(transaction, &log)?;
    own_log::publish_log(transaction, log)?;
    binding::track_exclusion_delivery(transaction)?;
    queued_changes::load_invitee_inboxes(transaction)?;
    // A reset can reactivate this device, and a group that it has not entered needs the log
    // too.
    let standings = transaction.groups.list_epoch_ranges()?.into_iter();
    let other_groups = standings.filter(|(_, standing)| standing.last_epoch.is_some());
    transaction.changed_groups.extend(other_groups.map(|(topic, _)| topic));
    update_changed_groups(transaction)?;
    for topic in transaction.groups.list_live_groups()? {
        transaction.groups.require_rotation(topic)?;
        reviews::record_exclusion_time(transaction, topic, transaction.profile.get_user_id()?)?;
        reviews::start_local_review(transaction, topic)?;
    }
    Ok(())
}

/// Revokes again, once, each device that a reset keeps although this device has revoked it since.
/// A reset is the earlier one if it was already published, or if the clocks say so.
fn repeat_revocations(transaction: &mut Transaction) -> Result<(), Error> {
    let signer = transaction.profile.get_signer()?;
    let (mut log, mut has_changed) = (signer.contact.log.clone(), false);
    for (device, unix_seconds, is_checked) in
        unchecked_exclusions::list_own_revocations(transaction)?
    {
        if log.is_live(device) {
            unchecked_exclusions::forget_revocation(transaction, device)?;
            let signer = LogSigner::Device(&signer.secrets);
            // It fails if this device is not live either, or if the log is full.
            if (!is_checked || unix_seconds > log.generation())
                && log.revoke_device(signer, device).is_ok()
            {
                binding::track_log_binding(transaction, Some(device))?;
                has_changed = true;
            }
        }
    }
    if has_changed { publish_exclusion(transaction, log) } else { Ok(()) }
}

/// Handles `envelope`, if it is in the inbox of a group that the user is or was in.
pub fn read_group_notice(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    let Some(group) = sibling_inbox::find_notice_group(transaction, envelope)? else {
        return Ok(());
    };
    unconfirmed_grants::read_confirmation(transaction, &group, envelope)?;
    announcements::read_announcement(transaction, &group, envelope)?;
    group.open_inbox_log(envelope).map_or(Ok(()), |log| receive_log(transaction, &log))
}

/// Judges the unopened events of `group`, and takes the revocations that they and the announcements
/// show. Both bind what this device seals next.
fn evaluate_unopened_events(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let deferred_users = reviews::list_deferred_users(transaction, group.id())?;
    let mut logs = unopened_events::update_verdicts(&transaction.gate, group, &deferred_users)?;
    logs.extend(announcements::list_announced_logs(transaction, group)?);
    for log in logs.iter().filter(|log| group.lacks_log_entries(log)) {
        match log.user_id() == transaction.profile.get_user_id()? {
            true => merge_own_log(transaction, log)?,
            false => known_logs::record_log(transaction, log)?,
        }
    }
    Ok(())
}
