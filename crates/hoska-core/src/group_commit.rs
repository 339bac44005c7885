//! Lets several transactions share one fsync. See `journal/device-runtime.md`.

use std::time::Duration;

use rusqlite::Connection;
use rusqlite::ffi::SQLITE_IOERR_FSYNC;

use crate::Engine;
use crate::backup::copies::Marker;
use hoska_base::Error;
use hoska_store::sqlite;

/// The delay before pending work is repeated after a store error, such as a full disk.
pub(crate) const WORK_RETRY_DELAY: Duration = Duration::from_secs(1);

/// Commits calls and pending work under one fsync, so that the cost of a slow disk does not grow
/// with their number. `Device` and the simulator both drive their engine with it.
#[derive(Default)]
pub struct GroupCommitter {
    work_retry_time: Duration,
}

/// The results of a group whose transactions are durable.
pub struct Committed<T> {
    /// What the calls have returned.
    pub value: T,
    /// Why pending work has failed. A later group repeats it.
    pub work_error: Option<Error>,
}

/// Tracks whether SQLite or [`GroupCommitter`] syncs the commits of an engine.
#[derive(Default)]
pub(crate) struct SyncState {
    pub is_grouping: bool,
    /// Follows `is_grouping`, but cannot change while a transaction is open.
    is_sync_disabled: bool,
    has_unsynced_commit: bool,
    has_failed: bool,
    /// `None` while the store is being opened, or if it is not on a disk.
    pub marker: Option<Marker>,
}

impl GroupCommitter {
    /// Returns the monotonic time from which pending work may run, if there is any.
    pub fn get_work_time(&self, engine: &Engine) -> Option<Duration> {
        engine.has_pending_work().then_some(self.work_retry_time)
    }

    /// Returns whether a group without calls would have work at `now`.
    pub fn is_work_due(&self, engine: &Engine, now: Duration) -> bool {
        self.get_work_time(engine).is_some_and(|time| time <= now)
    }

    /// Runs `calls`, then batches of pending work while `has_budget` returns true, and then syncs.
    /// Each transaction is atomic by itself, but `calls` must not show or send what it reads.
    ///
    /// After an error the memory of `engine` may be ahead of the disk, so it must be dropped.
    pub fn commit<T>(
        &mut self,
        engine: &mut Engine,
        now: Duration,
        calls: impl FnOnce(&mut Engine) -> T,
        mut has_budget: impl FnMut(&Engine) -> bool,
    ) -> Result<Committed<T>, Error> {
        engine.sync_state.is_grouping = true;
        let (value, mut work_error) = (calls(engine), None);
        while self.is_work_due(engine, now) && has_budget(engine) {
            if let Err(error) = engine.run_pending_work() {
                (self.work_retry_time, work_error) = (now + WORK_RETRY_DELAY, Some(error));
            }
        }
        engine.sync_state.is_grouping = false;
        engine.check_fsync_status()?;
        engine.sync_state.sync_wal(&engine.connection)?;
        Ok(Committed { value, work_error })
    }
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
        let replay = |engine: &mut Engine| {
            engine.send_messages(group, vec![large]).unwrap_err();
            engine.list_groups().unwrap();
        };
        GroupCommitter::default().commit(&mut engine, Duration::ZERO, replay, |_| false).unwrap();
        assert!(engine.sync_state.is_sync_disabled && !engine.connection.is_autocommit());

        engine.set_storage_limit(None).unwrap();
        engine.send_messages(group, vec![NewMessage::default()]).unwrap();
        assert!(!engine.sync_state.has_unsynced_commit);
    }
}
