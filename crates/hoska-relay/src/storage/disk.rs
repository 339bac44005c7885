//! Storage in a directory: the log is a series of files and the index is a fjall database.
//! `journal/relay-storage.md` compares this with other engines.

use std::collections::BTreeMap;
use std::error::Error;
use std::fmt::Display;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::iter::successors;
use std::ops::Bound::Included;
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use fjall::config::{CompressionPolicy, PartitioningPolicy};
use fjall::{Database, Keyspace, KeyspaceCreateOptions, PersistMode, Readable};
use hoska_wire::frame::StoreId;
use parking_lot::RwLock;

use super::segments::SegmentedLog;
use super::{Result, Storage, StorageError, Visitor};
use crate::files;

/// A store of version 2 can have events that an earlier release would take for garbage, and delete.
const FORMAT_VERSION: u32 = 2;
const VERSION_FILE: &str = "format-version";
const STORE_ID_FILE: &str = "store-id";
const INDEX_DIRECTORY: &str = "index";
/// Exists from an index failure until the next start.
const REBUILD_FILE: &str = "rebuild-index";

const CACHE_BYTES: u64 = 32 << 20;
const MEMTABLE_BYTES: u64 = 16 << 20;
/// The smallest value that fjall accepts.
const JOURNAL_BYTES: u64 = 64 << 20;
const MAX_OPEN_FILES: usize = 192;
const MAX_BUFFERED_ROWS: usize = 2048;
/// The same while there is no space. Beyond it, the write is attempted anyway.
const MAX_UNWRITTEN_ROWS: usize = 1 << 18;
/// The defaults of fjall's leveled compaction: the size of a table, and the target of level 1.
const TABLE_BYTES: u64 = 64 << 20;
const LEVEL_1_BYTES: u64 = 4 * TABLE_BYTES;
/// Level 1 at its target, its excess, and the four tables of level 0.
const MAX_FIRST_MERGE_BYTES: u64 = LEVEL_1_BYTES + TABLE_BYTES + 4 * MEMTABLE_BYTES;
/// One table, and the ten to twelve that it overlaps in a level that is ten times larger.
const MAX_DEEP_MERGE_BYTES: u64 = 13 * TABLE_BYTES;

/// The [`Storage`] of a relay process.
pub struct DiskStorage {
    root: PathBuf,
    database: Database,
    index: Keyspace,
    /// The newest rows. Digest rows change with every commit, and a scan in an LSM tree would step
    /// over each of their versions; here they are overwritten in place.
    buffered_rows: RwLock<BTreeMap<Vec<u8>, Option<Bytes>>>,
    /// Whether the index has lacked space since it was opened.
    has_lacked_space: AtomicBool,
    /// The format version before this opening.
    initial_version: u32,
    /// Holds the lock on the store, so it is the last field to be dropped.
    log: SegmentedLog,
}

impl DiskStorage {
    /// Opens or creates the storage in `root`, and locks it against other processes.
    pub fn open(root: &Path) -> Result<Self> {
        // Opening the log writes to it, which must not happen to a store of another format.
        let version = read_version(&root.join(VERSION_FILE))?;
        let log = SegmentedLog::open(root)?;
        if version < FORMAT_VERSION {
            raise_version(&root.join(VERSION_FILE))
                .map_err(StorageError::io("upgrade the store"))?;
        }
        let (database, index) = open_or_replace_index(root)?;
        let (buffered_rows, has_lacked_space) = Default::default();
        Ok(Self {
            root: root.to_owned(),
            database,
            index,
            buffered_rows,
            has_lacked_space,
            initial_version: version,
            log,
        })
    }

    /// Returns true if a release without quorums was the last to open this store.
    pub fn precedes_quorums(&self) -> bool {
        self.initial_version == 1
    }

    /// Returns what the compactions after the next flush can write. A flush starts two, and their
    /// inputs are deleted only afterwards. See `journal/index-space.md`.
    fn estimate_compaction_bytes(&self) -> u64 {
        let table_bytes = self.index.disk_space();
        let deep_merge_bytes = if table_bytes > LEVEL_1_BYTES { table_bytes } else { 0 };
        let first_merge_bytes = table_bytes + table_bytes.min(MEMTABLE_BYTES);
        first_merge_bytes.min(MAX_FIRST_MERGE_BYTES) + deep_merge_bytes.min(MAX_DEEP_MERGE_BYTES)
    }

