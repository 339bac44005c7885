//! The envelopes of the live messages that the store has applied but not committed yet.
//!
//! The file is a chain of records, which restarts at its beginning after each commit. A record is its
//! payload's length, the end of the feed after it, the payload, and a checksum that is keyed with the
//! previous one. The first is keyed with the device, so the chain ends at a torn record, at one from
//! before the restart, and at once in the log of a deleted store.
//!
//! An append overwrites part of one block, so its sync changes no metadata of the file system.

mod legacy;

use bytes::Bytes;
use hoska_group::DeviceId;
use hoska_wire::{Envelope, codec};

use crate::vfs_file::VfsFile;
use crate::{DataDirectory, decode};
use hoska_base::model::Sequence;
use hoska_base::{Error, ErrorCategory};

/// The redo log in the data directory.
pub const FILE_NAME: &str = "device.db-redo";
/// The redo log of format versions up to 8, and its WAL.
pub const LEGACY_FILE_NAMES: [&str; 2] = ["redo.db", "redo.db-wal"];
const CHAIN_CONTEXT: &str = "hoska v1 redo log";
const HEADER_LENGTH: usize = size_of::<u32>() + size_of::<Sequence>();
/// A record that would cross a multiple of this starts there instead.
const BLOCK_LENGTH: usize = 4096;
/// The file grows by this many zeros at a time.
const GROWTH_LENGTH: usize = 64 << 10;
/// These bound the dirty pages in memory and the time of a replay.
const MAX_EVENT_COUNT: usize = 256;
const MAX_RECORD_LENGTH: usize = 16 << 10;
const MAX_FILE_LENGTH: usize = 512 << 10;

/// The end of the feed after a record, and its encoded envelopes.
type StoredRecord = (Sequence, Vec<u8>);

/// The envelopes of one operation.
pub struct Record(Vec<Bytes>);

