//! Writes a backup to a drive.

use std::io::Write;
use std::path::Path;
use std::sync::Arc;

use hoska_base::Error;
use hoska_core::backup::{BACKUP_FILE_NAME, BackupRecipient};
use hoska_store::{DataDirectory, database};
use hoska_unix::{UnixPlatform, VerifiedFile};

/// Encrypts the chunks of a snapshot into a file in `directory`.
pub(super) fn write_backup(
    recipient: &BackupRecipient,
    directory: &Path,
    mut read_chunk: impl FnMut(u64) -> Result<Vec<u8>, Error>,
) -> Result<(), Error> {
    let path = directory.join(BACKUP_FILE_NAME);
    // Beside a store that is not encrypted, the directory would only seem protected.
    let data_directory = DataDirectory::new(&(Arc::new(UnixPlatform) as _), directory);
    database::check_absent(&data_directory)?;
    if path.exists() {
        return Err(Error::BackupExists(directory.to_owned()));
    }
    let convert_error = |source| Error::from_io(directory, source);
    data_directory.create()?;
    let mut writer = VerifiedFile::create(&path)
        .and_then(|file| recipient.wrap_output(file))
        .map_err(convert_error)?;
    let mut size = 0;
    loop {
        let chunk = read_chunk(size)?;
        if chunk.is_empty() {
            return writer.finish().and_then(|file| file.commit(false)).map_err(convert_error);
        }
        size += chunk.len() as u64;
        writer.write_all(&chunk).map_err(convert_error)?;
    }
}
