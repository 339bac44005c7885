//! The connections of devices and relays: name resolution, TCP, and TLS with pinned keys.

mod resolver;
pub mod tcp;
pub mod tls;
