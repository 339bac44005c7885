//! The append-only feed, which also stores every settled event.

use bytes::Bytes;
use const_format::formatcp;
use hoska_wire::EventId;
use rusqlite::Row;
use rusqlite::types::{FromSql, FromSqlError, FromSqlResult, ValueRef};

use crate::{Batch, Error, Outcome, PAYLOAD_HEAD_LENGTH, Tables};

/// The condition of the partial index `gate_log_by_id`, which a query must repeat to use it.
pub(crate) const IS_OUTCOME: &str = "change < 3";

/// Added to the stored change of an outcome that [`Batch::reopen`] has withdrawn, which takes the
/// entry out of that index.
pub(crate) const SUPERSEDED_OFFSET: u8 = 4;

/// What a feed entry records. The values are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Change {
    /// [`Outcome::Applied`].
    Applied = 0,
    /// [`Outcome::Opaque`].
    Opaque = 1,
    /// [`Outcome::Rejected`].
    Rejected = 2,
    /// A held event has expired.
    Expired = 3,
    /// A processor has changed what it shows about an applied event.
    Flagged = 4,
}

/// An entry of the feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// Starts at 1, and has a gap only after [`crate::Gate::set_min_sequence`].
    pub sequence: u64,
    /// What happened.
    pub change: Change,
    /// The event.
    pub id: EventId,
    /// The processor's data for an applied event, or the reason for a rejection.
    pub annotation: Vec<u8>,
    /// The payload of an outcome, at most [`PAYLOAD_HEAD_LENGTH`] bytes of an expired one, or else empty.
    pub payload: Bytes,
}

impl FromSql for Change {
    fn column_result(value: ValueRef<'_>) -> FromSqlResult<Self> {
        match value.as_i64()? {
            0 => Ok(Self::Applied),
            1 | 5 => Ok(Self::Opaque),
            2 | 6 => Ok(Self::Rejected),
            3 => Ok(Self::Expired),
            4 => Ok(Self::Flagged),
            other => Err(FromSqlError::OutOfRange(other)),
        }
    }
}

impl Entry {
    fn read(row: &Row<'_>) -> rusqlite::Result<Self> {
        Ok(Self {
            sequence: row.get(0)?,
            change: row.get(1)?,
            id: EventId(row.get(2)?),
            annotation: row.get(3)?,
            payload: row.get::<_, Vec<u8>>(4)?.into(),
        })
    }
}

