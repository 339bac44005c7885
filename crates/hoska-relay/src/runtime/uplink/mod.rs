//! Shares the relay's uplink between live traffic and backlog.
//!
//! Backlog's window only finds unused capacity, and sees none wherever live traffic keeps a queue.
//! So every live byte also gives backlog credit, which it can spend outside that window.

#[cfg(test)]
mod tests;
mod volume_meter;
mod window;

use std::time::Duration;

use parking_lot::{Mutex, MutexGuard};

pub(super) use self::window::{Sample, UplinkWindow};
use crate::endpoint::Traffic;
use crate::metrics::Metrics;

/// Backlog may send as much as live traffic, unless that waits this long for its own window.
const MAX_SHARING_DELAY: Duration = Duration::from_millis(100);
/// It may then still send one byte for this many.
const MIN_SHARE_DIVISOR: usize = 4;

/// A queue of this length counts as half utilization.
const HALF_UTILIZATION_DELAY: Duration = Duration::from_millis(15);
/// The queue that the live window aims for.
const MAX_WRITE_SPACING: Duration = Duration::from_millis(100);

/// How scarce the uplink is. All fields are zero while it delays no packet.
pub(super) struct Congestion {
    /// From 0 to 1.
    pub utilization: f64,
    pub queue_delay: Duration,
    /// The least time between unpaced writes of one socket, which would otherwise take a packet for
    /// each frame and displace what waits for a window. It is at most the queue that packets meet.
    pub write_spacing: Duration,
}

/// What all threads know about the uplink.
pub(super) struct Uplink {
    /// Indexed by [`Traffic`].
    windows: [Mutex<UplinkWindow>; 2],
    /// From [`super::link_queues`].
    pub queue_delay: Mutex<Duration>,
}

impl Uplink {
    pub fn new(metrics: &Metrics) -> Self {
        let windows = Traffic::ALL.map(|traffic| UplinkWindow::new(traffic, metrics).into());
        Self { windows, queue_delay: Mutex::default() }
    }

    pub fn lock_window(&self, traffic: Traffic) -> MutexGuard<'_, UplinkWindow> {
        self.windows[traffic as usize].lock()
    }

    pub fn get_congestion(&self) -> Congestion {
        let delay = *self.queue_delay.lock();
        let utilization = match self.lock_window(Traffic::Live).is_congested() {
            true => 1.0,
            false => delay.div_duration_f64(delay + HALF_UTILIZATION_DELAY),
        };
        Congestion { utilization, queue_delay: delay, write_spacing: delay.min(MAX_WRITE_SPACING) }
    }

    /// Gives backlog its share for `live_length` bytes that have waited for `wait`.
    pub fn credit_backlog(&self, live_length: usize, wait: Duration) {
        let divisor = if wait < MAX_SHARING_DELAY { 1 } else { MIN_SHARE_DIVISOR };
        self.lock_window(Traffic::Backlog).add_credit(live_length / divisor);
    }
}
