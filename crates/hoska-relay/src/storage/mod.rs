//! The I/O beneath a relay's store: an append-only log, which is authoritative, and an ordered index,
//! which the store can rebuild from the log.

mod disk;
mod durability;
mod memory;
mod segments;

use std::fmt::Display;
use std::io;
use std::ops::ControlFlow;
use std::path::PathBuf;

use bytes::Bytes;
use hoska_wire::frame::StoreId;

pub use disk::DiskStorage;
pub use memory::MemoryStorage;

/// The result of an operation on the storage.
pub type Result<T> = std::result::Result<T, StorageError>;

/// A failure of the storage. All but [`StorageError::Full`] stop the relay.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// There is no space for an append. The log is unchanged.
    #[error("storage is full")]
    Full,
    /// An operation on the log failed. After a failed fsync the kernel may have discarded the
    /// written pages, so a retry could succeed without saving them.
    #[error("cannot {operation}: {source}")]
    Io {
        /// What was attempted.
        operation: String,
        /// The cause.
        source: io::Error,
    },
    /// The index cannot be used. It is rebuilt from the log when the relay starts again.
    #[error("event index failed and will be rebuilt at the next start: {0}")]
    Index(String),
    /// Another process has the store open.
    #[error("store {0} is in use by another process")]
    Locked(PathBuf),
    /// The store was written in another format.
    #[error("store has format version {found:?}; expected {expected}")]
    UnsupportedVersion {
        /// The store's version.
        found: String,
        /// The version that this program reads.
        expected: u32,
    },
}

impl StorageError {
    fn io(operation: impl Into<String>) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { operation: operation.into(), source }
    }
}

/// The callback of [`Storage::scan_index`], which receives a key and its value.
pub type Visitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> ControlFlow<()>;

/// A log and an index. One thread writes while others read.
pub trait Storage: Send + Sync {
    /// Returns the ID that receipts name. A store without one takes `new_id`.
    fn load_store_id(&self, new_id: StoreId) -> StoreId;

    /// Returns the offset of the first byte of the log that has not been discarded.
    fn get_log_start(&self) -> u64;

    /// Returns the length of the log, including what has been discarded.
    fn get_log_length(&self) -> u64;

    /// Appends `bytes` to the log, and returns once they are durable.
    fn append_log(&self, bytes: &[u8]) -> Result<()>;

    /// Reads `length` bytes at `offset`, or returns `None` if the medium cannot provide them.
    fn read_log(&self, offset: u64, length: usize) -> Option<Bytes>;

    /// Announces a read, so that several can proceed in parallel.
    fn prefetch_log(&self, _offset: u64, _length: usize) {}

    /// Frees the space of some or all of the log before `offset`.
    fn discard_log(&self, offset: u64) -> Result<()>;

    /// Writes `rows` atomically, and removes those without a value. A crash may lose any number of
    /// the latest writes.
    fn write_index(&self, rows: Vec<(Vec<u8>, Option<Bytes>)>) -> Result<()>;

    /// Returns false while there is too little space to write the index. Rows then stay in memory.
    fn has_index_space(&self) -> Result<bool>;

    /// Makes the writes to the index survive the end of the process, if there is space for them.
    fn flush_index(&self) -> Result<()> {
        Ok(())
    }

    /// Makes the writes to the index durable.
    fn sync_index(&self) -> Result<()>;

    /// Returns the value of `key`.
    fn get_index(&self, key: &[u8]) -> Result<Option<Bytes>>;

    /// Visits the rows with keys in `first..=last`, in ascending order.
    fn scan_index(&self, first: &[u8], last: &[u8], visit: Visitor) -> Result<()>;

    /// Removes every row.
    fn clear_index(&self) -> Result<()>;

    /// Makes the next start rebuild the index, and returns the error with which to stop.
    fn invalidate_index(&self, cause: &dyn Display) -> StorageError;

    /// Returns the space that is left for the log and the index, beyond what compaction needs.
    fn get_free_bytes(&self) -> Result<u64>;
}
