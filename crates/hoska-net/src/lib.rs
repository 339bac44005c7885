//! The connections of devices and relays: name resolution, TCP, and TLS with pinned keys.

#[cfg(not(target_family = "wasm"))]
mod resolver;
#[cfg(not(target_family = "wasm"))]
pub mod tcp;
pub mod tls;
