//! A byte stream inside a WebSocket (RFC 6455), for browsers and for networks that allow only HTTPS.
//!
//! The stream carries the pinned-key TLS of [`crate::tls`], so neither the outer TLS nor a proxy is
//! trusted. Message boundaries have no meaning.

mod certificates;
mod frames;
mod stream;
mod tunnel;
mod upgrade;

pub use self::certificates::{CertificateError, build_server_config};
pub use self::stream::TunnelStream;
pub use self::tunnel::Tunnel;
pub use self::upgrade::{accept_upgrade, connect};
