//! A new store that appears in its directory only once it is complete.

use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use crate::Engine;
use hoska_base::Error;
use hoska_store::database;
use hoska_store::database::FILE_NAME;

const STAGING_DIRECTORY_NAME: &str = "partial-store";

/// A subdirectory in which to create a store. Dropping the value discards that store, and the next
/// one discards what a killed process has left.
pub struct StagedStore {
    directory: PathBuf,
    path: PathBuf,
    /// Locked, so that two processes never share `path`.
    directory_file: File,
}

impl StagedStore {
    /// Prepares a store for `directory`, which must not have one.
    pub fn create(directory: &Path) -> Result<Self, Error> {
        let convert_error = |source| Error::from_io(directory, source);
        database::create_directory(directory).map_err(convert_error)?;
        let directory_file = File::open(directory).map_err(convert_error)?;
        directory_file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => Error::StoreLocked(directory.to_owned()),
            TryLockError::Error(source) => convert_error(source),
        })?;
        database::check_absent(directory)?;
        let path = directory.join(STAGING_DIRECTORY_NAME);
        remove_directory(&path)
            .and_then(|()| database::create_directory(&path))
            .map_err(convert_error)?;
        Ok(Self { directory: directory.to_owned(), path, directory_file })
    }

    /// Returns the directory in which to create the store.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Closes `engine`, whose store is in [`Self::path`], and moves that store to its directory.
    pub fn commit(self, mut engine: Engine) -> Result<(), Error> {
        // Closing does both too, but reports no error.
        engine.commit_deferred()?;
        database::checkpoint(&engine.connection)?;
        drop(engine);
        database::check_absent(&self.directory)?;
        fs::rename(self.path.join(FILE_NAME), self.directory.join(FILE_NAME))
            .and_then(|()| self.directory_file.sync_all())
            .map_err(|source| Error::from_io(&self.directory, source))
    }
}

impl Drop for StagedStore {
    fn drop(&mut self) {
        if let Err(error) = remove_directory(&self.path) {
            tracing::error!(path = %self.path.display(), %error, "cannot remove a partial store");
        }
    }
}

fn remove_directory(path: &Path) -> io::Result<()> {
    match fs::remove_dir_all(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
