//! Submits the control events that this device authors.

use hoska_base::Error;
use hoska_group::{Author, AuthorError, Authored, ControlEvent, Group, LocalDevice};
use hoska_wire::{Envelope, Topic};
use rand::rngs::StdRng;

use crate::permits::{invitations, key_shares};
use crate::processors::control_events;
use crate::standing::{own_additions, updates};
use crate::tasks::{rounds, unconfirmed_grants};
use crate::transaction::Transaction;

/// Submits the events that `author` returns for the group and this device.
pub fn author_events(
    transaction: &mut Transaction,
    topic: Topic,
    author: impl FnOnce(&Group, LocalDevice, &mut StdRng) -> Result<Authored, AuthorError>,
) -> Result<(), Error> {
    let (signer, group) =
        (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
    let local =
        signer.as_local().with_deferral(invitations::defers_invitations(transaction, topic)?);
    let authored = author(&group, local, &mut transaction.environment.rng)?;
    // Without this reference, the group changes in place instead of being copied.
    drop(group);
    submit(transaction, authored)
}

/// Applies and queues the events of one operation. A sibling that they admit gets the keyring,
/// and a restored user the keys that it has missed.
pub(super) fn submit(transaction: &mut Transaction, authored: Authored) -> Result<(), Error> {
    let needs_sync = invitations::needs_sync_to_invite(transaction, &authored)?;
    submit_events(transaction, authored, needs_sync)
}

/// Like [`submit`]. `needs_sync` is the result of [`crate::permits::invitations::needs_sync_to_invite`].
pub fn submit_events(
    transaction: &mut Transaction,
    authored: Authored,
    needs_sync: bool,
) -> Result<(), Error> {
    let Authored { group: topic, events, secrets, invitations } = authored;
    rounds::check_freshness(transaction, topic)?;
    let previous_view =
        transaction.groups.find_group(topic)?.map(|group| group.get_current_view().clone());
    let has_membership_event = events.iter().any(|event| event.header().key_id().is_some());
    let group = transaction.groups.find_group(topic)?.filter(|_| has_membership_event);
    let mut restored = group.map(|group| group.list_membership_gaps().to_vec()).unwrap_or_default();
    // With all keys known first, a create event applies without waiting for its successor.
    for (key_id, secret) in &secrets {
        transaction.keyring.add_verified_secret(&mut transaction.gate, *key_id, secret)?;
        transaction.user_logs.record_own_key(topic, *key_id);
        transaction.freshness.record_own_key(topic, *key_id, needs_sync);
        for envelope in events.iter().filter(|envelope| envelope.id() == *key_id) {
            let event = ControlEvent::open(envelope, &secret.derive_control_key());
            control_events::add_held_keys(transaction, topic, &event.map_err(AuthorError::from)?)?;
        }
    }
    let event_ids = Vec::from_iter(events.iter().map(Envelope::id));
    for envelope in &events {
        invitations::queue_authored_event(transaction, envelope, needs_sync)?;
        control_events::admit_own_event(transaction, envelope)?;
        unconfirmed_grants::adopt_grant(transaction, topic, envelope.id())?;
    }
    events
        .iter()
        .try_for_each(|envelope| invitations::store_key_invitations(transaction, envelope))?;
    for invitation in &invitations {
        invitations::submit_invitation(transaction, topic, invitation, needs_sync)?;
    }
    updates::update_changed_groups(transaction)?;

    let (Some(previous_view), Some(own)) = (previous_view, transaction.profile.get_author()) else {
        return Ok(());
    };
    let group = transaction.groups.get_joined_group(topic)?;
    own_additions::track_additions(transaction, &group, &event_ids, &previous_view)?;
    restored.retain(|membership_gap| {
        !group.list_membership_gaps().iter().any(|it| it.user == membership_gap.user)
    });
    for entry in group.get_current_view().iter_roster() {
        if previous_view.find_index(entry.author).is_none()
            || restored.iter().any(|membership_gap| membership_gap.user == entry.author.user)
        {
            let Author { user, device } = entry.author;
            if user == own.user {
                key_shares::queue_keyring(transaction, topic, device)?;
            } else {
                key_shares::share_keys(
                    transaction,
                    &group,
                    entry.author,
                    &group.list_restored_keys(user),
                )?;
            }
        }
    }
    if transaction.freshness.is_synced(topic) {
        key_shares::send_keyrings(transaction, topic)
    } else {
        Ok(())
    }
}
