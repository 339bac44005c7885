//! The exception that foreign callers catch.

use hoska_device::{Error, ErrorCategory};

/// A failed operation, classified by what the caller can do. The message names the cause.
#[derive(Debug, thiserror::Error, uniffi::Error)]
#[uniffi(flat_error)]
pub enum HoskaError {
    /// Correct the arguments.
    #[error("{0}")]
    InvalidArgument(String),
    /// Correct the ID or the path, or wait until the object arrives.
    #[error("{0}")]
    NotFound(String),
    /// The user or device lacks the right.
    #[error("{0}")]
    NotPermitted(String),
    /// The device or its store is in another state than the operation requires.
    #[error("{0}")]
    Conflict(String),
    /// Retry when there is space. Nothing was lost.
    #[error("{0}")]
    StorageFull(String),
    /// The device has shut down.
    #[error("{0}")]
    Stopped(String),
    /// A failure of the device.
    #[error("{0}")]
    Internal(String),
}

impl From<Error> for HoskaError {
    fn from(error: Error) -> Self {
        let variant = match error.category() {
            _ if matches!(error, Error::Stopped) => Self::Stopped,
            ErrorCategory::InvalidArgument => Self::InvalidArgument,
            ErrorCategory::NotFound => Self::NotFound,
            ErrorCategory::NotPermitted => Self::NotPermitted,
            ErrorCategory::Conflict => Self::Conflict,
            ErrorCategory::StorageFull => Self::StorageFull,
            ErrorCategory::Internal => Self::Internal,
        };
        variant(hoska_device::text::describe_error(error))
    }
}
