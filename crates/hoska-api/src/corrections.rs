//! Edits and retractions.

use axum::Json;
use axum::extract::State;
use hoska_device::model::{EventId, GroupId};
use hoska_device::{Device, Engine};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Path};
use super::messages::{SentMessage, run_send};
use crate::Error;

/// The new text of a message.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Edit {
    /// It may be blank only for a message with a file or a location.
    pub text: String,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(edit_message)).routes(routes!(retract_message))
}

/// Replaces the text of one of the user's messages, once the operation is sealed.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/messages/{event_id}/edit",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path)),
    request_body = Edit,
    responses((status = OK, body = SentMessage))
)]
async fn edit_message(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
    JsonBody(Edit { text }): JsonBody<Edit>,
) -> Result<Json<SentMessage>, Error> {
    let edit = move |engine: &mut Engine| engine.edit_message(group_id, event_id, text);
    let (operation_id, warning) = run_send(&device, group_id, edit).await?;
    Ok(Json(SentMessage { operation_id, warning }))
}

/// Removes the text, location and file of a message. It needs the author or an admin.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/messages/{event_id}/retract",
    params(("group_id" = GroupId, Path), ("event_id" = EventId, Path)),
    responses((status = OK, body = SentMessage))
)]
async fn retract_message(
    State(device): State<Device>,
    Path((group_id, event_id)): Path<(GroupId, EventId)>,
) -> Result<Json<SentMessage>, Error> {
    let retract = move |engine: &mut Engine| engine.retract_message(group_id, event_id);
    let (operation_id, warning) = run_send(&device, group_id, retract).await?;
    Ok(Json(SentMessage { operation_id, warning }))
}
