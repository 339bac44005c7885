//! The connections of devices and relays: name resolution, TCP, WebSockets, and TLS with pinned keys.

#[cfg(not(target_family = "wasm"))]
mod proxy;
#[cfg(not(target_family = "wasm"))]
mod resolver;
#[cfg(not(target_family = "wasm"))]
pub mod routes;
#[cfg(not(target_family = "wasm"))]
pub mod tcp;
pub mod tls;
#[cfg(not(target_family = "wasm"))]
pub mod websocket;
