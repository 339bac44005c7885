//! What needs SQLite's C interface: syncing only the WAL, and two settings that are otherwise compiler
//! flags, which neither `cargo install` nor an embedding application would pass. See
//! `journal/packaging.md`.

#![allow(unsafe_code)]

use std::cell::Cell;
use std::ffi::{CStr, OsStr, c_int};
use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::{io, ptr};

use rusqlite::{Connection, ffi};

/// Unlike a function item, a static has one address, by which a `WalMethods` is recognized.
static CLOSE_WAL: unsafe extern "C" fn(*mut ffi::sqlite3_file) -> c_int = close_wal;

/// The methods of one open WAL file.
#[repr(C)]
struct WalMethods {
    /// First, so that SQLite's pointer to it is also a pointer to this struct.
    methods: ffi::sqlite3_io_methods,
    original: &'static ffi::sqlite3_io_methods,
    /// SQLite takes no POSIX lock on a WAL, so closing this second descriptor releases none.
    file: Option<File>,
    /// Synced with the first commit. SQLite does that too, but discards the result.
    directory_path: Option<PathBuf>,
    /// Opened early, because no descriptor may be free at that commit.
    directory: Option<File>,
    has_synced: Cell<bool>,
    /// SQLite ignores a failed sync of an automatic checkpoint, and a kernel may report it only once.
    has_failed: Cell<bool>,
}

impl WalMethods {
    fn sync_directory_once(&self) -> io::Result<()> {
        match (&self.directory, self.directory_path.as_ref().filter(|_| !self.has_synced.get())) {
            (_, None) => Ok(()),
            (Some(directory), _) => directory.sync_all(),
            (None, Some(path)) => File::open(path)?.sync_all(),
        }
    }
}

/// Stops every allocation from taking a global lock. Call it before opening a connection.
pub fn disable_memory_statistics() {
    static ONCE: Once = Once::new();
    ONCE.call_once(|| {
        // SAFETY: the option takes one int, and `ONCE` keeps this crate's other threads out of
        // SQLite meanwhile. If the application has initialized SQLite, the call changes nothing.
        unsafe { ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int) };
    });
}

/// Returns false if `connection` has a custom VFS, such as the simulator's.
pub fn is_on_disk(connection: &Connection) -> bool {
    let vfs = get_pointer::<ffi::sqlite3_vfs>(connection, ffi::SQLITE_FCNTL_VFS_POINTER);
    // SAFETY: `vfs` is null or valid while `connection` is, and its name is a C string.
    unsafe { vfs.as_ref().is_some_and(|vfs| CStr::from_ptr(vfs.zName) == c"unix") }
}

/// Returns the path of a database on a disk. [`Connection::path`] has none that is not UTF-8.
pub fn get_path(connection: &Connection) -> Option<&Path> {
    // SAFETY: the name is null, or a C string that is valid while `connection` is.
    let name = unsafe {
        let pointer = ffi::sqlite3_db_filename(connection.handle(), c"main".as_ptr());
        (!pointer.is_null() && is_on_disk(connection)).then(|| CStr::from_ptr(pointer))
    };
    name.map(|name| Path::new(OsStr::from_bytes(name.to_bytes())))
}

/// Returns an upper bound on the bytes that committing the open transaction writes to the WAL.
pub fn measure_dirty_size(connection: &Connection) -> u64 {
    let (mut size, mut highest_size) = (0, 0);
    // SAFETY: the handle is open, no other thread uses it, and both outputs are valid.
    unsafe {
        // This leaves only the dirty pages in the cache. Each has more overhead than a WAL frame.
        ffi::sqlite3_db_release_memory(connection.handle());
        let opcode = ffi::SQLITE_DBSTATUS_CACHE_USED;
        ffi::sqlite3_db_status(connection.handle(), opcode, &mut size, &mut highest_size, 0);
    }
    size.unsigned_abs().into()
}

