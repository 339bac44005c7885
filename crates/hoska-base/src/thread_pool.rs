//! The threads that share verification with the writer during bulk work.

use std::sync::LazyLock;

pub use rayon::{ThreadPool, ThreadPoolBuilder};

/// A pool that its first use starts, so a device with only live traffic has no such threads. The
/// default has none, and does all work on the calling thread.
#[derive(Clone, Copy, Default)]
pub struct LazyPool(Option<&'static LazyLock<Option<ThreadPool>>>);

impl LazyPool {
    /// `pool` is `None` if its threads cannot start or would not help.
    pub fn new(pool: &'static LazyLock<Option<ThreadPool>>) -> Self {
        Self(Some(pool))
    }

    /// Starts the pool if necessary, and returns it.
    pub fn get(self) -> Option<&'static ThreadPool> {
        self.0?.as_ref()
    }
}
