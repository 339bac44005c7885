//! A SQLite VFS that encrypts every file of another one, and passes locks and syncs on unchanged.
//!
//! SQLite calls these functions with pointers that are valid for the call, as its documentation of
//! `sqlite3_vfs` and `sqlite3_io_methods` specifies, and uses each file from one thread at a time.

#![allow(unsafe_code)]

use std::ffi::{CStr, CString, c_char, c_int, c_void};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::{ptr, slice};

use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::cipher::{BLOCK_LENGTH, Cipher, FileKind, UNIT_LENGTH};

/// Defines a method that calls the same one of the wrapped file.
macro_rules! forward {
    ($method:ident($($argument:ident: $type:ty),*)) => {{
        unsafe extern "C" fn forward(file: *mut sqlite3_file, $($argument: $type),*) -> c_int {
            // SAFETY: SQLite reaches `METHODS` only through an open `EncryptedFile`.
            unsafe {
                let inner = get_inner_file(file);
                (*(*inner).pMethods).$method.map_or(ffi::SQLITE_MISUSE, |method| method(inner, $($argument),*))
            }
        }
        forward
    }};
}

/// Version 1 has no mapping, and no shared memory, which the exclusive locking mode does not need.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_bytes),
    xWrite: Some(write_bytes),
    xTruncate: Some(truncate_file),
    xSync: Some(forward!(xSync(flags: c_int))),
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

/// It is never freed, because a connection may outlive every other holder of the key.
#[repr(C)]
struct EncryptedVfs {
    base: sqlite3_vfs,
    inner: *mut sqlite3_vfs,
    cipher: Weak<Cipher>,
}

/// An open file. That of the inner VFS follows it in memory.
#[repr(C, align(8))]
struct EncryptedFile {
    base: sqlite3_file,
    cipher: Arc<Cipher>,
    kind: FileKind,
    buffer: Vec<u8>,
}

/// Registers a VFS that opens files for as long as `cipher` exists, and returns its name.
pub(super) fn register_vfs(inner_name: &CStr, cipher: &Arc<Cipher>) -> &'static CStr {
    // The weak reference keeps the address from being used again.
    let name = format!("hoska-encrypted-{:p}", Arc::as_ptr(cipher));
    let name = Box::leak(CString::new(name).unwrap_or_default().into_boxed_c_str());
    // SAFETY: a registered VFS stays valid, and so does the leaked one. The copied methods other than
    // `xOpen` read no field that differs, so `pAppData` stays that of the inner VFS.
    unsafe {
        let inner = ffi::sqlite3_vfs_find(inner_name.as_ptr());
        // Opening a store then fails for an unknown VFS.
        let Some(&template) = inner.as_ref() else { return name };
        let base = sqlite3_vfs {
            zName: name.as_ptr(),
            szOsFile: size_of::<EncryptedFile>() as c_int + template.szOsFile,
            pNext: ptr::null_mut(),
            xOpen: Some(open_file),
            ..template
        };
        let vfs = Box::new(EncryptedVfs { base, inner, cipher: Arc::downgrade(cipher) });
        ffi::sqlite3_vfs_register(Box::into_raw(vfs).cast(), 0);
    }
    name
}

/// `file` must point to `szOsFile` bytes.
unsafe fn get_inner_file(file: *mut sqlite3_file) -> *mut sqlite3_file {
    // SAFETY: `szOsFile` covers both files.
    unsafe { file.cast::<EncryptedFile>().add(1).cast() }
}

unsafe extern "C" fn open_file(
    vfs: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    let kind = match flags {
        _ if flags & ffi::SQLITE_OPEN_MAIN_DB != 0 => FileKind::Database,
        _ if flags & ffi::SQLITE_OPEN_WAL != 0 => FileKind::Wal,
        _ => FileKind::Other,
    };
    // SAFETY: `vfs` is an `EncryptedVfs`, and `file` has `szOsFile` bytes that are aligned to 8. SQLite
    // closes a file exactly if it has methods, also after a failed open.
    unsafe {
        let EncryptedVfs { inner: inner_vfs, cipher, .. } = &*vfs.cast::<EncryptedVfs>();
        let inner = get_inner_file(file);
        for file in [file, inner] {
            file.write(sqlite3_file { pMethods: ptr::null() });
        }
        let Some((cipher, open)) = cipher.upgrade().zip((**inner_vfs).xOpen) else {
            return ffi::SQLITE_CANTOPEN;
        };
        let status = open(*inner_vfs, path, inner, flags, output_flags);
        if !(*inner).pMethods.is_null() {
            let base = sqlite3_file { pMethods: &METHODS };
            file.cast::<EncryptedFile>().write(EncryptedFile {
                base,
                cipher,
                kind,
                buffer: Vec::new(),
            });
        }
        status
    }
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    let close_inner = forward!(xClose());
    // SAFETY: SQLite closes an open `EncryptedFile` once.
    unsafe {
        file.cast::<EncryptedFile>().drop_in_place();
        close_inner(file)
    }
}

/// Returns the start of the first unit of `length` bytes at `offset`, and their range from there.
fn locate_bytes(offset: i64, length: c_int) -> (i64, Range<usize>) {
    let start = (offset % UNIT_LENGTH as i64) as usize;
    (offset - start as i64, start..start + length as usize)
}

