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

pub struct RowCache<R: CachedRow> {
    rows: Vec<(R::Key, R)>,
    indices: HashMap<R::Key, usize>,
    /// Of the row that was edited last. The next event usually edits it too, and keys are long to hash.
    last_index: usize,
}

impl<R: CachedRow> Default for RowCache<R> {
    fn default() -> Self {
        Self { rows: Vec::new(), indices: HashMap::default(), last_index: 0 }
    }
}

impl<R: CachedRow> RowCache<R> {
    /// Returns a copy of the row with `key`.
    pub fn get_row(&self, tables: &Tables<'_>, key: R::Key) -> Result<R, Error>
    where
        R: Clone,
    {
        match self.indices.get(&key) {
            Some(&index) => Ok(self.rows[index].1.clone()),
            None => Ok(R::load(tables, key)?.unwrap_or_default()),
        }
    }

    /// Returns the row with `key`, which [`Self::flush`] writes back.
    pub fn edit_row(&mut self, tables: &Tables<'_>, key: R::Key) -> Result<&mut R, Error> {
        if self.rows.get(self.last_index).is_none_or(|(last_key, _)| *last_key != key) {
            self.last_index = match self.indices.entry(key) {
                Entry::Occupied(entry) => *entry.get(),
                Entry::Vacant(entry) => {
                    self.rows.push((key, R::load(tables, key)?.unwrap_or_default()));
                    *entry.insert(self.rows.len() - 1)
                }
            };
        }
        Ok(&mut self.rows[self.last_index].1)
    }

    /// Stores the rows in key order, so that the file does not depend on the seed of the hash.
    pub fn flush(&mut self, tables: &Tables<'_>) -> Result<(), Error> {
        let mut rows = std::mem::take(&mut self.rows);
        self.indices.clear();
        rows.sort_unstable_by_key(|(key, _)| *key);
        rows.iter().try_for_each(|(key, row)| row.store(tables, *key))
    }
}
