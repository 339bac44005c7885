//! Counts what a group's outbox has not delivered.

use hoska_base::Error;
use hoska_base::model::OutboxCounts;
use hoska_wire::Topic;

use crate::transaction::Transaction;

pub(crate) fn count_outbox(transaction: &Transaction, topic: Topic) -> Result<OutboxCounts, Error> {
    let query = "SELECT count(*) FROM queued_changes WHERE topic = ? AND error IS NOT NULL";
    let failed_change_count =
        transaction.gate.query_optional(query, [topic.0], |row| row.get(0))?.unwrap_or(0);
    Ok(OutboxCounts { failed_change_count, ..transaction.operations.count_states(topic)? })
}
