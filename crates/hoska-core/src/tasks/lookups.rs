//! The grants that this device made without a complete lookup of their users' revocations.
//!
//! Until a first lookup has ended, the user's invitations stay out of the upload queue, and relays
//! do not make the group ready to seal. An export or a LAN peer needs no relay, and waits for none.
//!
//! A device that is linked or recovered finds only the grants that are saved by then, so a lookup is
//! repeated until one has started after its grant was saved. Until that lookup, the group's outbox is
//! sealed only after a recent one.

use hoska_base::Error;
use hoska_group::{RevocationInbox, UserId};
use hoska_store::decode;
use hoska_sync::store::LookupOutcome;
use hoska_wire::{Topic, codec};

use crate::tasks::lookup_states::LookupState;
use crate::tasks::{queued_changes, reviews};
use crate::transaction::Transaction;

/// See [`hoska_sync::store::SyncStore::update_repeated_lookups`].
pub fn update_repeated_lookups(
    transaction: &mut Transaction,
    added: &[RevocationInbox],
    finished: &[UserId],
) -> Result<(), Error> {
    for inbox in added {
        let insert = "INSERT OR IGNORE INTO repeated_lookups VALUES (?, ?)";
        transaction.gate.execute(insert, (inbox.user_id().0, codec::encode(inbox)))?;
    }
    for user in finished {
        transaction.gate.execute("DELETE FROM repeated_lookups WHERE user = ?", [user.0])?;
    }
    Ok(())
}

/// Makes the other work of a group wait for its members' lookups too, because it uploads their
/// admissions. The lookup for a queued grant delays only that grant and what is queued behind it.
pub fn load_blocked_groups(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "SELECT topic, user FROM unchecked_grants WHERE is_blocking = ?";
    let rows = transaction.gate.query_all(query, [LookupState::Awaited], |row| row.try_into())?;
    transaction.freshness.clear_lookup_waits();
    rows.into_iter()
        .try_for_each(|(topic, user)| block_if_member(transaction, Topic(topic), UserId(user)))
}

/// Records a grant, unless `outcome` shows that a complete lookup has preceded it.
pub fn track_grant(
    transaction: &mut Transaction,
    topic: Topic,
    inbox: &RevocationInbox,
    outcome: Option<LookupOutcome>,
) -> Result<(), Error> {
    let Some(state) = LookupState::from_outcome(outcome) else { return Ok(()) };
    let row = (inbox.user_id().0, topic.0, codec::encode(inbox), state);
    transaction.gate.execute("REPLACE INTO unchecked_grants VALUES (?, ?, ?, ?)", row)?;
    transaction.changes.has_unchecked_grants = true;
    if state == LookupState::Awaited {
        block_if_member(transaction, topic, inbox.user_id())?;
    }
    Ok(())
}

/// Lists the group's lookups that are not complete, or not recent enough for an unsaved grant.
pub fn list_incomplete_lookups(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<(UserId, LookupState)>, Error> {
    let query = "SELECT user, is_blocking FROM unchecked_grants WHERE topic = ?";
    let mut states = transaction
        .gate
        .query_all(query, [topic.0], |row| Ok((UserId(row.get(0)?), row.get(1)?)))?;
    let outdated_users = list_outdated_lookups(transaction, topic)?.into_iter();
    states.extend(outdated_users.map(|user| (user, LookupState::Awaited)));
    Ok(states)
}

fn block_if_member(transaction: &mut Transaction, topic: Topic, user: UserId) -> Result<(), Error> {
    let is_member = match transaction.groups.find_group(topic) {
        // The store must open, so that it can fetch that event again.
        Err(Error::DamagedEvent(_)) => true,
        group => group?.is_some_and(|group| group.get_current_view().find_member(user).is_some()),
    };
    if is_member {
        transaction.freshness.add_lookup_waits([topic]);
    }
    Ok(())
}

/// Requests a lookup for which the group's outbox does not wait, unless it does already.
pub fn request_lookup(
    transaction: &mut Transaction,
    topic: Topic,
    inbox: &RevocationInbox,
) -> Result<(), Error> {
    let row = (inbox.user_id().0, topic.0, codec::encode(inbox));
    transaction.gate.execute("INSERT OR IGNORE INTO unchecked_grants VALUES (?, ?, ?, 0)", row)?;
    transaction.changes.has_unchecked_grants = true;
    Ok(())
}

/// Returns false if the group has no running lookup of `user`.
pub fn waive_lookup(transaction: &Transaction, topic: Topic, user: UserId) -> Result<bool, Error> {
    let update = "UPDATE unchecked_grants SET is_blocking = ? WHERE user = ? AND topic = ?";
    Ok(transaction.gate.execute(update, (LookupState::Waived, user.0, topic.0))? > 0)
}

/// Lists the users of unchecked grants and of repeated lookups.
pub fn list_lookup_inboxes(transaction: &Transaction) -> Result<Vec<RevocationInbox>, Error> {
    let query = "SELECT inbox FROM (SELECT user, inbox FROM unchecked_grants
                 UNION ALL SELECT user, inbox FROM repeated_lookups) GROUP BY user";
    let inboxes: Vec<Vec<u8>> = transaction.gate.query_all(query, [], |row| row.get(0))?;
    inboxes.iter().map(|inbox| decode(inbox)).collect()
}

