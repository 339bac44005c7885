//! The parts of the `hoska` binary that tests, benchmarks and other programs can reuse.
//!
//! - [`api`] has the HTTP routes of a device, and [`server`] serves them and the web client.
//! - [`endpoint`] finds a running device, and [`client`] calls its routes.
//! - [`process`] starts relays and devices as child processes, and [`poll`] waits for them.
//! - [`arguments`] parses the values that people type.
//! - [`verify`] checks feeds and relay disks against the guarantees.

pub mod api;
pub mod arguments;
pub mod client;
pub mod endpoint;
pub mod poll;
#[cfg(unix)]
pub mod process;
pub mod server;
pub mod verify;
mod web;

pub use hoska_api::{Error, ErrorBody, ErrorCode};
