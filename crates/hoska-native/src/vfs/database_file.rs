//! A database file that joins adjacent page writes while [`WRITE_BATCHING_OPCODE`] allows it.
//!
//! SQLite writes one page per system call. Writes of 64 KiB halve the time to write and sync thousands
//! of new pages. Every method that depends on the contents first writes the batch, and reports its error.

use std::ffi::{c_int, c_void};
use std::slice;

use hoska_base::platform::WRITE_BATCHING_OPCODE;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods};

use super::get_inner_file;

/// A VFS needs to support no longer write than that of the largest page.
const MAX_BATCH_LENGTH: usize = 64 << 10;

/// Defines a method that writes the batch, and then calls the same one of the wrapped file.
macro_rules! flush_and_forward {
    ($method:ident($($argument:ident: $type:ty),*)) => {{
        unsafe extern "C" fn call(file: *mut sqlite3_file, $($argument: $type),*) -> c_int {
            let call_inner = forward!($method($($argument: $type),*));
            // SAFETY: SQLite reaches `METHODS` only through an open `DatabaseFile`.
            unsafe {
                match flush_batch(file) {
                    ffi::SQLITE_OK => call_inner(file, $($argument),*),
                    status => status,
                }
            }
        }
        call
    }};
}

/// Version 2 has no memory mapping, through which a read could miss the batch.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 2,
    xClose: Some(close_file),
    xWrite: Some(write_bytes),
    xFileControl: Some(control_file),
    xRead: Some(flush_and_forward!(xRead(buffer: *mut c_void, length: c_int, offset: i64))),
    xTruncate: Some(flush_and_forward!(xTruncate(length: i64))),
    xSync: Some(flush_and_forward!(xSync(flags: c_int))),
    xFileSize: Some(flush_and_forward!(xFileSize(size: *mut i64))),
    xLock: Some(forward!(xLock(level: c_int))),
    xUnlock: Some(forward!(xUnlock(level: c_int))),
    xCheckReservedLock: Some(forward!(xCheckReservedLock(result: *mut c_int))),
    xSectorSize: Some(forward!(xSectorSize())),
    xDeviceCharacteristics: Some(forward!(xDeviceCharacteristics())),
    xShmMap: Some(forward!(
        xShmMap(region: c_int, length: c_int, may_extend: c_int, output: *mut *mut c_void)
    )),
    xShmLock: Some(forward!(xShmLock(offset: c_int, count: c_int, flags: c_int))),
    xShmBarrier: Some(run_barrier),
    xShmUnmap: Some(forward!(xShmUnmap(is_deleted: c_int))),
    xFetch: None,
    xUnfetch: None,
};

/// An open database. The file of the wrapped VFS follows it in memory.
#[repr(C, align(8))]
pub(super) struct DatabaseFile {
    base: sqlite3_file,
    /// The bytes that belong at `batch_offset`, or `None` while each write is passed on.
    batch: Option<Vec<u8>>,
    batch_offset: i64,
}

impl DatabaseFile {
    pub fn new() -> Self {
        Self { base: sqlite3_file { pMethods: &METHODS }, batch: None, batch_offset: 0 }
    }
}

/// Discards the batch also after an error, as SQLite then rolls back all pages. `file` must be an open
/// [`DatabaseFile`].
unsafe fn flush_batch(file: *mut sqlite3_file) -> c_int {
    let write_inner = forward!(xWrite(buffer: *const c_void, length: c_int, offset: i64));
    // SAFETY: SQLite uses a file from one thread at a time. The inner file does not overlap this one.
    unsafe {
        let DatabaseFile { batch, batch_offset, .. } = &mut *file.cast();
        let Some(batch) = batch.as_mut().filter(|batch| !batch.is_empty()) else {
            return ffi::SQLITE_OK;
        };
        let status = write_inner(file, batch.as_ptr().cast(), batch.len() as c_int, *batch_offset);
        batch.clear();
        status
    }
}

unsafe extern "C" fn write_bytes(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let write_inner = forward!(xWrite(buffer: *const c_void, length: c_int, offset: i64));
    // SAFETY: as in `flush_batch`. `buffer` has `length` bytes.
    unsafe {
        let DatabaseFile { batch: Some(batch), batch_offset, .. } = &*file.cast() else {
            return write_inner(file, buffer, length, offset);
        };
        // An aligned batch becomes one folio of the page cache.
        let continues_batch = offset == batch_offset + batch.len() as i64
            && offset % MAX_BATCH_LENGTH as i64 != 0
            && batch.len() + length as usize <= MAX_BATCH_LENGTH;
        let status = if continues_batch { ffi::SQLITE_OK } else { flush_batch(file) };
        if let (ffi::SQLITE_OK, DatabaseFile { batch: Some(batch), batch_offset, .. }) =
            (status, &mut *file.cast())
        {
            *batch_offset = offset - batch.len() as i64;
            batch.extend_from_slice(slice::from_raw_parts(buffer.cast(), length as usize));
        }
        status
    }
}

