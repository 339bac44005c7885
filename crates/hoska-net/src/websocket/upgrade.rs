//! The HTTP exchange that opens a WebSocket.

use std::io;
use std::net::IpAddr;

use hoska_wire::address::parse_websocket_url;
use rustls::pki_types::ServerName;
use tokio::io::AsyncWriteExt;
use tokio_rustls::TlsConnector;
use tungstenite::client::IntoClientRequest;
use tungstenite::handshake::{client, derive_accept_key, server};
use tungstenite::http::StatusCode;
use tungstenite::http::header::SEC_WEBSOCKET_ACCEPT;
use tungstenite::protocol::Role;

use super::TunnelStream;
use super::certificates::CLIENT_CONFIG;
use crate::{proxy, tcp};

const REFUSAL: &[u8] = b"HTTP/1.1 426 Upgrade Required\r\nUpgrade: websocket\r\n\
    Connection: close\r\nContent-Length: 0\r\n\r\n";

/// Opens a stream to `url`. For `wss`, it uses the proxy that the environment names.
pub async fn connect(url: &str) -> io::Result<TunnelStream> {
    let (address, is_secure) = parse_websocket_url(url).map_err(io::Error::other)?;
    let request = url.into_client_request().map_err(io::Error::other)?;
    let proxy = if is_secure { proxy::find_proxy(&address)? } else { None };
    let mut stream = TunnelStream::new(match &proxy {
        Some(proxy) => proxy.connect(&address).await?,
        None => tcp::connect(&address).await?,
    });
    if is_secure {
        let host = request.uri().host().unwrap_or_default().trim_matches(['[', ']']);
        let name = ServerName::try_from(host.to_owned()).map_err(io::Error::other)?;
        let handshake = TlsConnector::from(CLIENT_CONFIG.clone()).connect(name, stream);
        stream = TunnelStream::from_tls(handshake.await?)?;
    }
    let (head, key) = client::generate_request(request).map_err(io::Error::other)?;
    stream.write_all(&head).await?;
    stream.flush().await?;
    let response: client::Response = stream.read_head().await?;
    let accept_key = response.headers().get(SEC_WEBSOCKET_ACCEPT);
    if response.status() != StatusCode::SWITCHING_PROTOCOLS
        || accept_key.is_none_or(|it| *it != derive_accept_key(key.as_bytes()))
    {
        let status = response.status();
        return Err(io::Error::other(format!("{url} responded with {status}, not a WebSocket")));
    }
    tcp::record_handshake(&address);
    stream.start_framing(Role::Client)?;
    Ok(stream)
}

/// Answers the request on `stream`, and returns the address that the last proxy has put into
/// `X-Forwarded-For`. Any path and origin will do, because no cookie authorizes anything.
pub async fn accept_upgrade(stream: &mut TunnelStream) -> io::Result<Option<IpAddr>> {
    let request: server::Request = stream.read_head().await?;
    let mut head = Vec::new();
    let result =
        server::create_response(&request).and_then(|it| server::write_response(&mut head, &it));
    stream.write_all(if result.is_ok() { &head } else { REFUSAL }).await?;
    stream.flush().await?;
    result.map_err(io::Error::other)?;
    stream.start_framing(Role::Server)?;
    let header = request.headers().get_all("x-forwarded-for").iter().next_back();
    Ok(header.and_then(|it| it.to_str().ok()?.rsplit(',').next()?.trim().parse().ok()))
}
