//! Recognizes a store that was restored or copied. Its original may have run since, or still run.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};
use std::{fs, io};

use const_format::formatcp;
use hoska_wire::{EventId, Topic};
use rand::RngExt;
use rusqlite::Connection;
use rustix::fs::SeekFrom;
use rustix::io::Errno;

use crate::Engine;
use crate::commit::Migration;
use crate::outbox::operation_states::IS_QUEUED;
use hoska_base::model::{DeviceId, OperationId, Sequence};
use hoska_base::{Error, ErrorCategory};
use hoska_store::reserve::Priority;
use hoska_store::{database, sqlite};

/// More feed entries than an original can have added.
const MIN_SEQUENCE_GAP: Sequence = 1 << 32;
/// Bounds the random rest of a gap, which separates the stores that are restored from one backup.
/// Sequences stay exact in JavaScript for over 500 restores.
const MAX_RANDOM_GAP: Sequence = 1 << 44;
const MAX_COMPARED_SEND_COUNT: usize = 1000;
/// A link date that follows the file's birth by more may be from a linking device's fast clock.
const MAX_LINK_DELAY_SECONDS: u64 = 60;
const MARKER_PREFIX: &str = "open-count-";

/// The inode of a file, and its time of birth in nanoseconds if no copy can have the same.
type FileIdentity = (i64, Option<i64>);

/// An empty file with the device's ID and the store's `open_count` in its name. Each opening and each
/// cancellation raises that count. Copying earlier files over the directory leaves the later name in
/// place, or else replaces the file.
pub(crate) struct Marker {
    path: PathBuf,
    prefix: String,
    count: i64,
}

impl Marker {
    /// Opens the marker with the highest count, or creates one.
    fn open(directory: &Path, device: DeviceId) -> Result<Self, Error> {
        let prefix = format!("{MARKER_PREFIX}{device}-");
        let mut markers =
            list_markers(directory, &prefix).map_err(|source| Error::from_io(directory, source))?;
        let (count, path) =
            markers.pop_last().unwrap_or_else(|| (0, directory.join(format!("{prefix}0"))));
        let remove =
            |path: &PathBuf| fs::remove_file(path).map_err(|source| Error::from_io(path, source));
        if let Err(error) = database::create_file(&path).and(markers.values().try_for_each(remove))
        {
            tracing::warn!(%error, "cannot create the marker of the data directory");
        }
        Ok(Self { path, prefix, count })
    }

    /// Takes the store's count, which must be durable, so that a crash never leaves the marker ahead.
    pub fn update(&mut self, connection: &Connection) -> Result<(), Error> {
        let mut query = connection.prepare_cached("SELECT open_count FROM store_file")?;
        let count = query.query_row([], |row| row.get(0))?;
        if count > self.count {
            self.count = count;
            let path = self.path.with_file_name(format!("{}{count}", self.prefix));
            fs::rename(&self.path, &path).map_err(|source| Error::from_io(&path, source))?;
            self.path = path;
        }
        Ok(())
    }
}

