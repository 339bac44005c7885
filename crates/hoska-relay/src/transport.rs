//! Outgoing TLS connections, and single frames on an asynchronous stream.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::BytesMut;
use hoska_net::{tcp, tls};
use hoska_wire::signature::SigningKey;
use hoska_wire::{RelayEntry, codec};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;

/// Opens a connection to `relay` that offers the ALPN names `protocols`. The TCP and TLS handshakes
/// each take a round trip, and each has `handshake_timeout`.
pub(crate) async fn connect_to_relay(
    relay: &RelayEntry,
    protocols: &[&[u8]],
    client_key: &SigningKey,
    handshake_timeout: Duration,
) -> io::Result<TlsStream<TcpStream>> {
    let socket = timeout(handshake_timeout, tcp::connect(&relay.address)).await??;
    let mut config = Arc::unwrap_or_clone(tls::build_client_config(client_key, relay.id));
    config.alpn_protocols = protocols.iter().map(|name| name.to_vec()).collect();
    let connector = TlsConnector::from(Arc::new(config));
    let stream =
        timeout(handshake_timeout, connector.connect(tls::get_server_name(), socket)).await??;
    tcp::record_handshake(&relay.address);
    Ok(stream)
}

pub(crate) async fn write_frame(
    stream: &mut (impl AsyncWrite + Unpin),
    frame: &impl Serialize,
) -> io::Result<()> {
    let mut bytes = Vec::new();
    codec::write_frame(frame, &mut bytes);
    stream.write_all(&bytes).await?;
    stream.flush().await
}

/// Reads the only frame that the other side sends.
pub(crate) async fn read_frame<T: DeserializeOwned>(
    stream: &mut (impl AsyncRead + Unpin),
) -> io::Result<T> {
    let mut buffer = BytesMut::new();
    loop {
        if let Some(payload) = codec::split_frame(&mut buffer).map_err(io::Error::other)? {
            return codec::decode(&payload).map_err(io::Error::other);
        }
        if stream.read_buf(&mut buffer).await? == 0 {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
    }
}
