//! Releases the invitations that have waited for a lookup.

use hoska_base::Error;
use hoska_base::model::GroupId;
use hoska_group::{Author, UserId};
use hoska_wire::Topic;

use crate::logs::sibling_inbox;
use crate::permits::invitations;
use crate::tasks::lookups;
use crate::transaction::Transaction;

/// See [`crate::Engine::override_lookups`].
pub fn override_lookups(
    transaction: &mut Transaction,
    group_id: GroupId,
    user_ids: &[UserId],
) -> Result<(), Error> {
    transaction.groups.get_joined_group(group_id)?;
    lookups::repeat_grant_lookups(transaction, group_id)?;
    for &user in user_ids {
        lookups::finish_grant_lookup(transaction, group_id, user)?;
        if !lookups::waive_lookup(transaction, group_id, user)? {
            return Err(Error::from_unknown_id("running lookup of user", user));
        }
        finish_grant(transaction, group_id, user)?;
    }
    lookups::load_blocked_groups(transaction)
}

/// A revoked device gets no invitation, so it does not learn the ID of a group that is new to it.
pub fn finish_grant(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    sibling_inbox::release_sibling_entry(transaction, &group, user)?;
    let mut log = group.get_user_log(user);
    if let (Some(log), Some(known)) =
        (&mut log, transaction.user_logs.find_known_log(transaction.profile.find_contact(), user)?)
        && log.lacks_entries_of(&known)
    {
        *log = log.to_union(&known);
        transaction.groups.require_rotation(topic)?;
        transaction.work.add_group(topic);
    }
    let invitations = transaction.deferred_events.take_withheld_invitations(topic, user)?;
    for (id, device) in invitations {
        if let Some(log) = log.as_ref().filter(|log| log.is_live(device))
            && !transaction.user_logs.is_revoked(log, device)?
            && !group.is_invited_by_key(Author { user, device })
            && let Some(invitation) = transaction.records.find_envelope(id)?
        {
            invitations::submit_invitation(transaction, topic, &invitation, true)?;
        } else {
            transaction.deferred_events.delete_queued_event(id)?;
        }
    }
    Ok(())
}
