//! Tunnels through the HTTP proxy that `HTTPS_PROXY` or `ALL_PROXY` names, except to `NO_PROXY`.

use std::io;
use std::sync::LazyLock;

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tungstenite::handshake::machine::TryParse;

use crate::tcp;
use crate::websocket::TunnelStream;

static MATCHER: LazyLock<Matcher> = LazyLock::new(Matcher::from_env);

pub(crate) struct Proxy(Intercept);

/// Returns the proxy for HTTPS to `address`, which has the form `host:port`.
pub(crate) fn find_proxy(address: &str) -> Option<Proxy> {
    MATCHER.intercept(&format!("https://{address}").parse().ok()?).map(Proxy)
}

impl Proxy {
    /// Connects to `address` with the method `CONNECT`. The proxy resolves the name.
    pub async fn connect(&self, address: &str) -> io::Result<TcpStream> {
        let uri = self.0.uri();
        let Some(host) = uri.host().filter(|_| uri.scheme_str() == Some("http")) else {
            return Err(io::Error::other(format!("proxy {uri} is unsupported; expected http://")));
        };
        let proxy_address = format!("{host}:{}", uri.port_u16().unwrap_or(80));
        let add_context =
            |error| io::Error::other(format!("proxy {proxy_address} cannot connect: {error}"));
        let socket = self.request_tunnel(&proxy_address, address).await.map_err(add_context)?;
        tcp::record_handshake(&proxy_address);
        Ok(socket)
    }

    async fn request_tunnel(&self, proxy_address: &str, address: &str) -> io::Result<TcpStream> {
        let mut request = format!("CONNECT {address} HTTP/1.1\r\nHost: {address}\r\n");
        if let Some(credentials) = self.0.basic_auth().and_then(|value| value.to_str().ok()) {
            request += &format!("Proxy-Authorization: {credentials}\r\n");
        }
        let mut stream = TunnelStream::new(tcp::connect(proxy_address).await?);
        stream.write_all((request + "\r\n").as_bytes()).await?;
        match stream.read_head::<ProxyResponse>().await?.0 {
            200..300 => Ok(stream.socket),
            status => Err(io::Error::other(format!("it responded with status {status}"))),
        }
    }
}

/// The status of a response. tungstenite's parser refuses HTTP/1.0, with which proxies may answer.
struct ProxyResponse(u16);

impl TryParse for ProxyResponse {
    fn try_parse(bytes: &[u8]) -> tungstenite::Result<Option<(usize, Self)>> {
        let mut headers = [httparse::EMPTY_HEADER; 64];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(length) = response.parse(bytes)? else { return Ok(None) };
        Ok(response.code.map(|status| (length, Self(status))))
    }
}
