//! Copies of the store: in one step through SQLite, or in chunks between which the engine works.
//!
//! In WAL mode, only a checkpoint writes to the database file. After one checkpoint, and for as
//! long as further ones are suspended, that file is therefore a consistent snapshot.

use std::fs::File;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use tempfile::NamedTempFile;

use super::Engine;
use super::store::database::{self, FILE_NAME, WAL_FILE_NAME};
use crate::Error;

const CHUNK_SIZE: u64 = 1 << 20;
/// Syncing this often keeps the store's own commits from waiting behind gigabytes of dirty pages.
const SYNC_INTERVAL: u64 = 16 * CHUNK_SIZE;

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
}

impl BackupSource {
    pub fn new(directory: &Path) -> Self {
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
        database::copy(&self.connection, directory)
    }

    pub(crate) fn take_snapshot(&mut self) -> Result<Snapshot, Error> {
        if self.backup_source.is_in_use() {
            return Err(Error::BackupInProgress);
        }
        // The connection is the only one, so no reader can keep this from copying every frame.
        self.connection.execute_batch("PRAGMA wal_checkpoint")?;
        let snapshot = Snapshot { _lease: Arc::clone(&self.backup_source.lease) };
        self.tune_store(0)?;
        Ok(snapshot)
    }

    /// Returns the bytes at `offset`, which are empty at the end.
    pub(crate) fn read_snapshot(&mut self, _: &Snapshot, offset: u64) -> Result<Vec<u8>, Error> {
        let chunk = self.backup_source.read_chunk(offset);
        chunk.map_err(|source| Error::Io { path: self.backup_source.path.clone(), source })
    }
}

/// Writes the chunks of a snapshot into `directory`. The store appears there only once it is
/// complete and durable, with the mode 0600 of a temporary file.
pub(crate) fn write_backup(
    directory: &Path,
    mut read_chunk: impl FnMut(u64) -> Result<Vec<u8>, Error>,
) -> Result<(), Error> {
    // SQLite would replay another store's WAL into the copy.
    if [FILE_NAME, WAL_FILE_NAME].iter().any(|name| directory.join(name).exists()) {
        return Err(Error::StoreExists(directory.to_owned()));
    }
    let describe = |source| Error::Io { path: directory.to_owned(), source };
    database::create_directory(directory).map_err(describe)?;
    let mut file = NamedTempFile::new_in(directory).map_err(describe)?;
    let mut size = 0;
    loop {
        let chunk = read_chunk(size)?;
        size += chunk.len() as u64;
        file.write_all(&chunk).map_err(describe)?;
        if chunk.is_empty() || size % SYNC_INTERVAL == 0 {
            file.as_file().sync_data().map_err(describe)?;
        }
        if chunk.is_empty() {
            file.persist_noclobber(directory.join(FILE_NAME)).map_err(|it| describe(it.error))?;
            return File::open(directory).and_then(|it| it.sync_all()).map_err(describe);
        }
    }
}
