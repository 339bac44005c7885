//! Copies of the store: in one step through SQLite, or in chunks between which the engine works.
//!
//! In WAL mode, only a checkpoint writes to the database file. After one checkpoint, and for as
//! long as further ones are suspended, that file is therefore a consistent snapshot.

use std::fs::{self, File};
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::symlink;
use std::path::{self, Path, PathBuf};
use std::sync::Arc;

use tempfile::NamedTempFile;

use super::Engine;
use super::store::database::{self, FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME};
use crate::Error;

const CHUNK_SIZE: u64 = 1 << 20;
/// Syncing this often keeps the store's own commits from waiting behind gigabytes of dirty pages.
const SYNC_INTERVAL: u64 = 16 * CHUNK_SIZE;
/// A symbolic link beside the store. It points to the temporary file of a backup in progress, which
/// has the store's keys and outlives a killed process.
const PARTIAL_LINK_NAME: &str = "partial-backup";
const PARTIAL_EXTENSION: &str = "partial-backup";

/// The engine's side of backups.
pub(super) struct BackupSource {
    path: PathBuf,
    /// Closing any descriptor of the database releases this process's lock on it, so this one stays
    /// open until the connection has closed.
    file: Option<File>,
    /// Has a second owner while a [`Snapshot`] exists.
    lease: Arc<()>,
}

/// Keeps the database file unchanged until its last clone is dropped.
#[derive(Clone)]
pub(crate) struct Snapshot {
    _lease: Arc<()>,
    partial_link: PathBuf,
}

impl BackupSource {
    /// The store in `directory` must be locked.
    pub fn new(directory: &Path) -> Self {
        remove_partial_backup(&directory.join(PARTIAL_LINK_NAME));
        Self { path: directory.join(FILE_NAME), file: None, lease: Arc::default() }
    }

    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.lease) > 1
    }

    fn read_chunk(&mut self, offset: u64) -> io::Result<Vec<u8>> {
        let file = match &mut self.file {
            Some(file) => file,
            empty => empty.insert(File::open(&self.path)?),
        };
        let mut chunk = Vec::with_capacity(CHUNK_SIZE as usize);
        file.seek(SeekFrom::Start(offset))?;
        file.take(CHUNK_SIZE).read_to_end(&mut chunk)?;
        Ok(chunk)
    }
}

impl Engine {
    /// Copies the store into `directory`, where [`Engine::open`] restores it. For a running device,
    /// [`crate::Device::create_backup`] does the same without stopping deliveries.
    pub fn create_backup(&mut self, directory: &Path) -> Result<(), Error> {
        self.commit_deferred()?;
        database::copy(&self.connection, directory)
    }

    /// Copies the store into `directory` as a file. Unlike [`Engine::create_backup`], it bypasses
    /// SQLite, which writes every page twice, so it does not work with a custom VFS.
    pub fn copy_store(&mut self, directory: &Path) -> Result<(), Error> {
        let snapshot = self.take_snapshot()?;
        write_backup(&snapshot, directory, |offset| self.read_snapshot(&snapshot, offset))
    }

    pub(crate) fn take_snapshot(&mut self) -> Result<Snapshot, Error> {
        if self.backup_source.is_in_use() {
            return Err(Error::BackupInProgress);
        }
        self.commit_deferred()?;
        database::checkpoint(&self.connection)?;
        let snapshot = Snapshot {
            _lease: Arc::clone(&self.backup_source.lease),
            partial_link: self.backup_source.path.with_file_name(PARTIAL_LINK_NAME),
        };
        self.tune_store(0)?;
        Ok(snapshot)
    }

    /// Returns the bytes at `offset`, which are empty at the end.
    pub(crate) fn read_snapshot(&mut self, _: &Snapshot, offset: u64) -> Result<Vec<u8>, Error> {
        let chunk = self.backup_source.read_chunk(offset);
        chunk.map_err(|source| Error::from_io(&self.backup_source.path, source))
    }
}

/// Writes the chunks of a snapshot into `directory`. The store appears there only once it is
/// complete and durable, with the mode 0600 of a temporary file.
pub(crate) fn write_backup(
    snapshot: &Snapshot,
    directory: &Path,
    read_chunk: impl FnMut(u64) -> Result<Vec<u8>, Error>,
) -> Result<(), Error> {
    let result = copy_chunks(&snapshot.partial_link, directory, read_chunk);
    remove_partial_backup(&snapshot.partial_link);
    result
}

fn copy_chunks(
    partial_link: &Path,
    directory: &Path,
    mut read_chunk: impl FnMut(u64) -> Result<Vec<u8>, Error>,
) -> Result<(), Error> {
    // SQLite would replay another store's journal or WAL into the copy.
    if [FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME]
        .iter()
        .any(|name| directory.join(name).exists())
    {
        return Err(Error::StoreExists(directory.to_owned()));
    }
    let convert_error = |source| Error::from_io(directory, source);
    database::create_directory(directory).map_err(convert_error)?;
    let mut file = create_partial_backup(partial_link, directory).map_err(convert_error)?;
    let mut size = 0;
    loop {
        let chunk = read_chunk(size)?;
        size += chunk.len() as u64;
        file.write_all(&chunk).map_err(convert_error)?;
        if chunk.is_empty() || size % SYNC_INTERVAL == 0 {
            file.as_file().sync_data().map_err(convert_error)?;
        }
        if chunk.is_empty() {
            file.persist_noclobber(directory.join(FILE_NAME))
                .map_err(|it| convert_error(it.error))?;
            return File::open(directory).and_then(|it| it.sync_all()).map_err(convert_error);
        }
    }
}

/// Creates an empty file in `directory`, and makes `link` point to it durably.
fn create_partial_backup(link: &Path, directory: &Path) -> io::Result<NamedTempFile> {
    let file = NamedTempFile::with_suffix_in(format!(".{PARTIAL_EXTENSION}"), directory)?;
    symlink(path::absolute(file.path())?, link)?;
    File::open(link.with_file_name("."))?.sync_all()?;
    Ok(file)
}

/// Removes `link` and its target, if they exist. A failure must not keep the device from starting.
fn remove_partial_backup(link: &Path) {
    let Ok(target) = fs::read_link(link) else { return };
    let is_partial = target.extension().is_some_and(|extension| extension == PARTIAL_EXTENSION);
    for path in is_partial.then_some(&*target).into_iter().chain([link]) {
        if let Err(error) = fs::remove_file(path)
            && error.kind() != io::ErrorKind::NotFound
        {
            tracing::warn!(path = %path.display(), %error, "cannot remove an interrupted backup");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn temporary_file_of_a_killed_backup_is_removed_at_the_next_start() {
        let [store, destination] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let count_files = || [&store, &destination].map(|it| it.path().read_dir().unwrap().count());
        let link = store.path().join(PARTIAL_LINK_NAME);
        // A killed process runs no destructor.
        std::mem::forget(create_partial_backup(&link, destination.path()).unwrap());
        assert_eq!(count_files(), [1, 1]);
        BackupSource::new(store.path());
        assert_eq!(count_files(), [0, 0]);
    }
}
