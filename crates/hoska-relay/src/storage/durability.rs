//! Appends to a file of the log, and recovery from a failed fsync.
//!
//! After a failed fsync, Linux keeps the pages readable and marks them clean, so a later fsync
//! succeeds without writing them. A relay that restarts without a reboot would index and acknowledge
//! them. Each start therefore writes the end of the log again, which makes those pages dirty.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;

use super::{Result, StorageError};

/// The most bytes that one fsync covers, and so the most that a failed one leaves in doubt.
const MAX_UNSYNCED_LENGTH: usize = 4 << 20;
/// An unreadable sector keeps only its own block from being written again.
const BLOCK_LENGTH: usize = 4096;

/// The operations that tests make fail.
pub(super) trait LogFile: FileExt {
    fn sync(&self) -> io::Result<()>;
}

impl LogFile for File {
    fn sync(&self) -> io::Result<()> {
        self.sync_data()
    }
}

/// Durably writes `bytes` after the first `log_length` bytes of `file`.
pub(super) fn append_bytes(file: &impl LogFile, log_length: u64, bytes: &[u8]) -> Result<()> {
    let offsets = (log_length..).step_by(MAX_UNSYNCED_LENGTH);
    for (offset, chunk) in offsets.zip(bytes.chunks(MAX_UNSYNCED_LENGTH)) {
        file.write_all_at(chunk, offset).map_err(to_append_error)?;
        file.sync().map_err(StorageError::io("sync the log"))?;
    }
    Ok(())
}

pub(super) fn to_append_error(error: io::Error) -> StorageError {
    match error.kind() {
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded => StorageError::Full,
        _ => StorageError::io("append to the log")(error),
    }
}

/// Makes every readable byte of `file` durable, however the previous process ended.
pub(super) fn rewrite_tail(file: &impl LogFile, log_length: u64) -> io::Result<()> {
    let start = log_length.saturating_sub(MAX_UNSYNCED_LENGTH as u64);
    let mut buffer = [0; BLOCK_LENGTH];
    for offset in (start - start % BLOCK_LENGTH as u64..log_length).step_by(BLOCK_LENGTH) {
        let block = &mut buffer[..BLOCK_LENGTH.min((log_length - offset) as usize)];
        if file.read_exact_at(block, offset).is_ok() {
            file.write_all_at(block, offset)?;
        }
    }
    file.sync()
}

#[cfg(test)]
mod tests {
    use std::cell::{Cell, RefCell};
    use std::ops::Range;

    use super::*;

    /// A file behind a page cache.
    #[derive(Default)]
    struct CachedFile {
        cache: RefCell<Vec<u8>>,
        disk: RefCell<Vec<u8>>,
        dirty_ranges: RefCell<Vec<Range<usize>>>,
        is_failing: Cell<bool>,
    }

    impl FileExt for CachedFile {
        fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
            io::Read::read(&mut &self.cache.borrow()[offset as usize..], buffer)
        }

        fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<usize> {
            let range = offset as usize..offset as usize + bytes.len();
            let cache = &mut *self.cache.borrow_mut();
            cache.resize(cache.len().max(range.end), 0);
            cache[range.clone()].copy_from_slice(bytes);
            self.dirty_ranges.borrow_mut().push(range);
            Ok(bytes.len())
        }
    }

    impl LogFile for CachedFile {
        fn sync(&self) -> io::Result<()> {
            let ranges = self.dirty_ranges.take();
            if self.is_failing.get() && !ranges.is_empty() {
                return Err(io::Error::other("injected failure"));
            }
            let (cache, mut disk) = (self.cache.borrow(), self.disk.borrow_mut());
            disk.resize(cache.len(), 0);
            ranges.into_iter().for_each(|range| disk[range.clone()].copy_from_slice(&cache[range]));
            Ok(())
        }
    }

    #[test]
    fn bytes_that_a_failed_sync_left_in_the_cache_are_durable_after_recovery() {
        for length in [100, 2 * MAX_UNSYNCED_LENGTH + 1] {
            let file = CachedFile::default();
            append_bytes(&file, 0, &vec![1; length]).unwrap();
            assert!(*file.disk.borrow() == vec![1; length]);
            file.is_failing.set(true);
            append_bytes(&file, length as u64, &vec![2; length]).unwrap_err();
            let log_length = file.cache.borrow().len() as u64;
            file.sync().unwrap();
            assert!(file.disk != file.cache, "a second fsync alone writes nothing");

            rewrite_tail(&file, log_length).unwrap_err();
            file.is_failing.set(false);
            rewrite_tail(&file, log_length).unwrap();
            assert!(file.disk == file.cache);
        }
    }
}
