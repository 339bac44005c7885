//! Returns the store's unused pages to the file system.

use hoska_base::{Error, ErrorCategory};
use hoska_store::database;

use crate::engine::Engine;

impl Engine {
    /// Returns the size of the store in bytes, without its journals and its reserve.
    pub fn get_store_size(&mut self) -> Result<u64, Error> {
        self.transact(|_| Ok(()))?;
        database::get_size(&self.connection)
    }

    /// Shrinks the store by a bounded number of unused pages, and returns whether more remain.
    pub fn run_shrinking_step(&mut self) -> Result<bool, Error> {
        self.tune_store(0)?;
        self.commit_deferred()?;
        self.reserve.size_at_refusal = None;
        if database::get_unused_size(&self.connection)? > 0 {
            if database::can_shrink(&self.connection)? {
                let page_count = self.compute_step_length()?;
                self.commit_maintenance(|connection| database::shrink(connection, page_count))?;
                return Ok(true);
            }
            self.sync_state.prepare_journal_change(&self.connection)?;
            self.enable_shrinking()?;
        }
        self.truncate_wal()?;
        // The redo log keeps old records, which may be of deleted messages.
        self.sync_state.prepare_journal_change(&self.connection)?;
        self.redo_log.erase().map(|()| false).map_err(|error| self.sync_state.record_failure(error))
    }

    /// Rewrites a store that was created in format version 1. Without the space for that, it can
    /// only reuse its unused pages.
    pub(crate) fn enable_shrinking(&mut self) -> Result<(), Error> {
        database::remove_rewrite_copy(&self.directory)?;
        let space = self.reserve.measure_space(&self.connection)?;
        let used_size = space.store_size - database::get_unused_size(&self.connection)?;
        // One copy is a temporary file, and one is in the WAL.
        if database::can_shrink(&self.connection)? || !space.has_free_size(2 * used_size) {
            return Ok(());
        }
        match database::rewrite(&self.directory, &mut self.connection) {
            Err(error) if error.category() != ErrorCategory::StorageFull => {
                Err(self.sync_state.record_failure(error))
            }
            _ => self.truncate_wal(),
        }
    }
}
