//! Lets several transactions share one fsync. See `journal/device-runtime.md`.

use std::fs::File;
use std::path::PathBuf;

use super::Engine;
use super::store::database::WAL_FILE_NAME;
use crate::Error;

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
        let change_count = engine.connection.total_changes();
        // Checkpoints still sync, so a power loss can only remove the last transactions.
        engine.connection.execute_batch("PRAGMA synchronous = NORMAL")?;
        let value = operations(engine);
        engine.connection.execute_batch("PRAGMA synchronous = FULL")?;
        if engine.connection.total_changes() != change_count {
            self.wal
                .sync_data()
                .map_err(|source| Error::Io { path: self.wal_path.clone(), source })?;
        }
        Ok(value)
    }
}
