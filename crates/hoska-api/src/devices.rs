//! This device, and the other devices of its user.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::model::{DeviceId, Identity, LinkedDevice};
use hoska_device::sync::Connectivity;
use hoska_device::{Device, Engine, executor};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Limit, Path};
use crate::{Error, ErrorCode};

/// The devices of a user.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceList {
    /// Live and revoked devices.
    pub devices: Vec<LinkedDevice>,
}

/// A device to link.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LinkRequest {
    /// The `link_request` of the new device's identity.
    pub link_request: String,
    /// A name for the new device, which replaces the one that it gave itself.
    pub name: Option<String>,
}

/// The name of a device.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct DeviceName {
    /// Up to 256 bytes. A blank name removes the name.
    pub name: String,
}

/// The devices that remain after a reset.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct DeviceReset {
    /// The user's recovery key.
    pub recovery_key: String,
    /// The siblings to keep. This device is always kept.
    #[serde(default, deserialize_with = "super::extract::deserialize_list")]
    pub kept_device_ids: Vec<DeviceId>,
}

/// How often a device checks its idle connections.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct PowerMode {
    /// Only one of the two every few seconds. It suits an application in the background.
    pub is_low_power: bool,
}

/// A device that was linked.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LinkResponse {
    /// The new device.
    pub device_id: DeviceId,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_identity))
        .routes(routes!(get_connectivity))
        .routes(routes!(set_power_mode))
        .routes(routes!(list_devices, link_device))
        .routes(routes!(revoke_device))
        .routes(routes!(reset_devices))
        .routes(routes!(rename_device))
}

/// Returns who this device is.
#[utoipa::path(get, path = "/v1/me", responses((status = OK, body = Identity)))]
async fn get_identity(State(device): State<Device>) -> Result<Json<Identity>, Error> {
    Ok(Json(device.call(Engine::get_identity).await?))
}

/// Returns the connections to relays and the progress of catch-up.
#[utoipa::path(get, path = "/v1/connectivity", responses((status = OK, body = Connectivity)))]
async fn get_connectivity(State(device): State<Device>) -> Json<Connectivity> {
    Json(device.get_connectivity())
}

/// Enters or leaves low-power mode, until the device stops.
#[utoipa::path(put, path = "/v1/power-mode", request_body = PowerMode, responses((status = NO_CONTENT)))]
async fn set_power_mode(
    State(device): State<Device>,
    JsonBody(PowerMode { is_low_power }): JsonBody<PowerMode>,
) -> Result<NoContent, Error> {
    device.set_low_power(is_low_power).await?;
    Ok(NoContent)
}

/// Lists the user's devices.
#[utoipa::path(get, path = "/v1/devices", params(Limit), responses((status = OK, body = DeviceList)))]
async fn list_devices(
    State(device): State<Device>,
    limit: Limit,
) -> Result<Json<DeviceList>, Error> {
    let mut devices = device.call(Engine::list_devices).await?;
    devices.truncate(limit.get_list_length());
    Ok(Json(DeviceList { devices }))
}

/// Links a device to the user and admits it to every group.
#[utoipa::path(
    post,
    path = "/v1/devices",
    request_body = LinkRequest,
    responses((status = OK, body = LinkResponse))
)]
async fn link_device(
    State(device): State<Device>,
    JsonBody(LinkRequest { link_request, name }): JsonBody<LinkRequest>,
) -> Result<Json<LinkResponse>, Error> {
    let device_id = device.link_device(link_request, name).await?;
    Ok(Json(LinkResponse { device_id }))
}

/// Revokes a sibling device in every group.
#[utoipa::path(
    delete,
    path = "/v1/devices/{device_id}",
    params(("device_id" = DeviceId, Path)),
    responses((status = NO_CONTENT))
)]
async fn revoke_device(
    State(device): State<Device>,
    Path(device_id): Path<DeviceId>,
) -> Result<NoContent, Error> {
    run_detached(async move { device.revoke_device(device_id).await }).await
}

/// Excludes every device of the user except this one and the kept ones, whatever a stolen one does.
#[utoipa::path(post, path = "/v1/devices/reset", request_body = DeviceReset, responses((status = NO_CONTENT)))]
async fn reset_devices(
    State(device): State<Device>,
    JsonBody(DeviceReset { recovery_key, kept_device_ids }): JsonBody<DeviceReset>,
) -> Result<NoContent, Error> {
    run_detached(async move { device.reset_devices(recovery_key, kept_device_ids).await }).await
}

/// An exclusion of devices first waits for relays, and must not be lost if its client disconnects.
async fn run_detached(
    exclusion: impl Future<Output = Result<(), hoska_device::Error>> + Send + 'static,
) -> Result<NoContent, Error> {
    executor::spawn(exclusion).await.map_err(|error| Error::new(ErrorCode::Internal, error))??;
    Ok(NoContent)
}

/// Names one of the user's devices. Only the user's devices learn the name.
#[utoipa::path(
    put,
    path = "/v1/devices/{device_id}/name",
    params(("device_id" = DeviceId, Path)),
    request_body = DeviceName,
    responses((status = NO_CONTENT))
)]
async fn rename_device(
    State(device): State<Device>,
    Path(device_id): Path<DeviceId>,
    JsonBody(DeviceName { name }): JsonBody<DeviceName>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.rename_device(device_id, &name)).await?;
    Ok(NoContent)
}
