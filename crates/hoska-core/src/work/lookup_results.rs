//! The lookups of revocations that the sync protocol makes, and what their ends resume.

use hoska_base::Error;
use hoska_group::RevocationInbox;
use hoska_sync::store::LookupOutcomes;

use crate::identity::resets;
use crate::logs::{delegation, unchecked_exclusions};
use crate::membership::checked_grants;
use crate::tasks::lookups;
use crate::transaction::Transaction;

/// Lists the users that need a lookup.
pub fn list_unchecked_users(transaction: &Transaction) -> Result<Vec<RevocationInbox>, Error> {
    let mut inboxes = lookups::list_lookup_inboxes(transaction)?;
    if let Some(own) = unchecked_exclusions::find_unchecked_inbox(transaction)?
        && inboxes.iter().all(|inbox| inbox.user_id() != own.user_id())
    {
        inboxes.push(own);
    }
    Ok(inboxes)
}

/// Schedules the rotations that the lookups have made necessary, and releases invitations.
pub fn finish_lookups(
    transaction: &mut Transaction,
    outcomes: &LookupOutcomes,
) -> Result<(), Error> {
    for (&user, outcome) in outcomes {
        // A device that is not linked yet also makes the lookups of its calls.
        if transaction.profile.get_author().is_some_and(|own| own.user == user) {
            resets::finish_own_lookup(transaction, *outcome)?;
        }
        for topic in lookups::list_unchecked_groups(transaction, user)? {
            checked_grants::finish_grant(transaction, topic, user)?;
            lookups::finish_grant_lookup(transaction, topic, user)?;
        }
        lookups::record_lookup_outcome(transaction, user, *outcome)?;
    }
    for topic in transaction.groups.list_topics(|row| row.is_pending)? {
        delegation::delegate_log_delivery(transaction, topic)?;
    }
    lookups::load_blocked_groups(transaction)
}
