//! A device's disk, in memory. It fills up, stops at any operation, and loses unsynced writes.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use parking_lot::{Mutex, MutexGuard};
use rand::RngExt;
use rand::rngs::StdRng;

use super::vfs;

/// A power loss keeps or loses each piece of this size independently.
const SECTOR_LENGTH: usize = 512;

/// The files that SQLite sees in one directory.
pub struct Disk {
    directory: PathBuf,
    state: Arc<Mutex<DiskState>>,
}

#[derive(Default)]
pub struct DiskState {
    pub files: BTreeMap<String, File>,
    capacity: Option<usize>,
    /// Whether a write has exceeded the current `capacity`.
    is_full: bool,
    /// The number of further changes that succeed. At zero, the process counts as dead.
    remaining_change_count: Option<u32>,
    has_halted: bool,
}

#[derive(Clone, Default)]
pub struct File {
    pub data: Vec<u8>,
    pub is_locked: bool,
    synced_length: usize,
    /// The offset and length of each write since the last sync, and the bytes that it replaced.
    unsynced_writes: Vec<(usize, usize, Vec<u8>)>,
}

#[derive(Clone, Copy, Debug)]
pub enum DiskError {
    Full,
    Halted,
}

impl Disk {
    /// Creates an empty disk, and routes SQLite's files in `directory` to it.
    pub fn mount(directory: PathBuf) -> Self {
        let state = Arc::default();
        vfs::mount(&directory, &state);
        Self { directory, state }
    }

    /// Creates a disk with the same files.
    pub fn copy_to(&self, directory: PathBuf) -> Self {
        let copy = Self::mount(directory);
        copy.lock().files = self.lock().files.clone();
        copy
    }

    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Leaves `free_bytes` of space, or lifts the limit.
    pub fn set_free_space(&self, free_bytes: Option<usize>) {
        let mut state = self.lock();
        state.capacity = free_bytes.map(|free_bytes| state.count_used_bytes() + free_bytes);
        state.is_full = false;
    }

    pub fn is_limited(&self) -> bool {
        self.lock().capacity.is_some()
    }

    /// Returns whether a write has failed under the current limit.
    pub fn is_full(&self) -> bool {
        self.lock().is_full
    }

    /// Makes every write, sync and deletion fail after the next `change_count`, or cancels that.
    pub fn halt_after(&self, change_count: Option<u32>) {
        let mut state = self.lock();
        (state.remaining_change_count, state.has_halted) = (change_count, false);
    }

    /// Returns whether an operation has failed because of [`Self::halt_after`].
    pub fn has_halted(&self) -> bool {
        self.lock().has_halted
    }

    /// Undoes a random part of the writes that no sync has followed.
    pub fn lose_unsynced_writes(&self, rng: &mut StdRng) {
        // Losing a few sectors tears a commit, and losing none keeps one that was not confirmed.
        let loss_probability = [0.0, 0.05, 0.5, 1.0][rng.random_range(0..4)];
        for file in self.lock().files.values_mut() {
            for (offset, length, mut replaced) in file.unsynced_writes.drain(..).rev() {
                replaced.resize(length, 0);
                let sectors = file.data[offset..][..length].chunks_mut(SECTOR_LENGTH);
                for (sector, old) in sectors.zip(replaced.chunks(SECTOR_LENGTH)) {
                    if rng.random_bool(loss_probability) {
                        sector.copy_from_slice(old);
                    }
                }
            }
            if rng.random_bool(loss_probability) {
                file.data.truncate(rng.random_range(file.synced_length..=file.data.len()));
            }
            file.synced_length = file.data.len();
        }
    }

    fn lock(&self) -> MutexGuard<'_, DiskState> {
        self.state.lock()
    }
}

impl Drop for Disk {
    fn drop(&mut self) {
        vfs::unmount(&self.directory);
    }
}

impl DiskState {
    pub fn write(&mut self, name: &str, offset: usize, bytes: &[u8]) -> Result<(), DiskError> {
        let free_bytes =
            self.capacity.map(|capacity| capacity.saturating_sub(self.count_used_bytes()));
        let (file, end) = (self.begin_change(name)?, offset + bytes.len());
        let old_length = file.data.len();
        if free_bytes.is_some_and(|free_bytes| end > old_length + free_bytes) {
            self.is_full = true;
            return Err(DiskError::Full);
        }
        let replaced = file.data[offset.min(old_length)..end.min(old_length)].to_vec();
        file.unsynced_writes.push((offset, bytes.len(), replaced));
        file.data.resize(old_length.max(end), 0);
        file.data[offset..end].copy_from_slice(bytes);
        Ok(())
    }

    pub fn sync(&mut self, name: &str) -> Result<(), DiskError> {
        let file = self.begin_change(name)?;
        file.unsynced_writes.clear();
        file.synced_length = file.data.len();
        Ok(())
    }

    /// A truncation is durable at once, together with the writes before it.
    pub fn truncate(&mut self, name: &str, length: usize) -> Result<(), DiskError> {
        let file = self.begin_change(name)?;
        if length < file.data.len() {
            file.data.truncate(length);
            (file.synced_length, file.unsynced_writes) = (length, Vec::new());
        }
        Ok(())
    }

    /// A deletion is durable at once.
    pub fn delete(&mut self, name: &str) -> Result<(), DiskError> {
        self.begin_change(name)?;
        self.files.remove(name);
        Ok(())
    }

    fn begin_change(&mut self, name: &str) -> Result<&mut File, DiskError> {
        if let Some(count) = &mut self.remaining_change_count {
            self.has_halted = *count == 0;
            *count = count.checked_sub(1).ok_or(DiskError::Halted)?;
        }
        self.files.get_mut(name).ok_or(DiskError::Halted)
    }

    fn count_used_bytes(&self) -> usize {
        self.files.values().map(|file| file.data.len()).sum()
    }
}
