//! Finds damage in a store before a backup copies it, and after a restore.

use hoska_base::Error;
use hoska_wire::EventId;
use rusqlite::Connection;

use crate::events::records::is_damaged;

/// A later check finds the rest.
const MAX_DAMAGED_COUNT: usize = 1024;

/// Fails if the database's structure is damaged, and lists the first settled or held events that do
/// not match their IDs.
pub(super) fn check_integrity(connection: &Connection) -> Result<Vec<EventId>, Error> {
    let verdict: String =
        connection.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Error::Corrupt(verdict));
    }
    let mut damaged_ids = Vec::new();
    // The changes 3 and 4 are notes, which have no event.
    let mut statement = connection.prepare(
        "SELECT id, payload FROM gate_entries WHERE change NOT IN (3, 4)
         UNION ALL SELECT id, payload FROM gate_waiters WHERE NOT is_expired",
    )?;
    for row in
        statement.query_map([], |row| Ok((EventId(row.get(0)?), row.get::<_, Vec<u8>>(1)?)))?
    {
        let (id, payload) = row?;
        if damaged_ids.len() < MAX_DAMAGED_COUNT && is_damaged(id, payload.into()) {
            damaged_ids.push(id);
        }
    }
    Ok(damaged_ids)
}
