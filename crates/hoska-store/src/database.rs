//! The SQLite file: creation, locking, durability settings and the format version.

use std::path::Path;
use std::time::Duration;

use const_format::formatcp;
use rusqlite::backup::Backup;
use rusqlite::config::DbConfig;
use rusqlite::types::FromSql;
use rusqlite::{Connection, ErrorCode};

use crate::reserve::Reserve;
use crate::schema;
use crate::schema::FORMAT_VERSION;
use crate::{DataDirectory, sqlite};
use hoska_base::{Error, ErrorCategory};

/// The database in the data directory.
pub const FILE_NAME: &str = "device.db";
/// SQLite's rollback journal for the database.
pub const JOURNAL_FILE_NAME: &str = "device.db-journal";
/// SQLite's write-ahead log for the database.
pub const WAL_FILE_NAME: &str = "device.db-wal";
/// Every file that can have contents of the store.
pub(crate) const ALL_FILE_NAMES: [&str; 7] = [
    FILE_NAME,
    JOURNAL_FILE_NAME,
    WAL_FILE_NAME,
    REWRITE_FILE_NAME,
    crate::redo_log::FILE_NAME,
    crate::redo_log::LEGACY_FILE_NAMES[0],
    crate::redo_log::LEGACY_FILE_NAMES[1],
];
const REWRITE_FILE_NAME: &str = "device.db-rewrite";
const PAGE_SIZE: usize = 4096;
/// The length of the WAL, in pages, at which a commit of [`Workload::Live`] makes a checkpoint.
const LIVE_CHECKPOINT_PAGE_COUNT: i32 = 256;
/// Leaves room for the receipts of a send. Their commit then restarts the WAL, which costs an fsync.
const DEFERRED_CHECKPOINT_PAGE_COUNT: i32 = LIVE_CHECKPOINT_PAGE_COUNT - 32;
/// No statement is compiled twice. Values are always bound as parameters, so the program's source
/// limits the number of statements, and the cache allocates only for those that have run.
const STATEMENT_CACHE_CAPACITY: usize = usize::MAX;

/// Exclusive locking refuses a second process and needs no shared memory. In WAL mode, only
/// `synchronous = FULL` syncs every commit, and on Apple systems only with `fullfsync`.
const SETTINGS: &str = "
    PRAGMA locking_mode = EXCLUSIVE;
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
        Workload::Live => formatcp!(
            "PRAGMA cache_size = -1024; PRAGMA wal_autocheckpoint = {LIVE_CHECKPOINT_PAGE_COUNT};
             PRAGMA journal_size_limit = 2097152"
        ),
        Workload::Bulk => {
            "PRAGMA cache_size = -4096; PRAGMA wal_autocheckpoint = 4096;
             PRAGMA journal_size_limit = 33554432"
        }
        Workload::Append => "PRAGMA cache_size = -8192",
        Workload::Backup => "PRAGMA wal_autocheckpoint = 0",
    })?)
}

/// Switches to the journal of `workload`. No transaction may be open.
pub fn select_journal(
    directory: &DataDirectory,
    connection: &Connection,
    workload: Workload,
) -> Result<(), Error> {
    set_journal_mode(connection, "truncate")?;
    if workload == Workload::Append {
        return sync_journal_entry(directory, connection);
    }
    // After a failed switch, SQLite can report `wal` and use a journal whose deletion it does not sync.
    open_wal(connection).or_else(|error| set_journal_mode(connection, "truncate").and(Err(error)))
}

/// Makes the new journal's directory entry and the deletion of the WAL durable. SQLite syncs them
/// too, but discards the result.
fn sync_journal_entry(directory: &DataDirectory, connection: &Connection) -> Result<(), Error> {
    // The journal is beside the target of a symbolic link.
    let path = sqlite::get_path(connection).and_then(Path::parent);
    let Some(path) = path.filter(|_| directory.has_file_system()) else { return Ok(()) };
    let directory = directory.with_path(path);
    directory.create_file(JOURNAL_FILE_NAME)?;
    directory.open()?.sync().map_err(|source| {
        let code = rusqlite::ffi::Error::new(rusqlite::ffi::SQLITE_IOERR_FSYNC);
        rusqlite::Error::SqliteFailure(code, Some(source.to_string())).into()
    })
}

