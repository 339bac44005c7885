//! How a device that starts from the recovery key finds its user's groups, and enters them.
//!
//! Whoever grants a user leaves the group's ID and a control key in that user's recovery inbox. The
//! secret that opens it is as strong as the recovery key, so a device erases it after one sync.

use hoska_base::Error;
use hoska_group::{
    DeviceSecrets, MAX_LIVE_DEVICES, Notice, RecoveryInbox, RecoveryKey, RevocationInbox, UserLog,
};
use hoska_wire::{Envelope, Topic};
use rand::rngs::StdRng;
use zeroize::Zeroizing;

use crate::logs::{recovery_inbox, sibling_inbox};
use crate::notices;
use crate::tasks::lookups;
use crate::transaction::Transaction;

/// Generates the secrets of a recovered device. The lowest IDs are live, so it takes one above those of
/// `full_log`. The attempts are bounded, or a stolen device could link an ID that blocks every recovery.
pub(crate) fn generate_secrets(full_log: Option<&UserLog>, rng: &mut StdRng) -> DeviceSecrets {
    const MAX_ATTEMPT_COUNT: usize = 1 << 18;
    let max_live_id = full_log.and_then(|log| Some(log.iter_live_devices().last()?.id));
    let mut candidates = (0..MAX_ATTEMPT_COUNT).map(|_| DeviceSecrets::generate(rng));
    let secrets = candidates.find(|secrets| Some(secrets.id()) > max_live_id);
    secrets.unwrap_or_else(|| DeviceSecrets::generate(rng))
}

/// Describes the devices of `log` that nobody has revoked and that exceed the limit.
pub(crate) fn describe_excess_devices(log: &UserLog) -> Option<String> {
    let devices = log.devices().iter().filter(|device| !device.is_revoked);
    let ids = Vec::from_iter(devices.skip(MAX_LIVE_DEVICES).map(|device| device.id.to_string()));
    (!ids.is_empty()).then(|| {
        format!(
            "the user has more than {MAX_LIVE_DEVICES} devices, so {} cannot read or send; revoke \
             another device, or reset",
            ids.join(", ")
        )
    })
}

/// Records a migrated group in the user's own recovery inbox, once. An admin does so for every
/// member, whose devices may be lost before their upgrade, or join only after it.
pub fn record_migrated_group(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if transaction.freshness.is_synced(topic)
        && transaction.groups.take_recovery_entry_flag(topic)?
    {
        let (signer, group) =
            (transaction.profile.get_signer()?, transaction.groups.get_joined_group(topic)?);
        recovery_inbox::record_in_recovery_inbox(transaction, &group, &signer.contact.log)?;
        let user = signer.contact.log.user_id();
        if group.is_admin(user) {
            let view = group.get_current_view();
            for member in view.members.iter().filter(|member| member.user != user) {
                recovery_inbox::record_in_recovery_inbox(transaction, &group, &member.log)?;
                // Its grant has left no entry in the sibling inbox, and has had no second lookup.
                sibling_inbox::withhold_sibling_entry(
                    transaction,
                    topic,
                    &group.build_contact("", &member.log).log,
                )?;
                let inbox = RevocationInbox::new(&member.log);
                lookups::request_lookup(transaction, topic, &inbox)?;
            }
        }
    }
    Ok(())
}

/// Starts to read the recovery inbox.
pub fn start_recovery(
    transaction: &mut Transaction,
    recovery_key: &RecoveryKey,
) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM recovery_secret", [])?;
    transaction
        .gate
        .execute("INSERT INTO recovery_secret VALUES (?)", [*recovery_key.to_agreement_secret()])?;
    load_recovery_inbox(transaction)?;
    // Some entries may have arrived in a file before the device had the secret.
    let Some(topic) = transaction.profile.find_recovery_inbox().map(RecoveryInbox::topic) else {
        return Ok(());
    };
    notices::list_notices(transaction, topic)?
        .iter()
        .try_for_each(|notice| read_recovery_notice(transaction, notice))
}

pub fn load_recovery_inbox(transaction: &mut Transaction) -> Result<(), Error> {
    let secret =
        transaction
            .gate
            .query_optional("SELECT secret FROM recovery_secret", [], |row| row.get(0))?;
    let Some(secret) = secret.map(Zeroizing::new) else { return Ok(()) };
    transaction.profile.set_recovery_inbox(RecoveryInbox::new(
        &transaction.profile.get_signer()?.contact.log,
        &secret,
    ));
    transaction.changes.has_new_interests = true;
    Ok(())
}

/// Follows the entry in `envelope`, if it is in the recovery inbox that this device reads.
pub fn read_recovery_notice(
    transaction: &mut Transaction,
    envelope: &Envelope,
) -> Result<(), Error> {
    let notice = transaction.profile.find_recovery_inbox().and_then(|inbox| inbox.open(envelope));
    let Some(Notice::KeyShare { group, keys }) = notice else { return Ok(()) };
    keys.first().map_or(Ok(()), |(key_id, key)| {
        transaction.keyring.add_candidate(&mut transaction.gate, *key_id, key)?;
        transaction.invitations.open_invitation(
            &mut transaction.gate,
            transaction.changes,
            group,
            *key_id,
        )
    })
}

/// Erases the secret. Call it when two paths have confirmed the recovery inbox.
pub fn finish_recovery(transaction: &mut Transaction) -> Result<(), Error> {
    // An update of the same length overwrites the row, which a deletion would leave in its page.
    transaction.gate.execute("UPDATE recovery_secret SET secret = zeroblob(32)", [])?;
    transaction.gate.execute("DELETE FROM recovery_secret", [])?;
    transaction.profile.set_recovery_inbox(None);
    *transaction.has_erased_secret = true;
    transaction.changes.has_new_interests = true;
    Ok(())
}

pub fn has_recovery_secret(connection: &rusqlite::Connection) -> Result<bool, Error> {
    Ok(connection.prepare_cached("SELECT 1 FROM recovery_secret")?.exists([])?)
}
