//! The verified author proofs of the control events that this device has not applied, and the verdicts
//! on them. See `journal/author-proofs.md`.
//!
//! Any row may turn out to be a removal, so it stays until its event is evaluated, also beyond that
//! event's expiry. Any former member can sign proofs, so a row without a guarantor is judged again only
//! when its verdict can have changed.

use std::collections::BTreeSet;

use hoska_base::Error;
use hoska_gate::{Batch, Outcome, State};
use hoska_group::{Author, DeviceId, Group, UnopenedEvent, UnopenedVerdict, UserId, UserLog};
use hoska_wire::envelope::Preamble;
use hoska_wire::{Class, Envelope, EventId, Topic, codec};

use crate::events::records::parse_intact;
use crate::rows::query_decoded;

/// An event or announcement that keeps this device from sealing.
pub struct BlockingEvent {
    /// The event, or the notice with the announcement.
    pub id: EventId,
    /// The key that this device needs.
    pub key_id: EventId,
    /// The device whose word this device believes.
    pub signer: Author,
    /// Whether the device shows `signer` as a cause of the block.
    pub is_cause: bool,
    /// Whether it has arrived after a decision about `signer` was deferred. It was then not saved before
    /// that signer's exclusion.
    pub is_late: bool,
}

/// Stores the proof of `envelope`, which is held. Returns true if that may change a verdict.
pub fn record_event(gate: &Batch, group: &Group, envelope: &Envelope) -> Result<bool, Error> {
    let id = envelope.id();
    if !envelope.header().has_proof() {
        return Ok(false);
    }
    if gate.has_row("SELECT 1 FROM unopened_events WHERE id = ?", [id.0])? {
        return Ok(false);
    }
    let Some(event) = group.describe_unopened_event(envelope) else { return Ok(false) };
    gate.execute(
        "INSERT INTO unopened_events (id, topic, key_id, is_exclusion, event) VALUES (?, ?, ?, ?, ?)",
        (id.0, group.id().0, event.key_id.0, event.proof.is_exclusion, codec::encode(&event)),
    )?;
    Ok(true)
}

/// Stores the proofs of the unopened keys `key_ids` and of the membership events under them. They
/// may have arrived before the create event, whose control key opens them.
pub fn record_held_events(gate: &Batch, group: &Group, key_ids: Vec<EventId>) -> Result<(), Error> {
    for key_id in key_ids {
        // Forged events could fill any lower limit than the quota of held events.
        let waiters = gate.list_waiters(key_id, i64::MAX as usize)?.into_iter();
        let is_control = |(id, head): &(EventId, Vec<u8>)| {
            Preamble::parse(*id, head).is_ok_and(|preamble| preamble.class == Class::Control)
        };
        for id in waiters.filter(is_control).map(|(id, _)| id).chain([key_id]) {
            if let Some(envelope) = gate.find_payload(id)?.and_then(|it| parse_intact(id, it)) {
                record_event(gate, group, &envelope)?;
            }
        }
    }
    Ok(())
}

/// Deletes the row of the event `id`, which has been evaluated. Returns true if it had one.
pub fn delete_event(gate: &Batch, id: EventId) -> Result<bool, Error> {
    Ok(gate.execute("DELETE FROM unopened_events WHERE id = ?", [id.0])? > 0)
}

/// Makes the next [`update_verdicts`] judge the events under the key `key_id`, which has arrived.
/// Returns true if there is one.
pub fn invalidate_verdicts(gate: &Batch, key_id: EventId) -> Result<bool, Error> {
    let update = "UPDATE unopened_events SET judged_event_count = 0 WHERE key_id = ?";
    Ok(gate.execute(update, [key_id.0])? > 0)
}

/// Judges the rows of `group` again, and returns the logs with a revocation that their proofs have.
/// `deferred_users` are the excluded users about whom this device has deferred a decision.
pub fn update_verdicts(
    gate: &Batch,
    group: &Group,
    deferred_users: &[UserId],
) -> Result<Vec<UserLog>, Error> {
    let mut rows = load_rows(gate, group, group.count_events())?;
    let mut verdicts = group.judge_unopened_events(&rows.events);
    // Any other row may follow an event that has gained a guarantor, and inherit that.
    if (rows.events.iter().zip(&verdicts))
        .any(|(event, it)| it.guarantor.is_some() && !rows.guaranteed_ids.contains(&event.id))
    {
        rows = load_rows(gate, group, group.count_events() + 1)?;
        verdicts = group.judge_unopened_events(&rows.events);
    }
    for (event, verdict) in rows.events.iter().zip(verdicts) {
        let is_late = verdict.guarantor.is_some_and(|it| deferred_users.contains(&it.user));
        store_verdict(gate, group, event.id, verdict, is_late)?;
    }
    let logs = rows.events.into_iter().flat_map(|event| event.proof.logs);
    Ok(logs.filter(UserLog::has_exclusions).collect())
}