impl Tables<'_> {
    /// Returns the entry with `sequence`.
    pub fn get_entry(&self, sequence: u64) -> Result<Option<Entry>, Error> {
        self.query_optional(
            "SELECT * FROM gate_entries WHERE sequence = ?",
            [sequence],
            Entry::read,
        )
    }

    /// Returns the entry that records the outcome of an event.
    pub fn find_entry(&self, id: EventId) -> Result<Option<Entry>, Error> {
        self.query_optional(
            formatcp!("SELECT * FROM gate_entries WHERE id = ? AND {IS_OUTCOME}"),
            [id.0],
            Entry::read,
        )
    }

    /// Returns the sequence of [`Self::find_entry`], which the index alone provides.
    pub fn find_sequence(&self, id: EventId) -> Result<Option<u64>, Error> {
        let query = formatcp!("SELECT sequence FROM gate_log WHERE id = ? AND {IS_OUTCOME}");
        self.query_optional(query, [id.0], |row| row.get(0))
    }

    /// Calls `visit` with the ID and annotation of each applied event whose ID starts with `prefix`.
    pub fn visit_applied<E: From<Error>>(
        &self,
        prefix: &[u8],
        mut visit: impl FnMut(EventId, &[u8]) -> Result<(), E>,
    ) -> Result<(), E> {
        let (first, last) = EventId::bound_prefix(prefix);
        let query = formatcp!(
            "SELECT id, annotation FROM gate_log
             WHERE id BETWEEN ? AND ? AND {IS_OUTCOME} AND change = {}",
            Change::Applied as u8
        );
        let mut statement = self.connection.prepare_cached(query).map_err(Error::from)?;
        let mut rows = statement.query([first.0, last.0]).map_err(Error::from)?;
        while let Some(row) = rows.next().map_err(Error::from)? {
            let read_row = || Ok((EventId(row.get(0)?), row.get_ref(1)?.as_blob()?));
            let (id, annotation) = read_row().map_err(Error::Store)?;
            visit(id, annotation)?;
        }
        Ok(())
    }

    /// Lists the ID and the first [`PAYLOAD_HEAD_LENGTH`] payload bytes of each event, in any
    /// state, whose ID starts with `prefix`.
    pub fn list_by_prefix(&self, prefix: &[u8]) -> Result<Vec<(EventId, Vec<u8>)>, Error> {
        self.list_page_by_prefix(prefix, None, usize::MAX)
    }

    /// Like [`Batch::list_by_prefix`], for the first `max_count` IDs that follow `after`, ascending.
    pub fn list_page_by_prefix(
        &self,
        prefix: &[u8],
        after: Option<EventId>,
        max_count: usize,
    ) -> Result<Vec<(EventId, Vec<u8>)>, Error> {
        let (first, last) = EventId::bound_prefix(prefix);
        let query = formatcp!(
            "SELECT id, substr(payload, 1, ?3) FROM gate_entries
             WHERE id BETWEEN ?1 AND ?2 AND id IS NOT ?4 AND {IS_OUTCOME}
             UNION ALL SELECT id, substr(payload, 1, ?3) FROM gate_waiters
             WHERE id BETWEEN ?1 AND ?2 AND id IS NOT ?4 ORDER BY id LIMIT ?5"
        );
        let (first, max_count) =
            (after.map_or(first, |id| id.max(first)), max_count.min(i32::MAX as usize));
        let parameters = (first.0, last.0, PAYLOAD_HEAD_LENGTH, after.map(|id| id.0), max_count);
        self.query_all(query, parameters, |row| Ok((EventId(row.get(0)?), row.get(1)?)))
    }

    /// Returns the payload of a settled or held event.
    pub fn find_payload(&self, id: EventId) -> Result<Option<Bytes>, Error> {
        let query = formatcp!(
            "SELECT payload FROM gate_entries WHERE id = ?1 AND {IS_OUTCOME}
             UNION ALL SELECT payload FROM gate_waiters WHERE id = ?1 AND NOT is_expired"
        );
        self.query_optional(query, [id.0], |row| row.get::<_, Vec<u8>>(0).map(Bytes::from))
    }

    /// Returns the length of a settled event's payload, without reading it.
    pub fn find_payload_length(&self, id: EventId) -> Result<Option<usize>, Error> {
        let query = formatcp!(
            "SELECT ifnull(length(payload),
                 (SELECT length(payload) FROM gate_payloads WHERE position = gate_log.position))
             FROM gate_log WHERE id = ? AND {IS_OUTCOME}"
        );
        self.query_optional(query, [id.0], |row| row.get(0))
    }

    /// Like [`Self::list_by_prefix`], for up to `max_count` expired events.
    pub fn list_expired(
        &self,
        prefix: &[u8],
        max_count: usize,
    ) -> Result<Vec<(EventId, Vec<u8>)>, Error> {
        let (first, last) = EventId::bound_prefix(prefix);
        self.query_all(
            "SELECT id, payload FROM gate_waiters WHERE id BETWEEN ? AND ? AND +is_expired LIMIT ?",
            (first.0, last.0, max_count),
            |row| Ok((EventId(row.get(0)?), row.get(1)?)),
        )
    }
}

