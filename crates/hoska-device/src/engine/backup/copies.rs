//! Recognizes a store that was restored or copied. Its original may have run since, or still run.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use rand::RngExt;

use crate::engine::Engine;
use crate::engine::store::reserve::Priority;
use crate::engine::store::{database, sqlite};
use crate::model::Sequence;
use crate::{Error, ErrorCategory};

/// More feed entries than an original can have added.
const MIN_SEQUENCE_GAP: Sequence = 1 << 32;
/// Bounds the random rest of a gap, which separates the stores that are restored from one backup.
/// Sequences stay exact in JavaScript for over 500 restores.
const MAX_RANDOM_GAP: Sequence = 1 << 44;
/// An empty file with this prefix has the device's ID and the store's `open_count` in its name. Copying
/// earlier files over the directory leaves that name in place.
const MARKER_PREFIX: &str = "open-count-";

/// The inode of a file, and its time of birth in nanoseconds if no copy can have the same.
type FileIdentity = (i64, Option<i64>);

impl Engine {
    /// Treats the store as restored if it was last opened in another file, or if a later state of it
    /// was opened in this directory. Call it first.
    pub(in crate::engine) fn detect_copy(&mut self, directory: &Path) -> Result<(), Error> {
        let (inode, created_ns, open_count): (Option<i64>, Option<i64>, i64) =
            self.connection.query_row("SELECT * FROM store_file", [], |row| row.try_into())?;
        self.gate.set_min_sequence(self.read_min_sequence()?);
        let Some(identity) = self.read_file_identity()? else { return Ok(()) };
        // FAT and many FUSE drivers number their inodes anew at each mount.
        let is_same_file = match created_ns.zip(identity.1) {
            Some((stored, actual)) => stored == actual,
            None => inode == Some(identity.0),
        };
        let prefix = format!("{MARKER_PREFIX}{}-", self.memory.secrets.id());
        let markers =
            list_markers(directory, &prefix).map_err(|source| Error::from_io(directory, source))?;
        let marked_count = markers.last_key_value().map_or(0, |(&count, _)| count);
        if (inode.is_some() && !is_same_file) || marked_count > open_count {
            self.record_restore()?;
        }
        let open_count = open_count.max(marked_count).saturating_add(1);
        let result = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            let update = "UPDATE store_file SET inode = ?, created_ns = ?, open_count = ?";
            Ok(transaction.gate.execute(update, (identity.0, identity.1, open_count)).map(drop)?)
        });
        match result {
            // A full device must open.
            Err(error) if is_same_file && error.category() == ErrorCategory::StorageFull => {
                return Ok(());
            }
            result => result?,
        }
        // The marker follows the commit, so that a crash never leaves it ahead of the store.
        if let Err(error) = replace_markers(directory, markers, &format!("{prefix}{open_count}")) {
            tracing::warn!(%error, "cannot update the marker of the data directory");
        }
        Ok(())
    }

    /// Stops what the original may have done or cancelled, and moves new feed entries above its
    /// sequences, so that a reader which continues from one of those misses nothing.
    pub(super) fn record_restore(&mut self) -> Result<(), Error> {
        let gap_start = self.get_feed_sequence().max(self.read_min_sequence()?);
        let gap_end = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            transaction.record_restoration()?;
            transaction.fail_restored_grants()?;
            transaction.record_restored_removals()?;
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

/// Returns the markers in `directory` whose names start with `prefix`, by their count.
fn list_markers(directory: &Path, prefix: &str) -> io::Result<BTreeMap<i64, PathBuf>> {
    let mut markers = BTreeMap::new();
    for entry in Path::new(".").join(directory).read_dir()? {
        let entry = entry?;
        let count = entry
            .file_name()
            .to_str()
            .and_then(|name| name.strip_prefix(prefix)?.parse::<i64>().ok());
        markers.extend(count.map(|count| (count, entry.path())));
    }
    Ok(markers)
}

fn replace_markers(
    directory: &Path,
    markers: BTreeMap<i64, PathBuf>,
    file_name: &str,
) -> Result<(), Error> {
    database::create_file(&directory.join(file_name))?;
    markers
        .values()
        .try_for_each(|path| fs::remove_file(path).map_err(|source| Error::from_io(path, source)))
}
