//! Sends existing keys to another device. Their secrets need a permit.

use std::collections::HashMap;
use std::time::Duration;

use hoska_base::Error;
use hoska_base::model::{BlockerKind, SealingBlocker};
use hoska_group::{Author, DeviceId, Group, Secret, UserId};
use hoska_wire::{EventId, Topic};

use crate::notices;
use crate::permits::permit;
use crate::permits::permit::{SealPermit, Subject, Timing};
use crate::tasks::{queued_changes, rounds};
use crate::transaction::Transaction;

/// How often a group that holds its outbox asks relays again, which could not confirm it.
const HELD_POLL_INTERVAL: Duration = Duration::from_secs(1);

pub fn queue_keyring(
    transaction: &mut Transaction,
    topic: Topic,
    sibling: DeviceId,
) -> Result<(), Error> {
    transaction.deferred_events.queue_keyring(topic, sibling)?;
    transaction.work.add_group(topic);
    Ok(())
}

/// Sends the keyring to the new siblings that are still live. It waits for a sync or an export,
/// so that revoking a mistaken link before then keeps the history from that device.
pub fn send_keyrings(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !transaction.deferred_events.has_queued_keyrings(topic)? {
        return Ok(());
    }
    let user = transaction.profile.get_user_id()?;
    if transaction.groups.is_live_in(topic)?
        && let Err(blocker) = permit::find_sealing_blocker(
            transaction,
            topic,
            Subject::Secrets(user),
            Timing::Immediate,
        )?
    {
        return match blocker.to_warning() {
            Some(_) => wait_for_exit(transaction, topic, &blocker).map(drop),
            None => Err(Error::NotSynced(topic)),
        };
    }
    for device in transaction.deferred_events.take_keyring_devices(topic)? {
        let group = transaction.groups.get_joined_group(topic)?;
        share_keys(transaction, &group, Author { user, device }, &group.list_keys())?;
        queued_changes::update_invitee_inboxes(transaction, topic)?;
    }
    Ok(())
}

/// Sends `recipient` those of the keys `key_ids` that it may have. Without a permit it gets only
/// control keys, which may end its own blocker, and it requests the secrets again.
pub fn share_keys(
    transaction: &mut Transaction,
    group: &Group,
    recipient: Author,
    key_ids: &[EventId],
) -> Result<(), Error> {
    if key_ids.is_empty() {
        return Ok(());
    }
    let subject = Subject::Secrets(recipient.user);
    let mut secrets =
        match permit::find_sealing_blocker(transaction, group.id(), subject, Timing::Immediate)? {
            Ok(permit) => load_shared_secrets(transaction, &permit, key_ids)?,
            Err(_) => HashMap::new(),
        };
    // A revocation that is known only from another group already ends the right to keys.
    let known_log =
        transaction.user_logs.find_known_log(transaction.profile.find_contact(), recipient.user)?;
    if known_log.is_some_and(|log| !group.is_live_with_log(recipient, &log)) {
        return Ok(());
    }
    let shares = group.share_keys(recipient, key_ids, |key_id| secrets.remove(&key_id));
    let Some((recipient_keys, notices)) = shares else { return Ok(()) };
    notices.iter().try_for_each(|notice| notices::send_notice(transaction, &recipient_keys, notice))
}

/// Returns true if [`share_keys`] would include secrets for a device of `user`.
pub fn can_share_secrets(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<bool, Error> {
    Ok(permit::find_sealing_blocker(transaction, topic, Subject::Secrets(user), Timing::Immediate)?
        .is_ok())
}

fn load_shared_secrets(
    transaction: &mut Transaction,
    _: &SealPermit,
    key_ids: &[EventId],
) -> Result<HashMap<EventId, Secret>, Error> {
    let find_secret =
        |&id| Some(transaction.keyring.find_secret(id).transpose()?.map(|secret| (id, secret)));
    key_ids.iter().filter_map(find_secret).collect()
}

/// Arranges that the outbox is tried again once `blocker` may have ended. Returns true if the group
/// stays work until its next sync. The end of a lookup, and any change, makes it work again.
pub fn wait_for_exit(
    transaction: &mut Transaction,
    topic: Topic,
    blocker: &SealingBlocker,
) -> Result<bool, Error> {
    match blocker.kind {
        BlockerKind::Unsynced
            if !blocker.is_held && !rounds::has_current_round(transaction, topic)? =>
        {
            return Ok(true);
        }
        BlockerKind::Unsynced if transaction.change_batches.has_any_changes(topic) => {}
        BlockerKind::Unsynced => transaction.work.limit_work_delay(HELD_POLL_INTERVAL),
        BlockerKind::UndecidedExclusion => {
            // After the timeout, this device's own review resumes the work.
            let delay = transaction.ratification_waits.start_wait(topic, &blocker.user_ids);
            if !delay.is_zero() {
                transaction.work.limit_work_delay(delay);
            }
        }
        _ => {}
    }
    Ok(false)
}
