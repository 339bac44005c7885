//! How an operation becomes durable. See `journal/live-commits.md`.
//!
//! An operation runs in a SQLite transaction, which normally commits right after it. One
//! live message dirties about six pages, and the next dirties mostly the same ones. So after live
//! messages the transaction stays open, and only their envelopes are synced, to the redo log. If
//! that transaction is lost, admitting the envelopes again reproduces it. Other operations in it
//! have a savepoint, so that their failure costs no replay.

use hoska_base::{Error, ErrorCategory};
use hoska_store::database::Workload;
use hoska_store::redo_log::Record;
use hoska_store::reserve::Priority;
use hoska_store::{database, sqlite};
use hoska_wire::{Class, Envelope, EventId};
use rusqlite::Connection;
use rusqlite::ffi::{SQLITE_FULL, SQLITE_IOERR_WRITE};

use crate::engine::Engine;
use crate::engine::group_commit::WORK_RETRY_DELAY;
use crate::events::admission::Source;
use crate::events::damage::request_damaged;
use crate::ingest;
use crate::ingest::former_groups;
use crate::tasks::{reviews, rounds};
use crate::transaction::Transaction;
use crate::work::finish;

/// A migration for which the disk has no space stays in the open transaction, so the store can be read.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Migration {
    Committed,
    /// The writes of opening the store join that transaction.
    Opening,
    /// Every write is refused until `required_size` bytes are available for the commit.
    Deferred {
        required_size: u64,
    },
}

struct Output<T> {
    value: T,
    is_read_only: bool,
}

impl Engine {
    /// Runs `operation` atomically and durably. After a failure, memory agrees with the store again.
    pub(crate) fn transact<T>(
        &mut self,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        self.transact_with_record(None, operation).map_err(|error| match error {
            // Each rule refuses a revoked device in its own terms, which do not name that cause.
            Error::NotPermitted(_) if self.memory.profile.is_revoked() => Error::from_revocation(),
            error => error,
        })
    }

