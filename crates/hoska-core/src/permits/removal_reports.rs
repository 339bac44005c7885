//! What members report about a removal of this user that the device cannot judge by its own events.
//!
//! Only the word of a live device counts, so removing a member that lies ends its effect. A removal
//! fails drafts, so only a member who could have made one is believed. Any other only blocks sealing.

use hoska_base::Error;
use hoska_base::model::Membership;
use hoska_group::{DeviceId, DeviceKeys, RemovalReport, UserId};
use hoska_store::decode;
use hoska_wire::{Topic, codec};

use crate::transaction::Transaction;

/// Anyone can send reports, so only the newest from devices that are not known as live are kept.
const MAX_UNVERIFIED_REPORTS: usize = 4096;

/// Stores `report` unless `sender` has sent a later one. It can arrive before its group's events.
pub fn record_removal_report(
    transaction: &mut Transaction,
    sender: DeviceKeys,
    mut report: RemovalReport,
) -> Result<(), Error> {
    report.grants.truncate(RemovalReport::MAX_GRANT_COUNT);
    let is_live = transaction.groups.find_group(report.group)?.is_some_and(|group| {
        group.get_current_view().iter_roster().any(|entry| entry.keys == sender)
    });
    let (device, change_count) = (sender.derive_id(), report.change_count.to_be_bytes());
    transaction.gate.execute(
        "INSERT INTO removal_reports VALUES (?1, ?2, ?3, ?4, ?5) ON CONFLICT
         DO UPDATE SET change_count = ?3, report = ?4, was_live = ?5 WHERE change_count < ?3",
        (report.group.0, device.0, change_count, codec::encode(&report), is_live),
    )?;
    transaction.gate.execute(
        "DELETE FROM removal_reports
         WHERE NOT was_live AND rowid <= (SELECT max(rowid) FROM removal_reports) - ?",
        [MAX_UNVERIFIED_REPORTS],
    )?;
    transaction.changed_groups.extend(is_live.then_some(report.group));
    Ok(())
}

/// Returns `Removed` or `Dropped`, and the reporting member, if a report overrides the own view.
pub(super) fn find_reported_membership(
    transaction: &mut Transaction,
    topic: Topic,
) -> Result<Option<(Membership, UserId)>, Error> {
    let query = "SELECT device, report FROM removal_reports WHERE topic = ?";
    let rows: Vec<([u8; 32], Vec<u8>)> =
        transaction.gate.query_all(query, [topic.0], |row| row.try_into())?;
    let own = transaction
        .profile
        .get_author()
        .filter(|_| !rows.is_empty() && !transaction.profile.is_revoked());
    let Some(own) = own else { return Ok(None) };
    let Some(group) = transaction.groups.find_group(topic)? else { return Ok(None) };
    let (view, mut latest, mut remover) = (group.get_current_view(), None, None);
    for (device, bytes) in rows {
        let report: RemovalReport = decode(&bytes)?;
        // A sender on a stale branch can have more changes, and still lack the user's leave.
        let lacks_leave = report.is_void
            && group.are_ended_by_leaves(
                &transaction.profile.get_signer()?.contact.log,
                &report.grants,
            );
        if !lacks_leave
            && !group.supersedes_report(own.user, &report)
            && let Some(sender) = view.iter_roster().find(|it| it.author.device == DeviceId(device))
            && !transaction.profile.is_excluded_sibling(sender.author)
        {
            let sender = sender.author.user;
            latest = latest.max(Some((report.change_count, report.is_void, sender)));
            if remover.is_none() && !report.is_void && group.can_remove(sender, own.user) {
                remover = Some(sender);
            }
        }
    }
    let is_member = view.find_member(own.user).is_some();
    Ok(match (latest, remover) {
        (None, _) => None,
        (Some((change_count, true, sender)), _) => {
            let is_newer = change_count > group.count_changes() as u64;
            (is_newer && !is_member).then_some((Membership::Dropped, sender))
        }
        (_, Some(remover)) => Some((Membership::Removed, remover)),
        (Some((.., sender)), None) if group.is_live(own) => Some((Membership::Dropped, sender)),
        // A device that the group has never admitted has no drafts or messages to lose.
        (Some((.., sender)), None) => is_member.then_some((Membership::Removed, sender)),
    })
}
