//! The file through which a running device announces its API.
//!
//! A killed device leaves the file behind, and another program may listen on its port by then. So
//! the device holds a lock on the file, and a file without that lock is stale.

use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use hoska_native::{create_private_file, try_lock_file};
use serde::{Deserialize, Serialize};

use crate::{Error, ErrorCode};

/// The name of the file in a data directory.
pub const ENDPOINT_FILE: &str = "api.json";

/// Where a device's API listens, and the secret that admits a caller.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Endpoint {
    /// `http://127.0.0.1:PORT`.
    pub url: String,
    /// The bearer token. Every start of a device generates a new one.
    pub token: String,
    /// The device's [`get_program_version`]. Earlier releases do not write it.
    #[serde(default)]
    pub version: String,
}

/// Returns the release of this program and the version of its device store.
pub fn get_program_version() -> String {
    format!("{}+store.{}", env!("CARGO_PKG_VERSION"), hoska_device::STORE_FORMAT_VERSION)
}

/// An endpoint file that clients cannot find yet. Dropping it removes the file.
pub struct StagedEndpoint {
    path: PathBuf,
    file: tempfile::NamedTempFile,
}

/// Holds the lock on an endpoint file, and removes the file when it is dropped.
pub struct PublishedEndpoint {
    path: PathBuf,
    _lock: File,
}

impl Endpoint {
    /// Returns the endpoint of the device that is running in `data_directory`, if there is one.
    pub fn find(data_directory: &Path) -> Result<Option<Self>, Error> {
        let path = data_directory.join(ENDPOINT_FILE);
        let file = match File::open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result.map_err(Error::for_path(&path))?,
        };
        match try_lock_file(&file, true) {
            Ok(()) => Ok(None),
            Err(TryLockError::WouldBlock) => {
                serde_json::from_reader(io::BufReader::new(file)).map(Some).map_err(|error| {
                    Error::invalid_argument(format_args!("{} is invalid: {error}", path.display()))
                })
            }
            Err(TryLockError::Error(error)) => Err(Error::for_path(&path)(error)),
        }
    }

    /// Fails unless the device has this program's version. Another one ignores the fields that it
    /// does not know, such as a backup's passphrase.
    pub fn check_version(&self) -> Result<(), Error> {
        let expected = get_program_version();
        let message = format!(
            "the running `hoska device` does not have this program's version {expected}; restart it"
        );
        (self.version == expected).then_some(()).ok_or(Error::new(ErrorCode::Conflict, message))
    }

    /// Returns a new link that opens the web client once. A browser's history keeps the link, so it
    /// has a code that the page exchanges for the token.
    pub fn get_web_link(&self) -> String {
        format!("{}/#code={}", self.url, crate::api::create_link_code(&self.token))
    }

    /// Atomically writes the file, for its owner only. Call it only with the store open, so that a
    /// second process cannot replace the file of the first.
    pub fn publish(&self, data_directory: &Path) -> Result<PublishedEndpoint, Error> {
        self.stage_file(data_directory)?.publish()
    }

    /// Writes the file under a temporary name, so that publishing it needs no further disk space.
    pub fn stage_file(&self, data_directory: &Path) -> Result<StagedEndpoint, Error> {
        let path = data_directory.join(ENDPOINT_FILE);
        // It is locked before it has its name, so that a running device never looks stale.
        let write = || {
            let mut file = tempfile::Builder::new().make_in(data_directory, create_private_file)?;
            writeln!(file, "{}", serde_json::to_string_pretty(self)?)?;
            try_lock_file(file.as_file(), false)?;
            io::Result::Ok(file)
        };
        Ok(StagedEndpoint { file: write().map_err(Error::for_path(&path))?, path })
    }
}

impl StagedEndpoint {
    /// Atomically renames the file to [`ENDPOINT_FILE`].
    pub fn publish(self) -> Result<PublishedEndpoint, Error> {
        let Self { path, file } = self;
        let result = file.persist(&path).map_err(io::Error::from);
        Ok(PublishedEndpoint { _lock: result.map_err(Error::for_path(&path))?, path })
    }
}

impl Drop for PublishedEndpoint {
    fn drop(&mut self) {
        if let Err(error) = fs::remove_file(&self.path) {
            tracing::debug!(%error, "cannot remove {ENDPOINT_FILE}");
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn file_is_locked_from_the_moment_that_it_appears() {
        for _ in 0..20 {
            let directory = tempfile::tempdir().unwrap();
            let endpoint =
                Endpoint { url: "url".into(), token: "token".into(), version: String::new() };
            std::thread::scope(|scope| {
                let publisher = scope.spawn(|| endpoint.publish(directory.path()).unwrap());
                while !directory.path().join(ENDPOINT_FILE).exists() && !publisher.is_finished() {}
                assert!(Endpoint::find(directory.path()).unwrap().as_ref() == Some(&endpoint));
                drop(publisher.join());
            });
        }
    }
}
