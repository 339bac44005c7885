//! A relay stores and forwards ciphertext. It cannot decrypt or validate the contents of an event.

pub mod admin;
pub mod config;
pub mod files;
pub mod provision;
mod runtime;

pub use config::{Limits, RelayConfig};
pub use runtime::{ServeError, serve};
