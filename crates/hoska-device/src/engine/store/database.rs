//! The SQLite file: creation, locking, durability settings and the format version.

use std::fs::{DirBuilder, File, OpenOptions};
use std::io;
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{self, Path};
use std::time::Duration;

use rusqlite::backup::Backup;
use rusqlite::config::DbConfig;
use rusqlite::{Connection, ErrorCode};

use super::schema::{self, FORMAT_VERSION};
use super::sqlite;
use crate::Error;

pub const FILE_NAME: &str = "device.db";
pub const JOURNAL_FILE_NAME: &str = "device.db-journal";
pub const WAL_FILE_NAME: &str = "device.db-wal";
const PAGE_SIZE: usize = 4096;
/// Above the number of distinct statements, so that none is ever compiled twice.
const STATEMENT_CACHE_CAPACITY: usize = 256;

/// Exclusive locking refuses a second process and needs no shared memory. In WAL mode, only
/// `synchronous = FULL` syncs every commit, and on Apple systems only with `fullfsync`.
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
    PRAGMA journal_mode = WAL;
    PRAGMA synchronous = FULL;
    PRAGMA fullfsync = ON;
    PRAGMA temp_store = MEMORY;";

/// The size of the transactions that the store is tuned for. See `journal/store-tuning.md`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Workload {
    /// A few events. The cache is small, and the WAL wraps early: syncing blocks that are
    /// overwritten costs less than syncing a file that grows.
    Live,
    /// Hundreds, or a cascade. The cache holds a whole transaction, and a checkpoint covers several.
    Bulk,
    /// Thousands of new events. A rollback journal replaces the WAL, so new pages are written once
    /// instead of twice, and a commit takes four fsyncs instead of one.
    Append,
    /// Any, while a backup reads the database file. The WAL grows instead of that file changing.
    Backup,
}

/// Tunes the cache and the WAL. It does not affect durability.
pub fn set_workload(connection: &Connection, workload: Workload) -> Result<(), Error> {
    Ok(connection.execute_batch(match workload {
        Workload::Live => {
            "PRAGMA cache_size = -1024; PRAGMA wal_autocheckpoint = 256;
             PRAGMA journal_size_limit = 2097152"
        }
        Workload::Bulk => {
            "PRAGMA cache_size = -4096; PRAGMA wal_autocheckpoint = 4096;
             PRAGMA journal_size_limit = 33554432"
        }
        Workload::Append => "PRAGMA cache_size = -8192",
        Workload::Backup => "PRAGMA wal_autocheckpoint = 0",
    })?)
}

/// Switches to the journal of `workload`. No transaction may be open.
pub fn select_journal(connection: &Connection, workload: Workload) -> Result<(), Error> {
    let expected = if workload == Workload::Append { "truncate" } else { "wal" };
    let actual: String =
        connection.pragma_update_and_check(None, "journal_mode", expected, |row| row.get(0))?;
    if actual != expected {
        return Err(Error::Corrupt(format!("journal mode is {actual}; expected {expected}")));
    }
    // This opens a new WAL.
    checkpoint(connection)?;
    if workload != Workload::Append {
        sqlite::wrap_wal_methods(connection);
    }
    Ok(())
}

/// Creates a store, and commits the schema together with the rows that `populate` writes.
pub fn create(
    directory: &Path,
    populate: impl FnOnce(&Connection) -> rusqlite::Result<()>,
) -> Result<Connection, Error> {
    let connection = connect_to_empty(directory)?;
    let transaction = connection.unchecked_transaction()?;
    schema::migrate(&transaction, 0)?;
    populate(&transaction)?;
    transaction.commit()?;
    Ok(connection)
}

/// Opens and locks an existing store, and migrates it if an earlier release wrote it.
pub fn open(directory: &Path) -> Result<Connection, Error> {
    if !directory.join(FILE_NAME).exists() {
        return Err(Error::StoreMissing(directory.to_owned()));
    }
    match connect(directory)? {
        (_, 0) => Err(Error::StoreMissing(directory.to_owned())),
        (connection, FORMAT_VERSION) => Ok(connection),
        (connection, version @ ..FORMAT_VERSION) => {
            let transaction = connection.unchecked_transaction()?;
            schema::migrate(&transaction, version)?;
            transaction.commit()?;
            Ok(connection)
        }
        (_, found) => Err(Error::UnsupportedStoreVersion { found, supported: FORMAT_VERSION }),
    }
}

