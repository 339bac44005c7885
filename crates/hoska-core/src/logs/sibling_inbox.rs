//! How a device reaches the groups that added its user before they could know the device.
//!
//! Whoever grants a user leaves the group's inbox in that user's sibling inbox. A sibling that the
//! grant lacks sends its log there, and members rotate with it. See `journal/sibling-inbox.md`.

use std::sync::Arc;

use hoska_base::Error;
use hoska_group::{
    AgreementKey, DeviceId, Group, GroupInbox, NoticeItem, SiblingInbox, SiblingSecret, UserId,
    UserLog,
};
use hoska_wire::{Envelope, EventId, Topic, codec};

use crate::notices;
use crate::rows::query_decoded;
use crate::tasks::queued_removals;
use crate::transaction::Transaction;

/// The newest secrets that a device keeps from one sibling, and sends in one notice.
const MAX_SECRET_COUNT: usize = 256;
/// Anyone with a contact can write entries, so only the newest are kept.
const MAX_UNJOINED_GROUPS: usize = 4096;
const INSERT_SECRET: &str = "INSERT OR IGNORE INTO sibling_secrets VALUES (?, ?)";

/// Lets the devices that `group` lacks reach it, unless a known log excludes them. `log` is that
/// of the granted contact.
pub fn record_in_sibling_inbox(
    transaction: &mut Transaction,
    group: &Group,
    log: &UserLog,
) -> Result<(), Error> {
    let Some(inbox) = group.derive_inbox() else { return Ok(()) };
    let known = transaction.user_logs.find_revoking_log(log.user_id())?;
    let other_logs = Vec::from_iter(known.into_iter().chain(group.get_user_log(log.user_id())));
    let (secrets, rng) = (transaction.profile.get_secrets(), &mut transaction.environment.rng);
    let entries = SiblingInbox::seal_entries(secrets, log, &other_logs, inbox, rng)?;
    entries.iter().try_for_each(|entry| notices::submit_notice(transaction, entry))
}

/// Defers the entry until a lookup of the user has ended, so that a revoked device learns no group.
pub fn withhold_sibling_entry(
    transaction: &mut Transaction,
    topic: Topic,
    log: &UserLog,
) -> Result<(), Error> {
    let row = (log.user_id().0, topic.0, codec::encode(log));
    transaction.gate.execute("REPLACE INTO withheld_sibling_entries VALUES (?, ?, ?)", row)?;
    Ok(())
}

pub fn release_sibling_entry(
    transaction: &mut Transaction,
    group: &Group,
    user: UserId,
) -> Result<(), Error> {
    let delete = "DELETE FROM withheld_sibling_entries WHERE user = ? AND topic = ? RETURNING log";
    let log = query_decoded(&transaction.gate, delete, (user.0, group.id().0))?;
    log.map_or(Ok(()), |log| record_in_sibling_inbox(transaction, group, &log))
}

/// Gives siblings the secrets that they lack, and unjoined groups a new exclusion. Call it after
/// the user's log has changed from `previous`.
pub fn share_log_change(
    transaction: &mut Transaction,
    previous: Option<&UserLog>,
) -> Result<(), Error> {
    let signer = transaction.profile.get_signer()?;
    let (log, own_id) = (&signer.contact.log, signer.secrets.id());
    if log.has_revocation_outside(previous) {
        transaction.gate.execute("UPDATE unjoined_groups SET has_log = 0", [])?;
        send_log_to_unjoined_groups(transaction)?;
        transaction.changes.has_new_interests = true;
    }
    if !log.is_live(own_id) {
        return Ok(());
    }
    previous.map_or(Ok(()), |previous| {
        queued_removals::track_former_siblings(transaction, previous, log)
    })?;
    // A new or migrated store has not recorded the secret that its contacts have had so far.
    let mut new_secrets = Vec::new();
    for log in previous.into_iter().chain([log]) {
        let secret = SiblingSecret::derive(&signer.secrets, log);
        if transaction.gate.execute(INSERT_SECRET, (secret.0, own_id.0))? > 0 {
            new_secrets.insert(0, secret);
        }
    }
    for device in log.iter_live_devices() {
        // This device's own copy serves a restore from an older backup.
        let is_recipient = device.id != own_id || log.has_exclusions();
        let secrets = match previous.is_some_and(|previous| !previous.is_live(device.id)) {
            true => list_sibling_secrets(transaction, MAX_SECRET_COUNT as i64)?,
            false if is_recipient && !new_secrets.is_empty() => new_secrets.clone(),
            false => continue,
        };
        let item = NoticeItem::SiblingSecrets { log: log.clone(), secrets };
        notices::send_notice(transaction, &device.keys, &item.to_notice())?;
    }
    Ok(())
}

