//! The pool as the [`FileSystem`] of a store. A directory is only a prefix of names, so an empty
//! one lasts until the worker ends. One worker owns the pool, so every lock succeeds.

use std::io::{self, Read, Seek, SeekFrom, Write};
use std::path::{Path, PathBuf};

use hoska_device::driver::{File, FileSystem, Metadata, OpenMode};

use super::pool::{OpenSlot, normalize_path, with_pool};

pub struct PoolFileSystem;

struct PoolFile {
    /// `None` for a directory.
    slot: Option<OpenSlot>,
    position: u64,
}

impl FileSystem for PoolFileSystem {
    fn open_file(&self, path: &Path, mode: OpenMode) -> io::Result<Box<dyn File>> {
        let name = normalize_path(path);
        let slot = with_pool(|pool| match (mode, pool.names().contains_key(&name)) {
            (OpenMode::CreateNew, true) => Err(io::ErrorKind::AlreadyExists.into()),
            (OpenMode::Create | OpenMode::CreateNew, _) => pool.open_file(&name, true).map(Some),
            (OpenMode::Read, false) if pool.has_directory(&name) => Ok(None),
            (OpenMode::Read | OpenMode::Write, _) => pool.open_file(&name, false).map(Some),
        })?;
        Ok(Box::new(PoolFile { slot, position: 0 }))
    }

    fn read_metadata(&self, path: &Path) -> io::Result<Metadata> {
        self.open_file(path, OpenMode::Write)?.read_metadata()
    }

    fn rename_file(&self, source: &Path, destination: &Path) -> io::Result<()> {
        replace_name(source, Some(destination))
    }

    fn remove_file(&self, path: &Path) -> io::Result<()> {
        replace_name(path, None)
    }

    fn create_directory(&self, path: &Path) -> io::Result<()> {
        with_pool(|pool| pool.created_directories.insert(normalize_path(path)));
        Ok(())
    }

    fn list_directory(&self, path: &Path) -> io::Result<Vec<PathBuf>> {
        let directory = PathBuf::from(normalize_path(path));
        let paths = with_pool(|pool| Vec::from_iter(pool.names().keys().map(PathBuf::from)));
        Ok(paths.into_iter().filter(|path| path.parent() == Some(&directory)).collect())
    }

    fn remove_directory(&self, path: &Path) -> io::Result<()> {
        let prefix = normalize_path(path) + "/";
        with_pool(|pool| match pool.names().keys().any(|name| name.starts_with(&prefix)) {
            true => pool.update_names(|names| names.retain(|name, _| !name.starts_with(&prefix))),
            false => Ok(()),
        })
    }
}

fn replace_name(source: &Path, destination: Option<&Path>) -> io::Result<()> {
    let source = normalize_path(source);
    with_pool(|pool| {
        let index = *pool.names().get(&source).ok_or(io::ErrorKind::NotFound)?;
        pool.update_names(|names| {
            names.remove(&source);
            names.extend(destination.map(|path| (normalize_path(path), index)));
        })
    })
}

impl PoolFile {
    fn get_slot(&self) -> io::Result<&OpenSlot> {
        self.slot.as_ref().ok_or_else(|| io::ErrorKind::NotFound.into())
    }
}

impl File for PoolFile {
    fn read_metadata(&self) -> io::Result<Metadata> {
        let slot = self.get_slot()?;
        Ok(Metadata {
            length: slot.get_length(),
            allocated_size: slot.get_length(),
            inode: slot.index() as u64,
            created_ns: None,
            modified_seconds: 0,
            changed_seconds: 0,
        })
    }

    fn write_at(&self, bytes: &[u8], offset: u64) -> io::Result<()> {
        self.get_slot()?.write_at(bytes, offset)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.get_slot()?.set_length(length)
    }

    /// Chromium keeps the quota of a truncated file until it is closed, so a probe would use it up.
    fn allocate(&self, _: u64, _: u64) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn is_unwritten(&self) -> bool {
        false
    }

    fn get_free_size(&self) -> io::Result<u64> {
        Ok(with_pool(|pool| pool.get_free_size()))
    }

    /// Every change of a directory is durable at once.
    fn sync(&self) -> io::Result<()> {
        self.slot.iter().try_for_each(OpenSlot::sync)
    }

    fn try_lock(&self) -> io::Result<()> {
        Ok(())
    }
}

impl Read for PoolFile {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let length = self.get_slot()?.read_at(buffer, self.position)?;
        self.position += length as u64;
        Ok(length)
    }
}

impl Write for PoolFile {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_at(bytes, self.position)?;
        self.position += bytes.len() as u64;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Seek for PoolFile {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        let position = match position {
            SeekFrom::Start(offset) => Some(offset),
            SeekFrom::Current(distance) => self.position.checked_add_signed(distance),
            SeekFrom::End(distance) => self.get_slot()?.get_length().checked_add_signed(distance),
        };
        self.position = position.ok_or(io::ErrorKind::InvalidInput)?;
        Ok(self.position)
    }
}