    fn flush_buffered_rows(&self) -> Result<()> {
        let mut batch = self.database.batch().durability(Some(PersistMode::Buffer));
        for (key, value) in self.buffered_rows.read().iter() {
            match value {
                Some(value) => batch.insert(&self.index, &key[..], &value[..]),
                None => batch.remove(&self.index, &key[..]),
            }
        }
        batch.commit().map_err(|error| self.to_write_error(error))?;
        self.buffered_rows.write().clear();
        Ok(())
    }

    /// A lack of space leaves a prefix of the writes, like a crash. A rebuild would need more space,
    /// and reset the ages on which retention depends. A compaction's failure shows only in a later
    /// write, when the space may have returned. If the cause was damage, it recurs after the restart.
    fn to_write_error(&self, error: fjall::Error) -> StorageError {
        if matches!(self.has_index_space(), Ok(false))
            || self.has_lacked_space.load(Ordering::Relaxed)
        {
            return StorageError::io("write the index on a full disk")(io::Error::other(error));
        }
        self.invalidate_index(&error)
    }
}

/// Returns the store's format version if this release can open it, and records it for a new store.
fn read_version(path: &Path) -> Result<u32> {
    match fs::read_to_string(path) {
        Ok(text) => match text.trim().parse() {
            Ok(version @ 1..=FORMAT_VERSION) => Ok(version),
            _ => Err(StorageError::UnsupportedVersion {
                found: text.trim().to_owned(),
                expected: FORMAT_VERSION,
            }),
        },
        Err(error) if error.kind() == ErrorKind::NotFound => {
            files::write_atomically(path, format!("{FORMAT_VERSION}\n").as_bytes())
                .map(|()| FORMAT_VERSION)
                .map_err(|error| StorageError::io("create the store")(io::Error::other(error)))
        }
        Err(error) => Err(StorageError::io(format!("read {}", path.display()))(error)),
    }
}

/// Overwrites the one digit in place, which is atomic and needs no free space.
fn raise_version(path: &Path) -> io::Result<()> {
    let mut file = fs::OpenOptions::new().write(true).open(path)?;
    io::Write::write_all(&mut file, format!("{FORMAT_VERSION}\n").as_bytes())?;
    file.sync_all()
}

fn open_or_replace_index(root: &Path) -> Result<(Database, Keyspace)> {
    let (path, rebuild_file) = (root.join(INDEX_DIRECTORY), root.join(REBUILD_FILE));
    if !rebuild_file.exists() {
        match open_index(&path) {
            Ok(index) => return Ok(index),
            Err(error) if is_damage(&error) => {
                tracing::warn!(%error, "the index is damaged; rebuilding it");
            }
            Err(error) => {
                return Err(StorageError::Index(format!(
                    "{error}; if that persists, create {} to rebuild the index",
                    rebuild_file.display()
                )));
            }
        }
    }
    remove_index(root).map_err(StorageError::io("remove the damaged index"))?;
    open_index(&path).map_err(|error| StorageError::Index(error.to_string()))
}

/// Returns whether `error` is about the index's contents. One about the machine, such as a lack of
/// descriptors, memory, space or permission, can pass, and a rebuild would read the whole log.
fn is_damage(error: &fjall::Error) -> bool {
    use ErrorKind::*;
    let mut causes = successors(Some(error as &dyn Error), |&cause| cause.source());
    match causes.find_map(|cause| cause.downcast_ref::<io::Error>()) {
        // A damaged file can name a missing one, or an invalid offset.
        Some(cause) if cause.raw_os_error().is_some() => matches!(
            cause.kind(),
            NotFound | AlreadyExists | NotADirectory | IsADirectory | InvalidInput
        ),
        _ => !matches!(error, fjall::Error::Locked | fjall::Error::Poisoned),
    }
}

/// [`REBUILD_FILE`] exists until the removal is durable, so that a partly removed index, which may
/// lack acknowledged events, is never opened.
fn remove_index(root: &Path) -> io::Result<()> {
    File::create(root.join(REBUILD_FILE))?;
    files::sync_directory(root)?;
    match fs::remove_dir_all(root.join(INDEX_DIRECTORY)) {
        Err(error) if error.kind() != ErrorKind::NotFound => return Err(error),
        _ => files::sync_directory(root)?,
    }
    fs::remove_file(root.join(REBUILD_FILE))
}

