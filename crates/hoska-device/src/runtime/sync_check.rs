//! Delays the calls that seal events until their groups are synced.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Device;
use crate::executor::Instant;
use hoska_base::Error;
use hoska_core::Engine;
use hoska_sync::Precondition;

/// Exceeds the time after which relays count as unreachable.
pub(super) const SYNC_TIMEOUT: Duration = Duration::from_secs(12);
/// A grant whose round takes longer is queued.
pub(super) const GRANT_SYNC_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(100);

impl Device {
    /// Like [`Self::call`], but `operation` seals only in groups that are synced or whose relays are
    /// unreachable. It is rolled back and repeated until then, for at most [`SYNC_TIMEOUT`] per group.
    pub(crate) async fn call_synced<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        self.call(|engine| {
            engine.restart_redials();
            Ok(())
        })
        .await?;
        self.repeat_until_synced(operation).await
    }

    /// Like [`Self::call_synced`], for a request that has already restarted the redials.
    pub(crate) async fn repeat_until_synced<T: Send + 'static>(
        &self,
        operation: impl FnOnce(&mut Engine) -> Result<T, Error> + Clone + Send + 'static,
    ) -> Result<T, Error> {
        let mut start_times = BTreeMap::new();
        loop {
            let operation = operation.clone();
            let result = self.call(|engine| engine.run_with_sync_check(operation)).await;
            let Err(Error::NotSynced(group_id)) = result else { return result };
            let is_ready = move |engine: &mut Engine| engine.prepare_sealing(group_id);
            let start_time = start_times.entry(group_id).or_insert_with(Instant::now);
            match SYNC_TIMEOUT.checked_sub(start_time.elapsed()) {
                Some(timeout) if self.poll_condition(timeout, is_ready).await? => {}
                _ => return result,
            }
        }
    }

    /// Calls `condition` until it returns true, and returns false if `timeout` ends first.
    pub(super) async fn poll_condition(
        &self,
        timeout: Duration,
        condition: impl FnOnce(&mut Engine) -> Result<bool, Error> + Copy + Send + 'static,
    ) -> Result<bool, Error> {
        let start_time = Instant::now();
        while !self.call(condition).await? {
            if start_time.elapsed() >= timeout {
                return Ok(false);
            }
            let interval = (start_time.elapsed() / 4).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
            self.wait_for_precondition(Precondition::Delay(interval)).await?;
        }
        Ok(true)
    }
}
