//! Recognizes a store that was restored or copied. Its original may have run since, or still run.

use std::time::Duration;

use hoska_base::model::Sequence;
use hoska_base::{Error, ErrorCategory};
use hoska_store::reserve::{Priority, Reserve};
use hoska_store::{DataDirectory, database};
use rand::RngExt;

use crate::authoring::restored_drafts;
use crate::copies::StoreFile;
use crate::engine::Engine;
use crate::engine::commit::Migration;
use crate::engine::marker::Marker;
use crate::history::stored;
use crate::identity::resets;
use crate::logs::labels;
use crate::tasks::{queued_changes, queued_removals};

/// More feed entries than an original can have added.
const MIN_SEQUENCE_GAP: Sequence = 1 << 32;
/// Bounds the random rest of a gap, which separates the stores that are restored from one backup.
/// Sequences stay exact in JavaScript for over 500 restores.
const MAX_RANDOM_GAP: Sequence = 1 << 44;
const MAX_COMPARED_SEND_COUNT: usize = 1000;
/// A link date that follows the file's birth by more may be from a linking device's fast clock.
const MAX_LINK_DELAY_SECONDS: u64 = 60;

/// The inode of a file, and its time of birth in nanoseconds if no copy can have the same.
type FileIdentity = (i64, Option<i64>);

impl Engine {
    /// Treats the store as restored if it was last opened in another file, or if a later state of it
    /// was opened in this directory. Call it first. `may_be_overwritten` is the result of
    /// [`has_earlier_modification_times`] from before the store was opened.
    pub(crate) fn detect_copy(&mut self, may_be_overwritten: bool) -> Result<(), Error> {
        let StoreFile { inode, created_ns, marker_created_ns, open_count, is_migrated } =
            StoreFile::load(&self.connection)?;
        self.gate.set_min_sequence(self.read_min_sequence()?);
        let Some(identity) = self.read_file_identity()? else { return Ok(()) };
        // FAT and many FUSE drivers number their inodes anew at each mount.
        let is_same_file = match created_ns.zip(identity.1) {
            Some((stored, actual)) => stored == actual,
            None => inode == Some(identity.0),
        };
        let marker = Marker::open(&self.directory, self.memory.profile.get_device_id())?;
        let marker_birth =
            self.directory.read_metadata(&marker.name).ok().and_then(|it| it.created_ns);
        // A new marker has the count 0. A staged store has left its first one behind.
        let marker_created_ns = marker_created_ns.filter(|_| marker.count > 0);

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
            let (inode, created_ns) = (Some(identity.0), identity.1);
            StoreFile {
                inode,
                created_ns,
                marker_created_ns: marker_birth,
                open_count,
                is_migrated: false,
            }
            .store(&transaction.gate)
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
            let label = labels::get_label(transaction, transaction.profile.get_device_id())?;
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
                        let message = stored::find_message(transaction, topic, event_id);
                        stored::skip_damaged(transaction, message)?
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
            let label = labels::get_label(transaction, transaction.profile.get_device_id())?;
            // A queued change has no time that could show it to be later than the copy.
            if may_be_overwritten || label.linked_at_seconds.is_some_and(|it| it < created_seconds)
            {
                queued_changes::fail_restored_grants(transaction)?;
            }
            if may_be_overwritten {
                restored_drafts::record_restored_drafts(transaction)
            } else {
                Ok(())
            }
        })
    }

    /// Stops what the original may have done or cancelled, and moves new feed entries above its
    /// sequences, so that a reader which continues from one of those misses nothing.
    pub(super) fn record_restore(&mut self) -> Result<(), Error> {
        let gap_start = self.get_feed_sequence().max(self.read_min_sequence()?);
        let gap_end = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            resets::record_restoration(transaction)?;
            queued_changes::fail_restored_grants(transaction)?;
            queued_removals::record_restored_removals(transaction)?;
            restored_drafts::record_restored_drafts(transaction)?;
            crate::tasks::enrollment::Links::new(*transaction.gate).revoke_all_links()?;
            let random_gap = transaction.environment.rng.random_range(0..MAX_RANDOM_GAP);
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
