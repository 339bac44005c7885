//! A write-back cache for rows that many events of one transaction update.

use std::collections::hash_map::Entry;
use std::hash::Hash;

use foldhash::HashMap;
use hoska_gate::Tables;

use hoska_base::Error;

/// A row of a table. One that is not stored has the default value.
pub trait CachedRow: Default {
    type Key: Copy + Ord + Hash;

    fn load(tables: &Tables<'_>, key: Self::Key) -> Result<Option<Self>, Error>;

    fn store(&self, tables: &Tables<'_>, key: Self::Key) -> Result<(), Error>;
}

#[derive(Default)]
pub struct RowCache<R: CachedRow>(HashMap<<R as CachedRow>::Key, R>);

impl<R: CachedRow> RowCache<R> {
    /// Returns a copy of the row with `key`.
    pub fn get_row(&self, tables: &Tables<'_>, key: R::Key) -> Result<R, Error>
    where
        R: Clone,
    {
        match self.0.get(&key) {
            Some(row) => Ok(row.clone()),
            None => Ok(R::load(tables, key)?.unwrap_or_default()),
        }
    }

    /// Returns the row with `key`, which [`Self::flush`] writes back.
    pub fn edit_row(&mut self, tables: &Tables<'_>, key: R::Key) -> Result<&mut R, Error> {
        Ok(match self.0.entry(key) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => entry.insert(R::load(tables, key)?.unwrap_or_default()),
        })
    }

    /// Stores the rows in key order, so that the file does not depend on the seed of the hash.
    pub fn flush(&mut self, tables: &Tables<'_>) -> Result<(), Error> {
        let mut rows = Vec::from_iter(self.0.drain());
        rows.sort_unstable_by_key(|(key, _)| *key);
        rows.iter().try_for_each(|(key, row)| row.store(tables, *key))
    }
}
