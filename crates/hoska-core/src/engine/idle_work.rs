//! Work that no delivery waits for: erasing retracted content, and extending the search index.

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_store::reserve::Priority;

use crate::engine::Engine;
use crate::history::correction_table::has_pending_erasures;
use crate::history::erasure::{ErasurePass, ErasureStep};
use crate::search::index::{SearchIndex, read_indexed_sequence};
use crate::search::indexing;

/// One step examines this many retractions, or erases this many events of up to 64 KiB.
const MAX_ERASURE_COUNT: usize = 64;

/// What [`Engine::run_idle_step`] does next.
#[derive(Default)]
pub(crate) struct IdleWork {
    /// `None` until it is read from the store.
    indexed_sequence: Option<Sequence>,
    erasure_pass: ErasurePass,
    /// Whether erased content may remain in unused pages or in the journals.
    needs_shrinking: bool,
}

impl Engine {
    /// Returns whether [`Self::run_idle_step`] may have anything to do.
    pub(crate) fn has_idle_work(&mut self) -> Result<bool, Error> {
        Ok(self.idle_work.needs_shrinking
            || self.needs_indexing()?
            || has_pending_erasures(&self.connection)?)
    }

    /// Commits one bounded step, and returns false if it has found nothing that it can do now.
    /// A running device calls it by itself.
    pub fn run_idle_step(&mut self) -> Result<bool, Error> {
        if has_pending_erasures(&self.connection)? && self.run_erasure_step()? {
            return Ok(true);
        }
        if self.idle_work.needs_shrinking {
            self.idle_work.needs_shrinking = self.run_shrinking_step()?;
        } else if self.needs_indexing()? {
            self.tune_store(0)?;
            self.idle_work.indexed_sequence = Some(self.transact(indexing::extend_index)?);
        } else {
            self.idle_work.erasure_pass = ErasurePass::default();
            return Ok(false);
        }
        Ok(true)
    }

    /// Returns false if the pass is finished. After a failure, the next step starts a new one.
    fn run_erasure_step(&mut self) -> Result<bool, Error> {
        self.tune_store(0)?;
        let max_count = self.compute_step_length()?.min(MAX_ERASURE_COUNT);
        let mut pass = std::mem::take(&mut self.idle_work.erasure_pass);
        let directory = self.network.verify_directory().ok();
        pass.set_retention(directory.and_then(|it| it.retention_seconds));
        let step = self.transact(|transaction| {
            transaction.priority = Priority::Deletion;
            let step = pass.run_step(transaction, max_count)?;
            if let ErasureStep::Erased(sequences) = &step {
                SearchIndex::new(*transaction.gate).saturate_filters(sequences.clone())?;
            }
            Ok(step)
        })?;
        self.idle_work.erasure_pass = pass;
        self.idle_work.needs_shrinking |= matches!(step, ErasureStep::Erased(_));
        Ok(!matches!(step, ErasureStep::Finished))
    }

    fn needs_indexing(&mut self) -> Result<bool, Error> {
        let known = self.idle_work.indexed_sequence;
        let sequence = known.map_or_else(|| read_indexed_sequence(&self.connection), Ok)?;
        self.idle_work.indexed_sequence = Some(sequence);
        let unindexed_count = self.get_feed_sequence().saturating_sub(sequence);
        Ok(indexing::is_block_due(self.memory.profile.get_device_id(), unindexed_count)
            && !self.reserve.space.is_short())
    }
}
