//! A new store that appears in its directory only once it is complete.

use std::io;
use std::path::Path;
use std::sync::Arc;

use hoska_base::Error;
use hoska_base::platform::{File, Platform};
use hoska_store::database::FILE_NAME;
use hoska_store::{DataDirectory, database, key_file};

use crate::engine::Engine;
use crate::environment::StoreSecret;

const STAGING_DIRECTORY_NAME: &str = "partial-store";

/// A subdirectory in which to create a store. Dropping the value discards that store, and the next
/// one discards what a killed process has left.
pub struct StagedStore {
    directory: DataDirectory,
    staging: DataDirectory,
    /// Locked, so that two processes never share `staging`.
    directory_file: Box<dyn File>,
    /// What [`Environment::store_secret`](crate::Environment::store_secret) should be for the new store.
    pub secret: Option<StoreSecret>,
}

impl StagedStore {
    /// Prepares a store for `directory` of `platform`, which must not have one.
    pub fn create_on_platform(
        platform: &Arc<dyn Platform>,
        directory: &Path,
    ) -> Result<Self, Error> {
        let directory = DataDirectory::new(platform, directory);
        directory.create()?;
        key_file::recover(&directory)?;
        let directory_file = directory.lock()?;
        database::check_absent(&directory)?;
        let staging = directory.with_path(&directory.path().join(STAGING_DIRECTORY_NAME));
        remove_directory(&staging)
            .and_then(|()| staging.get_file_system()?.create_directory(staging.path()))
            .map_err(|source| directory.convert_error(source))?;
        Ok(Self { directory, staging, directory_file, secret: None })
    }

    /// Returns the directory in which to create the store.
    pub fn path(&self) -> &Path {
        self.staging.path()
    }

    /// Closes `engine`, whose store is in [`Self::path`], and moves that store to its directory.
    pub fn commit(self, mut engine: Engine) -> Result<(), Error> {
        // Closing does both too, but reports no error.
        engine.commit_deferred()?;
        database::checkpoint(&engine.connection)?;
        drop(engine);
        database::check_absent(&self.directory)?;
        key_file::replace(&self.directory, key_file::read(&self.staging)?.as_deref())?;
        let [source, destination] =
            [&self.staging, &self.directory].map(|it| it.path().join(FILE_NAME));
        (self.directory.get_file_system())
            .and_then(|files| files.rename_file(&source, &destination))
            .and_then(|()| self.directory_file.sync())
            .map_err(|source| self.directory.convert_error(source))
    }
}

impl Drop for StagedStore {
    fn drop(&mut self) {
        if let Err(error) = remove_directory(&self.staging) {
            tracing::error!(path = %self.path().display(), %error, "cannot remove a partial store");
        }
    }
}

fn remove_directory(directory: &DataDirectory) -> io::Result<()> {
    match directory.get_file_system()?.remove_directory(directory.path()) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}
