//! The errors of device operations.

use std::path::{Path, PathBuf};

/// A failed operation. It has changed nothing in the store, except possibly after
/// [`Error::SyncFailed`] or [`Error::Stopped`].
#[derive(Debug, thiserror::Error)]
#[non_exhaustive]
pub enum Error {
    /// An argument is malformed or exceeds a limit.
    #[error("invalid {parameter}: {reason}")]
    InvalidArgument {
        /// The name of the argument.
        parameter: &'static str,
        /// What is wrong with it.
        reason: String,
    },
    /// The device knows no such object.
    #[error("{kind} {id} was not found")]
    NotFound {
        /// `group`, `message`, `operation` and so on.
        kind: &'static str,
        /// The ID that was requested.
        id: String,
    },
    /// The membership rules forbid the operation.
    #[error("operation is not permitted: {0}")]
    NotPermitted(String),
    /// A send can no longer be cancelled or edited.
    #[error("the message is already sealed, and may have left this device")]
    AlreadySealed,
    /// A composition no longer has the version that the caller has read.
    #[error("another client has changed or sent the composition; read it again")]
    CompositionChanged,
    /// The composition that would receive an edited send has other input.
    #[error("the composition has other input; send or clear it, or pass another composition_id")]
    CompositionInUse,
    /// The device does not belong to a user yet.
    #[error("device is not linked to a user")]
    NotLinked,
    /// Relays respond, but no comparison of the group with them has ended in time.
    #[error(
        "group {0} is not synced with the relays, which may have a removal that this device lacks; repeat the call, or make it in offline mode"
    )]
    NotSynced(crate::model::GroupId),
    /// A quota of the store is exhausted. The input was not accepted and can be offered again.
    #[error("{name} has reached its limit of {limit}")]
    QuotaExceeded {
        /// The quota.
        name: &'static str,
        /// Its value.
        limit: u64,
    },
    /// The operation would use the space that is kept for control and urgent events.
    #[error(
        "the disk is full, so the device takes only urgent messages and membership changes; free space, or delete files or conversations"
    )]
    StorageFull,
    /// A deletion could destroy the only copy of this many events.
    #[error(
        "{0} imported events are not on two relays yet, so this device may have their only copy; connect first, or force the deletion"
    )]
    UnsavedImports(u64),
    /// The directory has no store.
    #[error("{} has no device store", .0.display())]
    StoreMissing(PathBuf),
    /// The directory already has a store.
    #[error("{} already has a device store", .0.display())]
    StoreExists(PathBuf),
    /// Another process has the store open.
    #[error("the device store in {} is in use by another process", .0.display())]
    StoreLocked(PathBuf),
    /// The store's files are encrypted, and the environment has no secret.
    #[error("the device store in {} is locked, and needs its passphrase or key", .0.display())]
    SecretRequired(PathBuf),
    /// The directory has no backup.
    #[error("{} has no backup", .0.display())]
    BackupMissing(PathBuf),
    /// The directory already has a backup.
    #[error("{} already has a backup", .0.display())]
    BackupExists(PathBuf),
    /// A backup fails its integrity check.
    #[error("the backup {} is truncated or damaged; nothing was restored", .0.display())]
    DamagedBackup(PathBuf),
    /// Another backup of the store has not finished.
    #[error("another backup of the device store is in progress")]
    BackupInProgress,
    /// A later release wrote the store.
    #[error("device store has format version {found}; this release supports {supported}")]
    UnsupportedStoreVersion {
        /// The store's version.
        found: u32,
        /// The highest version that this release opens.
        supported: u32,
    },
    /// Stored data does not decode.
    #[error("device store is corrupt: {0}")]
    Corrupt(String),
    /// A stored event no longer matches its ID. The device requests it from relays and members.
    #[error(
        "the stored copy of event {0} is damaged; it is fetched again when the device is connected"
    )]
    DamagedEvent(crate::model::EventId),
    /// SQLite failed, for example because the disk is full.
    #[error("device store failed: {0}")]
    Store(#[from] rusqlite::Error),
    /// An fsync failed. The engine refuses every operation until the store is opened again, which
    /// decides whether the last write took effect.
    #[error(
        "fsync of the device store failed; restart the device and check whether the last write took effect"
    )]
    SyncFailed,
    /// A file operation failed.
    #[error("cannot access {}: {source}", path.display())]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// The device has shut down.
    #[error("device has shut down")]
    Stopped,
}