/// Copies a store into `directory` in one transaction.
pub fn copy(source: &Connection, directory: &Path) -> Result<(), Error> {
    let mut destination = connect_to_empty(directory)?;
    Ok(Backup::new(source, &mut destination)?.run_to_completion(i32::MAX, Duration::ZERO, None)?)
}

/// Makes writes fail with `SQLITE_FULL` when the file would grow beyond `max_bytes`.
pub fn set_size_limit(connection: &Connection, max_bytes: Option<u64>) -> Result<(), Error> {
    let page_size: u64 = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let page_count = (max_bytes.unwrap_or(u64::MAX) / page_size).clamp(1, u32::MAX.into());
    Ok(connection.pragma_update(None, "max_page_count", page_count)?)
}

/// Creates `directory` and its missing ancestors with the mode 0700, and syncs their entries.
/// SQLite syncs only the directory that contains the WAL, not that directory's own entry.
pub fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    DirBuilder::new().recursive(true).mode(0o700).create(&directory)?;
    let mut parents = directory.ancestors().skip(1).take(missing_count);
    parents.try_for_each(|parent| File::open(parent)?.sync_all())
}

/// Copies the whole WAL into the database file, since no other connection can be reading it. This
/// also syncs commits that a killed process wrote, which must precede showing anything from them.
pub fn checkpoint(connection: &Connection) -> Result<(), Error> {
    // ALTER TABLE in a migration opens the temporary database, whose checkpoint would fail.
    Ok(connection.execute_batch("PRAGMA main.wal_checkpoint")?)
}

/// Creates an empty file with the mode 0600, which SQLite also gives to its WAL, unless one exists.
pub fn create_file(path: &Path) -> Result<(), Error> {
    // An existing file is not opened, because closing any descriptor releases this process's locks.
    match OpenOptions::new().write(true).create_new(true).mode(0o600).open(path) {
        Ok(_) => Ok(()),
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists && path.exists() => Ok(()),
        Err(source) => Err(Error::from_io(path, source)),
    }
}

/// Opens and locks one database of a store. `page_size` applies if it is empty.
pub fn open_file(directory: &Path, name: &str, page_size: usize) -> Result<Connection, Error> {
    sqlite::disable_memory_statistics();
    // SQLite parses a path that starts with `file:` as a URI. It would then open another file than
    // the one that has the mode 0600 and that backups read.
    let connection = Connection::open(Path::new(".").join(directory).join(name))?;
    connection.busy_timeout(Duration::ZERO)?;
    let settings = format!("PRAGMA page_size = {page_size}; {SETTINGS}");
    connection.execute_batch(&settings).map_err(|error| match error.sqlite_error_code() {
        Some(ErrorCode::DatabaseBusy) => Error::StoreLocked(directory.to_owned()),
        _ => error.into(),
    })?;
    Ok(connection)
}

/// A file with version 0 is left over from an interrupted creation, and is reused.
fn connect_to_empty(directory: &Path) -> Result<Connection, Error> {
    create_directory(directory).map_err(|source| Error::from_io(directory, source))?;
    create_file(&directory.join(FILE_NAME))?;
    match connect(directory) {
        Ok((connection, 0)) => Ok(connection),
        Ok(_) | Err(Error::StoreLocked(_)) => Err(Error::StoreExists(directory.to_owned())),
        Err(error) => Err(error),
    }
}

/// Returns the locked connection and the store's format version.
fn connect(directory: &Path) -> Result<(Connection, u32), Error> {
    let connection = open_file(directory, FILE_NAME, PAGE_SIZE)?;
    checkpoint(&connection)?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // Otherwise SQLite compiles some cached statements again whenever a parameter changes.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    set_workload(&connection, Workload::Live)?;
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    sqlite::wrap_wal_methods(&connection);
    Ok((connection, version))
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use super::*;

    #[test]
    fn directory_with_the_prefix_file_is_not_parsed_as_a_uri() {
        let root = tempfile::tempdir().unwrap();
        assert!(connect(Path::new(&format!("file:{}", root.path().display()))).is_err());
        assert!(!root.path().join(FILE_NAME).exists());
    }

    #[test]
    fn missing_ancestors_are_created_for_the_owner_only() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join("parent/store");
        create_directory(&directory).unwrap();
        create_directory(&directory).unwrap();
        for path in directory.ancestors().take(2) {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o777, 0o700);
        }
    }
}
