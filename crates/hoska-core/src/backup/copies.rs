//! Recognizes a store that was restored or copied. Its original may have run since, or still run.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::RngExt;
use rusqlite::Connection;

use crate::Engine;
use crate::commit::Migration;
use hoska_base::model::{DeviceId, Sequence};
use hoska_base::{Error, ErrorCategory};
use hoska_store::reserve::{Priority, Reserve};
use hoska_store::{DataDirectory, database};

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
    directory: DataDirectory,
    name: String,
    prefix: String,
    count: i64,
}

impl Marker {
    /// Opens the marker with the highest count, or creates one.
    fn open(directory: &DataDirectory, device: DeviceId) -> Result<Self, Error> {
        let prefix = format!("{MARKER_PREFIX}{device}-");
        let mut markers = list_markers(directory, &prefix)?;
        let (count, name) = markers.pop_last().unwrap_or_else(|| (0, format!("{prefix}0")));
        let remove = |name: &String| directory.remove_file(name);
        if let Err(error) = directory.create_file(&name).and(markers.values().try_for_each(remove))
        {
            tracing::warn!(%error, "cannot create the marker of the data directory");
        }
        Ok(Self { directory: directory.clone(), name, prefix, count })
    }

    /// Takes the store's count, which must be durable, so that a crash never leaves the marker ahead.
    pub fn update(&mut self, connection: &Connection) -> Result<(), Error> {
        let mut query = connection.prepare_cached("SELECT open_count FROM store_file")?;
        let count = query.query_row([], |row| row.get(0))?;
        if count > self.count {
            self.count = count;
            let name = format!("{}{count}", self.prefix);
            self.directory.rename_file(&self.name, &name)?;
            self.name = name;
        }
        Ok(())
    }
}

impl Engine {
    /// Treats the store as restored if it was last opened in another file, or if a later state of it
    /// was opened in this directory. Call it first. `may_be_overwritten` is the result of
    /// [`has_earlier_modification_times`] from before the store was opened.
    pub(crate) fn detect_copy(&mut self, may_be_overwritten: bool) -> Result<(), Error> {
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
        let marker = Marker::open(&self.directory, self.memory.secrets.id())?;
        let marker_birth =
            self.directory.read_metadata(&marker.name).ok().and_then(|it| it.created_ns);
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
            let rows =
                transaction.operations.list_sends_up_to_first_draft(MAX_COMPARED_SEND_COUNT)?;
            let mut is_copy = false;
            for (id, topic, event_id) in rows {
                let sent_at_seconds = match event_id {
                    None => Some(transaction.operations.get_draft(id)?.1.sent_at_seconds),
                    Some(event_id) => {
                        let message = transaction.find_message(topic, event_id);
                        transaction
                            .skip_damaged(message)?
                            .flatten()
                            .map(|it| it.body.sent_at_seconds)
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

    /// Returns `None` on a platform without a file system.
    fn read_file_identity(&self) -> Result<Option<FileIdentity>, Error> {
        if !self.directory.has_file_system() {
            return Ok(None);
        }
        let metadata = self.directory.read_metadata(database::FILE_NAME);
        let metadata = metadata
            .map_err(|source| self.directory.convert_file_error(database::FILE_NAME, source))?;
        Ok(Some((metadata.inode.cast_signed(), metadata.created_ns)))
    }
}

/// Returns whether the inode of each database file in `directory` has changed since any was modified.
/// Overwriting them with a tool that preserves times has that effect, and so have `chmod` and `chown`.
/// Only those leave the reserve allocated and unwritten.
pub(crate) fn has_earlier_modification_times(directory: &DataDirectory) -> bool {
    let names = [database::FILE_NAME, database::WAL_FILE_NAME];
    let files = Vec::from_iter(names.iter().flat_map(|name| directory.read_metadata(name)));
    let changed_seconds = files.iter().map(|file| file.changed_seconds).min();
    changed_seconds > files.iter().map(|file| file.modified_seconds).max()
        && !Reserve::is_preallocated(directory).unwrap_or(false)
}

fn convert_to_seconds(unix_ns: i64) -> u64 {
    Duration::from_nanos(unix_ns.unsigned_abs()).as_secs()
}

/// Returns the markers in `directory` whose names start with `prefix`, by their count.
fn list_markers(directory: &DataDirectory, prefix: &str) -> Result<BTreeMap<i64, String>, Error> {
    let parse_name = |name: String| Some((name.strip_prefix(prefix)?.parse().ok()?, name));
    Ok(directory.list_files()?.into_iter().filter_map(parse_name).collect())
}
