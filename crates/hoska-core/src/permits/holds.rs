//! Keeps a group's setting `hold` in effect on this device until its end is confirmed.
//!
//! Whoever ends a hold may have been excluded before, and a file or a LAN peer can omit that exclusion.
//! So the end counts after a later sync with a quorum of relays, or once this device's user accepts it.
//! See `journal/end-of-a-hold.md`.

use hoska_base::Error;
use hoska_group::Group;
use hoska_wire::{EventId, Topic};

use crate::permits::blockers;
use crate::tasks::rounds;
use crate::transaction::Transaction;

/// The stored values of `holds.state`.
const ACTIVE: u8 = 0;
const UNCONFIRMED_END: u8 = 1;
const CONFIRMED_END: u8 = 2;

/// Call it after each change of `group`, if this device is live there.
pub fn update_holds(transaction: &mut Transaction, group: &Group) -> Result<(), Error> {
    let topic = group.id();
    for id in group.list_past_holds() {
        let insert = "INSERT OR IGNORE INTO holds VALUES (?, ?, ?)";
        transaction.gate.execute(insert, (topic.0, id.0, ACTIVE))?;
    }
    let query = "SELECT id, state FROM holds WHERE topic = ?";
    let rows: Vec<([u8; 32], u8)> =
        transaction.gate.query_all(query, [topic.0], |row| row.try_into())?;
    for (id, state) in rows {
        let is_active = group.list_holds().contains(&EventId(id));
        if is_active == (state == ACTIVE) {
            continue;
        }
        let update = "UPDATE holds SET state = ? WHERE topic = ? AND id = ?";
        let state = if is_active { ACTIVE } else { UNCONFIRMED_END };
        transaction.gate.execute(update, (state, topic.0, id))?;
        if !is_active {
            rounds::request_fresh_sync(transaction, topic);
        }
    }
    Ok(())
}

/// Returns true if this device seals in `group` only with evidence from relays.
pub fn holds_drafts(transaction: &Transaction, group: &Group) -> Result<bool, Error> {
    Ok(group.holds_unsynced_drafts() || has_unconfirmed_release(transaction, group.id())?)
}

pub fn has_unconfirmed_release(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    let query = "SELECT 1 FROM holds WHERE topic = ? AND state = ?";
    Ok(transaction.gate.has_row(query, (topic.0, UNCONFIRMED_END))?)
}

/// Confirms the ended holds of `topic` if relays would have supplied an exclusion of whoever has
/// ended them. Otherwise the group becomes work again when relays confirm its history.
pub fn review_releases(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if !has_unconfirmed_release(transaction, topic)? {
        return Ok(());
    }
    if rounds::has_current_round(transaction, topic)?
        && rounds::has_evidence(transaction, topic)?
        && blockers::find_blocker(transaction, topic)?.is_none()
    {
        return confirm_releases(transaction, topic);
    }
    transaction.work.start_history_wait(topic);
    Ok(())
}

pub fn confirm_releases(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let update = "UPDATE holds SET state = ? WHERE topic = ? AND state = ?";
    transaction.gate.execute(update, (CONFIRMED_END, topic.0, UNCONFIRMED_END))?;
    Ok(())
}

/// Lists the groups that [`review_releases`] has work in.
pub fn list_groups_with_releases(transaction: &Transaction) -> Result<Vec<Topic>, Error> {
    let query = "SELECT DISTINCT topic FROM holds WHERE state = ?";
    transaction.groups.filter_live_groups(transaction.gate.query_all(
        query,
        [UNCONFIRMED_END],
        |row| row.get(0).map(Topic),
    )?)
}
