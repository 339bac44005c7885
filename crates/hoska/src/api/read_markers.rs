//! Which messages the user has read on this device.

use axum::Json;
use axum::extract::State;
use hoska_device::Device;
use hoska_device::model::{GroupId, GroupSummary};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Path};
use crate::Error;

/// The optional body of a request to mark a group as read.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct ReadMarker {
    /// Nothing is marked if the group has more unread messages than this, because the caller
    /// cannot have shown those that arrived meanwhile.
    pub max_unread_count: Option<u64>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(mark_read))
}

/// Marks a group's messages as read on this device, and returns the group's new list entry.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/read",
    params(("group_id" = GroupId, Path)),
    request_body = Option<ReadMarker>,
    responses((status = OK, body = GroupSummary))
)]
async fn mark_read(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(ReadMarker { max_unread_count }): JsonBody<ReadMarker>,
) -> Result<Json<GroupSummary>, Error> {
    // One call, so that no message is applied between the check and the write.
    let summary = device.call(move |engine| {
        let summary = engine.get_group(group_id)?.summary;
        if max_unread_count.is_some_and(|max_count| summary.unread_count > max_count) {
            return Ok(summary);
        }
        engine.mark_read(group_id)?;
        Ok(engine.get_group(group_id)?.summary)
    });
    Ok(Json(summary.await?))
}
