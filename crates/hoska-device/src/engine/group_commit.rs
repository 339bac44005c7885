//! Lets several transactions share one fsync. See `journal/device-runtime.md`.

use std::fs::File;
use std::path::PathBuf;

use rusqlite::Connection;

use super::Engine;
use super::store::database::WAL_FILE_NAME;
use crate::Error;

/// Tracks whether SQLite or a [`GroupCommitter`] syncs the commits of an engine.
#[derive(Default)]
pub(super) struct SyncState {
    pub is_grouping: bool,
    /// Follows `is_grouping`, but cannot change while a transaction is open.
    is_sync_disabled: bool,
    has_unsynced_commit: bool,
    pub has_failed: bool,
}

impl SyncState {
    /// Must precede each `BEGIN`.
    pub fn configure_transaction(&mut self, connection: &Connection) -> Result<(), Error> {
        if self.is_sync_disabled != self.is_grouping {
            // Checkpoints still sync, so a power loss can only remove the last transactions.
            let level = if self.is_grouping { "NORMAL" } else { "FULL" };
            connection.pragma_update(None, "synchronous", level)?;
            self.is_sync_disabled = self.is_grouping;
        }
        Ok(())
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
}

/// Syncs the WAL of one engine in place of SQLite, which has no call that does only that.
pub(crate) struct GroupCommitter {
    wal_path: PathBuf,
    /// Opened before the writes that it syncs, so that the kernel reports their errors to it.
    wal: File,
}

impl GroupCommitter {
    pub fn open(engine: &Engine) -> Result<Self, Error> {
        let wal_path = engine.directory.join(WAL_FILE_NAME);
        match File::open(&wal_path) {
            Ok(wal) => Ok(Self { wal_path, wal }),
            Err(source) => Err(Error::Io { path: wal_path, source }),
        }
    }

    /// Runs `operations` and then makes their transactions durable. Each is atomic by itself, but
    /// nothing that it returns may be shown or sent before this succeeds.
    ///
    /// After an error the engine's memory may be ahead of the disk, so it must be dropped.
    pub fn commit_together<T>(
        &self,
        engine: &mut Engine,
        operations: impl FnOnce(&mut Engine) -> T,
    ) -> Result<T, Error> {
        engine.sync_state.is_grouping = true;
        let value = operations(engine);
        engine.sync_state.is_grouping = false;
        engine.check_sync()?;
        if std::mem::take(&mut engine.sync_state.has_unsynced_commit) {
            self.wal
                .sync_data()
                .map_err(|source| Error::Io { path: self.wal_path.clone(), source })?;
        }
        Ok(value)
    }
}
