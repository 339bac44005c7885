//! How an operation becomes durable. See `journal/live-commits.md`.
//!
//! An operation is a savepoint in a SQLite transaction, which normally commits right after it. One
//! live message dirties about six pages, and the next dirties mostly the same ones. So after live
//! messages the transaction stays open, and only their envelopes are synced, to the redo log. If
//! that transaction is lost, admitting the envelopes again reproduces it.

use hoska_wire::{Class, Envelope, EventId};
use rusqlite::Connection;

use super::Engine;
use super::inbound::Source;
use super::store::database::{self, Workload};
use super::store::redo_log::Record;
use super::store::reserve::Priority;
use super::transaction::Transaction;
use crate::{Error, ErrorCategory};

impl Engine {
    /// Runs `operation` atomically and durably. After a failure, memory agrees with the store again.
    pub(super) fn transact<T>(
        &mut self,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.transact_with_record(None, operation).map_err(|error| match error {
            // Each rule refuses a revoked device in its own terms, which do not name that cause.
            Error::NotPermitted(_) if self.memory.is_revoked() => Error::from_revocation(),
            error => error,
        })
    }

    /// Admits envelopes from a relay.
    pub(super) fn commit_arrivals(
        &mut self,
        envelopes: Vec<Envelope>,
        priority: Priority,
    ) -> Result<(), Error> {
        self.tune_store(envelopes.len())?;
        let is_message = |envelope: &Envelope| envelope.header().class != Class::Control;
        // Within a group, a record could overwrite one whose commit has not been synced.
        let is_replayable = !self.sync_state.is_grouping
            && self.gate.get_counts().pending == 0
            && envelopes.iter().all(is_message);
        let record = is_replayable.then(|| self.redo_log.build_record(&envelopes)).flatten();
        self.transact_with_record(record, |transaction| {
            transaction.priority = priority;
            transaction.verify_imports(&envelopes)?;
            if !envelopes.iter().all(is_message) {
                transaction.record_relay_contact()?;
            }
            transaction.admit_all(envelopes, Source::Relay).map(drop)
        })
    }

    /// Commits what only the redo log has, so that the main database is complete by itself.
    pub(super) fn commit_deferred(&mut self) -> Result<(), Error> {
        if self.redo_log.is_empty() {
            return Ok(());
        }
        self.commit_maintenance(|_| Ok(()))
    }

    /// Commits the open transaction after an operation that changes no row.
    pub(super) fn commit_maintenance(
        &mut self,
        operation: impl FnOnce(&Connection) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.begin_transaction()?;
        operation(&self.connection)
            .and_then(|()| self.reserve.admit_transaction(&self.connection, Priority::Deletion))
            .inspect_err(|_| self.roll_back_transaction())?;
        self.commit_transaction()
    }

    /// Frees the space of the WAL, with the help of the reserve if necessary, and refills that.
    pub(super) fn truncate_wal(&mut self) -> Result<(), Error> {
        let mut result = Ok(());
        if !self.backup_source.is_in_use() {
            if self.reserve.measure_space(&self.connection)?.needs_checkpoint_space() {
                self.reserve.release(&self.connection)?;
            }
            result = database::truncate_wal(&self.connection)
                .map_err(|error| self.sync_state.record_failure(error));
        }
        result.and(self.reserve.refill(&self.connection))
    }

    /// A `record` must have the envelopes that `operation` admits.
    fn transact_with_record<T>(
        &mut self,
        record: Option<Record>,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.leave_journal_if_full()?;
        self.begin_transaction()?;
        let (gate, contact) = (self.gate.clone(), self.memory.contact.clone());
        let groups_with_work = self.memory.groups_with_work.clone();
        let groups_awaiting_lookups = self.memory.groups_awaiting_lookups.clone();
        let (change_count, upload_number) =
            (self.connection.total_changes(), self.memory.last_upload_number);
        let is_unmeasured =
            record.as_ref().is_some_and(|record| self.reserve.defer_measurement(record.get_size()));
        let mut result = self.run_in_savepoint(is_unmeasured, operation);
        let has_written = self.connection.total_changes() != change_count;
        if has_written {
            // A replay selects records by sequence, and cannot seal the same acknowledgment again.
            let is_replayable = self.get_feed_sequence() > gate.get_counts().last_sequence
                && self.memory.last_upload_number == upload_number;
            let record = record.filter(|_| is_replayable && !self.reserve.space.is_low());
            result =
                result.and_then(|value| self.make_durable(record, is_unmeasured).map(|()| value));
        }
        // After a failed read, SQLite refuses every write until the outer transaction ends.
        if self.redo_log.is_empty() || matches!(result, Err(Error::Store(_))) {
            self.roll_back_transaction();
        }
        // A refused argument has written nothing, and must not cost a replay of every group.
        if result.as_ref().is_err_and(|error| has_written || matches!(error, Error::Store(_))) {
            self.gate = gate;
            self.memory.contact = contact;
            self.memory.groups_with_work = groups_with_work;
            self.memory.groups_awaiting_lookups = groups_awaiting_lookups;
            self.memory.clear_caches();
        }
        if result.as_ref().is_err_and(|error| error.category() == ErrorCategory::StorageFull)
            && let Err(error) = self.recover_space()
        {
            tracing::debug!(%error, "cannot free the space of a refused transaction");
        }
        if let Err(Error::DamagedEvent(id)) = result {
            self.request_damaged(&[id])?;
        }
        result
    }

