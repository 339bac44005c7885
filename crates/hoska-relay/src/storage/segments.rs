//! The log as a directory of files of equal length, so that its start can be deleted. A file's name
//! is its index, and a record may span two files.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::{Mutex, MutexGuard};

use super::{Result, StorageError, durability};
use crate::files;

const LOG_DIRECTORY: &str = "log";
const SEGMENT_LENGTH: u64 = 64 << 20;
const MAX_OPEN_SEGMENTS: usize = 32;

/// A segment's index and file.
type OpenSegment = (u64, Arc<File>);

pub(super) struct SegmentedLog {
    path: PathBuf,
    first_index: AtomicU64,
    length: AtomicU64,
    /// By their indexes modulo [`MAX_OPEN_SEGMENTS`].
    open_segments: [Mutex<Option<OpenSegment>>; MAX_OPEN_SEGMENTS],
    /// Holds the lock on the store.
    directory: File,
}

/// The bytes of a read or write that are in one segment.
struct Part {
    index: u64,
    /// The offset in the segment.
    offset: u64,
    /// The range in the caller's buffer.
    range: Range<usize>,
}

fn split_range(offset: u64, length: usize) -> impl Iterator<Item = Part> {
    let end = offset + length as u64;
    (offset / SEGMENT_LENGTH..end.div_ceil(SEGMENT_LENGTH)).map(move |index| {
        let [start, end] =
            [index, index + 1].map(|index| (index * SEGMENT_LENGTH).clamp(offset, end));
        let range = (start - offset) as usize..(end - offset) as usize;
        Part { index, offset: start % SEGMENT_LENGTH, range }
    })
}

