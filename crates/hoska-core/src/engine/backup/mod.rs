//! Encrypted backups, written in chunks between which the engine works. See `journal/backups.md`.
//!
//! In WAL mode, only a checkpoint writes to the database file. After one checkpoint, and for as
//! long as further ones are suspended, that file is therefore a consistent snapshot.

pub(super) mod copies;
pub(crate) mod encryption;
mod integrity;
mod restore;

pub use self::encryption::{BackupRecipient, BackupSecret};

use std::io;
use std::io::{Read, Seek, SeekFrom};
use std::path::Path;
use std::sync::Arc;

use hoska_base::Error;
use hoska_base::platform::{File, OpenMode};
use hoska_store::database::FILE_NAME;
use hoska_store::{DataDirectory, database};
use hoska_wire::EventId;

use crate::engine::Engine;
use crate::identity::recovery::has_recovery_secret;
use crate::logs::unchecked_exclusions::has_reset_secret;

/// The encrypted database in the directory of a backup.
pub const BACKUP_FILE_NAME: &str = "device.db.age";
const CHUNK_SIZE: u64 = 1 << 20;
const HAS_RECOVERY_KEY: &str = "the store has the recovery key until the first sync after a recovery \
    or reset; connect first, or make the backup without a passphrase";

/// The engine's side of backups.
#[derive(Default)]
pub(super) struct BackupSource {
    /// Closing any descriptor of the database releases this process's lock on it, so this one stays
    /// open until the connection has closed.
    file: Option<Box<dyn File>>,
    /// Has a second owner while a [`Snapshot`] exists.
    lease: Arc<()>,
}

/// Keeps the database file unchanged until its last clone is dropped.
#[derive(Clone)]
pub struct Snapshot {
    directory: DataDirectory,
    _lease: Arc<()>,
}

impl Snapshot {
    /// Reads the whole snapshot without the engine. It fails if the database is damaged, and lists
    /// damaged events.
    pub fn check_integrity(&self) -> Result<Vec<EventId>, Error> {
        integrity::check_integrity(&self.directory.open_immutable_database(FILE_NAME)?)
    }
}

impl BackupSource {
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.lease) > 1
    }

    fn read_chunk(&mut self, directory: &DataDirectory, offset: u64) -> io::Result<Vec<u8>> {
        let file = match &mut self.file {
            Some(file) => file,
            empty => empty.insert(directory.open_file(FILE_NAME, OpenMode::Read)?),
        };
        let mut chunk = Vec::with_capacity(CHUNK_SIZE as usize);
        file.seek(SeekFrom::Start(offset))?;
        file.take(CHUNK_SIZE).read_to_end(&mut chunk)?;
        directory.key().inspect(|key| key.decrypt_pages(offset, &mut chunk));
        Ok(chunk)
    }
}

impl Engine {
    /// Copies the store into `directory` without encryption, where [`Engine::open`] opens it. For a
    /// copy that leaves the device, use `Device::create_backup`.
    pub fn copy_store(&mut self, directory: &Path) -> Result<(), Error> {
        self.commit_deferred()?;
        database::copy(&self.connection, &self.directory.with_path(directory))
    }

    /// Returns the recipient to which a backup is encrypted: `passphrase`, or else the recovery key.
    pub fn select_backup_recipient(
        &self,
        passphrase: Option<String>,
    ) -> Result<BackupRecipient, Error> {
        let has_recovery_key =
            has_reset_secret(&self.connection)? || has_recovery_secret(&self.connection)?;
        match (passphrase, self.memory.profile.find_contact()) {
            // The passphrase would reveal a key that cannot be revoked.
            (Some(_), _) if has_recovery_key => Err(Error::NotPermitted(HAS_RECOVERY_KEY.into())),
            (Some(passphrase), _) => BackupRecipient::from_passphrase(passphrase),
            (None, Some(contact)) => BackupRecipient::from_log(&contact.log),
            (None, None) => {
                let reason = "it is required, because an unlinked device has no recovery key";
                Err(Error::from_argument("passphrase", reason))
            }
        }
    }

    /// Starts a backup. Only one can be in progress.
    pub fn take_snapshot(&mut self) -> Result<Snapshot, Error> {
        if self.backup_source.is_in_use() {
            return Err(Error::BackupInProgress);
        }
        self.commit_deferred()?;
        self.truncate_wal()?;
        let lease = Arc::clone(&self.backup_source.lease);
        let snapshot = Snapshot { directory: self.directory.clone(), _lease: lease };
        self.tune_store(0)?;
        Ok(snapshot)
    }

    /// Returns the bytes at `offset`, which are empty at the end.
    pub fn read_snapshot(&mut self, _: &Snapshot, offset: u64) -> Result<Vec<u8>, Error> {
        let chunk = self.backup_source.read_chunk(&self.directory, offset);
        chunk.map_err(|source| self.directory.convert_file_error(FILE_NAME, source))
    }
}
