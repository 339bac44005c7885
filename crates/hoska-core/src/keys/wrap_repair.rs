//! Runs the audits that follow a seal, and supplies a key whose wraps are bad to its whole roster.

use hoska_group::{AuthorError, Secret, seal_notice};
use hoska_wire::{EventId, Topic};

use crate::Engine;
use crate::transaction::Transaction;
use hoska_base::Error;

impl Engine {
    /// Returns whether [`Self::advance_wrap_audit`] may have work. It does no I/O.
    pub(crate) fn has_wrap_audits(&self) -> bool {
        self.group_caches.audits.may_have_audits
    }

    /// Does about a millisecond of the queued audits. Only the last step of each commits.
    pub(crate) fn advance_wrap_audit(&mut self) -> Result<(), Error> {
        if !self.group_caches.audits.is_running() {
            self.transact(start_next_audit)?;
        }
        let Some((topic, key_id, is_correct)) = self.group_caches.audits.advance() else {
            return Ok(());
        };
        self.transact(|transaction| {
            if !is_correct {
                tracing::warn!(%topic, %key_id, "a key has bad wraps, so its secret is sent to each device");
                repair_wraps(transaction, topic, key_id)?;
            }
            transaction.wrap_audits.finish_audit(topic, key_id)?;
            start_next_audit(transaction)
        })
    }
}

fn start_next_audit(transaction: &mut Transaction) -> Result<(), Error> {
    while let Some((topic, key_id)) = transaction.wrap_audits.find_queued_key()? {
        let local = transaction.get_signer()?.as_local().to_author();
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

/// Queues what correct wraps would have been, as uploads that the group's messages wait for. It needs
/// no permit: the seal had one for this roster.
fn repair_wraps(transaction: &mut Transaction, topic: Topic, key_id: EventId) -> Result<(), Error> {
    // Otherwise each recipient of the secret would seal under the key, and repair it again.
    match transaction.rotate_key(topic, None) {
        Err(error) if error.is_refused_by_rules() => {}
        result => result?,
    }
    let group = transaction.groups.get_joined_group(topic)?;
    let secret: Option<Secret> = transaction.keyring.find_secret(key_id)?;
    let Some(key) = group.get_key_view(key_id) else { return Ok(()) };
    let signer = transaction.get_signer()?;
    let recipients = key.view.iter_roster().map(|entry| entry.author);
    for recipient in recipients.filter(|&it| it != signer.as_local().to_author()) {
        let known_log =
            transaction.user_logs.find_known_log(Some(&signer.contact), recipient.user)?;
        let shares = group.share_keys(recipient, &[key_id], |_| secret.clone());
        let is_live = known_log.is_none_or(|log| group.is_live_with_log(recipient, &log));
        let Some((keys, notices)) = shares.filter(|_| is_live) else { continue };
        for notice in notices {
            let rng = &mut transaction.memory.environment.rng;
            match seal_notice(&signer.secrets, &keys, &notice, rng) {
                // A low-order key has no correct wrap either.
                Err(AuthorError::InvalidRecipient) => {}
                envelope => {
                    let envelope = envelope?;
                    transaction.uploads.queue_invitation_upload(topic, &envelope)?;
                    transaction.store_own_notice(&envelope)?;
                }
            }
        }
    }
    Ok(())
}
