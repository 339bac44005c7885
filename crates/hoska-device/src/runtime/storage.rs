//! Measures and frees storage in steps, between which deliveries and other calls continue.

use super::Device;
use hoska_base::Error;
use hoska_base::model::{Deletion, StorageUsage};
use hoska_core::{DeletionCursor, Engine, UsageScan};

impl Device {
    /// Reads the whole store to measure its parts.
    pub async fn measure_storage(&self) -> Result<StorageUsage, Error> {
        let mut scan = UsageScan::default();
        loop {
            let step = move |engine: &mut Engine| Ok((engine.run_usage_step(&mut scan)?, scan));
            match self.call(step).await? {
                (Some(usage), _) => return Ok(usage),
                (None, next) => scan = next,
            }
        }
    }

    /// Deletes content, shrinks the store, and returns by how many bytes. Unless `is_forced` is true,
    /// it refuses to delete imported events that relays may lack. After a failure, repeat it.
    pub async fn delete_content(&self, deletion: Deletion, is_forced: bool) -> Result<u64, Error> {
        let initial_size = self.call(Engine::get_store_size).await?;
        let mut next = Some(DeletionCursor::default());
        while let Some(cursor) = next {
            let step =
                move |engine: &mut Engine| engine.run_deletion_step(deletion, is_forced, cursor);
            next = self.call(step).await?;
        }
        while self.call(Engine::run_shrinking_step).await? {}
        Ok(initial_size.saturating_sub(self.call(Engine::get_store_size).await?))
    }
}
