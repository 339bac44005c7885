//! Reading encoded values from rows.

use hoska_gate::Tables;
use hoska_store::decode;
use rusqlite::Params;
use serde::de::DeserializeOwned;

use hoska_base::Error;

/// Runs a query and decodes the first column of its first row.
pub(crate) fn query_decoded<T: DeserializeOwned>(
    tables: &Tables<'_>,
    query: &str,
    parameters: impl Params,
) -> Result<Option<T>, Error> {
    tables
        .query_optional(query, parameters, |row| Ok(decode(row.get_ref(0)?.as_blob()?)))?
        .transpose()
}
