//! Seals and queues the notices that this device sends to an inbox, and lists stored ones.

use hoska_base::Error;
use hoska_group::{
    AuthorError, DeviceId, DeviceKeys, Notice, NoticeItem, RevocationInbox, UserLog, seal_notice,
};
use hoska_wire::{Class, Envelope, Topic, codec};

use crate::copies;
use crate::events::admission::{Source, offer_event};
use crate::events::records::Annotation;
use crate::outbox::uploads::LINK_TOPIC;
use crate::transaction::Transaction;

/// Sends the user's log to its revocation inbox, where admins with an older contact find it.
pub fn publish_revocations(transaction: &mut Transaction, log: &UserLog) -> Result<(), Error> {
    let notice = Notice::UserLog(log.with_sibling_key(transaction.profile.get_secrets()));
    send_notice(transaction, &RevocationInbox::new(log).public_keys(), &notice)
}

/// Lists the stored notices of `topic`, which may have arrived before the key that opens them.
pub fn list_notices(transaction: &mut Transaction, topic: Topic) -> Result<Vec<Envelope>, Error> {
    let ids = transaction.buckets.list_ids(topic, Class::Control, 0)?;
    ids.into_iter().filter_map(|id| transaction.records.find_envelope(id).transpose()).collect()
}

/// Returns false if `device` has had the notice that `subject` identifies.
pub fn record_notified_device(
    transaction: &Transaction,
    device: DeviceId,
    subject: [u8; 32],
) -> Result<bool, Error> {
    let insert = "INSERT OR IGNORE INTO notified_devices VALUES (?, ?)";
    Ok(transaction.gate.execute(insert, (device.0, subject))? > 0)
}

pub fn send_to_siblings(transaction: &mut Transaction, item: &NoticeItem) -> Result<(), Error> {
    let (contact, own_id) =
        (transaction.profile.get_signer()?.contact, transaction.profile.get_device_id());
    let notice = item.to_notice();
    let mut siblings = contact.log.iter_live_devices().filter(|device| device.id != own_id);
    siblings.try_for_each(|device| send_notice(transaction, &device.keys, &notice))
}

pub fn send_notice(
    transaction: &mut Transaction,
    recipient: &DeviceKeys,
    notice: &Notice,
) -> Result<(), Error> {
    match seal_notice(
        transaction.profile.get_secrets(),
        recipient,
        notice,
        &mut transaction.environment.rng,
    ) {
        Ok(envelope) => submit_notice(transaction, &envelope),
        // Another user's unusable key must not fail the transaction that processes its event.
        Err(AuthorError::InvalidRecipient) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Like [`send_notice`], for one of many notices that must not delay an urgent message.
pub fn send_minor_notice(
    transaction: &mut Transaction,
    recipient: &DeviceKeys,
    notice: &Notice,
) -> Result<(), Error> {
    let upload_count = transaction.uploads.count_new_uploads();
    send_notice(transaction, recipient, notice)?;
    // Nothing is queued for a recipient with an invalid key.
    if transaction.uploads.count_new_uploads() != upload_count {
        transaction.uploads.demote_last_notice()?;
    }
    Ok(())
}

pub fn submit_notice(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    transaction.uploads.queue_own_upload(envelope, None)?;
    store_own_notice(transaction, envelope)
}

pub fn store_own_notice(transaction: &mut Transaction, envelope: &Envelope) -> Result<(), Error> {
    if let Some(candidate) =
        offer_event(&mut transaction.gate, &mut transaction.buckets, envelope, Source::Local)?
        && let Some(ready) = transaction.gate.check(candidate, [])?
    {
        transaction.gate.settle(ready, &codec::encode(&Annotation::Notice))?;
    }
    Ok(())
}

/// Sends a link to `recipient`. A new device needs it for each message of each present or later
/// group, so no message is saved before it.
pub fn send_link_notice(
    transaction: &mut Transaction,
    recipient: &DeviceKeys,
    notice: &Notice,
) -> Result<(), Error> {
    let (secrets, rng) = (transaction.profile.get_secrets(), &mut transaction.environment.rng);
    let envelope = seal_notice(secrets, recipient, notice, rng)?;
    transaction.uploads.queue_invitation_upload(LINK_TOPIC, &envelope)?;
    store_own_notice(transaction, &envelope)
}

/// Queues `item` for this device's own inbox. It does not count as an unsaved event.
pub fn publish_cancellation(transaction: &mut Transaction, item: &NoticeItem) -> Result<(), Error> {
    // The marker follows this count, and reveals earlier files without a connection.
    copies::raise_open_count(transaction)?;
    let (secrets, rng) = (transaction.profile.get_secrets(), &mut transaction.environment.rng);
    let envelope = seal_notice(secrets, &secrets.public_keys(), &item.to_notice(), rng)?;
    transaction.uploads.queue_lost_upload(&envelope)?;
    store_own_notice(transaction, &envelope)
}
