//! Evaluating an opaque or rejected event again. An applied event is never reopened.

use std::ops::RangeInclusive;

use const_format::formatcp;
use hoska_wire::{EventId, Topic};

use crate::condition_state::{ROOT, SATISFIED};
use crate::feed::{IS_OUTCOME, SUPERSEDED_OFFSET};
use crate::{Batch, Candidate, Change, Condition, Entry, Error, Event, Origin};

impl Batch<'_> {
    /// Withdraws the opaque or rejected outcome `entry`, and queues its event for
    /// [`Batch::take_released`] by satisfying `condition`. The feed keeps the entry.
    pub fn reopen(
        &mut self,
        entry: Entry,
        topic: Topic,
        condition: Condition,
    ) -> Result<(), Error> {
        match entry.change {
            Change::Opaque => self.counters.opaque -= 1,
            Change::Rejected => self.counters.rejected -= 1,
            _ => return Ok(()),
        }
        self.counters.notes += 1;
        let update = formatcp!(
            "UPDATE gate_log SET change = change + {SUPERSEDED_OFFSET} WHERE sequence = ?"
        );
        self.execute(update, [entry.sequence])?;
        self.outcomes = Default::default();
        let position = self.insert_payload(&entry.payload)?;
        // It may have come from a file, and must not expire.
        let event = Event { id: entry.id, topic, payload: entry.payload, is_pinned: true };
        self.hold(Candidate { event, origin: Origin::Released { position } }, condition)?;
        self.satisfy(condition)
    }

    /// Like [`Batch::satisfy`], for every condition with `condition_kind`, which is not 0.
    pub fn satisfy_condition_kind(&mut self, condition_kind: u8) -> Result<(), Error> {
        let update = formatcp!(
            "UPDATE gate_conditions SET id = NULL, state = {SATISFIED}, due_ms = 0
             WHERE facet > 0 AND facet = ? AND id IS NOT NULL"
        );
        self.counters.satisfied += self.execute(update, [condition_kind])? as u64;
        Ok(())
    }

    /// Returns whether a root of `topic` has one of `condition_kinds`, which do not include 0.
    pub fn has_roots(
        &self,
        topic: Topic,
        condition_kinds: RangeInclusive<u8>,
    ) -> Result<bool, Error> {
        let query = formatcp!(
            "SELECT 1 FROM gate_conditions
             WHERE topic = ? AND state = {ROOT} AND facet > 0 AND facet BETWEEN ? AND ?"
        );
        self.has_row(query, (topic.0, condition_kinds.start(), condition_kinds.end()))
    }

    /// Lists the IDs of the roots of `topic` that have `condition_kind`, which is not 0.
    pub fn list_condition_kind_roots(
        &self,
        topic: Topic,
        condition_kind: u8,
    ) -> Result<Vec<EventId>, Error> {
        let query = formatcp!(
            "SELECT id FROM gate_conditions WHERE topic = ? AND state = {ROOT} AND facet > 0 AND facet = ?"
        );
        self.query_all(query, (topic.0, condition_kind), |row| row.get(0).map(EventId))
    }

    /// Lists the opaque events whose IDs start with `prefix`.
    pub fn list_opaque(&self, prefix: &[u8]) -> Result<Vec<EventId>, Error> {
        let (first, last) = EventId::bound_prefix(prefix);
        let query = formatcp!(
            "SELECT id FROM gate_log WHERE id BETWEEN ? AND ? AND {IS_OUTCOME} AND change = {}",
            Change::Opaque as u8
        );
        self.query_all(query, (first.0, last.0), |row| row.get(0).map(EventId))
    }

    /// Lists the rejected events with their reasons. If there are any, it reads the whole feed.
    pub fn list_rejected(&self) -> Result<Vec<(EventId, Vec<u8>)>, Error> {
        if self.counters.rejected == 0 {
            return Ok(Vec::new());
        }
        let query = formatcp!(
            "SELECT id, annotation FROM gate_log WHERE change = {}",
            Change::Rejected as u8
        );
        self.query_all(query, [], |row| Ok((EventId(row.get(0)?), row.get(1)?)))
    }
}
