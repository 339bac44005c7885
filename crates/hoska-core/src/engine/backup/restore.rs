//! Creates a store from a backup, which it only reads, so that may be on a read-only drive.

use std::io;
use std::io::{BufReader, Read, Write};
use std::path::Path;

use hoska_base::platform::OpenMode;
use hoska_base::{Error, ErrorCategory};
use hoska_group::UserLog;
use hoska_store::database::{FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME};
use hoska_store::{DataDirectory, redo_log};

use crate::engine::Engine;
use crate::engine::backup::encryption::{BackupSecret, convert_read_error, decrypt_backup};
use crate::engine::backup::integrity::check_integrity;
use crate::engine::backup::{BACKUP_FILE_NAME, CHUNK_SIZE};
use crate::engine::staging::StagedStore;
use crate::environment::Environment;

/// The files of a copied data directory.
const STORE_FILE_NAMES: [&str; 5] = [
    hoska_store::key_file::FILE_NAME,
    FILE_NAME,
    JOURNAL_FILE_NAME,
    WAL_FILE_NAME,
    redo_log::FILE_NAME,
];

impl Engine {
    /// Creates a store in `directory` from the directory `backup`, both on the platform of
    /// `environment`. `read_secret` is called only for an encrypted backup.
    pub fn restore_backup_in_environment(
        backup: &Path,
        directory: &Path,
        read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
        environment: Environment,
    ) -> Result<(), Error> {
        let backup = DataDirectory::new(&environment.platform, backup);
        let is_encrypted = match backup.read_metadata(BACKUP_FILE_NAME) {
            Ok(_) => true,
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            Err(source) => return Err(backup.convert_error(source)),
        };
        if !is_encrypted && !backup.has_file(FILE_NAME) {
            return Err(Error::BackupMissing(backup.path().to_owned()));
        }
        let store = StagedStore::create_on_platform(&environment.platform, directory)?;
        let staging = backup.with_path(store.path());
        let mut engine = match is_encrypted {
            true => stage_archive(&backup, &staging, read_secret, environment)?,
            false => stage_plaintext(&backup, &staging, environment)?,
        };
        engine.record_restore()?;
        store.commit(engine)
    }
}

fn stage_archive(
    backup: &DataDirectory,
    staging: &DataDirectory,
    read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
    mut environment: Environment,
) -> Result<Engine, Error> {
    let archive = &backup.path().join(BACKUP_FILE_NAME);
    let file = backup.open_file(BACKUP_FILE_NAME, OpenMode::Read);
    let file = file.map_err(|source| Error::from_io(archive, source))?;
    let (plaintext, owner) = decrypt_backup(archive, BufReader::new(file), read_secret)?;
    let staging = &crate::engine::store_lock::create_directory(staging.path(), &mut environment)?;
    copy_file(plaintext, archive, staging, FILE_NAME)?;
    let engine = open_checked_store(staging, archive, environment)?;
    // Anyone with the user's contact can encrypt a store of their own to the recovery key.
    let is_own = |log: &UserLog| Some(log.user_id()) == owner && log.verify().is_ok();
    if owner.is_some() && !engine.memory.profile.find_contact().is_some_and(|it| is_own(&it.log)) {
        let reason = format!("{} is not a backup of the user of this key", archive.display());
        return Err(Error::from_argument("recovery_key", reason));
    }
    Ok(engine)
}

fn stage_plaintext(
    backup: &DataDirectory,
    staging: &DataDirectory,
    environment: Environment,
) -> Result<Engine, Error> {
    for name in STORE_FILE_NAMES.into_iter().chain(redo_log::LEGACY_FILE_NAMES) {
        let path = backup.path().join(name);
        match backup.open_file(name, OpenMode::Read) {
            Ok(file) => copy_file(file, &path, staging, name)?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(source) => return Err(Error::from_io(&path, source)),
        }
    }
    open_checked_store(staging, &backup.path().join(FILE_NAME), environment)
}

/// Encryption does not reveal damage that the store had before its backup at `source` was written.
fn open_checked_store(
    staging: &DataDirectory,
    source: &Path,
    environment: Environment,
) -> Result<Engine, Error> {
    let result =
        Engine::open(staging.path(), environment).and_then(|engine| {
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

fn copy_file(
    mut reader: impl Read,
    source: &Path,
    staging: &DataDirectory,
    name: &str,
) -> Result<(), Error> {
    let convert_error = |error| staging.convert_file_error(name, error);
    let mut file = staging.open_file(name, OpenMode::Create).map_err(convert_error)?;
    let (mut chunk, mut offset) = (Vec::with_capacity(CHUNK_SIZE as usize), 0);
    loop {
        chunk.clear();
        let result = reader.by_ref().take(CHUNK_SIZE).read_to_end(&mut chunk);
        if result.map_err(|error| convert_read_error(source, error))? == 0 {
            return file.sync().map_err(convert_error);
        }
        staging.key().inspect(|key| key.encrypt_pages(offset, &mut chunk));
        file.write_all(&chunk).map_err(convert_error)?;
        offset += CHUNK_SIZE;
    }
}