    /// The operation that has found the damage is rolled back, so the request needs a transaction.
    pub(crate) fn request_damaged(&mut self, ids: &[EventId]) -> Result<(), Error> {
        self.transact(|transaction| ids.iter().try_for_each(|&id| transaction.request_damaged(id)))
    }

    /// A refused transaction may have spilled pages into the WAL, which keeps their space.
    fn recover_space(&mut self) -> Result<(), Error> {
        if !self.reserve.measure_space(&self.connection)?.is_low() && !self.reserve.has_large_wal()
        {
            return Ok(());
        }
        self.commit_deferred()?;
        self.truncate_wal()
    }

    /// An unmeasured operation, such as a replay, is never refused for lack of space.
    fn run_in_savepoint<T>(
        &mut self,
        is_unmeasured: bool,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        let mut transaction =
            Transaction::new(self.gate.begin(&self.connection)?, &mut self.memory, &self.network);
        transaction.is_space_short = self.reserve.space.is_short();
        let change_count = self.connection.total_changes();
        let value = operation(&mut transaction)?;
        transaction.commit(|priority| {
            if is_unmeasured || self.connection.total_changes() == change_count {
                return Ok(());
            }
            self.reserve.admit_transaction(&self.connection, priority)
        })?;
        Ok(value)
    }

    fn make_durable(&mut self, record: Option<Record>, is_unmeasured: bool) -> Result<(), Error> {
        let sequence = self.get_feed_sequence();
        match record.map_or(Ok(false), |record| self.redo_log.append(&record, sequence)) {
            Ok(true) => return Ok(()),
            Ok(false) => {}
            Err(error) => match self.sync_state.record_failure(error) {
                error @ Error::SyncFailed => return Err(error),
                error => tracing::debug!(%error, "cannot append to the redo log"),
            },
        }
        if is_unmeasured { self.commit_maintenance(|_| Ok(())) } else { self.commit_transaction() }
    }

    /// Opens a transaction unless one is open, and replays into it what a crash or an error undid.
    fn begin_transaction(&mut self) -> Result<(), Error> {
        self.check_sync()?;
        if !self.connection.is_autocommit() {
            return Ok(());
        }
        self.sync_state
            .configure_transaction(&self.connection, self.workload != Workload::Append)?;
        // Pages that are written before the commit could not use the reserve.
        if self.is_spilling == self.reserve.space.is_low() {
            self.connection.pragma_update(None, "cache_spill", !self.is_spilling)?;
            self.is_spilling = !self.is_spilling;
        }
        self.reserve.select_page_erasure(&self.connection)?;
        self.execute_cached("BEGIN")?;
        if self.redo_log.is_empty() {
            return Ok(());
        }
        let gate = self.gate.clone();
        self.replay_records().inspect_err(|_| {
            self.roll_back_transaction();
            self.gate = gate;
            self.memory.clear_caches();
        })
    }

    fn replay_records(&mut self) -> Result<(), Error> {
        self.gate.reload(&self.connection)?;
        // Beside an older backup, a record can have a message that still needs its acknowledgment.
        self.run_in_savepoint(true, |transaction| transaction.load_upload_number())?;
        for envelopes in self.redo_log.list_records(self.get_feed_sequence())? {
            self.run_in_savepoint(true, |transaction| {
                transaction.admit_all(envelopes, Source::Relay)
            })?;
        }
        Ok(())
    }

    fn commit_transaction(&mut self) -> Result<(), Error> {
        let is_low = self.reserve.space.is_low();
        let release = if is_low { self.reserve.release(&self.connection) } else { Ok(()) };
        if let Err(error) = release.and_then(|()| self.execute_cached("COMMIT")) {
            // The commit may be on the disk until another overwrites it, and would hide new records.
            self.redo_log.suspend();
            self.roll_back_transaction();
            return Err(self.sync_state.record_failure(error));
        }
        self.sync_state.finish_commit(&self.connection)?;
        self.redo_log.reset();
        let upkeep = match std::mem::take(&mut self.memory.has_erased_secret) || is_low {
            true => self.truncate_wal(),
            false if self.reserve.is_complete() => Ok(()),
            false => self.reserve.refill(&self.connection),
        };
        // The transaction has committed, so only a failed fsync may fail it.
        if let Err(error) = upkeep {
            tracing::warn!(%error, "cannot restore the reserve of disk space");
        }
        self.check_sync()
    }

    /// Discards the open transaction. Some errors have ended it already.
    fn roll_back_transaction(&self) {
        if !self.connection.is_autocommit() {
            // ROLLBACK leaves the transaction even when it reports an I/O error.
            let _ = self.execute_cached("ROLLBACK");
        }
    }

    fn execute_cached(&self, sql: &str) -> Result<(), Error> {
        self.connection.prepare_cached(sql)?.execute([])?;
        Ok(())
    }
}

impl Drop for Engine {
    fn drop(&mut self) {
        // After a failure, the next open replays the records.
        if !std::thread::panicking() {
            let _ = self.commit_deferred();
        }
    }
}
