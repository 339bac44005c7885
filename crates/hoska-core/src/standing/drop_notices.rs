//! Tells users that they are dropped or removed. They may be unable to read the event that says so.
//!
//! A recipient believes only a device that it knows. Those may all be excluded by now, so excluded
//! devices tell too. Whoever knows of their exclusion ignores them.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_group::{DroppedUser, Group, LinkedDevice, Notice, Request, UserId, UserLog};
use hoska_wire::{EventId, Topic};

use crate::notices;
use crate::permits::blockers;
use crate::transaction::Transaction;

/// Tells each dropped user once. If `is_sender` is false, it only records them as told.
pub fn notify_dropped_users(
    transaction: &mut Transaction,
    group: &Group,
    is_sender: bool,
) -> Result<(), Error> {
    for (dropped, cause) in list_unnotified(transaction, group)? {
        record_notified_user(transaction, group.id(), &dropped.contact.log, cause)?;
        if is_sender {
            send_drop_notices(transaction, group.id(), &dropped.contact.log, cause)?;
            notify_revoked_granter(transaction, group, &dropped, cause)?;
        }
    }
    Ok(())
}

pub(super) fn list_unnotified(
    transaction: &Transaction,
    group: &Group,
) -> Result<Vec<(DroppedUser, EventId)>, Error> {
    let mut unnotified = Vec::new();
    for dropped in group.list_dropped_users() {
        let Some(&cause) = dropped.causes.first() else { continue };
        let query = "SELECT 1 FROM notified_users WHERE topic = ? AND user = ? AND cause = ?";
        let row = (group.id().0, dropped.contact.log.user_id().0, cause.0);
        if !transaction.gate.has_row(query, row)? {
            unnotified.push((dropped, cause));
        }
    }
    Ok(unnotified)
}

/// Tells each device once that has missed its user's exclusion and cannot open it. It would
/// otherwise seal for everyone who is excluded later, until a member answers its key request.
pub(super) fn notify_unaware_devices(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    for (keys, cause) in group.list_unaware_devices() {
        if notices::record_notified_device(transaction, keys.derive_id(), cause.0)? {
            notices::send_notice(
                transaction,
                &keys,
                &Notice::Dropped { group: group.id(), cause },
            )?;
        }
    }
    Ok(())
}

/// Tells the requester, whose user is dropped or removed, that it has missed a key. It may have
/// every cause of a drop, and lack only the event that voids their ratification.
pub fn answer_former_member(
    transaction: &mut Transaction,
    group: &Group,
    request: &Request,
) -> Result<(), Error> {
    report_removal_to_requester(transaction, group, request)?;
    let requester = request.requester;
    let dropped = group.find_dropped_user(requester.user);
    let missed_id = request.ids.iter().find(|&&id| group.is_in_frontier(id));
    let causes = dropped.iter().flat_map(|user| user.causes.first()).chain(missed_id);
    let Some(device) = find_requester(group, request) else { return Ok(()) };
    let now = (transaction.environment.clock)();
    for &cause in causes {
        if transaction.answer_log.record_answer(now, (requester, cause, false)) {
            notices::send_notice(
                transaction,
                &device.keys,
                &Notice::Dropped { group: group.id(), cause },
            )?;
            if let Some(dropped) = &dropped {
                notify_revoked_granter(transaction, group, dropped, cause)?;
            }
        }
    }
    Ok(())
}

/// Tells a dropped user when it has a new void removal, and when it is removed after all. It can
/// open neither the ratification of its removal nor a removal while it is dropped. It also sees
/// itself as dropped if the objection to its removal has reached the members after the ratification.
pub(super) fn report_removals(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let topic = group.id();
    let query = "SELECT user, removal_count FROM tracked_dropped_users WHERE topic = ?";
    let rows: Vec<([u8; 32], u32)> =
        transaction.gate.query_all(query, [topic.0], |row| row.try_into())?;
    let mut counts =
        BTreeMap::from_iter(rows.into_iter().map(|(user, count)| (UserId(user), Some(count))));
    let mut recipients = BTreeSet::new();
    // A successor takes the role and ratifies in one step.
    if group.is_admin(transaction.profile.get_user_id()?)
        || group.is_successor(transaction.profile.get_user_id()?)
    {
        for dropped in group.list_dropped_users() {
            counts.entry(dropped.contact.log.user_id()).or_default();
        }
        for (user, id) in group.list_ratified_removals() {
            let insert = "INSERT OR IGNORE INTO reported_removals VALUES (?, ?, ?)";
            if transaction.gate.execute(insert, (topic.0, user.0, id.0))? > 0 {
                recipients.insert(user);
            }
        }
    }
    for (user, stored_count) in counts {
        let removal_count = group.count_removals(user) as u32;
        if group.find_dropped_user(user).is_none() {
            let delete = "DELETE FROM tracked_dropped_users WHERE topic = ? AND user = ?";
            transaction.gate.execute(delete, (topic.0, user.0))?;
        } else if stored_count == Some(removal_count) {
            continue;
        } else {
            let row = (topic.0, user.0, removal_count);
            transaction.gate.execute("REPLACE INTO tracked_dropped_users VALUES (?, ?, ?)", row)?;
        }
        recipients.insert(user);
    }
    for user in recipients {
        if let Some((report, log)) = group.build_removal_report(user).zip(group.get_user_log(user))
        {
            let notice = Notice::Removal(report);
            log.iter_live_devices()
                .try_for_each(|device| notices::send_notice(transaction, &device.keys, &notice))?;
        }
    }
    Ok(())
}