fn open_wal(connection: &Connection) -> Result<(), Error> {
    set_journal_mode(connection, "wal")?;
    // A read opens the new WAL. A checkpoint does too, but discards the error.
    get_size(connection)?;
    match sqlite::is_wal_open(connection) {
        true => Ok(()),
        false => Err(Error::Corrupt("the WAL is not open after a change of the journal".into())),
    }
}

fn set_journal_mode(connection: &Connection, expected: &str) -> Result<(), Error> {
    let actual: Vec<String> =
        run_pragma(connection, &format!("PRAGMA main.journal_mode = {expected}"))?;
    if actual != [expected] {
        return Err(Error::Corrupt(format!("journal mode is {actual:?}; expected {expected}")));
    }
    Ok(())
}

/// Returns the first column of each row. A pragma that writes commits after its last row, and
/// rusqlite's own methods stop at the first, which drops the error of that commit.
pub fn run_pragma<T: FromSql>(connection: &Connection, sql: &str) -> Result<Vec<T>, Error> {
    Ok(connection.prepare(sql)?.query_map([], |row| row.get(0))?.collect::<Result<_, _>>()?)
}

/// Fails if `directory` has a store. A journal or WAL counts too, because SQLite would replay it
/// into a new database file.
pub fn check_absent(directory: &DataDirectory) -> Result<(), Error> {
    let has_contents = |name| directory.read_metadata(name).is_ok_and(|file| file.length > 0);
    if [FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME].into_iter().any(has_contents) {
        return Err(Error::StoreExists(directory.path().to_owned()));
    }
    Ok(())
}

/// Creates a store, and commits the schema together with the rows that `populate` writes.
pub fn create(
    directory: &DataDirectory,
    populate: impl FnOnce(&Connection) -> rusqlite::Result<()>,
) -> Result<Connection, Error> {
    let connection = connect_to_empty(directory)?;
    let transaction = connection.unchecked_transaction()?;
    schema::migrate(&transaction, 0)?;
    populate(&transaction)?;
    transaction.commit()?;
    Ok(connection)
}

/// Opens and locks an existing store, and migrates it if an earlier release wrote it. If the disk has
/// no space for that, the migration stays in an open transaction.
pub fn open(directory: &DataDirectory) -> Result<Connection, Error> {
    if directory.has_file_system() && !directory.has_file(FILE_NAME) {
        return Err(Error::StoreMissing(directory.path().to_owned()));
    }
    match connect(directory)? {
        (_, 0) => Err(Error::StoreMissing(directory.path().to_owned())),
        (connection, FORMAT_VERSION) => Ok(connection),
        (connection, version @ ..FORMAT_VERSION) => {
            Reserve::prepare_migration(directory)?;
            let migrate = || {
                let transaction = connection.unchecked_transaction()?;
                schema::migrate(&transaction, version)?;
                transaction.commit()
            };
            let result = migrate().map_err(Error::from);
            // The space of the WAL returns to the reserve, also after a failure.
            ignore_full_disk(truncate_wal(&connection))?;
            if result.is_err() {
                ignore_full_disk(result)?;
                connection.execute_batch("PRAGMA cache_spill = OFF; BEGIN")?;
                schema::migrate(&connection, version)?;
            }
            Ok(connection)
        }
        (_, found) => Err(Error::UnsupportedStoreVersion { found, supported: FORMAT_VERSION }),
    }
}

/// Treats a lack of space as success, because a full device must open.
pub fn ignore_full_disk(result: Result<(), Error>) -> Result<(), Error> {
    result.or_else(|error| {
        (error.category() == ErrorCategory::StorageFull).then_some(()).ok_or(error)
    })
}

/// Copies a store into `directory` in one transaction.
pub fn copy(source: &Connection, directory: &DataDirectory) -> Result<(), Error> {
    let mut destination = connect_to_empty(directory)?;
    Ok(Backup::new(source, &mut destination)?.run_to_completion(i32::MAX, Duration::ZERO, None)?)
}

/// Makes writes fail with `SQLITE_FULL` when the file would grow beyond `max_bytes`.
pub fn set_size_limit(connection: &Connection, max_bytes: Option<u64>) -> Result<(), Error> {
    let page_size: u64 = connection.pragma_query_value(None, "page_size", |row| row.get(0))?;
    let page_count = (max_bytes.unwrap_or(u64::MAX) / page_size).clamp(1, u32::MAX.into());
    Ok(connection.pragma_update(None, "max_page_count", page_count)?)
}

