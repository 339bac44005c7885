//! The system calls of Windows. `journal/windows.md` lists how they differ from those of Unix.

#![allow(unsafe_code)]

mod private_files;

use std::ffi::CStr;
use std::fs::{File, OpenOptions, TryLockError};
use std::io::{self, ErrorKind, Seek, SeekFrom};
use std::os::windows::ffi::OsStrExt;
use std::os::windows::fs::{FileExt, OpenOptionsExt};
use std::os::windows::io::AsRawHandle;
use std::path::{self, Path, PathBuf};
use std::ptr;
use std::sync::OnceLock;

use hoska_base::platform::{Metadata, OpenMode};
use windows_sys::Win32::Foundation::{ERROR_LOCK_VIOLATION, ERROR_SHARING_VIOLATION};
use windows_sys::Win32::Storage::FileSystem as win32;
use windows_sys::Win32::System::IO::OVERLAPPED;

pub use self::private_files::{create_private_directories, create_private_file};

pub const INNER_VFS_NAME: &CStr = c"win32-longpath";

/// Stands in for its directory, which cannot be locked.
const DIRECTORY_LOCK_NAME: &str = "directory.lock";
/// The bytes of a database that SQLite locks and never writes. A lock also excludes readers.
const SQLITE_LOCK_RANGE: std::ops::Range<u64> = 1 << 30..(1 << 30) + 512;
/// Windows counts steps of 100 ns from 1601.
const STEPS_PER_SECOND: i64 = 10_000_000;
const UNIX_EPOCH_SECONDS: i64 = 11_644_473_600;

pub struct NativeFile {
    pub file: File,
    path: PathBuf,
    directory_lock: OnceLock<File>,
}

impl NativeFile {
    pub fn open(path: &Path, mode: OpenMode) -> io::Result<Self> {
        let open_for_writing = || OpenOptions::new().write(true).open(path);
        let file = match mode {
            OpenMode::Read if path.is_dir() => open_directory(path),
            OpenMode::Read => File::open(path),
            OpenMode::Write => open_for_writing(),
            OpenMode::Create => match create_private_file(path) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => open_for_writing(),
                result => result,
            },
            OpenMode::CreateNew => create_private_file(path),
        };
        Ok(Self { file: file?, path: path::absolute(path)?, directory_lock: OnceLock::new() })
    }
}

impl hoska_base::platform::File for NativeFile {
    fn read_metadata(&self) -> io::Result<Metadata> {
        read_file_metadata(&self.file)
    }

    fn write_at(&self, mut bytes: &[u8], mut offset: u64) -> io::Result<()> {
        while !bytes.is_empty() {
            match self.file.seek_write(bytes, offset)? {
                0 => return Err(ErrorKind::WriteZero.into()),
                length => (bytes, offset) = (&bytes[length..], offset + length as u64),
            }
        }
        Ok(())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    /// No quota has to be probed, because the free size includes it.
    fn allocate(&self, _offset: u64, _length: u64) -> io::Result<()> {
        Err(ErrorKind::Unsupported.into())
    }

    fn is_unwritten(&self) -> bool {
        false
    }

    fn get_free_size(&self) -> io::Result<u64> {
        // The name of a network share must end with a separator.
        let directory = encode_path(&self.path.parent().unwrap_or(&self.path).join(""))?;
        let (mut size, unused) = (0, ptr::null_mut());
        // SAFETY: `directory` ends with a zero, and the other two outputs are optional.
        check_status(unsafe {
            win32::GetDiskFreeSpaceExW(directory.as_ptr(), &mut size, unused, unused)
        })?;
        Ok(size)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn try_lock(&self) -> io::Result<()> {
        if !self.path.is_dir() {
            return Ok(try_lock_file(&self.file, false)?);
        }
        let mut options = OpenOptions::new();
        options.write(true).create(true).share_mode(0);
        options.custom_flags(win32::FILE_FLAG_DELETE_ON_CLOSE);
        match options.open(self.path.join(DIRECTORY_LOCK_NAME)) {
            Ok(lock) => _ = self.directory_lock.set(lock),
            Err(error) if !has_code(&error, ERROR_SHARING_VIOLATION) => return Err(error),
            Err(_) => return Err(ErrorKind::WouldBlock.into()),
        }
        Ok(())
    }
}

impl io::Read for NativeFile {
    /// A backup reads the file of an open database.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let error = match self.file.read(buffer) {
            Err(error) if has_code(&error, ERROR_LOCK_VIOLATION) => error,
            result => return result,
        };
        let position = self.file.stream_position()?;
        let max_length = buffer.len() as u64;
        let get_length = |end: u64| (end - position).min(max_length) as usize;
        if position < SQLITE_LOCK_RANGE.start {
            self.file.read(&mut buffer[..get_length(SQLITE_LOCK_RANGE.start)])
        } else if position < SQLITE_LOCK_RANGE.end {
            let length = get_length(SQLITE_LOCK_RANGE.end);
            buffer[..length].fill(0);
            self.file.seek(SeekFrom::Current(length as i64)).map(|_| length)
        } else {
            Err(error)
        }
    }
}

