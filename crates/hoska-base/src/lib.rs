//! The types that the crates of a device share: its errors, the values of its interface, and its platform.

pub mod error;
pub mod model;
pub mod platform;
pub mod thread_pool;

pub use error::{Error, ErrorCategory};