/// Returns the bytes of all pages, including those of the open transaction.
pub fn get_size(connection: &Connection) -> Result<u64, Error> {
    Ok(query_number(connection, "PRAGMA page_count")? * PAGE_SIZE as u64)
}

/// Returns the bytes of the pages that deletions have freed and that nothing has reused.
pub fn get_unused_size(connection: &Connection) -> Result<u64, Error> {
    Ok(query_number(connection, "PRAGMA freelist_count")? * PAGE_SIZE as u64)
}

/// Returns false for a file that was created in format version 1, until [`rewrite`].
pub fn can_shrink(connection: &Connection) -> Result<bool, Error> {
    Ok(query_number(connection, "PRAGMA auto_vacuum")? != 0)
}

fn query_number(connection: &Connection, sql: &str) -> Result<u64, Error> {
    Ok(connection.prepare_cached(sql)?.query_row([], |row| row.get(0))?)
}

/// Removes up to `page_count` unused pages, by moving the last pages of the file into them.
pub fn shrink(connection: &Connection, page_count: usize) -> Result<(), Error> {
    let mut statement = connection.prepare(&format!("PRAGMA incremental_vacuum({page_count})"))?;
    // Each step removes one page and returns a row without columns.
    Ok(statement.query_map([], |_| Ok(()))?.collect::<Result<(), _>>()?)
}

/// Rewrites the database in one transaction, so that it can [`shrink`]. Plain `VACUUM`
/// would put its copy, which has the device's keys, into memory or into a shared directory.
pub fn rewrite(directory: &DataDirectory, connection: &mut Connection) -> Result<(), Error> {
    let copy_path = directory.get_database_path(REWRITE_FILE_NAME);
    directory.create_file(REWRITE_FILE_NAME)?;
    let mut rewrite = || -> Result<(), Error> {
        connection.execute_batch("PRAGMA auto_vacuum = INCREMENTAL")?;
        connection
            .execute("VACUUM INTO CAST(? AS TEXT)", [copy_path.as_os_str().as_encoded_bytes()])?;
        let copy = directory.open_database(REWRITE_FILE_NAME)?;
        Ok(Backup::new(&copy, connection)?.run_to_completion(i32::MAX, Duration::ZERO, None)?)
    };
    let result = rewrite();
    result.and(remove_rewrite_copy(directory))
}

/// Removes the copy that a killed [`rewrite`] has left, if there is one.
pub fn remove_rewrite_copy(directory: &DataDirectory) -> Result<(), Error> {
    if !directory.has_file(REWRITE_FILE_NAME) {
        return Ok(());
    }
    directory.remove_file(REWRITE_FILE_NAME)
}

/// Selects whether commits overwrite the pages that they free, which writes those to the WAL too.
/// Bytes that are freed within a page are always overwritten.
pub fn set_page_erasure(connection: &Connection, is_enabled: bool) -> Result<(), Error> {
    let sql = if is_enabled { "PRAGMA secure_delete = ON" } else { "PRAGMA secure_delete = FAST" };
    run_pragma::<i64>(connection, sql).map(drop)
}

/// Like [`checkpoint`], and then frees the space of the WAL.
pub fn truncate_wal(connection: &Connection) -> Result<(), Error> {
    run_pragma::<i64>(connection, "PRAGMA main.wal_checkpoint(TRUNCATE)").map(drop)
}

/// Copies the whole WAL into the database file, since no other connection can be reading it. This
/// also syncs commits that a killed process wrote, which must precede showing anything from them.
pub fn checkpoint(connection: &Connection) -> Result<(), Error> {
    // ALTER TABLE in a migration opens the temporary database, whose checkpoint would fail.
    run_pragma::<i64>(connection, "PRAGMA main.wal_checkpoint").map(drop)
}

/// Runs `commit` under [`Workload::Live`], and leaves its checkpoint to [`run_deferred_checkpoint`]
/// unless the WAL has twice its usual length.
pub fn defer_checkpoint<T>(connection: &Connection, commit: impl FnOnce() -> T) -> T {
    sqlite::set_checkpoint_threshold(connection, 2 * LIVE_CHECKPOINT_PAGE_COUNT);
    let result = commit();
    sqlite::set_checkpoint_threshold(connection, LIVE_CHECKPOINT_PAGE_COUNT);
    result
}

