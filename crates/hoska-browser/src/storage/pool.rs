//! The slots, and which of them are in use.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io;
use std::path::{Component, Path};
use std::time::Duration;

use hoska_device::executor::Instant;

use super::handle::Handle;
use super::name_table::{NameTable, Names};

/// Chromium takes quota for a growing file in steps that double, up to this size.
const MAX_GROWTH_STEP: u64 = 128 << 20;
/// A browser's estimate does not show a full disk, so a refused write overrides it for this long.
const REFUSAL_PERIOD: Duration = Duration::from_secs(30);

thread_local! {
    static POOL: RefCell<Option<Pool>> = const { RefCell::new(None) };
}

struct Slot {
    handle: Handle,
    length: u64,
    open_count: usize,
}

pub struct Pool {
    table: NameTable,
    slots: Vec<Slot>,
    pub created_directories: BTreeSet<String>,
    /// The most bytes that all slots may have together.
    max_size: u64,
    refusal_time: Option<Instant>,
}

/// An open file. Its slot is not reused before it is dropped.
pub struct OpenSlot(usize);

pub fn mount(mut handles: Vec<Handle>) -> io::Result<()> {
    let open_slot =
        |handle: Handle| Ok(Slot { length: handle.get_length()?, handle, open_count: 0 });
    let slots = handles.drain(2.min(handles.len())..).map(open_slot);
    let slots = slots.collect::<io::Result<Vec<_>>>()?;
    let copies = handles.try_into().map_err(|_| io::ErrorKind::InvalidInput)?;
    let table = NameTable::open(copies, slots.iter().all(|slot| slot.length == 0))?;
    if let Some(index) = table.names().values().find(|&&index| index >= slots.len()) {
        return Err(io::Error::other(format!("slot {index} is from a later release")));
    }
    let created_directories = BTreeSet::new();
    let mut pool =
        Pool { table, slots, created_directories, max_size: u64::MAX, refusal_time: None };
    pool.erase_unused_slots()?;
    POOL.set(Some(pool));
    Ok(())
}

pub fn with_pool<T>(operation: impl FnOnce(&mut Pool) -> T) -> T {
    POOL.with_borrow_mut(|pool| operation(pool.as_mut().expect("the storage is mounted first")))
}

/// Records how much of its quota the origin has left.
pub fn set_available_size(size: u64) {
    with_pool(|pool| pool.max_size = pool.get_total_size().saturating_add(size));
}

/// Returns the key of `path` in the name table. Every path is relative to one root.
pub fn normalize_path(path: &Path) -> String {
    let names = path.components().filter_map(|component| match component {
        Component::Normal(name) => Some(name.to_string_lossy()),
        _ => None,
    });
    Vec::from_iter(names).join("/")
}

impl Pool {
    pub fn names(&self) -> &Names {
        self.table.names()
    }

    pub fn has_directory(&self, name: &str) -> bool {
        let mut paths = self.names().keys().chain(&self.created_directories);
        paths.any(|path| Path::new(path).starts_with(name))
    }

    pub fn open_file(&mut self, name: &str, may_create: bool) -> io::Result<OpenSlot> {
        let index = match self.names().get(name) {
            Some(&index) => index,
            None if may_create => self.create_file(name)?,
            None => return Err(io::ErrorKind::NotFound.into()),
        };
        self.slots[index].open_count += 1;
        Ok(OpenSlot(index))
    }

    /// Renames or removes files atomically and durably.
    pub fn update_names(&mut self, change: impl FnOnce(&mut Names)) -> io::Result<()> {
        self.table.update_names(change)?;
        self.erase_unused_slots()
    }

    /// Returns the bytes by which any file can grow.
    pub fn get_free_size(&self) -> u64 {
        if self.refusal_time.is_some_and(|time| time.elapsed() < REFUSAL_PERIOD) {
            return 0;
        }
        let longest_length = self.slots.iter().map(|slot| slot.length).max().unwrap_or_default();
        self.max_size.saturating_sub(self.get_total_size() + longest_length.min(MAX_GROWTH_STEP))
    }

    fn get_total_size(&self) -> u64 {
        self.slots.iter().map(|slot| slot.length).sum()
    }

    fn create_file(&mut self, name: &str) -> io::Result<usize> {
        self.erase_unused_slots()?;
        let index = self.list_unused_slots().into_iter().next();
        let index = index.ok_or_else(|| io::Error::other("every file slot is in use"))?;
        // The earlier contents must not return under the new name after a power loss.
        self.slots[index].handle.sync()?;
        self.table.update_names(|names| _ = names.insert(name.to_owned(), index))?;
        Ok(index)
    }

    fn list_unused_slots(&self) -> Vec<usize> {
        let is_named = |index| self.names().values().any(|&named| named == index);
        let indices = 0..self.slots.len();
        indices.filter(|&index| self.slots[index].open_count == 0 && !is_named(index)).collect()
    }

    fn erase_unused_slots(&mut self) -> io::Result<()> {
        for index in self.list_unused_slots() {
            if self.slots[index].length > 0 {
                self.resize_slot(index, 0, |handle| handle.set_length(0))?;
            }
        }
        Ok(())
    }

    /// Runs an `operation` that leaves the slot with `length` bytes if it succeeds.
    fn resize_slot(
        &mut self,
        index: usize,
        length: u64,
        operation: impl FnOnce(&Handle) -> io::Result<()>,
    ) -> io::Result<()> {
        let slot = &mut self.slots[index];
        let result = operation(&slot.handle);
        if result.as_ref().is_err_and(|error| error.kind() == io::ErrorKind::StorageFull) {
            self.refusal_time = Some(Instant::now());
        }
        slot.length = match result {
            Ok(()) => length,
            Err(_) => slot.handle.get_length().unwrap_or(slot.length.max(length)),
        };
        result
    }
}

impl OpenSlot {
    /// Identifies the file until it is removed, whatever its name.
    pub fn index(&self) -> usize {
        self.0
    }

    pub fn get_length(&self) -> u64 {
        with_pool(|pool| pool.slots[self.0].length)
    }

    pub fn read_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<usize> {
        with_pool(|pool| pool.slots[self.0].handle.read_at(buffer, offset))
    }

    pub fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        if bytes.is_empty() {
            return Ok(());
        }
        let length = self.get_length().max(offset + bytes.len() as u64);
        with_pool(|pool| pool.resize_slot(self.0, length, |handle| handle.write_at(bytes, offset)))
    }

    pub fn set_length(&self, length: u64) -> io::Result<()> {
        if length == self.get_length() {
            return Ok(());
        }
        with_pool(|pool| pool.resize_slot(self.0, length, |handle| handle.set_length(length)))
    }

    pub fn sync(&self) -> io::Result<()> {
        with_pool(|pool| pool.slots[self.0].handle.sync())
    }
}

impl Drop for OpenSlot {
    fn drop(&mut self) {
        with_pool(|pool| pool.slots[self.0].open_count -= 1);
    }
}