impl Batch<'_> {
    /// Appends a [`Change::Flagged`] entry.
    pub fn record_flag(&mut self, id: EventId) -> Result<(), Error> {
        self.counters.notes += 1;
        self.append_entry(Change::Flagged, id, &[], None, &[])
    }

    /// Reads entries with a sequence above `after`, up to `max_count` and about `max_bytes`.
    pub fn read_feed(
        &self,
        after: u64,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, Error> {
        let mut statement = self
            .connection
            .prepare_cached("SELECT * FROM gate_entries WHERE sequence > ? ORDER BY sequence")?;
        let rows = statement.query_map([after.min(self.counters.last_sequence)], Entry::read)?;
        collect_entries(rows.take(max_count), max_bytes)
    }

    /// Like [`Self::read_feed`], for the entries in `range` by descending sequence.
    pub fn read_feed_backward(
        &self,
        range: std::ops::RangeInclusive<u64>,
        max_count: usize,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, Error> {
        let query = "SELECT * FROM gate_entries WHERE sequence BETWEEN ? AND ? ORDER BY 1 DESC";
        let mut statement = self.connection.prepare_cached(query)?;
        let rows = statement.query_map([range.start(), range.end()], Entry::read)?;
        collect_entries(rows.take(max_count), max_bytes)
    }

    /// Replaces the payload of a settled or held event with a more complete copy.
    pub fn replace_payload(&mut self, id: EventId, payload: &[u8]) -> Result<(), Error> {
        let parameters = (payload, id.0);
        self.execute(
            formatcp!(
                "UPDATE gate_log SET payload = ? WHERE id = ? AND {IS_OUTCOME} AND position IS NULL"
            ),
            parameters,
        )?;
        self.execute(
            formatcp!(
                "UPDATE gate_payloads SET payload = ?1 WHERE position =
                 (SELECT position FROM gate_log WHERE id = ?2 AND {IS_OUTCOME}
                 UNION ALL SELECT position FROM gate_held WHERE id = ?2 AND NOT is_expired)"
            ),
            parameters,
        )?;
        Ok(())
    }

    pub(crate) fn get_outcome(&self, id: EventId) -> Result<Option<Outcome>, Error> {
        let query = formatcp!("SELECT change FROM gate_log WHERE id = ? AND {IS_OUTCOME}");
        Ok(self.query_optional(query, [id.0], |row| row.get(0))?.map(|change| match change {
            Change::Applied => Outcome::Applied,
            Change::Opaque => Outcome::Opaque,
            _ => Outcome::Rejected,
        }))
    }

    /// Appends an entry that contains `payload`, unless that is stored at `position` already.
    pub(crate) fn append_entry(
        &mut self,
        change: Change,
        id: EventId,
        annotation: &[u8],
        position: Option<i64>,
        payload: &[u8],
    ) -> Result<(), Error> {
        let skipped_count = self.gate.min_sequence.saturating_sub(self.counters.last_sequence + 1);
        self.counters.notes += skipped_count;
        self.counters.last_sequence += skipped_count + 1;
        // Without a sequence, SQLite appends the row and needs no search.
        let sequence = (skipped_count > 0).then_some(self.counters.last_sequence);
        let payload = position.is_none().then_some(payload);
        // OR ROLLBACK spares SQLite the statement journal that undoing one insert would need.
        let insert = "INSERT OR ROLLBACK INTO gate_log VALUES (?, ?, ?, ?, ?, ?)";
        let statement = match &mut self.entry_insertion {
            Some(statement) => statement,
            empty => empty.insert(self.tables.connection.prepare_cached(insert)?),
        };
        statement.execute((sequence, change as u8, id.0, annotation, position, payload))?;
        Ok(())
    }
}

/// Stops after the entry with which the payloads reach `max_bytes`.
fn collect_entries(
    rows: impl Iterator<Item = rusqlite::Result<Entry>>,
    max_bytes: usize,
) -> Result<Vec<Entry>, Error> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    for entry in rows {
        let entry = entry?;
        byte_count += entry.payload.len();
        entries.push(entry);
        if byte_count >= max_bytes {
            break;
        }
    }
    Ok(entries)
}
