//! The system's SQLite VFS, with stricter and cheaper syncs of a WAL, and batched writes of a database. It also
//! applies two settings that are otherwise compiler flags, which neither `cargo install` nor an embedding application would pass.
//! See `journal/packaging.md`.
//!
//! SQLite calls these functions with pointers that are valid for the call, as its documentation of
//! `sqlite3_vfs` and `sqlite3_io_methods` specifies.

#![allow(unsafe_code)]

use std::ffi::{CStr, c_char, c_int, c_void};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Once;
use std::{io, ptr};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use self::database_file::DatabaseFile;
use crate::system::{self, open_directory};

const NAME: &CStr = c"hoska";
/// Where the file of the wrapped VFS starts in the memory of a [`WalFile`] or a [`DatabaseFile`].
const INNER_FILE_OFFSET: usize = size_of::<WalFile>();
const _: () = assert!(size_of::<DatabaseFile>() <= INNER_FILE_OFFSET);

/// Defines a method that calls the same one of the wrapped file.
macro_rules! forward {
    ($method:ident($($argument:ident: $type:ty),*)) => {{
        unsafe extern "C" fn forward(file: *mut sqlite3_file, $($argument: $type),*) -> c_int {
            // SAFETY: SQLite reaches the method only through an open file that wraps another.
            unsafe {
                let inner = get_inner_file(file);
                (*(*inner).pMethods).$method.map_or(ffi::SQLITE_MISUSE, |method| method(inner, $($argument),*))
            }
        }
        forward
    }};
}

// It follows the macro, which it uses.
mod database_file;

/// Version 1 has no shared memory or mapping, which SQLite uses only on a database file.
static WAL_METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_wal),
    xSync: Some(sync_wal),
    xRead: Some(forward!(xRead(buffer: *mut c_void, length: c_int, offset: i64))),
    xWrite: Some(forward!(xWrite(buffer: *const c_void, length: c_int, offset: i64))),
    xTruncate: Some(forward!(xTruncate(length: i64))),
    xFileSize: Some(forward!(xFileSize(size: *mut i64))),
    xLock: Some(forward!(xLock(level: c_int))),
    xUnlock: Some(forward!(xUnlock(level: c_int))),
    xCheckReservedLock: Some(forward!(xCheckReservedLock(result: *mut c_int))),
    xFileControl: Some(forward!(xFileControl(opcode: c_int, argument: *mut c_void))),
    xSectorSize: Some(forward!(xSectorSize())),
    xDeviceCharacteristics: Some(forward!(xDeviceCharacteristics())),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

/// An open WAL. The file of the wrapped VFS follows it in memory.
#[repr(C, align(8))]
struct WalFile {
    base: sqlite3_file,
    /// For `fdatasync`. SQLite's `fsync` is as durable, but also commits the modification time to the
    /// file system's journal. SQLite takes no POSIX lock on a WAL, so closing this releases none.
    file: Option<File>,
    /// Until the first sync, which includes it. SQLite syncs it too, but discards the result.
    directory_path: Option<PathBuf>,
    /// Opened early, because no descriptor may be free at that sync.
    directory: Option<File>,
    /// A kernel may report a failed write only once.
    has_failed: bool,
}

impl WalFile {
    fn new(path: &Path) -> Self {
        let has_fdatasync = cfg!(any(target_os = "linux", target_os = "android"));
        Self {
            base: sqlite3_file { pMethods: &WAL_METHODS },
            file: has_fdatasync.then(|| File::open(path).ok()).flatten(),
            directory_path: path.parent().map(Path::to_owned),
            directory: path.parent().and_then(|path| open_directory(path).ok()),
            has_failed: false,
        }
    }

    fn sync_directory_once(&mut self) -> io::Result<()> {
        match (&self.directory, self.directory_path.take()) {
            (_, None) => Ok(()),
            (Some(directory), _) => directory.sync_all(),
            (None, Some(path)) => open_directory(&path)?.sync_all(),
        }
    }
}

