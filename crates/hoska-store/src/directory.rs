//! The directory of a store, on its platform.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hoska_base::Error;
use hoska_base::platform::{File, FileSystem, Metadata, OpenMode, Platform};
use rusqlite::{Connection, OpenFlags};

use crate::encryption::StoreKey;
use crate::vfs_file::VfsFile;

/// Opens the files of one directory by name. On a platform without a file system, only databases exist.
#[derive(Clone)]
pub struct DataDirectory {
    platform: Arc<dyn Platform>,
    path: PathBuf,
    /// That of a locked store.
    key: Option<StoreKey>,
}

impl DataDirectory {
    /// Does not access the directory.
    pub fn new(platform: &Arc<dyn Platform>, path: &Path) -> Self {
        Self { platform: Arc::clone(platform), path: path.to_owned(), key: None }
    }

    /// Returns another directory of the same platform, without a key.
    pub fn with_path(&self, path: &Path) -> Self {
        Self::new(&self.platform, path)
    }

    /// Returns the same directory, whose databases and journals are encrypted with `key`.
    pub fn with_key(&self, key: Option<&[u8; 32]>) -> Self {
        Self { key: key.map(|key| StoreKey::new(&*self.platform, key)), ..self.clone() }
    }

    /// Returns the key of a locked store.
    pub fn key(&self) -> Option<&StoreKey> {
        self.key.as_ref()
    }

    fn get_vfs_name(&self) -> &std::ffi::CStr {
        self.key.as_ref().map_or_else(|| self.platform.get_vfs_name(), StoreKey::get_vfs_name)
    }

    /// Excludes other processes that create or convert a store here, until the result is dropped.
    pub fn lock(&self) -> Result<Box<dyn File>, Error> {
        let file = self.open()?;
        file.try_lock().map_err(|error| match error.kind() {
            io::ErrorKind::WouldBlock => Error::StoreLocked(self.path.clone()),
            _ => self.convert_error(error),
        })?;
        Ok(file)
    }

    /// Returns the path of the directory.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Returns whether the directory can have files other than databases.
    pub fn has_file_system(&self) -> bool {
        self.platform.get_file_system().is_some()
    }

    /// Fails on a platform without a file system.
    pub fn get_file_system(&self) -> io::Result<&dyn FileSystem> {
        let error =
            || io::Error::new(io::ErrorKind::Unsupported, "the platform has no file system");
        self.platform.get_file_system().ok_or_else(error)
    }

    /// Names the directory in an error.
    pub fn convert_error(&self, source: io::Error) -> Error {
        Error::from_io(&self.path, source)
    }

    /// Names the file `name` in an error.
    pub fn convert_file_error(&self, name: &str, source: io::Error) -> Error {
        Error::from_io(&self.path.join(name), source)
    }

    /// Creates the directory durably, unless it exists.
    pub fn create(&self) -> Result<(), Error> {
        let Some(files) = self.platform.get_file_system() else { return Ok(()) };
        files.create_directory(&self.path).map_err(|source| self.convert_error(source))
    }

    /// Opens the directory itself, to sync or lock it.
    pub fn open(&self) -> Result<Box<dyn File>, Error> {
        let file = self.get_file_system().and_then(|it| it.open_file(&self.path, OpenMode::Read));
        file.map_err(|source| self.convert_error(source))
    }

    /// Creates an empty file with the mode 0600, which SQLite also gives to its WAL, unless one exists.
    pub fn create_file(&self, name: &str) -> Result<(), Error> {
        if !self.has_file_system() {
            return Ok(());
        }
        // An existing file is not opened, because closing any descriptor releases this process's locks.
        match self.open_file(name, OpenMode::CreateNew) {
            Ok(_) => Ok(()),
            Err(error) if error.kind() == io::ErrorKind::AlreadyExists && self.has_file(name) => {
                Ok(())
            }
            Err(source) => Err(self.convert_file_error(name, source)),
        }
    }

    /// Opens a file that is not an open database.
    pub fn open_file(&self, name: &str, mode: OpenMode) -> io::Result<Box<dyn File>> {
        self.get_file_system()?.open_file(&self.path.join(name), mode)
    }

    /// Opens or creates a database through the platform's VFS.
    pub fn open_database(&self, name: &str) -> rusqlite::Result<Connection> {
        let path = self.get_database_path(name);
        Connection::open_with_flags_and_vfs(path, OpenFlags::default(), self.get_vfs_name())
    }

    /// Opens or creates a plain file through the platform's VFS.
    pub(crate) fn open_vfs_file(&self, name: &str) -> Result<VfsFile, Error> {
        VfsFile::open(self.get_vfs_name(), &self.get_database_path(name))
    }

    /// Opens a database that must not change meanwhile. The connection ignores its WAL and takes no
    /// lock, and SQLite keeps the locks of other connections.
    pub fn open_immutable_database(&self, name: &str) -> rusqlite::Result<Connection> {
        let path = self.get_database_path(name);
        let bytes = path.as_os_str().as_encoded_bytes().iter();
        let uri =
            format!("file:{}?immutable=1", String::from_iter(bytes.map(|it| format!("%{it:02x}"))));
        let flags = OpenFlags::SQLITE_OPEN_READ_ONLY | OpenFlags::SQLITE_OPEN_URI;
        Connection::open_with_flags_and_vfs(uri, flags, self.get_vfs_name())
    }

    /// SQLite parses a path that starts with `file:` as a URI. It would then open another file than
    /// the one that has the mode 0600 and that backups read.
    pub(crate) fn get_database_path(&self, name: &str) -> PathBuf {
        Path::new(".").join(&self.path).join(name)
    }

    /// Returns the metadata of a file without opening it.
    pub fn read_metadata(&self, name: &str) -> io::Result<Metadata> {
        self.get_file_system()?.read_metadata(&self.path.join(name))
    }

    /// Returns whether the file system shows the file.
    pub fn has_file(&self, name: &str) -> bool {
        self.read_metadata(name).is_ok()
    }

    /// Returns the names of the files that are UTF-8.
    pub fn list_files(&self) -> Result<Vec<String>, Error> {
        let paths = self.get_file_system().and_then(|files| files.list_directory(&self.path));
        let paths = paths.map_err(|source| self.convert_error(source))?;
        Ok(paths.iter().filter_map(|path| Some(path.file_name()?.to_str()?.to_owned())).collect())
    }

    /// Renames a file within the directory.
    pub fn rename_file(&self, name: &str, new_name: &str) -> Result<(), Error> {
        let paths = [name, new_name].map(|name| self.path.join(name));
        let result = self.get_file_system().and_then(|it| it.rename_file(&paths[0], &paths[1]));
        result.map_err(|source| self.convert_file_error(new_name, source))
    }

    /// Removes a file.
    pub fn remove_file(&self, name: &str) -> Result<(), Error> {
        let result = self.get_file_system().and_then(|it| it.remove_file(&self.path.join(name)));
        result.map_err(|source| self.convert_file_error(name, source))
    }
}
