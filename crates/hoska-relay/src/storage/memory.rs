//! Storage in memory, with the faults of a real disk on request.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::io;
use std::ops::Bound::Included;

use bytes::Bytes;
use hoska_wire::frame::StoreId;
use parking_lot::RwLock;

use super::{Result, Storage, StorageError, Visitor};

/// A [`Storage`] for tests and simulation. It outlives the relays that use it, like a disk.
/// A clone is a backup, from which a relay can be started to simulate a rollback.
#[derive(Debug, Default)]
pub struct MemoryStorage(RwLock<State>);

#[derive(Clone, Debug, Default)]
struct State {
    store_id: Option<StoreId>,
    log: Vec<u8>,
    /// The earlier bytes of `log` are zero.
    log_start: usize,
    index: BTreeMap<Vec<u8>, Bytes>,
    /// For each index write since the last power loss, the values that it replaced.
    undo_records: Vec<Vec<(Vec<u8>, Option<Bytes>)>>,
    capacity: Option<u64>,
    torn_length: Option<usize>,
    unreadable_offset: Option<u64>,
    is_index_full: bool,
}

impl State {
    /// Returns the previous value.
    fn replace_row(&mut self, key: Vec<u8>, value: Option<Bytes>) -> Option<Bytes> {
        match value {
            Some(value) => self.index.insert(key, value),
            None => self.index.remove(&key),
        }
    }
}

impl MemoryStorage {
    /// Limits the log to `capacity` bytes, or lifts the limit.
    pub fn set_capacity(&self, capacity: Option<u64>) {
        self.0.write().capacity = capacity;
    }

    /// Takes away or returns the space for the index, without which syncing it fails.
    pub fn set_index_full(&self, is_full: bool) {
        self.0.write().is_index_full = is_full;
    }

    /// Makes the next append fail in fsync after writing at most `written_length` bytes. This
    /// also models a power loss during a commit.
    pub fn fail_next_append(&self, written_length: usize) {
        self.0.write().torn_length = Some(written_length);
    }

    /// Loses the last `write_count` index writes, as a crash may. No relay may be running.
    pub fn lose_unsynced_writes(&self, write_count: usize) {
        let state = &mut *self.0.write();
        let undo_records = std::mem::take(&mut state.undo_records).into_iter().rev();
        for (key, value) in undo_records.take(write_count).flatten() {
            state.replace_row(key, value);
        }
    }

    /// Makes every read of the log that includes `offset` fail, as a bad sector does.
    pub fn fail_reads_at(&self, offset: u64) {
        self.0.write().unreadable_offset = Some(offset);
    }

    /// Inverts the byte of the log at `offset`, if there is one.
    pub fn corrupt_log(&self, offset: u64) {
        if let Some(byte) = self.0.write().log.get_mut(offset as usize) {
            *byte = !*byte;
        }
    }
}

impl Clone for MemoryStorage {
    fn clone(&self) -> Self {
        Self(RwLock::new(self.0.read().clone()))
    }
}

impl Storage for MemoryStorage {
    fn load_store_id(&self, new_id: StoreId) -> StoreId {
        *self.0.write().store_id.get_or_insert(new_id)
    }

    fn get_log_start(&self) -> u64 {
        self.0.read().log_start as u64
    }

    fn get_log_length(&self) -> u64 {
        self.0.read().log.len() as u64
    }

    fn append_log(&self, bytes: &[u8]) -> Result<()> {
        if bytes.len() as u64 > self.get_free_bytes()? {
            return Err(StorageError::Full);
        }
        let mut state = self.0.write();
        let torn_length = state.torn_length.take();
        state.log.extend_from_slice(&bytes[..torn_length.unwrap_or(usize::MAX).min(bytes.len())]);
        match torn_length {
            Some(_) => Err(StorageError::io("sync the log")(io::Error::other("injected failure"))),
            None => Ok(()),
        }
    }

    fn read_log(&self, offset: u64, length: usize) -> Option<Bytes> {
        let state = self.0.read();
        let range = offset..offset + length as u64;
        if state.unreadable_offset.is_some_and(|unreadable| range.contains(&unreadable)) {
            return None;
        }
        state.log.get(offset as usize..)?.get(..length).map(Bytes::copy_from_slice)
    }

    fn discard_log(&self, offset: u64) -> Result<()> {
        let state = &mut *self.0.write();
        state.log[state.log_start..offset as usize].fill(0);
        state.log_start = offset as usize;
        Ok(())
    }

    fn write_index(&self, rows: Vec<(Vec<u8>, Option<Bytes>)>) -> Result<()> {
        let state = &mut *self.0.write();
        let replace = |(key, value): (Vec<u8>, _)| (key.clone(), state.replace_row(key, value));
        let undo_record = rows.into_iter().map(replace).collect();
        state.undo_records.push(undo_record);
        Ok(())
    }

    fn has_index_space(&self) -> Result<bool> {
        Ok(!self.0.read().is_index_full)
    }

    fn sync_index(&self) -> Result<()> {
        if !self.has_index_space()? {
            return Err(StorageError::io("write the index")(io::ErrorKind::StorageFull.into()));
        }
        self.0.write().undo_records.clear();
        Ok(())
    }

    fn get_index(&self, key: &[u8]) -> Result<Option<Bytes>> {
        Ok(self.0.read().index.get(key).cloned())
    }

    fn scan_index(&self, first: &[u8], last: &[u8], visit: Visitor) -> Result<()> {
        let state = self.0.read();
        let mut rows = state.index.range::<[u8], _>((Included(first), Included(last)));
        let _ = rows.try_for_each(|(key, value)| visit(key, value));
        Ok(())
    }

    fn clear_index(&self) -> Result<()> {
        let mut state = self.0.write();
        state.index.clear();
        state.undo_records.clear();
        Ok(())
    }

    fn invalidate_index(&self, cause: &dyn Display) -> StorageError {
        self.clear_index().err().unwrap_or_else(|| StorageError::Index(cause.to_string()))
    }

    fn get_free_bytes(&self) -> Result<u64> {
        let state = self.0.read();
        let used_bytes = (state.log.len() - state.log_start) as u64;
        Ok(state.capacity.unwrap_or(u64::MAX).saturating_sub(used_bytes))
    }
}
