//! The constructors that select [`NativePlatform`].

use std::path::Path;
use std::sync::Arc;

use hoska_base::Error;
use hoska_native::NativePlatform;

use crate::engine::Engine;
use crate::engine::backup::encryption::BackupSecret;
use crate::engine::staging::StagedStore;
use crate::environment::Environment;

impl Default for Environment {
    fn default() -> Self {
        Self::new(Arc::new(NativePlatform), rand::make_rng())
    }
}

impl StagedStore {
    /// Prepares a store for `directory`, which must not have one.
    pub fn create(directory: &Path) -> Result<Self, Error> {
        Self::create_on_platform(&(Arc::new(NativePlatform) as _), directory)
    }
}

impl Engine {
    /// Creates a store in `directory` from the directory `backup`. `read_secret` is not called for
    /// a backup of format version 1, which is not encrypted.
    pub fn restore_backup(
        backup: &Path,
        directory: &Path,
        read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
    ) -> Result<(), Error> {
        Self::restore_backup_in_environment(backup, directory, read_secret, Environment::default())
    }
}
