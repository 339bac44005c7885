//! Keeps this device's removals, revocations and resets pending until they are binding.
//!
//! Each waits for a list of control events, and a receipt covers an event's dependencies too. The
//! sync client reports the events that a write quorum of their replica set has signed for.

use hoska_base::Error;
use hoska_base::model::{DeviceId, ExclusionKind, PendingExclusion, UserId};
use hoska_gate::Batch;
use hoska_group::Group;
use hoska_sync::binding::UnboundEvent;
use hoska_wire::{Epoch, EventId, Topic};

use crate::transaction::Transaction;

/// Makes a removal of `user` pending. Call it right after sealing that.
pub fn track_removal_binding(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
    name: &str,
) -> Result<(), Error> {
    let group = transaction.groups.get_joined_group(topic)?;
    let position = insert_exclusion(&transaction.gate, (Some(topic), None), user, name)?;
    insert_frontier(&transaction.gate, position, &group)?;
    transaction.changes.has_unbound_events = true;
    finish_listing(&transaction.gate, position)
}

/// Makes the revocation of `device` pending, or without one a reset, which replaces the pending
/// revocations. Call it in the transaction that publishes the user's log.
pub fn track_log_binding(
    transaction: &mut Transaction,
    device: Option<DeviceId>,
) -> Result<(), Error> {
    if device.is_none() {
        delete_exclusions(&transaction.gate, "topic IS NULL", ())?;
    }
    let contact = transaction.profile.get_signer()?.contact;
    transaction.work.set_undelivered_exclusions_flag(true);
    insert_exclusion(&transaction.gate, (None, device), contact.log.user_id(), &contact.name)
        .map(drop)
}

/// Makes the revocations and resets that are being delivered wait for the control events that
/// this transaction has queued. Those include the notices with the user's log.
pub fn track_new_log_events(transaction: &mut Transaction) -> Result<(), Error> {
    if transaction.uploads.count_new_uploads() == 0 {
        return Ok(());
    }
    for position in list_unlisted_exclusions(&transaction.gate)? {
        for id in transaction.uploads.list_new_control_uploads()? {
            let Some(envelope) = transaction.records.find_envelope(id)? else { continue };
            insert_event(
                &transaction.gate,
                position,
                id,
                envelope.topic(),
                envelope.header().epoch,
            )?;
            transaction.changes.has_unbound_events = true;
        }
    }
    Ok(())
}

/// Completes their lists once every group has the log. Another device may have taken it there, so
/// they also wait for each group's frontier.
pub fn track_delivered_logs(transaction: &mut Transaction) -> Result<(), Error> {
    if has_undelivered_exclusions(transaction)? {
        return Ok(());
    }
    for position in list_unlisted_exclusions(&transaction.gate)? {
        for topic in transaction.groups.list_live_groups()? {
            let group = transaction.groups.get_joined_group(topic)?;
            insert_frontier(&transaction.gate, position, &group)?;
        }
        transaction.changes.has_unbound_events = true;
        finish_listing(&transaction.gate, position)?;
    }
    transaction.work.set_undelivered_exclusions_flag(false);
    Ok(())
}

/// Lists the events for which pending exclusions wait.
pub fn list_unbound_events(transaction: &Transaction) -> Result<Vec<UnboundEvent>, Error> {
    let query = "SELECT DISTINCT id, topic, epoch FROM unbound_events";
    let rows = transaction.gate.query_all(query, [], |row| row.try_into())?;
    let to_event = |(id, topic, epoch)| {
        let (id, topic) = (EventId(id), Topic(topic));
        let may_publish = !transaction.uploads.is_upload_queued(id)?
            && !transaction.uploads.has_required_uploads(topic)?
            && !transaction.unverified_imports.is_unverified_import(id)?;
        Ok(UnboundEvent { id, topic, epoch, may_publish })
    };
    rows.into_iter().map(to_event).collect()
}

/// Ends the wait for `ids`, for which a write quorum has signed.
pub fn record_binding_events(transaction: &Transaction, ids: &[EventId]) -> Result<(), Error> {
    for id in ids {
        transaction.gate.execute("DELETE FROM unbound_events WHERE id = ?", [id.0])?;
    }
    delete_binding_exclusions(&transaction.gate)
}

