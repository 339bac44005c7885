//! The values of command-line arguments that have a syntax of their own.

use std::net::{AddrParseError, SocketAddr};

pub use hoska_device::text::parse_location;
use hoska_device::text::{is_blank, normalize_text};
#[cfg(unix)]
use hoska_relay::provision::RelaySpec;
use hoska_wire::address::{AddressError, check_address};

/// Parses a name by which commands can find a user or a group later.
pub fn parse_name(text: &str) -> Result<String, &'static str> {
    if is_blank(text) { Err("a name must not be blank") } else { Ok(text.to_owned()) }
}

/// Parses `IP:PORT`.
pub fn parse_socket_address(text: &str) -> Result<SocketAddr, AddrParseError> {
    normalize_text(text).parse()
}

/// Parses `HOST:PORT`.
pub fn parse_peer_address(text: &str) -> Result<String, AddressError> {
    let address = normalize_text(text);
    check_address(&address).map(|_| address)
}

/// Parses `HOST:PORT[,zone=NAME][,listen=IP:PORT][,metrics=IP:PORT][,url=URL]`.
#[cfg(unix)]
pub fn parse_relay_spec(text: &str) -> Result<RelaySpec, String> {
    let text = normalize_text(text);
    let mut parts = text.split(',').map(str::trim).filter(|part| !part.is_empty());
    let mut spec = RelaySpec::new(parts.next().unwrap_or_default());
    for part in parts {
        let parse_address =
            |value: &str| value.parse().map_err(|_| format!("{part:?} has no valid IP:PORT"));
        let (name, value) = part.split_once('=').unwrap_or_default();
        match (name.trim().to_lowercase().as_str(), value.trim()) {
            ("zone", "") => return Err(format!("{part:?} has no zone name")),
            // Two spellings of one zone must not count as two failure domains.
            ("zone", zone) => spec.zone = zone.to_lowercase(),
            ("listen", value) => spec.listen_address = Some(parse_address(value)?),
            ("metrics", value) => spec.metrics_address = Some(parse_address(value)?),
            ("url", url) => spec.websocket_url = Some(url.to_owned()),
            _ => return Err(format!("{part:?} is not zone=, listen=, metrics= or url=")),
        }
    }
    Ok(spec)
}
