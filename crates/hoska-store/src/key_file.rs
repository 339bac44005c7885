//! The file with a locked store's wrapped key, and the change between a locked and an unlocked store.
//!
//! A store is locked exactly if that file exists. A change first completes a copy of the database in the
//! new form, so creating or removing the file commits it. What remains can be repeated after a crash.

use std::io::{self, Read, Write};
use std::time::Duration;

use hoska_base::Error;
use hoska_base::platform::{File, OpenMode};
use rusqlite::Connection;
use rusqlite::backup::Backup;

use crate::{DataDirectory, database};

/// The wrapped key in the data directory.
pub const FILE_NAME: &str = "store-key.age";
const PARTIAL_FILE_NAME: &str = "store-key.age-partial";
const MAX_LENGTH: u64 = 4096;
const ERASURE_LENGTH: usize = 1 << 20;

/// Returns the name of the copy that becomes the database of a locked or an unlocked store.
fn get_copy_name(is_locked: bool) -> &'static str {
    if is_locked { "device.db-locked" } else { "device.db-unlocked" }
}

/// Returns `None` if the store is not locked.
pub fn read(directory: &DataDirectory) -> Result<Option<Vec<u8>>, Error> {
    let mut contents = Vec::new();
    let file = directory.open_file(FILE_NAME, OpenMode::Read);
    match file.and_then(|file| file.take(MAX_LENGTH).read_to_end(&mut contents)) {
        Ok(_) => Ok(Some(contents)),
        // Opening the database reports a directory that is missing or is none.
        Err(error)
            if matches!(
                error.kind(),
                io::ErrorKind::NotFound | io::ErrorKind::NotADirectory | io::ErrorKind::Unsupported
            ) =>
        {
            Ok(None)
        }
        Err(source) => Err(directory.convert_file_error(FILE_NAME, source)),
    }
}

/// Replaces the file atomically and durably, or with `None` removes it.
pub fn replace(directory: &DataDirectory, contents: Option<&[u8]>) -> Result<(), Error> {
    match contents {
        Some(contents) => {
            remove_if_present(directory, PARTIAL_FILE_NAME)?;
            (directory.open_file(PARTIAL_FILE_NAME, OpenMode::CreateNew))
                .and_then(|mut file| file.write_all(contents).and_then(|()| file.sync()))
                .map_err(|source| directory.convert_file_error(PARTIAL_FILE_NAME, source))?;
            directory.rename_file(PARTIAL_FILE_NAME, FILE_NAME)?;
        }
        None if directory.has_file(FILE_NAME) => directory.remove_file(FILE_NAME)?,
        None => return Ok(()),
    }
    sync_directory(directory)
}

/// A complete copy of the database in another form.
pub struct Conversion {
    target: DataDirectory,
    /// Keeps other processes from opening the store, or discarding the copy.
    _lock: Box<dyn File>,
}

impl Conversion {
    /// Copies `source` with the key of `target`, which is its own directory.
    pub fn prepare(source: &Connection, target: &DataDirectory) -> Result<Self, Error> {
        let (lock, name) = (target.lock()?, get_copy_name(target.key().is_some()));
        let write_copy = || {
            remove_if_present(target, name)?;
            target.create_file(name)?;
            let mut copy = target.open_database(name)?;
            let settings =
                "PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = OFF; PRAGMA fullfsync = ON";
            copy.execute_batch(settings)?;
            Backup::new(source, &mut copy)?.run_to_completion(i32::MAX, Duration::ZERO, None)?;
            drop(copy);
            let file = target.open_file(name, OpenMode::Write);
            file.and_then(|file| file.sync())
                .map_err(|source| target.convert_file_error(name, source))?;
            sync_directory(target)
        };
        write_copy().inspect_err(|_| drop(remove_if_present(target, name)))?;
        Ok(Self { target: target.clone(), _lock: lock })
    }

    /// Replaces the store, whose databases must be closed and unchanged since [`Self::prepare`].
    pub fn commit(self, wrapped_key: Option<&[u8]>) -> Result<(), Error> {
        replace(&self.target, wrapped_key)?;
        finish_conversion(&self.target)
    }
}

/// Completes or discards a conversion that a crash has interrupted.
pub fn recover(directory: &DataDirectory) -> Result<(), Error> {
    if ![true, false].into_iter().any(|is_locked| directory.has_file(get_copy_name(is_locked))) {
        return Ok(());
    }
    let _lock = directory.lock()?;
    // A killed process may not have synced its commit.
    sync_directory(directory)?;
    finish_conversion(directory)
}

fn finish_conversion(directory: &DataDirectory) -> Result<(), Error> {
    let is_locked = read(directory)?.is_some();
    remove_if_present(directory, get_copy_name(!is_locked))?;
    if directory.has_file(get_copy_name(is_locked)) {
        for name in database::ALL_FILE_NAMES.into_iter().filter(|name| directory.has_file(name)) {
            erase_file(directory, name)
                .map_err(|source| directory.convert_file_error(name, source))?;
            directory.remove_file(name)?;
        }
        sync_directory(directory)?;
        directory.rename_file(get_copy_name(is_locked), database::FILE_NAME)?;
    }
    sync_directory(directory)
}

/// Overwrites a file, which destroys its contents unless the file system or the drive relocates writes.
fn erase_file(directory: &DataDirectory, name: &str) -> io::Result<()> {
    let (file, zeros) = (directory.open_file(name, OpenMode::Write)?, vec![0; ERASURE_LENGTH]);
    let length = file.read_metadata()?.length;
    let result = (0..length).step_by(ERASURE_LENGTH).try_for_each(|offset| {
        file.write_at(&zeros[..ERASURE_LENGTH.min((length - offset) as usize)], offset)
    });
    match result.and_then(|()| file.sync()) {
        // That file system relocates writes, and the store must open.
        Err(error) if hoska_base::error::is_storage_full(&error) => Ok(()),
        result => result,
    }
}

fn remove_if_present(directory: &DataDirectory, name: &str) -> Result<(), Error> {
    if directory.has_file(name) { directory.remove_file(name) } else { Ok(()) }
}

fn sync_directory(directory: &DataDirectory) -> Result<(), Error> {
    directory.open()?.sync().map_err(|source| directory.convert_error(source))
}
