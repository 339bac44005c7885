//! The space that the store takes, and deleting content to free it.

use axum::Json;
use axum::extract::State;
use hoska_device::Device;
use hoska_device::model::{Deletion, EventId, GroupId, StorageUsage};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{Path, Query};
use crate::Error;

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct DeletionOptions {
    /// Deletes even if this device may have the only copy of imported events.
    #[serde(default)]
    force: bool,
}

/// The result of a deletion.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct FreedSpace {
    /// The bytes by which the store has shrunk.
    pub freed_size: u64,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(measure_storage))
        .routes(routes!(delete_file))
        .routes(routes!(delete_files))
        .routes(routes!(delete_conversation))
        .routes(routes!(delete_carried_events))
}

/// Reads the whole store to measure its parts.
#[utoipa::path(get, path = "/v1/storage", responses((status = OK, body = StorageUsage)))]
async fn measure_storage(State(device): State<Device>) -> Result<Json<StorageUsage>, Error> {
    Ok(Json(device.measure_storage().await?))
}

/// Deletes a message's file from this device. It can be downloaded again.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}/messages/{event_id}/attachment",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path), DeletionOptions),
    responses((status = OK, body = FreedSpace))
)]
async fn delete_file(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
    Query(options): Query<DeletionOptions>,
) -> Result<Json<FreedSpace>, Error> {
    run_deletion(device, Deletion::File { group_id, event_id }, options).await
}

/// Deletes a group's files from this device, except own files that are not on two relays yet.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}/files",
    params(("group_id" = GroupId, Path), DeletionOptions),
    responses((status = OK, body = FreedSpace))
)]
async fn delete_files(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(options): Query<DeletionOptions>,
) -> Result<Json<FreedSpace>, Error> {
    run_deletion(device, Deletion::Files { group_id }, options).await
}

/// Permanently deletes a conversation that the user has left from this device.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}",
    params(("group_id" = GroupId, Path), DeletionOptions),
    responses((status = OK, body = FreedSpace))
)]
async fn delete_conversation(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(options): Query<DeletionOptions>,
) -> Result<Json<FreedSpace>, Error> {
    run_deletion(device, Deletion::Conversation { group_id }, options).await
}

/// Expires the held events of the groups that the user is not in.
#[utoipa::path(
    delete,
    path = "/v1/storage/carried",
    params(DeletionOptions),
    responses((status = OK, body = FreedSpace))
)]
async fn delete_carried_events(
    State(device): State<Device>,
    Query(options): Query<DeletionOptions>,
) -> Result<Json<FreedSpace>, Error> {
    run_deletion(device, Deletion::Carried, options).await
}

async fn run_deletion(
    device: Device,
    deletion: Deletion,
    options: DeletionOptions,
) -> Result<Json<FreedSpace>, Error> {
    Ok(Json(FreedSpace { freed_size: device.delete_content(deletion, options.force).await? }))
}
