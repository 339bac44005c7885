//! Creating, opening and converting a store whose files are encrypted. See `journal/locked-store.md`.

mod secret;

use std::path::Path;

use hoska_base::Error;
use hoska_store::database::Workload;
use hoska_store::key_file::{self, Conversion};
use hoska_store::redo_log::RedoLog;
use hoska_store::reserve::{Priority, Reserve};
use hoska_store::{DataDirectory, database};
use rand::RngExt;
use rusqlite::Connection;
use zeroize::Zeroizing;

use self::secret::{unwrap_key, wrap_key};
use crate::copies::StoreFile;
use crate::engine::Engine;
use crate::environment::{Environment, StoreSecret};

/// Returns the directory of an existing store, with its key. It consumes the environment's secret.
pub(crate) fn open_directory(
    path: &Path,
    environment: &mut Environment,
) -> Result<DataDirectory, Error> {
    let directory = DataDirectory::new(&environment.platform, path);
    key_file::recover(&directory)?;
    match (key_file::read(&directory)?, environment.store_secret.take()) {
        (Some(wrapped), Some(secret)) => {
            Ok(directory.with_key(Some(&*unwrap_key(&secret, &directory, &wrapped)?)))
        }
        (Some(_), None) if directory.has_file(database::FILE_NAME) => {
            Err(Error::SecretRequired(path.to_owned()))
        }
        // The caller would take the files for protected.
        (None, Some(_)) if directory.has_file(database::FILE_NAME) => {
            Err(Error::from_argument("store_secret", "the device store is not locked"))
        }
        _ => Ok(directory),
    }
}

/// Returns the directory for a new store, and writes its key file if the environment has a secret.
pub(crate) fn create_directory(
    path: &Path,
    environment: &mut Environment,
) -> Result<DataDirectory, Error> {
    let directory = DataDirectory::new(&environment.platform, path);
    key_file::recover(&directory)?;
    if environment.store_secret.is_none() && !directory.has_file(key_file::FILE_NAME) {
        return Ok(directory);
    }
    // Otherwise this would destroy the key of a store.
    database::check_absent(&directory)?;
    let key = Zeroizing::new(environment.rng.random());
    let wrapped = environment.store_secret.as_ref().map(|it| wrap_key(it, &key)).transpose()?;
    directory.create()?;
    key_file::replace(&directory, wrapped.as_deref())?;
    Ok(directory.with_key(wrapped.map(|_| &*key)))
}

impl Engine {
    /// Returns whether the store in `directory` needs a secret. It does not open the store.
    pub fn needs_store_secret(directory: &Path, environment: &Environment) -> Result<bool, Error> {
        Ok(key_file::read(&DataDirectory::new(&environment.platform, directory))?.is_some())
    }

    /// Returns whether the store's files are encrypted.
    pub fn is_store_locked(&self) -> bool {
        self.directory.key().is_some()
    }

    /// Locks the store with `new`, changes its secret, or with `None` removes the lock. A locked store
    /// needs its `current` secret.
    ///
    /// Locking and removing the lock copy the database, and the device does nothing else meanwhile. A
    /// crash leaves the store whole, with either secret.
    pub fn set_store_secret(
        &mut self,
        current: Option<&StoreSecret>,
        new: Option<&StoreSecret>,
    ) -> Result<(), Error> {
        self.check_fsync_status()?;
        let key = match (key_file::read(&self.directory)?, current) {
            (Some(wrapped), Some(current)) => unwrap_key(current, &self.directory, &wrapped)?,
            (Some(_), None) => {
                return Err(Error::from_argument(
                    "current",
                    "the device store is locked, so its passphrase or key is required",
                ));
            }
            (None, _) => Zeroizing::new(self.memory.environment.rng.random()),
        };
        match (new.map(|secret| wrap_key(secret, &key)).transpose()?, self.is_store_locked()) {
            (None, false) => Ok(()),
            (Some(wrapped), true) => key_file::replace(&self.directory, Some(&wrapped)),
            (wrapped, _) => {
                let target = self.directory.with_key(wrapped.as_ref().map(|_| &*key));
                self.convert_store(target, wrapped.as_deref())
            }
        }
    }

    fn convert_store(
        &mut self,
        target: DataDirectory,
        wrapped_key: Option<&[u8]>,
    ) -> Result<(), Error> {
        if self.backup_source.is_in_use() {
            return Err(Error::BackupInProgress);
        }
        // The new file must not count as a copy whose original may still run.
        let file =
            StoreFile { inode: None, created_ns: None, ..StoreFile::load(&self.connection)? };
        self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            file.store(&transaction.gate)
        })?;
        let conversion = (self.commit_deferred())
            .and_then(|()| self.sync_state.prepare_journal_change(&self.connection))
            .and_then(|()| Conversion::prepare(&self.connection, &target));
        let result = conversion.and_then(|conversion| {
            // The engine cannot go on without its files. The next opening finds one form or the other.
            self.replace_files(conversion, target, wrapped_key)
                .inspect_err(|_| self.sync_state.stop())
        });
        result.and(self.detect_copy(false))
    }

    fn replace_files(
        &mut self,
        conversion: Conversion,
        target: DataDirectory,
        wrapped_key: Option<&[u8]>,
    ) -> Result<(), Error> {
        self.connection = Connection::open_in_memory()?;
        self.redo_log.close();
        self.backup_source = Default::default();
        conversion.commit(wrapped_key)?;
        self.connection = database::open(&target)?;
        self.redo_log =
            RedoLog::open(&target, self.memory.profile.get_device_id(), self.get_feed_sequence())?;
        self.reserve = Reserve::open(&target, &self.connection)?;
        (self.directory, self.workload, self.is_spilling) = (target, Workload::Live, true);
        Ok(())
    }
}
