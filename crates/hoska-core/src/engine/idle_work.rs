//! Work that no delivery waits for: erasing retracted files, and extending the search index.

use hoska_base::Error;
use hoska_base::model::Sequence;
use hoska_wire::EventId;

use crate::engine::Engine;
use crate::engine::storage::ErasureStep;
use crate::history::correction_table::has_pending_erasures;
use crate::search::index::read_indexed_sequence;
use crate::search::indexing;

/// What [`Engine::run_idle_step`] does next.
#[derive(Default)]
pub(crate) struct IdleWork {
    /// `None` until it is read from the store.
    indexed_sequence: Option<Sequence>,
    erasure_cursor: Option<EventId>,
    /// Whether erased chunks may remain in unused pages or in the journals.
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
        if has_pending_erasures(&self.connection)? {
            let step = self.run_erasure_step(self.idle_work.erasure_cursor)?;
            match step {
                ErasureStep::Erased => self.idle_work.needs_shrinking = true,
                ErasureStep::Advanced(id) => self.idle_work.erasure_cursor = Some(id),
                ErasureStep::Finished => {}
            }
            if step != ErasureStep::Finished {
                return Ok(true);
            }
        }
        if self.idle_work.needs_shrinking {
            self.idle_work.needs_shrinking = self.run_shrinking_step()?;
        } else if self.needs_indexing()? {
            self.tune_store(0)?;
            self.idle_work.indexed_sequence = Some(self.transact(indexing::extend_index)?);
        } else {
            self.idle_work.erasure_cursor = None;
            return Ok(false);
        }
        Ok(true)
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
