//! Disk space that only essential transactions may use. See `journal/full-devices.md`.
//!
//! An allocated file holds the space, because other programs fill disks too. When free space is
//! low, the file gives up what a commit needs, and takes back what is left after it.

use std::io;

use rusqlite::Connection;

use crate::{DataDirectory, database, sqlite};
use hoska_base::Error;
use hoska_base::error::is_storage_full;
use hoska_base::model::{MAX_ATTACHMENT_SIZE, MAX_COMPOSITION_SIZE};
use hoska_base::platform::{File, OpenMode};

const FILE_NAME: &str = "reserve";
/// About 3,000 urgent messages with their acknowledgments, above [`DELETION_SIZE`].
pub const RESERVE_SIZE: u64 = 4 << 20;
/// The part of the reserve that remains for the WAL of transactions that add no page.
const DELETION_SIZE: u64 = 1 << 20;
/// The part of the reserve that the ancestors of urgent replies may use.
const DEPENDENCY_SIZE: u64 = (RESERVE_SIZE - DELETION_SIZE) / 2;
/// The file never grows into the last free bytes, which the application needs to start.
const SLACK_SIZE: u64 = 64 << 10;
/// Live commits leave less than this in the WAL, so they never resize the file.
const GRANULARITY: u64 = 1 << 20;
/// The most that one transaction seals: a batch of 4 MiB, and then the largest file.
const MAX_SEALED_SIZE: u64 = (4 << 20) + MAX_ATTACHMENT_SIZE as u64;
/// A bound on the envelope, the rows and the index entries that sealing adds to a draft.
const GROWTH_PER_DRAFT: u64 = 1 << 10;
/// Sealing a whole composition frees its pages, and writes its events to the WAL and the file.
const MIN_ERASURE_SIZE: u64 = RESERVE_SIZE + 3 * MAX_COMPOSITION_SIZE as u64;

/// More free space than this changes no decision.
const MAX_PROBED_SIZE: u64 = 2 * MIN_ERASURE_SIZE;

/// How much of the reserve a transaction may use to add pages to the store.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Priority {
    /// None: files, and messages that are not urgent.
    Ordinary,
    /// Up to [`DEPENDENCY_SIZE`]: ordinary events that held events wait for. A thread has any length.
    Dependency,
    /// All but [`DELETION_SIZE`]: control and urgent events, read state and bookkeeping.
    Essential,
    /// All of it.
    Deletion,
}

/// The space of a store, in bytes, including the open transaction.
#[derive(Clone, Copy, Debug, Default)]
pub struct Space {
    /// The size of the database.
    pub store_size: u64,
    /// What the database file must grow by at the next checkpoint.
    checkpoint_size: u64,
    /// What sealing the drafts needs. They are sealed in order, so one that did not fit
    /// would block the urgent messages and membership changes behind it.
    sealing_size: u64,
    free_size: u64,
    reserved_size: u64,
}

/// The reserve file of a store, and the limits of its size.
pub struct Reserve {
    directory: DataDirectory,
    /// `None` if the platform has no file system, or if the disk has no room for another file.
    file: Option<Box<dyn File>>,
    /// The limit for transactions that may not use the reserve.
    pub size_limit: Option<u64>,
    /// The limit including the reserve.
    pub hard_size_limit: Option<u64>,
    /// As of the last measured transaction.
    pub space: Space,
    /// The live messages that have arrived since then.
    unmeasured_size: u64,
    /// The available space when the last batch of ordinary arrivals was refused, if it was.
    pub size_at_refusal: Option<u64>,
    /// Whether commits overwrite the pages that they free.
    is_erasing: Option<bool>,
    /// Whether the file system has refused space that it reports as free, as under a quota.
    has_quota: bool,
}

impl Space {
    /// Returns whether a commit, or the checkpoint after it, may need the reserve.
    pub fn is_low(&self) -> bool {
        self.free_size < self.get_protected_size() + 2 * self.checkpoint_size
    }

    /// Returns whether the largest batch of drafts may not fit into the WAL and the database file.
    pub fn is_short(&self) -> bool {
        !self.has_free_size(3 * MAX_SEALED_SIZE)
    }

    /// Returns whether the next checkpoint may need the reserve.
    pub fn needs_checkpoint_space(&self) -> bool {
        self.checkpoint_size > 0 && self.is_low()
    }

    /// Returns whether `size` bytes can be written without touching the reserve.
    pub fn has_free_size(&self, size: u64) -> bool {
        self.free_size > size + self.checkpoint_size
    }