impl Record {
    /// Returns the total length of the envelopes, in bytes.
    pub fn get_size(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

/// Where the chain continues.
#[derive(Clone, Copy)]
struct Cursor {
    offset: usize,
    key: [u8; 32],
}

impl Cursor {
    /// Reads the next record of the chain in `bytes`.
    fn read_record(&mut self, bytes: &[u8]) -> Option<StoredRecord> {
        [self.offset, self.offset.next_multiple_of(BLOCK_LENGTH)].into_iter().find_map(|offset| {
            let bytes = bytes.get(offset..)?;
            let (length, rest) = bytes.split_first_chunk()?;
            let (sequence, rest) = rest.split_first_chunk()?;
            let (payload, rest) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
            let checksum = blake3::keyed_hash(&self.key, &bytes[..HEADER_LENGTH + payload.len()]);
            let key = *rest.first_chunk().filter(|stored| *stored == checksum.as_bytes())?;
            *self = Self { offset: offset + HEADER_LENGTH + payload.len() + key.len(), key };
            Some((Sequence::from_le_bytes(*sequence), payload.to_vec()))
        })
    }
}

/// The open redo log of a store.
pub struct RedoLog {
    directory: DataDirectory,
    /// `None` if the disk had no space to create the file. Nothing can be appended then.
    file: Option<VfsFile>,
    file_length: usize,
    start: Cursor,
    end: Cursor,
    event_count: usize,
    /// Those of an earlier format that the store has not committed.
    legacy_records: Vec<StoredRecord>,
}

impl RedoLog {
    /// Opens or creates the log of a store whose durable feed ends at `sequence`.
    pub fn open(
        directory: &DataDirectory,
        device: DeviceId,
        sequence: Sequence,
    ) -> Result<Self, Error> {
        let start = Cursor { offset: 0, key: blake3::derive_key(CHAIN_CONTEXT, &device.0) };
        let mut log = Self {
            directory: directory.clone(),
            file: None,
            file_length: 0,
            start,
            end: start,
            event_count: 0,
            legacy_records: legacy::load_records(directory, device, sequence)?,
        };
        let mut file = match directory.create_file(FILE_NAME) {
            Err(error) if error.category() == ErrorCategory::StorageFull => return Ok(log),
            result => result.and_then(|()| directory.open_vfs_file(FILE_NAME))?,
        };
        log.file_length = file.read_length()?.min(MAX_FILE_LENGTH as u64) as usize;
        let (bytes, mut cursor) = (file.read_prefix(log.file_length)?, start);
        let last_record = std::iter::from_fn(|| cursor.read_record(&bytes)).last();
        if last_record.is_some_and(|(last_sequence, _)| last_sequence > sequence) {
            // A killed process may not have synced its last record, which a replay will show.
            file.sync()?;
            log.end = cursor;
        }
        log.file = Some(file);
        Ok(log)
    }

    /// Returns whether the store has committed every record.
    pub fn is_empty(&self) -> bool {
        self.end.offset == 0 && self.legacy_records.is_empty()
    }

    /// Returns the record of `envelopes`, unless the log lacks the capacity for it.
    pub fn build_record(&self, envelopes: &[Envelope]) -> Option<Record> {
        let payloads = envelopes.iter().map(Envelope::bytes);
        (self.event_count + envelopes.len() <= MAX_EVENT_COUNT
            && payloads.clone().map(Bytes::len).sum::<usize>() <= MAX_RECORD_LENGTH)
            .then(|| Record(payloads.cloned().collect()))
    }

    /// Returns whether `record`, after which the feed ends at `sequence`, has become durable.
    pub fn append(&mut self, Record(payloads): &Record, sequence: Sequence) -> Result<bool, Error> {
        let payload = codec::encode(payloads);
        let length = (payload.len() as u32).to_le_bytes();
        let mut bytes = [&length[..], &sequence.to_le_bytes(), &payload].concat();
        let key = *blake3::keyed_hash(&self.end.key, &bytes).as_bytes();
        bytes.extend(key);
        let next_block = self.end.offset.next_multiple_of(BLOCK_LENGTH);
        let offset =
            if self.end.offset + bytes.len() > next_block { next_block } else { self.end.offset };
        let end = Cursor { offset: offset + bytes.len(), key };
        let Some(file) = self.file.as_mut().filter(|_| end.offset <= MAX_FILE_LENGTH) else {
            return Ok(false);
        };
        if end.offset > self.file_length {
            bytes.resize(end.offset.next_multiple_of(GROWTH_LENGTH) - offset, 0);
        }
        file.write_at(&bytes, offset)?;
        file.sync()?;
        (self.file_length, self.end) = (self.file_length.max(offset + bytes.len()), end);
        self.event_count += payloads.len();
        Ok(true)
    }

    /// Lists the records that follow `sequence`, in order.
    pub fn list_records(&mut self, sequence: Sequence) -> Result<Vec<Vec<Envelope>>, Error> {
        let (mut records, mut cursor) = (self.legacy_records.clone(), self.start);
        if let Some(file) = &mut self.file {
            let bytes = file.read_prefix(self.end.offset)?;
            records.extend(std::iter::from_fn(|| cursor.read_record(&bytes)));
        }
        if cursor.offset != self.end.offset {
            let reason = format!("{FILE_NAME} is damaged at offset {}", cursor.offset);
            return Err(Error::Corrupt(reason));
        }
        records.retain(|(last_sequence, _)| *last_sequence > sequence);
        let parse = |payload| Envelope::parse(payload).map_err(Error::from_corruption);
        let parse_all = |(_, bytes): &StoredRecord| {
            decode::<Vec<Bytes>>(bytes)?.into_iter().map(parse).collect()
        };
        records.iter().map(parse_all).collect()
    }

    /// Removes the records from the files. The store must have committed them durably.
    pub fn erase(&mut self) -> Result<(), Error> {
        legacy::remove_files(&self.directory)?;
        let Some(file) = &mut self.file else { return Ok(()) };
        self.file_length = 0;
        file.truncate().and_then(|()| file.sync())
    }

    /// Closes the file, after which nothing can be appended.
    pub fn close(&mut self) {
        self.file = None;
    }

    /// Refuses records until [`Self::reset`].
    pub fn suspend(&mut self) {
        self.event_count = MAX_EVENT_COUNT;
    }

    /// Lets the records be overwritten. The store must have committed them durably.
    pub fn reset(&mut self) {
        (self.end, self.event_count, self.legacy_records) = (self.start, 0, Vec::new());
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use super::*;

    const DEVICE: DeviceId = DeviceId([1; size_of::<DeviceId>()]);

    fn open_log(root: &tempfile::TempDir, sequence: Sequence) -> RedoLog {
        let directory =
            DataDirectory::new(&(Arc::new(hoska_native::NativePlatform) as _), root.path());
        directory.create_file(crate::database::FILE_NAME).unwrap();
        RedoLog::open(&directory, DEVICE, sequence).unwrap()
    }

    fn append_bytes(log: &mut RedoLog, length: usize, sequence: Sequence) -> bool {
        log.append(&Record(vec![vec![7; length].into()]), sequence).unwrap()
    }

    fn read_sequences(root: &tempfile::TempDir) -> Vec<Sequence> {
        let bytes = std::fs::read(root.path().join(FILE_NAME)).unwrap();
        let mut cursor = open_log(root, 0).start;
        std::iter::from_fn(|| cursor.read_record(&bytes)).map(|(sequence, _)| sequence).collect()
    }

    #[test]
    fn short_record_lies_in_one_block_and_a_full_log_refuses_more() {
        let root = tempfile::tempdir().unwrap();
        let mut log = open_log(&root, 0);
        for sequence in 1..=20 {
            assert!(append_bytes(&mut log, 1000, sequence));
            assert!(log.end.offset % BLOCK_LENGTH > 1000);
        }
        let last = (21..).find(|&it| !append_bytes(&mut log, MAX_RECORD_LENGTH, it)).unwrap();
        assert_eq!(read_sequences(&root), Vec::from_iter(1..last));
        assert!(log.file_length <= MAX_FILE_LENGTH);
    }

    #[test]
    fn chain_ends_before_a_torn_record_and_before_those_that_precede_a_reset() {
        let root = tempfile::tempdir().unwrap();
        let mut log = open_log(&root, 0);
        (1..=5).for_each(|sequence| assert!(append_bytes(&mut log, 100, sequence)));
        log.reset();
        (6..=8).for_each(|sequence| assert!(append_bytes(&mut log, 100, sequence)));
        assert_eq!(read_sequences(&root), [6, 7, 8]);
        assert!(open_log(&root, 8).is_empty());

        let offset = log.end.offset - 50;
        log.file.as_mut().unwrap().write_at(&[0], offset).unwrap();
        assert!(matches!(log.list_records(0), Err(Error::Corrupt(_))));
        assert!(append_bytes(&mut open_log(&root, 5), 200, 9));
        assert_eq!(read_sequences(&root), [6, 7, 9]);
    }
}
