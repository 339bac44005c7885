//! A SQLite VFS that keeps files on simulated disks.
//!
//! SQLite calls these functions with pointers that are valid for the call, as its documentation of
//! `sqlite3_vfs` and `sqlite3_io_methods` specifies. Every `unsafe` block relies on that alone.
#![allow(unsafe_code)]

use std::collections::BTreeMap;
use std::ffi::{CStr, c_char, c_int, c_void};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Once};

use parking_lot::Mutex;
use rusqlite::ffi::{self, sqlite3_file, sqlite3_io_methods, sqlite3_vfs};

use super::disk::{DiskError, DiskState};

type SharedDisk = Arc<Mutex<DiskState>>;

pub const VFS_NAME: &CStr = c"hoska-sim";

static MOUNTS: Mutex<BTreeMap<PathBuf, SharedDisk>> = Mutex::new(BTreeMap::new());

/// Version 1 has no shared memory, which a store in exclusive locking mode does not need.
static METHODS: sqlite3_io_methods = sqlite3_io_methods {
    iVersion: 1,
    xClose: Some(close_file),
    xRead: Some(read_file),
    xWrite: Some(write_file),
    xTruncate: Some(truncate_file),
    xSync: Some(sync_file),
    xFileSize: Some(get_file_size),
    xLock: Some(lock_file),
    xUnlock: Some(unlock_file),
    xCheckReservedLock: Some(check_reserved_lock),
    xFileControl: Some(control_file),
    xSectorSize: Some(get_sector_size),
    xDeviceCharacteristics: Some(get_characteristics),
    xShmMap: None,
    xShmLock: None,
    xShmBarrier: None,
    xShmUnmap: None,
    xFetch: None,
    xUnfetch: None,
};

#[repr(C)]
struct OpenFile {
    base: sqlite3_file,
    disk: SharedDisk,
    name: String,
    holds_lock: bool,
}

/// Routes the files in `directory` to `disk`.
pub fn mount(directory: &Path, disk: &SharedDisk) {
    static REGISTRATION: Once = Once::new();
    REGISTRATION.call_once(|| unsafe {
        // Time and randomness stay with the platform's VFS. They only salt the WAL's checksums.
        let vfs = sqlite3_vfs {
            zName: VFS_NAME.as_ptr(),
            szOsFile: size_of::<OpenFile>() as c_int,
            xOpen: Some(open_file),
            xDelete: Some(delete_file),
            xAccess: Some(check_access),
            xFullPathname: Some(copy_path),
            ..*ffi::sqlite3_vfs_find(std::ptr::null())
        };
        assert_eq!(ffi::sqlite3_vfs_register(Box::leak(Box::new(vfs)), 0), ffi::SQLITE_OK);
    });
    MOUNTS.lock().insert(directory.to_owned(), disk.clone());
}

pub fn unmount(directory: &Path) {
    MOUNTS.lock().remove(directory);
}

unsafe fn resolve_path(path: *const c_char) -> Option<(SharedDisk, String)> {
    let path = Path::new(unsafe { CStr::from_ptr(path.as_ref()?) }.to_str().ok()?);
    Some((MOUNTS.lock().get(path.parent()?)?.clone(), path.file_name()?.to_str()?.to_owned()))
}

/// Returns the value that [`open_file`] wrote to `file`.
unsafe fn get_open_file<'a>(file: *mut sqlite3_file) -> &'a mut OpenFile {
    unsafe { &mut *file.cast() }
}

fn convert_result(result: Result<(), DiskError>) -> c_int {
    match result {
        Ok(()) => ffi::SQLITE_OK,
        Err(DiskError::Full) => ffi::SQLITE_FULL,
        Err(DiskError::Halted) => ffi::SQLITE_IOERR,
    }
}

