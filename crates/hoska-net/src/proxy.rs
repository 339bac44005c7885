//! Tunnels through the HTTP proxy that `HTTPS_PROXY` or `ALL_PROXY` names, except to `NO_PROXY`.

use std::sync::LazyLock;
use std::{env, io};

use hyper_util::client::proxy::matcher::{Intercept, Matcher};
use tokio::io::AsyncWriteExt;
use tokio::net::TcpStream;
use tungstenite::handshake::machine::TryParse;

use crate::tcp;
use crate::websocket::TunnelStream;

static MATCHER: LazyLock<Result<Matcher, String>> = LazyLock::new(build_matcher);

pub(crate) struct Proxy(Intercept);

/// Returns the proxy for HTTPS to `address`, which has the form `host:port`.
pub(crate) fn find_proxy(address: &str) -> io::Result<Option<Proxy>> {
    let matcher = MATCHER.as_ref().map_err(|message| io::Error::other(message.clone()))?;
    let uri = format!("https://{address}").parse().map_err(io::Error::other)?;
    Ok(matcher.intercept(&uri).map(Proxy))
}

/// `Matcher::from_env` would ignore an invalid URL. The error omits it, because it has a password.
fn build_matcher() -> Result<Matcher, String> {
    let proxy = read_first_variable(&["HTTPS_PROXY", "https_proxy", "ALL_PROXY", "all_proxy"]);
    let (name, url) = proxy.unwrap_or_default();
    let (_, exceptions) = read_first_variable(&["NO_PROXY", "no_proxy"]).unwrap_or_default();
    // Users type `DOMAIN\user` and the spaces of a password literally.
    let url = url.trim().replace('\\', "%5C").replace(' ', "%20");
    Matcher::builder().https(url).no(exceptions).build_strict().map_err(|_| {
        format!(
            "{name} is invalid; expected http://[USER:PASSWORD@]HOST:PORT, with percent-encoded \
             USER and PASSWORD"
        )
    })
}

/// Returns the name and the value of the first of `names` that is set and not empty.
fn read_first_variable(names: &[&'static str]) -> Option<(&'static str, String)> {
    names.iter().find_map(|&name| {
        let value = env::var_os(name).filter(|value| !value.is_empty())?;
        Some((name, value.to_string_lossy().into_owned()))
    })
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