/// Lists the groups with an unchecked grant of `user`.
pub fn list_unchecked_groups(transaction: &Transaction, user: UserId) -> Result<Vec<Topic>, Error> {
    let query = "SELECT topic FROM unchecked_grants WHERE user = ?";
    Ok(transaction.gate.query_all(query, [user.0], |row| row.get(0).map(Topic))?)
}

pub fn record_lookup_outcome(
    transaction: &Transaction,
    user: UserId,
    outcome: LookupOutcome,
) -> Result<(), Error> {
    match LookupState::from_outcome(Some(outcome)) {
        None => {
            transaction.gate.execute("DELETE FROM unchecked_grants WHERE user = ?", [user.0])?
        }
        Some(state) => transaction.gate.execute(
            "UPDATE unchecked_grants SET is_blocking = ? WHERE user = ? AND is_blocking = ?",
            (state, user.0, LookupState::Awaited),
        )?,
    };
    Ok(())
}

/// Records a grant that is queued or has just been sealed. `outcome` is that of its lookup.
pub fn track_unsaved_grant(
    transaction: &mut Transaction,
    topic: Topic,
    inbox: &RevocationInbox,
    outcome: Option<LookupOutcome>,
) -> Result<(), Error> {
    let row = (topic.0, inbox.user_id().0, codec::encode(inbox));
    transaction.gate.execute("REPLACE INTO unsaved_grants VALUES (?, ?, ?, 0)", row)?;
    if outcome.is_some()
        && list_outdated_lookups(transaction, topic)?.iter().all(|&user| user == inbox.user_id())
    {
        transaction.freshness.record_lookup_time(topic);
    }
    track_grant(transaction, topic, inbox, outcome)
}

/// Records the queued additions of a store before version 4. Without a row in `unsaved_grants`, an
/// addition would wait for a lookup that nothing requests.
pub fn track_migrated_grants(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "SELECT 1 FROM unsaved_grants WHERE topic = ? AND user = ?";
    for topic in queued_changes::list_groups_with_changes(transaction)? {
        for (contact, _) in queued_changes::list_queued_grants(transaction, topic)? {
            if !transaction.gate.has_row(query, (topic.0, contact.log.user_id().0))? {
                track_unsaved_grant(transaction, topic, &RevocationInbox::new(&contact.log), None)?;
            }
        }
    }
    Ok(())
}

/// Returns the outcome of the last lookup for the queued grant of `user`, if one has ended.
pub fn find_lookup_outcome(
    transaction: &Transaction,
    topic: Topic,
    user: UserId,
) -> Result<Option<LookupOutcome>, Error> {
    let query = "SELECT is_blocking FROM unsaved_grants LEFT JOIN unchecked_grants
                 USING (topic, user) WHERE topic = ? AND user = ?";
    let row = transaction.gate.query_optional(query, (topic.0, user.0), |row| row.get(0))?;
    Ok(row.and_then(|state: Option<_>| {
        state.map_or(Some(LookupOutcome::Complete), LookupState::to_outcome)
    }))
}

