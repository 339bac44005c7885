//! The `HOST:PORT` addresses that people type for relays and other devices.

use std::net::SocketAddr;

/// Text that cannot be the destination of a connection.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("address {address:?} is invalid: {reason}")]
pub struct AddressError {
    address: String,
    reason: &'static str,
}

/// Checks that `address` can be the destination of a connection, and returns its port.
pub fn check_address(address: &str) -> Result<u16, AddressError> {
    let build_error = |reason| AddressError { address: address.to_owned(), reason };
    let (host, port) = (address.rsplit_once(':'))
        .and_then(|(host, port)| Some((host, port.parse().ok().filter(|&port| port != 0)?)))
        .ok_or_else(|| build_error("expected HOST:PORT with a nonzero port"))?;
    let is_name_byte = |byte: u8| byte.is_ascii_alphanumeric() || b"-._".contains(&byte);
    match address.parse::<SocketAddr>() {
        Ok(socket) if socket.ip().is_unspecified() => {
            Err(build_error("expected the address at which other machines reach the host"))
        }
        Err(_) if host.is_empty() || !host.bytes().all(is_name_byte) => Err(build_error(
            "expected an ASCII host name, an IPv4 address or an IPv6 address in brackets",
        )),
        _ => Ok(port),
    }
}

/// Returns the `HOST:PORT` of a `ws` or `wss` URL, and whether it uses TLS.
pub fn parse_websocket_url(url: &str) -> Result<(String, bool), AddressError> {
    let build_error = |reason| AddressError { address: url.to_owned(), reason };
    let (remainder, is_secure, default_port) = match url.split_once("://") {
        Some(("ws", remainder)) => (remainder, false, 80),
        Some(("wss", remainder)) => (remainder, true, 443),
        _ => return Err(build_error("expected a URL that starts with wss:// or ws://")),
    };
    let (authority, path) = remainder.split_once('/').unwrap_or((remainder, ""));
    if !path.bytes().all(|byte| byte.is_ascii_alphanumeric() || b"-._~/%?=&".contains(&byte)) {
        return Err(build_error("expected a percent-encoded path"));
    }
    let address = match authority.contains(':') && !authority.ends_with(']') {
        true => authority.to_owned(),
        false => format!("{authority}:{default_port}"),
    };
    check_address(&address).map_err(|error| build_error(error.reason))?;
    Ok((address, is_secure))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn websocket_url_has_a_default_port() {
        for (url, address, is_secure) in [
            ("wss://a.example", "a.example:443", true),
            ("wss://[2001:db8::1]/hoska?relay=1", "[2001:db8::1]:443", true),
            ("ws://127.0.0.1:7400/", "127.0.0.1:7400", false),
        ] {
            assert_eq!(parse_websocket_url(url), Ok((address.to_owned(), is_secure)));
        }
        for url in ["https://a", "wss://", "wss://user@a", "wss://a:0", "wss://a/b\r\nc"] {
            assert!(parse_websocket_url(url).is_err(), "{url}");
        }
    }

    #[test]
    fn only_connectable_addresses_are_accepted() {
        for address in ["Relay-1.example.:7400", "192.0.2.1:7400", "[2001:db8::1]:7400"] {
            assert_eq!(check_address(address), Ok(7400));
        }
        let invalid_hosts = ["", " a", "a b", "https://a", "::1", "0.0.0.0", "[::]"];
        for address in invalid_hosts.map(|host| format!("{host}:7400")) {
            assert!(check_address(&address).is_err(), "{address}");
        }
        for address in ["a", "a:0", "a:65536", "a:7400/"] {
            assert!(check_address(address).is_err(), "{address}");
        }
    }
}