unsafe extern "C" fn control_file(
    file: *mut sqlite3_file,
    opcode: c_int,
    argument: *mut c_void,
) -> c_int {
    let control_inner = forward!(xFileControl(opcode: c_int, argument: *mut c_void));
    // SAFETY: as in `flush_batch`. The argument of this opcode points to a `bool`.
    unsafe {
        if opcode != WRITE_BATCHING_OPCODE {
            return control_inner(file, opcode, argument);
        }
        let status = flush_batch(file);
        (*file.cast::<DatabaseFile>()).batch =
            (*argument.cast::<bool>()).then(|| Vec::with_capacity(MAX_BATCH_LENGTH));
        status
    }
}

unsafe extern "C" fn run_barrier(file: *mut sqlite3_file) {
    // SAFETY: as in `flush_batch`.
    unsafe {
        let inner = get_inner_file(file);
        if let Some(run) = (*(*inner).pMethods).xShmBarrier {
            run(inner);
        }
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    let close_inner = forward!(xClose());
    // SAFETY: as in `flush_batch`. SQLite closes a file once, and never during a commit.
    unsafe {
        file.cast::<DatabaseFile>().drop_in_place();
        close_inner(file)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;
    use std::ptr;

    use rusqlite::{Connection, OpenFlags};

    use super::*;
    use crate::vfs::register_vfs;

    const INSERT: &str = "WITH RECURSIVE numbers (value) AS (VALUES (1) UNION SELECT value + 1 FROM numbers LIMIT 300)
                          INSERT INTO items SELECT printf('%.1000c', 'x') FROM numbers";

    fn open_database(directory: &Path) -> Connection {
        let (path, flags) = (directory.join("test.db"), OpenFlags::default());
        let connection = Connection::open_with_flags_and_vfs(path, flags, register_vfs()).unwrap();
        connection.execute_batch("CREATE TABLE IF NOT EXISTS items (value)").unwrap();
        connection
    }

    fn call_control<T>(connection: &Connection, opcode: c_int, argument: &mut T) {
        let (name, argument) = (c"main".as_ptr(), ptr::from_mut(argument).cast());
        // SAFETY: the handle is open, and each caller passes the type of its opcode.
        let status =
            unsafe { ffi::sqlite3_file_control(connection.handle(), name, opcode, argument) };
        assert_eq!(status, ffi::SQLITE_OK);
    }

    fn count_items(connection: &Connection) -> u32 {
        let result: String =
            connection.query_row("PRAGMA integrity_check", [], |row| row.get(0)).unwrap();
        assert_eq!(result, "ok");
        connection.query_row("SELECT count(*) FROM items", [], |row| row.get(0)).unwrap()
    }

    #[test]
    fn commit_has_written_its_last_batch() {
        let root = tempfile::tempdir().unwrap();
        let connection = open_database(root.path());
        call_control(&connection, WRITE_BATCHING_OPCODE, &mut true);
        connection.execute_batch(INSERT).unwrap();
        assert_eq!(count_items(&open_database(root.path())), 300);
    }

    #[test]
    fn failed_write_of_any_batch_fails_the_commit_and_is_rolled_back() {
        thread_local! {
            /// The real `xWrite`, and the writes that succeed before one fails.
            static FAULT: std::cell::Cell<Option<(sqlite3_io_methods, i32)>> = const { std::cell::Cell::new(None) };
        }
        unsafe extern "C" fn write_or_fail(
            file: *mut sqlite3_file,
            buffer: *const c_void,
            length: c_int,
            offset: i64,
        ) -> c_int {
            let (methods, count) = FAULT.get().unwrap();
            FAULT.set(Some((methods, count - 1)));
            match count {
                0 => ffi::SQLITE_FULL,
                // SAFETY: these are the arguments and the method of the wrapped file.
                _ => unsafe { methods.xWrite.unwrap()(file, buffer, length, offset) },
            }
        }
        let try_commit = |write_count| {
            let root = tempfile::tempdir().unwrap();
            let (connection, mut file) = (open_database(root.path()), ptr::null_mut());
            call_control(&connection, ffi::SQLITE_FCNTL_FILE_POINTER, &mut file);
            // SAFETY: the file is open, and the leaked methods outlive it.
            unsafe {
                let methods = *(*get_inner_file(file)).pMethods;
                FAULT.set(Some((methods, write_count)));
                let methods = sqlite3_io_methods { xWrite: Some(write_or_fail), ..methods };
                (*get_inner_file(file)).pMethods = Box::leak(Box::new(methods));
            }
            call_control(&connection, WRITE_BATCHING_OPCODE, &mut true);
            let is_committed = connection.execute_batch(INSERT).is_ok();
            call_control(&connection, WRITE_BATCHING_OPCODE, &mut false);
            assert_eq!(count_items(&open_database(root.path())), 300 * u32::from(is_committed));
            is_committed
        };
        // The commit has 77 pages.
        assert_eq!((0..100).position(try_commit), Some(5));
    }
}
