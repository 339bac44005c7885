//! Unwraps the connections that arrive as WebSockets, on any listening socket.

use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use hoska_net::websocket::{self, TunnelStream};
use parking_lot::Mutex;
use rustls::ServerConfig;
use rustls::server::{Acceptor, ClientHello};
use tokio::net::TcpStream;
use tokio_rustls::{LazyConfigAcceptor, StartHandshake};

use super::connect::ListenerState;
use super::handshake_table::HandshakeId;
use crate::config::{CertificateFiles, WebSocketConfig};
use crate::files::{self, FileError};

const RELOAD_INTERVAL: Duration = Duration::from_secs(5);
/// Begins the name of every ALPN protocol of the pinned-key TLS.
const PROTOCOL_PREFIX: &[u8] = b"hoska";

pub(super) struct WebSocketState {
    config: WebSocketConfig,
    tls_config: Mutex<Option<Arc<ServerConfig>>>,
}

impl WebSocketState {
    pub fn load(config: WebSocketConfig) -> Result<Arc<Self>, FileError> {
        let tls_config = config.certificate.as_ref().map(load_certificate).transpose()?;
        Ok(Arc::new(Self { config, tls_config: Mutex::new(tls_config) }))
    }

    /// Adopts a renewed certificate. Files that are invalid, or half replaced, leave the previous one.
    pub async fn reload_certificate(self: Arc<Self>) {
        let mut has_failed = false;
        while let Some(files) = self.config.certificate.clone() {
            tokio::time::sleep(RELOAD_INTERVAL).await;
            let load = tokio::task::spawn_blocking(move || load_certificate(&files));
            let Ok(result) = load.await else { return };
            let was_failing = std::mem::replace(&mut has_failed, result.is_err());
            match result {
                Ok(tls_config) => *self.tls_config.lock() = Some(tls_config),
                Err(_) if was_failing => {}
                Err(error) => tracing::warn!(%error, "keeping the previous certificate"),
            }
        }
    }

    fn is_trusted_proxy(&self, address: IpAddr) -> bool {
        let address = address.to_canonical();
        address.is_loopback() || self.config.trusted_proxies.contains(&address)
    }
}

fn load_certificate(paths: &CertificateFiles) -> Result<Arc<ServerConfig>, FileError> {
    let (chain, key) = (files::read_text(&paths.chain_file)?, files::read_text(&paths.key_file)?);
    websocket::build_server_config(chain.as_bytes(), key.as_bytes())
        .map_err(|error| FileError::invalid(&paths.chain_file, error))
}

fn is_pinned_key_tls(hello: &ClientHello<'_>) -> bool {
    hello.alpn().is_some_and(|mut names| names.any(|name| name.starts_with(PROTOCOL_PREFIX)))
}

impl ListenerState {
    /// Reads up to the `ClientHello` of the pinned-key TLS, which may be inside a WebSocket.
    pub async fn receive_client_hello(
        &self,
        socket: TcpStream,
        id: HandshakeId,
    ) -> io::Result<StartHandshake<TunnelStream>> {
        let mut first_byte = [0];
        socket.peek(&mut first_byte).await?;
        let mut stream = TunnelStream::new(socket);
        if !b"GET".starts_with(&first_byte) {
            let start = LazyConfigAcceptor::new(Acceptor::default(), stream).await?;
            let config = self.websocket.tls_config.lock().clone();
            let Some(config) = config.filter(|_| !is_pinned_key_tls(&start.client_hello())) else {
                return Ok(start);
            };
            let permit = self.wait_for_permit(&start.io.socket, id, true).await?;
            stream =
                TunnelStream::from_tls(permit.run_handshake(start.into_stream(config)).await?)?;
        }
        stream.socket.set_nodelay(true)?;
        // A flood through a proxy must give way to the other devices behind that proxy.
        if let Some(client_address) = websocket::accept_upgrade(&mut stream).await?
            && self.websocket.is_trusted_proxy(stream.socket.peer_addr()?.ip())
        {
            self.handshakes.lock().set_source(id, client_address);
        }
        LazyConfigAcceptor::new(Acceptor::default(), stream).await
    }
}