fn open_index(path: &Path) -> fjall::Result<(Database, Keyspace)> {
    let builder = Database::builder(path).cache_size(CACHE_BYTES).worker_threads(2);
    let database =
        builder.max_journaling_size(JOURNAL_BYTES).max_cached_files(Some(MAX_OPEN_FILES)).open()?;
    // One keyspace, so that a crash always leaves a prefix of the writes. Without partitioning, a
    // lookup loads a table's whole filter, which is too large to stay in the cache.
    let index = database.keyspace("index", || {
        KeyspaceCreateOptions::default()
            .max_memtable_size(MEMTABLE_BYTES)
            .data_block_compression_policy(CompressionPolicy::disabled())
            .filter_block_partitioning_policy(PartitioningPolicy::new([false, true]))
            .index_block_partitioning_policy(PartitioningPolicy::new([false, true]))
    })?;
    Ok((database, index))
}

impl Storage for DiskStorage {
    /// A new ID makes devices repeat unfinished uploads at worst, so no failure stops the relay.
    fn load_store_id(&self, new_id: StoreId) -> StoreId {
        let path = self.root.join(STORE_ID_FILE);
        let stored_id = fs::read_to_string(&path).ok().and_then(|text| text.trim().parse().ok());
        // The file may have outlasted a deleted log.
        stored_id.filter(|_| self.get_log_length() > 0).unwrap_or_else(|| {
            if let Err(error) = files::write_atomically(&path, format!("{new_id}\n").as_bytes()) {
                tracing::warn!(%error, "cannot save the store ID; the next start draws another");
            }
            new_id
        })
    }

    fn get_log_start(&self) -> u64 {
        self.log.get_start()
    }

    fn get_log_length(&self) -> u64 {
        self.log.get_length()
    }

    fn append_log(&self, bytes: &[u8]) -> Result<()> {
        self.log.append(bytes)
    }

    fn read_log(&self, offset: u64, length: usize) -> Option<Bytes> {
        let result = self.log.read(offset, length).map(Bytes::from);
        result.inspect_err(|error| tracing::warn!(%error, offset, "cannot read the log")).ok()
    }

    #[cfg(target_os = "linux")]
    fn prefetch_log(&self, offset: u64, length: usize) {
        // Only a hint: the read reports any error.
        let _ = self.log.prefetch(offset, length);
    }

    fn discard_log(&self, offset: u64) -> Result<()> {
        self.log.discard(offset).map_err(StorageError::io("delete a file of the log"))
    }

    fn write_index(&self, rows: Vec<(Vec<u8>, Option<Bytes>)>) -> Result<()> {
        let row_count = {
            let mut buffered_rows = self.buffered_rows.write();
            buffered_rows.extend(rows);
            buffered_rows.len()
        };
        match row_count {
            ..MAX_BUFFERED_ROWS => Ok(()),
            MAX_BUFFERED_ROWS..MAX_UNWRITTEN_ROWS => self.flush_index(),
            MAX_UNWRITTEN_ROWS.. => self.flush_buffered_rows(),
        }
    }

    /// A failed flush or compaction makes fjall unusable until the next start, so no write begins
    /// without space for both.
    fn has_index_space(&self) -> Result<bool> {
        let has_space = self.get_free_bytes()? >= MEMTABLE_BYTES;
        self.has_lacked_space.fetch_or(!has_space, Ordering::Relaxed);
        Ok(has_space)
    }

    fn flush_index(&self) -> Result<()> {
        if self.has_index_space()? { self.flush_buffered_rows() } else { Ok(()) }
    }

    fn sync_index(&self) -> Result<()> {
        self.flush_buffered_rows()?;
        self.database.persist(PersistMode::SyncAll).map_err(|error| self.to_write_error(error))
    }

