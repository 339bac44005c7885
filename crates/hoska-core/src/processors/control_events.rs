//! The processor of create, key and membership events.

use hoska_base::Error;
use hoska_gate::{Candidate, Condition, Ready};
use hoska_group::{Action, Author, ControlEvent, ControlKey, Notice, Rejection, SharedKey};
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::events::admission::Source;
use crate::events::{ConditionKind, discarded_events};
use crate::groups::unopened_events;
use crate::logs::known_logs;
use crate::notices;
use crate::permits::{announcements, blockers, key_shares, unopened_keys};
use crate::processors::arrivals;
use crate::tasks::{reviews, unconfirmed_grants, withheld_imports};
use crate::transaction::Transaction;

/// A create or key event is decrypted before its dependencies are applied, because it holds
/// their control keys: that is how a joiner opens the history from its own key backwards.
pub fn process_key(
    transaction: &mut Transaction,
    candidate: Candidate,
    envelope: &Envelope,
) -> Result<(), Error> {
    announcements::recheck_announced_key(transaction, envelope.topic(), envelope.id())?;
    let Some(control_key) = transaction.keyring.find_control_key(envelope)? else {
        let condition = Condition { id: envelope.id(), condition_kind: ConditionKind::CONTROL_KEY };
        known_logs::recheck_reactivation(transaction, envelope.topic())?;
        transaction.gate.hold(candidate, condition)?;
        return unopened_keys::record_unopened_event(transaction, envelope);
    };
    let event = match ControlEvent::open(envelope, &control_key) {
        Ok(event) => event,
        Err(Rejection::Unsupported) => {
            // Its author may be unknown until its dependencies are applied.
            let dependencies = envelope.header().iter_dependencies();
            let Some(ready) = transaction.gate.check(candidate, dependencies)? else {
                return Ok(());
            };
            return hold_unsupported(transaction, ready, envelope, &control_key);
        }
        Err(rejection) => return reject_control(transaction, candidate, rejection),
    };
    add_held_keys(transaction, envelope.topic(), &event)?;
    match transaction.gate.check(candidate, envelope.header().iter_dependencies())? {
        Some(ready) => apply_control(transaction, ready, envelope, &event, control_key),
        None => unopened_keys::record_unopened_event(transaction, envelope),
    }
}

pub fn process_membership(
    transaction: &mut Transaction,
    candidate: Candidate,
    envelope: &Envelope,
    key_id: EventId,
) -> Result<(), Error> {
    let Some(ready) = transaction.gate.check(candidate, envelope.header().iter_dependencies())?
    else {
        return unopened_keys::record_unopened_event(transaction, envelope);
    };
    let group = transaction.groups.find_group(envelope.topic())?;
    let Some(control_key) = group.and_then(|group| group.get_control_key(key_id).cloned()) else {
        return reject_control(transaction, ready.into(), Rejection::InvalidDependency(key_id));
    };
    match ControlEvent::open(envelope, &control_key) {
        Ok(event) => apply_control(transaction, ready, envelope, &event, control_key),
        Err(Rejection::Unsupported) => hold_unsupported(transaction, ready, envelope, &control_key),
        Err(rejection) => reject_control(transaction, ready.into(), rejection),
    }
}

fn hold_unsupported(
    transaction: &mut Transaction,
    ready: Ready,
    envelope: &Envelope,
    control_key: &ControlKey,
) -> Result<(), Error> {
    forget_unopened_event(transaction, envelope.topic(), envelope.id())?;
    blockers::record_unsupported(transaction, envelope, control_key)?;
    arrivals::hold_for_upgrade(transaction, ready.into())
}

/// Adds the control keys that `event` holds to the keyring, unless their events are applied.
pub fn add_held_keys(
    transaction: &mut Transaction,
    topic: Topic,
    event: &ControlEvent,
) -> Result<(), Error> {
    let group = transaction.groups.find_group(topic)?;
    for (key_id, control_key) in event.held_keys() {
        if !group.as_ref().is_some_and(|group| group.contains(*key_id)) {
            transaction.keyring.add_candidate(
                &mut transaction.gate,
                *key_id,
                &SharedKey::Control(control_key.clone()),
            )?;
        }
    }
    Ok(())
}

fn apply_control(
    transaction: &mut Transaction,
    ready: Ready,
    envelope: &Envelope,
    event: &ControlEvent,
    control_key: ControlKey,
) -> Result<(), Error> {
    let (id, topic) = (envelope.id(), envelope.topic());
    let live_siblings = list_live_siblings(transaction, topic)?;
    reviews::record_if_distrusted(transaction, topic, event)?;
    if let Err(rejection) = update_group(transaction, topic, event)? {
        return reject_control(transaction, ready.into(), rejection);
    }
    let sequence = transaction.groups.settle_event(&mut transaction.gate, ready, control_key)?;
    transaction.buckets.edit_bucket(envelope)?.last_sequence = sequence;
    transaction.keyring.delete_control_candidates(id)?;
    transaction.invitations.close_invitations(transaction.changes, id)?;
    // Anyone can copy a commitment into a key that is rejected, so only an applied one counts.
    if let Some(seal) = envelope.key_seal().filter(|_| event.has_invitees()) {
        transaction
            .invitations
            .close_invitations(transaction.changes, EventId(seal.control_commitment))?;
    }
    blockers::clear_blockers(transaction, topic, id)?;
    forget_unopened_event(transaction, topic, id)?;
    if transaction.groups.is_pending_in(topic)? {
        known_logs::recheck_reactivation(transaction, topic)?;
    }
    if event.is_grant() || id.0 == topic.0 {
        unconfirmed_grants::track_unconfirmed_grant(transaction, topic, id)?;
    }
    for action in event.list_actions() {
        if let Action::Restore(user) = action {
            transaction.answer_log.forget_user(user);
        }
        if transaction.profile.get_author().is_some_and(|own| action == Action::Remove(own.user)) {
            withheld_imports::forget_released_events(transaction, topic)?;
        }
    }
    invite_concurrent_devices(transaction, topic, id)?;
    share_concurrent_key(transaction, topic, id, &live_siblings)
}

