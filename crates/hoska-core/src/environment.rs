//! What an engine takes from outside its store.

use std::sync::Arc;
use std::time::SystemTime;

use hoska_base::platform::Platform;
use hoska_gate::Limits;
use rand::rngs::StdRng;

/// What an engine takes from outside its store. A simulator replaces all of it.
pub struct Environment {
    /// Generates keys and nonces.
    pub rng: StdRng,
    /// Labels sent messages with a time. No rule depends on it.
    pub clock: Box<dyn Fn() -> SystemTime + Send>,
    /// Bounds the held set.
    pub limits: Limits,
    /// Has the store's files, the clocks of timeouts, and any threads.
    pub platform: Arc<dyn Platform>,
}

impl Environment {
    /// Uses the wall clock of `platform`, and the default limits.
    pub fn new(platform: Arc<dyn Platform>, rng: StdRng) -> Self {
        let source = Arc::clone(&platform);
        let clock = Box::new(move || source.read_wall_clock());
        Self { rng, clock, limits: Limits::default(), platform }
    }

    pub(crate) fn get_unix_seconds(&self) -> u64 {
        (self.clock)().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}