/// What a caller can do about an [`Error`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ErrorCategory {
    /// Correct the arguments.
    InvalidArgument,
    /// Correct the ID, or wait until the object arrives.
    NotFound,
    /// The user or device lacks the right.
    NotPermitted,
    /// The device or its store is in another state than the operation requires.
    Conflict,
    /// Retry when there is space.
    StorageFull,
    /// A failure of the device.
    Internal,
}

impl From<hoska_gate::Error> for Error {
    fn from(error: hoska_gate::Error) -> Self {
        match error {
            hoska_gate::Error::Store(error) => Self::Store(error),
            hoska_gate::Error::Full(limit) => {
                Self::QuotaExceeded { name: "the number of held events", limit }
            }
            hoska_gate::Error::Unresolved(_) => Self::from_corruption(error),
        }
    }
}

impl From<hoska_group::AuthorError> for Error {
    fn from(error: hoska_group::AuthorError) -> Self {
        use hoska_group::{AuthorError, Rejection};
        match error {
            AuthorError::Invalid(Rejection::NameTooLong(_)) => Self::from_argument("name", error),
            AuthorError::Invalid(Rejection::NotMember(user)) => {
                Self::from_unknown_id("member", user)
            }
            AuthorError::Invalid(Rejection::NotLive) => {
                Self::NotPermitted("the user or this device is not a member of the group".into())
            }
            AuthorError::Invalid(Rejection::UserCount(_))
            | AuthorError::GroupFull(_)
            | AuthorError::Envelope(_) => Self::from_argument("contacts", error),
            _ => Self::NotPermitted(error.to_string()),
        }
    }
}

/// Whether `error` reports a full disk or an exhausted quota.
pub fn is_storage_full(error: &std::io::Error) -> bool {
    matches!(error.kind(), std::io::ErrorKind::StorageFull | std::io::ErrorKind::QuotaExceeded)
}

impl Error {
    /// The value of `parameter` is invalid for `reason`.
    pub fn from_argument(parameter: &'static str, reason: impl ToString) -> Self {
        Self::InvalidArgument { parameter, reason: reason.to_string() }
    }

    /// The device knows no `kind` with `id`.
    pub fn from_unknown_id(kind: &'static str, id: impl ToString) -> Self {
        Self::NotFound { kind, id: id.to_string() }
    }

    /// The call is refused because this device is revoked.
    pub fn from_revocation() -> Self {
        Self::NotPermitted(crate::model::Membership::DeviceRevoked.describe().into())
    }

    /// An operation on the file at `path` has failed.
    pub fn from_io(path: &Path, source: std::io::Error) -> Self {
        Self::Io { path: path.to_owned(), source }
    }

    /// A stored value is damaged.
    pub fn from_corruption(cause: impl ToString) -> Self {
        Self::Corrupt(cause.to_string())
    }

    /// Returns whether the group's state forbids an event, which no retry can change: the device is
    /// not live, a user is unknown, or the event would exceed a limit of the format.
    pub fn is_refused_by_rules(&self) -> bool {
        matches!(self, Self::NotPermitted(_) | Self::InvalidArgument { .. } | Self::NotFound { .. })
    }

    /// Classifies the error.
    pub fn category(&self) -> ErrorCategory {
        match self {
            Self::InvalidArgument { .. } | Self::DamagedBackup(_) => ErrorCategory::InvalidArgument,
            Self::NotFound { .. } | Self::StoreMissing(_) | Self::BackupMissing(_) => {
                ErrorCategory::NotFound
            }
            Self::NotPermitted(_) | Self::AlreadySealed | Self::SecretRequired(_) => {
                ErrorCategory::NotPermitted
            }
            Self::NotLinked
            | Self::NotSynced(_)
            | Self::CompositionChanged
            | Self::CompositionInUse
            | Self::BackupExists(_)
            | Self::UnsavedImports(_)
            | Self::BackupInProgress
            | Self::StoreExists(_)
            | Self::StoreLocked(_) => ErrorCategory::Conflict,
            Self::QuotaExceeded { .. } | Self::StorageFull => ErrorCategory::StorageFull,
            Self::Io { source, .. } if is_storage_full(source) => ErrorCategory::StorageFull,
            Self::Store(error)
                if error.sqlite_error_code() == Some(rusqlite::ErrorCode::DiskFull) =>
            {
                ErrorCategory::StorageFull
            }
            _ => ErrorCategory::Internal,
        }
    }
}
