//! Lets several transactions share one fsync. See `journal/device-runtime.md`.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use super::Engine;
use super::store::database::WAL_FILE_NAME;
use crate::Error;

/// Tracks whether SQLite or [`Engine::commit_together`] syncs the commits of an engine.
#[derive(Default)]
pub(super) struct SyncState {
    pub is_grouping: bool,
    /// Follows `is_grouping`, but cannot change while a transaction is open.
    is_sync_disabled: bool,
    has_unsynced_commit: bool,
    pub has_failed: bool,
    wal_path: PathBuf,
    /// SQLite has no call that only syncs the WAL. This is opened before the writes that it syncs,
    /// so that the kernel reports their errors to it.
    wal: Option<File>,
}

impl SyncState {
    pub fn new(directory: &Path) -> Self {
        Self { wal_path: directory.join(WAL_FILE_NAME), ..Self::default() }
    }

    /// Must precede each `BEGIN`. Without a WAL, SQLite syncs every commit.
    pub fn configure_transaction(
        &mut self,
        connection: &Connection,
        has_wal: bool,
    ) -> Result<(), Error> {
        let is_sync_disabled = self.is_grouping && has_wal;
        if is_sync_disabled && self.wal.is_none() {
            self.wal =
                Some(File::open(&self.wal_path).map_err(|source| self.describe_error(source))?);
        }
        if self.is_sync_disabled != is_sync_disabled {
            // Checkpoints still sync, so a power loss can only remove the last transactions.
            let level = if is_sync_disabled { "NORMAL" } else { "FULL" };
            connection.pragma_update(None, "synchronous", level)?;
            self.is_sync_disabled = is_sync_disabled;
        }
        Ok(())
    }

    /// Must precede a change of the journal mode, which deletes or creates the WAL.
    pub fn close_wal(&mut self, connection: &Connection) -> Result<(), Error> {
        self.sync_wal()?;
        self.wal = None;
        self.configure_transaction(connection, false)
    }

    fn sync_wal(&mut self) -> Result<(), Error> {
        if std::mem::take(&mut self.has_unsynced_commit)
            && let Some(Err(source)) = self.wal.as_ref().map(File::sync_data)
        {
            self.has_failed = true;
            return Err(self.describe_error(source));
        }
        Ok(())
    }

    fn describe_error(&self, source: std::io::Error) -> Error {
        Error::Io { path: self.wal_path.clone(), source }
    }

    pub fn record_commit(&mut self) {
        self.has_unsynced_commit = self.is_sync_disabled;
    }
}

impl Engine {
    /// Fails once an fsync has: the disk may then have a transaction that the engine has undone.
    pub(crate) fn check_sync(&self) -> Result<(), Error> {
        if self.sync_state.has_failed { Err(Error::SyncFailed) } else { Ok(()) }
    }

    /// Runs `operations` and then makes their transactions durable. Each is atomic by itself, but
    /// nothing that it returns may be shown or sent before this succeeds.
    ///
    /// After an error the engine's memory may be ahead of the disk, so it must be dropped.
    pub(crate) fn commit_together<T>(
        &mut self,
        operations: impl FnOnce(&mut Self) -> T,
    ) -> Result<T, Error> {
        self.sync_state.is_grouping = true;
        let value = operations(self);
        self.sync_state.is_grouping = false;
        self.check_sync()?;
        self.sync_state.sync_wal()?;
        Ok(value)
    }
}
