//! A plain file on the platform's SQLite VFS, which every platform has, and on which the simulator
//! cuts the power.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_int};
use std::path::Path;

use hoska_base::Error;
use rusqlite::ffi::{self, sqlite3_file};

/// A VFS needs to support no longer read than that of the largest page.
const MAX_READ_LENGTH: usize = 64 << 10;
/// Linux caches a longer write in one large folio, all of which each later write and sync would process.
const MAX_WRITE_LENGTH: usize = 4096;

/// Calls a method of the open file, and returns its status.
macro_rules! call {
    ($file:expr, $method:ident($($argument:expr),*)) => {{
        let file: *mut sqlite3_file = $file.memory.as_mut_ptr().cast();
        // SAFETY: `xOpen` has initialized the memory, which is zeroed otherwise, and no other thread has
        // it. Each caller passes pointers that are valid for the call.
        unsafe {
            let method = (*file).pMethods.as_ref().and_then(|methods| methods.$method);
            method.map_or(ffi::SQLITE_MISUSE, |method| method(file, $($argument),*))
        }
    }};
}

/// An open file that the VFS syncs like a WAL. Its name must be that of a database with a suffix that
/// starts with a hyphen, and it gets that database's permissions.
pub(crate) struct VfsFile {
    /// The `sqlite3_file`. A vector keeps its address when the value moves.
    memory: Vec<u64>,
    /// The VFS may refer to it until the file is closed.
    name: *const c_char,
}

// SAFETY: SQLite lets any one thread at a time use a file, and nothing writes to `name`.
unsafe impl Send for VfsFile {}
// SAFETY: every method takes `&mut self`.
unsafe impl Sync for VfsFile {}

impl VfsFile {
    /// Opens or creates `path` through the registered VFS `vfs_name`.
    pub fn open(vfs_name: &CStr, path: &Path) -> Result<Self, Error> {
        let build_error = || convert_status(ffi::SQLITE_CANTOPEN);
        let path = CString::new(path.as_os_str().as_encoded_bytes()).map_err(|_| build_error())?;
        // SAFETY: a registered VFS is never freed here. Both buffers have the sizes that it specifies,
        // and `sqlite3_create_filename` copies its arguments into the layout that `xOpen` requires.
        unsafe {
            let vfs = ffi::sqlite3_vfs_find(vfs_name.as_ptr());
            let fields = vfs.as_ref().ok_or_else(build_error)?;
            let (resolve, open) = fields.xFullPathname.zip(fields.xOpen).ok_or_else(build_error)?;
            let mut full_path = vec![0 as c_char; fields.mxPathname as usize + 1];
            // A symbolic link sets only an extended code.
            let status = resolve(vfs, path.as_ptr(), fields.mxPathname + 1, full_path.as_mut_ptr());
            check_status(status & 0xff)?;
            let (empty, parameters) = (c"".as_ptr(), std::ptr::null_mut());
            let name =
                ffi::sqlite3_create_filename(full_path.as_ptr(), empty, empty, 0, parameters);
            if name.is_null() {
                return Err(convert_status(ffi::SQLITE_NOMEM));
            }
            let memory = vec![0; (fields.szOsFile as usize).div_ceil(size_of::<u64>())];
            let (mut file, mut output_flags) = (Self { memory, name }, 0);
            let flags = ffi::SQLITE_OPEN_WAL | ffi::SQLITE_OPEN_READWRITE | ffi::SQLITE_OPEN_CREATE;
            let status = open(vfs, name, file.memory.as_mut_ptr().cast(), flags, &mut output_flags);
            check_status(status).map(|()| file)
        }
    }

    /// Returns the length of the file in bytes.
    pub fn read_length(&mut self) -> Result<u64, Error> {
        let mut length = 0;
        check_status(call!(self, xFileSize(&mut length))).map(|()| length.unsigned_abs())
    }

    /// Reads the first `length` bytes, which must exist.
    pub fn read_prefix(&mut self, length: usize) -> Result<Vec<u8>, Error> {
        let mut bytes = vec![0; length];
        let offsets = (0..).step_by(MAX_READ_LENGTH);
        for (offset, part) in offsets.zip(bytes.chunks_mut(MAX_READ_LENGTH)) {
            check_status(call!(
                self,
                xRead(part.as_mut_ptr().cast(), part.len() as c_int, offset)
            ))?;
        }
        Ok(bytes)
    }

    /// Writes all of `bytes` at `offset`.
    pub fn write_at(&mut self, bytes: &[u8], offset: usize) -> Result<(), Error> {
        let offsets = (offset as i64..).step_by(MAX_WRITE_LENGTH);
        offsets.zip(bytes.chunks(MAX_WRITE_LENGTH)).try_for_each(|(offset, part)| {
            check_status(call!(self, xWrite(part.as_ptr().cast(), part.len() as c_int, offset)))
        })
    }

    /// Removes the contents.
    pub fn truncate(&mut self) -> Result<(), Error> {
        check_status(call!(self, xTruncate(0)))
    }

    /// Makes the contents durable.
    pub fn sync(&mut self) -> Result<(), Error> {
        check_status(call!(self, xSync(ffi::SQLITE_SYNC_FULL)))
    }
}

impl Drop for VfsFile {
    fn drop(&mut self) {
        _ = call!(self, xClose());
        // SAFETY: the name is from `sqlite3_create_filename`, and the file is closed.
        unsafe { ffi::sqlite3_free_filename(self.name) }
    }
}

fn check_status(status: c_int) -> Result<(), Error> {
    if status == ffi::SQLITE_OK { Ok(()) } else { Err(convert_status(status)) }
}

fn convert_status(status: c_int) -> Error {
    rusqlite::Error::SqliteFailure(ffi::Error::new(status), None).into()
}
