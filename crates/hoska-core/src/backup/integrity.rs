//! Finds damage in a store before a backup copies it, and after a restore.

use std::fmt::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path};

use hoska_wire::EventId;
use rusqlite::{Connection, OpenFlags};

use crate::events::damage::is_damaged;
use hoska_base::Error;

/// A later check finds the rest.
const MAX_DAMAGED_COUNT: usize = 1024;

/// Checks the database file at `path`, which must not change meanwhile, through a connection of its
/// own. That ignores the WAL and takes no lock, and SQLite keeps the locks of the engine's.
pub(super) fn check_snapshot(path: &Path) -> Result<Vec<EventId>, Error> {
    let path = path::absolute(path).map_err(|source| Error::from_io(path, source))?;
    let mut uri = String::from("file:");
    path.as_os_str().as_bytes().iter().for_each(|byte| _ = write!(uri, "%{byte:02x}"));
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    check_integrity(&Connection::open_with_flags(uri + "?immutable=1", flags)?)
}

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
