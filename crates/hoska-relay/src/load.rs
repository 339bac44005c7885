//! Whether the relay has more work than it can do. See `journal/admission-under-overload.md`.
//!
//! Latency alone does not show that, because a slow disk, a distant replica and a dishonest one cause
//! it too. Utilization alone does not either, because a busy relay can still be prompt.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use crate::endpoint::Time;
use crate::pressure::MAX_TIMEOUT_ALLOWANCE;

/// A thread or an uplink with a higher utilization is saturated.
pub(crate) const SATURATION_UTILIZATION: f64 = 0.7;
/// How long an overload outlasts its last evidence.
const OVERLOAD_MEMORY: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub(crate) struct Load {
    has_saturated_thread: AtomicBool,
    /// The mean time for which a thread that can run waits for a core.
    scheduling_delay_us: AtomicU64,
    overload_end_ms: AtomicU64,
}

impl Load {
    pub fn has_saturated_thread(&self) -> bool {
        self.has_saturated_thread.load(Ordering::Relaxed)
    }

    pub fn set_saturated_thread(&self, is_saturated: bool) {
        self.has_saturated_thread.store(is_saturated, Ordering::Relaxed);
    }

    pub fn get_scheduling_delay(&self) -> Duration {
        Duration::from_micros(self.scheduling_delay_us.load(Ordering::Relaxed))
    }

    pub fn set_scheduling_delay(&self, delay: Duration) {
        self.scheduling_delay_us.store(delay.as_micros() as u64, Ordering::Relaxed);
    }

    /// Returns true if requests have recently been slow while a resource was saturated.
    pub fn is_overloaded(&self, now: Time) -> bool {
        (now.as_millis() as u64) < self.overload_end_ms.load(Ordering::Relaxed)
    }

    /// Returns how much longer to wait for other relays. Work that times out is repeated elsewhere.
    pub fn get_timeout_allowance(&self, now: Time) -> Duration {
        MAX_TIMEOUT_ALLOWANCE * self.is_overloaded(now).into()
    }

    pub fn record_overload(&self, now: Time) {
        let end_ms = (now + OVERLOAD_MEMORY).as_millis() as u64;
        self.overload_end_ms.fetch_max(end_ms, Ordering::Relaxed);
    }
}
