//! The encryption of a locked store's databases and journals. See `journal/locked-store.md`.

mod cipher;
mod vfs;

use std::ffi::CStr;
use std::sync::Arc;

use hoska_base::platform::Platform;

use self::cipher::{BLOCK_LENGTH, Cipher, FileKind};

/// The key of a store's files, with the VFS that uses it.
#[derive(Clone)]
pub struct StoreKey {
    cipher: Arc<Cipher>,
    vfs_name: &'static CStr,
}

impl StoreKey {
    pub(crate) fn new(platform: &dyn Platform, key: &[u8; 32]) -> Self {
        let cipher = Arc::new(Cipher::new(key));
        Self { vfs_name: vfs::register_vfs(platform.get_vfs_name(), &cipher), cipher }
    }

    pub(crate) fn get_vfs_name(&self) -> &CStr {
        self.vfs_name
    }

    /// Encrypts pages of a database file from `offset` on, for a write that bypasses SQLite.
    pub fn encrypt_pages(&self, offset: u64, pages: &mut [u8]) {
        self.cipher.encrypt(FileKind::Database, offset, get_whole_blocks(pages));
    }

    /// The inverse of [`Self::encrypt_pages`].
    pub fn decrypt_pages(&self, offset: u64, pages: &mut [u8]) {
        self.cipher.decrypt(FileKind::Database, offset, get_whole_blocks(pages));
    }
}

/// Only a damaged file has a rest.
fn get_whole_blocks(bytes: &mut [u8]) -> &mut [u8] {
    bytes.as_chunks_mut::<BLOCK_LENGTH>().0.as_flattened_mut()
}
