//! The reviews that `membership/exclusion_reviews.rs` runs, and what each has recorded about an exclusion.

use std::time::Duration;

use hoska_base::Error;
use hoska_group::{ControlEvent, Decision, ExclusionId, Group, SyncProgress, UserId};
use hoska_wire::{Class, Envelope, EventId, Topic};

use crate::events::ConditionKind;
use crate::members;
use crate::tasks::{queued_changes, rounds};
use crate::transaction::Transaction;

/// A review waits for missing keys and parents, but anyone can publish an event that never applies.
const KEY_WAIT_INTERVAL: Duration = Duration::from_secs(1);
pub const MAX_KEY_WAIT_COUNT: u32 = 8;
/// Like key requests, this wait lasts until a replica returns or another device decides.
pub const SECRET_WAIT_INTERVAL: Duration = Duration::from_secs(5);
/// A review starts in spite of the outbox after this long without a change. That exceeds a lookup
/// and a round without a quorum.
const OUTBOX_TIMEOUT: Duration = Duration::from_secs(8);

pub fn has_local_review(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM reviews WHERE topic = ? AND is_local", [topic.0])?)
}

/// Lists the users whose ratification waits for a key.
pub fn list_deferred_users(transaction: &Transaction, topic: Topic) -> Result<Vec<UserId>, Error> {
    let query = "SELECT user FROM deferred_ratifications WHERE topic = ?";
    Ok(transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(UserId))?)
}

/// Records that this device excludes `user`, or some of its devices, now.
pub fn record_exclusion_time(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let row = (topic.0, user.0, transaction.environment.get_unix_seconds().to_be_bytes());
    transaction.gate.execute("REPLACE INTO exclusion_times VALUES (?, ?, ?)", row)?;
    if user == transaction.profile.get_user_id()? {
        for id in transaction.profile.get_signer()?.contact.log.list_open_exclusion_ids() {
            let insert = "INSERT OR IGNORE INTO revocation_times VALUES (?, ?, ?)";
            transaction.gate.execute(insert, (topic.0, id.0, row.2))?;
        }
    }
    Ok(())
}