impl SegmentedLog {
    /// Opens or creates the log in `root`, and locks it against other processes.
    pub fn open(root: &Path) -> Result<Self> {
        let path = root.join(LOG_DIRECTORY);
        let to_error = || StorageError::io(format!("open the store in {}", root.display()));
        files::create_directory(&path).map_err(to_error())?;
        let directory = File::open(&path).map_err(to_error())?;
        directory.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => StorageError::Locked(root.to_owned()),
            TryLockError::Error(error) => to_error()(error),
        })?;
        for directory in [&path, root, &root.join("..")] {
            files::sync_directory(directory).map_err(to_error())?;
        }
        let indexes = list_indexes(&path).map_err(to_error())?;
        let first_index = indexes.iter().copied().min().unwrap_or(0).into();
        let (length, open_segments) = Default::default();
        let mut log = Self { path, first_index, length, open_segments, directory };
        if let Some(last_index) = indexes.into_iter().max() {
            let file = log.open_segment(last_index, false).map_err(to_error())?;
            let length = file.metadata().map_err(to_error())?.len();
            durability::rewrite_tail(&*file, length).map_err(StorageError::io("sync the log"))?;
            log.length = (last_index * SEGMENT_LENGTH + length).into();
        }
        Ok(log)
    }

    pub fn get_start(&self) -> u64 {
        self.first_index.load(Ordering::Acquire) * SEGMENT_LENGTH
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    pub fn append(&self, bytes: &[u8]) -> Result<()> {
        let length = self.get_length();
        for Part { index, offset, range } in split_range(length, bytes.len()) {
            let file = self.open_segment(index, offset == 0).map_err(durability::to_append_error);
            let result =
                file.and_then(|file| durability::append_bytes(&*file, offset, &bytes[range]));
            if let Err(error) = result {
                // Any other error stops the relay, and the next start needs no truncation.
                return Err(match (self.truncate(length, index), error) {
                    (Err(cause), StorageError::Full) => {
                        StorageError::io("undo a failed append")(cause)
                    }
                    (_, error) => error,
                });
            }
        }
        self.length.store(length + bytes.len() as u64, Ordering::Release);
        Ok(())
    }

    pub fn read(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        for Part { index, offset, range } in split_range(offset, length) {
            self.open_segment(index, false)?.read_exact_at(&mut bytes[range], offset)?;
        }
        Ok(bytes)
    }

    #[cfg(target_os = "linux")]
    pub fn prefetch(&self, offset: u64, length: usize) -> io::Result<()> {
        for Part { index, offset, range } in split_range(offset, length) {
            let file = self.open_segment(index, false)?;
            let length = (range.len() as u64).try_into().ok();
            rustix::fs::fadvise(&file, offset, length, rustix::fs::Advice::WillNeed)?;
        }
        Ok(())
    }

    /// Deletes the segments before `offset`. The last one remains, because its name gives the length.
    pub fn discard(&self, offset: u64) -> io::Result<()> {
        let end_index = offset.min(self.get_length().saturating_sub(1)) / SEGMENT_LENGTH;
        for index in self.first_index.load(Ordering::Acquire)..end_index {
            self.remove_segment(index)?;
            self.first_index.store(index + 1, Ordering::Release);
        }
        Ok(())
    }

    fn truncate(&self, length: u64, last_index: u64) -> io::Result<()> {
        (length.div_ceil(SEGMENT_LENGTH)..=last_index)
            .rev()
            .try_for_each(|index| self.remove_segment(index))?;
        match length % SEGMENT_LENGTH {
            0 => Ok(()),
            offset => self.open_segment(length / SEGMENT_LENGTH, false)?.set_len(offset),
        }
    }

    fn open_segment(&self, index: u64, is_new: bool) -> io::Result<Arc<File>> {
        let mut slot = self.lock_slot(index);
        if let Some((_, file)) = slot.as_ref().filter(|(open_index, _)| *open_index == index) {
            return Ok(file.clone());
        }
        let mut options = File::options();
        options.read(true).write(true).create(is_new).mode(0o600);
        let file = options.open(self.locate_segment(index))?;
        if is_new {
            self.directory.sync_all()?;
        }
        Ok(slot.insert((index, Arc::new(file))).1.clone())
    }

    fn remove_segment(&self, index: u64) -> io::Result<()> {
        // An open file would keep its space.
        let mut slot = self.lock_slot(index);
        *slot = None;
        match fs::remove_file(self.locate_segment(index)) {
            Err(error) if error.kind() != ErrorKind::NotFound => Err(error),
            _ => self.directory.sync_all(),
        }
    }

    fn lock_slot(&self, index: u64) -> MutexGuard<'_, Option<OpenSegment>> {
        self.open_segments[index as usize % MAX_OPEN_SEGMENTS].lock()
    }

    fn locate_segment(&self, index: u64) -> PathBuf {
        self.path.join(format!("{index:010}"))
    }
}

fn list_indexes(path: &Path) -> io::Result<Vec<u64>> {
    let mut indexes = Vec::new();
    for entry in fs::read_dir(path)? {
        indexes.extend(entry?.file_name().to_string_lossy().parse::<u32>().map(u64::from));
    }
    Ok(indexes)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn appends_span_segments_and_discarded_segments_are_deleted() {
        let root = tempfile::tempdir().unwrap();
        let first_segment = SegmentedLog::open(root.path()).unwrap().locate_segment(0);
        let offset = SEGMENT_LENGTH - 3;
        File::create(&first_segment).unwrap().set_len(offset).unwrap();
        let log = SegmentedLog::open(root.path()).unwrap();
        log.append(b"abcdefgh").unwrap();
        log.truncate(offset, 1).unwrap();
        drop(log);

        let log = SegmentedLog::open(root.path()).unwrap();
        log.append(b"ABCDEF").unwrap();
        log.discard(SEGMENT_LENGTH - 1).unwrap();
        assert_eq!(log.read(offset, 6).unwrap(), b"ABCDEF");
        log.discard(log.get_length()).unwrap();
        assert!(!first_segment.exists() && log.read(offset, 6).is_err());
        drop(log);

        let log = SegmentedLog::open(root.path()).unwrap();
        assert_eq!((log.get_start(), log.get_length()), (SEGMENT_LENGTH, SEGMENT_LENGTH + 3));
        assert_eq!(log.read(SEGMENT_LENGTH, 3).unwrap(), b"DEF");
    }
}
