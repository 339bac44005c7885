//! Lets several transactions share one fsync. See `journal/device-runtime.md`.

use std::fs::File;
use std::path::{Path, PathBuf};

use rusqlite::Connection;

use super::Engine;
use super::store::database::FILE_NAME;
use crate::Error;

/// Tracks whether SQLite or [`Engine::commit_together`] syncs the commits of an engine.
#[derive(Default)]
pub(super) struct SyncState {
    pub is_grouping: bool,
    /// Follows `is_grouping`, but cannot change while a transaction is open.
    is_sync_disabled: bool,
    has_unsynced_commit: bool,
    pub has_failed: bool,
    database_path: PathBuf,
    /// SQLite has no call that only syncs the WAL. This is opened before the writes that it syncs,
    /// so that the kernel reports their errors to it.
    wal: Option<File>,
}

impl SyncState {
    pub fn new(directory: &Path) -> Self {
        Self { database_path: directory.join(FILE_NAME), ..Self::default() }
    }

    /// Must precede each `BEGIN`. Without a WAL, SQLite syncs every commit.
    pub fn configure_transaction(
        &mut self,
        connection: &Connection,
        has_wal: bool,
    ) -> Result<(), Error> {
        let is_sync_disabled = self.is_grouping && has_wal;
        if is_sync_disabled && self.wal.is_none() {
            let wal = open_wal(&self.database_path);
            self.wal = Some(wal.map_err(|source| Error::from_io(&self.database_path, source))?);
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
            return Err(Error::from_io(&self.database_path, source));
        }
        Ok(())
    }

    /// Syncs a transaction that began in a group and has outlasted it, as one with a replay does.
    pub fn finish_commit(&mut self) -> Result<(), Error> {
        self.has_unsynced_commit = self.is_sync_disabled;
        if self.is_grouping { Ok(()) } else { self.sync_wal() }
    }
}

/// SQLite follows symbolic links, and names the WAL after their target.
fn open_wal(database_path: &Path) -> std::io::Result<File> {
    let mut path = database_path.canonicalize()?.into_os_string();
    path.push("-wal");
    File::open(path)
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

#[cfg(test)]
mod tests {
    use hoska_relay::provision::{Operator, RelaySpec};

    use super::*;
    use crate::Environment;
    use crate::model::{MAX_TEXT_LENGTH, NewGroup, NewMessage};
    use crate::replica::Replica;

    #[test]
    fn transaction_that_a_replay_opens_in_a_group_is_synced_when_it_commits_later() {
        let [root, store, copy] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let relays = ["a.invalid:1", "b.invalid:1", "c.invalid:1"].map(RelaySpec::new);
        let network = Operator::create(root.path(), &relays).unwrap().issue_credential();
        let (mut engine, _) =
            Engine::create_user(store.path(), network, "ana", Environment::default()).unwrap();
        let group = engine.create_group(&NewGroup::default()).unwrap();
        engine.create_backup(copy.path()).unwrap();
        let mut sender = Engine::open(copy.path(), Environment::default()).unwrap();
        sender.send_messages(group, vec![NewMessage::default()]).unwrap();
        let mut cursor = sender.start_export(engine.get_feed_sequence()).unwrap();
        engine.receive(sender.read_export(&mut cursor).unwrap()).unwrap();

        let large = NewMessage { text: "x".repeat(MAX_TEXT_LENGTH), ..NewMessage::default() };
        engine.set_storage_limit(Some(0)).unwrap();
        let replay = |engine: &mut Engine| {
            engine.send_messages(group, vec![large]).unwrap_err();
            engine.list_groups().unwrap();
        };
        engine.commit_together(replay).unwrap();
        assert!(engine.sync_state.is_sync_disabled && !engine.connection.is_autocommit());

        engine.set_storage_limit(None).unwrap();
        engine.send_messages(group, vec![NewMessage::default()]).unwrap();
        assert!(!engine.sync_state.has_unsynced_commit);
    }
}