/// Returns the current time for another device's exclusion, of which only that is an upper bound.
pub fn get_exclusion_time(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<u64, Error> {
    let query = "SELECT unix_seconds FROM exclusion_times WHERE topic = ? AND user = ?";
    let time = transaction.gate.query_optional(query, (topic.0, user.0), |row| row.get(0))?;
    Ok(time.map_or_else(|| transaction.environment.get_unix_seconds(), u64::from_be_bytes))
}

pub fn delete_exclusion_times(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("DELETE FROM exclusion_times WHERE topic = ?", [topic.0])?;
    transaction.gate.execute("DELETE FROM revocation_times WHERE topic = ?", [topic.0])?;
    Ok(())
}

/// Lists when this device has made each revocation of its user's devices.
pub fn list_revocation_times(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<(ExclusionId, u64)>, Error> {
    let query = "SELECT id, unix_seconds FROM revocation_times WHERE topic = ?";
    Ok(transaction.gate.query_all(query, [topic.0], |row| {
        Ok((ExclusionId(row.get(0)?), u64::from_be_bytes(row.get(1)?)))
    })?)
}

/// Schedules the review of an exclusion that this device has just made.
pub fn start_local_review(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    // Its round would discard the sync that the outbox and queued uploads need. Without a quorum, each
    // new one takes seconds.
    let is_deferred = transaction.freshness.is_connected()
        && !transaction.changes.stale_topics.contains(&topic)
        && (queued_changes::has_outbox_entries(transaction, topic)?
            || transaction.deferred_events.has_queued_invitations(topic)?);
    transaction
        .gate
        .execute("REPLACE INTO reviews VALUES (?, 1, ?, 0)", (topic.0, !is_deferred))?;
    transaction.work.clear_history_deadline(topic);
    // It counts as unsaved until a sync, because newer members may need a merging key to open it.
    transaction.groups.require_rotation(topic)?;
    transaction.work.add_group(topic);
    if is_deferred {
        let change_count = transaction.groups.get_joined_group(topic)?.count_changes();
        transaction.review_delays.start(topic, OUTBOX_TIMEOUT, change_count);
    } else {
        transaction.review_delays.stop(topic);
        rounds::request_fresh_sync(transaction, topic);
    }
    Ok(())
}

/// Starts the review that has let the outbox go first. Call it when the outbox has had its turn.
pub fn resume_local_review(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let update = "UPDATE reviews SET is_due = 1 WHERE topic = ? AND is_local AND NOT is_due";
    if transaction.gate.execute(update, [topic.0])? > 0 {
        transaction.review_delays.stop(topic);
        transaction.groups.require_rotation(topic)?;
        rounds::request_fresh_sync(transaction, topic);
    }
    Ok(())
}

/// Makes every review work of its group, unless its delay is running.
pub fn load_reviews(transaction: &mut Transaction) -> Result<(), Error> {
    let rows: Vec<([u8; 32], bool)> =
        transaction
            .gate
            .query_all("SELECT topic, is_due FROM reviews", [], |row| row.try_into())?;
    for (topic, is_due) in rows {
        if transaction.review_delays.is_running(Topic(topic)) {
            continue;
        }
        transaction.work.add_group(Topic(topic));
        if !is_due {
            transaction.gate.execute("UPDATE reviews SET is_due = 1 WHERE topic = ?", [topic])?;
            rounds::request_fresh_sync(transaction, Topic(topic));
        }
    }
    Ok(())
}

/// Records a membership event, before it is applied, if this device has excluded its author.
pub fn record_if_distrusted(
    transaction: &mut Transaction,
    topic: Topic,
    event: &ControlEvent,
) -> Result<(), Error> {
    let Some(own) = transaction.profile.get_author().filter(|_| event.is_membership_event()) else {
        return Ok(());
    };
    let author = event.author();
    let query = "SELECT 1 FROM deferred_ratifications WHERE topic = ? AND user = ?";
    if event.is_grant()
        && transaction.gate.has_row(query, (topic.0, author.user.0))?
        && members::is_excluded(transaction, topic, author)?
    {
        let insert = "INSERT OR IGNORE INTO late_grants VALUES (?, ?)";
        transaction.gate.execute(insert, (topic.0, event.id().0))?;
    }
    let is_imported = transaction.unverified_imports.is_unverified_import(event.id())?;
    let other_log = if author.user == own.user {
        None
    } else {
        transaction.user_logs.find_revoking_log(author.user)?
    };
    if !is_imported && other_log.as_ref().is_none_or(|log| log.is_live(author.device)) {
        return Ok(());
    }
    if transaction.groups.is_live_in(topic)? && members::is_excluded(transaction, topic, author)? {
        let insert = "INSERT OR IGNORE INTO distrusted_changes VALUES (?, ?, ?)";
        transaction.gate.execute(insert, (topic.0, event.id().0, is_imported))?;
    }
    Ok(())
}

/// Records that a ratification for `user` waits for a key. This sync still divides that user's
/// grants, or it could withhold the key and add accomplices meanwhile.
pub fn record_deferred_ratification(
    transaction: &mut Transaction,
    topic: Topic,
    user: UserId,
) -> Result<(), Error> {
    let insert = "INSERT OR IGNORE INTO deferred_ratifications VALUES (?, ?)";
    transaction.gate.execute(insert, (topic.0, user.0))?;
    transaction.work.limit_work_delay(SECRET_WAIT_INTERVAL);
    Ok(())
}

/// Lists the changes of which this device knows that they were not saved in time.
pub fn list_rejected_changes(
    transaction: &Transaction,
    topic: Topic,
) -> Result<Vec<EventId>, Error> {
    let query = "SELECT id FROM late_grants WHERE topic = ?";
    let mut ids = transaction.gate.query_all(query, [topic.0], |row| row.get(0).map(EventId))?;
    ids.extend(list_distrusted(transaction, topic, true)?);
    Ok(ids)
}

/// Lists the distrusted changes of a group, or only those that no relay has supplied.
pub fn list_distrusted(
    transaction: &Transaction,
    topic: Topic,
    only_imported: bool,
) -> Result<Vec<EventId>, Error> {
    let query = "SELECT id FROM distrusted_changes WHERE topic = ? AND is_imported >= ?";
    Ok(transaction
        .gate
        .query_all(query, (topic.0, only_imported), |row| row.get(0).map(EventId))?)
}

/// Returns true if this device's review is due, and ratifies unless it has to wait for a key.
pub fn is_about_to_ratify(transaction: &mut Transaction, group: &Group) -> Result<bool, Error> {
    let query = "SELECT attempt_count FROM reviews WHERE topic = ?1 AND is_due
                 AND NOT EXISTS (SELECT 1 FROM deferred_ratifications WHERE topic = ?1)";
    let attempt_count = transaction.gate.query_optional(query, [group.id().0], |row| row.get(0))?;
    let Some(attempt_count) = attempt_count else { return Ok(false) };
    if awaits_keys(transaction, group.id(), attempt_count)? {
        return Ok(false);
    }
    let (user, rejected) =
        (transaction.profile.get_user_id()?, list_rejected_changes(transaction, group.id())?);
    let decisions = group.list_decisions(user, SyncProgress::Control, &rejected);
    Ok(decisions.iter().any(Decision::is_ratification))
}

/// Returns whether a review that was postponed `attempt_count` times waits for missing keys.
pub fn awaits_keys(
    transaction: &mut Transaction,
    topic: Topic,
    attempt_count: u32,
) -> Result<bool, Error> {
    Ok(attempt_count < MAX_KEY_WAIT_COUNT
        && transaction.gate.has_roots(topic, ConditionKind::CONTROL_KEY..=ConditionKind::SECRET)?)
}

pub fn postpone_review(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    let update = "UPDATE reviews SET attempt_count = attempt_count + 1 WHERE topic = ?";
    let row_count = transaction.gate.execute(update, [topic.0])?;
    debug_assert_eq!(row_count, 1, "group {topic} has no review to postpone");
    transaction.work.limit_work_delay(KEY_WAIT_INTERVAL);
    Ok(())
}

pub fn has_review(transaction: &Transaction, topic: Topic) -> Result<bool, Error> {
    Ok(transaction.gate.has_row("SELECT 1 FROM reviews WHERE topic = ?", [topic.0])?)
}

pub fn end_review(transaction: &mut Transaction, topic: Topic) -> Result<(), Error> {
    if transaction.gate.execute("DELETE FROM reviews WHERE topic = ?", [topic.0])? > 0 {
        for table in [
            "distrusted_changes",
            "deferred_ratifications",
            "late_grants",
            "exclusion_times",
            "revocation_times",
        ] {
            transaction.gate.execute(&format!("DELETE FROM {table} WHERE topic = ?"), [topic.0])?;
        }
        transaction.unverified_imports.delete_topic(topic, transaction.changes)?;
    }
    transaction.review_delays.stop(topic);
    transaction.work.end_history_wait(topic);
    transaction.work.clear_history_deadline(topic);
    Ok(())
}

/// Records the review of another device's exclusion. It is not due yet.
pub fn insert_remote_review(transaction: &Transaction, topic: Topic) -> Result<(), Error> {
    transaction.gate.execute("INSERT INTO reviews VALUES (?, 0, 0, 0)", [topic.0])?;
    Ok(())
}

/// Returns how often the group's review was postponed, if it is due.
pub fn find_due_review(transaction: &Transaction, topic: Topic) -> Result<Option<u32>, Error> {
    let query = "SELECT attempt_count FROM reviews WHERE topic = ? AND is_due";
    Ok(transaction.gate.query_optional(query, [topic.0], |row| row.get(0))?)
}

/// Trusts the withheld events among `envelopes`, which relays have supplied.
pub fn verify_imports(transaction: &mut Transaction, envelopes: &[Envelope]) -> Result<(), Error> {
    for envelope in envelopes.iter().filter(|envelope| is_control_event(envelope)) {
        if transaction.unverified_imports.verify_event(envelope.id())? {
            let update = "UPDATE distrusted_changes SET is_imported = 0 WHERE topic = ? AND id = ?";
            transaction.gate.execute(update, (envelope.topic().0, envelope.id().0))?;
        }
    }
    Ok(())
}

pub(super) fn is_control_event(envelope: &Envelope) -> bool {
    envelope.header().class == Class::Control
}

/// Lists the groups with a review of an exclusion by this device.
pub fn list_local_reviews(transaction: &Transaction) -> Result<Vec<Topic>, Error> {
    let query = "SELECT topic FROM reviews WHERE is_local";
    Ok(transaction.gate.query_all(query, [], |row| row.get(0).map(Topic))?)
}