/// Makes a newly linked device read the sibling inbox until two paths have confirmed it.
pub fn start_sibling_inbox_read(transaction: &mut Transaction) -> Result<(), Error> {
    transaction.gate.execute("INSERT OR IGNORE INTO unread_sibling_inbox VALUES (1)", [])?;
    transaction.changes.has_new_interests = true;
    Ok(())
}

/// Returns the topic if the device needs it. After an exclusion it stays subscribed, because a
/// grant whose lookup missed that exclusion can be published at any later time.
pub fn find_subscribed_sibling_inbox(transaction: &Transaction) -> Result<Option<Topic>, Error> {
    let Some(contact) =
        transaction.profile.find_contact().filter(|_| !transaction.profile.is_revoked())
    else {
        return Ok(None);
    };
    let is_needed = contact.log.has_exclusions()
        || transaction.gate.has_row("SELECT 1 FROM unread_sibling_inbox", [])?;
    Ok(is_needed.then(|| SiblingInbox::new(&contact.log).topic()))
}

/// Follows the entry in `envelope`, if it is in the user's sibling inbox.
pub fn read_sibling_notice(
    transaction: &mut Transaction,
    envelope: &Envelope,
) -> Result<(), Error> {
    if !transaction.profile.is_sibling_inbox(envelope.topic()) {
        return Ok(());
    }
    let inbox = SiblingInbox::new(&transaction.profile.get_signer()?.contact.log);
    open_sibling_entry(transaction, inbox, envelope, &list_sibling_secrets(transaction, -1)?)
}

/// Call it when the sibling inbox and the device's own are synced. The linker's invitations
/// have then arrived, and most entries need no answer.
pub fn run_sibling_inbox_work(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if transaction.freshness.is_history_confirmed(topic)
        && transaction.gate.execute("DELETE FROM unread_sibling_inbox", [])? > 0
    {
        transaction.changes.has_new_interests = true;
    }
    send_log_to_unjoined_groups(transaction)
}

/// Records a group that must get the user's log until this device is live in it.
pub(super) fn track_unjoined_group(
    transaction: &mut Transaction,
    inbox: GroupInbox,
) -> Result<(), Error> {
    transaction.gate.execute(
        "INSERT OR IGNORE INTO unjoined_groups VALUES (?, ?, 0)",
        (inbox.topic.0, inbox.agreement_key.0),
    )?;
    transaction.gate.execute(
        "DELETE FROM unjoined_groups WHERE rowid <= (SELECT max(rowid) FROM unjoined_groups) - ?",
        [MAX_UNJOINED_GROUPS],
    )?;
    Ok(())
}

pub(super) fn send_log_to_unjoined_groups(transaction: &mut Transaction) -> Result<(), Error> {
    let (signer, query) = (
        transaction.profile.get_signer()?,
        "SELECT topic, agreement_key FROM unjoined_groups WHERE NOT has_log",
    );
    let (log, rows) =
        (&signer.contact.log, transaction.gate.query_all(query, [], |row| row.try_into())?);
    for (topic, key) in rows {
        let inbox = GroupInbox { topic: Topic(topic), agreement_key: AgreementKey(key) };
        if transaction.groups.is_live_in(inbox.topic)? {
            transaction.gate.execute("DELETE FROM unjoined_groups WHERE topic = ?", [topic])?;
            continue;
        }
        // The key event that an invitation names may never arrive, so an exclusion does not wait.
        if log.has_exclusions() || !transaction.invitations.has_invitation(inbox.topic)? {
            let update =
                "UPDATE unjoined_groups SET has_log = 1 WHERE topic = ? AND agreement_key = ?";
            transaction.gate.execute(update, (topic, key))?;
            // It fails only for an unusable key, which anyone may have written.
            let rng = &mut transaction.environment.rng;
            if let Ok(notice) = inbox.seal_log(&signer.secrets, log, rng) {
                notices::submit_notice(transaction, &notice)?;
            }
        }
    }
    Ok(())
}

