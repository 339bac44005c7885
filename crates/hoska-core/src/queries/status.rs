//! The states of events, and what held events wait for.

use hoska_base::Error;
use hoska_wire::Topic;

use crate::ingest::topics;
use crate::tasks::{binding, queued_changes, reviews};
use crate::transaction::Transaction;

/// See [`crate::Engine::count_own_expired`].
pub fn count_own_expired(transaction: &mut Transaction) -> Result<u64, Error> {
    let query = "SELECT topic, count(*) FROM gate_held WHERE is_expired GROUP BY topic";
    let counts: Vec<(_, u64)> = transaction.gate.query_all(query, [], |row| row.try_into())?;
    let own_topics = topics::list_own_topics(transaction)?;
    let own_counts = counts.iter().filter(|(topic, _)| own_topics.contains(&Topic(*topic)));
    Ok(own_counts.map(|(_, count)| count).sum())
}

/// Counts the own events that two relays do not have, including those that are not authored yet.
pub fn count_unsaved_events(transaction: &Transaction) -> Result<u64, Error> {
    let mut count = queued_changes::count_queued_changes(transaction)?
        + u64::from(binding::has_undelivered_exclusions(transaction)?)
        + transaction.uploads.count_unsaved()?
        + transaction.deferred_events.count_events()?
        + transaction.operations.count_drafts()?
        + transaction
            .groups
            .filter_live_groups(transaction.deferred_events.list_keyring_topics()?)?
            .len() as u64;
    for topic in reviews::list_local_reviews(transaction)? {
        count +=
            u64::from(transaction.groups.find_row(topic)?.is_some_and(|row| row.needs_rotation));
    }
    Ok(count)
}