impl Engine {
    /// Treats the store as restored if it was last opened in another file, or if a later state of it
    /// was opened in this directory. Call it first. `may_be_overwritten` is the result of
    /// [`has_earlier_modification_times`] from before the store was opened.
    pub(crate) fn detect_copy(
        &mut self,
        directory: &Path,
        may_be_overwritten: bool,
    ) -> Result<(), Error> {
        let query = "SELECT inode, created_ns, marker_created_ns, open_count FROM store_file";
        let (inode, created_ns, marker_created_ns, open_count): (
            Option<i64>,
            Option<i64>,
            Option<i64>,
            i64,
        ) = self.connection.query_row(query, [], |row| row.try_into())?;
        self.gate.set_min_sequence(self.read_min_sequence()?);
        let Some(identity) = self.read_file_identity()? else { return Ok(()) };
        // FAT and many FUSE drivers number their inodes anew at each mount.
        let is_same_file = match created_ns.zip(identity.1) {
            Some((stored, actual)) => stored == actual,
            None => inode == Some(identity.0),
        };
        let marker = Marker::open(directory, self.memory.secrets.id())?;
        let marker_birth = marker.path.metadata().ok().and_then(|it| get_birth_time(&it));
        // A new marker has the count 0. A staged store has left its first one behind.
        let marker_created_ns = marker_created_ns.filter(|_| marker.count > 0);
        let is_migrated: bool =
            self.connection
                .query_row("SELECT is_migrated FROM store_file", [], |row| row.get(0))?;
        if (inode.is_some() && !is_same_file)
            || marker.count > open_count
            || marker_created_ns.zip(marker_birth).is_some_and(|(stored, actual)| stored != actual)
            || is_migrated && self.is_migrated_copy(identity.1)?
        {
            self.record_restore()?;
        } else if is_migrated {
            self.fail_unverified_requests(identity.1, may_be_overwritten)?;
        }
        let open_count = open_count.max(marker.count).saturating_add(1);
        let result = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            let update = "UPDATE store_file SET inode = ?, created_ns = ?, marker_created_ns = ?,
                          open_count = ?, is_migrated = 0";
            let row = (identity.0, identity.1, marker_birth, open_count);
            Ok(transaction.gate.execute(update, row).map(drop)?)
        });
        match result {
            // A full device must open.
            Err(error) if is_same_file && error.category() == ErrorCategory::StorageFull => {}
            result => result?,
        }
        self.sync_state.marker = Some(marker);
        if self.migration == Migration::Committed {
            self.sync_state.update_marker(&self.connection);
        }
        Ok(())
    }

    /// A store before version 4 has recorded no file. It is a copy if its file was born after all its
    /// sends up to the oldest queued draft. The device's clock may have been wrong for some of them,
    /// or for all if the device's link date shows that the store was created in this file.
    fn is_migrated_copy(&mut self, created_ns: Option<i64>) -> Result<bool, Error> {
        let Some(created_ns) = created_ns else { return Ok(false) };
        let created_seconds = convert_to_seconds(created_ns);
        self.transact(|transaction| {
            let label = transaction.get_label(transaction.memory.secrets.id())?;
            let link_delay = label.linked_at_seconds.and_then(|it| it.checked_sub(created_seconds));
            if link_delay.is_some_and(|delay| delay <= MAX_LINK_DELAY_SECONDS) {
                return Ok(false);
            }
            let query = formatcp!(
                "SELECT id, topic, event_id FROM operations WHERE (event_id IS NOT NULL OR draft IS NOT NULL)
                 AND position <= ifnull((SELECT min(position) FROM operations WHERE {IS_QUEUED}), position)
                 ORDER BY position DESC LIMIT ?"
            );
            let rows: Vec<(_, _, Option<_>)> =
                transaction.gate.query_all(query, [MAX_COMPARED_SEND_COUNT], |row| row.try_into())?;
            let mut is_copy = false;
            for (id, topic, event_id) in rows {
                let sent_at_seconds = match event_id {
                    None => Some(transaction.get_draft(OperationId(id))?.1.sent_at_seconds),
                    Some(event_id) => {
                        let message = transaction.find_message(Topic(topic), EventId(event_id));
                        transaction.skip_damaged(message)?.flatten().map(|it| it.body.sent_at_seconds)
                    }
                };
                if sent_at_seconds >= Some(created_seconds) {
                    return Ok(false);
                }
                is_copy |= sent_at_seconds.is_some();
            }
            Ok(is_copy)
        })
    }

    /// Fails the queued requests of a store before version 4 if its files suggest a copy without
    /// proving one. The store does not count as restored.
    fn fail_unverified_requests(
        &mut self,
        created_ns: Option<i64>,
        may_be_overwritten: bool,
    ) -> Result<(), Error> {
        let Some(created_seconds) = created_ns.map(convert_to_seconds) else { return Ok(()) };
        self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            let label = transaction.get_label(transaction.memory.secrets.id())?;
            // A queued change has no time that could show it to be later than the copy.
            if may_be_overwritten || label.linked_at_seconds.is_some_and(|it| it < created_seconds)
            {
                transaction.fail_restored_grants()?;
            }
            if may_be_overwritten { transaction.record_restored_drafts() } else { Ok(()) }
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
        Ok(Some((metadata.ino().cast_signed(), get_birth_time(&metadata))))
    }
}

/// Returns whether the inode of each database file in `directory` has changed since any was modified.
/// Overwriting them with a tool that preserves times has that effect, and so have `chmod` and `chown`.
/// Only those leave the reserve allocated and unwritten.
pub(crate) fn has_earlier_modification_times(directory: &Path) -> bool {
    let paths = [database::FILE_NAME, database::WAL_FILE_NAME].map(|name| directory.join(name));
    let files = Vec::from_iter(paths.iter().flat_map(fs::metadata));
    let changed_seconds = files.iter().map(MetadataExt::ctime).min();
    changed_seconds > files.iter().map(MetadataExt::mtime).max()
        && !is_preallocated(&directory.join("reserve")).unwrap_or(false)
}

/// A copy of a preallocated file has either holes or written zeros.
fn is_preallocated(path: &Path) -> io::Result<bool> {
    let file = fs::File::open(path)?;
    let metadata = file.metadata()?;
    Ok((1..=metadata.blocks() * 512).contains(&metadata.len())
        && rustix::fs::seek(&file, SeekFrom::Data(0)) == Err(Errno::NXIO))
}

fn convert_to_seconds(unix_ns: i64) -> u64 {
    Duration::from_nanos(unix_ns.unsigned_abs()).as_secs()
}

fn get_birth_time(metadata: &fs::Metadata) -> Option<i64> {
    // Other systems copy the time of birth with a file.
    let birth = metadata.created().ok().filter(|_| cfg!(target_os = "linux"))?;
    let age = birth.duration_since(UNIX_EPOCH).ok().filter(|age| !age.is_zero())?;
    Some(age.as_nanos() as i64)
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