pub fn read_metadata(path: &Path) -> io::Result<Metadata> {
    read_file_metadata(&open_with_access(path, 0)?)
}

fn read_file_metadata(file: &File) -> io::Result<Metadata> {
    let mut identity = win32::BY_HANDLE_FILE_INFORMATION::default();
    // SAFETY: the handle is open, and each class is that of the type that receives it.
    let (times, sizes): (win32::FILE_BASIC_INFO, win32::FILE_STANDARD_INFO) = unsafe {
        check_status(win32::GetFileInformationByHandle(file.as_raw_handle(), &mut identity))?;
        let times = read_information(file, win32::FileBasicInfo)?;
        (times, read_information(file, win32::FileStandardInfo)?)
    };
    let convert_time = |time: i64| time / STEPS_PER_SECOND - UNIX_EPOCH_SECONDS;
    Ok(Metadata {
        length: sizes.EndOfFile as u64,
        allocated_size: sizes.AllocationSize as u64,
        inode: u64::from(identity.nFileIndexHigh) << 32 | u64::from(identity.nFileIndexLow),
        // Copying tools preserve it, and a file that replaces another inherits it.
        created_ns: None,
        modified_seconds: convert_time(times.LastWriteTime),
        changed_seconds: convert_time(times.ChangeTime),
    })
}

/// `T` must be the structure of `class`.
unsafe fn read_information<T: Default>(
    file: &File,
    class: win32::FILE_INFO_BY_HANDLE_CLASS,
) -> io::Result<T> {
    let (mut value, length) = (T::default(), size_of::<T>() as u32);
    // SAFETY: the handle is open, and `value` has `length` bytes.
    check_status(unsafe {
        let output = (&raw mut value).cast();
        win32::GetFileInformationByHandleEx(file.as_raw_handle(), class, output, length)
    })?;
    Ok(value)
}

/// Opens a directory in order to sync it. That needs a right to write, and users have this one even
/// in the root of a drive.
pub fn open_directory(path: &Path) -> io::Result<File> {
    open_with_access(path, win32::FILE_ADD_SUBDIRECTORY)
}

fn open_with_access(path: &Path, access: u32) -> io::Result<File> {
    (OpenOptions::new().access_mode(access | win32::FILE_READ_ATTRIBUTES))
        .custom_flags(win32::FILE_FLAG_BACKUP_SEMANTICS)
        .open(path)
}

pub fn convert_sqlite_path(path: &CStr) -> Option<&Path> {
    path.to_str().ok().map(Path::new)
}

/// Takes an advisory lock until `file` is closed. It is on a byte beyond any content, because the
/// whole-file lock of the standard library would keep other processes from reading.
pub fn try_lock_file(file: &File, is_shared: bool) -> Result<(), TryLockError> {
    let mut position = OVERLAPPED::default();
    position.Anonymous.Anonymous.OffsetHigh = 1 << 30;
    let mode = if is_shared { 0 } else { win32::LOCKFILE_EXCLUSIVE_LOCK };
    let flags = mode | win32::LOCKFILE_FAIL_IMMEDIATELY;
    // SAFETY: the handle is open and synchronous, so `position` is not used after the call.
    let status = unsafe { win32::LockFileEx(file.as_raw_handle(), flags, 0, 1, 0, &mut position) };
    check_status(status).map_err(|error| match has_code(&error, ERROR_LOCK_VIOLATION) {
        true => TryLockError::WouldBlock,
        false => TryLockError::Error(error),
    })
}

/// Returns the name of this machine.
pub fn get_host_name() -> String {
    std::env::var("COMPUTERNAME").unwrap_or_else(|_| "Windows".to_owned())
}

fn encode_path(path: &Path) -> io::Result<Vec<u16>> {
    let units = Vec::from_iter(path.as_os_str().encode_wide().chain([0]));
    match units[..units.len() - 1].contains(&0) {
        true => Err(ErrorKind::InvalidFilename.into()),
        false => Ok(units),
    }
}

fn check_status(status: i32) -> io::Result<()> {
    if status == 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}

fn has_code(error: &io::Error, code: u32) -> bool {
    error.raw_os_error() == Some(code as i32)
}