/// Makes `connection` record failed syncs of its open WAL, and use `fdatasync` where it can. SQLite's
/// `fsync` is as durable, but also commits the modification time to the file system's journal.
/// Returns false if no WAL is open.
pub fn wrap_wal_methods(connection: &Connection) -> bool {
    let wal = get_pointer::<ffi::sqlite3_file>(connection, ffi::SQLITE_FCNTL_JOURNAL_POINTER);
    // SAFETY: `wal` is null or valid while `connection` is, and no other thread uses it.
    let Some(wal) = (unsafe { wal.as_mut() }) else { return false };
    let has_fdatasync = cfg!(any(target_os = "linux", target_os = "android"));
    // SAFETY: a method table is valid until its file is closed, and `close_wal` drops the reference.
    let original = unsafe { wal.pMethods.as_ref() };
    let Some(original) = original.filter(|methods| !is_wrapped(methods)) else {
        return original.is_some();
    };
    let path = get_path(connection);
    let open_wal =
        |path: &Path| File::open([path.as_os_str(), "wal".as_ref()].join("-".as_ref())).ok();
    let file = path.filter(|_| has_fdatasync).and_then(open_wal);
    let directory_path = path.and_then(Path::parent).map(Path::to_owned);
    let directory = directory_path.as_ref().and_then(|path| File::open(path).ok());
    let (has_synced, has_failed) = Default::default();
    let methods =
        ffi::sqlite3_io_methods { xSync: Some(sync_wal), xClose: Some(CLOSE_WAL), ..*original };
    let methods =
        WalMethods { methods, original, file, directory_path, directory, has_synced, has_failed };
    wal.pMethods = Box::into_raw(Box::new(methods)).cast();
    true
}

/// Syncs the open WAL of `connection` as a commit does, and returns whether that and every earlier
/// sync have succeeded.
pub fn try_sync_wal(connection: &Connection) -> bool {
    let wal = get_pointer::<ffi::sqlite3_file>(connection, ffi::SQLITE_FCNTL_JOURNAL_POINTER);
    // SAFETY: `wal` is null or valid while `connection` is, and no other thread uses it. It has
    // methods only while it is open, and `is_wrapped` shows that they are a `WalMethods`.
    unsafe {
        wal.as_ref().and_then(|file| file.pMethods.as_ref()).is_some_and(is_wrapped)
            && sync_wal(wal, ffi::SQLITE_SYNC_FULL) == ffi::SQLITE_OK
            && !(*(*wal).pMethods.cast::<WalMethods>()).has_failed.get()
    }
}

fn is_wrapped(methods: &ffi::sqlite3_io_methods) -> bool {
    methods.xClose.is_some_and(|close| ptr::fn_addr_eq(close, CLOSE_WAL))
}

/// Returns the result of a file control that yields a pointer, or null if it fails.
fn get_pointer<T>(connection: &Connection, opcode: c_int) -> *mut T {
    let mut pointer = ptr::null_mut::<T>();
    // SAFETY: the handle is open, and every caller passes an `opcode` that writes one pointer.
    unsafe {
        let output = (&raw mut pointer).cast();
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), opcode, output);
    }
    pointer
}

unsafe extern "C" fn sync_wal(wal: *mut ffi::sqlite3_file, flags: c_int) -> c_int {
    // SAFETY: SQLite reaches this function only through the `WalMethods` of `wal`.
    let methods = unsafe { &*(*wal).pMethods.cast::<WalMethods>() };
    let mut status = match (&methods.file, methods.original.xSync) {
        (Some(file), _) => file.sync_data().map_or(ffi::SQLITE_IOERR_FSYNC, |()| ffi::SQLITE_OK),
        // SAFETY: `original` has the methods with which `wal` was opened.
        (_, Some(sync)) => unsafe { sync(wal, flags) },
        (_, None) => ffi::SQLITE_IOERR_FSYNC,
    };
    if status == ffi::SQLITE_OK && methods.sync_directory_once().is_err() {
        status = ffi::SQLITE_IOERR_FSYNC;
    }
    let flag = if status == ffi::SQLITE_OK { &methods.has_synced } else { &methods.has_failed };
    flag.set(true);
    status
}

