//! What the user has entered in a group's composer and not sent yet.

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::Device;
use hoska_device::model::{
    Composition, CompositionAddress, CompositionFields, CompositionFile, CompositionSend, GroupId,
    MAX_ATTACHMENT_SIZE, NewFile, OperationId,
};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{BodyReader, JsonBody, Path, Query};
use super::files::{BINARY_TYPE, FileBytes};
use super::messages::{SentBatch, run_send};
use crate::Error;

/// Describes the file in the body of a request.
#[derive(Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FileDescription {
    /// The file name.
    pub name: String,
    /// The default is `application/octet-stream`.
    pub media_type: Option<String>,
    /// Keeps the location and other metadata of a photo or video.
    #[serde(default)]
    pub keep_metadata: bool,
}

/// The composition that receives the content of a send.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EditDestination {
    /// The default is the send's own group. In another conversation, the parent is dropped.
    pub group_id: Option<GroupId>,
    /// The default is that group's oldest composition. It must be empty.
    pub composition_id: Option<String>,
}

/// The composition that receives a copy.
#[derive(Debug, Deserialize, ToSchema)]
struct CopyDestination {
    /// If this composition is not empty, it stays as it is.
    composition_id: String,
}

/// A group's compositions, oldest first.
#[derive(Debug, Serialize, ToSchema)]
struct CompositionList {
    compositions: Vec<Composition>,
}

/// The key with which a client encrypts input that the device has not stored yet.
#[derive(Serialize, ToSchema)]
struct ClientKey {
    /// 32 secret bytes in hexadecimal, the same at every start of the device.
    key: String,
}

/// Selects one of a group's compositions.
#[derive(Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct Selector {
    /// Up to 64 bytes that the client chooses. The default is the group's oldest composition.
    composition_id: Option<String>,
}

impl Selector {
    fn into_address(self, group_id: GroupId) -> CompositionAddress {
        CompositionAddress { group_id, composition_id: self.composition_id }
    }
}

/// The condition of a change to a composition.
#[derive(Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct VersionCondition {
    /// Refuses the change unless the stored composition has this `version`.
    expected_version: Option<String>,
}

/// The options of a file's removal.
#[derive(Debug, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct FileRemovalOptions {
    /// Keeps `excluded_user_ids` even if the composition has nothing else.
    #[serde(default)]
    keep_exclusions: bool,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_client_key))
        .routes(routes!(list_compositions))
        .routes(routes!(copy_composition))
        .routes(routes!(get_composition, set_composition))
        .routes(routes!(add_composition_file))
        .routes(routes!(read_composition_file, remove_composition_file))
        .routes(routes!(send_composition))
        .routes(routes!(edit_operation))
}

/// Returns the key with which a client encrypts input that the device has not stored yet.
#[utoipa::path(get, path = "/v1/client-key", responses((status = OK, body = ClientKey)))]
async fn get_client_key(State(device): State<Device>) -> Result<Json<ClientKey>, Error> {
    let key = device.call(|engine| Ok(engine.get_client_key())).await?;
    Ok(Json(ClientKey { key: hex::encode(key) }))
}

/// Lists a group's unsent messages.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/compositions",
    params(("group_id" = GroupId, Path)),
    responses((status = OK, body = CompositionList))
)]
async fn list_compositions(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
) -> Result<Json<CompositionList>, Error> {
    let compositions = device.call(move |engine| engine.list_compositions(group_id)).await?;
    Ok(Json(CompositionList { compositions }))
}

/// Copies a composition with its files, and returns the copy.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/composition/copy",
    params(Selector, ("group_id" = GroupId, Path)),
    request_body = CopyDestination,
    responses((status = OK, body = Composition))
)]
async fn copy_composition(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(selector): Query<Selector>,
    JsonBody(CopyDestination { composition_id }): JsonBody<CopyDestination>,
) -> Result<Json<Composition>, Error> {
    let source = selector.into_address(group_id);
    Ok(Json(device.call(move |engine| engine.copy_composition(source, composition_id)).await?))
}

/// Returns an unsent message.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/composition",
    params(Selector, ("group_id" = GroupId, Path)),
    responses((status = OK, body = Composition))
)]
async fn get_composition(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(selector): Query<Selector>,
) -> Result<Json<Composition>, Error> {
    let address = selector.into_address(group_id);
    Ok(Json(device.call(move |engine| engine.get_composition(address)).await?))
}

