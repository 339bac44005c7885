//! Requests by notice for blocking keys. A broadcast reaches only connected members, and every holder
//! of such a key may have left. See `journal/bugs/newer-member-misses-a-stale-exclusion.md`.

use std::collections::{BTreeMap, BTreeSet};

use hoska_base::Error;
use hoska_gate::State;
use hoska_group::{
    DeviceId, Group, LinkedDevice, MAX_REQUESTED_IDS, Notice, ReceivedNotice, SharedKey,
    SyncProgress, UserId, UserLog, open_notice,
};
use hoska_wire::{EventId, Topic};

use crate::events::ConditionKind;
use crate::groups::unopened_events;
use crate::notices;
use crate::permits::{announcements, unopened_keys};
use crate::tasks::{queued_changes, reviews, rounds};
use crate::transaction::Transaction;

/// A device with relays sends notices after this many unanswered broadcasts.
pub const BROADCAST_ATTEMPT_COUNT: u32 = 4;
/// Separates these rows of `notified_devices` from those of other notices about the same key.
const REQUEST_ID_CONTEXT: &str = "hoska v1 key request id";
const MAX_RECIPIENT_COUNT: usize = 24;
/// Anyone can send a request, so only the newest requested keys are kept.
const MAX_STORED_KEY_COUNT: usize = 4096;

/// Returns true if `topic` has an outbox or a review, or a request for a key that this device lacks
/// too. A holder that has left answers no user who joined after that.
pub fn needs_blocking_keys(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT DISTINCT key_id FROM key_requests WHERE topic = ?";
    let requested_ids =
        transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(EventId))?;
    let key_ids = unopened_keys::list_blocking_keys(transaction, topic)?;
    Ok(queued_changes::has_outbox_entries(transaction, topic)?
        || (!key_ids.is_empty() && reviews::has_review(transaction, topic)?)
        || requested_ids.iter().any(|id| key_ids.binary_search(id).is_ok()))
}

/// Requests the keys that block `topic`, once from each likely holder.
pub fn request_blocking_keys(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let has_relays = transaction.freshness.get_sync_progress(topic) > SyncProgress::FilesOnly;
    let (mut due_ids, mut logs) = (BTreeSet::new(), Vec::new());
    let mut events = unopened_keys::list_blocking_events(transaction, topic)?;
    events.sort_by_key(|event| !event.is_cause);
    for event in events {
        let request_count = transaction.gate.query_optional(
            "SELECT request_count FROM gate_conditions WHERE id = ? AND facet = ?",
            (event.key_id.0, ConditionKind::CONTROL_KEY),
            |row| row.get::<_, u32>(0),
        )?;
        // Without that condition, the key has expired, or it is open and waits for a dependency.
        let is_due = match request_count {
            Some(count) => !has_relays || count >= BROADCAST_ATTEMPT_COUNT,
            None => transaction.gate.get_state(event.key_id)? == Some(State::Expired),
        };
        if is_due && due_ids.len() < MAX_REQUESTED_IDS {
            logs.extend(unopened_events::list_proof_logs(&transaction.gate, event.id)?);
            logs.extend(
                announcements::find_announced_log(transaction, &group, event.id)?
                    .filter(|log| log.verify().is_ok()),
            );
            logs.extend(group.get_user_log(event.signer.user));
            due_ids.insert(event.key_id);
        }
    }
    if due_ids.is_empty() {
        return Ok(());
    }
    let own_log = &transaction.profile.get_signer()?.contact.log;
    let log = own_log
        .to_link_past(transaction.profile.get_device_id())
        .unwrap_or_else(|| own_log.clone());
    for device in list_likely_holders(transaction, &group, logs)? {
        let mut key_ids = Vec::new();
        for &key_id in &due_ids {
            let request_id = blake3::derive_key(REQUEST_ID_CONTEXT, &key_id.0);

            if notices::record_notified_device(transaction, device.id, request_id)? {
                key_ids.push(key_id);
            }
        }
        if !key_ids.is_empty() {
            notices::send_notice(
                transaction,
                &device.keys,
                &Notice::KeyRequest { group: topic, log: log.clone(), key_ids },
            )?;
        }
    }
    Ok(())
}

/// Lists the live devices of `signer_logs`, then of the latest former members, then of members.
fn list_likely_holders(
    transaction: &Transaction,
    group: &Group,
    signer_logs: Vec<UserLog>,
) -> Result<Vec<LinkedDevice>, Error> {
    let (mut ids, mut devices) =
        (BTreeSet::from([transaction.profile.get_device_id()]), Vec::new());
    let users = group.list_users_by_last_removal().into_iter();
    for log in signer_logs.into_iter().chain(users.filter_map(|it| group.get_user_log(it))) {
        let known_log = transaction
            .user_logs
            .find_known_log(transaction.profile.find_contact(), log.user_id())?;
        let log = known_log.map(|known| log.to_union(&known)).unwrap_or(log);
        devices.extend(log.iter_live_devices().filter(|device| ids.insert(device.id)));
        if devices.len() >= MAX_RECIPIENT_COUNT {
            break;
        }
    }
    Ok(devices)
}

