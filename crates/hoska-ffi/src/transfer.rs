//! Backups, and export and import of encrypted events in the NDJSON format of `hoska export`.

use std::path::Path;
use std::sync::Arc;

use hoska_device::Engine;
use hoska_device::model::{ImportCounts, Sequence};
use hoska_device::transfer::{DefectKind, Exporter, Importer};
use tokio::sync::Mutex;

use crate::device::Device;
use crate::error::HoskaError;

/// An export in progress.
#[derive(uniffi::Object)]
pub struct Export {
    exporter: Mutex<Exporter>,
    sequence: Sequence,
}

#[uniffi::export]
impl Export {
    /// Returns the next whole lines, or nothing at the end.
    async fn read_chunk(&self) -> Result<Option<Vec<u8>>, HoskaError> {
        Ok(self.exporter.lock().await.read_chunk().await?)
    }

    /// Returns the `after` with which a later export continues this one.
    fn get_sequence(&self) -> Sequence {
        self.sequence
    }
}

/// The import of a file in progress.
#[derive(uniffi::Object)]
pub struct Import(Mutex<Option<Importer>>);

#[uniffi::export(async_runtime = "tokio")]
impl Import {
    /// Imports the next bytes of the file. A line may span chunks.
    async fn write_chunk(&self, chunk: Vec<u8>) -> Result<(), HoskaError> {
        let mut importer = self.0.lock().await;
        Ok(importer.as_mut().ok_or_else(describe_finished_import)?.write_chunk(&chunk).await?)
    }

    /// Returns once every valid event is durable. Fails with `InvalidArgument` if the file is
    /// empty, truncated, damaged or not an export, and unless `allow_unverified` is true, if it is
    /// from version 0.1.0 and so has no checksums.
    #[uniffi::method(default(allow_unverified = false))]
    async fn finish(&self, allow_unverified: bool) -> Result<ImportCounts, HoskaError> {
        let importer = self.0.lock().await.take().ok_or_else(describe_finished_import)?;
        let report = importer.finish().await?;
        match report.defect {
            Some(defect) => Err(HoskaError::InvalidArgument(defect.message)),
            None if report.is_verified || allow_unverified => Ok(report.counts),
            None => Err(HoskaError::InvalidArgument(
                "The file has no checksums, so missing lines cannot be detected. Its events were \
                 imported. Pass allow_unverified to accept it."
                    .to_owned(),
            )),
        }
    }
}

fn describe_finished_import() -> HoskaError {
    HoskaError::InvalidArgument("the import has finished".to_owned())
}

// Imports and backups spawn tasks, and a foreign executor is not a tokio runtime.
#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Seals queued drafts, and starts an export of held events and of the feed after `after`.
    #[uniffi::method(default(after = 0))]
    async fn start_export(&self, after: Sequence) -> Result<Arc<Export>, HoskaError> {
        let exporter = Exporter::start(self.0.clone(), after, true).await?;
        Ok(Arc::new(Export { sequence: exporter.get_sequence(), exporter: exporter.into() }))
    }

    /// Imports whole lines of an export, in any order. Returns once their events are durable.
    /// Fails with `InvalidArgument` for the first line of an export of another network.
    async fn import_events(&self, lines: Vec<u8>) -> Result<ImportCounts, HoskaError> {
        let mut importer = Importer::new(self.0.clone());
        importer.write_chunk(&lines).await?;
        let report = importer.finish().await?;
        // The other defects cannot be told from a part of an export.
        match report.defect.filter(|defect| defect.kind == DefectKind::OtherNetwork) {
            Some(defect) => Err(HoskaError::InvalidArgument(defect.message)),
            None => Ok(report.counts),
        }
    }

    /// Starts the import of a whole file, which is also checked for damaged and missing lines.
    fn start_import(&self) -> Arc<Import> {
        Arc::new(Import(Some(Importer::new(self.0.clone())).into()))
    }

    /// Writes a backup into `directory`, encrypted to `passphrase` or else to the recovery key.
    #[uniffi::method(default(passphrase = None))]
    async fn create_backup(
        &self,
        directory: String,
        passphrase: Option<String>,
    ) -> Result<(), HoskaError> {
        Ok(self.0.create_backup(directory.into(), passphrase).await?)
    }
}

/// Creates a store in `directory` from the directory `backup`. `secret` is the backup's passphrase,
/// or else the user's recovery key. This function writes to disk and blocks. `store_secret` locks the new store.
#[uniffi::export(default(store_secret = None))]
fn restore_backup(
    backup: &str,
    directory: &str,
    secret: String,
    store_secret: Option<crate::store_lock::StoreSecret>,
) -> Result<(), HoskaError> {
    let environment = crate::store_lock::build_environment(store_secret)?;
    Ok(Engine::restore_backup_in_environment(
        Path::new(backup),
        Path::new(directory),
        |_| Ok(secret),
        environment,
    )?)
}
