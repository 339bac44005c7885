//! A file system in the origin's private files (OPFS). See `journal/browser-app.md`.
//!
//! A worker reads, writes and syncs an open OPFS file synchronously, but cannot create, open or rename
//! one so. It therefore opens a fixed set at its start. Two have the `name_table`, which assigns the
//! others, the slots, to paths.

mod file_system;
mod handle;
mod name_table;
mod pool;
mod vfs;

use std::io;

use web_sys::FileSystemSyncAccessHandle;

pub use self::file_system::PoolFileSystem;
pub use self::pool::set_available_size;
pub use self::vfs::VFS_NAME;

/// Takes over the open files, whose order must be the same at each start.
pub fn mount(handles: Vec<FileSystemSyncAccessHandle>) -> io::Result<()> {
    pool::mount(handles.into_iter().map(handle::Handle::new).collect())?;
    vfs::register_vfs()
}
