//! Opens the byte streams that carry TLS.

use std::io;
use std::pin::Pin;

use hoska_wire::RelayEntry;
use tokio::io::{AsyncRead, AsyncWrite};

/// A reliable, ordered byte stream.
pub trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<T: AsyncRead + AsyncWrite + Send + Unpin> Stream for T {}

/// The result of [`Connector::connect`].
pub type ConnectFuture = Pin<Box<dyn Future<Output = io::Result<Box<dyn Stream>>> + Send>>;

/// Opens streams, for example through a proxy or over a simulated link.
///
/// The future and the stream are polled on the writer thread, inside a tokio runtime that does not
/// run during a commit. Spawn tasks that need accurate timing on another runtime's handle.
pub trait Connector: Send + Sync {
    /// Connects to `address`, which has the form `host:port`.
    fn connect(&self, address: &str) -> ConnectFuture;

    /// Connects to a relay, by default at its address.
    fn connect_to_relay(&self, relay: &RelayEntry) -> ConnectFuture {
        self.connect(&relay.address)
    }
}

/// Opens TCP connections, over whichever of IPv6 and IPv4 works first. If a relay's address is
/// unreachable, it uses that relay's WebSocket, through `HTTPS_PROXY` if the URL is `wss`.
#[cfg(not(target_family = "wasm"))]
#[derive(Clone, Copy, Debug)]
pub struct TcpConnector;

#[cfg(not(target_family = "wasm"))]
impl Connector for TcpConnector {
    fn connect(&self, address: &str) -> ConnectFuture {
        let address = address.to_owned();
        Box::pin(async move {
            let stream = hoska_net::tcp::connect(&address).await?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }

    fn connect_to_relay(&self, relay: &RelayEntry) -> ConnectFuture {
        let relay = relay.clone();
        Box::pin(async move {
            let stream = hoska_net::routes::connect_to_relay(&relay).await?;
            Ok(Box::new(stream) as Box<dyn Stream>)
        })
    }
}
