//! The types that the crates of a device share: its errors, and the values of its interface.

pub mod error;
pub mod model;
pub mod thread_pool;

pub use error::{Error, ErrorCategory};
