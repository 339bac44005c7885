//! The pool as a SQLite VFS.

use std::ffi::CStr;
use std::io;
use std::path::Path;

use hoska_device::driver::FileSystem;
use sqlite_wasm_rs::WasmOsCallback;
use sqlite_wasm_rs::vfs::{
    self, AccessMode, DeviceCharacteristics, LockLevel, OpenOptions, OpenRequest, OpenedFile,
    SQLiteIoMethods, SQLiteVfs, SyncOptions, VfsError, VfsErrorCode, VfsFile, VfsResult, VfsStore,
};

use super::PoolFileSystem;
use super::pool::{OpenSlot, normalize_path, with_pool};

pub const VFS_NAME: &CStr = c"hoska";

struct PoolVfs;

struct DatabaseFile {
    slot: OpenSlot,
    /// The writes before a failed sync may be lost, so no later sync may succeed.
    has_failed_sync: bool,
}

#[allow(unsafe_code)]
pub fn register_vfs() -> io::Result<()> {
    let name = VFS_NAME.to_string_lossy();
    // SAFETY: there is one thread, and the traits' own callbacks and layouts are used.
    let result = unsafe { vfs::register_vfs::<PoolVfs, PoolVfs>(&name, WasmOsCallback, true) };
    result.map(|registration| _ = registration.into_raw()).map_err(io::Error::other)
}

/// Returns a function for `map_err`.
fn convert_error(code: VfsErrorCode) -> impl FnOnce(io::Error) -> VfsError {
    move |error| {
        let code = match (error.kind(), code) {
            (io::ErrorKind::StorageFull, VfsErrorCode::IoWrite | VfsErrorCode::IoTruncate) => {
                VfsErrorCode::Full
            }
            (io::ErrorKind::NotFound, VfsErrorCode::IoDelete) => VfsErrorCode::IoDeleteNoEntry,
            _ => code,
        };
        VfsError::new(code, error.to_string().into())
    }
}

impl SQLiteIoMethods for PoolVfs {
    type Store = Self;
}

impl SQLiteVfs<Self> for PoolVfs {
    type Os = WasmOsCallback;

    fn os(callbacks: &WasmOsCallback) -> &WasmOsCallback {
        callbacks
    }
}

impl VfsStore for PoolVfs {
    type File = DatabaseFile;
    type AppData = WasmOsCallback;

    fn open_file(
        _: &WasmOsCallback,
        request: OpenRequest<'_>,
    ) -> VfsResult<OpenedFile<Self::File>> {
        let OpenRequest { filename, options } = request;
        // The store keeps temporary tables in memory.
        let name = filename.ok_or(io::Error::from(io::ErrorKind::Unsupported));
        let slot =
            name.and_then(|it| with_pool(|pool| pool.open_file(it.path(), options.create())));
        let slot = slot.map_err(convert_error(VfsErrorCode::CantOpen))?;
        let file = DatabaseFile { slot, has_failed_sync: false };
        Ok(OpenedFile { file, access: options.access() })
    }

    fn close_file(
        _: &WasmOsCallback,
        _: Option<&str>,
        _: Self::File,
        _: OpenOptions,
    ) -> VfsResult<()> {
        Ok(())
    }

    /// As in SQLite's `unix` VFS, an empty file does not exist.
    fn access(_: &WasmOsCallback, name: &str, mode: AccessMode) -> VfsResult<bool> {
        let metadata = PoolFileSystem.read_metadata(Path::new(name));
        Ok(metadata.is_ok_and(|file| file.length > 0 || mode != AccessMode::Exists))
    }

    fn full_pathname(_: &WasmOsCallback, name: &str) -> VfsResult<String> {
        Ok(normalize_path(Path::new(name)))
    }

    fn delete_file(_: &WasmOsCallback, name: &str, _: bool) -> VfsResult<()> {
        PoolFileSystem.remove_file(Path::new(name)).map_err(convert_error(VfsErrorCode::IoDelete))
    }
}

impl VfsFile for DatabaseFile {
    /// The default of the `unix` VFS. Without it, each commit is padded to a sector.
    fn device_characteristics(&self) -> DeviceCharacteristics {
        DeviceCharacteristics::POWERSAFE_OVERWRITE
    }

    fn read(&mut self, buffer: &mut [u8], offset: u64) -> VfsResult<usize> {
        self.slot.read_at(buffer, offset).map_err(convert_error(VfsErrorCode::IoRead))
    }

    fn write(&mut self, bytes: &[u8], offset: u64) -> VfsResult<()> {
        self.slot.write_at(bytes, offset).map_err(convert_error(VfsErrorCode::IoWrite))
    }

    fn truncate(&mut self, length: u64) -> VfsResult<()> {
        self.slot.set_length(length).map_err(convert_error(VfsErrorCode::IoTruncate))
    }

    fn sync(&mut self, _: SyncOptions) -> VfsResult<()> {
        let result = match self.has_failed_sync {
            true => Err(io::Error::other("an earlier sync of the file has failed")),
            false => self.slot.sync(),
        };
        self.has_failed_sync = result.is_err();
        result.map_err(convert_error(VfsErrorCode::IoSync))
    }

    fn size(&self) -> VfsResult<u64> {
        Ok(self.slot.get_length())
    }

    fn lock(&mut self, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn unlock(&mut self, _: LockLevel) -> VfsResult<()> {
        Ok(())
    }

    fn check_reserved_lock(&self) -> VfsResult<bool> {
        Ok(false)
    }
}
