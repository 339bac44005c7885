//! Counts what a group's outbox has not delivered.

use const_format::formatcp;
use hoska_base::Error;
use hoska_base::model::OutboxCounts;
use hoska_gate::Batch;
use hoska_wire::Topic;

use super::operation_states::{FAILED, IS_UNSAVED, QUEUED, RESTORED, SEALED};

pub(crate) fn count_outbox(gate: &Batch, topic: Topic) -> Result<OutboxCounts, Error> {
    let query = formatcp!(
        "SELECT count(*) FILTER (WHERE state IN ({RESTORED}, {QUEUED})),
                count(*) FILTER (WHERE state = {SEALED}), count(*) FILTER (WHERE state = {FAILED}),
                (SELECT count(*) FROM queued_changes WHERE topic = ?1 AND error IS NOT NULL)
         FROM operations WHERE topic = ?1 AND {IS_UNSAVED}"
    );
    let counts = gate.query_optional(query, [topic.0], |row| {
        let (queued_count, sealed_count, failed_count, failed_change_count) = row.try_into()?;
        Ok(OutboxCounts { queued_count, sealed_count, failed_count, failed_change_count })
    })?;
    Ok(counts.unwrap_or_default())
}