/// Replaces an unsent message, except its files.
#[utoipa::path(
    put,
    path = "/v1/groups/{group_id}/composition",
    params(Selector, ("group_id" = GroupId, Path), VersionCondition),
    request_body = CompositionFields,
    responses((status = OK, body = Composition))
)]
async fn set_composition(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(selector): Query<Selector>,
    Query(VersionCondition { expected_version }): Query<VersionCondition>,
    JsonBody(fields): JsonBody<CompositionFields>,
) -> Result<Json<Composition>, Error> {
    let address = selector.into_address(group_id);
    let update = device.call(move |engine| {
        engine.update_composition(address, &fields, expected_version.as_deref())
    });
    Ok(Json(update.await?))
}

/// Appends the request body, up to 16 MiB, to the files of a composition.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/composition/files",
    params(Selector, ("group_id" = GroupId, Path), FileDescription),
    request_body(content = inline(FileBytes), content_type = "application/octet-stream"),
    responses((status = OK, body = CompositionFile))
)]
async fn add_composition_file(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(selector): Query<Selector>,
    Query(FileDescription { name, media_type, keep_metadata }): Query<FileDescription>,
    body: Body,
) -> Result<Json<CompositionFile>, Error> {
    let address = selector.into_address(group_id);
    let bytes = BodyReader::new(body).read_to_end(MAX_ATTACHMENT_SIZE).await?.into();
    let media_type = media_type.unwrap_or_else(|| BINARY_TYPE.to_owned());
    let file = NewFile { name, media_type, bytes };
    Ok(Json(
        device
            .call(move |engine| engine.add_composition_file(address, file, keep_metadata))
            .await?,
    ))
}

/// Returns a file of a composition.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/composition/files/{file_id}",
    params(Selector, ("group_id" = GroupId, Path), ("file_id" = String, Path)),
    responses((status = OK, body = inline(FileBytes), content_type = "application/octet-stream"))
)]
async fn read_composition_file(
    State(device): State<Device>,
    Path((group_id, file_id)): Path<(GroupId, String)>,
    Query(selector): Query<Selector>,
) -> Result<FileBytes, Error> {
    let address = selector.into_address(group_id);
    let file = device.call(move |engine| engine.read_composition_file(address, &file_id)).await?;
    Ok(FileBytes(file.bytes.into()))
}

/// Removes a file from a composition.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}/composition/files/{file_id}",
    params(Selector, ("group_id" = GroupId, Path), ("file_id" = String, Path), FileRemovalOptions),
    responses((status = NO_CONTENT))
)]
async fn remove_composition_file(
    State(device): State<Device>,
    Path((group_id, file_id)): Path<(GroupId, String)>,
    Query(selector): Query<Selector>,
    Query(FileRemovalOptions { keep_exclusions }): Query<FileRemovalOptions>,
) -> Result<NoContent, Error> {
    let address = selector.into_address(group_id);
    let removal = device.call(move |engine| {
        // Without an ID, the removal could make another composition the oldest.
        let composition_id = Some(engine.get_composition(address)?.composition_id);
        let address = CompositionAddress { group_id, composition_id };
        engine.remove_composition_file(address.clone(), &file_id)?;
        let Composition { mut fields, files, .. } = engine.get_composition(address.clone())?;
        let has_exclusions = fields.excluded_user_ids.take().is_some();
        let is_empty = files.is_empty() && fields == CompositionFields::default();
        if has_exclusions && is_empty && !keep_exclusions {
            engine.set_composition(address, &fields)?;
        }
        Ok(())
    });
    removal.await?;
    Ok(NoContent)
}

/// Sends the content of the request, clears the composition's fields and removes the sent files.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/composition/send",
    params(Selector, ("group_id" = GroupId, Path)),
    request_body = CompositionSend,
    responses((status = OK, body = SentBatch))
)]
async fn send_composition(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(selector): Query<Selector>,
    JsonBody(request): JsonBody<CompositionSend>,
) -> Result<Json<SentBatch>, Error> {
    let address = selector.into_address(group_id);
    let destination = request.group_id.unwrap_or(group_id);
    let send =
        run_send(&device, destination, move |engine| engine.send_composition(address, request));
    let (operation_ids, warning) = send.await?;
    Ok(Json(SentBatch { operation_ids, warning }))
}

/// Cancels a queued or failed send, and moves its content to an empty composition.
#[utoipa::path(
    post,
    path = "/v1/operations/{operation_id}/edit",
    params(("operation_id" = OperationId, Path)),
    request_body = Option<EditDestination>,
    responses((status = OK, body = Composition))
)]
async fn edit_operation(
    State(device): State<Device>,
    Path(operation_id): Path<OperationId>,
    JsonBody(EditDestination { group_id, composition_id }): JsonBody<EditDestination>,
) -> Result<Json<Composition>, Error> {
    let edit =
        device.call(move |engine| engine.move_operation(operation_id, group_id, composition_id));
    Ok(Json(edit.await?))
}