unsafe extern "C" fn open_file(
    _: *mut sqlite3_vfs,
    path: *const c_char,
    file: *mut sqlite3_file,
    flags: c_int,
    output_flags: *mut c_int,
) -> c_int {
    let Some((disk, name)) = (unsafe { resolve_path(path) }) else {
        unsafe { file.write(sqlite3_file { pMethods: std::ptr::null() }) };
        return ffi::SQLITE_CANTOPEN;
    };
    disk.lock().files.entry(name.clone()).or_default();
    let base = sqlite3_file { pMethods: &METHODS };
    unsafe { file.cast::<OpenFile>().write(OpenFile { base, disk, name, holds_lock: false }) };
    if let Some(output_flags) = unsafe { output_flags.as_mut() } {
        *output_flags = flags;
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn delete_file(_: *mut sqlite3_vfs, path: *const c_char, _: c_int) -> c_int {
    match unsafe { resolve_path(path) } {
        Some((disk, name)) if disk.lock().files.contains_key(&name) => {
            convert_result(disk.lock().delete(&name))
        }
        _ => ffi::SQLITE_IOERR_DELETE_NOENT,
    }
}

unsafe extern "C" fn check_access(
    _: *mut sqlite3_vfs,
    path: *const c_char,
    _: c_int,
    result: *mut c_int,
) -> c_int {
    let exists = unsafe { resolve_path(path) }.is_some_and(|(disk, name)| {
        disk.lock().files.get(&name).is_some_and(|file| !file.data.is_empty())
    });
    unsafe { result.write(exists.into()) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn copy_path(
    _: *mut sqlite3_vfs,
    path: *const c_char,
    capacity: c_int,
    output: *mut c_char,
) -> c_int {
    let length = unsafe { CStr::from_ptr(path) }.count_bytes() + 1;
    if length > capacity as usize {
        return ffi::SQLITE_CANTOPEN;
    }
    unsafe { output.copy_from(path, length) };
    ffi::SQLITE_OK
}

unsafe extern "C" fn close_file(file: *mut sqlite3_file) -> c_int {
    unsafe {
        unlock_file(file, ffi::SQLITE_LOCK_NONE);
        file.cast::<OpenFile>().drop_in_place();
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn read_file(
    file: *mut sqlite3_file,
    buffer: *mut c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let (OpenFile { disk, name, .. }, length) = (unsafe { get_open_file(file) }, length as usize);
    let disk = disk.lock();
    let data = disk.files.get(name).and_then(|file| file.data.get(offset as usize..));
    let (data, buffer) = (data.unwrap_or_default(), buffer.cast::<u8>());
    let read_length = data.len().min(length);
    unsafe {
        buffer.copy_from(data.as_ptr(), read_length);
        buffer.add(read_length).write_bytes(0, length - read_length);
    }
    if read_length == length { ffi::SQLITE_OK } else { ffi::SQLITE_IOERR_SHORT_READ }
}

unsafe extern "C" fn write_file(
    file: *mut sqlite3_file,
    buffer: *const c_void,
    length: c_int,
    offset: i64,
) -> c_int {
    let OpenFile { disk, name, .. } = unsafe { get_open_file(file) };
    let bytes = unsafe { std::slice::from_raw_parts(buffer.cast(), length as usize) };
    convert_result(disk.lock().write(name, offset as usize, bytes))
}

unsafe extern "C" fn truncate_file(file: *mut sqlite3_file, length: i64) -> c_int {
    let OpenFile { disk, name, .. } = unsafe { get_open_file(file) };
    convert_result(disk.lock().truncate(name, length as usize))
}

unsafe extern "C" fn sync_file(file: *mut sqlite3_file, _: c_int) -> c_int {
    let OpenFile { disk, name, .. } = unsafe { get_open_file(file) };
    disk.lock().sync(name).map_or(ffi::SQLITE_IOERR_FSYNC, |()| ffi::SQLITE_OK)
}

unsafe extern "C" fn get_file_size(file: *mut sqlite3_file, size: *mut i64) -> c_int {
    let OpenFile { disk, name, .. } = unsafe { get_open_file(file) };
    let length = disk.lock().files.get(name).map_or(0, |file| file.data.len());
    unsafe { size.write(length as i64) };
    ffi::SQLITE_OK
}

/// Every lock is exclusive, as it is for a store in exclusive locking mode.
unsafe extern "C" fn lock_file(file: *mut sqlite3_file, _: c_int) -> c_int {
    let OpenFile { disk, name, holds_lock, .. } = unsafe { get_open_file(file) };
    if let Some(file) = disk.lock().files.get_mut(name).filter(|file| !file.is_locked) {
        (file.is_locked, *holds_lock) = (true, true);
    }
    if *holds_lock { ffi::SQLITE_OK } else { ffi::SQLITE_BUSY }
}

unsafe extern "C" fn unlock_file(file: *mut sqlite3_file, level: c_int) -> c_int {
    let OpenFile { disk, name, holds_lock, .. } = unsafe { get_open_file(file) };
    if level == ffi::SQLITE_LOCK_NONE
        && std::mem::take(holds_lock)
        && let Some(file) = disk.lock().files.get_mut(name)
    {
        file.is_locked = false;
    }
    ffi::SQLITE_OK
}

unsafe extern "C" fn check_reserved_lock(_: *mut sqlite3_file, result: *mut c_int) -> c_int {
    unsafe { result.write(0) };
    ffi::SQLITE_OK
}

extern "C" fn control_file(_: *mut sqlite3_file, _: c_int, _: *mut c_void) -> c_int {
    ffi::SQLITE_NOTFOUND
}

extern "C" fn get_sector_size(_: *mut sqlite3_file) -> c_int {
    4096
}

/// The same as SQLite assumes of a Unix file system.
extern "C" fn get_characteristics(_: *mut sqlite3_file) -> c_int {
    ffi::SQLITE_IOCAP_POWERSAFE_OVERWRITE
}
