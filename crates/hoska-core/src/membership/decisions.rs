//! The events that a review authors: a succession, ratifications, cutoffs and repeated exclusions.

use hoska_base::Error;
use hoska_group::{Author, Decision, DecisionOptions, LastSeen, MAX_MEMBERS, SyncProgress, UserId};
use hoska_wire::{Envelope, EventId, Topic};

use crate::authoring::{control, rotation};
use crate::events::ConditionKind;
use crate::events::chains::get_previous_link;
use crate::history::{chains, late, marks};
use crate::permits::unopened_keys;
use crate::standing::{reactivation, unsynced_leaves};
use crate::tasks::{queued_changes, reviews};
use crate::transaction::Transaction;

/// A cutoff with this many entries lists no further user, because its target can add any number.
const MAX_LAST_SEEN_COUNT: usize = 2048;

/// Authors what `progress` allows. Each step can give the next one work.
pub(super) fn decide_exclusions(
    transaction: &mut Transaction,
    topic: Topic,
    progress: SyncProgress,
) -> Result<(), Error> {
    rotation::rotate_if_logs_are_missing(transaction, topic)?;
    let user = transaction.profile.get_user_id()?;
    // The last admin cannot leave, so a user who is leaving lets the next member succeed.
    if transaction.groups.get_joined_group(topic)?.is_successor(user)
        && !queued_changes::has_queued_leave(transaction, topic)?
    {
        rotation::rotate_before_membership_event(transaction, topic)?;
        control::author_events(transaction, topic, |group, local, rng| group.succeed(local, rng))?;
    }
    ratify_and_cut_off(transaction, topic, progress)?;
    if transaction.groups.get_joined_group(topic)?.has_exclusions_to_repeat(user) {
        rotation::rotate_before_membership_event(transaction, topic)?;
        control::author_events(transaction, topic, |group, local, rng| {
            group.repeat_exclusions(local, rng)
        })?;
        reviews::start_local_review(transaction, topic)?;
    }
    // Nobody outranks the creator, so it repeats its own removal.
    let unsaved_ids = transaction.unverified_imports.list_released_ids(topic)?;
    if transaction.groups.get_joined_group(topic)?.has_evaded_removal(user, &unsaved_ids) {
        rotation::rotate_before_membership_event(transaction, topic)?;
        control::author_events(transaction, topic, |group, local, rng| {
            group.leave_unsynced(local, None, rng)
        })?;
        unsynced_leaves::track_leave(transaction, topic)?;
    }
    Ok(())
}

