//! Selects the store's settings from the size of each transaction. See `journal/store-tuning.md`.

use hoska_base::Error;
use hoska_store::database;
use hoska_store::database::Workload;

use crate::engine::Engine;

const MIN_BULK_EVENT_COUNT: u64 = 512;
/// This many events arrive together only if the store is slower than their source.
const MIN_APPEND_EVENT_COUNT: usize = 3072;
/// Leaving [`Workload::Append`] and returning takes about a dozen fsyncs, so it lasts for this many
/// small transactions.
const MAX_SMALL_APPEND_COUNT: u8 = 2;

impl Engine {
    /// Prepares the store for a transaction with `event_count` new events and any pending cascade.
    pub(crate) fn tune_store(&mut self, event_count: usize) -> Result<(), Error> {
        let workload = self.select_workload(event_count);
        if workload == self.workload {
            return Ok(());
        }
        if [workload, self.workload].contains(&Workload::Append) {
            self.check_fsync_status()?;
            self.commit_deferred()?;
            self.sync_state.prepare_journal_change(&self.connection)?;
            // A failure can leave either journal in use, and only this workload is safe with both.
            self.workload = Workload::Append;
            self.reserve.release(&self.connection)?;
            if let Err(error) =
                database::select_journal(&self.directory, &self.connection, workload)
            {
                return Err(self.sync_state.record_failure(error));
            }
        }
        // A backup prevents the truncation of the WAL that follows an erasure.
        self.memory.has_erased_secret |= self.workload == Workload::Backup;
        database::set_workload(&self.connection, workload)?;
        self.workload = workload;
        Ok(())
    }

    /// A rollback journal is written before the commit, when the reserve is not available.
    pub(crate) fn leave_journal_if_full(&mut self) -> Result<(), Error> {
        if self.workload == Workload::Append
            && self.reserve.measure_space(&self.connection)?.is_low()
        {
            self.reserve.refill(&self.connection)?;
            self.tune_store(0)?;
        }
        Ok(())
    }

    fn select_workload(&mut self, event_count: usize) -> Workload {
        let counts = self.gate.get_counts();
        let releasable_count = if counts.pending > 0 { counts.held } else { 0 };
        let is_small = (event_count as u64) < MIN_BULK_EVENT_COUNT;
        self.small_transaction_count =
            if is_small { self.small_transaction_count.saturating_add(1) } else { 0 };
        let is_appending = self.workload == Workload::Append
            && self.small_transaction_count <= MAX_SMALL_APPEND_COUNT;
        if self.backup_source.is_in_use() {
            Workload::Backup
        } else if self.reserve.space.is_low() {
            Workload::Live
        } else if is_appending || event_count >= MIN_APPEND_EVENT_COUNT {
            Workload::Append
        } else if event_count as u64 + releasable_count >= MIN_BULK_EVENT_COUNT {
            Workload::Bulk
        } else {
            Workload::Live
        }
    }
}
