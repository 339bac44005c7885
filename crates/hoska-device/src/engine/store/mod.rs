//! The tables beside the gate's, each with the code that reads and writes it.

pub(super) mod buckets;
pub(super) mod chains;
pub(super) mod damage;
pub(super) mod database;
pub(super) mod draft_identity;
pub(super) mod groups;
mod imports;
pub(super) mod keyring;
pub(super) mod operations;
mod profile;
mod read_state;
pub(super) mod records;
pub(super) mod redo_log;
pub(super) mod reserve;
mod retention;
mod revocations;
pub(super) mod row_cache;
pub mod saving;
pub mod schema;
pub mod sqlite;
mod unverified_imports;

use hoska_gate::Batch;
use hoska_wire::codec;
use rusqlite::Params;
use serde::de::DeserializeOwned;

use crate::Error;

/// Decodes a value that this device stored.
pub(super) fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Error> {
    codec::decode(bytes).map_err(Error::from_corruption)
}

/// Runs a query and decodes the first column of its first row.
pub(super) fn query_decoded<T: DeserializeOwned>(
    batch: &Batch<'_>,
    query: &str,
    parameters: impl Params,
) -> Result<Option<T>, Error> {
    batch
        .query_optional(query, parameters, |row| Ok(decode(row.get_ref(0)?.as_blob()?)))?
        .transpose()
}