    fn get_index(&self, key: &[u8]) -> Result<Option<Bytes>> {
        if let Some(value) = self.buffered_rows.read().get(key) {
            return Ok(value.clone());
        }
        let value = self.index.get(key).map_err(|error| self.invalidate_index(&error))?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan_index(&self, first: &[u8], last: &[u8], visit: Visitor) -> Result<()> {
        // `Keyspace::range` would show later writes. The lock makes both sources agree.
        let (buffered, stored) = {
            let rows = self.buffered_rows.read();
            let range = rows.range::<[u8], _>((Included(first), Included(last)));
            let buffered: Vec<_> = range.map(|(key, value)| (key.clone(), value.clone())).collect();
            (buffered, self.database.snapshot().range(&self.index, first..=last))
        };
        let mut buffered = buffered.into_iter().peekable();
        let mut visit = |key: &[u8], value: Option<&[u8]>| {
            value.map_or(ControlFlow::Continue(()), |value| visit(key, value))
        };
        for row in stored {
            let (key, value) = row.into_inner().map_err(|error| self.invalidate_index(&error))?;
            let mut is_replaced = false;
            while let Some((new_key, new_value)) = buffered.next_if(|row| row.0[..] <= key[..]) {
                is_replaced = new_key[..] == key[..];
                if visit(&new_key, new_value.as_deref()).is_break() {
                    return Ok(());
                }
            }
            if !is_replaced && visit(&key, Some(&value)).is_break() {
                return Ok(());
            }
        }
        let _ = buffered.try_for_each(|(key, value)| visit(&key, value.as_deref()));
        Ok(())
    }

    fn clear_index(&self) -> Result<()> {
        self.buffered_rows.write().clear();
        self.index.clear().map_err(|error| self.invalidate_index(&error))?;
        // The old rows must not return after a crash, when the log may have grown past them.
        self.sync_index()
    }

    fn invalidate_index(&self, cause: &dyn Display) -> StorageError {
        if let Err(error) = File::create(self.root.join(REBUILD_FILE)) {
            tracing::error!(%error, "cannot mark the index for rebuilding");
        }
        StorageError::Index(cause.to_string())
    }

    fn get_free_bytes(&self) -> Result<u64> {
        let statistics = rustix::fs::statvfs(&self.root)
            .map_err(|error| StorageError::io("read the free space")(error.into()))?;
        let free_bytes = statistics.f_bavail.saturating_mul(statistics.f_frsize);
        Ok(free_bytes.saturating_sub(self.estimate_compaction_bytes()))
    }
}

#[cfg(test)]
mod tests {
    use rustix::io::Errno;

    use super::*;

    #[test]
    fn index_survives_a_transient_error_at_open() {
        let directory = tempfile::tempdir().unwrap();
        let (database, index) = open_or_replace_index(directory.path()).unwrap();
        index.insert("key", "value").unwrap();
        assert!(open_or_replace_index(directory.path()).is_err(), "the index is locked");
        drop((database, index));
        let (_database, index) = open_or_replace_index(directory.path()).unwrap();
        assert!(index.contains_key("key").unwrap());

        for errno in [Errno::MFILE, Errno::NOMEM, Errno::NOSPC, Errno::ACCESS, Errno::IO] {
            assert!(!is_damage(&fjall::Error::Io(errno.into())));
            assert!(!is_damage(&fjall::Error::Storage(io::Error::from(errno).into())));
        }
        assert!(is_damage(&fjall::Error::Io(ErrorKind::UnexpectedEof.into())));
    }

    #[test]
    fn scan_does_not_show_rows_that_are_written_during_it() {
        let directory = tempfile::tempdir().unwrap();
        let storage = DiskStorage::open(directory.path()).unwrap();
        let write_rows = |keys: &[u8], value: &'static [u8]| {
            let rows = keys.iter().map(|&key| (vec![key], Some(Bytes::from(value))));
            storage.write_index(rows.collect()).unwrap();
            storage.sync_index().unwrap();
        };
        write_rows(&[1, 2, 3, 4, 6, 8], b"old");
        let mut rows = Vec::new();
        let mut visit = |key: &[u8], value: &[u8]| {
            write_rows(&[7, 8], b"new");
            rows.push((key[0], value.to_vec()));
            ControlFlow::Continue(())
        };
        storage.scan_index(&[0], &[9], &mut visit).unwrap();
        assert_eq!(rows, [1, 2, 3, 4, 6, 8].map(|key| (key, b"old".to_vec())));
    }

    /// Returns the allocated bytes of the files below `path`, except those that are deleted meanwhile.
    fn measure_directory(path: &Path) -> u64 {
        let measure_entry = |entry: fs::DirEntry| match entry.metadata() {
            Ok(metadata) if metadata.is_dir() => measure_directory(&entry.path()),
            metadata => metadata.map_or(0, |it| std::os::unix::fs::MetadataExt::blocks(&it) * 512),
        };
        fs::read_dir(path).into_iter().flatten().flatten().map(measure_entry).sum()
    }

