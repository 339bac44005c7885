//! Reads an encrypted backup of a running device.

use std::io::{self, Write};
use std::sync::mpsc;

use age::stream::StreamWriter;
use hoska_base::Error;
use hoska_core::Engine;
use hoska_core::backup::{BACKUP_FILE_NAME, Snapshot};

use super::Device;
use crate::executor;

/// The contents of a file [`BACKUP_FILE_NAME`] with the store as it was at the start. Deliveries and
/// other calls continue meanwhile. A device has one at a time.
pub struct BackupReader {
    device: Device,
    snapshot: Snapshot,
    offset: u64,
    /// `None` after the last chunk.
    encryptor: Option<StreamWriter<ChannelWriter>>,
    ciphertext: mpsc::Receiver<Vec<u8>>,
}

/// [`StreamWriter`] does not lend its output.
struct ChannelWriter(mpsc::Sender<Vec<u8>>);

impl BackupReader {
    /// Checks the store, and encrypts it to `passphrase` or else to the user's recovery key.
    pub async fn start(device: Device, passphrase: Option<String>) -> Result<Self, Error> {
        let start = |engine: &mut Engine| {
            Ok((engine.select_backup_recipient(passphrase)?, engine.take_snapshot()?))
        };
        let (recipient, snapshot) = device.call(start).await?;
        let checked_snapshot = snapshot.clone();
        let check = executor::run_blocking(move || checked_snapshot.check_integrity());
        // The user would otherwise replace a good backup with one that does not restore.
        let damaged_ids = check.await.map_err(convert_error)??;
        if let Some(&id) = damaged_ids.first() {
            device.call(move |engine| engine.request_damaged(&damaged_ids)).await?;
            return Err(Error::DamagedEvent(id));
        }
        let (sender, ciphertext) = mpsc::channel();
        let encryptor =
            executor::run_blocking(move || recipient.wrap_output(ChannelWriter(sender)));
        let encryptor = Some(encryptor.await.flatten().map_err(convert_error)?);
        Ok(Self { device, snapshot, offset: 0, encryptor, ciphertext })
    }

    /// Returns the next bytes, or `None` at the end.
    pub async fn read_chunk(&mut self) -> Result<Option<Vec<u8>>, Error> {
        let (snapshot, offset) = (self.snapshot.clone(), self.offset);
        let chunk = self.device.call(move |engine| engine.read_snapshot(&snapshot, offset)).await?;
        let Some(mut encryptor) = self.encryptor.take() else { return Ok(None) };
        if chunk.is_empty() {
            encryptor.finish().map_err(convert_error)?;
        } else {
            encryptor.write_all(&chunk).map_err(convert_error)?;
            self.encryptor = Some(encryptor);
            self.offset += chunk.len() as u64;
        }
        Ok(Some(Vec::from_iter(self.ciphertext.try_iter()).concat()))
    }
}

impl Write for ChannelWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.send(bytes.to_vec()).map(|()| bytes.len()).map_err(io::Error::other)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn convert_error(source: io::Error) -> Error {
    Error::from_io(BACKUP_FILE_NAME.as_ref(), source)
}
