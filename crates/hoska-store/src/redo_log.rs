//! The envelopes of the live messages that the store has applied but not committed yet.
//!
//! It is a second SQLite database, so SQLite detects torn writes. Its rows are overwritten in
//! place, and an append usually writes one small page.

use bytes::Bytes;
use const_format::formatcp;
use hoska_group::DeviceId;
use hoska_wire::{Envelope, codec};
use rusqlite::Connection;

use crate::{DataDirectory, database, decode};
use hoska_base::model::Sequence;
use hoska_base::{Error, ErrorCategory};

/// The redo log in the data directory.
pub const FILE_NAME: &str = "redo.db";
/// SQLite's write-ahead log for the redo log.
pub const WAL_FILE_NAME: &str = "redo.db-wal";
const PAGE_SIZE: usize = 1024;
/// A row that has a page to itself is replaced without rebalancing its neighbors.
const MIN_RECORD_LENGTH: usize = PAGE_SIZE / 2;
/// These bound the dirty pages in memory and the time of a replay.
const MAX_EVENT_COUNT: usize = 256;
const MAX_RECORD_LENGTH: usize = 16 << 10;

const SCHEMA: &str = "
    PRAGMA wal_autocheckpoint = 128;
    PRAGMA cache_size = 32;
    CREATE TABLE IF NOT EXISTS records (
        slot      INTEGER PRIMARY KEY,
        device    BLOB NOT NULL,     -- tells the records of a deleted store from the current ones
        sequence  INTEGER NOT NULL,  -- the end of the feed after the record
        envelopes BLOB NOT NULL,
        padding   BLOB NOT NULL
    ) STRICT;";

/// The envelopes of one operation.
pub struct Record(Vec<Bytes>);

impl Record {
    /// Returns the total length of the envelopes, in bytes.
    pub fn get_size(&self) -> usize {
        self.0.iter().map(Bytes::len).sum()
    }
}

/// The open redo log of a store.
pub struct RedoLog {
    /// `None` if the disk had no space to create the file. Nothing can be appended then.
    connection: Option<Connection>,
    device: DeviceId,
    next_slot: usize,
    event_count: usize,
}

impl RedoLog {
    /// Opens or creates the log of a store whose committed feed ends at `sequence`.
    pub fn open(
        directory: &DataDirectory,
        device: DeviceId,
        sequence: Sequence,
    ) -> Result<Self, Error> {
        let mut log = Self { connection: None, device, next_slot: 0, event_count: 0 };
        let connection = match connect(directory) {
            Ok(connection) => connection,
            Err(error) if error.category() == ErrorCategory::StorageFull => return Ok(log),
            Err(error) => return Err(error),
        };
        database::ignore_full_disk(database::checkpoint(&connection))?;
        let query =
            "SELECT ifnull(max(slot) + 1, 0) FROM records WHERE device = ? AND sequence > ?";
        log.next_slot = connection.query_row(query, (device.0, sequence), |row| row.get(0))?;
        log.connection = Some(connection);
        Ok(log)
    }

    /// Returns whether the store has committed every record.
    pub fn is_empty(&self) -> bool {
        self.next_slot == 0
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
        let Some(connection) = &self.connection else { return Ok(false) };
        let envelopes = codec::encode(payloads);
        let padding_length = MIN_RECORD_LENGTH.saturating_sub(envelopes.len());
        let row = (self.next_slot, self.device.0, sequence, envelopes, padding_length);
        connection
            .prepare_cached("REPLACE INTO records VALUES (?, ?, ?, ?, zeroblob(?))")?
            .execute(row)?;
        self.next_slot += 1;
        self.event_count += payloads.len();
        Ok(true)
    }

    /// Lists the records that follow `sequence`, in order.
    pub fn list_records(&self, sequence: Sequence) -> Result<Vec<Vec<Envelope>>, Error> {
        let Some(connection) = &self.connection else { return Ok(Vec::new()) };
        let query = "SELECT envelopes FROM records WHERE device = ? AND sequence > ? ORDER BY slot";
        let parse = |payload| Envelope::parse(payload).map_err(Error::from_corruption);
        connection
            .prepare(query)?
            .query_and_then((self.device.0, sequence), |row| {
                decode::<Vec<Bytes>>(&row.get::<_, Vec<u8>>(0)?)?.into_iter().map(parse).collect()
            })?
            .collect()
    }

    /// Removes the records from the files. The store must have committed them durably.
    pub fn erase(&mut self) -> Result<(), Error> {
        let Some(connection) = &self.connection else { return Ok(()) };
        connection.execute_batch("DELETE FROM records; VACUUM")?;
        database::truncate_wal(connection)
    }

    /// Refuses records until [`Self::reset`].
    pub fn suspend(&mut self) {
        self.event_count = MAX_EVENT_COUNT;
    }

    /// Lets the records be overwritten. The store must have committed them durably.
    pub fn reset(&mut self) {
        (self.next_slot, self.event_count) = (0, 0);
    }
}

/// Needs free space only if the log does not exist yet.
fn connect(directory: &DataDirectory) -> Result<Connection, Error> {
    directory.create_file(FILE_NAME)?;
    let connection =
        database::open_file(directory, FILE_NAME, formatcp!("PRAGMA page_size = {PAGE_SIZE}"))?;
    connection.execute_batch(SCHEMA)?;
    Ok(connection)
}