    /// Returns the space that remains after the next checkpoint, including the reserve.
    pub fn get_available_size(&self) -> u64 {
        self.free_size.saturating_add(self.reserved_size).saturating_sub(self.checkpoint_size)
    }

    fn get_target_size(&self) -> u64 {
        self.get_protected_size() + self.checkpoint_size / GRANULARITY * GRANULARITY
    }

    /// Returns the space that ordinary transactions must leave.
    fn get_protected_size(&self) -> u64 {
        RESERVE_SIZE + self.sealing_size
    }
}

impl Reserve {
    /// Frees the space that opening a closed store needs for its first checkpoint.
    pub fn prepare_open(directory: &DataDirectory) -> Result<(), Error> {
        let wal = directory.read_metadata(database::WAL_FILE_NAME);
        Self::release_before_open(directory, wal.map_or(0, |wal| wal.length) + SLACK_SIZE)
    }

    /// Frees the space for migrating a store, until [`Self::open`].
    pub fn prepare_migration(directory: &DataDirectory) -> Result<(), Error> {
        Self::release_before_open(directory, RESERVE_SIZE)
    }

    fn release_before_open(directory: &DataDirectory, size: u64) -> Result<(), Error> {
        if !directory.has_file_system() {
            return Ok(());
        }
        let file = directory.open_file(FILE_NAME, OpenMode::Write);
        match file.and_then(|file| release_space(&*file, size)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.map_err(|source| directory.convert_file_error(FILE_NAME, source)),
        }
    }

    /// Returns whether the reserve of a closed store is allocated and unwritten. A copy of it has
    /// either holes or written zeros.
    pub fn is_preallocated(directory: &DataDirectory) -> io::Result<bool> {
        let file = directory.open_file(FILE_NAME, OpenMode::Read)?;
        let metadata = file.read_metadata()?;
        Ok((1..=metadata.allocated_size).contains(&metadata.length) && file.is_unwritten())
    }

    /// Opens and fills the reserve of the store that `connection` has locked.
    pub fn open(directory: &DataDirectory, connection: &Connection) -> Result<Self, Error> {
        let open_file = || directory.open_file(FILE_NAME, OpenMode::Create);
        let file = match directory.has_file_system().then(open_file).transpose() {
            Err(error) if is_storage_full(&error) => None,
            result => result.map_err(|source| directory.convert_file_error(FILE_NAME, source))?,
        };
        let mut reserve = Self {
            directory: directory.clone(),
            file,
            size_limit: None,
            hard_size_limit: None,
            space: Space::default(),
            unmeasured_size: 0,
            size_at_refusal: None,
            is_erasing: None,
            has_quota: false,
        };
        reserve.detect_quota();
        reserve.refill(connection)?;
        Ok(reserve)
    }

    /// Returns whether less can be allocated than is reported as free. Measurements then allocate too.
    pub fn detect_quota(&mut self) -> bool {
        let detect = |file: &dyn File| -> io::Result<bool> {
            let expected_size = file.get_free_size()?.min(2 * RESERVE_SIZE);
            Ok(probe_free_size(file, expected_size)? + GRANULARITY < expected_size)
        };
        let has_quota = self.file.as_deref().is_some_and(|file| detect(file).unwrap_or(false));
        self.has_quota |= has_quota;
        has_quota
    }

    /// Measures the store, including the open transaction of `connection`.
    pub fn measure_space(&self, connection: &Connection) -> Result<Space, Error> {
        let store_size = database::get_size(connection)?;
        let Some(file) = self.file.as_deref() else {
            return Ok(Space { store_size, free_size: u64::MAX, ..Space::default() });
        };
        let sealing_size = measure_sealing_size(connection)?;
        let measure = || {
            let file_size = self.directory.read_metadata(database::FILE_NAME)?.length;
            Ok(Space {
                store_size,
                sealing_size,
                checkpoint_size: store_size.saturating_sub(file_size),
                free_size: match self.has_quota {
                    true => probe_free_size(file, MAX_PROBED_SIZE)?,
                    false => file.get_free_size()?,
                },
                reserved_size: file.read_metadata()?.allocated_size,
            })
        };
        measure().map_err(|source| self.directory.convert_file_error(database::FILE_NAME, source))
    }