unsafe extern "C" fn close_wal(wal: *mut ffi::sqlite3_file) -> c_int {
    // SAFETY: as in `sync_wal`. Restoring `pMethods` removes the only pointer to the box.
    unsafe {
        let original = Box::from_raw((*wal).pMethods.cast::<WalMethods>().cast_mut()).original;
        (*wal).pMethods = original;
        original.xClose.map_or(ffi::SQLITE_OK, |close| close(wal))
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use super::*;

    fn create_connection() -> (tempfile::TempDir, Connection) {
        let directory = tempfile::tempdir().unwrap();
        let connection = crate::database::create(directory.path(), |_| Ok(())).unwrap();
        connection.execute_batch("CREATE TABLE first (value)").unwrap();
        (directory, connection)
    }

    /// Runs `sql` while the WAL is synced through a device that does not support syncing.
    fn execute_with_failing_sync(connection: &Connection, sql: &str) -> rusqlite::Result<()> {
        let wal = get_pointer::<ffi::sqlite3_file>(connection, ffi::SQLITE_FCNTL_JOURNAL_POINTER);
        // SAFETY: the WAL is open, and the assertion shows that its methods are a `WalMethods`.
        let replace_file = |file| unsafe {
            assert!(is_wrapped(&*(*wal).pMethods));
            std::mem::replace(&mut (*(*wal).pMethods.cast::<WalMethods>().cast_mut()).file, file)
        };
        let original = replace_file(Some(File::open("/dev/null").unwrap()));
        let result = connection.execute_batch(sql);
        replace_file(original);
        result
    }

    #[test]
    fn commit_fails_if_fdatasync_does() {
        let (_directory, connection) = create_connection();
        let error =
            execute_with_failing_sync(&connection, "CREATE TABLE second (value)").unwrap_err();
        assert_eq!(error.sqlite_error().unwrap().extended_code.get(), ffi::SQLITE_IOERR_FSYNC);
    }

    #[test]
    fn first_commit_fails_if_the_directory_cannot_be_synced() {
        let (directory, connection) = create_connection();
        drop(connection);
        let connection = crate::database::open(directory.path()).unwrap();
        let wal = get_pointer::<ffi::sqlite3_file>(&connection, ffi::SQLITE_FCNTL_JOURNAL_POINTER);
        // SAFETY: as in `execute_with_failing_sync`.
        unsafe {
            assert!(is_wrapped(&*(*wal).pMethods));
            let methods = &mut *(*wal).pMethods.cast::<WalMethods>().cast_mut();
            methods.directory = Some(File::open("/dev/null").unwrap());
        }
        let error = connection.execute_batch("CREATE TABLE second (value)").unwrap_err();
        assert_eq!(error.sqlite_error().unwrap().extended_code.get(), ffi::SQLITE_IOERR_FSYNC);
    }

    #[test]
    fn directory_sync_is_checked_without_descriptors_and_in_a_path_that_is_not_utf_8() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join(OsStr::from_bytes(b"Donn\xe9es"));
        drop(crate::database::create(&directory, |_| Ok(())).unwrap());
        let connection = crate::database::open(&directory).unwrap();
        let wal = get_pointer::<ffi::sqlite3_file>(&connection, ffi::SQLITE_FCNTL_JOURNAL_POINTER);
        // SAFETY: as in `execute_with_failing_sync`.
        let methods = unsafe {
            assert!(is_wrapped(&*(*wal).pMethods));
            &mut *(*wal).pMethods.cast::<WalMethods>().cast_mut()
        };
        assert!(methods.file.take().is_some() && methods.directory.take().is_some());
        methods.directory_path = Some("/dev/null".into());
        let error = connection.execute_batch("CREATE TABLE second (value)").unwrap_err();
        assert_eq!(error.sqlite_error().unwrap().extended_code.get(), ffi::SQLITE_IOERR_FSYNC);
    }

    #[test]
    fn sync_fails_if_that_of_an_automatic_checkpoint_has() {
        let (_directory, connection) = create_connection();
        assert!(try_sync_wal(&connection));
        let sql = "PRAGMA synchronous = NORMAL; PRAGMA wal_autocheckpoint = 1;
                   CREATE TABLE second (value)";
        execute_with_failing_sync(&connection, sql).unwrap();
        assert!(!try_sync_wal(&connection));
    }
}