/// Gives the ratified exclusions a provisional cutoff, while relays cannot confirm the history.
pub(super) fn cut_off_without_history(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<(), Error> {
    // As for a final cutoff, a sync divides the messages. That also tolerates small clock errors.
    reviews::delete_exclusion_times(transaction, topic)?;
    let mut due = plan_decisions(transaction, topic, SyncProgress::FilesOnly)?;
    due.retain(|decision| !decision.lacks_ratification);
    if due.is_empty() {
        return Ok(());
    }
    rotation::rotate_before_membership_event(transaction, topic)?;
    author_decisions(transaction, topic, &due, SyncProgress::FilesOnly)
}

/// A ratification can reactivate an admin whose own exclusion then needs one, and an event has
/// room for only so many cutoffs, so this repeats until nothing new is due.
fn ratify_and_cut_off(
    transaction: &mut Transaction,
    topic: Topic,
    progress: SyncProgress,
) -> Result<(), Error> {
    let mut previous = Vec::new();
    loop {
        let due = plan_decisions(transaction, topic, progress)?;
        if due.is_empty() || due == previous {
            return Ok(());
        }
        rotation::rotate_before_membership_event(transaction, topic)?;
        previous = plan_decisions(transaction, topic, progress)?;
        author_decisions(transaction, topic, &previous, progress)?;
    }
}

/// Returns the due decisions, and records the ratifications that wait for a key.
fn plan_decisions(
    transaction: &mut Transaction,
    topic: Topic,
    progress: SyncProgress,
) -> Result<Vec<Decision>, Error> {
    let (group, distrusted) = (
        transaction.groups.get_joined_group(topic)?,
        reviews::list_rejected_changes(transaction, topic)?,
    );
    let user = transaction.profile.get_user_id()?;
    let mut decisions = group.list_decisions(user, progress, &distrusted);
    if decisions.is_empty() {
        return Ok(decisions);
    }
    let (mut key_ids, blocking_events) = (
        reactivation::list_unsigned_keys(transaction, &group)?,
        unopened_keys::list_blocking_events(transaction, topic)?,
    );
    let mut deferred_users = Vec::new();
    // An excluded signer could otherwise postpone its cutoff for good with further keys.
    let is_blocked = blocking_events.iter().any(|event| event.is_cause && !event.is_late);
    if progress > SyncProgress::FilesOnly && is_blocked {
        // A final cutoff could end the block, and a ratification could omit the hidden removal.
        let due = std::mem::take(&mut decisions);
        decisions = group.list_decisions(user, SyncProgress::Control, &distrusted);
        decisions.retain(|it| blocking_events.iter().all(|event| event.signer.user != it.user));
        deferred_users.extend(due.iter().filter(|it| !decisions.contains(it)).map(|it| it.user));
        key_ids.extend(blocking_events.iter().map(|event| event.key_id));
    }
    deferred_users.extend(group.defer_ratifications(
        &mut decisions,
        &distrusted,
        &load_keys(transaction, key_ids)?,
    ));
    deferred_users
        .into_iter()
        .try_for_each(|user| reviews::record_deferred_ratification(transaction, topic, user))?;
    Ok(decisions)
}

fn author_decisions(
    transaction: &mut Transaction,
    topic: Topic,
    due: &[Decision],
    progress: SyncProgress,
) -> Result<(), Error> {
    let (mut decisions, mut exclusion_times) = (Vec::new(), Vec::new());
    let distrusted = reviews::list_rejected_changes(transaction, topic)?;
    for decision in due {
        if progress == SyncProgress::FilesOnly {
            exclusion_times.push((
                decision.user,
                reviews::get_exclusion_time(transaction, topic, decision.user)?,
            ));
        }
        let mut last_seen = list_covered_messages(transaction, topic, decision.user)?;
        let users =
            transaction.groups.get_joined_group(topic)?.list_dependent_users(decision, &distrusted);
        for user in users.into_iter().take(MAX_MEMBERS) {
            if last_seen.len() < MAX_LAST_SEEN_COUNT {
                late::update_late_marks(transaction)?;
                last_seen.extend(list_unmarked_messages(transaction, topic, user)?);
            }
        }
        decisions.push((decision.clone(), last_seen));
    }
    let unreadable_keys = list_unreadable_keys(transaction, topic)?;
    let users = Vec::from_iter(transaction.groups.get_joined_group(topic)?.iter_granted_users());
    let logs = transaction
        .user_logs
        .list_revoking_logs(transaction.profile.get_user_id()?, users.into_iter())?;
    let revocation_times = reviews::list_revocation_times(transaction, topic)?;
    let options = DecisionOptions {
        distrusted: &distrusted,
        unreadable_keys: &unreadable_keys,
        logs: &logs,
        exclusion_times: &exclusion_times,
        revocation_times: &revocation_times,
    };
    control::author_events(transaction, topic, |group, local, rng| {
        group.decide(local, decisions, progress, options, rng)
    })
}

/// Returns the `last_seen` of a cutoff for `user`.
pub(super) fn list_covered_messages(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<Vec<LastSeen>, Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let mut last_seen =
        group.limit_last_seen(chains::list_last_seen(transaction, topic, |author| {
            author.user == user
        })?);
    if let Some(epoch) = transaction.retention.find_last_missed_epoch(topic)? {
        group.cover_epochs(user, epoch, &mut last_seen);
    }
    Ok(last_seen)
}

/// Like [`list_covered_messages`], but each chain ends at its last unmarked message. A `user`
/// with a void grant may be an accomplice, so only its admission lifts a mark.
fn list_unmarked_messages(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<Vec<LastSeen>, Error> {
    let (mut tips, mut gaps, mut has_marks) = (Vec::new(), Vec::new(), false);
    for entry in list_covered_messages(transaction, topic, user)? {
        let (author, mut link) =
            (Author { user, device: entry.device }, Some((entry.sequence, entry.id)));
        while let Some((sequence, id)) = link.take() {
            match chains::find_link(transaction, topic, author, (sequence, id))? {
                Some(message) if marks::is_marked_late(transaction, id)? => {
                    (link, has_marks) = (get_previous_link(&message.body), true);
                }
                Some(_) => tips.push(LastSeen { sequence, id, ..entry }),
                None => gaps.extend((id == entry.id).then_some(entry)),
            }
        }
    }
    // A gap or bound above the remaining tips would cover the marked messages before it.
    gaps.retain(|gap| {
        !has_marks || tips.iter().any(|tip| tip.device == gap.device && tip.sequence > gap.sequence)
    });
    Ok([tips, gaps].concat())
}

/// Lists the key events that this device cannot open, or that have messages which it cannot read.
fn list_unreadable_keys(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Vec<Envelope>, Error> {
    let mut key_ids =
        transaction.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?;
    key_ids.extend(transaction.gate.list_condition_kind_roots(topic, ConditionKind::SECRET)?);
    let group = transaction.groups.get_joined_group(topic)?;
    let first_epoch = group.find_first_epoch(transaction.profile.get_user_id()?);
    for key_id in group.list_keys() {
        if group.get_epoch(key_id) >= first_epoch
            && transaction.keyring.find_verified_secret(key_id)?.is_none()
            && !transaction.gate.list_opaque(&key_id.key_prefix().0)?.is_empty()
        {
            key_ids.push(key_id);
        }
    }
    load_keys(transaction, key_ids)
}

fn load_keys(transaction: &mut Transaction, key_ids: Vec<EventId>) -> Result<Vec<Envelope>, Error> {
    key_ids.into_iter().filter_map(|id| transaction.records.find_envelope(id).transpose()).collect()
}
