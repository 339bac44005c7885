//! Counters that are maintained incrementally, so that opening and reporting never scan.

use rusqlite::{Connection, params};

/// The number of events in each state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Counts {
    /// Applied events.
    pub applied: u64,
    /// Opaque events.
    pub opaque: u64,
    /// Rejected events.
    pub rejected: u64,
    /// Held events.
    pub held: u64,
    /// Expired events.
    pub expired: u64,
    /// Satisfied conditions whose waiters have not all been released.
    pub pending: u64,
    /// The sequence of the last feed entry, or 0.
    pub last_sequence: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Counters {
    pub opaque: u64,
    pub rejected: u64,
    pub held: u64,
    pub expired: u64,
    /// Sequences that are skipped, or whose entries are not an outcome.
    pub notes: u64,
    /// Rows of `gate_conditions`, satisfied ones included.
    pub conditions: u64,
    pub satisfied: u64,
    pub connected_ms: u64,
    pub last_sequence: u64,
}

impl Counters {
    pub fn load(connection: &Connection) -> rusqlite::Result<Self> {
        let query = "SELECT *, (SELECT ifnull(max(sequence), 0) FROM gate_log) FROM gate_counters";
        connection.query_row(query, [], |row| {
            Ok(Self {
                opaque: row.get(0)?,
                rejected: row.get(1)?,
                held: row.get(2)?,
                expired: row.get(3)?,
                notes: row.get(4)?,
                conditions: row.get(5)?,
                satisfied: row.get(6)?,
                connected_ms: row.get(7)?,
                last_sequence: row.get(8)?,
            })
        })
    }

    /// Writes the counters if a stored one differs from `committed`.
    pub fn store(&self, committed: &Self, connection: &Connection) -> rusqlite::Result<()> {
        if *self == (Self { last_sequence: self.last_sequence, ..*committed }) {
            return Ok(());
        }
        let update = "UPDATE gate_counters SET opaque = ?, rejected = ?, held = ?, expired = ?,
                      notes = ?, conditions = ?, satisfied = ?, connected_ms = ?";
        connection.prepare_cached(update)?.execute(params![
            self.opaque,
            self.rejected,
            self.held,
            self.expired,
            self.notes,
            self.conditions,
            self.satisfied,
            self.connected_ms
        ])?;
        Ok(())
    }

    pub fn to_counts(self) -> Counts {
        Counts {
            applied: self.last_sequence - self.opaque - self.rejected - self.notes,
            opaque: self.opaque,
            rejected: self.rejected,
            held: self.held,
            expired: self.expired,
            pending: self.satisfied,
            last_sequence: self.last_sequence,
        }
    }
}
