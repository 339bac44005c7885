//! The error that the HTTP API returns and the command line prints.

use std::fmt::Display;
use std::io;
use std::path::Path;

use hoska_device::ErrorCategory;
use hoska_device::text::describe_error;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// What a caller can do about an error. The codes are stable; messages are not.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// An argument, a request body or a file is malformed.
    InvalidArgument,
    /// The bearer token is missing or wrong.
    Unauthorized,
    /// The request has a foreign `Host` or `Origin`.
    ForbiddenOrigin,
    /// The membership rules or the operating system forbid the operation.
    NotPermitted,
    /// There is no such route, object or file.
    NotFound,
    /// The route does not have this method.
    MethodNotAllowed,
    /// The device or its store is in another state than the operation requires.
    Conflict,
    /// The store is locked, and the device does not have its passphrase.
    Locked,
    /// The request body exceeds its limit.
    BodyTooLarge,
    /// The disk or a quota is full. Nothing was lost, and the request can be repeated.
    StorageFull,
    /// A device or relay cannot be reached, or did not finish in time.
    Unavailable,
    /// Any other failure.
    Internal,
}

/// A failure with a code for programs and a message for people.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{message}")]
pub struct Error {
    /// The category.
    pub code: ErrorCode,
    /// The cause.
    pub message: String,
}

/// The body of every response with a 4xx or 5xx status.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ErrorBody {
    /// The error.
    pub error: Error,
}

impl Error {
    /// Creates an error.
    pub fn new(code: ErrorCode, message: impl Display) -> Self {
        Self { code, message: describe_error(message) }
    }

    /// Creates an error with [`ErrorCode::InvalidArgument`].
    pub fn invalid_argument(message: impl Display) -> Self {
        Self::new(ErrorCode::InvalidArgument, message)
    }

    /// Returns a function for `map_err` that names `path` in an I/O error.
    pub fn for_path(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |error| Self::from(error).add_context(format_args!("cannot access {}", path.display()))
    }

    /// Prefixes the message with `context`.
    pub fn add_context(self, context: impl Display) -> Self {
        Self::new(self.code, format_args!("{context}: {}", self.message))
    }
}

impl From<io::ErrorKind> for ErrorCode {
    fn from(kind: io::ErrorKind) -> Self {
        use io::ErrorKind::*;
        match kind {
            NotFound => Self::NotFound,
            PermissionDenied | ReadOnlyFilesystem => Self::NotPermitted,
            AddrInUse | AlreadyExists => Self::Conflict,
            StorageFull | QuotaExceeded => Self::StorageFull,
            InvalidData | InvalidInput | IsADirectory | NotADirectory => Self::InvalidArgument,
            ConnectionRefused | ConnectionReset | TimedOut | UnexpectedEof => Self::Unavailable,
            _ => Self::Internal,
        }
    }
}

impl From<io::Error> for Error {
    fn from(error: io::Error) -> Self {
        Self::new(error.kind().into(), error)
    }
}

impl From<hoska_device::Error> for Error {
    fn from(error: hoska_device::Error) -> Self {
        let code = match (error.category(), &error) {
            (_, hoska_device::Error::Stopped) => ErrorCode::Unavailable,
            (_, hoska_device::Error::SecretRequired(_)) => ErrorCode::Locked,
            (_, hoska_device::Error::Io { source, .. }) => source.kind().into(),
            (ErrorCategory::InvalidArgument, _) => ErrorCode::InvalidArgument,
            (ErrorCategory::NotFound, _) => ErrorCode::NotFound,
            (ErrorCategory::NotPermitted, _) => ErrorCode::NotPermitted,
            (ErrorCategory::Conflict, _) => ErrorCode::Conflict,
            (ErrorCategory::StorageFull, _) => ErrorCode::StorageFull,
            (ErrorCategory::Internal, _) => ErrorCode::Internal,
        };
        Self::new(code, error)
    }
}

impl From<hoska_device::StartError> for Error {
    fn from(error: hoska_device::StartError) -> Self {
        Self::new(ErrorCode::Internal, error)
    }
}
