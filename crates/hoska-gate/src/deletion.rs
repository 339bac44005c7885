//! Frees the space of payloads at the caller's request. Every event keeps a state.

use const_format::formatcp;
use hoska_wire::{EventId, Topic};

use crate::condition_state::{ABANDONED, DORMANT, ROOT};
use crate::{Batch, Condition, Entry, Error};

impl Batch<'_> {
    /// Gives the outcomes `entries`, which this batch has read, their new and shorter payloads.
    pub fn shrink_entries(&mut self, entries: &[Entry]) -> Result<(), Error> {
        // SQLite merges pages after a deletion, but not after an update that shortens a row.
        let mut stored_changes = Vec::new();
        for entry in entries {
            self.execute(
                "DELETE FROM gate_payloads
                 WHERE position = (SELECT position FROM gate_log WHERE sequence = ?)",
                [entry.sequence],
            )?;
            // Unlike `entry.change`, the stored value shows whether the outcome is withdrawn.
            let delete = "DELETE FROM gate_log WHERE sequence = ? RETURNING change";
            stored_changes
                .push(self.query_all(delete, [entry.sequence], |row| row.get::<_, u8>(0))?);
        }
        for (entry, change) in entries.iter().zip(stored_changes) {
            let Entry { sequence, id, annotation, payload, .. } = entry;
            let row = (sequence, change.first(), id.0, annotation, &payload[..]);
            self.execute("INSERT INTO gate_log VALUES (?, ?, ?, ?, NULL, ?)", row)?;
        }
        Ok(())
    }

    /// Requests a settled event until [`Self::restore_payload`].
    pub fn request_payload(&mut self, id: EventId, topic: Topic) -> Result<(), Error> {
        self.request_for_caller(id, topic)
    }

    /// Returns whether the event `id` is missing, and has been requested fewer than `max_count` times.
    pub fn is_newly_requested(&self, id: EventId, max_count: u32) -> Result<bool, Error> {
        let query = formatcp!(
            "SELECT 1 FROM gate_conditions
             WHERE id = ? AND facet = 0 AND state = {ROOT} AND request_count < ?"
        );
        self.has_row(query, (id.0, max_count))
    }

    /// Reverses [`Self::shrink_entries`] for one event.
    pub fn restore_payload(&mut self, id: EventId, payload: &[u8]) -> Result<(), Error> {
        self.replace_payload(id, payload)?;
        self.satisfy(Condition { id, condition_kind: Condition::SETTLED })
    }

    /// Lists held events with their topics by ascending ID above `after`, up to `max_count`.
    pub fn list_held_topics(
        &self,
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<(EventId, Topic)>, Error> {
        self.query_all(
            "SELECT id, topic FROM gate_held WHERE id > ifnull(?, x'') AND NOT is_expired
             ORDER BY id LIMIT ?",
            (after.map(|id| id.0), max_count),
            |row| Ok((EventId(row.get(0)?), Topic(row.get(1)?))),
        )
    }

    /// Stops requesting the roots of `topic` that no held event waits for.
    pub fn abandon_roots(&mut self, topic: Topic) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE gate_conditions SET state = {ABANDONED}
             WHERE state IN ({ROOT}, {DORMANT}) AND topic = ?1
             AND NOT EXISTS (SELECT 1 FROM gate_held WHERE condition = number AND is_expired = 0)"
        );
        self.execute(update, [topic.0]).map(drop)
    }
}
