//! Backups, and export and import of encrypted events in the NDJSON format of `hoska export`.

use std::sync::Arc;

use hoska_device::model::{ImportCounts, Sequence};
use hoska_device::transfer::{Exporter, Importer};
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

// Imports and backups spawn tasks, and a foreign executor is not a tokio runtime.
#[uniffi::export(async_runtime = "tokio")]
impl Device {
    /// Seals queued drafts, and starts an export of held events and of the feed after `after`.
    #[uniffi::method(default(after = 0))]
    async fn start_export(&self, after: Sequence) -> Result<Arc<Export>, HoskaError> {
        let exporter = Exporter::start(self.0.clone(), after).await?;
        Ok(Arc::new(Export { sequence: exporter.get_sequence(), exporter: exporter.into() }))
    }

    /// Imports whole lines of an export, in any order. Returns once their events are durable.
    async fn import_events(&self, lines: Vec<u8>) -> Result<ImportCounts, HoskaError> {
        let mut importer = Importer::new(self.0.clone());
        importer.write_chunk(&lines).await?;
        Ok(importer.finish().await?.counts)
    }

    /// Copies the store, with its secret keys, into `directory`.
    async fn create_backup(&self, directory: String) -> Result<(), HoskaError> {
        Ok(self.0.create_backup(directory.into()).await?)
    }
}
