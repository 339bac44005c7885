//! Invites the users of a grant whose author may be lost. See `journal/bugs/joiner-is-never-invited.md`.
//!
//! A device whose invitations are saved confirms that in the group's inbox. Without a confirmation,
//! the members take turns to look up the users and send the invitations and inbox entries themselves.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_group::{AuthorError, Notice, RevocationInbox, SyncProgress, seal_notice};
use hoska_wire::{EventId, Topic};

use crate::authoring::rotation;
use crate::logs::{recovery_inbox, sibling_inbox};
use crate::notices;
use crate::permits::{announcements, blockers};
use crate::tasks::unconfirmed_grants::{AWAITS_RECEIPTS, AWAITS_TURN};
use crate::tasks::{lookups, unconfirmed_grants};
use crate::transaction::Transaction;

/// Announces this device's grants whose invitations wait for a lookup. An export or a LAN peer
/// takes them to members without it.
pub fn announce_unchecked_grants(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if transaction.freshness.get_sync_progress(topic) > SyncProgress::FilesOnly {
        return Ok(());
    }
    for id in
        unconfirmed_grants::list_unconfirmed_grants(transaction, topic, AWAITS_RECEIPTS, None)?
    {
        let users = transaction.deferred_events.list_withheld_users(topic)?;
        let group = transaction.groups.get_joined_group(topic)?;
        if group.is_authored_by(id, transaction.profile.get_device_id())
            && group.list_invitees(id).iter().any(|entry| users.contains(&entry.author.user))
        {
            announcements::announce_unchecked_grant(transaction, &group, id)?;
        }
    }
    Ok(())
}

/// Takes this device's turn, unless the group is not synced and a confirmation may be saved.
pub fn invite_unconfirmed_users(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    for id in unconfirmed_grants::list_unconfirmed_grants(transaction, topic, AWAITS_TURN, None)? {
        if !transaction.freshness.is_synced(topic) || !transaction.groups.is_live_in(topic)? {
            break;
        }
        // The author can be lost between the uploads of its grant and of the key after it.
        if transaction.groups.get_joined_group(topic)?.find_first_key_after(id).is_none() {
            match blockers::check_not_blocked(transaction, topic)
                .and_then(|()| rotation::rotate_key(transaction, topic, None))
            {
                Err(error) if error.is_refused_by_rules() => continue,
                result => result?,
            }
        }
        repeat_invitations(transaction, topic, id)?;
    }
    Ok(())
}

/// Everything but the recovery entries waits for a lookup, so a revoked device learns no group.
fn repeat_invitations(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let Some(key) = group.find_first_key_after(id) else {
        return unconfirmed_grants::delete_unconfirmed_grant(transaction, topic, id);
    };
    let (notice, mut users) =
        (Notice::Invitation { group: topic, key_id: key.id }, BTreeSet::new());
    for entry in group.list_invitees(id) {
        if entry.author.device == transaction.profile.get_device_id() {
            continue;
        }
        let rng = &mut transaction.environment.rng;
        let invitation =
            match seal_notice(transaction.profile.get_secrets(), &entry.keys, &notice, rng) {
                Err(AuthorError::InvalidRecipient) => continue,
                result => result?,
            };
        transaction.deferred_events.withhold_invitation(topic, entry.author, invitation.id())?;
        notices::store_own_notice(transaction, &invitation)?;
        users.insert(entry.author.user);
    }
    for member in group.get_current_view().members.iter().filter(|it| users.contains(&it.user)) {
        recovery_inbox::record_in_recovery_inbox(transaction, &group, &member.log)?;
        sibling_inbox::withhold_sibling_entry(
            transaction,
            topic,
            &group.build_contact("", &member.log).log,
        )?;
        lookups::request_lookup(transaction, topic, &RevocationInbox::new(&member.log))?;
    }
    unconfirmed_grants::adopt_grant(transaction, topic, id)
}
