//! The system calls of Linux, Android and macOS.

use std::ffi::{CStr, OsStr};
use std::fs::{self, DirBuilder, File, OpenOptions, TryLockError};
use std::io;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::Path;
use std::time::UNIX_EPOCH;

use hoska_base::platform::{Metadata, OpenMode};
use rustix::fs::{FallocateFlags, fallocate, fstatvfs};
use rustix::io::Errno;

pub const INNER_VFS_NAME: &CStr = c"unix";

pub struct NativeFile {
    pub file: File,
}

impl NativeFile {
    pub fn open(path: &Path, mode: OpenMode) -> io::Result<Self> {
        let mut options = OpenOptions::new();
        match mode {
            OpenMode::Read => options.read(true),
            OpenMode::Write => options.write(true),
            OpenMode::Create => options.write(true).create(true).truncate(false),
            OpenMode::CreateNew => options.write(true).create_new(true),
        };
        Ok(Self { file: options.mode(0o600).open(path)? })
    }
}

impl hoska_base::platform::File for NativeFile {
    fn read_metadata(&self) -> io::Result<Metadata> {
        self.file.metadata().map(convert_metadata)
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn allocate(&self, offset: u64, length: u64) -> io::Result<()> {
        match fallocate(&self.file, FallocateFlags::empty(), offset, length) {
            Err(errno) if [Errno::OPNOTSUPP, Errno::NOTSUP].contains(&errno) => {
                Err(io::ErrorKind::Unsupported.into())
            }
            result => Ok(result?),
        }
    }

    fn is_unwritten(&self) -> bool {
        rustix::fs::seek(&self.file, rustix::fs::SeekFrom::Data(0)) == Err(Errno::NXIO)
    }

    fn get_free_size(&self) -> io::Result<u64> {
        let statistics = fstatvfs(&self.file)?;
        Ok(statistics.f_bavail.saturating_mul(statistics.f_frsize))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_all()
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(self.file.try_lock()?)
    }
}

impl io::Read for NativeFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer)
    }
}

pub fn read_metadata(path: &Path) -> io::Result<Metadata> {
    path.metadata().map(convert_metadata)
}

fn convert_metadata(metadata: fs::Metadata) -> Metadata {
    // Other systems copy the time of birth with a file.
    let birth = metadata.created().ok().filter(|_| cfg!(target_os = "linux"));
    let age = birth.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    Metadata {
        length: metadata.len(),
        allocated_size: metadata.blocks() * 512,
        inode: metadata.ino(),
        created_ns: age.filter(|age| !age.is_zero()).map(|age| age.as_nanos() as i64),
        modified_seconds: metadata.mtime(),
        changed_seconds: metadata.ctime(),
    }
}

/// Creates a file that must not exist, for reading and writing. Only its owner can open it.
pub fn create_private_file(path: &Path) -> io::Result<File> {
    OpenOptions::new().read(true).write(true).create_new(true).mode(0o600).open(path)
}

pub fn create_private_directories(path: &Path) -> io::Result<()> {
    DirBuilder::new().recursive(true).mode(0o700).create(path)
}

/// Opens a directory in order to sync it.
pub fn open_directory(path: &Path) -> io::Result<File> {
    File::open(path)
}

pub fn convert_sqlite_path(path: &CStr) -> Option<&Path> {
    Some(Path::new(OsStr::from_bytes(path.to_bytes())))
}

/// Takes an advisory lock until `file` is closed.
pub fn try_lock_file(file: &File, is_shared: bool) -> Result<(), TryLockError> {
    if is_shared { file.try_lock_shared() } else { file.try_lock() }
}

/// Returns the name of this machine.
pub fn get_host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}
