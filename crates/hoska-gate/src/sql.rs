//! Cached statements in a batch's transaction, for the gate's tables and the caller's.

use std::ops::Deref;

use rusqlite::{Connection, OptionalExtension, Params, Row};

use crate::{Batch, Error};

/// The part of a [`Batch`] that has no state in memory: SQL, and reads of stored events. A copy lets
/// the owner of some tables use them without the right to change the states of events.
#[derive(Clone, Copy)]
pub struct Tables<'a> {
    pub(crate) connection: &'a Connection,
}

impl<'a> Deref for Batch<'a> {
    type Target = Tables<'a>;

    fn deref(&self) -> &Tables<'a> {
        &self.tables
    }
}

impl Tables<'_> {
    /// Runs a cached statement in this transaction and returns the number of changed rows.
    pub fn execute(&self, sql: &str, parameters: impl Params) -> Result<usize, Error> {
        Ok(self.connection.prepare_cached(sql)?.execute(parameters)?)
    }

    /// Runs a cached statement that inserts one row, and returns its rowid.
    pub fn insert(&self, sql: &str, parameters: impl Params) -> Result<i64, Error> {
        Ok(self.connection.prepare_cached(sql)?.insert(parameters)?)
    }

    /// Runs a cached query in this transaction and reads its first row.
    pub fn query_optional<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnOnce(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Option<T>, Error> {
        Ok(self.connection.prepare_cached(sql)?.query_row(parameters, read_row).optional()?)
    }

    /// Runs a cached query in this transaction and returns whether it has a result.
    pub fn has_row(&self, sql: &str, parameters: impl Params) -> Result<bool, Error> {
        Ok(self.connection.prepare_cached(sql)?.exists(parameters)?)
    }

    /// Runs a cached query in this transaction and reads all its rows.
    pub fn query_all<T>(
        &self,
        sql: &str,
        parameters: impl Params,
        read_row: impl FnMut(&Row<'_>) -> rusqlite::Result<T>,
    ) -> Result<Vec<T>, Error> {
        let mut statement = self.connection.prepare_cached(sql)?;
        Ok(statement.query_map(parameters, read_row)?.collect::<Result<_, _>>()?)
    }
}
