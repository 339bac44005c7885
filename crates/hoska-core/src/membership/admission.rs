//! Keeps a revoked device out of a create or grant whose contact predates the revocation.

use std::collections::BTreeMap;

use hoska_base::Error;
use hoska_group::{Authored, Contact};
use hoska_wire::{Envelope, Topic};

use crate::authoring::control;
use crate::logs::{known_logs, recovery_inbox, sibling_inbox};
use crate::notices;
use crate::permits::admission::Admission;
use crate::permits::{blockers, invitations};
use crate::tasks::{lookups, queued_removals};
use crate::transaction::Transaction;

/// Returns the contacts with the revocations that this device knows or has imported.
pub(super) fn update_contacts(
    transaction: &mut Transaction,
    admission: &Admission,
) -> Result<Vec<Contact>, Error> {
    let mut contacts = Vec::new();
    for (mut contact, inbox) in admission.get_entries().iter().cloned() {
        crate::tasks::offboardings::Offboardings::new(*transaction.gate).check_contact(&contact)?;
        for envelope in notices::list_notices(transaction, inbox.topic())? {
            if let Some(log) = inbox.open_log(&envelope) {
                known_logs::record_log(transaction, &log)?;
            }
        }
        transaction.user_logs.merge_revocations(&mut contact.log)?;
        // Whoever copies the contact from this group needs a sibling key, unless a lookup has one.
        let known = transaction.user_logs.find_revoking_log(inbox.user_id())?;
        if known.is_some_and(|known| !known.list_sibling_keys().is_empty()) {
            contact.log = contact.log.without_sibling_keys();
        }
        contacts.push(contact);
    }
    Ok(contacts)
}

/// Like [`crate::permits::invitations::defers_invitations`], for the key that admits the contacts of `admission` to the group
/// `topic`, or to a new one.
pub(super) fn defers_admission(
    transaction: &mut Transaction,
    topic: Option<Topic>,
    admission: &Admission,
) -> Result<bool, Error> {
    Ok(admission.awaits_lookups()
        || match topic {
            Some(topic) => invitations::defers_invitations(transaction, topic)?,
            // A sibling may have removed one of the users, which only a synced inbox shows.
            None => {
                transaction.profile.get_signer()?.contact.log.iter_live_devices().count() > 1
                    && !blockers::has_current_view(transaction, transaction.profile.get_inbox())?
            }
        })
}

/// Like [`crate::authoring::control::submit`], for the events that grant the contacts of `admission`.
pub(super) fn submit_admission(
    transaction: &mut Transaction,
    mut authored: Authored,
    admission: &Admission,
) -> Result<(), Error> {
    let needs_sync = invitations::needs_sync_to_invite(transaction, &authored)?;
    let (topic, invitations) = (authored.group, std::mem::take(&mut authored.invitations));
    let is_creation = transaction.groups.find_group(topic)?.is_none();
    let event_ids = Vec::from_iter(authored.events.iter().map(Envelope::id));
    control::submit_events(transaction, authored, needs_sync)?;
    let group = transaction.groups.get_joined_group(topic)?;
    let mut roster = Vec::from_iter(group.get_current_view().iter_roster());
    roster.retain(|entry| {
        admission.get_entries().iter().any(|(_, inbox)| inbox.user_id() == entry.author.user)
    });
    for (contact, inbox) in admission.get_entries() {
        recovery_inbox::record_in_recovery_inbox(transaction, &group, &contact.log)?;
        let outcome = admission.lookups.get(&inbox.user_id()).copied();
        lookups::track_unsaved_grant(transaction, topic, inbox, outcome)?;
        if let Some(&head) = event_ids.last() {
            queued_removals::record_own_grant(transaction, topic, inbox.user_id(), head)?;
        }
    }
    let authors = roster.iter().map(|entry| entry.author);
    let unchecked: BTreeMap<_, _> = authors
        .filter(|author| !admission.lookups.contains_key(&author.user))
        .map(|author| (author.device.derive_inbox_topic(), author))
        .collect();
    for invitation in &invitations {
        let recipient = unchecked.get(&invitation.topic());
        if let Some(&recipient) = recipient {
            transaction.deferred_events.withhold_invitation(topic, recipient, invitation.id())?;
        }
        // A device that joined now would invite the others before their lookups have ended.
        let awaits_others = recipient.is_none() && (is_creation || admission.awaits_lookups());
        invitations::submit_invitation(
            transaction,
            topic,
            invitation,
            needs_sync || awaits_others,
        )?;
    }
    for (contact, inbox) in admission.get_entries() {
        match admission.lookups.contains_key(&inbox.user_id()) {
            true => sibling_inbox::record_in_sibling_inbox(transaction, &group, &contact.log)?,
            false => sibling_inbox::withhold_sibling_entry(transaction, topic, &contact.log)?,
        }
    }
    Ok(())
}