    /// Fails if the open transaction has grown the store into space that `priority` may not use.
    pub fn admit_transaction(
        &mut self,
        connection: &Connection,
        priority: Priority,
    ) -> Result<(), Error> {
        let space = self.measure_space(connection)?;
        let growth = space.store_size.saturating_sub(self.space.store_size);
        if growth > 0 && !self.permits_growth(space, growth, priority) {
            return Err(Error::StorageFull);
        }
        (self.space, self.unmeasured_size) = (space, 0);
        Ok(())
    }

    /// Returns whether `size` bytes of live messages may skip [`Self::admit_transaction`], whose
    /// system calls would add about a tenth to the CPU time of each delivery.
    pub fn defer_measurement(&mut self, size: usize) -> bool {
        self.unmeasured_size += size as u64;
        self.unmeasured_size < SLACK_SIZE && self.size_limit.is_none() && !self.space.is_low()
    }

    /// Returns whether the store is refusing ordinary events, or is about to.
    pub fn is_full(&self, connection: &Connection) -> Result<bool, Error> {
        let space = self.measure_space(connection)?;
        // Nothing repeats a refused import, so space that another program has freed must count too.
        let is_refusing = self.size_at_refusal.is_some_and(|size| {
            self.size_limit.is_some()
                || space.get_available_size() < size.saturating_add(GRANULARITY)
        });
        Ok(is_refusing
            || (!self.permits_growth(space, SLACK_SIZE, Priority::Ordinary)
                && database::get_unused_size(connection)? < SLACK_SIZE))
    }

    /// Returns whether the store [is full](Self::is_full), and may not fit `length` bytes of ordinary events.
    pub fn lacks_space(&self, connection: &Connection, length: u64) -> Result<bool, Error> {
        // Rows and index entries can double a short event.
        let growth = 2 * length + SLACK_SIZE;
        let mut space = self.measure_space(connection)?;
        space.store_size += growth;
        space.checkpoint_size += growth;
        Ok(!self.permits_growth(space, growth, Priority::Ordinary) && self.is_full(connection)?)
    }

    /// Frees the space for committing the open transaction and for a checkpoint, until
    /// [`Self::refill`]. It frees no more, because another program may take it meanwhile.
    pub fn release(&self, connection: &Connection) -> Result<(), Error> {
        let Some(file) = self.file.as_deref() else { return Ok(()) };
        let mut size = self.measure_space(connection)?.checkpoint_size;
        if !connection.is_autocommit() {
            size += sqlite::measure_dirty_size(connection);
        }
        release_space(file, size)
            .map_err(|source| self.directory.convert_file_error(database::FILE_NAME, source))
    }

    /// Makes commits overwrite the pages that they free, which may have the plaintext of a draft,
    /// unless that could take the space that cancelling or sealing a file needs.
    pub fn select_page_erasure(&mut self, connection: &Connection) -> Result<(), Error> {
        let is_erasing = self.space.has_free_size(MIN_ERASURE_SIZE);
        if self.is_erasing != Some(is_erasing) {
            database::set_page_erasure(connection, is_erasing)?;
            self.is_erasing = Some(is_erasing);
        }
        Ok(())
    }

    /// Returns whether the WAL takes more space than live commits leave in it.
    pub fn has_large_wal(&self) -> bool {
        self.directory
            .read_metadata(database::WAL_FILE_NAME)
            .is_ok_and(|wal| wal.length > GRANULARITY)
    }

    /// Returns whether the file had its target size at the last measurement.
    pub fn is_complete(&self) -> bool {
        self.file.is_none()
            || self.space.reserved_size.abs_diff(self.space.get_target_size()) < SLACK_SIZE
    }

    /// Brings the file as close to its target size as the free space allows.
    pub fn refill(&mut self, connection: &Connection) -> Result<(), Error> {
        let previous_size = self.space.reserved_size;
        self.space = self.measure_space(connection)?;
        let Some(file) = self.file.as_deref().filter(|_| !self.is_complete()) else {
            return Ok(());
        };
        if let Err(error) = resize_file(file, self.space.get_target_size(), previous_size) {
            tracing::debug!(%error, "cannot allocate the reserve");
        }
        self.space = self.measure_space(connection)?;
        Ok(())
    }

    /// New pages are in the WAL and the database file at once, so `growth` counts a second time.
    fn permits_growth(&self, space: Space, growth: u64, priority: Priority) -> bool {
        let remaining_size = space.get_available_size().saturating_sub(growth);
        match priority {
            Priority::Ordinary => {
                remaining_size >= space.get_protected_size()
                    && self.size_limit.is_none_or(|limit| space.store_size <= limit)
            }
            Priority::Dependency => {
                remaining_size >= space.get_protected_size() - DEPENDENCY_SIZE
                    && self.hard_size_limit.is_none_or(|limit| {
                        space.store_size + RESERVE_SIZE - DEPENDENCY_SIZE <= limit
                    })
            }
            Priority::Essential => remaining_size >= DELETION_SIZE,
            Priority::Deletion => true,
        }
    }
}

