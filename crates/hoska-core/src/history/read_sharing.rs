//! Tells the user's other devices which messages it has read. See `journal/read-state.md`.
//!
//! A notice names each message, so it never covers a late arrival that nobody has seen.

use hoska_base::Error;
use hoska_base::model::Order;
use hoska_group::{DeviceKeys, NoticeItem};
use hoska_wire::{Epoch, ShortId, Topic};

use crate::history::{deletions, positions, read_state};
use crate::notices;
use crate::transaction::Transaction;

/// The recipient applies one notice in a few tens of milliseconds.
const MAX_NOTICE_ID_COUNT: usize = 4096;
/// A new device gets marks for this many of the newest messages, in equal parts from each group.
const MAX_LINK_ID_COUNT: usize = 200_000;

/// Lists the user's other live devices.
pub fn list_siblings(transaction: &Transaction) -> Vec<DeviceKeys> {
    let profile = &transaction.profile;
    let contact = profile.find_contact().filter(|_| !profile.is_revoked());
    let devices = contact.into_iter().flat_map(|contact| contact.log.iter_live_devices());
    Vec::from_iter(devices.filter(|it| it.id != profile.get_device_id()).map(|it| it.keys))
}

/// Queues notices that mark the messages `ids` as read on each of `recipients`.
pub fn share_read_marks(
    transaction: &mut Transaction,
    recipients: &[DeviceKeys],
    topic: Topic,
    ids: &[ShortId],
) -> Result<(), Error> {
    for ids in ids.chunks(MAX_NOTICE_ID_COUNT).filter(|_| !recipients.is_empty()) {
        let log = transaction.profile.get_signer()?.contact.log.clone();
        let notice = NoticeItem::ReadMarks { log, group: topic, ids: ids.to_vec() }.to_notice();
        for recipient in recipients {
            notices::send_minor_notice(transaction, recipient, &notice)?;
        }
    }
    Ok(())
}

/// Passes the read state to the newly linked device `recipient`.
pub fn share_read_state(transaction: &mut Transaction, recipient: DeviceKeys) -> Result<(), Error> {
    let mut topics = Vec::new();
    for row in transaction.groups.list_rows()? {
        if read_state::has_read_marks(transaction, row.topic)?
            && !deletions::is_deleted_group(transaction, row.topic)?
        {
            topics.push(row.topic);
        }
    }
    for &topic in &topics {
        let (mut ids, mut bound) = (Vec::new(), Epoch::MAX.into());
        let unread_epochs = transaction.buckets.list_unread_epochs(topic, Epoch::MAX)?;
        let mut examined_count = 0;
        while examined_count < MAX_LINK_ID_COUNT / topics.len()
            && let Some(epoch) =
                transaction.buckets.find_next_epoch(topic, bound, Order::Descending, false)?
        {
            let is_read = unread_epochs.binary_search_by_key(&epoch, |it| it.epoch).is_err();
            for position in positions::list_positions(transaction, topic, epoch)? {
                let sequence = transaction.gate.find_sequence(position.id)?.unwrap_or(0);
                if is_read || read_state::is_marked_read(transaction, topic, epoch, sequence)? {
                    ids.push(position.id.to_short());
                }
                examined_count += 1;
            }
            bound = i64::from(epoch) - 1;
        }
        share_read_marks(transaction, &[recipient], topic, &ids)?;
    }
    Ok(())
}
