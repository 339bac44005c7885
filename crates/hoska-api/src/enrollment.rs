//! Enrollment links, their requests, and this device's own request.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::model::{
    DeviceId, EnrollmentLink, EnrollmentRequest, EnrollmentStatus, LinkId, LinkPreview,
    NewEnrollmentLink, OwnRequest,
};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Path};
use crate::Error;

/// Text that contains an enrollment link.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct LinkText {
    /// As it was pasted or scanned.
    pub link: String,
}

/// The links that a device has created.
#[derive(Serialize, Deserialize, ToSchema)]
pub struct EnrollmentLinkList {
    /// The newest first.
    pub links: Vec<EnrollmentLink>,
}

/// The requests to a link.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct EnrollmentRequestList {
    /// The oldest first.
    pub requests: Vec<EnrollmentRequest>,
}

/// The requests that a decision is about.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct RequestSelection {
    /// The `device_id` of each.
    #[serde(deserialize_with = "super::extract::deserialize_list")]
    pub device_ids: Vec<DeviceId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(get_enrollment_status))
        .routes(routes!(preview_enrollment_link))
        .routes(routes!(request_enrollment))
        .routes(routes!(list_enrollment_links, create_enrollment_link))
        .routes(routes!(revoke_enrollment_link))
        .routes(routes!(list_enrollment_requests))
        .routes(routes!(approve_enrollments))
        .routes(routes!(decline_enrollments))
}

/// Returns whether this device can enroll people, and the state of its own request.
#[utoipa::path(get, path = "/v1/enrollment", responses((status = OK, body = EnrollmentStatus)))]
async fn get_enrollment_status(
    State(device): State<Device>,
) -> Result<Json<EnrollmentStatus>, Error> {
    Ok(Json(device.call(Engine::get_enrollment_status).await?))
}

/// Returns what a link says about itself. It changes nothing.
#[utoipa::path(post, path = "/v1/enrollment/preview", request_body = LinkText, responses((status = OK, body = LinkPreview)))]
async fn preview_enrollment_link(
    JsonBody(LinkText { link }): JsonBody<LinkText>,
) -> Result<Json<LinkPreview>, Error> {
    Ok(Json(super::blocking::run_blocking(move || hoska_device::preview_link(&link)).await??))
}

/// Asks to join a link's groups. If relays refuse this device's credential, the approval replaces it.
#[utoipa::path(post, path = "/v1/enrollment/request", request_body = LinkText, responses((status = OK, body = OwnRequest)))]
async fn request_enrollment(
    State(device): State<Device>,
    JsonBody(LinkText { link }): JsonBody<LinkText>,
) -> Result<Json<OwnRequest>, Error> {
    Ok(Json(device.request_enrollment(link).await?))
}

/// Lists the links that this device has created.
#[utoipa::path(get, path = "/v1/enrollment/links", responses((status = OK, body = EnrollmentLinkList)))]
async fn list_enrollment_links(
    State(device): State<Device>,
) -> Result<Json<EnrollmentLinkList>, Error> {
    Ok(Json(EnrollmentLinkList { links: device.call(Engine::list_enrollment_links).await? }))
}

/// Creates a link for people, or for another device of this user. Only this device gets its requests.
#[utoipa::path(
    post,
    path = "/v1/enrollment/links",
    request_body = NewEnrollmentLink,
    responses((status = OK, body = EnrollmentLink))
)]
async fn create_enrollment_link(
    State(device): State<Device>,
    JsonBody(settings): JsonBody<NewEnrollmentLink>,
) -> Result<Json<EnrollmentLink>, Error> {
    Ok(Json(device.call(move |engine| engine.create_enrollment_link(&settings)).await?))
}

/// Revokes a link, which refuses its pending and later requests. Those who were approved stay.
#[utoipa::path(
    delete,
    path = "/v1/enrollment/links/{link_id}",
    params(("link_id" = LinkId, Path)),
    responses((status = NO_CONTENT))
)]
async fn revoke_enrollment_link(
    State(device): State<Device>,
    Path(link_id): Path<LinkId>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.revoke_enrollment_link(link_id)).await?;
    Ok(NoContent)
}

/// Lists the requests to a link.
#[utoipa::path(
    get,
    path = "/v1/enrollment/links/{link_id}/requests",
    params(("link_id" = LinkId, Path)),
    responses((status = OK, body = EnrollmentRequestList))
)]
async fn list_enrollment_requests(
    State(device): State<Device>,
    Path(link_id): Path<LinkId>,
) -> Result<Json<EnrollmentRequestList>, Error> {
    let requests = device.call(move |engine| engine.list_enrollment_requests(link_id)).await?;
    Ok(Json(EnrollmentRequestList { requests }))
}

/// Approves all of the requests or none. Each applicant gets its credential, and is added or linked.
#[utoipa::path(
    post,
    path = "/v1/enrollment/links/{link_id}/approve",
    params(("link_id" = LinkId, Path)),
    request_body = RequestSelection,
    responses((status = NO_CONTENT))
)]
async fn approve_enrollments(
    State(device): State<Device>,
    Path(link_id): Path<LinkId>,
    JsonBody(RequestSelection { device_ids }): JsonBody<RequestSelection>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.approve_enrollments(link_id, &device_ids)).await?;
    Ok(NoContent)
}

/// Declines requests. They do not count as uses.
#[utoipa::path(
    post,
    path = "/v1/enrollment/links/{link_id}/decline",
    params(("link_id" = LinkId, Path)),
    request_body = RequestSelection,
    responses((status = NO_CONTENT))
)]
async fn decline_enrollments(
    State(device): State<Device>,
    Path(link_id): Path<LinkId>,
    JsonBody(RequestSelection { device_ids }): JsonBody<RequestSelection>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.decline_enrollments(link_id, &device_ids)).await?;
    Ok(NoContent)
}