impl Drop for Reserve {
    /// Takes the slack back, or each start on a disk that keeps filling would cost that much.
    fn drop(&mut self) {
        let size = self.space.get_protected_size();
        if let Some(file) = self.file.as_deref().filter(|_| !self.is_complete())
            && let Err(error) = resize_file(file, size, size)
        {
            tracing::debug!(%error, "cannot allocate the reserve");
        }
    }
}

/// A file's events are about 5% larger than the file, and are in the WAL and the database file at
/// once. The next transaction reuses the pages of the sealed drafts, but what each draft grows by stays.
fn measure_sealing_size(connection: &Connection) -> Result<u64, Error> {
    // The 64 largest drafts cover a batch.
    let query = "SELECT ifnull(sum(size), 0) FROM (
                 SELECT length(draft) AS size FROM operations INDEXED BY large_drafts
                 WHERE state = 0 AND length(draft) > 65536 ORDER BY length(draft) DESC LIMIT 64)";
    let size: u64 = connection.prepare_cached(query)?.query_row([], |row| row.get(0))?;
    let query = "SELECT draft_count, byte_count FROM draft_totals";
    let (draft_count, byte_count): (u64, u64) =
        connection.prepare_cached(query)?.query_row([], |row| row.try_into())?;
    let growth = draft_count * GROWTH_PER_DRAFT + byte_count / 16;
    // Whole steps keep each send from resizing the file. The reserve itself covers the remainder.
    Ok(size.min(MAX_SEALED_SIZE) * 9 / 4 + growth / GRANULARITY * GRANULARITY)
}

/// Returns the free size up to `max_size`, by extending `file` and truncating it again.
fn probe_free_size(file: &dyn File, max_size: u64) -> io::Result<u64> {
    let (length, reported_size) =
        (file.read_metadata()?.length, file.get_free_size()?.min(max_size));
    let (mut size, mut step) = (0, reported_size);
    while size < reported_size && step >= SLACK_SIZE / 8 {
        match file.allocate(length + size, step) {
            Ok(()) => size += step,
            Err(error) if is_storage_full(&error) => {}
            Err(_) => size = reported_size,
        }
        step /= 2;
    }
    file.set_length(length).map(|()| size)
}

/// Shrinks `file` until `size` bytes and [`SLACK_SIZE`] are free, or until it is empty.
fn release_space(file: &dyn File, size: u64) -> io::Result<()> {
    let missing_size =
        (size + SLACK_SIZE).saturating_sub(probe_free_size(file, size + SLACK_SIZE)?);
    if missing_size == 0 {
        return Ok(());
    }
    file.set_length(file.read_metadata()?.length.saturating_sub(missing_size))?;
    // A journaling file system reuses the blocks only once the truncation is committed.
    file.sync()
}

/// Leaves [`SLACK_SIZE`] free, unless the file had that space before it was released.
fn resize_file(file: &dyn File, target_size: u64, previous_size: u64) -> io::Result<()> {
    let allocate = |size| allocate_file(file, size);
    let max_size = probe_free_size(file, target_size)? + file.read_metadata()?.allocated_size;
    // ext4 allocates what it can, which for the superuser is more than the free size. tmpfs
    // allocates all or nothing.
    let result =
        allocate(target_size + SLACK_SIZE).or_else(|_| allocate(max_size.min(target_size)));
    let size = file.read_metadata()?.length;
    file.set_length(size.saturating_sub(SLACK_SIZE).max(previous_size).min(size).min(target_size))?;
    result
}

/// Extends `file` to `size` allocated bytes, by writing them on a file system without `fallocate`.
fn allocate_file(file: &dyn File, size: u64) -> io::Result<()> {
    match file.allocate(0, size) {
        Err(error) if error.kind() == io::ErrorKind::Unsupported => {}
        result => return result,
    }
    let zeros = vec![0; SLACK_SIZE as usize];
    (file.read_metadata()?.length..size).step_by(zeros.len()).try_for_each(|offset| {
        file.write_at(&zeros[..SLACK_SIZE.min(size - offset) as usize], offset)
    })
}