/// Fills `bytes` with the plaintext from `offset` on, which must be at the start of a unit.
unsafe fn read_plaintext(
    file: *mut sqlite3_file,
    (cipher, kind): (&Cipher, FileKind),
    offset: i64,
    bytes: &mut [u8],
) -> c_int {
    let read_inner = forward!(xRead(buffer: *mut c_void, length: c_int, offset: i64));
    // SAFETY: `file` is open, and `bytes` has that length. A short read fills the rest with zeros.
    let status =
        unsafe { read_inner(file, bytes.as_mut_ptr().cast(), bytes.len() as c_int, offset) };
    cipher.decrypt(kind, offset as u64, bytes);
    status
}

unsafe extern "C" fn read_bytes(
    file: *mut sqlite3_file,
    output: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let (unit_offset, range) = locate_bytes(offset, length);
    // SAFETY: `file` is an open `EncryptedFile`, which does not overlap its inner file, and `output` has
    // `length` bytes.
    unsafe {
        let EncryptedFile { cipher, kind, buffer, .. } = &mut *file.cast::<EncryptedFile>();
        buffer.resize(range.end.next_multiple_of(BLOCK_LENGTH), 0);
        let status = read_plaintext(file, (cipher, *kind), unit_offset, buffer);
        ptr::copy_nonoverlapping(buffer[range.clone()].as_ptr(), output.cast(), range.len());
        status
    }
}

/// Writes whole blocks, so it first reads those that `input` covers only in part.
unsafe extern "C" fn write_bytes(
    file: *mut sqlite3_file,
    input: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let write_inner = forward!(xWrite(buffer: *const c_void, length: c_int, offset: i64));
    let (unit_offset, range) = locate_bytes(offset, length);
    let blocks =
        range.start / BLOCK_LENGTH * BLOCK_LENGTH..range.end.next_multiple_of(BLOCK_LENGTH);
    let partial_blocks = [
        (blocks.start < range.start).then_some(blocks.start),
        (blocks.end > range.end).then(|| blocks.end - BLOCK_LENGTH),
    ];
    // SAFETY: as in `read_bytes`, and `input` has `length` bytes.
    unsafe {
        let EncryptedFile { cipher, kind, buffer, .. } = &mut *file.cast::<EncryptedFile>();
        buffer.resize(blocks.end, 0);
        for block_start in partial_blocks.into_iter().flatten() {
            let start = block_start / UNIT_LENGTH * UNIT_LENGTH;
            let unit = &mut buffer[start..block_start + BLOCK_LENGTH];
            let status = read_plaintext(file, (cipher, *kind), unit_offset + start as i64, unit);
            if !matches!(status, ffi::SQLITE_OK | ffi::SQLITE_IOERR_SHORT_READ) {
                return status;
            }
        }
        buffer[range.clone()].copy_from_slice(slice::from_raw_parts(input.cast(), range.len()));
        cipher.encrypt(*kind, unit_offset as u64, buffer);
        let (bytes, offset) = (&buffer[blocks.clone()], unit_offset + blocks.start as i64);
        write_inner(file, bytes.as_ptr().cast(), bytes.len() as c_int, offset)
    }
}

/// A part of a block would not decrypt. SQLite ignores what follows the last whole record of a journal.
unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, length: i64) -> c_int {
    let truncate_inner = forward!(xTruncate(length: i64));
    // SAFETY: `file` is an open `EncryptedFile`.
    unsafe { truncate_inner(file, (length as u64).next_multiple_of(BLOCK_LENGTH as u64) as i64) }
}

#[cfg(test)]
mod tests {
    use hoska_base::platform::Platform;
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};
    use rusqlite::{Connection, OpenFlags};

    use super::*;

    #[test]
    fn unaligned_reads_and_writes_agree_with_a_plain_buffer() {
        let (root, cipher) = (tempfile::tempdir().unwrap(), Arc::new(Cipher::new(&[1; 32])));
        let name = register_vfs(hoska_native::NativePlatform.get_vfs_name(), &cipher);
        let path = root.path().join("test.db");
        let connection =
            Connection::open_with_flags_and_vfs(&path, OpenFlags::default(), name).unwrap();
        let mut file = ptr::null_mut::<sqlite3_file>();
        let (opcode, output) = (ffi::SQLITE_FCNTL_FILE_POINTER, (&raw mut file).cast());
        // SAFETY: the handle is open, and the opcode writes one pointer.
        unsafe { ffi::sqlite3_file_control(connection.handle(), c"main".as_ptr(), opcode, output) };
        let (mut expected, mut rng) = (vec![0_u8; 8192], StdRng::seed_from_u64(1));
        for _ in 0..2000 {
            let max_length = [8, 40, 1100][rng.random_range(0..3)];
            let (offset, length) = (rng.random_range(0..7000), rng.random_range(1..max_length));
            let mut bytes = Vec::from_iter((0..length).map(|_| rng.random::<u8>()));
            let (pointer, range) = (bytes.as_mut_ptr().cast(), offset..offset + length);
            if rng.random() {
                // SAFETY: the file is open, and `bytes` has `length` bytes.
                assert_eq!(
                    unsafe { write_bytes(file, pointer, length as c_int, offset as i64) },
                    0
                );
                expected[range].copy_from_slice(&bytes);
            } else {
                // SAFETY: as above.
                unsafe { read_bytes(file, pointer, length as c_int, offset as i64) };
                assert_eq!(bytes, expected[range]);
            }
        }
        let stored = std::fs::read(path).unwrap();
        let mut pairs = stored.chunks(BLOCK_LENGTH).zip(expected.chunks(BLOCK_LENGTH));
        assert!(pairs.all(|(stored, plain)| stored != plain || plain == [0; BLOCK_LENGTH]));
    }
}
