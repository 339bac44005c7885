//! A group's name, roles and closure, and the readmission of dropped users.

use axum::extract::State;
use axum::response::NoContent;
use hoska_device::Device;
use hoska_device::model::{EventId, GroupId, Role, UserId};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;
use utoipa_axum::routes;

use super::Routes;
use super::extract::{JsonBody, Path};
use crate::Error;

/// The name of a group.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct GroupName {
    /// Up to 256 bytes.
    pub name: String,
}

/// The role of a member.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct MemberRole {
    /// The new role.
    pub role: Role,
}

/// Dropped users to readmit.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct Readmission {
    /// Users in the group's `dropped_users`.
    #[serde(deserialize_with = "super::extract::deserialize_list")]
    pub user_ids: Vec<UserId>,
}

/// Keys to stop waiting for.
#[derive(Debug, Serialize, Deserialize, ToSchema)]
pub struct KeyDismissal {
    /// The group's `unopened_keys` when the admin was warned.
    #[serde(deserialize_with = "super::extract::deserialize_list")]
    pub keys: Vec<EventId>,
}

pub(super) fn build_routes() -> Routes {
    Routes::new()
        .routes(routes!(rename_group))
        .routes(routes!(set_role))
        .routes(routes!(close_group))
        .routes(routes!(dismiss_keys))
        .routes(routes!(readmit_users))
}

/// Renames a group.
#[utoipa::path(
    put,
    path = "/v1/groups/{group_id}/name",
    params(("group_id" = GroupId, Path)),
    request_body = GroupName,
    responses((status = NO_CONTENT))
)]
async fn rename_group(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(GroupName { name }): JsonBody<GroupName>,
) -> Result<NoContent, Error> {
    device.rename_group(group_id, name).await?;
    Ok(NoContent)
}

/// Promotes a member, or demotes a junior admin or the caller.
#[utoipa::path(
    put,
    path = "/v1/groups/{group_id}/members/{user_id}/role",
    params(("group_id" = GroupId, Path), ("user_id" = UserId, Path)),
    request_body = MemberRole,
    responses((status = NO_CONTENT))
)]
async fn set_role(
    State(device): State<Device>,
    Path((group_id, user_id)): Path<(GroupId, UserId)>,
    JsonBody(MemberRole { role }): JsonBody<MemberRole>,
) -> Result<NoContent, Error> {
    device.set_role(group_id, user_id, role).await?;
    Ok(NoContent)
}

/// Closes a group permanently. Its messages stay readable, and nobody can send or be added.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/close",
    params(("group_id" = GroupId, Path)),
    responses((status = NO_CONTENT))
)]
async fn close_group(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
) -> Result<NoContent, Error> {
    device.close_group(group_id).await?;
    Ok(NoContent)
}

/// Lets members send although they cannot open some keys. A removed user may then read new messages.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/dismissed-keys",
    params(("group_id" = GroupId, Path)),
    request_body = KeyDismissal,
    responses((status = NO_CONTENT))
)]
async fn dismiss_keys(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(KeyDismissal { keys }): JsonBody<KeyDismissal>,
) -> Result<NoContent, Error> {
    device.dismiss_keys(group_id, keys).await?;
    Ok(NoContent)
}

/// Gives dropped users their former roles, and the messages that they have missed.
#[utoipa::path(
    post,
    path = "/v1/groups/{group_id}/readmit",
    params(("group_id" = GroupId, Path)),
    request_body = Readmission,
    responses((status = NO_CONTENT))
)]
async fn readmit_users(
    State(device): State<Device>,
    Path(group_id): Path<GroupId>,
    JsonBody(Readmission { user_ids }): JsonBody<Readmission>,
) -> Result<NoContent, Error> {
    device.readmit_users(group_id, user_ids).await?;
    Ok(NoContent)
}
