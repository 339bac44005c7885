//! Passes a log to the members of a group that this device cannot take it to.

use hoska_base::Error;
use hoska_group::{Notice, RevocationInbox, RosterEntry, UserLog};
use hoska_wire::Topic;

use crate::logs::sibling_inbox;
use crate::notices;
use crate::tasks::lookups;
use crate::transaction::Transaction;

/// Returns true if the user is a member and the group has not admitted this device. No notice
/// changes that, or a false one would keep a reset from the group, or end the wait.
pub fn awaits_admission(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let (user, group) =
        (transaction.profile.get_user_id()?, transaction.groups.get_joined_group(topic)?);
    Ok(!transaction.groups.is_live_in(topic)?
        && !transaction.profile.is_revoked()
        && group.get_current_view().find_member(user).is_some())
}

/// Sends the user's log to other members if this device cannot take it to the group, and returns
/// true in that case: the group does not have this device or has dropped its user, or the log has
/// no live device or voids the user's grants.
pub fn delegate_log_delivery(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let (log, group) = (
        transaction.profile.get_signer()?.contact.log.clone(),
        transaction.groups.get_joined_group(topic)?,
    );
    let is_pending = awaits_admission(transaction, topic)?;
    // A readmission would bring back the devices that a dropped user has revoked since.
    let is_stranded = match group.find_dropped_user(log.user_id()) {
        Some(dropped) => log.has_revocation_outside(Some(&dropped.contact.log)),
        None => log.iter_live_devices().next().is_none() && group.lacks_log_entries(&log),
    };
    let introducers = || (is_pending || is_stranded).then(|| group.list_introducers());
    let Some(delegates) = group.list_log_delegates(&log).or_else(introducers) else {
        return Ok(false);
    };
    if let Some(inbox) = group.derive_inbox().filter(|_| is_pending) {
        sibling_inbox::track_unjoined_group(transaction, inbox)?;
        sibling_inbox::send_log_to_unjoined_groups(transaction)?;
    }
    let notice = Notice::UserLog(log);
    for RosterEntry { author, keys, .. } in delegates {
        if transaction.profile.add_log_delegate(topic, author.device) {
            notices::send_notice(transaction, &keys, &notice)?;
            // This device may know only an old view, whose devices have been replaced since.
            if let Some(log) = group.get_user_log(author.user).filter(|_| is_pending) {
                let inbox = RevocationInbox::new(&log);
                lookups::request_lookup(transaction, topic, &inbox)?;
            }
        }
        let known = transaction.user_logs.find_revoking_log(author.user)?;
        for device in known.iter().flat_map(UserLog::iter_live_devices) {
            if transaction.profile.add_log_delegate(topic, device.id) {
                notices::send_notice(transaction, &device.keys, &notice)?;
            }
        }
    }
    Ok(true)
}

/// Passes another user's `log` on in each group that this device is no longer in and that lacks
/// it. Its sender may know no later member.
pub fn forward_log(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    let (own_user, notice) = (transaction.profile.get_user_id()?, Notice::UserLog(log.clone()));
    for (topic, standing) in transaction.groups.list_epoch_ranges()? {
        let group = if standing.last_epoch.is_some() {
            transaction.groups.find_group(topic)?
        } else {
            None
        };
        let Some(group) = group.filter(|group| group.lacks_log_entries(log)) else { continue };
        for entry in group.list_introducers() {
            if ![own_user, log.user_id()].contains(&entry.author.user) {
                notices::send_notice(transaction, &entry.keys, &notice)?;
            }
        }
    }
    Ok(())
}