/// Requests the last lookups for the grants that are saved, with their notices.
pub fn look_up_saved_grants(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "SELECT DISTINCT topic FROM unsaved_grants WHERE NOT is_saved
                 AND topic NOT IN (SELECT topic FROM queued_changes WHERE error IS NULL)";
    let topics = transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?;
    if topics.is_empty() || transaction.uploads.has_own_control_uploads()? {
        return Ok(());
    }
    let mut has_saved_grants = false;
    for topic in topics {
        if !transaction.deferred_events.has_queued_invitations(topic)?
            && !transaction.deferred_events.has_withheld_invitations(topic)?
        {
            let update = "UPDATE unsaved_grants SET is_saved = 1 WHERE NOT is_saved AND topic = ?";
            has_saved_grants |= transaction.gate.execute(update, [topic.0])? > 0;
        }
    }
    if has_saved_grants {
        let insert = "INSERT OR IGNORE INTO unchecked_grants
                      SELECT user, topic, inbox, 0 FROM unsaved_grants WHERE is_saved";
        transaction.gate.execute(insert, [])?;
        transaction.changes.has_unchecked_grants = true;
    }
    Ok(())
}

/// Records that a lookup of `user` for its grant in `topic` has ended.
pub fn finish_grant_lookup(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let delete = "DELETE FROM unsaved_grants WHERE topic = ? AND user = ? AND is_saved";
    transaction.gate.execute(delete, (topic.0, user.0))?;
    let query = "SELECT 1 FROM unchecked_grants WHERE user = ? AND topic = ? AND is_blocking = ?";
    if transaction.gate.has_row(query, (user.0, topic.0, LookupState::Awaited))? {
        transaction.freshness.record_lookup_time(topic);
    }
    if reviews::has_review(transaction, topic)?
        || queued_changes::has_outbox_entries(transaction, topic)?
        || transaction.deferred_events.has_queued_keyrings(topic)?
    {
        transaction.work.add_group(topic);
    }
    Ok(())
}

/// Makes the group wait for new lookups if its unsaved grants have no recent ones.
pub fn repeat_grant_lookups(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let upsert = "INSERT INTO unchecked_grants
                  SELECT user, topic, inbox, ?3 FROM unsaved_grants WHERE topic = ?1 AND user = ?2
                  ON CONFLICT DO UPDATE SET is_blocking = ?3 WHERE is_blocking != ?3";
    let mut row_count = 0;
    for user in list_outdated_lookups(transaction, topic)? {
        row_count += transaction.gate.execute(upsert, (topic.0, user.0, LookupState::Awaited))?;
    }
    if row_count > 0 {
        transaction.changes.has_unchecked_grants = true;
        load_blocked_groups(transaction)?;
    }
    Ok(())
}

/// Like [`repeat_grant_lookups`], for every group.
pub fn repeat_all_grant_lookups(transaction: &mut Transaction) -> Result<(), Error> {
    let query = "SELECT DISTINCT topic FROM unsaved_grants";
    let topics = transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?;
    topics.into_iter().try_for_each(|topic| repeat_grant_lookups(transaction, topic))
}

/// Lists the users of the group's unsaved grants, unless their lookups are recent or waived.
pub fn list_outdated_lookups(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<UserId>, Error> {
    if transaction.freshness.has_recent_lookup(topic) {
        return Ok(Vec::new());
    }
    let query = "SELECT user FROM unsaved_grants LEFT JOIN unchecked_grants USING (topic, user)
                 WHERE topic = ? AND is_blocking IS NOT ?";
    let parameters = (topic.0, LookupState::Waived);
    Ok(transaction.gate.query_all(query, parameters, |row| row.get(0).map(UserId))?)
}

/// Call it before adding to the group's outbox. Returns whether that is empty.
pub fn prepare_outbox_entry(transaction: &mut Transaction, topic: Topic) -> Result<bool, Error> {
    if transaction.freshness.is_synced(topic) {
        repeat_grant_lookups(transaction, topic)?;
    }
    let is_empty = !queued_changes::has_outbox_entries(transaction, topic)?;
    if is_empty {
        transaction.freshness.redials_mut().restart_redial(topic);
    }
    Ok(is_empty)
}
