//! Lets several transactions share one fsync. See `journal/device-runtime.md`.

use std::time::Duration;

use hoska_base::Error;
use hoska_store::database::Workload;
use hoska_store::{database, sqlite};
use rusqlite::Connection;
use rusqlite::ffi::SQLITE_IOERR_FSYNC;

use crate::engine::Engine;
use crate::engine::marker::Marker;

/// The delay before pending work is repeated after a store error, such as a full disk.
pub(crate) const WORK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Tracks whether SQLite or [`Engine::finish_group_commit`] syncs the commits of an engine.
#[derive(Default)]
pub(crate) struct SyncState {
    pub is_grouping: bool,
    /// Whether the last commit has left its checkpoint to [`Engine::run_deferred_checkpoint`].
    pub has_deferred_checkpoint: bool,
    /// Follows `is_grouping`, but cannot change while a transaction is open.
    is_sync_disabled: bool,
    has_unsynced_commit: bool,
    has_failed: bool,
    /// `None` while the store is being opened, or on a platform without a file system.
    pub marker: Option<Marker>,
}

impl SyncState {
    /// Must precede each `BEGIN`. Without a WAL, SQLite syncs every commit.
    pub fn configure_transaction(
        &mut self,
        connection: &Connection,
        has_wal: bool,
    ) -> Result<(), Error> {
        let is_sync_disabled = self.is_grouping && has_wal;
        if self.is_sync_disabled != is_sync_disabled {
            // Checkpoints still sync, so a power loss can only remove the last transactions.
            let level = if is_sync_disabled { "NORMAL" } else { "FULL" };
            connection.pragma_update(None, "synchronous", level)?;
            self.is_sync_disabled = is_sync_disabled;
        }
        Ok(())
    }

    /// Must precede a change of the journal mode, which deletes or creates the WAL.
    pub fn prepare_journal_change(&mut self, connection: &Connection) -> Result<(), Error> {
        self.sync_wal(connection)?;
        self.configure_transaction(connection, false)
    }

    /// Syncs a transaction that began in a group and has outlasted it, as one with a replay does.
    pub fn finish_commit(&mut self, connection: &Connection) -> Result<(), Error> {
        self.has_unsynced_commit = self.is_sync_disabled;
        self.update_marker(connection);
        if self.is_grouping { Ok(()) } else { self.sync_wal(connection) }
    }

    /// Does nothing unless all that `connection` has committed is durable.
    pub fn update_marker(&mut self, connection: &Connection) {
        if let Some(marker) = self.marker.as_mut().filter(|_| !self.has_unsynced_commit)
            && let Err(error) = marker.update(connection)
        {
            tracing::warn!(%error, "cannot update the marker of the data directory");
        }
    }

    /// Makes the engine refuse every operation.
    pub fn stop(&mut self) {
        self.has_failed = true;
    }

    /// Returns the error to report for a failed commit. A failed fsync stops the engine.
    pub fn record_failure(&mut self, error: Error) -> Error {
        self.has_failed |= matches!(&error, Error::Store(cause)
            if cause.sqlite_extended_error_code() == Some(SQLITE_IOERR_FSYNC));
        if self.has_failed { Error::SyncFailed } else { error }
    }

    fn sync_wal(&mut self, connection: &Connection) -> Result<(), Error> {
        if std::mem::take(&mut self.has_unsynced_commit) {
            if !sqlite::try_sync_wal(connection) {
                self.has_failed = true;
                return Err(Error::SyncFailed);
            }
            self.update_marker(connection);
        }
        Ok(())
    }
}

impl Engine {
    /// Defers the fsync of the following transactions, so that the cost of a slow disk does not grow
    /// with their number. Each is atomic by itself, but nothing may show or send what they read.
    pub(crate) fn start_group_commit(&mut self) {
        self.sync_state.is_grouping = true;
    }

    /// Syncs those transactions. After an error, the engine may be ahead of the disk and must be dropped.
    pub(crate) fn finish_group_commit(&mut self) -> Result<(), Error> {
        self.sync_state.is_grouping = false;
        self.check_fsync_status()?;
        self.sync_state.sync_wal(&self.connection)
    }

    /// A backup reads the database file, and a longer WAL needs space.
    pub(super) fn can_defer_checkpoint(&self) -> bool {
        self.workload == Workload::Live
            && !self.backup_source.is_in_use()
            && !self.reserve.space.is_short()
    }

    /// Returns whether [`Self::run_deferred_checkpoint`] may have work. It does no I/O. If live messages
    /// have opened a transaction since the group, the commit of that makes the checkpoint.
    pub(crate) fn has_deferred_checkpoint(&self) -> bool {
        self.sync_state.has_deferred_checkpoint
            && self.connection.is_autocommit()
            && self.can_defer_checkpoint()
    }

    /// Makes the checkpoint of a group, whose two fsyncs would have delayed its uploads and replies.
    pub(crate) fn run_deferred_checkpoint(&mut self) -> Result<(), Error> {
        self.sync_state.has_deferred_checkpoint = false;
        self.check_fsync_status()?;
        database::run_deferred_checkpoint(&self.connection)
            .map_err(|error| self.sync_state.record_failure(error))
    }

    /// Fails once an fsync has: the disk may then have a transaction that the engine has undone.
    pub fn check_fsync_status(&self) -> Result<(), Error> {
        if self.sync_state.has_failed { Err(Error::SyncFailed) } else { self.check_migration() }
    }
}

#[cfg(test)]
mod tests {
    use hoska_relay::provision::{Operator, RelaySpec};

    use super::*;
    use crate::Environment;
    use hoska_base::model::{MAX_TEXT_LENGTH, NewGroup, NewMessage};
    use hoska_store::database;
    use hoska_sync::store::SyncStore;

    #[test]
    fn transaction_that_a_replay_opens_in_a_group_is_synced_when_it_commits_later() {
        let [root, store, copy] = [(); 3].map(|()| tempfile::tempdir().unwrap());
        let relays = ["a.invalid:1", "b.invalid:1", "c.invalid:1"].map(RelaySpec::new);
        let network = Operator::create(root.path(), &relays).unwrap().issue_credential();
        let (mut engine, _) =
            Engine::create_user(store.path(), network, "ana", Environment::default()).unwrap();
        let group = engine.create_group(&NewGroup::default()).unwrap();
        engine.copy_store(copy.path()).unwrap();
        let mut sender = Engine::open(copy.path(), Environment::default()).unwrap();
        sender.send_messages(group, vec![NewMessage::default()]).unwrap();
        let mut cursor = sender.start_export(engine.get_feed_sequence()).unwrap();
        engine.receive(sender.read_export(&mut cursor).unwrap()).unwrap();

        let large = NewMessage { text: "x".repeat(MAX_TEXT_LENGTH), ..NewMessage::default() };
        database::set_size_limit(&engine.connection, Some(0)).unwrap();
        engine.start_group_commit();
        engine.send_messages(group, vec![large]).unwrap_err();
        engine.list_groups().unwrap();
        engine.finish_group_commit().unwrap();
        assert!(engine.sync_state.is_sync_disabled && !engine.connection.is_autocommit());

        engine.set_storage_limit(None).unwrap();
        engine.send_messages(group, vec![NewMessage::default()]).unwrap();
        assert!(!engine.sync_state.has_unsynced_commit);
    }
}
