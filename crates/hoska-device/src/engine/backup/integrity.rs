//! Finds damage in a store before a backup copies it, and after a restore.

use std::fmt::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{self, Path};

use hoska_wire::EventId;
use rusqlite::{Connection, OpenFlags};

use crate::Error;
use crate::engine::store::damage::is_damaged;

/// Checks the database file at `path`, which must not change meanwhile, through a connection of its
/// own. That ignores the WAL and takes no lock, and SQLite keeps the locks of the engine's.
pub(super) fn check_snapshot(path: &Path) -> Result<(), Error> {
    let path = path::absolute(path).map_err(|source| Error::from_io(path, source))?;
    let mut uri = String::from("file:");
    path.as_os_str().as_bytes().iter().for_each(|byte| _ = write!(uri, "%{byte:02x}"));
    let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
    check_integrity(&Connection::open_with_flags(uri + "?immutable=1", flags)?)
}

/// Checks the database's structure, and each settled or held event against its ID.
pub(super) fn check_integrity(connection: &Connection) -> Result<(), Error> {
    let verdict: String =
        connection.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
    if verdict != "ok" {
        return Err(Error::Corrupt(verdict));
    }
    // The changes 3 and 4 are notes, which have no event.
    let mut statement = connection.prepare(
        "SELECT id, payload FROM gate_entries WHERE change NOT IN (3, 4)
         UNION ALL SELECT id, payload FROM gate_waiters WHERE NOT is_expired",
    )?;
    for row in
        statement.query_map([], |row| Ok((EventId(row.get(0)?), row.get::<_, Vec<u8>>(1)?)))?
    {
        let (id, payload) = row?;
        if is_damaged(id, payload.into()) {
            return Err(Error::Corrupt(format!("event {id} does not match its ID")));
        }
    }
    Ok(())
}