fn report_removal_to_requester(
    transaction: &mut Transaction,
    group: &Group,
    request: &Request,
) -> Result<(), Error> {
    let requester = request.requester;
    let report = group.build_removal_report(requester.user).filter(|report| !report.is_void);
    let Some(report) = report else { return Ok(()) };
    let now = (transaction.environment.clock)();
    if let Some(device) = find_requester(group, request)
        && transaction.answer_log.record_answer(now, (requester, report.head, true))
    {
        notices::send_notice(transaction, &device.keys, &Notice::Removal(report))?;
    }
    Ok(())
}

/// If `dropped` cannot know this device, asks the revoked device that has granted it to pass
/// the notice on. Unlike a removed admin, that device cannot read `cause` itself.
fn notify_revoked_granter(
    transaction: &mut Transaction,
    group: &Group,
    dropped: &DroppedUser,
    cause: EventId,
) -> Result<(), Error> {
    let own = transaction.profile.get_signer()?.as_local().to_author();
    let grant = transaction.records.find_envelope(dropped.grant)?;
    let key = grant.and_then(|grant| group.get_key_view(grant.header().key_id()?));
    let Some(key) = key.filter(|key| key.view.find_index(own).is_none()) else { return Ok(()) };
    let log = group.get_user_log(dropped.granted_by.user);
    match key.view.find_entry(dropped.granted_by) {
        Some(granter) if log.is_some_and(|log| !log.is_live(granter.author.device)) => {
            notices::send_notice(
                transaction,
                &granter.keys,
                &Notice::Dropped { group: group.id(), cause },
            )
        }
        _ => Ok(()),
    }
}

/// Tells dropped users on behalf of a group in which this device is not live.
pub(super) fn notify_after_exclusion(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    let (topic, own_user) = (group.id(), transaction.profile.get_user_id()?);
    let is_member = group.get_current_view().find_member(own_user).is_some();
    // If dropped users told each other, the notices would grow with the square of their number.
    if transaction.profile.is_revoked()
        || (!is_member && group.find_dropped_user(own_user).is_none())
    {
        notify_dropped_users(transaction, group, true)?;
    }
    if !transaction.profile.is_revoked() {
        return Ok(());
    }
    let Some(cause) = blockers::find_drop_cause(transaction, topic)? else { return Ok(()) };
    // Anyone can name a cause, so each user gets only the first.
    for member in group.get_current_view().members.iter() {
        let query = "SELECT 1 FROM notified_users WHERE topic = ? AND user = ?";
        if member.user != own_user && !transaction.gate.has_row(query, (topic.0, member.user.0))? {
            record_notified_user(transaction, topic, &member.log, cause)?;
            send_drop_notices(transaction, topic, &member.log, cause)?;
        }
    }
    Ok(())
}

/// Withdraws the notices that this device has passed on unchecked. Call it when a reset has made
/// the device live again, because they would then count.
pub(super) fn withdraw_drop_notices(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    let topic = group.id();
    for member in group.get_current_view().members.iter() {
        let delete = "DELETE FROM notified_users WHERE topic = ? AND user = ? RETURNING cause";
        let parameters = (topic.0, member.user.0);
        let causes =
            transaction.gate.query_all(delete, parameters, |row| row.get(0).map(EventId))?;
        for cause in causes.into_iter().filter(|&cause| !group.contains(cause)) {
            let notice = Notice::Withdrawal { group: topic, cause };
            let mut devices = member.log.iter_live_devices();
            devices
                .try_for_each(|device| notices::send_notice(transaction, &device.keys, &notice))?;
        }
    }
    Ok(())
}

fn record_notified_user(
    transaction: &mut Transaction,
    topic: Topic,
    log: &UserLog,
    cause: EventId,
) -> Result<(), Error> {
    let row = (topic.0, log.user_id().0, cause.0);
    transaction.gate.execute("REPLACE INTO notified_users VALUES (?, ?, ?)", row)?;
    Ok(())
}

fn send_drop_notices(
    transaction: &mut Transaction,
    topic: Topic,
    log: &UserLog,
    cause: EventId,
) -> Result<(), Error> {
    let notice = Notice::Dropped { group: topic, cause };
    log.iter_live_devices()
        .try_for_each(|device| notices::send_notice(transaction, &device.keys, &notice))
}

/// Returns the requester if it is a live device of its user. One that is newer than its user's
/// exclusion is only in the request's introduction.
fn find_requester(group: &Group, request: &Request) -> Option<LinkedDevice> {
    let mut log = group.get_user_log(request.requester.user)?;
    if let Some(introduction) = group.open_introduction(&request.introduction) {
        // An error, as for another user's log, leaves `log` unchanged.
        let _ = log.merge(&introduction);
    }
    log.iter_live_devices().find(|device| device.id == request.requester.device).copied()
}
