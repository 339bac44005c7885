//! What an engine takes from outside its store.

use std::sync::Arc;
use std::time::SystemTime;

use hoska_base::platform::Platform;
use hoska_gate::Limits;
use rand::rngs::StdRng;
use zeroize::Zeroizing;

/// What unlocks a store.
#[derive(Clone)]
pub enum StoreSecret {
    /// One line of at least ten characters. Each attempt takes 128 MiB and a few tenths of a second.
    Passphrase(Zeroizing<String>),
    /// Random bytes, which an application keeps in the system's key store.
    Key(Zeroizing<[u8; 32]>),
}

impl StoreSecret {
    /// Returns the secret of a passphrase.
    pub fn from_passphrase(passphrase: impl Into<String>) -> Self {
        Self::Passphrase(Zeroizing::new(passphrase.into()))
    }
}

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
    /// Opens a locked store, or locks a new one. The engine does not keep it.
    pub store_secret: Option<StoreSecret>,
}

impl Environment {
    /// Uses the wall clock of `platform`, and the default limits.
    pub fn new(platform: Arc<dyn Platform>, rng: StdRng) -> Self {
        let source = Arc::clone(&platform);
        let clock = Box::new(move || source.read_wall_clock());
        Self { rng, clock, limits: Limits::default(), platform, store_secret: None }
    }

    pub(crate) fn get_unix_seconds(&self) -> u64 {
        (self.clock)().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_secs()
    }
}
