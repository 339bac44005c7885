//! The choices that decide when a device seals, and who gets missed messages.

use axum::Json;
use axum::extract::State;
use axum::response::NoContent;
use hoska_device::Device;
use hoska_device::model::{GroupId, UnsyncedSealing, UserId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Path};
use crate::Error;

/// A group's setting for drafts that relays cannot confirm the members for.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct SealingSetting {
    /// The new value.
    pub unsynced_sealing: UnsyncedSealing,
}

/// The users whose lookups the device stops waiting for.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct LookupOverride {
    /// The `user_ids` of a blocker of the kind `incomplete_lookup`.
    #[serde(deserialize_with = "super::extract::deserialize_list")]
    pub user_ids: Vec<UserId>,
}

/// The members who get the messages that they have missed.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Restoration {
    /// What the group's `members_with_absence` was.
    pub user_ids: Vec<UserId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(set_unsynced_sealing))
        .routes(routes!(override_lookups))
        .routes(routes!(restore_absent_users))
        .routes(routes!(dismiss_absence))
}

/// Sets whether the group's devices seal drafts while relays cannot confirm the members.
#[utoipa::path(
    put,
    path = "/v1/groups/{group_id}/unsynced-sealing",
    params(("group_id" = GroupId, Path)),
    request_body = SealingSetting,
    responses((status = NO_CONTENT))
)]
async fn set_unsynced_sealing(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(SealingSetting { unsynced_sealing }): JsonBody<SealingSetting>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.set_unsynced_sealing(group_id, unsynced_sealing)).await?;
    Ok(NoContent)
}

/// Stops waiting for users' revocation lookups. A lost device of theirs may then read new messages.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/override-lookups",
    params(("group_id" = GroupId, Path)),
    request_body = LookupOverride,
    responses((status = NO_CONTENT))
)]
async fn override_lookups(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(LookupOverride { user_ids }): JsonBody<LookupOverride>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.override_lookups(group_id, &user_ids)).await?;
    Ok(NoContent)
}

/// Gives all of `members_with_absence` the messages that they have missed.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/restore",
    params(("group_id" = GroupId, Path)),
    responses((status = OK, body = Restoration))
)]
async fn restore_absent_users(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
) -> Result<Json<Restoration>, Error> {
    Ok(Json(Restoration { user_ids: device.restore_absent_users(group_id).await? }))
}

/// Takes a user out of this device's `members_with_absence`, without restoring anything.
#[utoipa::path(
    delete,
    path = "/v1/groups/{group_id}/absences/{user_id}",
    params(("group_id" = GroupId, Path), ("user_id" = UserId, Path)),
    responses((status = NO_CONTENT))
)]
async fn dismiss_absence(
    State(device): State<Device>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
) -> Result<NoContent, Error> {
    device.call(move |engine| engine.dismiss_absence(group_id, user_id)).await?;
    Ok(NoContent)
}