/// Handles a [`Notice::KeyRequest`], which can arrive before the events of its group.
pub fn record_key_request(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
    notice_id: EventId,
    key_ids: &[EventId],
) -> Result<(), Error> {
    for id in key_ids.iter().take(MAX_REQUESTED_IDS) {
        let row = (topic.0, user.0, notice_id.0, id.0);
        transaction.gate.execute("REPLACE INTO key_requests VALUES (?, ?, ?, ?, 0)", row)?;
    }
    let delete =
        "DELETE FROM key_requests WHERE rowid <= (SELECT max(rowid) FROM key_requests) - ?";
    transaction.gate.execute(delete, [MAX_STORED_KEY_COUNT])?;
    transaction
        .groups
        .find_epoch_range(topic)?
        .map_or(Ok(()), |_| schedule_key_answers(transaction, topic))
}

/// Schedules the stored requests that a change of `group` has made answerable.
pub(super) fn resume_key_requests(
    transaction: &mut Transaction,
    group: &Group,
) -> Result<(), Error> {
    let query = "SELECT 1 FROM key_requests WHERE topic = ? AND NOT needs_sync";
    if transaction.gate.has_row(query, [group.id().0])?
        && !list_answerable_requests(transaction, group)?.is_empty()
    {
        schedule_key_answers(transaction, group.id())?;
    }
    Ok(())
}

/// A former member subscribes to `topic` until its next sync, which fetches the requested keys.
fn schedule_key_answers(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let update = "UPDATE key_requests SET needs_sync = 1 WHERE topic = ?";
    if transaction.gate.execute(update, [topic.0])? > 0 {
        transaction.work.add_group(topic);
        if !transaction.groups.is_live_in(topic)? {
            transaction.changes.has_new_interests = true;
            rounds::request_fresh_sync(transaction, topic);
        }
    }
    Ok(())
}

/// Answers the stored requests for keys of `topic`, at a sync or an export. A former member cannot
/// open later removals, so an answer has no secret. A control key opens no event that follows one.
pub fn answer_key_requests(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !has_due_answers(transaction, topic)? {
        return Ok(());
    }
    let group = transaction.groups.get_joined_group(topic)?;
    for (notice_id, key_ids) in list_answerable_requests(transaction, &group)? {
        for id in &key_ids {
            let delete = "DELETE FROM key_requests WHERE topic = ? AND notice = ? AND key_id = ?";
            transaction.gate.execute(delete, (topic.0, notice_id.0, id.0))?;
        }
        if let Some(envelope) = transaction.records.find_envelope(notice_id)?
            && let Ok(ReceivedNotice { sender, notice: Notice::KeyRequest { log, .. } }) =
                open_notice(&envelope, transaction.profile.get_secrets())
            && let Some(answer) =
                build_answer(transaction, &group, sender.derive_id(), log, &key_ids)?
        {
            notices::send_notice(transaction, &sender, &answer)?;
        }
    }
    if transaction.freshness.is_synced(topic) {
        transaction
            .gate
            .execute("UPDATE key_requests SET needs_sync = 0 WHERE topic = ?", [topic.0])?;
    }
    transaction.changes.has_new_interests |= !transaction.groups.is_live_in(topic)?;
    Ok(())
}

/// Returns the control keys `key_ids` if the user of `log` is a member, and otherwise its state.
/// Returns `None` unless `requester` is live in `log` with every known revocation.
fn build_answer(
    transaction: &Transaction,
    group: &Group,
    requester: DeviceId,
    log: UserLog,
    key_ids: &[EventId],
) -> Result<Option<Notice>, Error> {
    let (topic, user) = (group.id(), log.user_id());
    let known_logs = group
        .get_user_log(user)
        .into_iter()
        .chain(transaction.user_logs.find_known_log(transaction.profile.find_contact(), user)?);
    if !known_logs.fold(log, |union, known| union.to_union(&known)).is_live(requester) {
        return Ok(None);
    }
    if group.get_current_view().find_member(user).is_some() {
        let find_key = |&id| Some((id, SharedKey::Control(group.get_control_key(id)?.clone())));
        let keys = key_ids.iter().filter_map(find_key).collect();
        return Ok(Some(Notice::KeyShare { group: topic, keys }));
    }
    Ok(match group.find_dropped_user(user) {
        Some(dropped) => {
            dropped.causes.first().map(|&cause| Notice::Dropped { group: topic, cause })
        }
        None => group.build_removal_report(user).map(Notice::Removal),
    })
}

/// Lists the applied keys of `group` that its current and former members have requested, by notice.
fn list_answerable_requests(
    transaction: &Transaction,
    group: &Group,
) -> Result<BTreeMap<EventId, Vec<EventId>>, Error> {
    let query = "SELECT user, notice, key_id FROM key_requests WHERE topic = ?";
    let users = BTreeSet::from_iter(group.iter_granted_users());
    let mut key_ids = BTreeMap::<EventId, Vec<EventId>>::new();
    for (user, notice, id) in
        transaction.gate.query_all(query, [group.id().0], |it| it.try_into())?
    {
        if group.contains(EventId(id)) && users.contains(&UserId(user)) {
            key_ids.entry(EventId(notice)).or_default().push(EventId(id));
        }
    }
    Ok(key_ids)
}

/// Lists the groups whose requests are answered at their next sync.
pub fn list_groups_with_due_answers(transaction: &Transaction) -> Result<Vec<Topic>, Error> {
    let query = "SELECT DISTINCT topic FROM key_requests WHERE needs_sync";
    Ok(transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?)
}

pub fn has_due_answers(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT 1 FROM key_requests WHERE topic = ? AND needs_sync";
    Ok(transaction.gate.has_row(query, [topic.0])?)
}