/// Validates `event` and applies it to the group in memory.
fn update_group(
    transaction: &mut Transaction,
    topic: Topic,
    event: &ControlEvent,
) -> Result<Result<(), Rejection>, Error> {
    let change = transaction.groups.apply_event(topic, event)?;
    if let Some(group) = &change.created_group {
        let key_ids =
            transaction.gate.list_condition_kind_roots(topic, ConditionKind::CONTROL_KEY)?;
        unopened_events::record_held_events(&transaction.gate, group, key_ids)?;
        if transaction.gate.get_counts().expired > 0 {
            discarded_events::request_events(
                &mut transaction.gate,
                &mut transaction.buckets,
                topic,
            )?;
        }
    }
    if change.has_new_view {
        transaction.user_logs.forget_comparison(topic);
    }
    // A key that is concurrent with a cutoff can be that of a message which it lists, and a
    // review can wait for a merging key.
    if change.created_group.is_some()
        || change.has_new_view
        || change.is_forked
        || transaction.merge_schedule.is_first_wait(topic)
    {
        transaction.changed_groups.insert(topic);
    }
    Ok(change.verdict)
}

fn forget_unopened_event(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    transaction
        .changed_groups
        .extend(unopened_events::delete_event(&transaction.gate, id)?.then_some(topic));
    Ok(())
}

fn reject_control(
    transaction: &mut Transaction,
    candidate: Candidate,
    rejection: Rejection,
) -> Result<(), Error> {
    transaction.invitations.close_invitations(transaction.changes, candidate.event().id)?;
    blockers::clear_blockers(transaction, candidate.event().topic, candidate.event().id)?;
    forget_unopened_event(transaction, candidate.event().topic, candidate.event().id)?;
    Ok(transaction.gate.reject(candidate, &rejection.to_string())?)
}

/// A device whose link is concurrent with a grant of its user may have applied a removal and
/// stopped syncing. Neither author knew both events, so the members that do invite it.
fn invite_concurrent_devices(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    let (Some(group), Some(own)) =
        (transaction.groups.find_group(topic)?, transaction.profile.get_author())
    else {
        return Ok(());
    };
    for (entry, key_id) in group.list_uninvited_devices(id) {
        // The stored standing is stale if this transaction has admitted the own user.
        if entry.author != own && group.is_live(own) {
            notices::send_notice(
                transaction,
                &entry.keys,
                &Notice::Invitation { group: topic, key_id },
            )?;
        }
    }
    Ok(())
}

/// Lists the user's other devices that are live in a group that this device has joined.
fn list_live_siblings(transaction: &mut Transaction, topic: Topic) -> Result<Vec<Author>, Error> {
    let (Some(own), true) =
        (transaction.profile.get_author(), transaction.groups.is_live_in(topic)?)
    else {
        return Ok(Vec::new());
    };
    let log = transaction.profile.get_signer()?.contact.log.clone();
    let mut siblings: Vec<_> = log
        .iter_live_devices()
        .filter(|device| device.id != own.device)
        .map(|device| Author { user: own.user, device: device.id })
        .collect();
    if !siblings.is_empty() {
        let group = transaction.groups.get_joined_group(topic)?;
        siblings.retain(|&sibling| group.is_live(sibling));
    }
    Ok(siblings)
}

/// A key that is concurrent with a sibling's link has no wrap for it, although the user is
/// entitled. Sharing it unasked also repairs a sibling that only exchanges files.
fn share_concurrent_key(
    transaction: &mut Transaction,
    topic: Topic,
    key_id: EventId,
    siblings: &[Author],
) -> Result<(), Error> {
    if siblings.is_empty() || transaction.keyring.find_verified_secret(key_id)?.is_none() {
        return Ok(());
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let Some(key) = group.get_key_view(key_id) else { return Ok(()) };
    for &sibling in siblings {
        if key.view.find_index(sibling).is_none() {
            key_shares::share_keys(transaction, &group, sibling, &[key_id])?;
        }
    }
    Ok(())
}

/// Applies a create, key or membership event of this device, with the checks of a received one.
pub fn admit_own_event(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    debug_assert_eq!(
        envelope.header().class,
        Class::Control,
        "only control events are authored here"
    );
    let Some(candidate) = arrivals::offer_envelope(transaction, envelope, Source::Local)? else {
        return Ok(());
    };
    match envelope.header().key_id() {
        None => process_key(transaction, candidate, envelope),
        Some(key_id) => process_membership(transaction, candidate, envelope, key_id),
    }
}