/// Returns whether `id` is a notice of a group's, the sibling or the recovery inbox that the
/// device can open, which shows that no relay has altered it.
pub fn is_authentic_notice(transaction: &mut Transaction, id: EventId) -> Result<bool, Error> {
    let Some(envelope) = transaction.records.find_envelope(id)? else { return Ok(false) };
    if transaction.profile.is_sibling_inbox(envelope.topic()) {
        let inbox = SiblingInbox::new(&transaction.profile.get_signer()?.contact.log);
        let mut secrets = list_sibling_secrets(transaction, -1)?.into_iter();
        return Ok(secrets.any(|secret| inbox.open_entry(&envelope, secret).is_some()));
    }
    let recovery_inbox = transaction.profile.find_recovery_inbox();
    Ok(recovery_inbox.is_some_and(|inbox| inbox.open(&envelope).is_some())
        || find_notice_group(transaction, &envelope)?
            .is_some_and(|it| it.is_inbox_notice(&envelope)))
}

pub fn find_notice_group(
    transaction: &mut Transaction,
    envelope: &Envelope,
) -> Result<Option<Arc<Group>>, Error> {
    let topic = envelope.topic();
    if transaction.groups.find_epoch_range(topic)?.is_some() {
        transaction.groups.find_group(topic)
    } else {
        Ok(None)
    }
}

fn open_sibling_entry(
    transaction: &mut Transaction,
    inbox: SiblingInbox,
    envelope: &Envelope,
    secrets: &[SiblingSecret],
) -> Result<(), Error> {
    if let Some((group, invited)) =
        secrets.iter().find_map(|&secret| inbox.open_entry(envelope, secret))
        && !invited.contains(&transaction.profile.get_device_id())
    {
        track_unjoined_group(transaction, group)?;
        if transaction.profile.get_signer()?.contact.log.has_exclusions() {
            send_log_to_unjoined_groups(transaction)?;
        } else {
            start_sibling_inbox_read(transaction)?;
            transaction.work.add_group(inbox.topic());
        }
    }
    Ok(())
}

/// Lists the newest `max_count` secrets, newest first, or all if it is negative.
fn list_sibling_secrets(
    transaction: &Transaction,
    max_count: i64,
) -> Result<Vec<SiblingSecret>, Error> {
    let query = "SELECT secret FROM sibling_secrets ORDER BY rowid DESC LIMIT ?";
    Ok(transaction.gate.query_all(query, [max_count], |row| row.get(0).map(SiblingSecret))?)
}

/// Stores the `secrets` of the live sibling `sender`, and follows the entries that they open.
pub fn store_sibling_secrets(
    transaction: &mut Transaction,
    sender: DeviceId,
    own_log: &UserLog,
    secrets: &[SiblingSecret],
) -> Result<(), Error> {
    let mut new_secrets = Vec::new();
    for &secret in secrets.iter().take(MAX_SECRET_COUNT).rev() {
        if transaction.gate.execute(INSERT_SECRET, (secret.0, sender.0))? > 0 {
            new_secrets.push(secret);
        }
    }
    transaction.gate.execute(
        "DELETE FROM sibling_secrets WHERE rowid IN (SELECT rowid FROM sibling_secrets
         WHERE sender = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
        (sender.0, MAX_SECRET_COUNT),
    )?;
    let inbox = SiblingInbox::new(own_log);
    for envelope in notices::list_notices(transaction, inbox.topic())? {
        open_sibling_entry(transaction, inbox, &envelope, &new_secrets)?;
    }
    Ok(())
}
