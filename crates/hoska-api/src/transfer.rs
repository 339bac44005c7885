//! Export, import and backup.

use std::path::PathBuf;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::stream;
use hoska_device::Device;
use hoska_device::transfer::{Exporter, ImportReport, Importer};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{BodyReader, JsonBody};
use crate::Error;

/// The media type of an export.
pub const NDJSON_TYPE: &str = "application/x-ndjson";
/// The response header with the `after` of the next incremental export.
pub const SEQUENCE_HEADER: &str = "hoska-feed-sequence";

/// What to export.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ExportRequest {
    /// Omits events whose feed entries have this sequence or a lower one.
    #[serde(default)]
    pub after: u64,
    /// Adds the fields with which an import detects damaged and missing lines. Set it for a file.
    #[serde(default)]
    pub checksums: bool,
}

/// Where to write a backup.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct BackupRequest {
    /// The absolute path of a directory without a backup or a device store.
    #[schema(value_type = String)]
    pub directory: PathBuf,
    /// Encrypts the backup to this passphrase instead of the user's recovery key.
    #[serde(default)]
    pub passphrase: Option<String>,
}

pub(super) fn build_routes() -> Routes {
    let routes = Routes::new().routes(routes!(export_events)).routes(routes!(import_events));
    // A browser has no directories, so the app downloads its backups.
    #[cfg(not(target_family = "wasm"))]
    let routes = routes.routes(routes!(create_backup));
    routes
}

/// Seals queued drafts, then streams one `{"id", "envelope"}` line per stored event.
#[utoipa::path(
    post,
    path = "/v1/export",
    request_body = ExportRequest,
    responses((
        status = OK,
        body = String,
        content_type = "application/x-ndjson",
        headers(("Hoska-Feed-Sequence" = u64, description = "The `after` of the next export"))
    ))
)]
async fn export_events(
    State(device): State<Device>,
    JsonBody(request): JsonBody<ExportRequest>,
) -> Result<impl IntoResponse, Error> {
    let exporter = Exporter::start(device, request.after, request.checksums).await?;
    let sequence = exporter.get_sequence().to_string();
    // An error aborts the chunked response, so a client cannot mistake it for a complete export.
    let chunks = stream::try_unfold(exporter, async |mut exporter| {
        exporter.read_chunk().await.map(|chunk| Some((chunk?, exporter)))
    });
    Ok((
        [(header::CONTENT_TYPE, NDJSON_TYPE)],
        [(SEQUENCE_HEADER, sequence)],
        Body::from_stream(chunks),
    ))
}

/// Stores exported events, in any order and with any duplicates. Returns once they are durable.
#[utoipa::path(
    post,
    path = "/v1/import",
    request_body(content = String, content_type = "application/x-ndjson"),
    responses((status = OK, body = ImportReport))
)]
async fn import_events(
    State(device): State<Device>,
    body: Body,
) -> Result<Json<ImportReport>, Error> {
    let (mut reader, mut importer) = (BodyReader::new(body), Importer::new(device));
    while let Some(chunk) = reader.read_chunk().await? {
        if let Err(error) = importer.write_chunk(&chunk).await {
            reader.discard_remainder().await;
            return Err(error.into());
        }
    }
    Ok(Json(importer.finish().await?))
}

/// Writes an encrypted copy of the store into a directory of the device's machine.
#[cfg(not(target_family = "wasm"))]
#[utoipa::path(
    post,
    path = "/v1/backup",
    request_body = BackupRequest,
    responses((status = NO_CONTENT))
)]
async fn create_backup(
    State(device): State<Device>,
    JsonBody(BackupRequest { directory, passphrase }): JsonBody<BackupRequest>,
) -> Result<axum::response::NoContent, Error> {
    // The caller does not know the working directory of the device process.
    if directory.is_relative() {
        let message = format!("directory is {directory:?}; expected an absolute path");
        return Err(Error::invalid_argument(message));
    }
    device.create_backup(directory, passphrase).await?;
    Ok(axum::response::NoContent)
}
