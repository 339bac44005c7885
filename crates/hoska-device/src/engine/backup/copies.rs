//! Recognizes a store that was restored or copied. Its original may have run since, or still run.

use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use rand::RngExt;

use crate::Error;
use crate::engine::Engine;
use crate::engine::store::reserve::Priority;
use crate::engine::store::sqlite;
use crate::model::Sequence;

/// More feed entries than an original can have added.
const MIN_SEQUENCE_GAP: Sequence = 1 << 32;
/// Bounds the random rest of a gap, which separates the stores that are restored from one backup.
/// Sequences stay exact in JavaScript for over 500 restores.
const MAX_RANDOM_GAP: Sequence = 1 << 44;

/// The inode of a file, and its time of birth in nanoseconds if no copy can have the same.
type FileIdentity = (i64, Option<i64>);

impl Engine {
    /// Treats the store as restored if it was last opened in another file. Call it first.
    pub(in crate::engine) fn detect_copy(&mut self) -> Result<(), Error> {
        let (inode, created_ns): (Option<i64>, Option<i64>) =
            self.connection.query_row("SELECT * FROM store_file", [], |row| row.try_into())?;
        self.gate.set_min_sequence(self.read_min_sequence()?);
        let Some(identity) = self.read_file_identity()? else { return Ok(()) };
        // FAT and many FUSE drivers number their inodes anew at each mount.
        let is_same_file = match created_ns.zip(identity.1) {
            Some((stored, actual)) => stored == actual,
            None => inode == Some(identity.0),
        };
        if is_same_file {
            return Ok(());
        }
        if inode.is_some() {
            self.record_restore()?;
        }
        self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            let update = "UPDATE store_file SET inode = ?, created_ns = ?";
            Ok(transaction.gate.execute(update, identity).map(drop)?)
        })
    }

    /// Stops what the original may have done or cancelled, and moves new feed entries above its
    /// sequences, so that a reader which continues from one of those misses nothing.
    pub(super) fn record_restore(&mut self) -> Result<(), Error> {
        let gap_start = self.get_feed_sequence().max(self.read_min_sequence()?);
        let gap_end = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            transaction.record_restoration()?;
            transaction.fail_restored_grants()?;
            transaction.record_restored_drafts()?;
            let random_gap = transaction.memory.environment.rng.random_range(0..MAX_RANDOM_GAP);
            let gap = (gap_start + MIN_SEQUENCE_GAP, gap_start + MIN_SEQUENCE_GAP + random_gap);
            transaction.gate.execute("INSERT INTO foreign_sequences VALUES (?, ?)", gap)?;
            Ok(gap.1)
        })?;
        self.gate.set_min_sequence(gap_end);
        Ok(())
    }

    /// Fails if `after` is a sequence of neither this store nor an original that it continues.
    /// Reading from there would skip entries.
    pub fn check_sequence(&self, after: Sequence) -> Result<(), Error> {
        let query = "SELECT 1 FROM foreign_sequences WHERE range_start <= ?1 AND ?1 < range_end";
        if (after <= self.get_feed_sequence() || after < self.read_min_sequence()?)
            && !self.connection.prepare_cached(query)?.exists([after])?
        {
            return Ok(());
        }
        let reason = format!(
            "sequence {after} is from another copy or a later state of this store; start from 0"
        );
        Err(Error::from_argument("after", reason))
    }

    /// Returns the lowest sequence of a new feed entry.
    fn read_min_sequence(&self) -> Result<Sequence, Error> {
        let query = "SELECT ifnull(max(range_end), 0) FROM foreign_sequences";
        Ok(self.connection.query_row(query, [], |row| row.get(0))?)
    }

    /// Returns `None` for the simulator's stores, which are in no file.
    fn read_file_identity(&self) -> Result<Option<FileIdentity>, Error> {
        if !sqlite::is_on_disk(&self.connection) {
            return Ok(None);
        }
        let path = self.reserve.get_database_path();
        let metadata = path.metadata().map_err(|source| Error::from_io(path, source))?;
        // Other systems copy the time of birth with a file.
        let birth = metadata.created().ok().filter(|_| cfg!(target_os = "linux"));
        let created_ns = birth.and_then(|time| time.duration_since(UNIX_EPOCH).ok());
        let created_ns = created_ns.filter(|age| !age.is_zero()).map(|age| age.as_nanos() as i64);
        Ok(Some((metadata.ino().cast_signed(), created_ns)))
    }
}
