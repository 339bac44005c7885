//! The small files of relays and operators: keys, directories, network files and configurations.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use hoska_wire::signature::SigningKey;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// A key file is one line: this prefix, the format version, a colon and the seed in hexadecimal.
const KEY_PREFIX: &str = "hoska-secret-key-v";
const KEY_FORMAT_VERSION: u32 = 1;

/// A file that cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum FileError {
    /// The operating system refused an operation.
    #[error("cannot access {path}: {source}")]
    Io {
        /// The file or directory.
        path: PathBuf,
        /// The cause.
        source: io::Error,
    },
    /// The contents do not have the expected format.
    #[error("{path} is invalid: {reason}")]
    Invalid {
        /// The file.
        path: PathBuf,
        /// The cause.
        reason: String,
    },
}

impl FileError {
    pub(crate) fn io(path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |source| Self::Io { path: path.to_owned(), source }
    }

    pub(crate) fn invalid(path: &Path, reason: impl ToString) -> Self {
        Self::Invalid { path: path.to_owned(), reason: reason.to_string() }
    }
}

/// The one field that every version of a file has. It is read before the others.
#[derive(Deserialize)]
pub(crate) struct Versioned {
    pub format_version: u32,
}

/// Refuses the file at `path` unless its format version is `expected`.
pub(crate) fn check_version(path: &Path, found: u32, expected: u32) -> Result<(), FileError> {
    if found == expected {
        return Ok(());
    }
    Err(FileError::invalid(path, format!("it has format version {found}; expected {expected}")))
}

/// Reads the key file of an operator or a relay. No error quotes its contents.
pub fn read_key(path: &Path) -> Result<SigningKey, FileError> {
    let to_error = || {
        let reason =
            format!("expected {KEY_PREFIX}{KEY_FORMAT_VERSION}: and 64 hexadecimal digits");
        FileError::invalid(path, reason)
    };
    let text = read_text(path)?;
    let fields = text.trim().strip_prefix(KEY_PREFIX).and_then(|rest| rest.split_once(':'));
    let (version, seed) = fields.ok_or_else(to_error)?;
    check_version(path, version.parse().map_err(|_| to_error())?, KEY_FORMAT_VERSION)?;
    Ok(SigningKey::from_seed(&hoska_wire::id::parse_hex(seed).map_err(|_| to_error())?))
}

pub(crate) fn write_key(path: &Path, key: &SigningKey) -> Result<(), FileError> {
    let line = format!("{KEY_PREFIX}{KEY_FORMAT_VERSION}:{}\n", hex::encode(key.seed()));
    write_atomically(path, line.as_bytes())
}

pub(crate) fn read_text(path: &Path) -> Result<String, FileError> {
    fs::read_to_string(path).map_err(FileError::io(path))
}

/// Reads a JSON file, such as a signed directory.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    serde_json::from_str(&read_text(path)?).map_err(|error| FileError::invalid(path, error))
}

/// Durably replaces a JSON file, such as a network file. Only its owner can read it.
pub fn write_json(path: &Path, value: &impl Serialize) -> Result<(), FileError> {
    let json =
        serde_json::to_string_pretty(value).map_err(|error| FileError::invalid(path, error))?;
    write_atomically(path, format!("{json}\n").as_bytes())
}

/// Creates `directory` and its missing ancestors, and syncs the parent of each one it created.
pub(crate) fn create_directory(directory: &Path) -> io::Result<()> {
    let directory = std::path::absolute(directory)?;
    let missing_count = directory.ancestors().take_while(|path| !path.exists()).count();
    // Whoever can write a directory can replace the keys in it.
    fs::DirBuilder::new().recursive(true).mode(0o755).create(&directory)?;
    directory.ancestors().skip(1).take(missing_count).try_for_each(sync_directory)
}

/// Makes the entries of `directory` durable.
pub(crate) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

/// Durably replaces `path`, creating its parent. The file has the mode 0600 of a temporary file.
pub(crate) fn write_atomically(path: &Path, contents: &[u8]) -> Result<(), FileError> {
    let write = || {
        let path = std::path::absolute(path)?;
        let parent = path.parent().ok_or(io::ErrorKind::IsADirectory)?;
        create_directory(parent)?;
        let mut file = tempfile::NamedTempFile::new_in(parent)?;
        file.write_all(contents)?;
        file.as_file().sync_all()?;
        file.persist(&path)?;
        sync_directory(parent)
    };
    write().map_err(FileError::io(path))
}
