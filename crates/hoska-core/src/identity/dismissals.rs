//! Passes the user's dismissals to a new device, which would otherwise mark every urgent message
//! in the history. Messages that the linking device has not dismissed, or lacks, keep their marks.

use hoska_base::Error;
use hoska_group::{DeviceKeys, Notice, UserLog};
use hoska_wire::EventId;

use crate::history::urgent_marks;
use crate::notices;
use crate::standing::updates;
use crate::transaction::Transaction;

const MAX_NOTICE_ID_COUNT: usize = 4096;

/// Sends the urgent messages that have no mark on this device to the sibling `recipient`.
pub(super) fn share_dismissals(
    transaction: &mut Transaction,
    recipient: &DeviceKeys,
) -> Result<(), Error> {
    let log = transaction.profile.get_signer()?.contact.log.clone();
    for ids in
        Vec::from_iter(urgent_marks::list_dismissed_ids(transaction)?).chunks(MAX_NOTICE_ID_COUNT)
    {
        let notice = Notice::Dismissals { log: log.clone(), ids: ids.to_vec() };
        notices::send_notice(transaction, recipient, &notice)?;
    }
    Ok(())
}

/// Removes the marks of `ids`, or prevents them, if `log` proves that `sender` is a live sibling.
pub fn receive_dismissals(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    log: &UserLog,
    ids: &[EventId],
) -> Result<(), Error> {
    updates::merge_own_log(transaction, log)?;
    if !transaction
        .profile
        .get_signer()?
        .contact
        .log
        .iter_live_devices()
        .any(|device| device.keys == sender)
    {
        return Ok(());
    }
    ids.iter().try_for_each(|&id| urgent_marks::record_sibling_dismissal(transaction, id))
}
