//! The tables beside the gate's, each with the code that reads and writes it.

pub(super) mod buckets;
pub(super) mod chains;
pub(super) mod database;
pub(super) mod duplicates;
pub(super) mod groups;
pub(super) mod keyring;
pub(super) mod records;

use hoska_wire::codec;
use serde::de::DeserializeOwned;

use crate::Error;

/// Decodes a value that this device stored.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    codec::decode(bytes).map_err(Error::from_corruption)
}
