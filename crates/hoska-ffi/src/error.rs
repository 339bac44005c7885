//! The exception that foreign callers catch.

use std::io;

use hoska_device::{Error, ErrorCategory, StartError};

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
            ErrorCategory::Internal => match &error {
                Error::Io { source, .. } => select_io_variant(source),
                _ => Self::Internal,
            },
        };
        variant(hoska_device::text::describe_error(error))
    }
}

impl From<StartError> for HoskaError {
    fn from(error: StartError) -> Self {
        let variant = match &error {
            StartError::Listen { source, .. } => select_io_variant(source),
            _ => Self::Internal,
        };
        variant(hoska_device::text::describe_error(error))
    }
}

/// The caller chooses paths and addresses, so their errors are no failure of the device.
fn select_io_variant(error: &io::Error) -> fn(String) -> HoskaError {
    use io::ErrorKind::*;
    match error.kind() {
        NotFound => HoskaError::NotFound,
        PermissionDenied | ReadOnlyFilesystem => HoskaError::NotPermitted,
        AddrInUse | AlreadyExists => HoskaError::Conflict,
        AddrNotAvailable | InvalidInput | IsADirectory | NotADirectory => {
            HoskaError::InvalidArgument
        }
        _ => HoskaError::Internal,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrong_path_and_occupied_port_are_not_internal() {
        let error =
            Error::Io { path: "file/a".into(), source: io::ErrorKind::NotADirectory.into() };
        assert!(matches!(error.into(), HoskaError::InvalidArgument(_)));
        let address = "127.0.0.1:1".parse().unwrap();
        let error = StartError::Listen { address, source: io::ErrorKind::AddrInUse.into() };
        assert!(matches!(error.into(), HoskaError::Conflict(_)));
    }
}