/// Counts the user's new revocation or reset as unsaved.
pub fn track_exclusion_delivery(transaction: &mut Transaction) -> Result<(), Error> {
    transaction.gate.execute("INSERT OR IGNORE INTO undelivered_exclusions VALUES (1)", [])?;
    transaction.work.set_undelivered_exclusions_flag(true);
    Ok(())
}

pub fn has_undelivered_exclusions(transaction: &Transaction) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM undelivered_exclusions", [])?)
}

pub fn record_exclusion_delivery(transaction: &Transaction) -> Result<(), Error> {
    Ok(transaction.gate.execute("DELETE FROM undelivered_exclusions", []).map(drop)?)
}

fn list_unlisted_exclusions(batch: &Batch<'_>) -> Result<Vec<i64>, Error> {
    let query = "SELECT position FROM pending_exclusions WHERE NOT is_listed";
    Ok(batch.query_all(query, [], |row| row.get(0))?)
}

pub fn list_exclusions(batch: &Batch<'_>) -> Result<Vec<PendingExclusion>, Error> {
    let query = "SELECT topic, device, user, name FROM pending_exclusions ORDER BY position";
    Ok(batch.query_all(query, [], |row| {
        let (topic, device, user, name): (Option<_>, Option<_>, _, _) = row.try_into()?;
        let (group_id, device_id) = (topic.map(Topic), device.map(DeviceId));
        let kind = match (group_id, device_id) {
            (Some(_), _) => ExclusionKind::Removal,
            (None, Some(_)) => ExclusionKind::Revocation,
            (None, None) => ExclusionKind::Reset,
        };
        Ok(PendingExclusion { kind, group_id, user_id: UserId(user), name, device_id })
    })?)
}

/// Replaces an earlier exclusion of the same target, and returns the position of the new one.
fn insert_exclusion(
    batch: &Batch<'_>,
    (topic, device): (Option<Topic>, Option<DeviceId>),
    user: UserId,
    name: &str,
) -> Result<i64, Error> {
    let (topic, device) = (topic.map(|it| it.0), device.map(|it| it.0));
    delete_exclusions(batch, "(topic, device, user) IS (?, ?, ?)", (topic, device, user.0))?;
    let insert = "INSERT INTO pending_exclusions VALUES (NULL, ?, ?, ?, ?, 0) RETURNING position";
    let positions = batch.query_all(insert, (topic, device, user.0, name), |row| row.get(0))?;
    Ok(positions[0])
}

fn delete_exclusions(
    batch: &Batch<'_>,
    condition: &str,
    parameters: impl rusqlite::Params,
) -> Result<(), Error> {
    batch.execute(&format!("DELETE FROM pending_exclusions WHERE {condition}"), parameters)?;
    let delete = "DELETE FROM unbound_events WHERE exclusion NOT IN (SELECT position FROM pending_exclusions)";
    Ok(batch.execute(delete, []).map(drop)?)
}

fn insert_frontier(batch: &Batch<'_>, position: i64, group: &Group) -> Result<(), Error> {
    for id in group.list_heads().into_iter().filter(|id| group.is_in_frontier(*id)) {
        insert_event(batch, position, id, group.id(), group.get_epoch(id).unwrap_or(0))?;
    }
    Ok(())
}

fn insert_event(
    batch: &Batch<'_>,
    position: i64,
    id: EventId,
    topic: Topic,
    epoch: Epoch,
) -> Result<(), Error> {
    let insert = "INSERT OR IGNORE INTO unbound_events VALUES (?, ?, ?, ?)";
    Ok(batch.execute(insert, (id.0, position, topic.0, epoch)).map(drop)?)
}

fn finish_listing(batch: &Batch<'_>, position: i64) -> Result<(), Error> {
    batch.execute("UPDATE pending_exclusions SET is_listed = 1 WHERE position = ?", [position])?;
    delete_binding_exclusions(batch)
}

fn delete_binding_exclusions(batch: &Batch<'_>) -> Result<(), Error> {
    let delete = "DELETE FROM pending_exclusions
                  WHERE is_listed AND position NOT IN (SELECT exclusion FROM unbound_events)";
    Ok(batch.execute(delete, []).map(drop)?)
}

pub fn count_pending_exclusions(transaction: &Transaction) -> Result<u64, Error> {
    let query = "SELECT count(*) FROM pending_exclusions";
    Ok(transaction.gate.query_optional(query, [], |row| row.get(0))?.unwrap_or(0))
}