/// Makes a checkpoint if the WAL is nearly long enough for one. No transaction may be open.
pub fn run_deferred_checkpoint(connection: &Connection) -> Result<(), Error> {
    let mut statement = connection.prepare_cached("PRAGMA main.wal_checkpoint(NOOP)")?;
    let (page_count, copied_count): (i32, i32) =
        statement.query_row([], |row| Ok((row.get(1)?, row.get(2)?)))?;
    if page_count - copied_count >= DEFERRED_CHECKPOINT_PAGE_COUNT {
        checkpoint(connection)?;
    }
    Ok(())
}

/// Opens and locks one database of a store. The pragmas in `layout` run if it is empty.
pub fn open_file(directory: &DataDirectory, name: &str, layout: &str) -> Result<Connection, Error> {
    let connection = directory.open_database(name)?;
    connection.busy_timeout(Duration::ZERO)?;
    let configure = || {
        connection.execute_batch(SETTINGS)?;
        if get_size(&connection)? == 0 {
            connection.execute_batch(layout)?;
        }
        set_journal_mode(&connection, "wal")
    };
    match configure() {
        Err(Error::Store(error)) if error.sqlite_error_code() == Some(ErrorCode::DatabaseBusy) => {
            Err(Error::StoreLocked(directory.path().to_owned()))
        }
        result => result.map(|()| connection),
    }
}

/// A file with version 0 is left over from an interrupted creation, and is reused.
fn connect_to_empty(directory: &DataDirectory) -> Result<Connection, Error> {
    directory.create()?;
    directory.create_file(FILE_NAME)?;
    match connect(directory) {
        Ok((connection, 0)) => Ok(connection),
        Ok(_) | Err(Error::StoreLocked(_)) => Err(Error::StoreExists(directory.path().to_owned())),
        Err(error) => Err(error),
    }
}

/// Returns the locked connection and the store's format version.
fn connect(directory: &DataDirectory) -> Result<(Connection, u32), Error> {
    let layout = formatcp!("PRAGMA page_size = {PAGE_SIZE}; PRAGMA auto_vacuum = INCREMENTAL");
    let connection = open_file(directory, FILE_NAME, layout)?;
    // A checkpoint syncs the WAL before it extends the database file. After a kill, the WAL's
    // earlier frames can have content that its last commit has erased.
    ignore_full_disk(truncate_wal(&connection))?;
    connection.set_prepared_statement_cache_capacity(STATEMENT_CACHE_CAPACITY);
    // Otherwise SQLite compiles some cached statements again whenever a parameter changes.
    connection.set_db_config(DbConfig::SQLITE_DBCONFIG_ENABLE_QPSG, true)?;
    set_workload(&connection, Workload::Live)?;
    let version = connection.pragma_query_value(None, "user_version", |row| row.get(0))?;
    Ok((connection, version))
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    fn connect(path: &Path) -> Result<(Connection, u32), Error> {
        super::connect(&DataDirectory::new(&(Arc::new(hoska_native::NativePlatform) as _), path))
    }

    #[test]
    fn directory_with_the_prefix_file_is_not_parsed_as_a_uri() {
        let root = tempfile::tempdir().unwrap();
        assert!(connect(Path::new(&format!("file:{}", root.path().display()))).is_err());
        assert!(!root.path().join(FILE_NAME).exists());
    }

    #[test]
    fn error_of_a_commit_after_the_last_row_is_returned() {
        let connection = Connection::open_in_memory().unwrap();
        let schema = "PRAGMA foreign_keys = ON; CREATE TABLE nodes
                      (id PRIMARY KEY, parent REFERENCES nodes DEFERRABLE INITIALLY DEFERRED)";
        connection.execute_batch(schema).unwrap();
        let insert = "INSERT INTO nodes VALUES (1, 2) RETURNING id";
        assert!(run_pragma::<i64>(&connection, insert).is_err());
    }

    #[test]
    fn cached_statement_is_not_evicted_by_any_number_of_others() {
        let root = tempfile::tempdir().unwrap();
        let (connection, _) = connect(root.path()).unwrap();
        for run_count in [1, 2] {
            for number in 0..2000 {
                let mut statement = connection.prepare_cached(&format!("SELECT {number}")).unwrap();
                statement.exists([]).unwrap();
                assert_eq!(statement.get_status(rusqlite::StatementStatus::Run), run_count);
            }
        }
    }
}