/// Registers the VFS unless it is registered, and returns its name.
pub fn register_vfs() -> &'static CStr {
    static REGISTRATION: Once = Once::new();
    // SAFETY: `REGISTRATION` keeps this crate's other threads out of SQLite meanwhile. The option takes
    // one int, and changes nothing if the application has initialized SQLite. The copied methods
    // other than `xOpen` use no field of the VFS that differs.
    REGISTRATION.call_once(|| unsafe {
        // Every allocation would take a global lock.
        ffi::sqlite3_config(ffi::SQLITE_CONFIG_MEMSTATUS, 0 as c_int);
        let inner = ffi::sqlite3_vfs_find(system::INNER_VFS_NAME.as_ptr());
        // Opening a store then fails for an unknown VFS.
        let Some(&template) = inner.as_ref() else { return };
        let vfs = sqlite3_vfs {
            zName: NAME.as_ptr(),
            szOsFile: INNER_FILE_OFFSET as c_int + template.szOsFile,
            pNext: ptr::null_mut(),
            pAppData: inner.cast(),
            xOpen: Some(open_file),
            ..template
        };
        ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0);
    });
    NAME
}

/// `file` must point to `szOsFile` bytes.
unsafe fn get_inner_file(file: *mut sqlite3_file) -> *mut sqlite3_file {
    // SAFETY: `szOsFile` covers both files.
    unsafe { file.byte_add(INNER_FILE_OFFSET) }
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    // SAFETY: `pAppData` is the wrapped VFS, `file` has `szOsFile` bytes that are aligned to 8, and `path`
    // is null or a C string. A failed open leaves no methods, so SQLite does not close the file.
    unsafe {
        let inner_vfs = (*vfs).pAppData.cast::<sqlite3_vfs>();
        let Some(open) = (*inner_vfs).xOpen else { return ffi::SQLITE_MISUSE };
        let name = path.as_ref().and_then(|_| system::convert_sqlite_path(CStr::from_ptr(path)));
        file.write(sqlite3_file { pMethods: ptr::null() });
        // On Unix, SQLite gives a WAL the mode of its database. On Windows it would inherit the
        // permissions of the directory, which the user may have created.
        if let Some(name) = name.filter(|_| cfg!(windows) && flags & ffi::SQLITE_OPEN_CREATE != 0)
            && system::create_private_file(name).is_err()
            && !name.exists()
        {
            return ffi::SQLITE_CANTOPEN;
        }
        if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 {
            let status = open(inner_vfs, path, get_inner_file(file), flags, output_flags);
            if status == ffi::SQLITE_OK {
                file.cast::<DatabaseFile>().write(DatabaseFile::new());
            }
            return status;
        }
        if flags & ffi::SQLITE_OPEN_WAL == 0 {
            return open(inner_vfs, path, file, flags, output_flags);
        }
        let Some(name) = name else { return ffi::SQLITE_CANTOPEN };
        let status = open(inner_vfs, path, get_inner_file(file), flags, output_flags);
        if status == ffi::SQLITE_OK {
            file.cast::<WalFile>().write(WalFile::new(name));
        }
        status
    }
}

unsafe extern "C" fn sync_wal(file: *mut sqlite3_file, flags: c_int) -> c_int {
    let sync_inner = forward!(xSync(flags: c_int));
    // SAFETY: SQLite reaches `WAL_METHODS` only through an open `WalFile`, from one thread at a time.
    let wal = unsafe { &mut *file.cast::<WalFile>() };
    let is_synced = match &wal.file {
        Some(file) => file.sync_data().is_ok(),
        // SAFETY: as above. The inner file does not overlap `wal`.
        None => unsafe { sync_inner(file, flags) == ffi::SQLITE_OK },
    };
    wal.has_failed |= !is_synced || wal.sync_directory_once().is_err();
    if wal.has_failed { ffi::SQLITE_IOERR_FSYNC } else { ffi::SQLITE_OK }
}

