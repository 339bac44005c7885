//! Records when the device announces each commit. The feed is read later and in pages,
//! because a call for each delivery would add a tenth to its cost.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};

use anyhow::Result;
use hoska_device::Device;
use hoska_device::model::Sequence;
use tokio::runtime::Handle;

use crate::clock::{Micros, get_time};

/// The last sequence and the time of each commit that is not in the record yet.
#[derive(Clone, Default)]
pub struct CommitTimes(Arc<Mutex<VecDeque<(Sequence, Micros)>>>);

impl CommitTimes {
    /// Starts a task on the device's own runtime, so that a commit wakes no other thread. The task
    /// runs when the device yields, so its times can be late but never early.
    pub async fn follow(device: &Device) -> Result<Self> {
        let (times, mut last_sequence) = (Self::default(), device.watch_feed());
        let (runtime, shared) = (device.call(|_| Ok(Handle::try_current())).await??, times.clone());
        last_sequence.mark_changed();
        runtime.spawn(async move {
            while last_sequence.changed().await.is_ok() {
                let sequence = *last_sequence.borrow_and_update();
                shared.lock().push_back((sequence, get_time()));
            }
        });
        Ok(times)
    }

    /// Returns the time of the commit of `sequence`, and forgets earlier commits.
    pub fn take_time(&self, sequence: Sequence) -> Micros {
        let mut commits = self.lock();
        while commits.pop_front_if(|(last, _)| *last < sequence).is_some() {}
        commits.front().map_or_else(get_time, |&(_, time)| time)
    }

    fn lock(&self) -> MutexGuard<'_, VecDeque<(Sequence, Micros)>> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}
