//! Creates a store from a backup, which it only reads, so that may be on a read-only drive.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use hoska_group::UserLog;

use super::encryption::{BackupSecret, convert_read_error, decrypt_backup};
use super::integrity::check_integrity;
use super::{BACKUP_FILE_NAME, CHUNK_SIZE};
use crate::{Engine, Environment, StagedStore};
use hoska_base::{Error, ErrorCategory};
use hoska_store::database;
use hoska_store::database::{FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME};
use hoska_store::redo_log;

/// The files of a store that is not encrypted.
const STORE_FILE_NAMES: [&str; 5] =
    [FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME, redo_log::FILE_NAME, redo_log::WAL_FILE_NAME];

impl Engine {
    /// Creates a store in `directory` from the directory `backup`. `read_secret` is not called for
    /// a backup of format version 1, which is not encrypted.
    pub fn restore_backup(
        backup: &Path,
        directory: &Path,
        read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
    ) -> Result<(), Error> {
        let archive = backup.join(BACKUP_FILE_NAME);
        let is_encrypted = archive.try_exists().map_err(|error| Error::from_io(backup, error))?;
        if !is_encrypted && !backup.join(FILE_NAME).exists() {
            return Err(Error::BackupMissing(backup.to_owned()));
        }
        let store = StagedStore::create(directory)?;
        let mut engine = match is_encrypted {
            true => stage_archive(&archive, store.path(), read_secret)?,
            false => stage_plaintext(backup, store.path())?,
        };
        engine.record_restore()?;
        store.commit(engine)
    }
}

fn stage_archive(
    archive: &Path,
    staging: &Path,
    read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
) -> Result<Engine, Error> {
    let file = File::open(archive).map_err(|source| Error::from_io(archive, source))?;
    let (plaintext, owner) = decrypt_backup(archive, BufReader::new(file), read_secret)?;
    copy_file(plaintext, archive, &staging.join(FILE_NAME))?;
    let engine = open_checked_store(staging, archive)?;
    // Anyone with the user's contact can encrypt a store of their own to the recovery key.
    let is_own = |log: &UserLog| Some(log.user_id()) == owner && log.verify().is_ok();
    if owner.is_some() && !engine.memory.contact.as_ref().is_some_and(|it| is_own(&it.log)) {
        let reason = format!("{} is not a backup of the user of this key", archive.display());
        return Err(Error::from_argument("recovery_key", reason));
    }
    Ok(engine)
}

fn stage_plaintext(backup: &Path, staging: &Path) -> Result<Engine, Error> {
    for name in STORE_FILE_NAMES {
        let path = backup.join(name);
        match File::open(&path) {
            Ok(file) => copy_file(file, &path, &staging.join(name))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(source) => return Err(Error::from_io(&path, source)),
        }
    }
    open_checked_store(staging, &backup.join(FILE_NAME))
}

/// Encryption does not reveal damage that the store had before its backup at `source` was written.
fn open_checked_store(staging: &Path, source: &Path) -> Result<Engine, Error> {
    let result = Engine::open(staging, Environment::default()).and_then(|engine| {
        match check_integrity(&engine.connection)?.first() {
            Some(&id) => Err(Error::DamagedEvent(id)),
            None => Ok(engine),
        }
    });
    result.map_err(|error| match error {
        Error::Corrupt(_) | Error::DamagedEvent(_) | Error::StoreMissing(_) | Error::Store(_)
            if error.category() != ErrorCategory::StorageFull =>
        {
            tracing::info!(%error, "the check of the backup failed");
            Error::DamagedBackup(source.to_owned())
        }
        error => error,
    })
}

fn copy_file(mut reader: impl Read, source: &Path, destination: &Path) -> Result<(), Error> {
    let convert_error = |error| Error::from_io(destination, error);
    database::create_file(destination)?;
    let mut file = File::options().write(true).open(destination).map_err(convert_error)?;
    let mut buffer = vec![0; CHUNK_SIZE as usize];
    loop {
        match reader.read(&mut buffer).map_err(|error| convert_read_error(source, error))? {
            0 => return file.sync_all().map_err(convert_error),
            length => file.write_all(&buffer[..length]).map_err(convert_error)?,
        }
    }
}