unsafe extern "C" fn close_wal(file: *mut sqlite3_file) -> c_int {
    let close_inner = forward!(xClose());
    // SAFETY: as in `sync_wal`. SQLite closes a file once.
    unsafe {
        file.cast::<WalFile>().drop_in_place();
        close_inner(file)
    }
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::ffi::OsStr;
    use std::os::unix::ffi::OsStrExt;

    use rusqlite::{Connection, OpenFlags};

    use super::*;

    /// Opens a WAL that has not been synced yet.
    fn open_database(directory: &Path) -> Connection {
        let path = directory.join("test.db");
        let connection =
            Connection::open_with_flags_and_vfs(path, OpenFlags::default(), register_vfs())
                .unwrap();
        let sql = "PRAGMA locking_mode = EXCLUSIVE; PRAGMA synchronous = FULL;
                   PRAGMA journal_mode = WAL; PRAGMA page_count";
        connection.execute_batch(sql).unwrap();
        connection
    }

    fn get_wal(connection: &Connection) -> *mut sqlite3_file {
        let mut wal = ptr::null_mut::<sqlite3_file>();
        // SAFETY: the handle is open, and the opcode writes one pointer to an open file.
        unsafe {
            let (opcode, output) = (ffi::SQLITE_FCNTL_JOURNAL_POINTER, (&raw mut wal).cast());
            ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), opcode, output);
            assert!(ptr::eq((*wal).pMethods, &WAL_METHODS));
        }
        wal
    }

    fn update_wal<T>(connection: &Connection, update: impl FnOnce(&mut WalFile) -> T) -> T {
        // SAFETY: `get_wal` has asserted that the file is a `WalFile`.
        update(unsafe { &mut *get_wal(connection).cast() })
    }

    /// `/dev/null` does not support syncing.
    fn open_failing_file() -> Option<File> {
        Some(File::open("/dev/null").unwrap())
    }

    fn assert_commit_fails(connection: &Connection) {
        let error = connection.execute_batch("CREATE TABLE last (value)").unwrap_err();
        assert_eq!(error.sqlite_error().unwrap().extended_code.get(), ffi::SQLITE_IOERR_FSYNC);
    }

    #[test]
    fn commit_fails_if_fdatasync_does() {
        let root = tempfile::tempdir().unwrap();
        let connection = open_database(root.path());
        connection.execute_batch("CREATE TABLE first (value)").unwrap();
        update_wal(&connection, |wal| wal.file = open_failing_file());
        assert_commit_fails(&connection);
    }

    #[test]
    fn first_commit_fails_if_the_directory_cannot_be_synced() {
        let root = tempfile::tempdir().unwrap();
        let connection = open_database(root.path());
        update_wal(&connection, |wal| wal.directory = open_failing_file());
        assert_commit_fails(&connection);
    }

    #[test]
    fn directory_sync_is_checked_without_descriptors_and_in_a_path_that_is_not_utf_8() {
        let root = tempfile::tempdir().unwrap();
        let directory = root.path().join(OsStr::from_bytes(b"Donn\xe9es"));
        std::fs::create_dir(&directory).unwrap();
        let connection = open_database(&directory);
        update_wal(&connection, |wal| {
            assert!(wal.file.take().is_some() && wal.directory.take().is_some());
            wal.directory_path = Some("/dev/null".into());
        });
        assert_commit_fails(&connection);
    }

    #[test]
    fn sync_fails_if_that_of_an_automatic_checkpoint_has() {
        let root = tempfile::tempdir().unwrap();
        let connection = open_database(root.path());
        connection.execute_batch("CREATE TABLE first (value)").unwrap();
        // SAFETY: the WAL is open.
        let sync = || unsafe { sync_wal(get_wal(&connection), ffi::SQLITE_SYNC_FULL) };
        assert_eq!(sync(), ffi::SQLITE_OK);
        let file =
            update_wal(&connection, |wal| std::mem::replace(&mut wal.file, open_failing_file()));
        let sql = "PRAGMA synchronous = NORMAL; PRAGMA wal_autocheckpoint = 1;
                   CREATE TABLE second (value)";
        connection.execute_batch(sql).unwrap();
        update_wal(&connection, |wal| wal.file = file);
        assert_eq!(sync(), ffi::SQLITE_IOERR_FSYNC);
    }
}
