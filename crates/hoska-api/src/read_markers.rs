//! Which messages the user has read.

use axum::Json;
use axum::extract::State;
use hoska_device::Device;
use hoska_device::model::{EventId, GroupId, GroupSummary, Sequence, UnreadMessages};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Path, Query};
use crate::Error;

/// The messages to mark as read. The default is all.
#[derive(Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct ReadMarker {
    /// Exactly these messages, up to 10,000. It excludes `before` and `max_sequence`.
    pub event_ids: Option<Vec<EventId>>,
    /// Only the messages that precede this one in display order.
    pub before: Option<EventId>,
    /// Only the messages with at most this `sequence`, so that later arrivals stay unread.
    pub max_sequence: Option<Sequence>,
    /// Nothing is marked if the group has more unread messages than this, because the caller
    /// cannot have shown those that arrived meanwhile.
    pub max_unread_count: Option<u64>,
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
struct UnreadRange {
    /// Counts only the messages that precede this one in display order.
    before: Option<EventId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new().routes(routes!(mark_read)).routes(routes!(count_unread))
}

/// Counts unread messages, and returns the first in display order.
#[utoipa::path(
    get,
    path = "/v1/groups/{group_id}/unread",
    params(("group_id" = GroupId, Path), UnreadRange),
    responses((status = OK, body = UnreadMessages))
)]
async fn count_unread(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    Query(UnreadRange { before }): Query<UnreadRange>,
) -> Result<Json<UnreadMessages>, Error> {
    Ok(Json(device.call(move |engine| engine.count_unread(group_id, before)).await?))
}

/// Marks a group's messages as read on all devices of the user, and returns the group's new list entry.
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
    JsonBody(marker): JsonBody<ReadMarker>,
) -> Result<Json<GroupSummary>, Error> {
    let ReadMarker { event_ids, before, max_sequence, max_unread_count } = marker;
    if event_ids.is_some() && (before.is_some() || max_sequence.is_some()) {
        return Err(Error::invalid_argument("event_ids excludes before and max_sequence"));
    }
    // One call, so that no message is applied between the check and the write.
    let summary = device.call(move |engine| {
        let summary = engine.get_group_summary(group_id)?;
        if max_unread_count.is_some_and(|max_count| summary.unread_count > max_count) {
            return Ok(summary);
        }
        match event_ids {
            Some(event_ids) => engine.mark_messages_read(group_id, &event_ids)?,
            None => engine.mark_range_read(group_id, before, max_sequence)?,
        }
        engine.get_group_summary(group_id)
    });
    Ok(Json(summary.await?))
}
