//! Tells apart the processes that have one relay's key, such as a replaced machine that runs again.
//! The relay is the process at its directory address. See `journal/duplicate-relays.md`.
//!
//! Each process has a random ALPN name, which it offers after the protocol when it dials, and prefers
//! when it accepts. A handshake with the directory address therefore shows whether it has dialed.

use std::collections::HashMap;
use std::sync::atomic::AtomicU64;
use std::sync::{Arc, Weak};

use hoska_wire::RelayId;
use parking_lot::Mutex;

const NAME_PREFIX: &str = "hoska-instance/";

/// Lives as long as a connection to a relay.
pub(super) type LinkToken = Arc<()>;

pub(super) struct Instances {
    /// The ALPN name of this process.
    pub own_name: Vec<u8>,
    /// The connections of other processes that were refused.
    pub refusal_count: AtomicU64,
    /// The token that all connections to each relay share.
    tokens: Mutex<HashMap<RelayId, Weak<()>>>,
}

impl Instances {
    pub fn new() -> Self {
        let own_name = format!("{NAME_PREFIX}{:016x}", rand::random::<u64>()).into_bytes();
        Self { own_name, refusal_count: 0.into(), tokens: Mutex::default() }
    }

    /// Returns the token for a new connection to `relay`, and whether another one is open.
    pub fn acquire_token(&self, relay: RelayId) -> (LinkToken, bool) {
        let mut tokens = self.tokens.lock();
        if let Some(token) = tokens.get(&relay).and_then(Weak::upgrade) {
            return (token, true);
        }
        let token = LinkToken::default();
        tokens.retain(|_, token| token.strong_count() > 0);
        tokens.insert(relay, Arc::downgrade(&token));
        (token, false)
    }
}

pub(super) fn is_instance_name(name: &[u8]) -> bool {
    name.starts_with(NAME_PREFIX.as_bytes())
}
