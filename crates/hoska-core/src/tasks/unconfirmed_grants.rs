//! The grants whose invitations nobody has confirmed, and this device's turn to repeat them.
//! See `membership/repeated_invitations.rs`.

use std::collections::BTreeSet;
use std::time::Duration;

use hoska_base::Error;
use hoska_group::{Group, RevocationInbox};
use hoska_wire::{Envelope, EventId, Topic};

use crate::notices;
use crate::tasks::lookups;
use crate::transaction::Transaction;

/// The connected time for which a member leaves a grant to its author.
const CONFIRMATION_TIMEOUT_MS: u64 = 10_000;
/// Each device before this one in the roster gets this long per invitation, which a 2G link needs.
const TURN_MS_PER_INVITATION: u64 = 200;
const MIN_TURN_MS: u64 = 1000;
const MAX_GRANTS_PER_CONFIRMATION: usize = 1024;
/// The values of `unconfirmed_grants.stage`.
const AWAITS_AUTHOR: u8 = 0;
pub const AWAITS_TURN: u8 = 1;
pub const AWAITS_RECEIPTS: u8 = 2;

/// Starts to wait for a confirmation of the applied create or grant `id`.
pub fn track_unconfirmed_grant(
    transaction: &mut Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    let row = (topic.0, id.0, AWAITS_AUTHOR, CONFIRMATION_TIMEOUT_MS);
    transaction
        .gate
        .execute("INSERT OR IGNORE INTO unconfirmed_grants VALUES (?, ?, ?, ?)", row)?;
    transaction.work.set_unconfirmed_grants_flag(true);
    Ok(())
}

/// Records that this device sends the invitations of the event `id`, if that is a grant.
pub fn adopt_grant(transaction: &mut Transaction, topic: Topic, id: EventId) -> Result<(), Error> {
    let update =
        "UPDATE unconfirmed_grants SET stage = ?, delay_ms = NULL WHERE topic = ? AND id = ?";
    Ok(transaction.gate.execute(update, (AWAITS_RECEIPTS, topic.0, id.0)).map(drop)?)
}

/// Returns true if another device's grant has an uninvited device, whose user nobody is known to
/// have looked up.
pub fn has_unchecked_invitees(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT id FROM unconfirmed_grants WHERE topic = ? AND stage != ?";
    let ids = transaction
        .gate
        .query_all(query, (topic.0, AWAITS_RECEIPTS), |row| row.get(0).map(EventId))?;
    Ok(!ids.is_empty()
        && transaction.groups.get_joined_group(topic)?.has_uninvited_devices_of(&ids))
}

/// Ends the wait for the grants that the notice `envelope` of `group` confirms.
pub fn read_confirmation(
    transaction: &mut Transaction,
    group: &Group,
    envelope: &Envelope,
) -> Result<(), Error> {
    let mut ids = group.list_confirmed_grants(envelope).into_iter();
    ids.try_for_each(|id| delete_unconfirmed_grant(transaction, group.id(), id))
}

/// Confirms the grants whose invitations are saved, and returns the time until the next timeout.
pub fn confirm_saved_invitations(transaction: &mut Transaction) -> Result<Option<Duration>, Error> {
    if !transaction.work.may_have_unconfirmed_grants() {
        return Ok(None);
    }
    let query = "SELECT DISTINCT topic FROM unconfirmed_grants WHERE stage = ?";
    for topic in
        transaction.gate.query_all(query, [AWAITS_RECEIPTS], |row| row.get(0).map(Topic))?
    {
        if !transaction.uploads.has_required_uploads(topic)? {
            send_confirmation(transaction, topic)?;
        }
    }
    let query = "SELECT count(*) > 0, min(delay_ms) FROM unconfirmed_grants";
    let (has_rows, delay_ms): (bool, Option<u64>) =
        transaction.gate.query_optional(query, [], |row| row.try_into())?.unwrap_or_default();
    transaction.work.set_unconfirmed_grants_flag(has_rows);
    Ok(delay_ms.map(Duration::from_millis))
}

/// Counts `elapsed` connected time, and makes work of the groups in which it is this device's turn.
pub fn poll_unconfirmed_grants(
    transaction: &mut Transaction,
    elapsed: Duration,
) -> Result<(), Error> {
    let elapsed_ms = i64::try_from(elapsed.as_millis()).unwrap_or(i64::MAX);
    let update = "UPDATE unconfirmed_grants SET delay_ms = max(delay_ms - ?, 0) WHERE delay_ms > 0";
    transaction.gate.execute(update, [elapsed_ms])?;
    let query = "SELECT DISTINCT topic FROM unconfirmed_grants WHERE delay_ms = 0";
    for topic in transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))? {
        if !transaction.groups.is_live_in(topic)? {
            let delete = "DELETE FROM unconfirmed_grants WHERE topic = ? AND stage != ?";
            transaction.gate.execute(delete, (topic.0, AWAITS_RECEIPTS))?;
            continue;
        }
        schedule_turns(transaction, topic)?;
        let update =
            "UPDATE unconfirmed_grants SET delay_ms = NULL WHERE topic = ? AND delay_ms = 0";
        if transaction.gate.execute(update, [topic.0])? > 0 {
            transaction.work.add_group(topic);
        }
    }
    Ok(())
}

