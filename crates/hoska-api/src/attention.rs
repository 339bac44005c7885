//! Pins, mutes, announcements and forwarding.

use axum::Json;
use axum::extract::State;
use hoska_device::model::{
    Announcement, AnnouncementSummary, EventId, Forward, GroupId, GroupSummary, NewAnnouncement,
    OperationId, PreferenceChange,
};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Limit, Path};
use super::messages::{SentMessage, run_send};
use crate::Error;

const DEFAULT_ANNOUNCEMENT_COUNT: usize = 50;

/// An announcement that is durable on the device.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SentAnnouncement {
    /// Tracks its sends and receipts.
    pub announcement_id: OperationId,
}

/// The announcements of this device.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct AnnouncementList {
    /// Newest first.
    pub announcements: Vec<AnnouncementSummary>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(set_preferences))
        .routes(routes!(list_announcements, send_announcement))
        .routes(routes!(get_announcement))
        .routes(routes!(forward_message))
}

/// Pins or mutes a group on this device, and returns its new list entry.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/preferences",
    params(("group_id" = GroupId, Path)),
    request_body = PreferenceChange,
    responses((status = OK, body = GroupSummary))
)]
async fn set_preferences(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(change): JsonBody<PreferenceChange>,
) -> Result<Json<GroupSummary>, Error> {
    Ok(Json(device.call(move |engine| engine.set_preferences(group_id, change)).await?))
}

/// Sends one urgent message to each of the groups, or to none.
#[utoipa::path(
    post,
    path = "/v1/announcements",
    request_body = NewAnnouncement,
    responses((status = OK, body = SentAnnouncement))
)]
async fn send_announcement(
    State(device): State<Device>,
    JsonBody(announcement): JsonBody<NewAnnouncement>,
) -> Result<Json<SentAnnouncement>, Error> {
    let announcement_id =
        device.call(move |engine| engine.send_announcement(&announcement)).await?;
    Ok(Json(SentAnnouncement { announcement_id }))
}

/// Lists the announcements that this device has sent, by default the newest 50.
#[utoipa::path(
    get,
    path = "/v1/announcements",
    params(Limit),
    responses((status = OK, body = AnnouncementList))
)]
async fn list_announcements(
    State(device): State<Device>,
    limit: Limit,
) -> Result<Json<AnnouncementList>, Error> {
    let limit = limit.get_length_or(DEFAULT_ANNOUNCEMENT_COUNT);
    let announcements = device.call(move |engine| engine.list_announcements(limit)).await?;
    Ok(Json(AnnouncementList { announcements }))
}

/// Returns the sends of an announcement, and one receipt for each of its recipients.
#[utoipa::path(
    get,
    path = "/v1/announcements/{announcement_id}",
    params(("announcement_id" = OperationId, Path)),
    responses((status = OK, body = Announcement))
)]
async fn get_announcement(
    State(device): State<Device>,
    Path(announcement_id): Path<OperationId>,
) -> Result<Json<Announcement>, Error> {
    Ok(Json(device.call(move |engine| engine.get_announcement(announcement_id)).await?))
}

/// Sends a copy of a message to a group. Download its file first, if it has one.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/messages/{event_id}/forward",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path)),
    request_body = Forward,
    responses((status = OK, body = SentMessage))
)]
async fn forward_message(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
    JsonBody(forward): JsonBody<Forward>,
) -> Result<Json<SentMessage>, Error> {
    let destination = forward.group_id;
    let send = move |engine: &mut Engine| engine.forward_message(group_id, event_id, forward);
    let (operation_id, warning) = run_send(&device, destination, send).await?;
    Ok(Json(SentMessage { operation_id, warning }))
}
