//! Runs the audits that follow a seal, and supplies a key whose wraps are bad to its whole roster.

use std::time::Duration;

use hoska_base::Error;
use hoska_group::{AuthorError, Secret, seal_notice};
use hoska_wire::{EventId, Topic};

use crate::authoring::rotation;
use crate::notices;
use crate::permits::key_shares;
use crate::permits::permit::{self, SealPermit, Subject, Timing};
use crate::transaction::Transaction;

/// How often a repair that is blocked tries again.
const REPAIR_POLL_INTERVAL: Duration = Duration::from_secs(5);

pub fn start_next_audit(transaction: &mut Transaction) -> Result<(), Error> {
    while let Some((topic, key_id)) = transaction.wrap_audits.find_queued_key()? {
        let local = transaction.profile.get_signer()?.as_local().to_author();
        let group = transaction.groups.find_group(topic)?;
        let inputs = group.zip(transaction.keyring.find_secret(key_id)?);
        match inputs.and_then(|(group, secret)| group.start_wrap_audit(local, key_id, &secret)) {
            Some(audit) => {
                transaction.wrap_audits.start_audit(topic, key_id, audit);
                break;
            }
            // The user has deleted the group.
            None => transaction.wrap_audits.finish_audit(topic, key_id)?,
        }
    }
    Ok(())
}

/// Repairs the keys of `topic` that have failed their audit, under the conditions for sealing a message.
/// Returns true if the group stays work until its next sync.
pub fn repair_bad_keys(
    transaction: &mut Transaction,
    topic: Topic,
    timing: Timing,
) -> Result<bool, Error> {
    let keys = Vec::from_iter(transaction.wrap_audits.iter_bad_keys().filter(|it| it.0 == topic));
    for (_, key_id) in keys {
        // The user may have deleted the group.
        if transaction.groups.find_group(topic)?.is_some() {
            match permit::find_sealing_blocker(transaction, topic, Subject::Message, timing)? {
                Ok(permit) => repair_wraps(transaction, &permit, key_id)?,
                Err(blocker) => {
                    transaction.work.limit_work_delay(REPAIR_POLL_INTERVAL);
                    return key_shares::wait_for_exit(transaction, topic, &blocker);
                }
            }
        }
        transaction.wrap_audits.finish_audit(topic, key_id)?;
    }
    Ok(false)
}

/// Queues what correct wraps would have been, as uploads that the group's messages wait for.
fn repair_wraps(
    transaction: &mut Transaction,
    permit: &SealPermit,
    key_id: EventId,
) -> Result<(), Error> {
    let topic = permit.get_topic();
    // Otherwise each recipient of the secret would seal under the key, and repair it again.
    match rotation::rotate_key(transaction, topic, None) {
        Err(error) if error.is_refused_by_rules() => {}
        result => result?,
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let secret: Option<Secret> = transaction.keyring.find_secret(key_id)?;
    let Some(key) = group.get_key_view(key_id) else { return Ok(()) };
    let signer = transaction.profile.get_signer()?;
    let recipients = key.view.iter_roster().map(|entry| entry.author);
    for recipient in recipients.filter(|&it| it != signer.as_local().to_author()) {
        let known_log =
            transaction.user_logs.find_known_log(Some(&signer.contact), recipient.user)?;
        let shares = group.share_keys(recipient, &[key_id], |_| secret.clone());
        let is_live = known_log.is_none_or(|log| group.is_live_with_log(recipient, &log));
        let Some((keys, notices)) = shares.filter(|_| is_live) else { continue };
        for notice in notices {
            let rng = &mut transaction.environment.rng;
            match seal_notice(&signer.secrets, &keys, &notice, rng) {
                // A low-order key has no correct wrap either.
                Err(AuthorError::InvalidRecipient) => {}
                envelope => {
                    let envelope = envelope?;
                    transaction.uploads.queue_invitation_upload(topic, &envelope)?;
                    notices::store_own_notice(transaction, &envelope)?;
                }
            }
        }
    }
    Ok(())
}