/// Makes the group's outbox wait for lookups of the users of the grant `id`, unless it is
/// confirmed or this device's own.
pub fn check_unconfirmed_grant(
    transaction: &mut Transaction,
    group: &Group,
    id: EventId,
) -> Result<(), Error> {
    let query = "SELECT 1 FROM unconfirmed_grants WHERE topic = ? AND id = ? AND stage != ?";
    if !transaction.gate.has_row(query, (group.id().0, id.0, AWAITS_RECEIPTS))? {
        return Ok(());
    }
    let users = BTreeSet::from_iter(group.list_invitees(id).iter().map(|it| it.author.user));
    let mut members = group.get_current_view().members.iter().filter(|it| users.contains(&it.user));
    members.try_for_each(|it| {
        lookups::track_grant(transaction, group.id(), &RevocationInbox::new(&it.log), None)
    })
}

/// Lists the groups for which [`crate::membership::repeated_invitations::invite_unconfirmed_users`] or
/// [`crate::membership::repeated_invitations::announce_unchecked_grants`] has work.
pub fn list_groups_with_due_invitations(transaction: &Transaction) -> Result<Vec<Topic>, Error> {
    let query = "SELECT topic, max(stage = ?) FROM unconfirmed_grants WHERE delay_ms IS NULL GROUP BY topic";
    let mut topics = Vec::new();
    for (topic, awaits_turn) in transaction
        .gate
        .query_all(query, [AWAITS_TURN], |row| Ok((Topic(row.get(0)?), row.get(1)?)))?
    {
        if awaits_turn || transaction.deferred_events.has_withheld_invitations(topic)? {
            topics.push(topic);
        }
    }
    transaction.groups.filter_live_groups(topics)
}

/// Gives each grant whose author has timed out the delay of this device's turn.
fn schedule_turns(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let (group, own) = (
        transaction.groups.get_joined_group(topic)?,
        transaction.profile.get_signer()?.as_local().to_author(),
    );
    read_stored_confirmations(transaction, &group)?;
    for id in list_unconfirmed_grants(transaction, topic, AWAITS_AUTHOR, Some(0))? {
        // A device that has joined later takes no turn: earlier releases have confirmed no grant.
        let key = group.find_first_key_after(id);
        let view = key.as_ref().map_or(group.get_current_view(), |key| &key.view);
        let count = group.list_invitees(id).iter().filter(|it| it.author != own).count() as u64;
        let Some(index) = view.find_index(own).filter(|_| count > 0) else {
            delete_unconfirmed_grant(transaction, topic, id)?;
            continue;
        };
        let delay_ms = (index as u64 + 1) * MIN_TURN_MS.max(count * TURN_MS_PER_INVITATION);
        let update =
            "UPDATE unconfirmed_grants SET stage = ?, delay_ms = ? WHERE topic = ? AND id = ?";
        transaction.gate.execute(update, (AWAITS_TURN, delay_ms, topic.0, id.0))?;
    }
    Ok(())
}

/// A confirmation can arrive before its grant.
fn read_stored_confirmations(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    notices::list_notices(transaction, group.id())?
        .iter()
        .try_for_each(|it| read_confirmation(transaction, group, it))
}

fn send_confirmation(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let mut ids = list_unconfirmed_grants(transaction, topic, AWAITS_RECEIPTS, None)?;
    ids.iter().try_for_each(|&id| delete_unconfirmed_grant(transaction, topic, id))?;
    let Some(group) = transaction.groups.find_group(topic)? else { return Ok(()) };
    let Some(inbox) = group.derive_inbox() else { return Ok(()) };
    ids.retain(|&id| !group.list_invitees(id).is_empty());
    for ids in ids.chunks(MAX_GRANTS_PER_CONFIRMATION) {
        let notice = inbox.seal_confirmation(
            transaction.profile.get_secrets(),
            ids,
            &mut transaction.environment.rng,
        )?;
        notices::submit_notice(transaction, &notice)?;
    }
    Ok(())
}

pub fn list_unconfirmed_grants(
    transaction: &Transaction,
    topic: Topic,
    stage: u8,
    delay_ms: Option<u64>,
) -> Result<Vec<EventId>, Error> {
    let query = "SELECT id FROM unconfirmed_grants WHERE topic = ? AND stage = ? AND delay_ms IS ?";
    let parameters = (topic.0, stage, delay_ms);
    Ok(transaction.gate.query_all(query, parameters, |row| row.get(0).map(EventId))?)
}

pub fn delete_unconfirmed_grant(
    transaction: &Transaction,
    topic: Topic,
    id: EventId,
) -> Result<(), Error> {
    let delete = "DELETE FROM unconfirmed_grants WHERE topic = ? AND id = ?";
    Ok(transaction.gate.execute(delete, (topic.0, id.0)).map(drop)?)
}
