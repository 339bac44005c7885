//! Creates a store from a backup, which it only reads, so that may be on a read-only drive.

use std::fs::File;
use std::io::{self, BufReader, Read, Write};
use std::path::Path;

use hoska_gate::Change;
use hoska_wire::Envelope;

use super::encryption::{BackupSecret, convert_read_error, decrypt_backup};
use super::{BACKUP_FILE_NAME, CHUNK_SIZE};
use crate::engine::store::database::{self, FILE_NAME, JOURNAL_FILE_NAME, WAL_FILE_NAME};
use crate::engine::store::redo_log;
use crate::{Engine, Environment, Error, ErrorCategory, StagedStore};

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
        engine.transact(|transaction| {
            transaction.record_restoration()?;
            transaction.fail_restored_grants()?;
            transaction.record_restored_drafts()
        })?;
        store.commit(engine)
    }

    /// Checks the database's structure, and each settled event against its ID.
    fn check_integrity(&mut self) -> Result<(), Error> {
        let verdict: String =
            self.connection.pragma_query_value(None, "integrity_check", |row| row.get(0))?;
        if verdict != "ok" {
            return Err(Error::Corrupt(verdict));
        }
        let (mut after, last_sequence) = (0, self.get_feed_sequence());
        self.transact(|transaction| {
            while after < last_sequence {
                for entry in transaction.gate.read_feed(after, usize::MAX, CHUNK_SIZE as usize)? {
                    after = entry.sequence;
                    if !matches!(entry.change, Change::Expired | Change::Flagged)
                        && !Envelope::parse(entry.payload)
                            .is_ok_and(|envelope| envelope.id() == entry.id || envelope.is_pruned())
                    {
                        return Err(Error::Corrupt(format!("entry {after} does not match its ID")));
                    }
                }
            }
            Ok(())
        })
    }
}

fn stage_archive(
    archive: &Path,
    staging: &Path,
    read_secret: impl FnOnce(BackupSecret) -> Result<String, Error>,
) -> Result<Engine, Error> {
    let file = File::open(archive).map_err(|source| Error::from_io(archive, source))?;
    let plaintext = decrypt_backup(archive, BufReader::new(file), read_secret)?;
    copy_file(plaintext, archive, &staging.join(FILE_NAME))?;
    Engine::open(staging, Environment::default())
}

/// Nothing authenticates these files, so their contents are checked.
fn stage_plaintext(backup: &Path, staging: &Path) -> Result<Engine, Error> {
    for name in STORE_FILE_NAMES {
        let path = backup.join(name);
        match File::open(&path) {
            Ok(file) => copy_file(file, &path, &staging.join(name))?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(source) => return Err(Error::from_io(&path, source)),
        }
    }
    let result = Engine::open(staging, Environment::default())
        .and_then(|mut engine| engine.check_integrity().map(|()| engine));
    result.map_err(|error| match error {
        Error::Corrupt(_) | Error::StoreMissing(_) | Error::Store(_)
            if error.category() != ErrorCategory::StorageFull =>
        {
            tracing::info!(%error, "the check of the backup failed");
            Error::DamagedBackup(backup.join(FILE_NAME))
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
