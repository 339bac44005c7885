//! What a device needs from the system that it runs on, besides connections.
//!
//! `hoska-core`, `hoska-store` and `hoska-sync` reach clocks, threads and files only through
//! [`Platform`]. `hoska-native` and the simulator implement it.

use std::ffi::{CStr, c_int};
use std::io::{self, Read, Seek, Write};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use crate::thread_pool::LazyPool;

/// A file control that the VFS may support on a database. Its argument points to a `bool`. While that is
/// true, the VFS may delay a write until the file's next read, truncation or sync, which reports its error.
pub const WRITE_BATCHING_OPCODE: c_int = 0x486f_736b;

/// Runs until it returns false.
pub type PeriodicTask = Box<dyn FnMut() -> bool + Send>;

/// The system that a device runs on.
pub trait Platform: Send + Sync {
    /// Returns the time since an arbitrary origin. The clock may stop while the machine sleeps.
    fn read_monotonic_clock(&self) -> Duration;

    /// Returns a time that advances while the machine sleeps. The user can set it.
    fn read_wall_clock(&self) -> SystemTime;

    /// Runs `task` every `interval` while the process runs, even while the device commits.
    fn start_periodic_task(&self, interval: Duration, task: PeriodicTask) -> io::Result<()>;

    /// Returns the threads that may help with hashing and verification.
    fn get_thread_pool(&self) -> LazyPool;

    /// Returns the name of a registered SQLite VFS, which holds the databases. Once a sync of an open
    /// WAL has failed, every later one must: SQLite ignores a failure in an automatic checkpoint.
    fn get_vfs_name(&self) -> &CStr;

    /// Returns the file system that has the files of that VFS. Without one, a store has no reserve of
    /// disk space, detects no copies, and has no backups.
    fn get_file_system(&self) -> Option<&dyn FileSystem>;
}

/// Files and directories. Only their owner can access those that it creates.
pub trait FileSystem {
    /// Opens a file. With [`OpenMode::Read`], `path` may be a directory, to sync or lock it.
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>>;

    /// Follows symbolic links, and does not open the file.
    fn read_metadata(&self, path: &Path) -> io::Result<Metadata>;

    /// Renames a file atomically, and replaces `destination`.
    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()>;

    /// Removes a file.
    fn remove_file(&self, path: &Path) -> io::Result<()>;

    /// Creates a directory and its missing ancestors, and makes their entries durable.
    fn create_directory(&self, path: &Path) -> io::Result<()>;

    /// Returns the paths of the entries of a directory.
    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>>;

    /// Removes a directory with its contents.
    fn remove_directory(&self, path: &Path) -> io::Result<()>;
}

/// How [`FileSystem::open_file`] opens a file. No mode truncates it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpenMode {
    /// For reading. It must exist.
    Read,
    /// For writing. It must exist.
    Write,
    /// For writing. It is created unless it exists.
    Create,
    /// For writing. It must not exist.
    CreateNew,
}

/// An open file.
pub trait File: Read + Write + Seek + Send + Sync {
    /// Returns its current metadata.
    fn read_metadata(&self) -> io::Result<Metadata>;

    /// Writes all of `bytes` at `offset`.
    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()>;

    /// Truncates or extends it.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Allocates disk space without writing it, or fails with [`io::ErrorKind::Unsupported`].
    fn allocate(&self, offset: u64, length: u64) -> io::Result<()>;

    /// Returns whether the file system reports that none of its bytes was ever written.
    fn is_unwritten(&self) -> bool;

    /// Returns the free bytes that its file system reports.
    fn get_free_size(&self) -> io::Result<u64>;

    /// Makes its contents and metadata durable.
    fn sync(&self) -> io::Result<()>;

    /// Locks it until it is closed, or fails with [`io::ErrorKind::WouldBlock`].
    fn try_lock(&self) -> io::Result<()>;
}

/// The attributes of a file.
#[derive(Clone, Copy, Debug)]
pub struct Metadata {
    /// In bytes.
    pub length: u64,
    /// The bytes of disk space that it takes.
    pub allocated_size: u64,
    /// Its number in the file system.
    pub inode: u64,
    /// Its time of birth in Unix nanoseconds, if no copy can have the same.
    pub created_ns: Option<i64>,
    /// When its contents last changed, in Unix seconds. A copy may preserve that.
    pub modified_seconds: i64,
    /// When its inode last changed, in Unix seconds.
    pub changed_seconds: i64,
}
