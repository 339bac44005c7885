//! Recognizes a store that was restored or copied. Its original may have run since, or still run.

use std::os::unix::fs::MetadataExt;
use std::time::UNIX_EPOCH;

use crate::Error;
use crate::engine::Engine;
use crate::engine::store::reserve::Priority;
use crate::engine::store::sqlite;
use crate::model::Sequence;

/// More feed entries than an original can have added.
const MIN_SEQUENCE_GAP: Sequence = 1 << 32;
/// More than a device adds in a second. With [`MAX_UNIX_SECONDS`], sequences stay exact in JavaScript.
const SEQUENCES_PER_SECOND: Sequence = 1 << 20;
const MAX_UNIX_SECONDS: u64 = 1 << 32;

/// The inode of a file, and its time of birth in nanoseconds if no copy can have the same.
type FileIdentity = (i64, Option<i64>);

impl Engine {
    /// Treats the store as restored if it was last opened in another file. Call it first.
    pub(in crate::engine) fn detect_copy(&mut self) -> Result<(), Error> {
        let (inode, created_ns, min_sequence): (Option<i64>, Option<i64>, _) =
            self.connection.query_row("SELECT * FROM store_file", [], |row| row.try_into())?;
        self.gate.set_min_sequence(min_sequence);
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
    /// sequences, so that a reader which continues from one of those misses nothing. The time
    /// separates two stores that are restored from one backup.
    pub(super) fn record_restore(&mut self) -> Result<(), Error> {
        let min_sequence = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            transaction.record_restoration()?;
            transaction.fail_restored_grants()?;
            transaction.record_restored_drafts()?;
            let seconds = transaction.memory.environment.get_unix_seconds().min(MAX_UNIX_SECONDS);
            let query = "UPDATE store_file SET min_sequence = max(max(min_sequence, ?) + ?, ?)
                         RETURNING min_sequence";
            let last_sequence = transaction.gate.get_counts().last_sequence;
            let parameters = (last_sequence, MIN_SEQUENCE_GAP, seconds * SEQUENCES_PER_SECOND);
            Ok(transaction.gate.query_all(query, parameters, |row| row.get(0))?.pop())
        })?;
        self.gate.set_min_sequence(min_sequence.unwrap_or(0));
        Ok(())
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
