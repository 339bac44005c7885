//! The state of a device's connections, for display.

use hoska_wire::RelayId;
use serde::{Deserialize, Serialize};

/// A snapshot of the connections and of the catch-up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct Connectivity {
    /// The relay that delivers events, or `None` without a connection.
    pub edge: Option<RelayId>,
    /// The relay that audits the edge and replaces it if it fails.
    pub standby: Option<RelayId>,
    /// The round-trip time to the edge.
    pub round_trip_ms: Option<u64>,
    /// Whether every topic has been compared with a replica and nothing remains to download.
    pub is_caught_up: bool,
    /// Whether an idle edge is checked only once a minute.
    pub is_low_power: bool,
    /// The events that the catch-up has found and not yet downloaded.
    pub backlog_remaining: u64,
    /// The events that the current or latest catch-up has downloaded.
    pub backlog_downloaded: u64,
    /// The number of times that the standby has replaced the edge.
    pub failover_count: u64,
    /// The bytes of all frames received, without TLS overhead.
    pub received_bytes: u64,
    /// The bytes of all frames sent, without TLS overhead.
    pub sent_bytes: u64,
    /// The address on which the device accepts other devices.
    pub lan_address: Option<String>,
    /// The number of direct connections to other devices.
    pub lan_peer_count: usize,
    /// Why the latest connection or store operation failed. Cleared when a catch-up completes.
    pub last_error: Option<String>,
    /// Whether a relay has refused the credential as revoked or invalid, and none has accepted it since.
    #[serde(default)]
    pub is_credential_refused: bool,
    /// How many of the edge and the standby have saved the app's Web Push subscription.
    #[serde(default)]
    pub push_relay_count: usize,
    /// Why one of them has refused it.
    pub push_error: Option<String>,
}