/// The rows whose keys the device has.
#[derive(Default)]
struct Rows {
    events: Vec<UnopenedEvent>,
    /// Those whose stored verdict has a guarantor.
    guaranteed_ids: BTreeSet<EventId>,
}

/// Loads the rows whose `judged_event_count` is below `event_count`, and settles those that need no verdict.
fn load_rows(gate: &Batch, group: &Group, event_count: usize) -> Result<Rows, Error> {
    let query = "SELECT id, key_id, guarantor_user NOT NULL FROM unopened_events
                 WHERE topic = ? AND judged_event_count < ? ORDER BY +rowid";
    let entries: Vec<([u8; 32], [u8; 32], bool)> =
        gate.query_all(query, (group.id().0, event_count), |row| row.try_into())?;
    let mut rows = Rows::default();
    for (id, key_id, has_guarantor) in entries {
        let (id, key_id) = (EventId(id), EventId(key_id));
        if let Some(State::Settled(_)) = gate.get_state(id)? {
            delete_event(gate, id)?;
        // An event without its key counts for nothing, because its author may be lost before the upload.
        } else if matches!(gate.get_state(key_id)?, None | Some(State::Settled(Outcome::Rejected)))
        {
            store_verdict(gate, group, id, UnopenedVerdict::default(), false)?;
        } else {
            rows.events.extend(find_event(gate, id)?);
            rows.guaranteed_ids.extend(has_guarantor.then_some(id));
        }
    }
    Ok(rows)
}

fn find_event(gate: &Batch, id: EventId) -> Result<Option<UnopenedEvent>, Error> {
    query_decoded(gate, "SELECT event FROM unopened_events WHERE id = ?", [id.0])
}

/// Lists the events that block `topic`, as of the last call of [`update_verdicts`].
pub fn list_blocking_events(gate: &Batch, topic: Topic) -> Result<Vec<BlockingEvent>, Error> {
    let query = "SELECT id, key_id, guarantor_user, guarantor_device, is_exclusion, is_late
                 FROM unopened_events WHERE topic = ? AND is_blocking = 1";
    Ok(gate.query_all(query, [topic.0], |row| {
        let (id, key_id, user, device, is_cause, is_late) = row.try_into()?;
        let signer = Author { user: UserId(user), device: DeviceId(device) };
        Ok(BlockingEvent { id: EventId(id), key_id: EventId(key_id), signer, is_cause, is_late })
    })?)
}

/// Returns the logs in the proof of the event `id`.
pub fn list_proof_logs(gate: &Batch, id: EventId) -> Result<Vec<UserLog>, Error> {
    Ok(find_event(gate, id)?.map(|event| event.proof.logs).unwrap_or_default())
}

/// Returns true if `topic` has an unopened key with a guarantor.
pub fn has_guaranteed_key(gate: &Batch, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT 1 FROM unopened_events WHERE topic = ? AND judged_event_count = 0
         AND id = key_id AND guarantor_user NOT NULL";
    Ok(gate.has_row(query, [topic.0])?)
}

fn store_verdict(
    gate: &Batch,
    group: &Group,
    id: EventId,
    verdict: UnopenedVerdict,
    is_late: bool,
) -> Result<(), Error> {
    let (user, device) = verdict.guarantor.map(|it| (it.user.0, it.device.0)).unzip();
    // Each pass needs the rows with a guarantor, because later events inherit it.
    let event_count = if user.is_some() { 0 } else { group.count_events() };
    gate.execute(
        "UPDATE unopened_events SET guarantor_user = ?2, guarantor_device = ?3, is_blocking = ?4,
         is_late = ifnull(is_late, ?5), judged_event_count = ?6 WHERE id = ?1 AND (is_late IS NULL
         OR (guarantor_user, guarantor_device, is_blocking, judged_event_count) IS NOT (?2, ?3, ?4, ?6))",
        (id.0, user, device, verdict.is_blocking, is_late, event_count),
    )?;
    Ok(())
}
