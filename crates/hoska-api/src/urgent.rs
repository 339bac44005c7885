//! Urgent marks, which stay until the user dismisses them.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::Device;
use hoska_device::model::{EventId, GroupId, Sequence, UrgentMessages};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Limit, Query};
use crate::Error;

/// Urgent marks to remove.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Dismissal {
    /// Up to 10,000 messages. Those without a mark are ignored.
    pub event_ids: Vec<EventId>,
    /// An edit with a higher `sequence` keeps its mark, because the user has not seen it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_sequence: Option<Sequence>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct GroupFilter {
    /// The default is every group.
    group_id: Option<GroupId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(list_urgent_messages)).routes(routes!(dismiss_urgent_marks))
}

/// Lists other users' urgent messages that have not been dismissed on this device.
#[utoipa::path(
    get,
    path = "/v1/urgent",
    params(GroupFilter, Limit),
    responses((status = OK, body = UrgentMessages))
)]
async fn list_urgent_messages(
    State(device): State<Device>,
    Query(GroupFilter { group_id }): Query<GroupFilter>,
    limit: Limit,
) -> Result<Json<UrgentMessages>, Error> {
    let limit = limit.get_list_length();
    Ok(Json(device.call(move |engine| engine.list_urgent_messages(group_id, limit)).await?))
}

/// Removes urgent marks on this device. It does not mark the messages as read.
#[utoipa::path(
    post,
    path = "/v1/urgent/dismiss",
    request_body = Dismissal,
    responses((status = NO_CONTENT))
)]
async fn dismiss_urgent_marks(
    State(device): State<Device>,
    JsonBody(Dismissal { event_ids, max_sequence }): JsonBody<Dismissal>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.dismiss_seen_urgent_marks(&event_ids, max_sequence)).await?;
    Ok(NoContent)
}
