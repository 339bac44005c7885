//! Operator requests to a running relay.

use std::io;
use std::time::Duration;

use hoska_net::tcp::resolve_address;
use hoska_wire::{Network, RelayEntry, RelayId, SignedDirectory};
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;

use crate::transport::{connect_to_relay, read_frame, write_frame};

/// The ALPN name of one exchange. The client sends the 64 bytes of its credential's signature and
/// an [`AdminRequest`], and the relay sends an [`AdminResponse`]. Any
/// credential suffices, because a directory carries its own signature.
pub(crate) const ADMIN_PROTOCOL: &[u8] = b"hoska-admin/2";

const STATUS_TIMEOUT: Duration = Duration::from_secs(3);
/// Longer, because a relay confirms a directory only after the commits that are queued before it.
const PUBLISH_TIMEOUT: Duration = Duration::from_secs(10);

/// A relay's report on itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatus {
    /// The relay.
    pub id: RelayId,
    /// The version of the directory in use.
    pub directory_version: u64,
    /// True if the relay has caught up, has no damaged event and can reach enough relays to save events.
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
    /// The number of its partitions in which the relay may lack events, or does not count toward quorums.
    pub catching_up_partition_count: u64,
    /// The number of partitions with events that some replica has not confirmed. A draining
    /// relay can be removed when this is zero.
    pub under_replicated_partition_count: u64,
    /// The relays from which this one must copy before it has caught up.
    pub awaited_relays: Vec<RelayId>,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum AdminRequest {
    Status,
    Publish(SignedDirectory),
    Directory,
}

#[derive(Serialize, Deserialize)]
pub(crate) enum AdminResponse {
    Unauthorized,
    Status(RelayStatus),
    DirectoryConflict {
        version: u64,
    },
    Directory(SignedDirectory),
    /// The credential has too many requests in progress.
    Overloaded,
    DirectoryNotSaved,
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
        source: io::Error,
    },
    /// The credential belongs to another network or has been revoked.
    #[error("relay at {address} refused the credential of the network file")]
    Unauthorized {
        /// The relay's address.
        address: String,
    },
    /// The relay uses the published directory, but would forget it at a restart.
    #[error("relay at {address} uses the directory but cannot save it; free space on its disk")]
    DirectoryNotSaved {
        /// The relay's address.
        address: String,
    },
    /// The published directory was signed with an outdated copy of the operator's files.
    #[error("relay at {address} has directory version {version}, with changes that this one lacks")]
    DirectoryConflict {
        /// The relay's address.
        address: String,
        /// The version that the relay keeps.
        version: u64,
    },
}

/// Returns the status of `relay`. Times out a few seconds after the lookup of its name.
pub async fn get_status(network: &Network, relay: &RelayEntry) -> Result<RelayStatus, AdminError> {
    send_request(network, relay, AdminRequest::Status, AdminResponse::into_status).await
}

/// Sends `network.directory` to `relay`, which passes it on to relays and devices if it is newer.
pub async fn publish_directory(
    network: &Network,
    relay: &RelayEntry,
) -> Result<RelayStatus, AdminError> {
    let request = AdminRequest::Publish(network.directory.clone());
    send_request(network, relay, request, AdminResponse::into_status).await
}

/// Returns the directory that `relay` uses, which the caller must verify.
pub async fn get_directory(
    network: &Network,
    relay: &RelayEntry,
) -> Result<SignedDirectory, AdminError> {
    let extract_directory = |response| match response {
        AdminResponse::Directory(directory) => Some(directory),
        _ => None,
    };
    send_request(network, relay, AdminRequest::Directory, extract_directory).await
}

impl AdminResponse {
    fn into_status(self) -> Option<RelayStatus> {
        match self {
            Self::Status(status) => Some(status),
            _ => None,
        }
    }
}

async fn send_request<T>(
    network: &Network,
    relay: &RelayEntry,
    request: AdminRequest,
    extract_result: impl FnOnce(AdminResponse) -> Option<T>,
) -> Result<T, AdminError> {
    let is_status = matches!(request, AdminRequest::Status);
    let timeout = if is_status { STATUS_TIMEOUT } else { PUBLISH_TIMEOUT };
    let exchange = async {
        let mut stream =
            connect_to_relay(relay, &[ADMIN_PROTOCOL], &network.credential.key, timeout).await?;
        stream.write_all(&network.credential.signature.0).await?;
        write_frame(&mut stream, &request).await?;
        read_frame(&mut stream).await
    };
    // One silent name server takes longer than `timeout`. The connection then uses the cached answer.
    let result = match resolve_address(&relay.address).await {
        Ok(_) => tokio::time::timeout(timeout, exchange).await,
        Err(error) => Ok(Err(error)),
    };
    let address = relay.address.clone();
    match result.unwrap_or_else(|elapsed| Err(elapsed.into())) {
        Ok(AdminResponse::DirectoryConflict { version }) => {
            Err(AdminError::DirectoryConflict { address, version })
        }
        Ok(AdminResponse::DirectoryNotSaved) => Err(AdminError::DirectoryNotSaved { address }),
        Ok(AdminResponse::Unauthorized) => Err(AdminError::Unauthorized { address }),
        Ok(AdminResponse::Overloaded) => {
            let source = io::Error::other("the credential has too many requests in progress");
            Err(AdminError::Unreachable { address, source })
        }
        Ok(response) => extract_result(response).ok_or_else(|| {
            let source = io::Error::other("the response does not match the request");
            AdminError::Unreachable { address, source }
        }),
        Err(source) => Err(AdminError::Unreachable { address, source }),
    }
}
