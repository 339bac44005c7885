//! What needs SQLite's C interface. It works with any VFS.

#![allow(unsafe_code)]

use std::ffi::{CStr, OsStr};
use std::path::Path;
use std::ptr;

use hoska_base::Error;
use hoska_base::platform::WRITE_BATCHING_OPCODE;
use rusqlite::{Connection, ffi};

/// Returns the resolved path of a database. [`Connection::path`] has none that is not UTF-8.
pub(crate) fn get_path(connection: &Connection) -> Option<&Path> {
    // SAFETY: the name is null, or a C string that is valid while `connection` is. It is UTF-8 except
    // on Unix, where any bytes are an `OsStr`.
    unsafe {
        let name = ffi::sqlite3_db_filename(connection.handle(), c"main".as_ptr());
        let bytes = (!name.is_null()).then(|| CStr::from_ptr(name).to_bytes())?;
        Some(Path::new(OsStr::from_encoded_bytes_unchecked(bytes)))
    }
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

/// Like `PRAGMA wal_autocheckpoint`, but it cannot fail.
pub(crate) fn set_checkpoint_threshold(connection: &Connection, page_count: i32) {
    // SAFETY: the handle is open, and no other thread uses it.
    unsafe { ffi::sqlite3_wal_autocheckpoint(connection.handle(), page_count) };
}

/// Commits the open transaction, and lets the VFS join the writes of adjacent pages. Only a commit may
/// do that: it ends with a sync, whereas a spilled page could fail in a statement that rolls nothing back.
pub fn commit_in_batches(connection: &Connection) -> Result<(), Error> {
    // SAFETY: the handle is open, no other thread uses it, and the opcode reads one `bool`.
    let set_batching = |mut is_enabled: bool| unsafe {
        let argument = (&raw mut is_enabled).cast();
        ffi::sqlite3_file_control(
            connection.handle(),
            c"main".as_ptr(),
            WRITE_BATCHING_OPCODE,
            argument,
        )
    };
    set_batching(true);
    let result = connection.execute_batch("COMMIT");
    if ![ffi::SQLITE_OK, ffi::SQLITE_NOTFOUND].contains(&set_batching(false)) {
        // SQLite has not seen this error, so the state of the file is unknown, as after a failed sync.
        let code = ffi::Error::new(ffi::SQLITE_IOERR_FSYNC);
        return Err(rusqlite::Error::SqliteFailure(code, None).into());
    }
    Ok(result?)
}

/// Returns whether `connection`, which must be in WAL mode, has opened its WAL.
pub(crate) fn is_wal_open(connection: &Connection) -> bool {
    find_wal(connection).is_some()
}

/// Syncs the open WAL of `connection` as a commit does, and returns whether that and every earlier
/// sync have succeeded.
pub fn try_sync_wal(connection: &Connection) -> bool {
    // SAFETY: `wal` is open while `connection` is borrowed, and `methods` are its own.
    find_wal(connection).is_some_and(|(wal, methods)| unsafe {
        methods.xSync.is_some_and(|sync| sync(wal, ffi::SQLITE_SYNC_FULL) == ffi::SQLITE_OK)
    })
}

fn find_wal(connection: &Connection) -> Option<(*mut ffi::sqlite3_file, &ffi::sqlite3_io_methods)> {
    let mut wal = ptr::null_mut::<ffi::sqlite3_file>();
    // SAFETY: the handle is open, and no other thread uses it. The opcode writes one pointer, to a
    // file that has methods only while it is open.
    unsafe {
        let (opcode, output) = (ffi::SQLITE_FCNTL_JOURNAL_POINTER, (&raw mut wal).cast());
        ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), opcode, output);
        Some((wal, wal.as_ref()?.pMethods.as_ref()?))
    }
}
