//! Gives the errors of the relay's and the operator's commands their codes.

use hoska_relay::ServeError;
use hoska_relay::admin::AdminError;
use hoska_relay::files::FileError;
use hoska_relay::provision::ProvisionError;

use crate::{Error, ErrorCode};

impl From<FileError> for Error {
    fn from(error: FileError) -> Self {
        let code = match &error {
            FileError::Io { source, .. } => source.kind().into(),
            FileError::Invalid { .. } => ErrorCode::InvalidArgument,
        };
        Self::new(code, error)
    }
}

impl From<ProvisionError> for Error {
    fn from(error: ProvisionError) -> Self {
        match error {
            ProvisionError::File(error) => error.into(),
            ProvisionError::AlreadyExists(_) => Self::new(ErrorCode::Conflict, error),
            ProvisionError::UnknownRelay(_) => Self::new(ErrorCode::NotFound, error),
            _ => Self::invalid_argument(error),
        }
    }
}

impl From<ServeError> for Error {
    fn from(error: ServeError) -> Self {
        match error {
            ServeError::File(error) => error.into(),
            ServeError::NotInDirectory(_) => Self::invalid_argument(error),
            ServeError::Listen { ref source, .. } => Self::new(source.kind().into(), error),
            _ => Self::new(ErrorCode::Internal, error),
        }
    }
}

impl From<AdminError> for Error {
    fn from(error: AdminError) -> Self {
        Self::new(ErrorCode::Unavailable, error)
    }
}