    /// Like [`Self::transact`], but repeats `operation` once on a full disk. Only a refused write
    /// reveals a quota, and only later transactions can then use the reserve.
    pub(crate) fn transact_with_retry<T>(
        &mut self,
        operation: impl Fn(&mut Transaction<'_>) -> Result<T, Error>,
    ) -> Result<T, Error> {
        match self.transact(&operation) {
            Err(Error::StorageFull) => self.transact(&operation),
            result => result,
        }
    }

    /// Admits envelopes from a relay.
    pub(crate) fn commit_arrivals(
        &mut self,
        envelopes: &[Envelope],
        priority: Priority,
    ) -> Result<(), Error> {
        self.tune_store(envelopes.len())?;
        let is_message = |envelope: &Envelope| envelope.header().class != Class::Control;
        // Within a group, a record could overwrite one whose commit has not been synced.
        let is_replayable = !self.sync_state.is_grouping
            && self.gate.get_counts().pending == 0
            && envelopes.iter().all(is_message);
        let record = is_replayable.then(|| self.redo_log.build_record(envelopes)).flatten();
        self.transact_with_record(record, |transaction| {
            transaction.priority = priority;
            reviews::verify_imports(transaction, envelopes)?;
            if !envelopes.iter().all(is_message) {
                rounds::record_relay_contact(transaction)?;
            }
            let envelopes = former_groups::omit_later_keys(transaction, envelopes)?;
            ingest::admit_all(transaction, envelopes, Source::Relay).map(drop)
        })
    }

    /// Commits what only the redo log has, so that the main database is complete by itself.
    pub(crate) fn commit_deferred(&mut self) -> Result<(), Error> {
        if self.redo_log.is_empty() && self.migration == Migration::Committed {
            return Ok(());
        }
        self.commit_maintenance(|_| Ok(()))
    }

    /// Fails, which stops the device, if an error has rolled back a deferred migration.
    pub(crate) fn check_migration(&self) -> Result<(), Error> {
        let is_lost = self.migration != Migration::Committed && self.connection.is_autocommit();
        if is_lost { Err(Error::StorageFull) } else { Ok(()) }
    }

    fn commit_migration_if_space(&mut self) -> Result<(), Error> {
        let Migration::Deferred { required_size } = self.migration else { return Ok(()) };
        self.reserve.space = self.reserve.measure_space(&self.connection)?;
        if self.reserve.space.get_available_size() < required_size {
            return Ok(());
        }
        let deferred = std::mem::replace(&mut self.migration, Migration::Committed);
        self.commit_transaction().inspect_err(|_| self.migration = deferred)
    }

    /// Commits the open transaction after an operation that changes no row.
    pub(crate) fn commit_maintenance(
        &mut self,
        operation: impl FnOnce(&Connection) -> Result<(), Error>,
    ) -> Result<(), Error> {
        self.begin_transaction()?;
        if self.migration != Migration::Committed {
            return Err(Error::StorageFull);
        }
        operation(&self.connection)
            .and_then(|()| self.reserve.admit_transaction(&self.connection, Priority::Deletion))
            .inspect_err(|_| self.roll_back_transaction())?;
        self.commit_transaction()
    }

    /// Frees the space of the WAL, with the help of the reserve if necessary, and refills that.
    pub(crate) fn truncate_wal(&mut self) -> Result<(), Error> {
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
        let (gate, contact) = (self.gate.clone(), self.memory.profile.clone_contact());
        let groups_with_work = self.memory.work.get_groups().clone();
        let groups_awaiting_lookups = self.memory.freshness.get_lookup_waits().clone();
        let (change_count, upload_number) =
            (self.connection.total_changes(), self.upload_state.get_last_number());
        let is_unmeasured =
            record.as_ref().is_some_and(|record| self.reserve.defer_measurement(record.get_size()));
        // A savepoint copies every page that changes, and live messages rarely fail.
        let has_savepoint =
            self.migration != Migration::Committed || !(is_unmeasured || self.redo_log.is_empty());
        let mut output = None;
        let mut result = self.run_operation(is_unmeasured, has_savepoint, operation, &mut output);
        let has_written = self.connection.total_changes() != change_count;
        if has_written && self.migration == Migration::Committed {
            // A replay selects records by sequence, and cannot seal the same acknowledgment again.
            let is_replayable = self.get_feed_sequence() > gate.get_counts().last_sequence
                && self.upload_state.get_last_number() == upload_number;
            let record = record.filter(|_| is_replayable && !self.reserve.space.is_low());
            result = result.and_then(|()| self.make_durable(record, is_unmeasured));
        }
        // After a failed read, SQLite refuses every write until the outer transaction ends.
        if self.redo_log.is_empty() || matches!(result, Err(Error::Store(_))) {
            self.roll_back_transaction();
        }
        // A refused argument has written nothing, and must not cost a replay of every group.
        let may_have_undone_writes = has_written || is_unmeasured;
        if result.as_ref().is_err_and(|it| may_have_undone_writes || matches!(it, Error::Store(_)))
        {
            self.gate = gate;
            self.memory.profile.restore_contact(contact);
            // A read-only operation stands although its maintenance has failed.
            if !output.as_ref().is_some_and(|output| output.is_read_only) {
                self.memory.work.clear_groups();
                self.memory.freshness.clear_lookup_waits();
            }
            self.memory.work.add_groups(groups_with_work);
            self.memory.freshness.add_lookup_waits(groups_awaiting_lookups);
            self.clear_caches();
        }
        // SQLite reports an exceeded quota as a failed write.
        if matches!(&result, Err(Error::Store(cause))
            if matches!(cause.sqlite_extended_error_code(), Some(SQLITE_FULL | SQLITE_IOERR_WRITE)))
            && self.reserve.detect_quota()
        {
            result = Err(Error::StorageFull);
        }
        if result.as_ref().is_err_and(|error| error.category() == ErrorCategory::StorageFull)
            && let Err(error) = self.recover_space()
        {
            tracing::debug!(%error, "cannot free the space of a refused transaction");
        }
        if let Err(Error::DamagedEvent(id)) = result {
            self.request_damaged(&[id])?;
        }
        match (output, result) {
            (Some(Output { value, .. }), Ok(())) => Ok(value),
            // Only the maintenance has failed, as on a full disk, which must not prevent reading.
            (Some(Output { value, is_read_only: true }), Err(error)) => {
                tracing::debug!(%error, "cannot commit the upkeep of a read");
                let delay = self.memory.work.get_confirmation_delay();
                self.memory
                    .work
                    .set_confirmation_delay(delay.map(|delay| delay.max(WORK_RETRY_DELAY)));
                self.check_fsync_status().map(|()| value)
            }
            (_, Err(error)) => Err(error),
            (None, Ok(())) => unreachable!("a batch commits only after its operation"),
        }
    }

    /// Forgets what a transaction that was rolled back may have changed.
    fn clear_caches(&mut self) {
        self.memory.clear_caches();
        self.group_caches.clear();
        self.reset_table_flags();
    }

    /// Makes the next commit query the tables that it has found empty, whose rows a rollback can restore.
    fn reset_table_flags(&mut self) {
        self.memory.work.set_unconfirmed_grants_flag(true);
        self.memory.work.set_undelivered_exclusions_flag(true);
        self.upload_state.may_have_waiting_groups = true;
    }

    /// The operation that has found the damage is rolled back, so the request needs a transaction.
    pub fn request_damaged(&mut self, ids: &[EventId]) -> Result<(), Error> {
        self.transact(|transaction| {
            ids.iter().try_for_each(|&id| {
                request_damaged(&mut transaction.gate, &mut transaction.buckets, id)
            })
        })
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

    /// An unmeasured operation, such as a replay, is never refused for lack of space. `output` is set
    /// if `operation` succeeds, even if its commit then fails.
    fn run_operation<T>(
        &mut self,
        is_unmeasured: bool,
        has_savepoint: bool,
        operation: impl FnOnce(&mut Transaction<'_>) -> Result<T, Error>,
        output: &mut Option<Output<T>>,
    ) -> Result<(), Error> {
        let batch = match has_savepoint {
            true => self.gate.begin(&self.connection)?,
            false => self.gate.begin_without_savepoint(&self.connection)?,
        };
        let mut transaction = Transaction::new(
            batch,
            &mut self.memory,
            &mut self.group_caches,
            &mut self.upload_state,
        );
        transaction.is_space_short = self.reserve.space.is_short();
        let change_count = self.connection.total_changes();
        let value = operation(&mut transaction)?;
        finish::finish_operation(&mut transaction)?;
        if !is_unmeasured && self.connection.total_changes() != change_count {
            transaction.freshness.evidence_mut().write_times(&transaction.groups)?;
        }
        *output =
            Some(Output { value, is_read_only: self.connection.total_changes() == change_count });
        finish::commit_transaction(transaction, |priority| match self.migration {
            _ if self.connection.total_changes() == change_count => Ok(()),
            Migration::Deferred { .. } => Err(Error::StorageFull),
            Migration::Committed if !is_unmeasured => {
                self.reserve.admit_transaction(&self.connection, priority)
            }
            Migration::Committed | Migration::Opening => Ok(()),
        })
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
        self.check_fsync_status()?;
        self.commit_migration_if_space()?;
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
            self.clear_caches();
        })
    }

    pub(crate) fn replay_records(&mut self) -> Result<(), Error> {
        self.gate.reload(&self.connection)?;
        self.reset_table_flags();
        // Beside an older backup, a record can have a message that still needs its acknowledgment.
        self.run_operation(
            true,
            true,
            |transaction| transaction.uploads.load_upload_number(),
            &mut None,
        )?;
        for envelopes in self.redo_log.list_records(self.get_feed_sequence())? {
            self.run_operation(
                true,
                true,
                |transaction| ingest::admit_all(transaction, &envelopes, Source::Relay),
                &mut None,
            )?;
        }
        Ok(())
    }

    fn commit_transaction(&mut self) -> Result<(), Error> {
        let is_low = self.reserve.space.is_low();
        let release = if is_low { self.reserve.release(&self.connection) } else { Ok(()) };
        let defers_checkpoint = self.sync_state.is_grouping && self.can_defer_checkpoint();
        self.sync_state.has_deferred_checkpoint = defers_checkpoint;
        let commit = || match self.workload {
            Workload::Append => sqlite::commit_in_batches(&self.connection),
            _ => self.execute_cached("COMMIT"),
        };
        if let Err(error) = release.and_then(|()| match defers_checkpoint {
            true => database::defer_checkpoint(&self.connection, commit),
            false => commit(),
        }) {
            // The commit may be on the disk until another overwrites it, and would hide new records.
            self.redo_log.suspend();
            self.roll_back_transaction();
            return Err(self.sync_state.record_failure(error));
        }
        self.sync_state.finish_commit(&self.connection)?;
        self.redo_log.reset();
        let maintenance = match std::mem::take(&mut self.memory.has_erased_secret) || is_low {
            true => self.truncate_wal(),
            false if self.reserve.is_complete() => Ok(()),
            false => self.reserve.refill(&self.connection),
        };
        // The transaction has committed, so only a failed fsync may fail it.
        if let Err(error) = maintenance {
            tracing::warn!(%error, "cannot restore the reserve of disk space");
        }
        self.check_fsync_status()
    }

    /// Discards the open transaction, unless it has a migration. Some errors have ended it already.
    fn roll_back_transaction(&self) {
        if !self.connection.is_autocommit() && self.migration == Migration::Committed {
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
