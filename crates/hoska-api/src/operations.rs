//! The progress of sends.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::Device;
use hoska_device::model::{GroupId, Operation, OperationId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Limit, Path};
use super::files::FileBytes;
use crate::Error;

/// Sends that are not saved.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct OperationList {
    /// Queued, sealed and failed sends, oldest first.
    pub operations: Vec<Operation>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_operation, discard_operation))
        .routes(routes!(list_unsaved_operations))
        .routes(routes!(read_operation_file))
}

/// Returns a send.
#[utoipa::path(
    get,
    path = "/v1/operations/{operation_id}",
    params(("operation_id" = OperationId, Path)),
    responses((status = OK, body = Operation))
)]
async fn get_operation(
    State(device): State<Device>,
    Path(operation_id): Path<OperationId>,
) -> Result<Json<Operation>, Error> {
    Ok(Json(device.call(move |engine| engine.get_operation(operation_id)).await?))
}

/// Cancels a queued send, or deletes a failed one. A sealed send cannot be cancelled.
#[utoipa::path(
    delete,
    path = "/v1/operations/{operation_id}",
    params(("operation_id" = OperationId, Path)),
    responses((status = NO_CONTENT))
)]
async fn discard_operation(
    State(device): State<Device>,
    Path(operation_id): Path<OperationId>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.discard_operation(operation_id)).await?;
    Ok(NoContent)
}

/// Lists a group's queued, sealed and failed sends.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/operations",
    params(("group_id" = GroupId, Path), Limit),
    responses((status = OK, body = OperationList))
)]
async fn list_unsaved_operations(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    limit: Limit,
) -> Result<Json<OperationList>, Error> {
    let operations = device
        .call(move |engine| engine.list_unsaved_operations(group_id, limit.get_list_length()))
        .await?;
    Ok(Json(OperationList { operations }))
}

/// Returns the file of a queued or failed send.
#[utoipa::path(
    get,
    path = "/v1/operations/{operation_id}/attachment",
    params(("operation_id" = OperationId, Path)),
    responses((status = OK, body = inline(FileBytes), content_type = "application/octet-stream"))
)]
async fn read_operation_file(
    State(device): State<Device>,
    Path(operation_id): Path<OperationId>,
) -> Result<FileBytes, Error> {
    let file = device.call(move |engine| engine.read_operation_file(operation_id)).await?;
    Ok(FileBytes(file.bytes.into()))
}
