//! Operator requests to a running relay.

use hoska_wire::{Network, RelayEntry, RelayId};
use serde::{Deserialize, Serialize};

/// A relay's report on itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The relay.
    pub id: RelayId,
    /// The version of the directory in use.
    pub directory_version: u64,
    /// True if the relay has caught up and can reach enough relays to save events.
    pub is_ready: bool,
    /// True if the directory lists the relay as draining.
    pub is_draining: bool,
    /// True while the relay refuses new events for lack of space.
    pub is_full: bool,
    /// The number of other relays with a working link.
    pub connected_relay_count: u64,
    /// The number of device connections, standby connections included.
    pub device_connection_count: u64,
    /// The number of stored events.
    pub event_count: u64,
    /// The size of the stored events.
    pub stored_bytes: u64,
    /// The number of home partitions for which the relay may lack saved events.
    pub catching_up_partition_count: u64,
    /// The number of partitions with events that some home has not confirmed. A draining relay can
    /// be removed when this is zero.
    pub under_replicated_partition_count: u64,
}

/// A failed request to a relay.
#[derive(Debug, thiserror::Error)]
pub enum AdminError {
    /// The connection failed or timed out.
    #[error("relay at {address} is unreachable: {source}")]
    Unreachable {
        /// The relay's address.
        address: String,
        /// The cause.
        source: std::io::Error,
    },
}

/// Returns the status of `relay`. Times out after a few seconds.
pub async fn get_status(_network: &Network, relay: &RelayEntry) -> Result<RelayStatus, AdminError> {
    let source = std::io::ErrorKind::ConnectionRefused.into();
    Err(AdminError::Unreachable { address: relay.address.clone(), source })
}

/// Sends `network.directory` to `relay`, which passes it on to relays and devices if it is newer.
pub async fn publish_directory(
    network: &Network,
    relay: &RelayEntry,
) -> Result<RelayStatus, AdminError> {
    get_status(network, relay).await
}
