//! Decides when a key invites, and what the devices that it leaves out get meanwhile. See
//! `journal/invitations-in-key-events.md`.
//!
//! A key defers its invitations while a lookup may show that a device is revoked, or a sync may show a
//! concurrent removal that the device could not open. Each deferred device has an invitation notice, for
//! exports and LAN peers. Relays get a later key instead, and the notice only if no key replaces it.
//! An admission without a sync waits too, so that it is saved together with that key.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_group::{Authored, SyncProgress};
use hoska_wire::{Envelope, Topic};

use crate::notices;
use crate::tasks::unconfirmed_grants;
use crate::transaction::Transaction;

/// Returns true if a new key of the group must leave its invitations to a later one. A message
/// is then sealed without them, because relays would deliver them to a revoked device too.
pub fn defers_invitations(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(!transaction.freshness.is_synced(topic)
        || transaction.freshness.get_sync_progress(topic) == SyncProgress::FilesOnly
        || transaction.deferred_events.has_withheld_invitations(topic)?
        || unconfirmed_grants::has_unchecked_invitees(transaction, topic)?)
}

/// Stores the invitations of this device's key `envelope` for LAN peers, and discards the queued
/// notices that they replace. Relays take them from the key.
pub fn store_key_invitations(
    transaction: &mut Transaction,
    envelope: &Envelope,
) -> Result<(), Error> {
    let mut inboxes = BTreeSet::new();
    for invitation in envelope.iter_invitations() {
        notices::store_own_notice(transaction, &invitation.to_envelope())?;
        inboxes.insert(invitation.get_inbox());
    }
    if !inboxes.is_empty() {
        for notice in list_queued_events(transaction, envelope.topic())? {
            if inboxes.contains(&notice.topic()) {
                transaction.deferred_events.delete_queued_event(notice.id())?;
            }
        }
    }
    Ok(())
}

/// Returns true if `authored`, which is not submitted yet, waits for a sync: the group exists
/// and is not synced, and `authored` admits a device or follows a queued admission.
pub fn needs_sync_to_invite(
    transaction: &mut Transaction,
    authored: &Authored,
) -> Result<bool, Error> {
    let topic = authored.group;
    if transaction.freshness.is_synced(topic) {
        return Ok(false);
    }
    let Some(group) = transaction.groups.find_group(topic)? else { return Ok(false) };
    let roster = group.get_current_view().iter_roster();
    let inboxes = BTreeSet::from_iter(roster.map(|it| it.author.device.derive_inbox_topic()));
    Ok(authored.invitations.iter().any(|invitation| !inboxes.contains(&invitation.topic()))
        || transaction.deferred_events.has_queued_invitations(topic)?)
}

/// Stores an invitation to `topic`, and uploads it unless it waits for a sync or a lookup.
/// `needs_sync` is the result of [`needs_sync_to_invite`].
pub fn submit_invitation(
    transaction: &mut Transaction,
    topic: Topic,
    invitation: &Envelope,
    needs_sync: bool,
) -> Result<(), Error> {
    if needs_sync && transaction.groups.is_live_in(topic)? {
        transaction.deferred_events.queue_event(topic, invitation.id())?;
        transaction.work.add_group(topic);
    }
    upload_invitation_if_ready(transaction, topic, invitation)?;
    notices::store_own_notice(transaction, invitation)
}

/// Uploads an event that this device has authored, or keeps it with the invitations that it causes.
pub fn queue_authored_event(
    transaction: &mut Transaction,
    envelope: &Envelope,
    needs_sync: bool,
) -> Result<(), Error> {
    if !needs_sync || !transaction.groups.is_live_in(envelope.topic())? {
        return transaction.uploads.queue_own_upload(envelope, None);
    }
    transaction.deferred_events.queue_event(envelope.topic(), envelope.id())?;
    transaction.work.add_group(envelope.topic());
    Ok(())
}

/// Uploads the group's own events among the queued ones. Call it before a merge, which follows them.
pub fn release_admissions(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if has_withheld_key(transaction, topic)? {
        return Ok(());
    }
    let mut events = list_queued_events(transaction, topic)?;
    events.retain(|event| event.topic() == topic);
    events.sort_by_key(|event| (event.header().epoch, event.header().key_id().is_some()));
    for event in events {
        transaction.deferred_events.delete_queued_event(event.id())?;
        transaction.uploads.queue_own_upload(&event, None)?;
    }
    Ok(())
}

/// Call it after any merge that is due, or when this device can no longer make one.
pub fn release_invitations(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if has_withheld_key(transaction, topic)? {
        return Ok(());
    }
    release_admissions(transaction, topic)?;
    for id in transaction.deferred_events.take_queued_events(topic)? {
        if let Some(invitation) = transaction.records.find_envelope(id)? {
            upload_invitation_if_ready(transaction, topic, &invitation)?;
        }
    }
    Ok(())
}

/// Lists the admissions and invitation notices that wait for a sync of the group.
fn list_queued_events(transaction: &Transaction, topic: Topic) -> Result<Vec<Envelope>, Error> {
    let ids = transaction.deferred_events.list_queued_ids(topic)?;
    ids.into_iter().filter_map(|id| transaction.records.find_envelope(id).transpose()).collect()
}

/// Returns true if a queued key waits for a sync with relays, for which no LAN peer stands in.
fn has_withheld_key(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    if transaction.freshness.get_sync_progress(topic) == SyncProgress::FilesOnly {
        for id in transaction.deferred_events.list_queued_ids(topic)? {
            if transaction.unverified_imports.is_withheld(topic, id)? {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

fn upload_invitation_if_ready(
    transaction: &mut Transaction,
    topic: Topic,
    invitation: &Envelope,
) -> Result<(), Error> {
    if transaction.deferred_events.is_deferred(topic, invitation.id())? {
        return Ok(());
    }
    transaction.uploads.queue_invitation_upload(topic, invitation)
}
