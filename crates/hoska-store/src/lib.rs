//! The files of a device's store: the SQLite database with its migrations, the redo log and the
//! reserve of disk space.

pub mod database;
mod directory;
pub mod encryption;
pub mod key_file;
pub mod redo_log;
pub mod reserve;
pub mod schema;
pub mod sqlite;
mod vfs_file;

pub use directory::DataDirectory;
use hoska_base::Error;
use hoska_wire::codec;
use serde::de::DeserializeOwned;

/// Decodes a value that this device stored.
pub fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    codec::decode(bytes).map_err(Error::from_corruption)
}
