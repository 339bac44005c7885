//! Writes a backup to a drive.

use std::io::Write;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use hoska_base::Error;
use hoska_core::backup::BACKUP_FILE_NAME;
use hoska_native::{NativePlatform, VerifiedFile};
use hoska_store::{DataDirectory, database};

use super::{BackupReader, Device};

impl Device {
    /// Writes the chunks of a [`BackupReader`] into a file in `directory`, for
    /// [`Engine::restore_backup`](crate::Engine::restore_backup). Unlike the other methods, this one
    /// needs a tokio runtime.
    pub async fn create_backup(
        &self,
        directory: PathBuf,
        passphrase: Option<String>,
    ) -> Result<(), Error> {
        let (device, runtime) = (self.clone(), tokio::runtime::Handle::current());
        let task = tokio::task::spawn_blocking(move || {
            let mut reader = runtime.block_on(BackupReader::start(device, passphrase))?;
            write_backup(&directory, || runtime.block_on(reader.read_chunk()))
        });
        task.await.map_err(|_| Error::Stopped)?
    }
}

fn write_backup(
    directory: &Path,
    mut read_chunk: impl FnMut() -> Result<Option<Vec<u8>>, Error>,
) -> Result<(), Error> {
    let path = directory.join(BACKUP_FILE_NAME);
    // Beside a store that is not encrypted, the directory would only seem protected.
    let data_directory = DataDirectory::new(&(Arc::new(NativePlatform) as _), directory);
    database::check_absent(&data_directory)?;
    if path.exists() {
        return Err(Error::BackupExists(directory.to_owned()));
    }
    let convert_error = |source| Error::from_io(directory, source);
    data_directory.create()?;
    let mut file = VerifiedFile::create(&path).map_err(convert_error)?;
    while let Some(chunk) = read_chunk()? {
        file.write_all(&chunk).map_err(convert_error)?;
    }
    file.commit(false).map_err(convert_error)
}
