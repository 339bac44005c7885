//! What a relay needs to wake a closed app with a Web Push (RFC 8030).

use std::fmt;

use serde::{Deserialize, Serialize};

/// The longest `endpoint`.
pub const MAX_ENDPOINT_LENGTH: usize = 2048;

/// A browser's push subscription. Whoever has it can make that browser show a notification.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PushSubscription {
    /// The URL at the browser's push service.
    pub endpoint: String,
    /// The browser's P-256 key `p256dh`, in SEC 1 encoding (RFC 8291).
    pub public_key: Vec<u8>,
    /// The browser's secret `auth` (RFC 8291).
    pub auth_secret: [u8; 16],
    /// The private half of the `applicationServerKey` (RFC 8292). The app generates it, so relays
    /// share no key.
    pub signing_key: [u8; 32],
}

impl fmt::Debug for PushSubscription {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.debug_struct("PushSubscription").finish_non_exhaustive()
    }
}