    /// Flushes 12 MiB of rows whose keys are spread like event IDs, and waits for the compactions.
    /// Returns the peak growth of the tables in bytes.
    fn write_table(storage: &DiskStorage, row_numbers: impl Iterator<Item = u64>) -> u64 {
        let (initial_bytes, mut peak_bytes) = (measure_directory(storage.index.path()), 0);
        let keys = row_numbers.take(12_000).map(|number| blake3::hash(&number.to_be_bytes()));
        let rows = keys.map(|key| (key.as_bytes().to_vec(), Some(Bytes::from_static(&[0; 1000]))));
        storage.write_index(rows.collect()).unwrap();
        let compaction_count = storage.database.compactions_completed();
        storage.index.rotate_memtable().unwrap();
        while storage.database.compactions_completed() < compaction_count + 2 {
            storage.database.persist(PersistMode::Buffer).expect("no worker has failed");
            peak_bytes = peak_bytes.max(measure_directory(storage.index.path()));
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        peak_bytes.saturating_sub(initial_bytes)
    }

    /// `HOSKA_INDEX_MIB` sets the size of the index, so that deeper levels can be measured.
    #[test]
    fn flush_and_its_compactions_fit_the_space_that_a_write_requires() {
        let index_mib = std::env::var("HOSKA_INDEX_MIB").map_or(80, |it| it.parse().unwrap());
        let directory = tempfile::tempdir().unwrap();
        let storage = DiskStorage::open(directory.path()).unwrap();
        let mut row_numbers = 0..;
        while storage.index.disk_space() < index_mib << 20 {
            let required_bytes = MEMTABLE_BYTES + storage.estimate_compaction_bytes();
            let (table_bytes, written_bytes) =
                (storage.index.disk_space(), write_table(&storage, &mut row_numbers));
            println!("{:?}", [table_bytes, written_bytes, required_bytes].map(|it| it >> 20));
            assert!(written_bytes <= required_bytes, "{written_bytes} > {required_bytes}");
        }
    }

    /// Runs itself again in a new mount namespace, with a small file system as `TMPDIR`.
    #[test]
    #[ignore = "needs unshare and the right to create a mount namespace"]
    fn index_stays_usable_on_a_disk_without_space_for_a_merge() {
        const NAMESPACE_VARIABLE: &str = "HOSKA_TEST_IN_NAMESPACE";
        let directory = tempfile::tempdir().unwrap();
        if std::env::var_os(NAMESPACE_VARIABLE).is_none() {
            let script = "mount -t tmpfs -o size=300m tmpfs \"$TMPDIR\" \
                && exec \"$0\" --ignored index_stays_usable_on_a_disk_without_space_for_a_merge";
            let mut command = std::process::Command::new("unshare");
            command.args(["--mount", "--map-root-user", "sh", "-c", script]);
            command.arg(std::env::current_exe().unwrap()).env(NAMESPACE_VARIABLE, "1");
            return assert!(command.env("TMPDIR", directory.path()).status().unwrap().success());
        }
        let (storage, mut row_numbers) = (DiskStorage::open(directory.path()).unwrap(), 0..);
        // The next flush makes a merge of all tables due.
        for _ in 0..4 {
            write_table(&storage, &mut row_numbers);
        }
        let statistics = rustix::fs::statvfs(directory.path()).unwrap();
        let filler_length = statistics.f_bavail * statistics.f_frsize - 3 * MEMTABLE_BYTES;
        let filler = directory.path().join("filler");
        fs::write(&filler, vec![1; filler_length as usize]).unwrap();
        while storage.has_index_space().unwrap() {
            write_table(&storage, &mut row_numbers);
        }
        fs::remove_file(filler).unwrap();
        write_table(&storage, &mut row_numbers);
    }

    #[test]
    fn failure_after_a_lack_of_space_keeps_the_index() {
        let directory = tempfile::tempdir().unwrap();
        let storage = DiskStorage::open(directory.path()).unwrap();
        for has_lacked_space in [true, false] {
            storage.has_lacked_space.store(has_lacked_space, Ordering::Relaxed);
            storage.to_write_error(fjall::Error::Poisoned);
            assert_eq!(directory.path().join(REBUILD_FILE).exists(), !has_lacked_space);
        }
    }

    #[test]
    fn rebuild_file_remains_until_the_index_is_removed() {
        let directory = tempfile::tempdir().unwrap();
        let [index, rebuild_file] =
            [INDEX_DIRECTORY, REBUILD_FILE].map(|name| directory.path().join(name));
        File::create(&rebuild_file).unwrap();
        // `remove_dir_all` fails on a regular file.
        File::create(&index).unwrap();
        assert!(DiskStorage::open(directory.path()).is_err());
        assert!(rebuild_file.exists());

        fs::remove_file(&index).unwrap();
        DiskStorage::open(directory.path()).unwrap();
        assert!(!rebuild_file.exists());
    }
}
