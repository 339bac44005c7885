//! The changes of a group, and its readable log.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use futures_util::stream;
use hoska_device::Device;
use hoska_device::model::{GroupChange, GroupId, LogFormat, LogOptions};
use hoska_device::record::LogExporter;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Limit, Path, Query};
use crate::Error;

/// The changes of a group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ChangeList {
    /// In display order. A limit keeps the newest.
    pub changes: Vec<GroupChange>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_changes)).routes(routes!(export_log))
}

/// Lists who has added, removed, promoted or renamed, from the user's own addition on.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/changes",
    params(("group_id" = GroupId, Path), Limit),
    responses((status = OK, body = ChangeList))
)]
async fn list_changes(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    limit: Limit,
) -> Result<Json<ChangeList>, Error> {
    let mut changes = device.list_changes(group_id).await?;
    changes.drain(..changes.len().saturating_sub(limit.get_list_length()));
    Ok(Json(ChangeList { changes }))
}

/// Streams the group's messages and changes as a page or a spreadsheet. It is not encrypted.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/log",
    params(("group_id" = GroupId, Path), LogOptions),
    responses((status = OK, content((String = "text/html"), (String = "text/csv"))))
)]
async fn export_log(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(options): Query<LogOptions>,
) -> Result<impl IntoResponse, Error> {
    let exporter = LogExporter::start(device, group_id, options).await?;
    // An error aborts the chunked response, so a client cannot mistake it for a complete log.
    let chunks = stream::try_unfold(exporter, async |mut exporter| {
        exporter.read_chunk().await.map(|chunk| Some((chunk?, exporter)))
    });
    let media_type = match options.format {
        LogFormat::Html => "text/html; charset=utf-8",
        LogFormat::Csv => "text/csv; charset=utf-8",
    };
    let headers = [
        (header::CONTENT_TYPE, media_type),
        (header::CONTENT_DISPOSITION, "attachment"),
        (header::CONTENT_SECURITY_POLICY, "default-src 'none'; sandbox"),
    ];
    Ok((headers, Body::from_stream(chunks)))
}
